# A return never energized line that exports more than it imports

**Found by** a tester of planned work, as a-return-never-energizes-line-that-exports-more-than-it-imports. It was refused for an export that `export_kw` allows.

**Cause.** The sheet compared the export with `rating_kw`.

**Fix.** It uses the controllers' limit (rule 5). See [the rules for jobs](../../shares-of-a-hold.md).

**Test.** `line_that_may_export_more_than_it_may_import_is_put_back`. **Cost.** None.
