# `why` fell back to `busy` at each retry

**Found by** a tester of the core, on real processes. A tie's relay refused every close. At each new try, `why` said `busy` in place of `switch_failed`.

**Cause.** A jam shows only between tries. A member kept it for clients only if that member had put it on record, and only for 700 ms, which a try behind a driver outlasts.

**Fix.** Each member keeps a jam as its answer until voltage or another cause replaces it, as the record does.

**Wrong guess.** That it was enough to heed what another member had put on record. The teller itself then still fell back.

**Test.** `no_member_falls_back_to_busy_while_a_jammed_tie_is_tried_again` failed before.

**Cost.** `why` names a jam for the second or so in which another route is restoring the section.
