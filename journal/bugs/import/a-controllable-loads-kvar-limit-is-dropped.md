# A controllable load's kvar limit was dropped

**Found by** a tester of the control room. A pandapower load that may draw 4000 kW and 3000 kvar was imported as 4000 kW and its saved 300 kvar, and the report did not say so.

**Cause.** Only generators and stores had their limits of kvar read.

**Fix.** `with_each_kvar` adds a load's states at both limits. MATPOWER had the same mistake: a dispatchable load kept its saved power factor, and had no kvar if it was saved at 0, though `QMIN` and `QMAX` define that factor.
`Demand` also dropped the leading kvar of any load that can lag too. They now count against ratings, like those that a unit gives.

**Tests.** `a_unit_counts_at_its_nameplate_with_the_kvar_that_it_can_absorb`, `the_kvar_that_a_controllable_load_can_give_count_against_ratings` and `a_dispatchable_load_draws_all_that_its_limit_allows`.
The last had expected the saved factor of a load whose `QMIN` allows five times those kvar.

**Cost.** Such loads take more of a backup.
