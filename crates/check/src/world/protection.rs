//! Sequences of recloses, and the temporary faults that they clear. A trace shows no lockout, so it is inferred.

use super::causes::Causes;
use super::circuit::Circuit;
use super::history::{History, State};
use larkspur_grid::Grid;
use rustc_hash::FxHashMap;

/// How long a running controller may take to reset a latch.
const RESETTING_MS: f64 = 100.0;

#[derive(Clone, Copy)]
pub struct DeadTime {
    pub tripped_at: f64,
    pub due: f64,
    outage: usize,
    /// How many recloses came before it.
    shots: usize,
}

/// What a device will do about the trip that it is making.
pub struct Shot {
    shots: usize,
    /// None if it locks out.
    pub dead_ms: Option<f64>,
}

#[derive(Default)]
pub struct Protection {
    pub dead_times: FxHashMap<usize, DeadTime>,
    /// For each device, when it last reclosed and how many recloses that made.
    reclosed: FxHashMap<usize, (f64, usize)>,
    /// For each device, when its hold's latch last went. That can be well after the close that ended the hold.
    unlatched_at: FxHashMap<usize, f64>,
}

impl Protection {
    /// Call it before the contacts part.
    pub fn next_shot(&self, grid: &Grid, circuit: &Circuit, device: usize, is_opening: bool) -> Shot {
        let failed = |(at, _): &&(f64, usize)| circuit.current_since.get(&device) == Some(at);
        let shots = self.reclosed.get(&device).filter(failed).map_or(0, |&(_, shots)| shots);
        Shot {
            shots,
            dead_ms: grid.switches()[device].reclose_ms.get(shots).copied().filter(|_| !is_opening),
        }
    }

    pub fn tripped(&mut self, causes: &mut Causes, device: usize, shot: &Shot, outage: usize, now: f64) {
        if shot.shots > 0 || shot.dead_ms.is_some() {
            causes.retried(outage, shot.dead_ms.is_some());
        }
        if let Some(dead_ms) = shot.dead_ms {
            self.dead_times
                .insert(device, DeadTime { tripped_at: now, due: now + dead_ms, outage, shots: shot.shots });
        }
    }

    /// `above` is the outage of the device's supply, if that is dark.
    pub fn reclosed(
        &mut self,
        causes: &mut Causes,
        device: usize,
        has_supply: bool,
        above: Option<usize>,
        now: f64,
    ) {
        if let Some(dead) = self.dead_times.remove(&device) {
            self.reclosed.insert(device, (now, dead.shots + 1));
            causes.reclosed(dead.outage, has_supply, above.filter(|&above| above != dead.outage), now);
        }
    }

    /// Its reclose drew no current for it to trip on, so its sequence starts afresh.
    pub fn held(&mut self, device: usize) {
        self.reclosed.remove(&device);
    }

    /// So does that of each device whose fault has gone before it could trip again, though current flows on to a recloser below.
    pub fn follow_faults(&mut self, circuit: &Circuit) {
        self.reclosed.retain(|&device, _| !circuit.tripping_faults(device).is_empty());
    }

    pub fn follow_hold_latch(&mut self, device: usize, is_set: bool, now: f64) {
        self.unlatched_at.insert(device, if is_set { f64::INFINITY } else { now });
    }

    /// None if the trace has not shown it.
    pub fn is_hold_latched(&self, device: usize) -> Option<bool> {
        self.unlatched_at.get(&device).map(|at| at.is_infinite())
    }

    /// The latch blocks reclosing, and a driver lifts that block only once the latch has gone.
    pub fn had_hold_latched(&self, device: usize, since: f64) -> bool {
        self.unlatched_at.get(&device).is_some_and(|at| at + RESETTING_MS > since)
    }

    /// Returns whether the device was reclosing.
    pub fn lock_out(&mut self, causes: &mut Causes, device: usize, now: f64) -> bool {
        self.dead_times.remove(&device).map(|dead| causes.locked_out(dead.outage, now)).is_some()
    }
}

/// Whether a hold or a hot-line tag may have locked the device out after `since`. The trace doesn't show the latch.
pub fn may_be_tagged(grid: &Grid, history: &History, device: usize, since: f64) -> bool {
    may_be_tagged_itself(grid, history, device, since) || history.until(State::RecloseBlock(device)) > since
}

/// The same, leaving out a block for a tag further on.
pub fn may_be_tagged_itself(grid: &Grid, history: &History, device: usize, since: f64) -> bool {
    let tags = grid.ends(device).into_iter().filter_map(|end| end.section().map(State::Tagged));
    let ended_at = history.obstacle(tags.chain([State::Held(device), State::RelayTag(device)])).until;
    // A controller that stopped as the hold ended resets the latch when it runs again.
    let stops = [State::Starting(device), State::Paused(device)].into_iter();
    let stops = stops.flat_map(|stop| history.within(stop, [ended_at, ended_at + RESETTING_MS]));
    stops.map(|stop| stop[1]).fold(ended_at, f64::max) + RESETTING_MS > since
}
