//! The driver's work on one connection: showing the latches in the page, and turning commands into controls.

use crate::block::{Block, RETRY_EVERY};
use crate::error::{Error, Failure};
use crate::latches::{Latches, Reply, Travel};
use crate::map::Control;
use crate::relay::{Answer, Relay};
use crate::sample::Sample;
use crate::saver::Saver;
use crate::setup::{Settings, Setup, Site};
use crate::watch::Watch;
use larkspur_grid::{Key, Position};
use larkspur_mesh::{Command, Reading, Time};
use larkspur_node::clock::boottime;
use larkspur_node::notice;
use larkspur_node::port::{Gear, Progress, doorbell};
use larkspur_switchgear::{POLL_EVERY, TIMING_POLL_EVERY};
use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

/// How long a write is waited for before the polls go on.
const DISK_PATIENCE: Duration = Duration::from_millis(10);

pub struct Session<'d> {
    relay: Relay<'d>,
    settings: &'d Settings,
    setup: &'d Setup,
    latches: &'d mut Latches,
    saver: &'d mut Saver,
    watch: Watch,
    block: Block,
    bell: UdpSocket,
    /// Until the latches have been brought up to date, the watch that came before this one is the last.
    has_taken_stock: bool,
    unsent: Option<Unsent>,
    /// What the relay showed when its indicator was last reset, and when that was.
    last_reset: Option<(Sample, Time)>,
    lock_out_at: Time,
    read_back_at: Time,
    published: Option<(Reading, Progress)>,
}

/// A move that waits for its travel to be saved, since the driver may die as soon as the relay has it.
#[derive(Clone, Copy)]
struct Unsent {
    to: Position,
    travel_before: Option<Travel>,
}

impl<'d> Session<'d> {
    pub fn begin(
        mut relay: Relay<'d>,
        settings: &'d Settings,
        setup: &'d Setup,
        latches: &'d mut Latches,
        saver: &'d mut Saver,
        watched_until: Option<Time>,
    ) -> Result<Self, Failure> {
        relay.check_moves()?;
        let watch = Watch::begin(latches, relay.poll()?, watched_until, setup.timing());
        Ok(Session {
            relay,
            settings,
            setup,
            latches,
            saver,
            watch,
            block: Block::default(),
            bell: UdpSocket::bind((loopback(setup.site.listen), 0)).map_err(Error::Socket)?,
            has_taken_stock: false,
            unsent: None,
            last_reset: None,
            lock_out_at: Time(0),
            read_back_at: Time(0),
            published: None,
        })
    }

    /// Waits until the points are alive and at rest, and what they show is saved. It tries the controls that move nothing.
    pub fn take_stock(&mut self) -> Result<(), Failure> {
        while !(self.has_taken_stock && self.saver.save(self.latches, Progress::default(), DISK_PATIENCE)?) {
            self.poll()?;
            self.has_taken_stock |= self.watch.is_at_rest();
        }
        self.tend_block()?;
        if self.watch.is_at_rest() && !self.latches.last.fault_current {
            self.reset_indicator()?;
        }
        Ok(())
    }

    pub fn serve(&mut self) -> Result<Infallible, Failure> {
        // Making the page anew shuts out the controller's present incarnation, with any command that it has left.
        let bell = self.bell.local_addr().map_err(Error::Socket)?;
        let mut gear = Gear::create(&self.settings.page, self.setup.site.switch.key, bell, self.reading())?;
        self.relay.keep_up(gear.lease());
        if self.latches.watermark > 0 {
            gear.forget_watermark();
        }
        gear.restore_watermark(self.latches.watermark);
        let failure = loop {
            if let Err(failure) = self.turn(&mut gear) {
                break failure;
            }
        };
        gear.lease().renew(Time(1));
        self.ring(&gear);
        Err(failure)
    }

    /// Drops a move that was never sent. Returns until when the relay has now been watched.
    pub fn end(self, before: Option<Time>) -> Option<Time> {
        if let Some(unsent) = self.unsent {
            self.latches.travel = unsent.travel_before;
        }
        if self.watch.is_stale() {
            None
        } else if self.has_taken_stock {
            Some(self.watch.look.began)
        } else {
            before
        }
    }

