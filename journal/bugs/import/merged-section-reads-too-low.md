# A merged section with a long branch reads too low (not fixed)

**Found by** a tester of the import. A tie at the breaker stays open for `low_voltage`, because of 12 km of branch with 100 kW at its end.

**Cause.** Each switch that can feed a section gets enough impedance to lose what the section's lines do. If the section's own load is light, that is the whole branch, and a transfer meets it too.

**Tried.** Leaving that impedance out of the entry's leg, where transfers can pass. On 150 models it moved 0.3% more load (394,856 kW for 393,752), and the case still failed, since the tie's
leg has the branch as well. Leaving it out of all legs needs the drop as a ratio and the losses as load. Both must be taken at the floor, so a section with its load at one bus, which now reads exactly, would read
low by about a quarter of its drop. That was not tried.

**Read again, with no change tried.** `a-compensated-model-is-refused` needs this fix first: with no compensator that model still reads 0.586 p.u., with 3,014 kW of losses.
A star has one leg for each switch, which serves as a way in and a way out. A fix likely needs an impedance for each direction in the grid file, or sections with inner points.

It errs on the dark side, and stays a known issue.
