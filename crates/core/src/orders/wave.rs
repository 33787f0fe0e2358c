//! Orders for a whole feeder. A wave runs down the normal layout from the breaker, and the replies run back up.

use super::approval::cannot_claim_close;
use super::mode::{self, LastWords, normal_feeder};
use super::normal::{Aim, Closing, Opening, Recall, Receipts, Swap, tie_that_owes, why_missing};
use crate::messages::automation::strictness;
use crate::messages::record::{Detail, State};
use crate::messages::signal::{Purpose, Wave, WaveKind};
use crate::messages::why::Why;
use crate::orders::waits::{BRANCH_PATIENCE, LOG_PATIENCE, NEWS_PATIENCE, ROOM_PATIENCE};
use crate::situation::Situation;
use crate::switching::execute::Executor;
use larkspur_grid::Side;
use larkspur_interlock::Stance;
use larkspur_mesh::{Asked, Automation, Time, View};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Waves {
    /// For each side, the wave that has come from there.
    from: [Option<Followed>; 2],
    settings: [Settings; 2],
    recall: Recall,
    swap: Swap,
    receipts: Receipts,
}

/// When the last wave that stopped a feeder came, and the last that has turned it on since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Settings {
    stopped_at: Option<Time>,
    resumed_at: Option<Time>,
}

impl Settings {
    fn note(&mut self, followed: &Followed) {
        match followed.wave.kind {
            WaveKind::Automation(Automation::On) => self.resumed_at = Some(followed.since),
            WaveKind::Automation(_) => {
                *self = Settings { stopped_at: Some(followed.since), resumed_at: None }
            }
            _ => {}
        }
    }
}

/// A switch's part in a return to normal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Part {
    /// It is to feed the section on this side.
    Closing(Side, Closing),
    Opening(Opening),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Followed {
    wave: Wave,
    since: Time,
    /// It is an approval that was first asked before this start.
    is_from_before_start: bool,
    failing_since: Option<Time>,
    unlogged_since: Option<Time>,
    /// This switch's own failure, once it has been told.
    refusal: Option<Why>,
    reply: Option<Result<(), Why>>,
    part: Part,
}

impl Followed {
    fn new(wave: Wave, at: &Situation) -> Followed {
        let since = at.clock.now;
        let is_from_before_start = match wave.kind {
            WaveKind::Approve(consent) => consent.asked_at(at) < at.started_at,
            _ => false,
        };
        Followed {
            wave,
            since,
            is_from_before_start,
            failing_since: None,
            unlogged_since: None,
            refusal: None,
            reply: None,
            part: match at.lock.site().normal_feed() {
                Some(fed) => Part::Closing(fed, Closing::new(since)),
                None => Part::Opening(Opening::new(since)),
            },
        }
    }

    /// A refusal takes time to reach the breaker and can't be called back, so it stands for as long as the switch stays put.
    fn judge(&mut self, at: &Situation, own: Result<bool, Why>) -> Option<Why> {
        let patience = if own.is_err_and(Why::is_lack_of_room) { ROOM_PATIENCE } else { BRANCH_PATIENCE };
        let has_failed = at.clock.lasted(own.is_err(), &mut self.failing_since, patience);
        let failure = own.err().filter(|_| has_failed);
        let stance = at.stance();
        let off_normal = if at.lock.site().normal_feed().is_some() { Stance::Open } else { Stance::Closed };
        if self.wave.kind != WaveKind::Normalize || at.reading.reclosing || at.reading.overdue.is_some() {
            self.refusal = None;
            return failure;
        }
        self.refusal = self.refusal.or(failure).filter(|_| stance == off_normal);
        self.refusal
    }

