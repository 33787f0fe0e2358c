//! Every wait of restoration. The interlock has none.

use std::time::Duration;

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

// Starting

/// With a neighbour missing, a controller is as ready by then as it will get.
pub const START_PATIENCE: Duration = ms(3500);
/// A section that is dark this soon after a start was dark before it.
pub const FIRST_READING_WITHIN: Duration = ms(50);
/// From a start until the census, when every member is up.
pub const CENSUS_TAKES: Duration = ms(400);
/// A census that takes longer is waiting for a controller that is down.
pub const CENSUS_PATIENCE: Duration = ms(1500);
/// How long the neighbours take to send a restarted controller its view.
pub const VIEW_FILLS_IN: Duration = ms(500);

// Members that don't answer

/// How long into an outage the neighbours are watched closely.
pub const ALERT_FOR: Duration = ms(5000);
/// Added to the links' own patience, this outlasts the latest datagram that the promises allow for.
pub const MISSING_AFTER: Duration = ms(450);
/// A restart splits the epoch for a round trip, and news of an outage takes a hop. A member that is behind for longer
/// than this is no use for now, even if its datagrams keep coming.
pub const ESTRANGED_AFTER: Duration = ms(1200);
/// A missing member is most likely rebooting. After this it is given up even where nothing is waiting for it.
pub const GONE_AFTER: Duration = ms(2000);
/// The deadline, less the trip and the planning.
pub const RESTORE_BY: Duration = ms(4600);
/// The least that a hop is taken to cost, however quick the links are.
pub const HOP: Duration = ms(25);
/// Waiting any longer for a reboot would leave no time for a second failure.
pub const LONGEST_REBOOT_WAIT: Duration = ms(2600);

// Isolating

/// A report that has not come by now is not coming, even if its sender is not silent.
pub const REPORT_PATIENCE: Duration = ms(2000);
/// Time for the neighbours' reports to settle what a failed sensor would have shown.
pub const DOUBT_PATIENCE: Duration = ms(500);
/// No sensor lags another by this long, and few datagrams are this late.
pub const CONTRADICTED_FOR: Duration = ms(900);
/// Time for a dark feeder to take its censuses, one after another from its far end.
pub const UNSURE_PATIENCE: Duration = ms(2200);
/// Added to a dead time, for the reclose to land and be read.
pub const RECLOSE_MARGIN: Duration = ms(150);
/// A reclose that is further off its dead time than this was another device's.
pub const DEAD_TIME_TOLERANCE: Duration = ms(15);
/// Protection trips sooner than this after a reclose onto a fault.
pub const LONGEST_SHOT: Duration = ms(160);
/// A driver tells of an event once its relay's points have come, and have rested.
pub const DRIVER_TELLS_IN: Duration = ms(250);
/// Voltage that has lasted this long fed no fault, however late the driver tells of the trip.
pub const SUPPLY_STANDS_IN: Duration = ms(300);
/// A fault is located within 1 s of lockout, even by a switch that can't be sure of the lockout.
pub const ANNOUNCE_BY: Duration = ms(700);
/// A jam can only be seen to end by trying again.
pub const JAM_RETRY: Duration = ms(500);
/// How long plans leave out a switch that has failed to move.
pub const JAM_REMEMBERED: Duration = ms(1500);

// Planning and switching

/// The least time between two plans, so that one burst of news makes one plan.
pub const PLAN_GAP: Duration = ms(100);
/// How long a switch whose supply section can't be restored waits for the island to be fed some other way.
pub const BREAK_AWAY_AFTER: Duration = ms(1500);
/// From the opening of the switch that isolates a fault until the breaker above has closed again, as a rule.
pub const SUPPLY_RETURNS_IN: Duration = ms(400);
/// The longest that a key or a reply is waited for.
pub const JOB_PATIENCE: Duration = ms(4500);
/// How long an ask is kept up with no answer.
pub const GRANT_PATIENCE: Duration = ms(8000);
/// Live load can wait for the tasks, the asks and the replies to cross the longest feeders.
pub const PREPARE_PATIENCE: Duration = ms(12_000);
/// Time for a member that has restarted to report again, and to be given its own task again.
pub const REJOINS_IN: Duration = ms(500);
/// A backup that has said nothing for this long is taken to be out of reach, unless its depth explains that.
pub const ANSWER_PATIENCE: Duration = ms(2900);
/// How long a setback lasts, the first few times. The first may only have crossed news of more room, and the second is
/// tested again before it is given as a reason. After these it lasts until there is more room, or a switch moves.
pub const SETBACK_LASTS: [Duration; 3] = [ms(300), ms(2000), ms(3000)];
/// Each change of a record is told to a whole domain, so a busy source's load is told no more often than this.
pub const SOURCE_NEWS_GAP: Duration = ms(1000);

/// A feeder that has been dark takes its escrow again once any restoration on it is over.
pub const ESCROW_SETTLES: Duration = ms(8000);
pub const ESCROW_RETRY: Duration = ms(20_000);

// Contests

/// How far into an outage a close may still be put off for a rival, and leave time for another plan.
pub const GIVE_WAY_WITHIN: Duration = ms(2000);
/// How long a rival takes to hear of room that was left for it, and to book it.
pub const RIVAL_BOOKS_IN: Duration = ms(1500);
/// Load may be moved within 10 s of its outage, and a move takes up to 2 s to prepare.
pub const CEDE_WITHIN: Duration = ms(8000);
/// The least time between two searches for a cession.
pub const CESSION_GAP: Duration = ms(100);

// Measured load

