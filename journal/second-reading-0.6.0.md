# A second reading of the judges' changes for 0.6.0

No gap may be closed by a kinder plant, a new excuse or a weaker promise. A model that wrote none of these changes read each against the contract.
The verdicts come from reading the code and its tests. It found no plain excuse for a controller's bug, so nothing was reverted.

| change | verdict | why |
| --- | --- | --- |
| 95d9928d, a6f0ae16: `unsensed_part` excuses Restore | Right, but the contract lacks it | Its words on doubt cover failed sensors and a current that a nearer fault took, and it says that deadlines use the merged section. It admits another excuse if no safe protocol could do better, and `unsensed.rs` shows two worlds with the same readings. |
| a6f0ae16: the same doubt as a reason | **Too wide** | It counts as a misread sensor, so `switch_failed` passes where nothing has failed. Only `unsafe` is true. |
| 64a7adc8: storm crews patrol | A kinder workload | Only the benchmark uses it, so it closes no gap in a test. But a patrol is reported with the nearby repair, and takes no time of its own. Figures with bypasses from before and after it are not of the same storms. |
| c38a1d34: `unsensed.rs` | Right | It allows no close onto the hidden fault, where it allowed one. |
| e4780ec3: a wrong flag within a poll | Right | The flag was wrong and on the boundary, as the contract asks. The test breaks at 21 ms. |
| 6a021904: a tag's lockout | Right | It needs a hold, tag or latch, and no reclose. It still assumes that a tag which may have locked the device out did so. |
| 3facf610: a close that was met | Right | The contract allows for a later order's undoing it, and the checker still asks for that. |
| 47aec491: wrong, not late | Right | It is stricter. |
| 107795a4: the old disk's test | Right | The wait sets up what the test's comment assumed, and it gains an assertion. The earlier kill left a tag on, which is the safe side. This test no longer plays it. |
| 04806956: two expectations | Right | One list loses a vague sentence and is still exact. The other swaps a shortfall for a jam, and a new test pins the shortfall. A lifted reason can now stand 1.2 s longer there. |
| 36e3f1b6, c49f2c80: the search | Right | They add two ways to fail and one search. Seed 5 with both a deviation and early ends is still not searched. |
| Bench audit: a travelling switch | Right | It is for `status` alone, during a commanded move. |
| Bench audit: a relay's block | A little wide | Any move on the path ends the check for good, even if the path comes back. A reclose into the tag still fails. |
| Bench audit: a tie from a tagged section | Right | For Restore a tag counts as a hold. |
| Bench audit: left to an operator's close | A little wide | The contract gives the sentence. Any hold and close in the domain pass, whether or not they touched that line. |
| 254ac21d: a view leaves out a bypassed switch | Right | The comparison is still exact. |
| 254ac21d: `topology` | **Too wide** | One bypassed switch excuses the whole tree. Only the merged sections should be left out. |
| 254ac21d: a tag beside a bypass | **Too wide** | It passes at any time, though the audit bypasses only switches with no order beside them. |

The four wide allowances of the audits have not been narrowed.
