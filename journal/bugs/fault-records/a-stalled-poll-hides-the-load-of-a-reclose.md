# A stalled poll hides the load of a reclose

**Found by** the test below, when more messages at a start moved its timing. A switch whose voltage sensors had both died in a dead time opened, though the reclose had held. The code before that change did the same on 2 network seeds in 5,000.

**Cause.** Only the load shows that reclose. The switch allowed its driver 250 ms to tell of it, however old its reading was.

**Fix.** It allows for the reading's age, if that is more.

**Test.** `load_shows_a_reclose_that_held_to_a_switch_whose_voltage_sensors_died_in_the_dead_time`.

**Cost.** Below a device that recloses, a closed switch whose reading is over 250 ms old waits longer by the excess.

That ended two of the three failures that were found. The third had [another cause](a-switch-with-dead-sensors-opens-after-a-reclose-that-held.md).
