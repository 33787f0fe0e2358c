//! The waits of `situation`.

use crate::waits::ms;
use std::time::Duration;

/// A census that takes longer is waiting for a controller that is down.
pub const CENSUS_PATIENCE: Duration = ms(1500);

/// Added to the links' own patience, this outlasts the latest datagram that the promises allow for.
pub const MISSING_AFTER: Duration = ms(450);
/// A restart splits the epoch for a round trip, and news of an outage takes a hop. A member that is behind for longer
/// than this is no use for now, even if its datagrams keep coming.
pub const ESTRANGED_AFTER: Duration = ms(1200);
/// A missing member is most likely rebooting. After this it is given up even where nothing is waiting for it.
pub const GONE_AFTER: Duration = ms(2000);
/// A datagram that took this long is later than any that the promises allow for, there and back.
pub const LATE_AFTER: Duration = ms(1900);
/// By then whatever followed such a datagram has come too.
pub const LATE_FOR: Duration = ms(4000);
/// The datagrams that waited while this controller was frozen are all read in this time.
pub const BURST: Duration = ms(100);
/// The least that a hop is taken to cost, however quick the links are.
pub const HOP: Duration = ms(25);
/// Waiting any longer for a reboot would leave no time for a second failure.
pub const LONGEST_REBOOT_WAIT: Duration = ms(2600);
/// Where no reboot could be over by then, a silence need only outlast the latest datagram that the promises allow for.
pub const SLOW_BOOT_WAIT: Duration = ms(900);

/// A report that has not come by now is not coming, even if its sender is not silent.
pub const REPORT_PATIENCE: Duration = ms(2000);
/// Time for the neighbours' reports to settle what a failed sensor would have shown.
pub const DOUBT_PATIENCE: Duration = ms(500);
/// A jam can only be seen to end by trying again.
pub const JAM_RETRY: Duration = ms(500);
