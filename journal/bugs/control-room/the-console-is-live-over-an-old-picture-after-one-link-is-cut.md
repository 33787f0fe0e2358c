# The console was live over an old picture after a partial cut

Found by a tester of the record. After a cut of 3.2 s to a third of the controllers, pulled handles did not show until the roll call.

**Cause.** A controller gave its watcher up after 3 s, though the watcher trusts an answer for 8 s.

**Fix.** Notices go on until that answer is 8 s old.

**Test.** `notices_outlast_any_cut_that_is_too_short_to_show_as_silence`.

**Cost.** Up to 21 more notices to a watcher that has just gone. While a partial cut lasts, it looks like a quiet grid until the roll call.
