# Messages that advised what would not work

Found by a new user's trial, and by testers of the manual and the console.

| it said | cause | fix | test |
| --- | --- | --- | --- |
| "Untag e2 to lift it", where a plain `untag` is refused | The sentence is older than holders, and its speaker may not know them. The warnings for an inherited tag had the same advice | It sends the reader to `tags`, which lists each holder and names `--unknown-holders`. The warnings name that option | Two tests in `verify/tests/reasons.rs` |
| A lift "may energize" a section that another holder's tag still blocks | [It was kept](../web-pages/p35-receipts-previews-and-times.md) because the other may lift at the same moment | It still names the line, as what the last lift may energize | `previews.test.js` |
| `repaired` "puts" a section back within a second, on advise only too, and for a name that it then refuses | The warning came before any check | The name is checked first. The warning says what the report can do once it is sent, and names `approve` | `a_repair_report_says_first_what_it_will_do` |
| "No approval covers this", of a `normalize` | No approval ever can | It asks only for automation on | `a_return_to_normal_on_advise_only_does_not_ask_for_an_approval` |
| "A section of an earlier grid", for one of today's, after an `unbypass` | A name was looked up only among that switch's own two sections | It is looked up among them all | `a_section_of_todays_grid_is_named_though_its_witness_no_longer_borders_it` |
| `import` said to lower `min_voltage_pu`, and wrote no grid file | The grid's own error was passed on | It names `--min-voltage` | `a_floor_that_a_manual_switch_breaks_is_blamed_on_the_option_that_sets_it` |

**Left.** A refusal for low voltage names the supply by its breaker, and not by the tie. The planner picks that name, and other controllers pass it on, so it is more than a change of words.

**Cost.** A script that matches the old sentences must change.
