# A restarted breaker never asked for relief

**Found.** By a tester of the record, on real processes. A breaker restarted beside a dead lateral, and then carried twice its rating
for good. The tie below it stayed closed.

**Cause.** It had no key, and a switch with no key could only open itself. It neither told of its excess nor passed on word from above.

**Fix.** It does both. The checker had excused any dead member of a section on the way. It now excuses only the controllers and links
between the overloaded switch and the tie.

**Tests.** `a_switch_with_no_key_sends_word_of_an_excess_down_to_the_tie` in `verify/tests/capacity/relief.rs`, and the checker's
`only_the_controllers_on_the_way_to_the_tie_excuse_an_overload`.

**Cost.** None known.
