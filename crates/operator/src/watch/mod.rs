//! Keeps each controller's newest status, for SCADA and for the [fleet's picture](crate::fleet), and passes on the masters'
//! orders. A controller is polled when it gives notice of a change, and otherwise only to learn that it is still there.

mod age;
mod chronicle;
mod clock;
mod doubts;
mod ending;
mod notices;
mod point;
mod queue;
mod repeats;
mod sections;
mod sockets;
#[cfg(test)]
pub(crate) mod tests;
mod values;

pub use clock::Moment;
pub(crate) use clock::Offset;
pub use ending::{Errand, Termination};
pub use point::{Kind, Point};
pub use sockets::Sockets;
pub use values::position_code;

use crate::inquiry::{Witness, wrong_sensors};
use crate::{Answer, CallId, Client, Contact, Request, Status, Switchboard};
use crate::{Change, Operation, Seen, Update, Watcher, Why};
use chronicle::Chronicle;
use ending::{Ending, Next};
use jiff::{SignedDuration, Timestamp};
use larkspur_grid::{Key, Side};
use larkspur_mesh::{Contacts, Entry, Incarnation, OrderId, Time};
use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::time::Duration;
use values::reason_code;

/// A controller that leaves a poll unanswered while this program watches for this long is unreachable.
const POLL_PATIENCE: Duration = Duration::from_secs(2);
/// How long a controller's sight of voltage stands after another on that boundary has lost it.
const CONFIRM_VOLTAGE_WITHIN: Duration = Duration::from_millis(300);
/// From the controller's last word that it is working on the order.
const ORDER_PATIENCE: Duration = Duration::from_secs(10);
/// How often a switch is polled while a command's termination waits for it to come to rest.
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// How long a controller may take to log a move before its position is invalid, and how often it is asked meanwhile.
const LOGS_WITHIN: Duration = Duration::from_millis(500);
const LOOK_FOR_LOG_EVERY: Duration = Duration::from_millis(100);
/// How many operations between two polls are still told one by one.
const OPERATIONS_PER_POLL: u16 = 16;
/// While they restore a section, controllers pass through reasons why they can't. One that stands this long is real.
const REFUSAL_STEADY_FOR: Duration = Duration::from_secs(1);

/// Whatever is over this between two ticks was not watched: this program was busy, or held up.
const WATCHED_PER_TICK: Duration = Duration::from_millis(50);

/// How often [`Field::tick`] is to be called.
pub const TICK: Duration = Duration::from_millis(20);

pub enum News {
    /// This switch's controller has a new status, or has fallen silent.
    Status(Key),
    /// The value may be the same as before. None means that it is not known now.
    Value(Point, Option<u32>, Moment),
    OrderOver {
        switch: Key,
        termination: Termination,
    },
}

pub struct Field {
    watches: Vec<Watch>,
    by_key: HashMap<Key, usize>,
    sections: HashMap<Key, Section>,
    switchboard: Switchboard,
    calls: HashMap<CallId, Waiting>,
    period: Duration,
    /// Names it among the controllers' subscribers.
    id: u32,
    last_tick: Time,
    /// Datagrams that have come are still to be read, so the next tick proves no silence.
    has_unread: bool,
    /// When the newest answer left its controller, or about then. The notices of earlier changes have come.
    heard_up_to: Time,
    /// When a controller was last asked only to test the link. None unless the link is being tested.
    link_tested: Option<Time>,
    groups_tested: Time,
    /// The points that were last told as not known.
    unknown: HashSet<Point>,
    pub news: Vec<News>,
}

struct Section {
    /// The watches on its boundary.
    boundary: Vec<usize>,
    voltage: Chronicle,
}

