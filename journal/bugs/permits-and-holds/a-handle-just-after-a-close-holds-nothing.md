# A handle that is pulled just after a close holds nothing

**Found by** a tester of storms, in the swarm `islands` behind the ordinary relay: `a-handle-just-after-a-tie-closes-holds-nothing`. A tie fed a line, and 28 ms later a crew pulled the handle of a switch on it. An older `close` of the breaker then fed the section behind that handle, which breaks Holds.

**Cause.** The switch had been turned round in the dark, so it was about to feed what had been its supply. It keeps its old marks in hand, and gets them back if it opens with that side still unfed. Its voltage sensor there had died, and the polls missed so short a spell of load. So it took the side for spared again, and its hold barred nothing.
We already knew that a watch behind a driver can miss a spell, and made a hold prove that it had darkened nothing. The marks in hand went round that proof.

**Fix.** Under a hold and behind a driver, `spared` and `was_dark` come back only with that proof: the supply is heard to be still off, or its sensor shows a later voltage. A close that the relay shows never to have landed needs none.

| aimed runs that break Holds | before | with events told sooner | and the fix |
| --- | --- | --- | --- |
| The case's story, with other seeds and times, of 600 | 40 | 82 | 0 |
| No solar, and only the fed side's sensors dead, of 100 | 14 | 68 | 0 |

**What failed.** We tried asking for the proof only where no sensor had shown anything, since a regression needed the marks back where the supply was seen to rise in the same reading. That left all 68 of the second row, and one dead sensor was enough.

**A test was replaced.** The regression `a-handle-just-after-a-return-to-normal` pulls a handle 54 ms before a close lands, behind a relay with no log, and demanded that the line be restored. With two dead sensors and the handle 1 ms after the close, the polls show the same, and that restoration breaks Holds. Safety wins.
Its files are now in `tests/two_worlds`, where both worlds are played at eight times, with and without a log. With a log the line must still be restored.

**Tests.** `a_handle_holds_the_side_that_its_switch_was_turned_to_however_briefly_that_was_fed`, and `a_handle_that_may_have_followed_a_close_holds_the_line_that_it_may_have_darkened`.

**Cost.** Such a switch keeps its line dark if it is held within `stamp_ms` before its supply comes, or `skew_ms` with no log. That misses Restore, and the checker counts its refusal as false. Where every sensor of the line is dead, nobody gives a new refusal for the spell: 14 of the 100 runs miss Refuse.
