//! Refuse: a healthy section that stays dark is named, and every reason given for it holds.

use super::HEARING_MS;
use super::faults::Faults;
use super::grounds::{Grounds, causes, has_word, is_presumed};
use super::reasons::grounds;
use super::routes;
use crate::docket::{Docket, Due, Finding, ROUNDING_MS};
use crate::report::{Excuse, Presumed, Promise};
use crate::world::World;
use crate::world::circuit::Fault;
use crate::world::history::{NEVER, Obstacle, State};
use larkspur_grid::{End, Feeder, Reason};
use larkspur_scenario::Refusal;
use rustc_hash::{FxHashMap, FxHashSet};
use std::cell::LazyCell;

const REFUSE_MS: f64 = 6_000.0;
const BUSY_MS: f64 = 5_000.0;
/// Room that a rival has booked is really taken once its close lands, which has Restore's 5 s.
const RIVAL_MS: f64 = 5_000.0;
/// How often a shortfall that is not yet true is looked at again. No switch is closed for less.
const LOOK_AGAIN_MS: f64 = 250.0;

/// One stretch in which a section is both healthy and dark.
struct Spell {
    number: u64,
    since: f64,
    /// Whether its case has been counted, and whether it has been broken, by lateness or by a false reason.
    counted: bool,
    broken: bool,
    falsely_refused: bool,
    /// A reason held when it was given.
    truly_refused: bool,
    /// When it was called `busy` and by whom, until that is replaced.
    busy: Option<(f64, usize)>,
    fell_back: Option<FellBack>,
    /// Each sentence that has been given for it, and by whom.
    said: FxHashSet<(usize, String)>,
    /// The presumed ones that nothing has borne out.
    presumed: FxHashSet<String>,
    /// How many of its shortfalls are still to be judged.
    suspects: u32,
}

/// A `busy` that took the place of a reason which still held. Voltage within 5 s shows that there was work to be done.
struct FellBack {
    by: usize,
    at: f64,
    /// The very thing that it named still stood. Otherwise another of its kind may have taken that one's place, and only
    /// the return of an earlier sentence shows that nothing had changed.
    is_certain: bool,
    finding: Finding,
}

struct Given {
    by: usize,
    at: f64,
    reason: Reason,
    detail: String,
}

/// A shortfall that a rival's close may yet make true.
struct Suspect {
    section: usize,
    spell: u64,
    at: f64,
    reason: Reason,
    detail: String,
    finding: Finding,
}

pub struct Refuse {
    spells: FxHashMap<usize, Spell>,
    /// For each dark section, each controller's last reason since it went dark, while it was faulted too.
    given: FxHashMap<usize, Vec<Given>>,
    suspects: FxHashMap<u64, Suspect>,
    numbered: u64,
    /// Reasons that can't go out of date until something changes.
    dormant: Vec<Due>,
    woken_at: f64,
}

impl Default for Refuse {
    fn default() -> Refuse {
        let (spells, given, suspects) = Default::default();
        Refuse { spells, given, suspects, numbered: 0, dormant: Vec::new(), woken_at: NEVER }
    }
}

impl Refuse {
    /// Call it when a section has gone live or dark, or has been faulted or repaired.
    pub fn update(&mut self, world: &World, docket: &mut Docket, section: usize) {
        if world.is_live(section) {
            self.given.remove(&section);
        }
        if world.is_live(section) || world.counts_as_faulted(section) {
            self.spells.remove(&section);
        } else if !self.spells.contains_key(&section) {
            self.numbered += 1;
            let (number, since) = (self.numbered, world.now);
            let spell = Spell {
                number,
                since,
                counted: false,
                broken: false,
                falsely_refused: false,
                truly_refused: false,
                busy: None,
                fell_back: None,
                said: FxHashSet::default(),
                presumed: FxHashSet::default(),
                suspects: 0,
            };
            self.spells.insert(section, spell);
            docket.schedule(since + REFUSE_MS, Due::Refuse { section, spell: number });
        }
    }

