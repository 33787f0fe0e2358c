# Two seeds that failed after the last fixes to 0.7.0

**Found by** the swarms in CI. Both passed at commit 4e2223d3, both leave load dark, and neither is traced or fixed.

- `export` 40 behind drivers leaves c29 dark. On 60 other network seeds its scenario failed 3 times before and 7 times after, so the bug is older, and may have become likelier. It is filed under `a-restorable-section-is-still-dark` by its wording.
- `all` 149 on stalling lines has a hold that no person set. No other network seed of 60 shows it, before or after.

The kill in a stall is seed 149 of `all` on stalling lines. It has since stopped showing, probably by a shift in timing, so its test is gone. It is not known to be fixed.
