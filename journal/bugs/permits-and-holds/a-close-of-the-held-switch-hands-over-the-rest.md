# A close of the held switch handed the controllers the rest of a partly fed line

**Found by** reading an excuse in the checker, and shown in the simulator.

**How it showed.** An operator had fed part of a held line behind a cut link, and then closed the held switch.

- If that close was in the dark, the controllers later fed the whole line from above.
- If an open switch in the line had never heard of the hold, it took the voltage for leave and closed.

**Cause.** Any close ended the roll call that a switch owed, even one that fed nothing. And only a switch that had heard of the hold owed one.

**Fix.** A roll call is owed until the line has been lit. An open switch also owes one if its question went unanswered for long, or until the voltage came back.

**Tests.** `a_close_of_the_held_switch_in_the_dark_hands_the_controllers_none_of_the_rest` and `a_switch_that_never_heard_of_the_hold_feeds_none_of_the_rest` failed before. The checker's excuse is gone.

**Cost.** A switch that was cut off from the head of any outage now calls the roll before it is restored. On 1,000 seeds each of `holds`, `operators`, `failures` and `all`, no run failed.

**What is left.** A switch on another branch than the fed part still closed, since it called only its own branch. [That is fixed](a-close-of-the-held-switch-lets-another-branch-be-fed.md).
We thought of keeping the held switch's call going through the live line. With a dead controller it would never end, and its bar would block later restorations.
