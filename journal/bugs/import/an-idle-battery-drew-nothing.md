# An idle battery drew nothing

**Found by** reading the code, and reproduced against OpenDSS. A store of 1000 kW draws 10 kW there while idle, 100 kW with `%IdlingkW=10`, and more behind an efficiency curve. The import gave it no load.

**Cause.** Its states were charging and discharging alone. The oracle allowed for the 1%.

**Fix.** Idling is a third state, since any store idles once it is empty. An efficiency curve that is not plain arrays is listed as not read. pandapower, CIM and MATPOWER state no such draw.

**Tests.** `each_statement_changes_the_load_as_it_does_in_opendss`. `extremes.py` now solves each store idle too, and allows no slack. Two older tests had expected no load of an idle store.

**Cost.** Each OpenDSS battery adds 1% of its rating to its section's load, by default.
