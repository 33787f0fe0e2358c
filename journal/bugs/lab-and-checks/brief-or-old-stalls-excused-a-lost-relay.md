# Brief or old stalls excused a lost relay

Found by a second reader of the bench audit's judge. Any stalls of the relays that added up to 0.38 s within a second excused a driver that lost its relay, and its controller's exit.
The rule before it asked for a stall of over 0.25 s, which had ended no more than 0.25 s earlier. So many brief stalls, or one that had ended 0.6 s earlier, were new excuses.

**Cause.** The sum replaced the old condition, where it should have been added to it.

**Fix.** Both must hold. The sum is taken over 0.63 s: the driver's wait, and the 0.25 s by which it may tell of the loss late.

**Test.** Three more doctored records of "No crash", one for each condition. All three passed the judge before.

**Cost.** A bench that is held up in many brief stalls can fail the audit.