    /// A part that is done is told only once the logs have its moves. A wave that only sets a latch has made none.
    fn await_logs(&mut self, at: &Situation, is_done: bool, receipts: &Receipts) -> Result<bool, Why> {
        if matches!(self.wave.kind, WaveKind::Automation(_) | WaveKind::Approve(_)) {
            return Ok(is_done);
        }
        let has_awaited_others = matches!(self.part, Part::Opening(opening) if opening.has_awaited_others);
        let unlogged = (at.position_unlogged.then_some(at.name()))
            .or(receipts.missing())
            .or_else(|| has_awaited_others.then(|| tie_that_owes(at))?)
            .filter(|_| is_done);
        let is_overdue = at.clock.lasted(unlogged.is_some(), &mut self.unlogged_since, LOG_PATIENCE);
        match unlogged {
            Some(switch) if is_overdue => Err(why_missing(at, switch)),
            _ => Ok(is_done && unlogged.is_none()),
        }
    }
}

impl Waves {
    /// The switch has failed a return to normal, and the breaker may not have answered yet.
    pub fn has_refused(&self) -> bool {
        self.from.iter().flatten().any(|followed| followed.refusal.is_some())
    }

    /// As a tie: its part in the return to normal of each of its feeders, and whether it has failed that.
    fn openings(&self) -> impl Iterator<Item = (&Opening, bool)> {
        self.from.iter().flatten().filter_map(|followed| match (followed.wave.kind, &followed.part) {
            (WaveKind::Normalize, Part::Opening(opening)) => Some((opening, followed.refusal.is_some())),
            _ => None,
        })
    }

    /// What its record is to tell other ties.
    pub fn state(&self) -> State {
        let trying = self.openings().filter(|(_, has_failed)| !has_failed);
        let ordered: State = trying.map(|(opening, _)| opening.state()).collect();
        let waiting = if ordered.is_empty() { self.recall.state() } else { ordered | State::RETURN_ORDERED };
        waiting | self.swap.state()
    }

    /// Its handover is not to begin until other ties have prepared theirs.
    pub fn awaits_other_ties(&self) -> bool {
        self.swap.awaits_others()
    }

    pub fn watches_view(&self, view: &dyn View<Detail>) -> bool {
        self.openings().next().is_some()
            || self.swap.awaits_others()
            || self.receipts.missing().is_some()
            || self.recall.watches_view(view)
    }

    /// The controller has taken a new grid.
    pub fn revise(&mut self) {
        self.recall.revise();
    }

    pub fn is_under_way(&self) -> bool {
        self.from.iter().flatten().any(|followed| followed.reply.is_none())
    }

    pub fn outcome(&self, wave: Wave) -> Option<Result<(), Why>> {
        self.from.iter().flatten().find(|followed| followed.wave.id == wave.id)?.reply
    }

    /// For each side, whether its feeder has been stopped and then turned on since an order was first asked.
    pub fn has_overtaken(&self, asked: Asked) -> [bool; 2] {
        // A stop's `latest` is its arrival, so its first asking is bounded by the longest round trip instead.
        let asked_by = asked.earliest + NEWS_PATIENCE;
        self.settings.map(|it| it.stopped_at >= Some(asked.earliest) && it.resumed_at > Some(asked_by))
    }

    /// The wave that has come from this side.
    pub fn followed(&self, side: Side) -> Option<Wave> {
        self.from[side].map(|followed| followed.wave)
    }

    /// What it hands on to the section on this side.
    pub fn onward(&self, at: &Situation, side: Side) -> Option<Wave> {
        self.from[side.other()]
            .filter(|_| at.lock.site().normal_feed() == Some(side))
            .map(|followed| followed.wave)
    }

    pub fn reply(&self, side: Side) -> Option<(u32, Result<(), Why>)> {
        self.from[side].and_then(|followed| Some((followed.wave.id, followed.reply?)))
    }