    /// Call it when anything may have changed what keeps a section dark.
    pub fn wake(&mut self, world: &World, docket: &mut Docket) {
        self.woken_at = world.now;
        self.dormant.drain(..).for_each(|due| docket.schedule(world.now + REFUSE_MS, due));
    }

    pub fn refused(&mut self, world: &World, faults: &Faults, docket: &mut Docket, refusal: &Refusal) {
        let Refusal { by, reason, ref detail, .. } = *refusal;
        let counts =
            |&&section: &&usize| !world.is_live(section) || is_without_sight(world, section, refusal);
        for &section in refusal.sections.iter().filter(counts) {
            let given = self.given.entry(section).or_default();
            if reason != Reason::Busy {
                given.retain(|one| one.by != by);
                given.push(Given { by, at: world.now, reason, detail: detail.clone() });
            }
            let Some(spell) = self.spells.get_mut(&section) else { continue };
            if reason == Reason::Busy {
                let own = given
                    .iter()
                    .find(|one| one.by == by)
                    .filter(|_| spell.busy.is_none() && spell.fell_back.is_none());
                if let Some(fell_back) = own.and_then(|own| judge_fall_back(world, faults, section, own)) {
                    spell.fell_back = Some(fell_back);
                    docket.schedule(world.now + BUSY_MS, Due::FellBack { section, since: world.now });
                }
                spell.busy.get_or_insert_with(|| {
                    docket.schedule(world.now + BUSY_MS, Due::Busy { section, since: world.now });
                    (world.now, by)
                });
                continue;
            }
            spell.busy = None;
            let is_a_repeat = !spell.said.insert((by, detail.clone()));
            if let Some(FellBack { at, finding, .. }) =
                spell.fell_back.take_if(|it| it.by == by && !it.is_certain).filter(|_| is_a_repeat)
            {
                spell.record(docket, at, finding);
            }
            for (reason, detail) in causes(reason, detail) {
                let finding = judge_reason(world, faults, section, by, reason, detail);
                if finding == Finding::Held {
                    spell.truly_refused = true;
                } else if matches!(reason, Reason::NoCapacity | Reason::LowVoltage) {
                    self.numbered += 1;
                    spell.suspects += 1;
                    let (spell, at, detail) = (spell.number, world.now, detail.to_owned());
                    self.suspects
                        .insert(self.numbered, Suspect { section, spell, at, reason, detail, finding });
                    docket.schedule(world.now + LOOK_AGAIN_MS, Due::Reason { number: self.numbered });
                } else {
                    spell.record_reason(docket, world.now, finding, presumed(world, section, reason, detail));
                }
            }
        }
    }

    pub fn reason_due(&mut self, world: &World, faults: &Faults, docket: &mut Docket, number: u64) {
        let Some(suspect) = self.suspects.remove(&number) else { return };
        let Suspect { section, at, reason, ref detail, .. } = suspect;
        let Some(spell) = self.spells.get_mut(&section).filter(|spell| spell.number == suspect.spell) else {
            let is_overtaken = world.history.until(State::Faulted(section)) > at;
            return match presumed(world, section, reason, detail).filter(|_| suspect.finding.is_broken()) {
                _ if is_overtaken => docket.excuse(Promise::Refuse, Excuse::Superseded),
                Some(presumed) => docket.presumed(at, suspect.finding, presumed),
                None => docket.record(Promise::Refuse, at, suspect.finding),
            };
        };
        if flaw(world, faults, section, reason, detail, world.now - HEARING_MS).is_none() {
            (spell.truly_refused, spell.suspects) = (true, spell.suspects - 1);
        } else if world.now < at + RIVAL_MS {
            self.suspects.insert(number, suspect);
            docket.schedule(world.now + LOOK_AGAIN_MS, Due::Reason { number });
        } else {
            spell.suspects -= 1;
            spell.record_reason(docket, at, suspect.finding, presumed(world, section, reason, detail));
        }
    }

    pub fn fell_back_due(&mut self, docket: &mut Docket, section: usize, since: f64) {
        let Some(spell) = self.spells.get_mut(&section) else { return };
        if let Some(fell_back) = spell.fell_back.take_if(|it| it.at == since).filter(|it| it.is_certain) {
            spell.record(docket, since, fell_back.finding);
        }
    }

