//! Follows the controllers' event files, and looks only at those that have been written to.
//!
//! Each controller has its own. A shared one has a lock, and on a busy machine hundreds then queue behind a writer
//! that is waiting for a core.

use super::site::Site;
use crate::error::{Context, Result};
use larkspur_node::events::{Batch, EventReader};
use nix::sys::inotify::{AddWatchFlags, InitFlags, Inotify};
use rustc_hash::FxHashMap;

/// So that a flood of writes can't keep a poll from ending. It is more than the kernel queues by default.
const MOST_NOTICES: usize = 1 << 16;

pub struct EventFiles {
    readers: FxHashMap<usize, EventReader>,
    writes: Inotify,
}

impl EventFiles {
    pub fn create(site: &Site) -> Result<EventFiles> {
        let folder = site.scratch.event_folder();
        let reader = |&switch: &usize| Ok((switch, EventReader::create(&site.scratch.events(switch))?));
        let readers = site.posts.keys().map(reader).collect::<Result<_>>()?;
        let writes = Inotify::init(InitFlags::IN_NONBLOCK | InitFlags::IN_CLOEXEC)
            .and_then(|writes| writes.add_watch(&folder, AddWatchFlags::IN_MODIFY).map(|_| writes))
            .about(format_args!(
                "can't watch {} (see the limits in /proc/sys/fs/inotify)",
                folder.display()
            ))?;
        Ok(EventFiles { readers, writes })
    }

    /// Hands over, with its controller, every batch whose write had returned when this was called.
    pub fn poll(&mut self, mut each: impl FnMut(usize, Batch)) -> Result<()> {
        for switch in self.written().unwrap_or_else(|| self.readers.keys().copied().collect()) {
            if let Some(reader) = self.readers.get_mut(&switch) {
                reader.poll(|batch| each(switch, batch))?;
            }
        }
        Ok(())
    }

    /// None if there were too many writes to list.
    fn written(&self) -> Option<Vec<usize>> {
        let mut switches = Vec::new();
        while let Ok(notices) = self.writes.read_events() {
            // The notice of an overflow has no name.
            let named = notices.into_iter().map(|notice| notice.name?.to_str()?.parse::<usize>().ok());
            switches.extend(named.collect::<Option<Vec<_>>>().filter(|_| switches.len() < MOST_NOTICES)?);
        }
        switches.sort_unstable();
        switches.dedup();
        Some(switches)
    }
}
