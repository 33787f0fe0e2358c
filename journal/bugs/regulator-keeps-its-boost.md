# A transfer spends a boost that its regulator has taken back (not fixed)

**Found by** a reading of the import, after [regulator-goes-blind](regulator-goes-blind.md). A heavy load above a regulator is switched off, and a tie beyond it then picks up 850 kW.
The grid reads over 0.9 p.u., and OpenDSS has 0.883. The seeded models with merged sections have no regulators, so they never show it.

**Cause.** A regulator has the fixed ratio of the normal layout. When its supply gets better, the real one lowers its taps and the grid reads too high.

**Tried, and undone** (4a6d2f8). A regulator with a tie beyond it got only the ratio that it keeps on the best supply. That mended the case, but the normal layout then read low too, and
a tester of the import found two bugs that need only one fault:

- `a-regulator-lowers-its-own-floor`: a section that read below the raised floor of an unbalanced model had that reading as its floor. A tie left a phase at 0.887 p.u.
- `a-regulator-makes-its-tie-useless`: making up such a gap gave a tie 47 ohms, and 3,000 kW stayed dark beside a stiff backup.

Both went with it. The fix needs a ceiling on a switch's voltage in the grid, the allowances and the checker. `known-issues/import/regulator-keeps-its-boost` shows the bug.
