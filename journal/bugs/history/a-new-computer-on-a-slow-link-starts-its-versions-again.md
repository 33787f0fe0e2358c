# A new computer on a slow link starts its versions again

**Found by** a tester of the controllers under load. It is still open, and 0.6.0 has it too.

**Cause.** A new computer waits 900 ms after a neighbour's handshake for its forerunner's version. On a slow link that neighbour's record takes longer.

**Considered, not tried.** To wait for the neighbour's vouch: a neighbour withholds that while one of its own is silent, so the switch could stay unknown for good.
To scale the wait by the link's measured round trip: `link/clocks.rs` caps each sample at about twice the last estimate, which starts at 60 ms, so it is too low just then.
The likeliest fix is to wait until a neighbour that was met has sent its record of this switch, with or without a vouch. That moves the timing of starts, and there was no time to check it.

**Test.** `known-issues/history/a-new-computer-on-a-slow-link-starts-its-versions-again`.
