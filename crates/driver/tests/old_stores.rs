//! An old copy of the store never passes for the current one, whatever the relay's points hid as the driver started.

use larkspur_driver::logic::{Bookmark, Host, Latches, Memory, Proof, Session, Setup};
use larkspur_driver::{Answer, Control, Excerpt, Failure, Look, Mark, Model, Polled, Relay, Salvage, Sample};
use larkspur_grid::Position;
use larkspur_mesh::{Command, Dossier, Reading, Time};
use std::time::Duration;

const COUNTED: u16 = 8;
const POLL: Duration = Duration::from_millis(20);

/// A relay with no log, whose counter stands at [`COUNTED`], and the disk of its driver.
struct Pole {
    now: Time,
    count: u16,
    /// Until then its points are frozen at the count before, and it takes pulses that it never counts.
    thaws_at: Time,
    /// The driver dies as it is about to send a pulse.
    is_doomed: bool,
    saved: Latches,
}

impl Pole {
    fn new(tally: u16) -> Pole {
        let mut saved = Latches::default();
        saved.tally = Some(tally);
        Pole { now: Time(0), count: COUNTED, thaws_at: Time(0) + 15 * POLL, is_doomed: false, saved }
    }

    /// One life of the driver, and what it made of its store.
    fn run(&mut self, polls: u32) -> Option<Proof> {
        let model = Model { skew: Duration::from_millis(100), ..Model::default() };
        let memory = Memory { latches: self.saved, ..Memory::default() };
        let mut session = Session::new(Setup::new(&model, 400.0, 0.0, 0), memory, None);
        for _ in 0..polls {
            self.now = self.now + POLL;
            if session.turn(self).is_err() {
                break;
            }
        }
        session.end().proof
    }
}

impl Relay for Pole {
    fn poll(&mut self) -> Result<Look, Failure> {
        let beats = ((self.now - Time(0)).as_millis() / 250) as u16;
        let (heartbeat, count) =
            if self.now < self.thaws_at { (0, COUNTED - 1) } else { (beats, self.count) };
        let sample = Sample { position: Some(Position::Closed), live: [true; 2], ..Sample::default() };
        let polled = Polled { sample, heartbeat, store_count: Some(count), ..Polled::default() };
        Ok(Look { polled, began: self.now, ended: self.now })
    }

    fn read_log(&mut self, _: Option<Mark>) -> Result<Excerpt, Failure> {
        unreachable!("it has no log")
    }

    fn salvage_log(&mut self, _: Mark) -> Result<Salvage, Failure> {
        unreachable!("it has no log")
    }

    fn write(&mut self, control: Control, _: bool) -> Result<Answer, Failure> {
        if control == Control::CountStore && self.is_doomed {
            return Err(Failure::Lost("killed".into()));
        }
        self.count += u16::from(control == Control::CountStore && self.now >= self.thaws_at);
        Ok(Answer::Taken)
    }

    fn read_back(&mut self, _: Control) -> Result<Option<bool>, Failure> {
        Ok(None)
    }
}

impl Host for Pole {
    fn now(&self) -> Time {
        self.now
    }

    fn relay(&mut self) -> &mut impl Relay {
        self
    }

    fn check_lease(&self) -> Result<(), Failure> {
        Ok(())
    }

    fn save(&mut self, latches: &Latches, _: &Dossier, _: Option<&Bookmark>) -> Result<bool, Failure> {
        self.saved = *latches;
        Ok(true)
    }

    fn saved(&self) -> &Latches {
        &self.saved
    }

    fn open_port(&mut self, _: Reading, _: &Dossier) -> Result<(), Failure> {
        Ok(())
    }

    fn take(&mut self, _: Time) -> Result<Option<Command>, Failure> {
        Ok(None)
    }

    fn let_move_lapse(&mut self) {}

    fn watermark(&self) -> u64 {
        0
    }

    fn dossier_after(&self, _: u32) -> Option<Dossier> {
        None
    }

    fn publish(&mut self, _: Reading) {}

    fn date(&mut self, _: Time, _: Time) {}
}

#[test]
fn a_count_that_frozen_points_hid_does_not_pass_for_a_pulse_that_was_lost() {
    assert_eq!(Pole::new(COUNTED).run(100), Some(Proof::Current));
    assert_eq!(Pole::new(COUNTED - 1).run(100), Some(Proof::Old));
}

#[test]
fn a_count_that_frozen_points_hid_does_not_pass_for_a_pulse_that_a_kill_forestalled() {
    for (tally, proof) in [(COUNTED, Proof::Current), (COUNTED - 1, Proof::Old)] {
        let mut pole = Pole { is_doomed: true, ..Pole::new(tally) };
        assert_eq!(pole.run(5), None);
        (pole.is_doomed, pole.now) = (false, pole.thaws_at);
        assert_eq!(pole.run(100), Some(proof));
    }
}