    fn turn(&mut self, gear: &mut Gear) -> Result<(), Failure> {
        self.poll()?;
        self.publish(gear);
        let life = gear.progress().life;
        while self.watch.is_at_rest() && self.unsent.is_none() {
            match gear.take(self.watch.look.began).map(|command| self.setup.to_relay(command)) {
                Some(Command::Move(to)) => self.accept_move(to),
                Some(command) => self.watch.obey(self.latches, command),
                None => break,
            }
        }
        if gear.progress().life != life && Site::read(&self.settings.folder)? != self.setup.site {
            return Err(Failure::Reprovisioned);
        }
        self.consider_own_moves();
        self.latches.watermark = gear.watermark();
        let is_saved = self.saver.save(self.latches, gear.progress(), DISK_PATIENCE)?;
        gear.confirm_watermark(self.saver.saved.watermark);
        self.tend_block()?;
        self.tend_move(gear)?;
        if is_saved {
            self.tend_indicator()?;
        }
        self.publish(gear);
        Ok(())
    }

    fn poll(&mut self) -> Result<(), Failure> {
        let wait = if self.watch.is_timing_a_current() { TIMING_POLL_EVERY } else { POLL_EVERY };
        self.bell.set_read_timeout(Some(wait)).map_err(Error::Socket)?;
        // A doorbell only ends the wait early.
        let _ = self.bell.recv(&mut [0; 8]);
        let look = self.relay.poll()?;
        self.block.observe(&look);
        self.watch.observe(self.latches, look).map_err(|cause| Failure::Lost(cause.into()))
    }

    fn reading(&self) -> Reading {
        let can_block = self.setup.map.control(Control::BlockReclosing(true)).is_some();
        let reclose_unblocked = can_block && self.must_block() && !self.block.is_in_force();
        self.setup
            .to_port(Reading { reclose_unblocked, ..self.watch.reading(self.latches, &self.saver.saved) })
    }

    fn publish(&mut self, gear: &mut Gear) {
        let progress = Progress { move_lapsed: gear.progress().move_lapsed, ..self.saver.progress };
        let news = (self.reading(), progress);
        if self.published.replace(news) != Some(news) {
            gear.publish_at(news.0, progress);
            self.ring(gear);
        }
    }

    fn ring(&self, gear: &Gear) {
        if let Some(controller) = gear.controller() {
            // The controller also looks unasked, so a lost doorbell only costs time.
            let _ = ring(controller, self.setup.site.switch.key);
        }
    }

    fn accept_move(&mut self, to: Position) {
        let sample = self.latches.last;
        self.latches.move_refused = sample.local || (sample.handle_down && to == Position::Closed);
        let sets_off = match self.latches.travel {
            None => !sample.has_reached(to),
            Some(travel) => travel.overdue && travel.to == Position::Open && to == Position::Open,
        };
        if sets_off && !self.latches.move_refused {
            self.set_off(to);
        }
    }

    fn set_off(&mut self, to: Position) {
        // One that the relay may have had already is never sent unasked again.
        let travel_before = self.latches.travel.map(|travel| Travel { reply: Reply::Taken, ..travel });
        let reply = if travel_before.is_some() { Reply::Taken } else { Reply::None };
        self.latches.travel = Some(Travel { to, reply, overdue: false });
        self.watch.restart_travel_time();
        self.unsent = Some(Unsent { to, travel_before });
    }

    /// The two moves that the driver makes unasked.
    fn consider_own_moves(&mut self) {
        let sample = self.latches.last;
        if self.unsent.is_some() || !self.watch.is_at_rest() || sample.local {
            return;
        }
        let is_dark = sample.live == [false; 2] && sample.voltage_failed == [false; 2];
        let is_in_dead_time = sample.reclosing && sample.position == Some(Position::Open);
        match self.latches.travel {
            // Nothing else could end a move that was lost on its way. If the relay did have it, it ignores the second.
            Some(lost) if lost.overdue && lost.reply == Reply::None => self.set_off(lost.to),
            // A reclose with no supply would try nothing, and leave the fault joined to whatever feeds the line next.
            None if is_dark && is_in_dead_time && boottime() >= self.lock_out_at => {
                self.lock_out_at = boottime() + RETRY_EVERY;
                self.set_off(Position::Open);
            }
            _ => {}
        }
    }

