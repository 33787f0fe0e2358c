//! Saves the latches on a thread of its own, so that a slow disk never holds up the polls that renew the lease.

use crate::latches::Latches;
use crate::log::Mark;
use crate::sight::Bookmark;
use crate::store::Store;
use larkspur_files::notice;
use larkspur_grid::InputError;
use larkspur_port::Progress;
use larkspur_switchgear::Dossier;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::Duration;

/// A store that nothing changes is written again this often, so that a full or worn disk shows before the next fault.
const TRY_EVERY: Duration = Duration::from_secs(60);

type Work = (Latches, Dossier, Option<Bookmark>);

pub struct Saver {
    to_disk: Sender<Work>,
    from_disk: Receiver<Result<(), InputError>>,
    on_its_way: Option<Written>,
    pub saved: Written,
    has_try_failed: Arc<AtomicBool>,
}

#[derive(Clone, Copy)]
pub struct Written {
    pub latches: Latches,
    /// The commands whose effects these latches have.
    pub progress: Progress,
    mark: Option<Mark>,
}

impl Saver {
    pub fn start(store: Store) -> Saver {
        Saver::trying_every(TRY_EVERY, store)
    }

    fn trying_every(gap: Duration, store: Store) -> Saver {
        let ((to_disk, work), (done, from_disk)) = (channel(), channel());
        let mark = store.bookmark().as_ref().map(Bookmark::mark);
        let saved = Written { latches: store.latches(), progress: Progress::default(), mark };
        let has_try_failed = Arc::new(AtomicBool::new(false));
        let shared = has_try_failed.clone();
        std::thread::spawn(move || keep(store, (work, done), gap, &shared));
        Saver { to_disk, from_disk, on_its_way: None, saved, has_try_failed }
    }

    pub fn is_unwritable(&self) -> bool {
        self.has_try_failed.load(Relaxed)
    }

    /// Waits for each write for no longer than `patience`. Returns whether these latches are saved.
    pub fn save(
        &mut self,
        (latches, dossier): (&Latches, &Dossier),
        bookmark: Option<&Bookmark>,
        progress: Progress,
        patience: Duration,
    ) -> Result<bool, InputError> {
        let wanted = Written { latches: *latches, progress, mark: bookmark.map(Bookmark::mark) };
        loop {
            if let Some(written) = self.on_its_way {
                let outcome = match self.from_disk.recv_timeout(patience) {
                    Ok(outcome) => outcome,
                    Err(RecvTimeoutError::Timeout) => return Ok(false),
                    Err(RecvTimeoutError::Disconnected) => panic!("the thread that saves has ended"),
                };
                self.on_its_way = None;
                outcome?;
                self.saved = written;
            }
            if wanted.latches == self.saved.latches && is_near(wanted.mark, self.saved.mark) {
                self.saved.progress = progress;
                return Ok(true);
            }
            self.to_disk
                .send((*latches, dossier.clone(), bookmark.cloned()))
                .expect("the thread that saves outlasts its sender");
            self.on_its_way = Some(wanted);
        }
    }
}

/// A disk that has failed a try is tried more often, since that wears nothing and somebody may be mending it.
fn keep(
    mut store: Store,
    (work, done): (Receiver<Work>, Sender<Result<(), InputError>>),
    gap: Duration,
    has_try_failed: &AtomicBool,
) {
    loop {
        match work.recv_timeout(if has_try_failed.load(Relaxed) { gap / 12 } else { gap }) {
            Ok((latches, dossier, bookmark)) => _ = done.send(store.save(latches, &dossier, bookmark)),
            Err(RecvTimeoutError::Timeout) => {
                let outcome = store.save_again();
                match (has_try_failed.swap(outcome.is_err(), Relaxed), outcome) {
                    (false, Err(cause)) => notice!(
                        "The store can't be written, so this switch can't help to heal a fault: {cause}"
                    ),
                    (true, Ok(())) => notice!("The store can be written again"),
                    _ => {}
                }
            }
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}

/// Entries that change no latch need no write, until a restart might find that the log had dropped the saved place.
fn is_near(mark: Option<Mark>, saved: Option<Mark>) -> bool {
    const MOST_UNSAVED: u32 = 32;
    match (mark, saved) {
        (Some(mark), Some(saved)) => mark.number.abs_diff(saved.number) <= MOST_UNSAVED,
        _ => mark == saved,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_takes_no_writes_shows_while_nothing_changes_and_until_it_is_mended() {
        let folder = tempfile::tempdir().unwrap();
        let (state, away) = (folder.path().join("state"), folder.path().join("away"));
        Store::create(&state, "N1").unwrap();
        let saver = Saver::trying_every(Duration::from_millis(24), Store::open(&state, "N1").unwrap());
        for (from, to, is_unwritable) in [(&state, &away, true), (&away, &state, false)] {
            std::fs::rename(from, to).unwrap();
            let mut naps = std::iter::repeat_with(|| std::thread::sleep(Duration::from_millis(5))).take(6000);
            assert!(naps.any(|()| saver.is_unwritable() == is_unwritable));
        }
    }

    /// A driver saves once more as it stops, and waits for that without limit.
    #[test]
    fn a_write_that_has_failed_is_made_again_and_not_awaited() {
        let folder = tempfile::tempdir().unwrap();
        let (state, away) = (folder.path().join("state"), folder.path().join("away"));
        Store::create(&state, "N1").unwrap();
        let mut saver = Saver::start(Store::open(&state, "N1").unwrap());
        let mut latches = saver.saved.latches;
        latches.watermark += 2;
        let mut save = || {
            saver.save((&latches, &Dossier::default()), None, Progress::default(), Duration::from_secs(30))
        };
        std::fs::rename(&state, &away).unwrap();
        for _ in 0..2 {
            assert!(save().unwrap_err().to_string().contains("latches.json"));
        }
        std::fs::rename(&away, &state).unwrap();
        assert!(save().unwrap());
    }
}