/// A flow counts once it has stood for this long, which lets inrush and news of a close pass.
pub const LOAD_STANDS_IN: Duration = ms(1000);
pub const LOAD_FALLS_IN: Duration = ms(2000);
/// The switches beyond measure the same excess at the same time, and their word of where it lies takes a few hops.
pub const LOAD_IS_PLACED_IN: Duration = ms(200);
/// Longer than a booking waits for its close.
pub const LOAD_UNEXPLAINED_FOR: Duration = ms(15_000);
/// How long load that was given up is taken to draw what it did then.
pub const GIVEN_UP_FOR: Duration = ms(900_000);
/// How long load that was given up twice running is left alone, whatever the room.
pub const GIVEN_UP_TWICE_FOR: Duration = ms(60_000);
/// Load that another switch has picked up, and has not given up in this time, fits there.
pub const PICKED_UP_FOR: Duration = ms(10_000);
/// A switch that has an escrow, or stands open with an allowance, looks this often for word that the room has gone.
pub const ALLOWANCE_WATCH: Duration = ms(1000);
/// One that has not looked for this long was frozen.
pub const ALLOWANCE_LAPSES_IN: Duration = ms(2000);
/// Time for the switches below an escrow to hear that its grants are void.
pub const GRANTS_RECALLED_IN: Duration = ms(500);

// Orders

/// An order is answered within 5 s, with a little left for the log.
pub const ORDER_PATIENCE: Duration = ms(4700);
/// What is left of that for a tag whose asker first waited its longest for a member.
pub const TAG_PATIENCE: Duration = ms(3200);
/// A close that nothing is known to stop goes on this long, which ends before `ask` gives up on it.
pub const ORDER_OVERTIME: Duration = ms(8500);
/// The usual time for news of a move to cross a feeder.
pub const VIEW_LAGS_BY: Duration = ms(500);
/// Time for a close that was kept waiting to take the key or its grant.
pub const STAND_ASIDE_FOR: Duration = ms(300);
/// A return to normal is answered within 30 s.
pub const NORMALIZE_PATIENCE: Duration = ms(29_000);
/// The most that is kept back from an order's time for its move.
pub const LONGEST_MOVE: Duration = ms(1000);
/// A tag or a turning off of automation waits no longer for earlier orders, which leaves it time to be confirmed.
pub const GUARD_PASSES_AFTER: Duration = ms(2000);
/// A repair, a lifted tag or capacity that has come free may be a late datagram away, so a refusal waits this long.
pub const NEWS_PATIENCE: Duration = ms(1000);
/// How soon a close whose room is only booked asks again.
pub const ASK_AGAIN_AFTER: Duration = ms(50);
/// How long it then waits where it doesn't fit. Other orders behind it wait too.
pub const KEEP_PLACE_FOR: Duration = ms(2500);
/// How long a switch that a person has opened keeps what it drew.
pub const ALLOWANCE_KEPT_FOR: Duration = ms(1000);
/// Long enough to approve a second feeder, and short enough that no move comes as a surprise.
pub const APPROVAL_LASTS: Duration = ms(60_000);
/// From a tie's opening until the room that it frees has been granted, with one late datagram.
pub const HANDOVER_TAKES: Duration = ms(1500);
/// How long its ask keeps its place for that room, which outlasts load above the plan leaving the books.
pub const HANDOVER_WAITS_FOR: Duration = ms(4000);
/// From a restart on its way until it has asked for that room again.
pub const HANDOVER_ASKS_AGAIN_IN: Duration = ms(1500);
/// How soon a transfer that was turned back is tried again.
pub const RETRY_GAP: Duration = ms(200);
/// A failure ends a wave everywhere, so it is held back this long to let the other branches finish.
pub const BRANCH_PATIENCE: Duration = ms(3000);
/// Dark sections that a return to normal has not brought back by now are waiting for its tie.
pub const ON_TRUST_AFTER: Duration = ms(6000);
/// A layout that is half way back to normal may lack room that it will have once every tie has opened.
pub const ROOM_PATIENCE: Duration = ms(15_000);

// Refusals

/// By now the flags have been heard, so the view is worth searching for a cause.
pub const DIAGNOSE_AFTER: Duration = ms(400);
/// The least time between two such searches.
pub const DIAGNOSIS_GAP: Duration = ms(200);
/// Most outages are over by now, so a tie seldom has to tell a domain what lies beyond it.
pub const LOOK_BEYOND_AFTER: Duration = ms(1200);
/// Most dead times are over by now. A longer one is given as a cause, since `busy` is good for only 5 s.
pub const DEAD_TIME_TOLD_AFTER: Duration = ms(2500);
/// A cause that passes sooner than this was only news on its way. It is long enough to give up a member that was
/// already dead when the outage began.
pub const STEADY_FOR: Duration = ms(2800);
/// When a reason is due, it is enough to outlast one late datagram.
pub const REPLACE_BUSY_AFTER: Duration = ms(900);
/// Or, for a cause that one record shows, to be found by two searches.
pub const FIRM_AFTER: Duration = ms(300);
/// A cause that has just passed is still why the section is dark.
pub const FRESH_FOR: Duration = ms(500);
/// The other members of a section leave its holder this much longer to speak.
pub const MEMBERS_WAIT: Duration = ms(250);
/// A cause that comes back this soon had only lapsed for another try.
pub const RETRY_TAKES: Duration = ms(700);
/// A permit that has not come by now, with nobody able to say why, has been lost.
pub const PERMIT_PATIENCE: Duration = ms(4000);
/// A section with no cause is called busy as late as the 6 s allow, since that word is good for only 5 s.
pub const BUSY_AFTER: Duration = ms(5600);
/// A section that has had no cause for this long gets the best there is.
pub const BUSY_LASTS: Duration = ms(4000);
/// A reason that is no longer fresh is replaced this soon, by `busy` if need be.
pub const LAPSED_FOR: Duration = ms(600);