struct Watch {
    contact: Contact,
    poll: Poll,
    /// Taken off the wait after a poll of all together, so that the later ones don't come all at once.
    stagger: Duration,
    is_polled_with_all: bool,
    /// How often it is polled, unless it gives notice.
    period: Duration,
    /// When its last poll began.
    asked: Time,
    /// How long that poll had waited for its turn.
    began_late_by: Duration,
    /// Something has called for a poll since then.
    may_have_news: bool,
    /// When the poll that brought its status began.
    fresh_as_of: Time,
    polls_made: u64,
    /// The controller's life and clock at its newest notice.
    noticed: Option<(Incarnation, u64)>,
    /// Since when it has had a change that it has given notice of, and no poll has brought.
    changed_since: Option<Time>,
    /// Half of its last poll's round trip.
    one_way: Duration,
    /// When its last poll ended. None before the first has.
    polled: Option<Time>,
    /// How much of the time since its newest call began this program has not watched.
    unwatched: Duration,
    /// It has no status only because the last has grown too old.
    has_lapsed: bool,
    /// None while it is unreachable.
    status: Option<Status>,
    /// For each side, when another controller showed a change of voltage there, if its own status is older than that.
    fell: [Option<Time>; 2],
    /// For each side that is left dark: the count of voltage changes that names the outage, and since when.
    refusing: [Option<(u32, Time)>; 2],
    /// How an order ended. That is told after the next poll, which brings the new position.
    ending: Option<Ending>,
    /// The newest operation that has been told, and the life that showed it.
    told: Option<(Entry, Incarnation)>,
    /// The relay's count of trips then.
    trips_told: u8,
    /// Those two, as the controller's last life left them.
    before_start: Option<(Entry, u8)>,
    /// The newest change of its signs that has been told, and the life that showed it.
    shown: Option<(Change, Incarnation)>,
    /// For each side, the last voltage that its changes have shown.
    voltage: [Option<bool>; 2],
    /// Since when the life that showed that has had its contacts at rest, and no position in its log.
    unlogged_since: Option<Time>,
    /// When it last showed a gap in those changes.
    gap_at: Option<Time>,
    /// At a restart its clock may step.
    clock: Option<(Incarnation, Offset)>,
}

enum Poll {
    Due(Time),
    UnderWay(CallId),
}

struct Waiting {
    watch: usize,
    until: Time,
    purpose: Purpose,
}

enum Purpose {
    Status,
    /// The status showed a new version, and the log says what happened and when.
    Log(Box<Update>, Offset),
    /// With the last moment at which it may be given again.
    Order(Errand, OrderId, Time),
}

impl Field {
    pub fn new(controllers: Vec<Contact>, period: Duration, now: Time) -> Self {
        let mut boundaries: HashMap<Key, Vec<_>> = HashMap::new();
        for (watch, contact) in controllers.iter().enumerate() {
            for section in &contact.sections {
                boundaries.entry(Key::of(section)).or_default().push(watch);
            }
        }
        let gap = period / controllers.len().max(1) as u32;
        let by_key = controllers.iter().map(|contact| contact.key).zip(0..).collect();
        let watch = |(contact, place)| Watch {
            contact,
            poll: Poll::Due(now),
            stagger: gap * place,
            is_polled_with_all: true,
            period,
            asked: now,
            began_late_by: Duration::ZERO,
            may_have_news: false,
            fresh_as_of: now,
            polls_made: 0,
            noticed: None,
            changed_since: None,
            one_way: Duration::ZERO,
            polled: None,
            fell: [None; 2],
            refusing: [None; 2],
            ending: None,
            unwatched: Duration::ZERO,
            has_lapsed: false,
            status: None,
            told: None,
            trips_told: 0,
            before_start: None,
            unlogged_since: None,
            shown: None,
            voltage: [None; 2],
            gap_at: None,
            clock: None,
        };
        let watches = controllers.into_iter().zip(0u32..).map(watch).collect();
        let (switchboard, calls, news) = Default::default();
        let section = |(key, boundary): (Key, Vec<usize>)| {
            (key, Section { voltage: Chronicle::new(&boundary), boundary })
        };
        let sections = boundaries.into_iter().map(section).collect();
        let id = larkspur_files::random::number() as u32;
        Self {
            watches,
            by_key,
            sections,
            switchboard,
            calls,
            period,
            id,
            last_tick: now,
            has_unread: false,
            heard_up_to: now,
            link_tested: None,
            groups_tested: now,
            unknown: HashSet::new(),
            news,
        }
    }

    /// The status of the controller at this place among those given, unless it is silent.
    pub fn status(&self, watch: usize) -> Option<&Status> {
        self.watches[watch].status.as_ref()
    }

    /// Whether it lacks a status through this program's delay, and not its own silence.
    pub fn has_lapsed(&self, watch: usize) -> bool {
        self.watches[watch].has_lapsed
    }

    /// Polls this controller no more often than that, unless it gives notice.
    pub fn slow_down(&mut self, watch: usize, period: Duration) {
        self.watches[watch].period = period.max(self.period);
    }

    pub fn has_polled_all(&self) -> bool {
        self.watches.iter().all(|watch| watch.polled.is_some())
    }

