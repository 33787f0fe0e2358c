# Where the contract and the manual disagreed

A list of 0.6.0's promises found 35 rows in which two documents disagreed. The stricter binds in each. The ids are that list's.
This was settled by reading, and nothing was played for it.

## The product or the manual has been mended

| rows | now |
| --- | --- |
| O6 | An order's id acts once while the disk is kept |
| L10 | A slow disk no longer excuses Restore |
| T6 | The checker's page says that an untimed break exits 1, even if the lab fell behind |
| M19 | A relay with no log closes nothing unapproved, whatever its map accepts |

## The weaker text describes an open bug

Each is in the [known issues](../known-issues/README.md), with a test or under "With no test yet".

| rows | the bug |
| --- | --- |
| S, H, B6, B8, B10, O1 | Random runs break promises, and storms and orders miss deadlines |
| B2, S3 | A very brief current, a nearer fault in the last poll, or a relay with no log can hide a fault |
| S13, H16, P5, P7, Y6 | A protection can be lost with every copy, or in some changes of grid |
| S9, H2 | A handle that is pulled on dark line as a tie closes can part under current |
| S15, D4 | Restored load is dropped, or the wrong load is given up |
| S17, O4 | A `normalize` or a swap of ties can leave load dark |
| D2, D3, D6 | A flicker or a fault in an island is only a suspect, and isolation waits out dead times |
| O2 | A lift is refused after a restart or a freeze |
| O3 | An unknown outcome comes as `refused` |
| O5 | An `open` is answered ahead of orders that wait for other controllers |
| L2, W3 | Controllers and the console fell behind on 12,000 processes |
| L3, L4 | A new computer's versions can fall, and a lone restart can take over 5 s |
| G8 | A gateway's restart loses its waiting events |
| T12 | [Some of the checker's excuses](bugs/lab-and-checks/the-judges-gave-excuses-that-the-promises-do-not.md) are still laxer than the promises |

## The weaker text is an assumption

| rows | why |
| --- | --- |
| B7 | No controller can know a load above its plan before it flows |
| H2, on late closes | A hold rests on a live switch showing voltage or load, as the contract says |

## Not settled

H6, M17, P5 on restarts, Y4, T8 and I15 differ in wording, and were not checked against the programs.
