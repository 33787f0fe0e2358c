# A `release` is done before its close is on disk

**Found by** a tester of pilot sites, with slow syncs and a loss of power: `a-release-is-done-before-its-close-is-on-disk`. The answer was "done", and after the restart the log ended with the open.

**Cause.** The desk had a list of the orders that move. `release` began to close its switch in 0.8.0, and nobody added it. The judging of orders that a restart cut short had the same gap.

**Fix.** The list is turned round, and the wait is for a move that the log lacks. See [the design](../../done-waits-for-the-logs.md).

**Test.** `a_release_awaits_the_sync_of_its_close`, and the checker's Durable. **Cost.** The answer comes one sync later.
