# The repeat of an open is done after a close at the panel

**Found by** a tester of disks: `the-repeat-of-an-open-is-done-after-a-close-at-the-panel`. A person closed a held switch at its panel. The repeat of its `open --id` said done, with the line live. It did so too after a return to an old image of the disk. 0.8.0 has it.

**Cause.** The desk looked for the end of a protection only among the later orders in its own log, and never at the switch.

**Fix.** The repeat of a done `open`, `tag` or setting is judged against the switch, at the same moment as an order that a restart cut short. If the protection no longer stands, the outcome is unknown.
The look at later orders stays, since a lift that is under way has yet to show at the switch.

**Test.** `the_repeat_of_a_protection_is_done_only_while_it_stands_whatever_the_log_of_orders_has`.

**Cost.** Such a repeat waits until the controller is ready and has a reading. It is unknown while the relay's position is in doubt.

**Not covered.** The repeat of a holder's stop is judged by the mode, so another holder's stop can pass for it if the log has lost its lift.
