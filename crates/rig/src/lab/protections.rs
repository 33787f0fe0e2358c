//! When each fault struck and each hold was set, so that a lift which was on its way ends no newer one.

use larkspur_mesh::Time;
use larkspur_scenario::{Action, Ev, Latch};
use rustc_hash::FxHashMap;

/// The newest time for each section, and for each switch.
#[derive(Default)]
pub struct Protections {
    faults: FxHashMap<usize, Time>,
    holds: FxHashMap<usize, Time>,
}

impl Protections {
    pub fn observe(&mut self, at: Time, ev: &Ev) {
        let (times, place) = match ev {
            Ev::Latch { switch, latch: Latch::Hold | Latch::Handle, set: true } => (&mut self.holds, *switch),
            Ev::Event(event) => match event.action {
                Action::Fault { section, .. } => (&mut self.faults, section),
                Action::Open { switch } | Action::HandOpen { switch } | Action::Trip { switch } => {
                    (&mut self.holds, switch)
                }
                _ => return,
            },
            _ => return,
        };
        let newest = times.entry(place).or_insert(at);
        *newest = at.max(*newest);
    }

    /// Whether it would end a fault or a hold that came at or after `asked`.
    pub fn would_end_newer(&self, lift: Action, asked: Time) -> bool {
        let newest = match lift {
            Action::Repair { section } => self.faults.get(&section),
            Action::Release { switch } | Action::Close { switch } => self.holds.get(&switch),
            _ => None,
        };
        newest.is_some_and(|&at| at >= asked)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use larkspur_scenario::Event;

    #[test]
    fn a_lift_ends_only_what_came_before_it_was_asked() {
        let event = |action| Ev::Event(Box::new(Event::at(0.0, action)));
        let (repair, release) = (Action::Repair { section: 1 }, Action::Release { switch: 1 });
        for (ev, lift, other) in [
            (event(Action::Fault { section: 1, trips: None }), repair, release),
            (event(Action::HandOpen { switch: 1 }), release, repair),
            (event(Action::Open { switch: 1 }), release, Action::Release { switch: 2 }),
            (Ev::Latch { switch: 1, latch: Latch::Hold, set: true }, release, repair),
        ] {
            let mut protections = Protections::default();
            protections.observe(Time(10), &ev);
            protections.observe(Time(5), &ev);
            assert!(protections.would_end_newer(lift, Time(9)), "{ev:?}");
            assert!(!protections.would_end_newer(lift, Time(11)), "{ev:?}");
            assert!(!protections.would_end_newer(other, Time(9)), "{ev:?}");
        }
    }
}
