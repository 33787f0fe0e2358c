# The audit of poles was not type-checked

Found by [a second reader](../../fifth-reading-of-the-fixes.md). `.ci/checks/lint.sh` left `audit/poles` out of mypy, which had 351 errors for it.

**Cause.** It had no annotations. None of the errors was a mistake in judging.

**Fix.** It is annotated, and `lint.sh` checks it strictly, but for its calls into `known-issues/harness`, which has none.

**Test.** `lint.sh`. Two sites were played, and the old judge and the new gave the same counts.

**Cost.** None.
