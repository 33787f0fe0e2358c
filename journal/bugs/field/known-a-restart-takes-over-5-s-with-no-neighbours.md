# A restart took over 5 s if the program was slow to load

**Found by** a tester of the field program, from a limit that the manual admitted.

**How it showed.** With its neighbours down and a program that took 2 s to load, a controller was ready 5.6 s after its start.

**Cause.** Its wait of 3.6 s for neighbours ran from `main`, and the promise runs from the start of the process.

**Fix.** The wait runs from the start that the kernel gives for the process. A controller still listens for a second, so a load of over 4 s is late whatever it does.
The age of an order still goes by `main`, since nothing was heard before that.

**Test.** `a_program_that_is_slow_to_load_is_ready_in_five_seconds_with_its_neighbours_down` in `crates/larkspur/tests/field/disks.rs`.

**Cost.** After a slow load a controller can be ready with more of its view unknown. Where /proc is hidden, the wait runs from `main` as before.