    /// `led` is the wave of this breaker's own order.
    pub fn step(
        &mut self,
        at: &Situation,
        led: Option<Wave>,
        last_words: LastWords,
        why_dark: [Option<Why>; 2],
        executor: &mut Executor,
    ) {
        self.swap.follow(at, executor);
        self.receipts.follow(at, !executor.is_idle() || at.stance() != Stance::Closed);
        let normal_feed = at.lock.site().normal_feed();
        for side in Side::BOTH.into_iter().filter(|&side| normal_feed != Some(side)) {
            let incoming = match normal_feeder(at, side) {
                Some(feeder) => {
                    let feeder = &at.peers[side].all[feeder];
                    feeder.notice.wave.filter(|_| !(feeder.gone && feeder.is_silent()))
                }
                None => led,
            };
            self.from[side] = incoming.map(|wave| match self.from[side] {
                Some(last) if last.wave.id == wave.id => Followed { wave, ..last },
                _ => Followed::new(wave, at),
            });
            let Some(followed) = &mut self.from[side] else { continue };
            self.settings[side].note(followed);
            let own = match (followed.wave.kind, &mut followed.part) {
                (WaveKind::Approve(_), _) if followed.is_from_before_start && is_in_outage(at) => {
                    Err(Why::Restarted(at.name()))
                }
                (WaveKind::Approve(_), _) if cannot_claim_close(at) => Err(Why::UnseenOutage(at.name())),
                (WaveKind::Approve(_), _) => Ok(true),
                (WaveKind::Automation(Automation::On), _) => mode::has_taken_on(at, last_words),
                (WaveKind::Automation(setting), _) => {
                    let at_rest = matches!(at.stance(), Stance::Open | Stance::Closed) && !at.is_busy();
                    let is_taken = mode::own(at).is_some_and(|own| strictness(own) >= strictness(setting));
                    mode::no_reclose::confirms(at, setting, last_words).map(|it| it && is_taken && at_rest)
                }
                (WaveKind::Normalize, Part::Closing(fed, closing)) => closing.step(at, *fed, why_dark[*fed]),
                (WaveKind::Normalize, Part::Opening(opening)) => {
                    opening.step(at, Aim::Normal(side, true, &mut self.swap, &mut self.receipts), executor)
                }
            };
            let failure = followed.judge(at, own);
            let logged = followed.await_logs(at, own == Ok(true), &self.receipts);
            followed.reply = match (logged, replies_below(at, followed)) {
                _ if let Some(why) = failure.or(logged.err()) => Some(Err(why)),
                (Ok(true), below) | (_, below @ Some(Err(_))) => below,
                _ => None,
            };
        }
        let is_ordered = self.openings().next().is_some();
        self.recall.step(at, is_ordered, executor, &mut self.swap, &mut self.receipts);
        // A tie that has said that it failed tries no more, or the order could be done while its refusal is on the way.
        let goes_on =
            |it: &Followed| it.wave.kind == WaveKind::Normalize && !matches!(it.reply, Some(Err(_)));
        if !self.from.iter().flatten().any(goes_on) && !self.recall.is_under_way() {
            executor.call_off(Purpose::ReturnToNormal);
        }
    }
}

fn is_in_outage(at: &Situation) -> bool {
    Side::BOTH.into_iter().any(|side| !at.is_live(side))
}

/// None until every switch below has replied, or one has failed.
fn replies_below(at: &Situation, followed: &Followed) -> Option<Result<(), Why>> {
    let below = at.lock.site().normal_feed().into_iter().flat_map(|fed| at.others(fed));
    let replies = below.map(|(_, member, peer)| match peer.notice.wave_reply {
        Some((id, reply)) if id == followed.wave.id => reply.map(|()| true),
        _ if peer.is_missing()
            && peer.is_silent()
            && at.clock.waited(followed.since, if peer.gone { NEWS_PATIENCE } else { BRANCH_PATIENCE }) =>
        {
            Err(Why::Silent(member.name))
        }
        _ => Ok(false),
    });
    match { replies }.try_fold(true, |all, done| Ok(all & done?)) {
        Ok(all) => all.then_some(Ok(())),
        Err(why) => Some(Err(why)),
    }
}
