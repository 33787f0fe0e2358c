# After a reboot, an older close feeds held line

**Found by** a tester of pilot sites, who made a restart begin the computer's clocks again: `after-a-reboot-an-older-close-feeds-held-line`. A `close` that was given 2 s before a crew opened a switch was done, and energized the line behind that hold.

**Cause.** A controller's clock counted from its boot, and a date stopped at zero. The order and the hold were both older than the boot, so both were dated zero, and the hold was not the newer. A controller in between passed such a hold on as infinitely old. The lab gave every start up to 12 days of uptime, so no search saw it.

**Fix.** The steady clock begins at `Time::AT_BOOT`, 136 years above zero, so no date in a controller or a client stops at zero. The client had such a lead for its orders alone, and that is gone. Every restart in the simulator is now a reboot.

Two ages on the wire stop at 49 days, and the greatest of each had relied on reaching zero. It now says so: for a bar it means that there is none, and for an approval that it is older than everything. A real bar that is older passes for 49 days old, which can only refuse a close.

A signed clock would do the same, but zero means "never yet" in dozens of places.

**Test.** `a_close_that_is_older_than_a_reboot_feeds_no_line_behind_a_later_hold`, and `a_moment_long_before_the_boot_keeps_its_age`. **Cost.** A ticket is up to three bytes longer.
