# Four steps that the pages lacked

Found by a tester of the manual.

| page | what was wrong | what it now says |
| --- | --- | --- |
| Bypass | It said that `bypass` goes on only with `--yes`. With nothing to show, it acts at once | When `--yes` is needed |
| Storm | On advise only, its last steps left the repaired section dark | To give `approve` |
| Storm | It gave dispatchers `bypass`, which a key is refused | That the administrator gives it |
| Pilot | A tie that a crew has opened stays held while read-only, so both feeders are not ready | To give `release` |

**Cause.** The pages were wrong, and the product is unchanged.

**Test.** None. The pages were held against the code.
