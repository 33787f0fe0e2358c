# A restart let solar hide load above its plan

**Found.** By a tester of the record, on real processes. A close just after a restart put 1,700 kW of load on a breaker rated 1,400.

**Cause.** There were two. Beside a dead member, a switch told its unused booking as idle in place of generated, for as long as the
breaker said that load was above plan. A restart ended that word, and the generation then took 2.5 s to stand. And a switch that fed
both the excess and the generation left its own excess out of what it told as generated, so only its own memory showed that load.

**Fix.** Generation goes on standing while it is told as idle, and is measured beside the switch's own excess too. The switch above
then measures that excess for itself.

**What failed.** The first version took all that had been told as having stood, and counted an excess whose flow had fallen. Room
then came back late (`solar` 156, `export` 307).

**Tests.** In `verify/tests/capacity/generation.rs`: `generation_beside_a_dead_controller_hides_nothing_from_a_breaker_that_restarts`
and `generation_hides_nothing_when_the_switch_that_feeds_the_excess_restarts`.

**Cost.** None known.
