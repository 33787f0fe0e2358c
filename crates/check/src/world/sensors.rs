//! What failed sensors leave unknown about an outage.

use super::World;
use super::causes::{Origin, POLL_MS, SENSING_MS, TIMING_MS};
use super::history::{Obstacle, STILL, State};
use crate::report::Excuse;
use larkspur_grid::{End, Kind};

impl World<'_> {
    /// What fault sensors have left unknown, or got wrong, about a section's outage.
    pub fn misflagged(&self, section: usize) -> Obstacle {
        let Some(outage) = self.causes.of(section) else { return Obstacle::NONE };
        Obstacle::lasting(!outage.wrong_flags.is_empty(), Excuse::WrongFlag)
            .or(Obstacle::lasting(self.is_suspect(section), Excuse::SensorFailed))
            .or(self
                .history
                .obstacle([State::Misjudged, State::Untried, State::Unpatrolled].map(|it| it(section))))
    }

    /// The same for voltage sensors too. One that has failed is a true reason, though it is no excuse.
    pub fn misread(&self, section: usize) -> Obstacle {
        let Some(outage) = self.causes.of(section) else { return Obstacle::NONE };
        let voltage = || self.causes.crossed(section).map(State::DeadSensor);
        let missed_it = voltage().any(|sensor| self.history.touched(sensor, [outage.at; 2]));
        (self.misflagged(section).or(Obstacle::lasting(missed_it, Excuse::SensorFailed)))
            .or(self.history.obstacle(voltage()))
    }

    /// Of the sections that an opening has just darkened, those that were fed through a switch which showed neither
    /// voltage nor load current. To that switch the line was dark already.
    pub fn live_unseen(&self, darkened: &[usize]) -> Vec<usize> {
        let beyond = |head: usize| {
            let is_beyond = move |section: &usize| self.circuit.upstream(*section).any(|above| above == head);
            darkened.iter().copied().filter(is_beyond)
        };
        let showed_nothing = |&head: &usize| {
            let feed = self.circuit.supply[head].feed;
            let is_dead = |end: End| {
                end.section().is_some_and(|side| self.history.holds(State::DeadSensorTowards(feed, side)))
            };
            let kw = beyond(head).map(|it| self.circuit.loads.drawn_kw(it) - self.generated_kw(it));
            let kvar = beyond(head).map(|it| self.grid.sections()[it].load_kvar);
            self.grid.ends(feed).into_iter().all(is_dead)
                && kw.sum::<f64>() == 0.0
                && kvar.sum::<f64>() == 0.0
        };
        darkened.iter().copied().filter(showed_nothing).flat_map(beyond).collect()
    }

    /// For a section that has just gone dark, before the history says so: the section above it faulted again just as it
    /// came live. Every reading is then the same as if the first fault had been here, behind a switch that is blind and
    /// doesn't say so. There the one close that a wrong flag excuses has been made, so no safe protocol makes another.
    pub fn is_untried(&self, section: usize) -> bool {
        let feed = self.circuit.supply[section].feed;
        let Some(above) = self.grid.across(feed, End::Section(section)).section() else { return false };
        let &[.., first, second] = self.history.spans(State::Faulted(above)) else { return false };
        let Some(&[went_dark, lit_at]) = self.history.spans(State::Dark(section)).last() else {
            return false;
        };
        let was_cut_off_for_the_first =
            (first[0]..=first[1]).contains(&went_dark) && self.circuit.moved_at[feed] > went_dark;
        let fell_for_the_second =
            self.causes.of(section).is_some_and(|outage| outage.faults.contains(&above));
        // The voltage and the current can each be polled late. An earlier fault could have been found with this switch open.
        let struck_as_it_came_live = (second[0] - lit_at).abs() <= 2.0 * POLL_MS + TIMING_MS;
        // A recloser would have tripped for a fault here, blind or not.
        let never_trips = self.grid.switches()[feed].kind == Kind::Switch;
        never_trips && was_cut_off_for_the_first && fell_for_the_second && struck_as_it_came_live
    }

    /// Whether a switch round the section that could have carried its outage's current is known to be blind.
    pub fn has_blind_spot(&self, section: usize) -> bool {
        self.causes.of(section).is_some_and(|outage| {
            self.boundary(section)
                .any(|switch| self.is_unread(section, switch) && outage.feeds.contains(&switch))
        })
    }

    /// Whether a blind spot leaves it open that the fault is in this section: the flags that work lead to it, and
    /// none leads out.
    fn is_suspect(&self, section: usize) -> bool {
        let Some(outage) = self.causes.of(section).filter(|_| self.has_blind_spot(section)) else {
            return false;
        };
        let is_read = |switch: &usize| !self.is_unread(section, *switch);
        let feed = self.causes.feeds(section).next();
        let leads_here = |carriers: &[usize]| {
            let leads_in = match self.causes.feeds(section).find(is_read) {
                Some(nearest) => carriers.contains(&nearest),
                None => matches!(outage.origin, Origin::Trip(_)) || !outage.faults.is_empty(),
            };
            let mut exits = self.boundary(section).filter(|&switch| Some(switch) != feed).filter(is_read);
            leads_in && !exits.any(|exit| carriers.contains(&exit))
        };
        // A current that left it, and was then taken over, says nothing of the one that took it over.
        leads_here(&outage.carriers) || leads_here(&outage.last_carriers)
    }

    /// A sensor that has recovered can't show a current that it missed, and a controller that starts later can't tell since when
    /// one has failed.
    pub fn is_unread(&self, section: usize, switch: usize) -> bool {
        let (history, window) = (&self.history, [self.causes.unproved_from(section), STILL]);
        let was_down = history.obstacle([State::Starting(switch), State::Paused(switch)]).until > window[0];
        let went_dark = self.causes.of(section).map_or(STILL, |outage| outage.at);
        let was_in_a_dead_time = |[from, to]: [f64; 2]| {
            let mut dark = history.within(State::Dark(section), [from; 2]);
            dark.any(|dark| dark[0] + SENSING_MS < from && to + SENSING_MS < dark[1] && dark[1] < went_dark)
        };
        history.within(State::KnownBlind(switch), window).any(|spell| was_down || !was_in_a_dead_time(spell))
    }
}
