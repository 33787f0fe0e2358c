# Two changes of password at once kept an old one

Found by a tester of the clients on 0.8.0, as the case `two-add-users-at-once-keep-an-old-password`. Two `console --add-user` commands ran side by side, and both exited with 0. One user's old password still worked, with the old role.
On a busy machine one of the two failed instead, since both wrote the same draft.

**Cause.** `set_password` read the file, hashed the password and replaced the file, with no lock. `replace` allows only one writer.

**Fix.** It holds a lock from the read to the replacement. The lock is on `FILE.lock`, since the users' file is a new one after each change, and their folder may be locked for long by a lab.

**Test.** `changes_that_are_made_at_once_are_all_kept`, in `crates/web/src/live/logins.rs`.

**Cost.** An empty file stays beside the users' file.
