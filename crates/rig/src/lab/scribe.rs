//! Puts the records of all hosts in order of time and writes them, off the plant's thread.

use crossbeam_channel::Receiver;
use larkspur_lab::trace_ms;
use larkspur_mesh::Time;
use larkspur_scenario::{Ev, Record, TraceWriter};
use std::collections::BTreeMap;
use std::io;

/// Records wait in slots of this length, so that a long hold-up costs no more sorting than a short one.
const SLOT_US: u64 = 10_000;

pub struct Sheaf {
    pub records: Vec<(Time, Ev)>,
    /// Time 0, and the time before which no record is still to come. Unknown during start-up.
    pub settled: Option<(Time, Time)>,
}

/// `caught_up` is told the time before which `follow` has had every record.
pub fn transcribe(
    sheaves: Receiver<Sheaf>,
    mut trace: TraceWriter,
    mut follow: impl FnMut(&Record),
    caught_up: impl Fn(Time),
) -> io::Result<()> {
    let mut slots: BTreeMap<u64, Vec<(Time, Ev)>> = BTreeMap::new();
    let mut written = Time(0);
    for Sheaf { records, settled } in sheaves {
        for (at, ev) in records {
            slots.entry(at.0 / SLOT_US).or_default().push((at, ev));
        }
        let Some((zero, settled)) = settled else { continue };
        while let Some(slot) = slots.first_entry().filter(|slot| *slot.key() < settled.0 / SLOT_US) {
            let mut records = slot.remove();
            records.sort_by_key(|(at, _)| *at);
            for (at, ev) in records {
                written = written.max(at);
                let record = Record { t: trace_ms(written, zero), ev };
                trace.write(&record)?;
                follow(&record);
            }
        }
        caught_up(Time(settled.0 / SLOT_US * SLOT_US));
        trace.flush()?;
    }
    Ok(())
}
