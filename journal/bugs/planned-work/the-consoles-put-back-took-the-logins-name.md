# The console's Put back took the login's name, and could not be finished

**Found by** a trial of the console, as C15, C13 and C1. A blank holder lifted the tag in the user's own name. A job that had stopped with its section live had no button. A receipt printed the sheet, and not the outcome.

**Cause.** The holder was optional, the button was only for dark sections, and nothing was read back.

**Fix.** The holder must be typed, any section with a held switch has the button, and the receipt is the read-back (rule 4). See [the rules for jobs](../../shares-of-a-hold.md).

**Test.** `work.test.js`. **Cost.** One more field to fill in.