    /// Whether it is silent, or has answered a poll that began after `since`. If not, it is asked now.
    pub fn refresh(&mut self, watch: usize, since: Time) -> bool {
        let watch = &mut self.watches[watch];
        let is_fresh = watch.status.is_none() || watch.fresh_as_of > since;
        if !is_fresh {
            watch.poll_by(since);
        }
        is_fresh
    }

    /// Its end comes as [`News::OrderOver`].
    pub fn order(&mut self, now: Time, errand: Errand) {
        self.give(now, errand, Client::fresh_order_id(), now + ORDER_PATIENCE + POLL_PATIENCE);
    }

    fn give(&mut self, now: Time, errand: Errand, id: OrderId, repeat_until: Time) {
        let (watch, request) = (self.by_key[&errand.switch], Request::Order(id, errand.order));
        self.switchboard.sign(errand.by);
        let call = self.switchboard.call_dated(&self.watches[watch].contact, request, errand.asked);
        let purpose = Purpose::Order(errand, id, repeat_until);
        self.calls.insert(call, Waiting { watch, until: now + ORDER_PATIENCE, purpose });
    }

    fn poll(&mut self, now: Time, watch: usize, request: Request, purpose: Purpose) {
        let call = self.switchboard.call(&self.watches[watch].contact, request);
        (self.watches[watch].poll, self.watches[watch].unwatched) = (Poll::UnderWay(call), Duration::ZERO);
        self.calls.insert(call, Waiting { watch, until: now + POLL_PATIENCE, purpose });
    }

    /// To be called before a tick, unless every datagram that has come has been read.
    pub fn note_unread(&mut self) {
        self.has_unread = true;
    }

    /// This program's own delay shows nothing against a controller. It makes the picture old instead.
    fn discount_delay(&mut self, now: Time) {
        let watched = if std::mem::take(&mut self.has_unread) { Duration::ZERO } else { WATCHED_PER_TICK };
        let unwatched = (now - self.last_tick).saturating_sub(watched);
        for waiting in self.calls.values().filter(|waiting| !matches!(waiting.purpose, Purpose::Order(..))) {
            let watch = &mut self.watches[waiting.watch];
            watch.unwatched += unwatched;
            if waiting.until <= now {
                watch.changed_since.get_or_insert(watch.fresh_as_of);
            }
        }
    }

    pub fn tick(&mut self, now: Time) {
        self.discount_delay(now);
        for (&call, waiting) in &mut self.calls {
            if self.switchboard.take_working(self.watches[waiting.watch].contact.key, call) {
                waiting.until = match waiting.purpose {
                    // A protection never expires, so its controller may work on it for ever.
                    Purpose::Order(.., repeat_until) => now.min(repeat_until) + ORDER_PATIENCE,
                    _ => now + ORDER_PATIENCE,
                };
            }
        }
        while let Some((call, waiting)) = self.take_unanswered(now) {
            self.switchboard.hang_up(self.watches[waiting.watch].contact.key, call);
            self.conclude(now, waiting, None);
        }
        self.begin_polls(now);
        let last = std::mem::replace(&mut self.last_tick, now);
        for watch in 0..self.watches.len() {
            let is_outdated = |at| Side::BOTH.map(|side| self.watches[watch].is_outdated(at, side));
            if is_outdated(now) != is_outdated(last) {
                self.tell_sections(now, watch);
            }
        }
    }

    fn take_unanswered(&mut self, now: Time) -> Option<(CallId, Waiting)> {
        let is_over = |_: &CallId, waiting: &mut Waiting| match waiting.purpose {
            Purpose::Order(..) => waiting.until <= now,
            _ => waiting.until + self.watches[waiting.watch].unwatched <= now,
        };
        self.calls.extract_if(is_over).next()
    }

    /// Drops each status that a poll should have replaced by now, as after a freeze of this program, and asks again.
    pub fn drop_old_statuses(&mut self, now: Time) {
        let is_old = |&watch: &usize| self.watches[watch].is_old(now) && !self.is_fetching_log(now, watch);
        let old = Vec::from_iter((0..self.watches.len()).filter(is_old));
        for &watch in &old {
            self.poll_afresh(now, watch);
            (self.watches[watch].status, self.watches[watch].has_lapsed) = (None, true);
            self.news.push(News::Status(self.watches[watch].contact.key));
        }
        old.into_iter().for_each(|watch| self.tell_status(now, watch));
    }

