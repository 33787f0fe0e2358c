# An old permit behind a dead voltage sensor (open in part)

**Found by** the model check, and listed as a limit. A sensor dies unreported in an outage, and its controller is down while the section comes live and a handle darkens it again.
The other members restart. The controller comes back with its count unmoved, takes its old permit for the present outage's, and the section is fed behind the handle.

**Fix, in part.** A controller that starts keeps only permits for an outage that its own switch has latched. Any other it had only heard of, and whoever earned it says so again.
That ends the case for a switch that stood open all along, such as a tie.

**Left.** A switch that latched the old outage earns the permit again from its own latch. Two worlds give it the same readings and messages: nothing happened while it was down, and its
neighbours restarted before they had heard of the permit; or the above. Refusing in both would lose every restoration whose controllers restart together at the trip. Members would have to
store each other's counts, for which the memo has no room.

**Test.** The regression `a-tie-s-old-permit-behind-a-dead-sensor`. The known issue of this name has the rest.

**Cost.** If the only switch that earned a permit has a failed sensor, and all the members restart, the section needs a `close`: 2 runs in 5,000 of `switchgear`.
