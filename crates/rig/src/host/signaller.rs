//! Stops and continues a share of the host's controllers on time, and leaves all slow work to their launcher.

use super::launcher::Job;
use super::process::Process;
use super::site::Site;
use crate::error::Result;
use crate::messages::{Control, FromHost};
use crossbeam_channel::{Receiver, Sender};
use nix::sys::signal::Signal;

pub struct Summons {
    pub switch: usize,
    pub control: Control,
    pub receipt: Option<u64>,
}

/// A controller's process, as its signaller and its launcher share it.
#[derive(Default)]
pub struct Berth {
    pub process: Option<Process>,
    /// The process is dying because it was told to.
    pub killed: bool,
    pub paused: bool,
    /// Counts starts and kills, so that a start which a kill has overtaken is not made.
    pub turn: u64,
}

impl Berth {
    /// The kernel takes 40 ms or more to clear a process away, so it is stopped first, and from then on does nothing.
    fn kill(&mut self) {
        if let Some(process) = self.process.as_ref().filter(|_| !self.killed) {
            process.pause();
            process.signal(Signal::SIGKILL);
        }
        (self.killed, self.paused, self.turn) = (true, false, self.turn + 1);
    }
}

/// A receipt is stamped after the process has stopped, or before it runs again. It follows the last command.
pub fn obey(site: &Site, summonses: Receiver<Summons>, launcher: Sender<Job>) -> Result<()> {
    crate::threads::run_ahead();
    for Summons { switch, control, receipt } in summonses {
        let post = site.post(switch)?;
        let mut berth = post.berth.lock();
        let sign = || {
            if let Some(receipt) = receipt {
                site.answer_bell(post);
                site.outbox.send(FromHost::Receipt { receipt, at: site.clock.now() });
            }
        };
        match control {
            Control::Start { disk, clock_offset_ms, watermark } => {
                berth.kill();
                post.gear.lock().restore_watermark(watermark);
                sign();
                let _ = launcher.send(Job::Start { switch, turn: berth.turn, disk, clock_offset_ms });
            }
            Control::Kill => {
                berth.kill();
                sign();
            }
            Control::Pause => {
                berth.paused = true;
                berth.process.iter().filter(|_| !berth.killed).for_each(Process::pause);
                sign();
            }
            Control::Resume => {
                berth.paused = false;
                sign();
                berth.process.iter().for_each(|process| process.signal(Signal::SIGCONT));
            }
            Control::Nothing => sign(),
        }
    }
    Ok(())
}