    /// Its poll has been answered with a move, and the call that follows still has time.
    fn is_fetching_log(&self, now: Time, watch: usize) -> bool {
        let Poll::UnderWay(call) = self.watches[watch].poll else { return false };
        self.calls.get(&call).is_some_and(|it| matches!(it.purpose, Purpose::Log(..)) && now < it.until)
    }

    fn poll_afresh(&mut self, now: Time, watch: usize) {
        let Watch { contact, poll, .. } = &mut self.watches[watch];
        if let Poll::UnderWay(call) = std::mem::replace(poll, Poll::Due(now)) {
            self.switchboard.hang_up(contact.key, call);
            self.calls.remove(&call);
        }
    }

    pub fn transmit(&mut self, now: Time, send: impl FnMut(SocketAddr, &[u8])) {
        self.switchboard.transmit(now, send);
    }

    pub fn receive(&mut self, now: Time, datagram: &[u8]) {
        self.take_notice(now, datagram);
        if let Some((call, answer)) = self.switchboard.receive(datagram)
            && let Some(waiting) = self.calls.remove(&call)
        {
            self.take_answer(now, waiting, answer);
        }
    }

    /// An answer may have lain in the socket for as long as this program was held up. It shows that its controller runs,
    /// but it replaces no status, and is a first one only if it is no older than a status may be.
    fn take_answer(&mut self, now: Time, waiting: Waiting, answer: Answer) {
        if now < waiting.until || matches!(waiting.purpose, Purpose::Order(..)) {
            return self.conclude(now, waiting, Some(answer));
        }
        let (place, watch) = (waiting.watch, &self.watches[waiting.watch]);
        if watch.status.is_none() && now < waiting.until + watch.period {
            self.conclude(now, waiting, Some(answer));
        }
        let Watch { changed_since, fresh_as_of, .. } = &mut self.watches[place];
        changed_since.get_or_insert(*fresh_as_of);
        self.poll_afresh(now, place);
    }

    fn conclude(&mut self, now: Time, Waiting { watch, purpose, until }: Waiting, answer: Option<Answer>) {
        if matches!(purpose, Purpose::Status) && answer.is_some() {
            self.note_round_trip(now, watch);
        }
        let Watch {
            contact, told, trips_told, before_start, ending, clock, status, polled, has_lapsed, ..
        } = &mut self.watches[watch];
        let (answer, is_news) = match (answer, status) {
            (Some(Answer::Unchanged(meters)), Some(status)) => {
                let update = Update { status: status.with_meters(meters), changes: Vec::new() };
                (Some(Answer::Update(Box::new(update))), false)
            }
            (None, None) => (None, polled.is_none() || *has_lapsed),
            (answer, _) => (answer, true),
        };
        let mut update = match (purpose, answer) {
            (Purpose::Order(errand, id, repeat_until), answer) => {
                *ending = Some(Ending::of(errand, id, answer, now + ORDER_PATIENCE, repeat_until));
                // A poll under way may have been answered before the move.
                return self.poll_afresh(now, watch);
            }
            (Purpose::Status, Some(Answer::Update(update))) => {
                let status = &update.status;
                let round_trip = SignedDuration::try_from((now + POLL_PATIENCE) - until).unwrap_or_default();
                let polled = Offset::of_poll(round_trip, Timestamp::now(), status.wall_clock_us);
                let earlier = clock.filter(|&(life, _)| life == status.life);
                let offset = earlier.map_or(polled, |(_, earlier)| polled.narrowed_by(earlier));
                let has_restarted = clock.replace((status.life, offset)).is_some() && earlier.is_none();
                let has_moved =
                    told.zip(status.own).is_some_and(|((told, _), own)| own.version > told.version);
                if has_restarted {
                    *before_start = told.map(|(entry, _)| (entry, *trips_told));
                    // Nothing logs the moves that are made while it is down.
                    let position = Point { of: contact.key, kind: Kind::Position };
                    self.tell_gap([position], Moment::now());
                }
                if has_moved {
                    let purpose = Purpose::Log(update, offset);
                    return self.poll(now, watch, Request::Log(OPERATIONS_PER_POLL), purpose);
                }
                Some((*update, offset))
            }
            (Purpose::Log(update, offset), Some(Answer::Log(operations))) => {
                self.tell_operations(watch, &update.status, offset, operations.unwrap_or_default());
                Some((*update, offset))
            }
            _ => None,
        };
        if let Some((update, offset)) = &mut update {
            self.bridge_readings(watch, &mut update.status);
            self.tell_changes(now, watch, update, *offset);
            self.note_accounts_whole(watch, &update.status, *offset);
            self.follow_outage(now, watch, &update.status);
            self.follow_links(now, watch, &update.status);
        }
        self.news.extend(is_news.then_some(News::Status(self.watches[watch].contact.key)));
        self.watches[watch].note(now, update.map(|(update, _)| update.status));
        self.tell_status(now, watch);
        self.settle_order(now, watch);
    }