    pub fn busy_due(&mut self, world: &World, docket: &mut Docket, section: usize, since: f64) {
        let Some(spell) = self.spells.get_mut(&section) else { return };
        let Some((_, by)) = spell.busy.filter(|&(at, _)| at == since) else { return };
        let (from, starts_at) = (world.now - BUSY_MS + ROUNDING_MS, world.waiting(section).until);
        if starts_at > from {
            return docket.schedule(starts_at.min(world.now) + BUSY_MS, Due::Busy { section, since });
        }
        spell.busy = None;
        let excuse = world.down(by).after(from).or_else(|| slow_way(world, section, from));
        let finding = Finding::overdue(excuse, || {
            let (id, by) = (world.section_id(section), world.switch_id(by));
            format!(
                "{by:?} called {id:?} busy at {since:.0} ms, and 5 s later it has neither voltage nor another reason."
            )
        });
        spell.record(docket, world.now, finding);
    }

    pub fn due(&mut self, world: &World, faults: &Faults, docket: &mut Docket, section: usize, number: u64) {
        let Some(spell) =
            self.spells.get_mut(&section).filter(|spell| spell.number == number && !spell.broken)
        else {
            return;
        };
        let (from, due) = (world.now - REFUSE_MS + ROUNDING_MS, Due::Refuse { section, spell: number });
        let starts_at = world.waiting(section).until;
        if starts_at > from {
            return docket.schedule(starts_at.min(world.now) + REFUSE_MS, due);
        }
        if spell.suspects > 0 {
            return docket.schedule(world.now + LOOK_AGAIN_MS, due);
        }
        let longest_up = world.boundary(section).map(|member| world.down(member));
        let down = longest_up.min_by(|a, b| a.until.total_cmp(&b.until)).unwrap_or(Obstacle::NONE);
        // A reason that the latest change has made false has its own 6 s to be replaced.
        match spell.busy.map_or(NEVER, |(at, _)| at).max(self.woken_at) {
            changed_at if changed_at > from => docket.schedule(changed_at + REFUSE_MS, due),
            _ => self.dormant.push(due),
        }
        if let Some(given) = self.given.get_mut(&section).filter(|_| has_witness(world, section)) {
            given.retain(|one| one.at >= world.circuit.supply[section].since);
        }
        let given = self.given.get(&section).map_or(&[][..], Vec::as_slice);
        let is_named = |grounds: &Grounds| {
            given.iter().any(|Given { reason, detail, .. }| grounds.flaw(world, *reason, detail).is_none())
        };
        // With no reason to hold against them, the grounds would be sought along every path, which can take minutes.
        let since = from.max(spell.since);
        let grounds = LazyCell::new(|| grounds(world, faults, section, since, is_named));
        let is_settled = spell.busy.is_some() || (spell.truly_refused && !spell.counted);
        if is_settled || (!given.is_empty() && is_named(&grounds)) {
            return spell.record(docket, world.now, Finding::Held);
        }
        let excuse = down.after(from).or_else(|| slow_way(world, section, from));
        let finding = Finding::overdue(excuse, || {
            let (id, since) = (world.section_id(section), spell.since);
            match given.last().and_then(|Given { reason, detail, .. }| {
                Some((reason, detail, grounds.flaw(world, *reason, detail)?))
            }) {
                Some((reason, detail, flaw)) => {
                    format!(
                        "{id:?} has been dark since {since:.0} ms, and stands refused as {reason} ({detail:?}), {flaw}."
                    )
                }
                None => format!("{id:?} has been dark since {since:.0} ms, and no refusal names it."),
            }
        });
        // It can be pardoned only if no cause that is told as seen has gone out of date.
        let stale = given.last().into_iter().flat_map(|last| causes(last.reason, &last.detail));
        let presumed = stale
            .filter(|&(reason, detail)| grounds.flaw(world, reason, detail).is_some())
            .map(|(reason, detail)| presumed(world, section, reason, detail))
            .reduce(|first, second| second.and(first))
            .flatten();
        spell.record_reason(docket, world.now, finding, presumed);
    }

