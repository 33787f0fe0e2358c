//! Saves the latches on a thread of its own, so that a slow disk never holds up the polls that renew the lease.

use crate::latches::Latches;
use crate::store::Store;
use larkspur_grid::InputError;
use larkspur_port::Progress;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::Duration;

pub struct Saver {
    to_disk: Sender<Latches>,
    from_disk: Receiver<Result<(), InputError>>,
    on_its_way: Option<(Latches, Progress)>,
    pub saved: Latches,
    /// The commands whose effects are saved.
    pub progress: Progress,
}

impl Saver {
    pub fn start(mut store: Store) -> Saver {
        let ((to_disk, work), (done, from_disk), saved) = (channel(), channel(), store.latches());
        std::thread::spawn(move || work.into_iter().try_for_each(|latches| done.send(store.save(latches))));
        Saver { to_disk, from_disk, on_its_way: None, saved, progress: Progress::default() }
    }

    /// Waits for each write for no longer than `patience`. Returns whether these latches are saved.
    pub fn save(
        &mut self,
        latches: &Latches,
        progress: Progress,
        patience: Duration,
    ) -> Result<bool, InputError> {
        loop {
            if let Some(written) = self.on_its_way {
                match self.from_disk.recv_timeout(patience) {
                    Ok(result) => result?,
                    Err(RecvTimeoutError::Timeout) => return Ok(false),
                    Err(RecvTimeoutError::Disconnected) => panic!("the thread that saves has ended"),
                }
                ((self.saved, self.progress), self.on_its_way) = (written, None);
            }
            if *latches == self.saved {
                self.progress = progress;
                return Ok(true);
            }
            self.to_disk.send(*latches).expect("the thread that saves outlasts its sender");
            self.on_its_way = Some((*latches, progress));
        }
    }
}
