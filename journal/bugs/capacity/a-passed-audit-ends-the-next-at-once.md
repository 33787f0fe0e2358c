# A passed audit ends the next at once

**Found by** the model's search from seed 7, as a run that never came to rest, once other changes to the interlock had moved its starting state. The code at fault is older than they are.

**Cause.** A lender begins an audit of the silent switch before its switchgear has latched the loan. The audit's number changed only when a loan was taken up. So if that switch had passed the last audit and then gone silent again,
its last word passed the new one too. The lender dropped the audit, was asked again, and never lent.

**Fix.** Each new audit has a new number.

**Test.** That search, in `.ci/checks/model.sh`. It broke Progress before, and now ends after 4.1 million states with nothing broken.

**Cost.** None.
