# Open bugs with no test, and where each was seen

A reading of 0.8.0's manual, journal and code listed 100 bugs, K1 to K100, and a tester of the console found 15 more, C1 to C15. The ranking is model-labelled.
Many stood only as a warning in the manual. [The known issues](../known-issues/README.md#with-no-test-yet) now name them. Each still needs a test that is expected to fail.

Testers found 107 more in an hour. Those that are open have folders in `known-issues/`, but for two that need 0.7.0's programs, which CI doesn't build:
`after-a-bypass-in-the-upgrade-no-key-can-be-revoked` and `an-image-from-before-the-upgrade-loses-a-breakers-stop`.

**0.8.0 passed its own tests, and failed just outside them.** Its random searches had at most 40 switches, short paths, and no jobs, logs, pushes or real reboots. Most of the 107 were in those places.

## Single sightings

All are from 0.8.0, and none is traced. A change of timing moves a seed.

| id | what | where |
| --- | --- | --- |
| K15 | A job darkened load that came after its last look | `audit.work`, round 80400 |
| K53 | `stops` omitted a dead recloser | `audit.work --stops`, round 80105: [the outside check](outside-check-0.8.0.md#what-broke) |
| K54 | A forgotten close was logged as `timed`, 9.4 s late | `audit/poles/run --stops`, seed 80205 |
| K54 | A panel's opening was put down to the handle | `audit/history`, seed 9307: [the two judges](outside-check-of-planned-work.md#mending-the-two-judges) |
| K55 | A trip in a relay's stall was held as a person's opening | `audit/poles/run --stops`, seed 80204 |
| K58 | An order's answer gave a false cause | `stops` 652 and 41000048; `all` 16644; `islands` 67 and `transfers` 41000182 behind the ordinary relay |
| K60 | The order that a reason named did not end the doubt | `stores` 8800060 and 8800342 |
| K61 | A stale reason; advise only named with no plan | `all` 7666; `audit/history`, seed 9309 |
| K61 | Low voltage was named where evidence was lost | One real storm on `case533mt_hi`, and none of 40 simulated |
| K70 | A healthy suspect stayed dark | `all` 8501 |
| K71 | Line that no hold darkened was left to an operator | `audit/history`, seed 9310 |
| K80 | Agree broke, and a close was late, behind stalling relays | `audit.bench`, seed 94; `slow_lines.rs`, seed 58 |

Two scripts stopped showing their bugs, and neither is proved fixed. A section was `busy` for a second as the last of two silent controllers came back, and one beside a switch with no voltage sensors was dark for over 6 s with no refusal.
[The gate](gate.md) and [what left it](off-the-gate.md) have the older sightings.