    pub fn finish(&self, docket: &mut Docket) {
        for spell in self.spells.values().filter(|spell| !spell.counted) {
            let finding =
                if spell.truly_refused { Finding::Held } else { Finding::Excused(Excuse::RunEnded) };
            docket.record(Promise::Refuse, spell.since, finding);
        }
    }
}

/// None if the cause is told as seen.
fn presumed(world: &World, section: usize, reason: Reason, cause: &str) -> Option<Presumed> {
    is_presumed(cause).then(|| Presumed {
        place: world.section_id(section).to_owned(),
        order: None,
        reason,
        detail: cause.to_owned(),
    })
}

impl Spell {
    /// A presumed reason may yet be pardoned, so it hides no other complaint. Each is filed once.
    fn record_reason(&mut self, docket: &mut Docket, t: f64, finding: Finding, presumed: Option<Presumed>) {
        let Some(presumed) = presumed.filter(|_| finding.is_broken()) else {
            return self.record(docket, t, finding);
        };
        self.counted = true;
        if self.presumed.insert(presumed.detail.clone()) {
            docket.presumed(t, finding, presumed);
        }
    }

    /// It is broken once, except that lateness hides no false reason that follows it.
    fn record(&mut self, docket: &mut Docket, t: f64, finding: Finding) {
        let is_first_falsehood = matches!(finding, Finding::Broken(_)) && !self.falsely_refused;
        if is_first_falsehood || (!self.broken && (!self.counted || finding.is_broken())) {
            self.falsely_refused |= is_first_falsehood;
            (self.counted, self.broken) = (true, finding.is_broken());
            docket.record(Promise::Refuse, t, finding);
        }
    }
}

fn flaw(
    world: &World,
    faults: &Faults,
    section: usize,
    reason: Reason,
    detail: &str,
    since: f64,
) -> Option<String> {
    let flaw = |grounds: &Grounds| grounds.flaw(world, reason, detail);
    flaw(&grounds(world, faults, section, since, |grounds| flaw(grounds).is_none()))
}

/// News takes time to travel, so a reason may have held a moment ago, or longer where the way is hindered.
fn judge_reason(
    world: &World,
    faults: &Faults,
    section: usize,
    by: usize,
    reason: Reason,
    detail: &str,
) -> Finding {
    let Some(wrong) = flaw(world, faults, section, reason, detail, world.now - HEARING_MS) else {
        return Finding::Held;
    };
    let went_dark = world.circuit.supply[section].since;
    let is_old_news = flaw(world, faults, section, reason, detail, went_dark - HEARING_MS).is_none();
    // Silence can be noticed, and told as such. Word that is only slow can't.
    let is_kept_away = is_old_news && slow_way(world, section, world.now - HEARING_MS).is_some();
    let excuse = misled(world, section).or(is_kept_away.then_some(Excuse::NewsKeptAway));
    Finding::miss(excuse, || {
        let (id, by) = (world.section_id(section), world.switch_id(by));
        format!("{by:?} refused {id:?} as {reason} ({detail:?}), {wrong}. {}", world.outage_sentence(section))
    })
}

/// Judges a `busy` that takes the place of the same controller's reason. None if that has stopped being true, or if the
/// controller has since restarted, and so has to work it out again.
fn judge_fall_back(world: &World, faults: &Faults, section: usize, given: &Given) -> Option<FellBack> {
    let Given { by, at, reason, ref detail } = *given;
    let remembers = world.history.until(State::Starting(by)) < at;
    (remembers && !has_been_lifted(world, given) && flaw(world, faults, section, reason, detail, world.now).is_none()).then(|| {
        let finding = Finding::miss(misled(world, section), || {
            let (id, by) = (world.section_id(section), world.switch_id(by));
            format!("{by:?} fell back to busy for {id:?}, though its reason of {reason} ({detail:?}) was still true.")
        });
        FellBack { by, at: world.now, is_certain: reason == Reason::HeldOpen, finding }
    })
}

