//! Plays the plant and the scenario.

use super::World;
use crate::messages::{Control, ToHost};
use larkspur_lab::Cue;
use larkspur_mesh::Time;
use larkspur_scenario::{Action, Ev};

impl World<'_> {
    /// Does all that is due in the plant and the scenario.
    pub(super) fn advance(&mut self) {
        let mut cues = Vec::new();
        loop {
            let now = self.clock.now();
            self.plant.advance(now, &mut self.news);
            self.spread_news(now);
            let Some(director) = &mut self.story.director else { return };
            if !director.poll(now.min(self.story.end), self.plant.circuit(), &mut cues) {
                return;
            }
            self.direct(now, &mut cues);
        }
    }

    fn direct(&mut self, now: Time, cues: &mut Vec<Cue>) {
        let (mut about_process, mut control) = (None, Control::Nothing);
        for cue in cues.drain(..) {
            match cue {
                Cue::Record(ev) => match process_concerned(&ev) {
                    Some(switch) => about_process = Some((switch, ev)),
                    None => self.story.record(now, ev),
                },
                Cue::Plant(strike) => {
                    self.plant.strike(now, strike, &mut self.news);
                    self.spread_news(now);
                }
                Cue::Push { switch, slice, tagged_at } => self.push(switch, slice, tagged_at),
                cue => control = self.fleet.follow(cue, &self.plant).unwrap_or(control),
            }
        }
        if let Some((switch, ev)) = about_process {
            let host = self.placement.host_of(switch);
            if self.fleet.downlink.lines[host].is_some() {
                let receipt = Some(self.receipts.issue(host, switch, now, ev));
                self.fleet.downlink.tell(switch, ToHost::Control { switch, control, receipt });
            } else {
                self.story.record(now, ev);
            }
        }
    }

    pub(super) fn spread_news(&mut self, now: Time) {
        self.news.records.drain(..).for_each(|ev| self.story.record(now, ev));
        self.fleet.downlink.readings_changed(&mut self.news.readings);
    }
}

/// The controller that a record kills, pauses or lets run again.
fn process_concerned(ev: &Ev) -> Option<usize> {
    let (Ev::Event(event) | Ev::End(event)) = ev else { return None };
    match event.action {
        Action::Kill { switch, .. } | Action::Pause { switch } => Some(switch),
        _ => None,
    }
}