    fn tend_move(&mut self, gear: &mut Gear) -> Result<(), Failure> {
        let Some(Unsent { to, travel_before }) = self.unsent else { return Ok(()) };
        if !self.watch.is_at_rest() || self.latches.last.local {
            (self.unsent, self.latches.travel) = (None, travel_before);
            gear.let_move_lapse();
            return Ok(());
        }
        if self.saver.saved.travel != self.latches.travel {
            self.watch.restart_travel_time();
            return Ok(());
        }
        self.relay.check_lease()?;
        self.unsent = None;
        let reply = match self.send(Control::Move(to)) {
            Ok(Answer::Taken | Answer::Unsure(_)) => Reply::Taken,
            Ok(Answer::Failed) => Reply::Failed,
            refusal @ (Ok(Answer::Refused(_)) | Err(Failure::Fatal(_))) => {
                (self.latches.travel, self.latches.move_refused) = (travel_before, true);
                return refusal.map(drop);
            }
            Err(lost) => return Err(lost),
        };
        if let Some(travel) = &mut self.latches.travel {
            // An earlier one that it took may still land.
            travel.reply = if travel_before.is_some() { Reply::Taken } else { reply };
        }
        Ok(())
    }

    fn must_block(&self) -> bool {
        !self.setup.may_reclose() || self.latches.blocks_reclosing() || self.saver.saved.blocks_reclosing()
    }

    fn tend_block(&mut self) -> Result<(), Failure> {
        let blocked = self.must_block();
        if self.block.is_due(blocked, boottime()) {
            let is_taken = self.send(Control::BlockReclosing(blocked))? == Answer::Taken;
            self.block.note_sent(blocked, is_taken && !self.latches.last.local, boottime());
            self.read_back_at = Time(0);
        } else if self.block.is_in_force() && self.watch.is_at_rest() && boottime() >= self.read_back_at {
            self.read_back_at = boottime() + RETRY_EVERY;
            let holds = self.relay.read_back(Control::BlockReclosing(true))?;
            holds.into_iter().for_each(|holds| self.block.note_read_back(holds));
        }
        Ok(())
    }

    /// The records are kept here, so the indicator is put out, for the next current to light it afresh.
    fn tend_indicator(&mut self) -> Result<(), Failure> {
        let sample = self.latches.last;
        let is_due =
            self.last_reset.is_none_or(|(then, at)| then != sample || boottime() >= at + RETRY_EVERY);
        if sample.fault_towards != [false; 2] && !sample.fault_current && self.watch.is_at_rest() && is_due {
            self.reset_indicator()?;
        }
        Ok(())
    }

    fn reset_indicator(&mut self) -> Result<(), Failure> {
        self.send(Control::ResetFlags)?;
        self.watch.note_reset(boottime());
        self.last_reset = Some((self.latches.last, boottime()));
        Ok(())
    }

    fn send(&mut self, control: Control) -> Result<Answer, Failure> {
        let answer = self.relay.write(control, self.watch.look.polled.sample.local)?;
        if let Some(code) = answer.code() {
            notice!("The relay answers \"{code}\" to {}", control.name());
        }
        Ok(answer)
    }
}

fn loopback(like: SocketAddr) -> IpAddr {
    if like.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() }
}

/// A controller may be told to listen in another family of addresses than its folder's.
fn ring(controller: SocketAddr, switch: Key) -> io::Result<usize> {
    UdpSocket::bind((loopback(controller), 0))?.send_to(&doorbell(switch), controller)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_controller_is_rung_in_its_own_family_of_addresses() {
        // A machine may have no IPv6.
        for controller in ["127.0.0.1:0", "[::1]:0"].into_iter().flat_map(UdpSocket::bind) {
            assert_eq!(ring(controller.local_addr().unwrap(), Key::of("N1")).unwrap(), 7);
        }
    }
}
