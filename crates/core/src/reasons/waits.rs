//! The waits of `reasons`.

use crate::waits::ms;
use std::time::Duration;

/// By now the flags have been heard, so the view is worth searching for a cause.
pub const DIAGNOSE_AFTER: Duration = ms(400);
/// Most outages are over by now, so a tie seldom has to tell a domain what lies beyond it.
pub const LOOK_BEYOND_AFTER: Duration = ms(1200);
/// Most dead times are over by now. A longer one is given as a cause, since `busy` is good for only 5 s.
pub const DEAD_TIME_TOLD_AFTER: Duration = ms(2500);
/// A cause that passes sooner than this was only news on its way. It is long enough to give up a member that was
/// already dead when the outage began.
pub const STEADY_FOR: Duration = ms(2800);
/// When a reason is due, it is enough to outlast one late datagram.
pub const OUTLASTS_A_DELAY: Duration = ms(900);
/// Or, at the last call, to be found by two searches.
pub const FIRM_AFTER: Duration = ms(300);
/// A step that comes this late shows that the controller was frozen.
pub const FROZEN_AFTER: Duration = ms(500);
/// The other members of a section leave its holder this much longer to speak.
pub const MEMBERS_WAIT: Duration = ms(200);
/// A cause that comes back this soon had only lapsed for another try.
pub const RETRY_TAKES: Duration = ms(700);
/// A hint that has not come by now, with nobody able to say why, is held up by a failed sensor if there is one.
pub const HINT_PATIENCE: Duration = ms(4000);
/// A section with no cause is called busy as late as the 6 s allow, since that word is good for only 5 s.
pub const BUSY_AFTER: Duration = ms(5500);
/// `busy`, or a reason that may have stopped being true, has little longer than this to be replaced.
pub const LAST_CALL: Duration = ms(3500);
/// A link that loses in bursts can answer for several seconds, while the work that needs it still gets nowhere.
pub const POOR_LINK_MENDS_IN: Duration = ms(10_000);