    /// Points that have had changes which are no longer kept are invalid for a moment, so that the gap shows.
    fn tell_gap(&mut self, points: impl IntoIterator<Item = Point>, before: Moment) {
        let moment = Moment { valid: false, ..before };
        points.into_iter().for_each(|point| self.tell(point, None, moment));
    }

    fn tell_changes(&mut self, now: Time, watch: usize, Update { status, changes }: &Update, offset: Offset) {
        let switch = self.watches[watch].contact.key;
        for &change in changes {
            let (shown, signs) = (self.watches[watch].shown.replace((change, status.life)), change.signs);
            let Some((last, life)) = shown else {
                self.watches[watch].voltage = signs.voltage;
                continue;
            };
            let dated = offset.date(change.at_us).unwrap_or(Moment { valid: false, ..Moment::now() });
            // A restart takes with it whatever the last poll had not fetched.
            let has_gap = life != status.life || change.number != last.number.wrapping_add(1);
            let moment = Moment { valid: dated.valid && change.is_timed && !has_gap, ..dated };
            if has_gap {
                let own =
                    Kind::OF_SWITCH.into_iter().filter(|&kind| values::of_signs(kind, &signs).is_some());
                self.tell_gap(own.map(|kind| Point { of: switch, kind }), moment);
                self.watches[watch].gap_at = Some(now);
                status.sides.iter().for_each(|side| self.tell_gap_in_section(now, watch, &side.id, moment));
            }
            for kind in Kind::OF_SWITCH {
                let value = values::of_signs(kind, &signs);
                // Only the whole status shows that no sensor is wrong.
                let is_known = kind != Kind::SensorFailed || signs.sensor_failed;
                if value != values::of_signs(kind, &last.signs) && is_known {
                    self.tell(Point { of: switch, kind }, value.map(u32::from), moment);
                }
            }
            for side in Side::BOTH {
                self.tell_change_in_section(
                    now,
                    watch,
                    (side, &status.sides[side].id),
                    [last.signs, signs],
                    moment,
                );
            }
        }
    }

    fn tell_operations(&mut self, watch: usize, status: &Status, offset: Offset, operations: Vec<Operation>) {
        let Watch { contact, told, before_start, status: last_poll, .. } = &self.watches[watch];
        // A controller that didn't answer may have been frozen, and then logged a move only when it woke.
        let has_watched = last_poll.is_some();
        let Some(((told, life), own)) = told.zip(status.own) else { return };
        let point = Point { of: contact.key, kind: Kind::Position };
        // The restart has been told as a gap.
        let repeated =
            before_start.and_then(|before| repeats::newest(before, status.reading.trips, &operations));
        let told = repeated.filter(|it| it.version > told.version).unwrap_or(told);
        // The log has more, and they may be as new as these.
        let mut has_gap = operations.len() == usize::from(OPERATIONS_PER_POLL)
            && operations.iter().all(|operation| operation.entry.version > told.version);
        for Operation { entry, at_us, why } in operations {
            if entry.version > told.version && entry.version <= own.version {
                let is_timed =
                    has_watched && why != Why::Counted && status.late_move_us.is_none_or(|late| late < at_us);
                let dated = offset.date(at_us).filter(|_| life == status.life);
                let dated = dated.map(|moment| Moment { valid: moment.valid && is_timed, ..moment });
                let moment = dated.unwrap_or(Moment { valid: false, ..Moment::now() });
                if std::mem::take(&mut has_gap) {
                    self.tell_gap([point], moment);
                }
                self.tell(point, Some(position_code(entry.position)), moment);
            }
        }
    }

