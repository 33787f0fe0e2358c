//! Finds time 0: every controller is ready and the views agree.

use larkspur_grid::Grid;
use larkspur_scenario::Ev;
use rustc_hash::FxHashMap;

/// Fed with the records of start-up, in which no controller restarts.
#[derive(Clone)]
pub struct Muster {
    rolls: Vec<Roll>,
    unready: usize,
    disputed: usize,
}

#[derive(Clone, Copy)]
struct Roll {
    ready: bool,
    /// The newest version of this switch that anyone shows.
    version: Option<u64>,
    /// How many controllers show it, and how many have it in their domain.
    showing: u32,
    audience: u32,
    /// What its own controller shows. No other takes back what it has shown.
    owner_shows: Option<u64>,
}

impl Muster {
    pub fn new(grid: &Grid) -> Muster {
        let mut sizes = FxHashMap::default();
        let roll = |switch| {
            let audience =
                *sizes.entry(grid.feeders_of(switch)).or_insert_with(|| grid.domain_switches(switch).len());
            Roll { ready: false, version: None, showing: 0, audience: audience as u32, owner_shows: None }
        };
        let count = grid.switches().len();
        Muster { rolls: (0..count).map(roll).collect(), unready: count, disputed: count }
    }

    pub fn observe(&mut self, ev: &Ev) {
        match *ev {
            Ev::Ready { by } => {
                self.unready -= usize::from(!std::mem::replace(&mut self.rolls[by].ready, true))
            }
            Ev::View { by, switch, version, .. } => self.recount(switch, |roll| {
                if by == switch {
                    roll.withdraw_owner();
                    roll.owner_shows = Some(version);
                }
                if Some(version) > roll.version {
                    (roll.version, roll.showing) = (Some(version), 0);
                }
                roll.showing += u32::from(Some(version) == roll.version);
            }),
            Ev::Unsure { switch, .. } => self.recount(switch, Roll::withdraw_owner),
            _ => {}
        }
    }

    pub fn is_complete(&self) -> bool {
        self.unready == 0 && self.disputed == 0
    }

    pub fn unready(&self) -> usize {
        self.unready
    }

    /// What is still missing, as a sentence.
    pub fn missing(&self, grid: &Grid) -> String {
        let some = |count: usize, lacks: fn(&Roll) -> bool| {
            let lacking = self.rolls.iter().zip(grid.switches()).filter(|(roll, _)| lacks(roll));
            let ids: Vec<String> = lacking.take(5).map(|(_, switch)| format!("{:?}", switch.id)).collect();
            if count == 0 { "none".into() } else { format!("{count}, such as {}", ids.join(", ")) }
        };
        format!(
            "controllers not ready: {}; switches that the views don't agree on: {}",
            some(self.unready, |roll| !roll.ready),
            some(self.disputed, Roll::is_disputed)
        )
    }

    fn recount(&mut self, switch: usize, change: impl FnOnce(&mut Roll)) {
        let roll = &mut self.rolls[switch];
        self.disputed -= usize::from(roll.is_disputed());
        change(roll);
        self.disputed += usize::from(roll.is_disputed());
    }
}

impl Roll {
    /// It may not have been counted: a neighbour's report of a newer version can arrive before its own.
    fn withdraw_owner(&mut self) {
        let shown = self.owner_shows.take();
        self.showing -= u32::from(shown.is_some() && shown == self.version);
    }

    fn is_disputed(&self) -> bool {
        self.showing < self.audience
    }
}