/// What the reason named has rightly been seen to end. A hold has been released, the switch that waited for an operator has
/// closed, automation is being turned on, or all round the first cause's silent controller has been in touch for 2 s. Or a
/// hold, a fault or a source's outage has ended, and word of the next one there may still be on its way.
fn has_been_lifted(world: &World, &Given { at, reason, ref detail, .. }: &Given) -> bool {
    let (history, names) = (&world.history, |id: &str| has_word(detail, id));
    let began_again = |state| history.spans(state).last().map(|span| span[0]).filter(|&began| began > at);
    let is_news = |t: f64| t > world.now - HEARING_MS;
    let is_released = |switch: usize| {
        let held = State::Held(switch);
        ((at..=world.now).contains(&history.until(held)) || began_again(held).is_some_and(is_news))
            && names(&format!("{} is held", world.switch_id(switch)))
    };
    let is_closed_as_asked = |switch: usize| {
        world.circuit.closed_at[switch] > at
            && names(&format!("until an operator closes {}", world.switch_id(switch)))
    };
    let is_turning_on = |(ix, feeder): (usize, &Feeder)| {
        history.holds(State::TurningOn(ix))
            && has_word(&detail.to_lowercase(), "automation")
            && names(world.switch_id(feeder.breaker))
    };
    let is_a_new_fault = |(&section, fault): (&usize, &Fault)| {
        began_again(State::Faulted(section)).is_some()
            && fault.first_current.is_none_or(is_news)
            && names(world.section_id(section))
    };
    let is_off_anew = |source: usize| {
        began_again(State::SourceOff(source)).is_some_and(is_news) && names(&world.grid.sources()[source].id)
    };
    let answers_again = |switch: usize| {
        let mut sides = world.grid.ends(switch).into_iter();
        let silence = format!("controller of {} does not answer", world.switch_id(switch));
        causes(reason, detail).next().is_some_and(|(_, first)| has_word(first, &silence))
            && sides.all(|side| world.team(side).is_some() && !is_news(world.cut_off(side).until))
    };
    match reason {
        Reason::Unreachable => (0..world.grid.switches().len()).any(answers_again),
        Reason::HeldOpen => {
            (0..world.grid.switches().len()).any(|switch| is_released(switch) || is_closed_as_asked(switch))
                || world.grid.feeders().iter().enumerate().any(is_turning_on)
        }
        Reason::NoPath => {
            world.circuit.faults.iter().any(is_a_new_fault)
                || (0..world.grid.sources().len()).any(is_off_anew)
        }
        _ => false,
    }
}

/// The controller says that it can't tell whether the section is live, and its sensor there has indeed failed. It would
/// not see an outage begin, so that word stands for one.
fn is_without_sight(world: &World, section: usize, refusal: &Refusal) -> bool {
    refusal.detail.contains("can't tell whether")
        && world.history.holds(State::DeadSensorTowards(refusal.by, section))
}

/// A member has been up, with a working sensor, since the section went dark. So no word from before the outage will do.
fn has_witness(world: &World, section: usize) -> bool {
    let went_dark = world.circuit.supply[section].since;
    world.boundary(section).any(|member| {
        world.down(member).until < went_dark
            && world.history.until(State::DeadSensorTowards(member, section)) < went_dark
    })
}

/// With a wrong flag, the controllers can't know which paths there are.
fn misled(world: &World, section: usize) -> Option<Excuse> {
    world.causes.of(section).filter(|outage| !outage.wrong_flags.is_empty()).map(|_| Excuse::WrongFlag)
}

/// Why the work on a section may rightly be slower than the deadlines.
fn slow_way(world: &World, section: usize, since: f64) -> Option<Excuse> {
    let search = routes::search_past(world, section, since, |section| world.is_faulted(section));
    let mut on_the_way = search.routes.iter().flat_map(routes::Route::sections).chain([section]);
    (world.harsh_network().or(misled(world, section)))
        .or_else(|| on_the_way.find_map(|section| world.delayed(End::Section(section)).after(since)))
        .or_else(|| world.slow_switch(search.area.iter().flat_map(|&section| world.boundary(section))))
}