    fn tell_status(&mut self, now: Time, watch: usize) {
        self.forget_refusals_under_faults(watch);
        let Watch { contact, status, .. } = &self.watches[watch];
        let witness = status.as_ref().map(|status| Witness { id: &contact.id, status, side: Side::A });
        let is_wrong =
            witness.is_some_and(|it| !wrong_sensors(&it, &|section| self.testimony(section)).is_empty());
        let value = |kind| status.as_ref().and_then(|status| values::of_switch(kind, status, is_wrong));
        let (switch, moment) = (contact.key, Moment::now());
        // The move will be told with its own time, and its position is not in doubt meanwhile.
        let is_due = |&kind: &Kind| kind != Kind::Position || !self.watches[watch].is_logging(now);
        let kinds = Kind::OF_SWITCH.into_iter().filter(is_due);
        for (kind, code) in Vec::from_iter(kinds.map(|kind| (kind, value(kind)))) {
            self.tell_as_polled(Point { of: switch, kind }, code, moment);
        }
        self.tell_sections(now, watch);
    }

    fn settle_order(&mut self, now: Time, watch: usize) {
        let Watch { contact, status, ending, poll, .. } = &mut self.watches[watch];
        let Some(over) = ending.take() else { return };
        match over.next(now, status.as_ref()) {
            Next::Terminate(termination) => {
                self.news.push(News::OrderOver { switch: contact.key, termination })
            }
            Next::LookAgain => (*ending, *poll) = (Some(over), Poll::Due(now + LOOK_EVERY)),
            Next::Repeat(errand, id, until) => self.give(now, errand, id, until),
        }
    }
}

impl Watch {
    fn begin_poll(&mut self, now: Time, id: u32) -> Request {
        let change = self.shown.map(|(change, life)| (life, change.number));
        let watcher = Watcher { id, turn: self.polls_made };
        (self.asked, self.polls_made, self.may_have_news) = (now, self.polls_made + 1, false);
        Request::Update(watcher, Seen { change, gist: self.status.as_ref().map(Status::gist) })
    }

    fn note(&mut self, now: Time, status: Option<Status>) {
        (self.polled, self.has_lapsed) = (Some(now), false);
        if let Some(Status { own: Some(own), life, reading, .. }) = status {
            (self.told, self.trips_told) = (Some((own, life)), reading.trips);
        }
        let is_unlogged = status.as_ref().zip(self.told).is_some_and(|(status, (_, life))| {
            let is_at_rest = status.reading.contacts != Contacts::Travelling;
            status.own.is_none() && status.life == life && is_at_rest && !status.log_failed
        });
        self.unlogged_since = is_unlogged.then(|| self.unlogged_since.unwrap_or(now));
        for side in Side::BOTH {
            let outage = status.as_ref().and_then(|status| {
                let why = status.sides[side].why_dark.as_ref()?;
                (reason_code(why.reason) != 0).then_some(status.reading.sides[side].changes)
            });
            let known = self.refusing[side].filter(|&(counted, _)| Some(counted) == outage);
            self.refusing[side] = known.or(outage.map(|outage| (outage, now)));
        }
        self.fell = self.fell.map(|fell| fell.filter(|&fell| status.is_some() && self.asked < fell));
        // One lost poll must not pass for a whole period of silence.
        let has_just_fallen_silent = self.status.is_some() && status.is_none();
        (self.status, self.fresh_as_of, self.changed_since) = (status, self.asked, None);
        let was_with_all = std::mem::take(&mut self.is_polled_with_all);
        let next = now + if was_with_all { self.period - self.stagger } else { self.period };
        let steady_at = self.refusing.iter().flatten().map(|&(_, since)| since + REFUSAL_STEADY_FOR);
        let next = steady_at.filter(|&at| at > now).fold(next, Time::min);
        let next = if self.is_logging(now) { next.min(now + LOOK_FOR_LOG_EVERY) } else { next };
        self.poll = Poll::Due(if self.fell == [None; 2] && !has_just_fallen_silent { next } else { now });
    }

    /// Another controller has shown a change in this section's voltage.
    fn doubt(&mut self, now: Time, section: &str) {
        if let Some(side) = self.contact.side_at(section) {
            self.fell[side].get_or_insert(now);
        }
        self.poll_by(now);
    }

    fn is_old(&self, now: Time) -> bool {
        self.status.is_some() && self.polled.is_some_and(|polled| polled + self.period + POLL_PATIENCE < now)
    }

    fn is_logging(&self, now: Time) -> bool {
        self.unlogged_since.is_some_and(|since| now - since < LOGS_WITHIN)
    }

    fn is_outdated(&self, now: Time, side: Side) -> bool {
        self.fell[side].is_some_and(|fell| fell + CONFIRM_VOLTAGE_WITHIN <= now)
    }

    fn is_steady(&self, side: Side) -> bool {
        self.refusing[side].is_some_and(|(_, since)| Some(since + REFUSAL_STEADY_FOR) <= self.polled)
    }
}
