//! Passes the controllers' reports to the lab, in the lab's time, and tells it that this host is running.

use super::border::Border;
use super::event_files::EventFiles;
use super::site::Site;
use super::socket::TICK;
use crate::error::Result;
use crate::messages::{FromHost, Pulse, Stamped};
use larkspur_mesh::Time;
use larkspur_node::clock::monotonic;
use larkspur_node::events::Batch;
use std::time::Duration;

const PULSE_EVERY: Duration = Duration::from_millis(50);
/// A gap this long in all of a host's activity is a freeze.
pub const FREEZE: Duration = Duration::from_millis(400);
/// After a freeze, a controller may act this long before anything is stamped.
const THAW_MARGIN_US: u64 = 20_000;

pub fn collect(site: &Site, mut files: EventFiles, border: Option<&Border>) -> Result<()> {
    crate::threads::run_ahead();
    let (mut polled_us, mut pulsed_us) = (monotonic().0, 0);
    let mut active_us = polled_us;
    while !site.stop.is_raised() {
        let started_us = monotonic().0;
        let mut batches = Vec::new();
        // A controller can be stopped between reading the clock and writing. But it wrote after the last poll, and
        // nothing follows from a batch until it is written.
        files.poll(|by, batch| batches.push((by, Batch { at_us: batch.at_us.max(polled_us), ..batch })))?;
        batches.sort_by_key(|(_, batch)| batch.at_us);
        for at_us in batches.iter().map(|(_, batch)| batch.at_us).chain([monotonic().0]) {
            if Time(at_us) - Time(active_us) > FREEZE {
                let (from, until) = (site.clock.at(active_us + 1), site.clock.at(at_us - THAW_MARGIN_US));
                site.outbox.send(FromHost::Froze { from, until });
            }
            active_us = active_us.max(at_us);
        }
        let stamp = |(by, Batch { at_us, reports, .. })| Stamped { at: site.clock.at(at_us), by, reports };
        if !batches.is_empty() {
            site.outbox.send(FromHost::Reports(batches.into_iter().map(stamp).collect()));
        }
        polled_us = started_us;
        if Time(polled_us) - Time(pulsed_us) >= PULSE_EVERY {
            pulsed_us = polled_us;
            site.outbox.send(FromHost::Pulse(Pulse {
                complete_until: site.clock.at(polled_us),
                heard: border
                    .into_iter()
                    .flat_map(|border| border.probe(site))
                    .chain([(site.plan.host, site.disk.last_quick())])
                    .collect(),
                tally: std::mem::take(&mut site.tally.lock()),
            }));
        }
        std::thread::sleep(2 * TICK);
    }
    Ok(())
}
