//! The trace's records of the switchgear's latches.

use larkspur_grid::{Grid, Side};
use larkspur_mesh::{Automation, HoldCause, Reading};
use larkspur_scenario::{Ev, Latch};

pub fn record_changes(grid: &Grid, switch: usize, old: &Reading, new: &Reading, records: &mut Vec<Ev>) {
    let heads_feeder =
        || grid.is_normally_closed(switch) && grid.feeders().iter().any(|feeder| feeder.breaker == switch);
    for ((latch, set), before) in latches(new).into_iter().zip(latches(old)) {
        if (latch, set) != before && (latch != Latch::Stopped || heads_feeder()) {
            records.push(Ev::Latch { switch, latch, set });
        }
    }
    for side in Side::BOTH {
        let set = new.sides[side].hot_line;
        if set != old.sides[side].hot_line {
            records.extend(grid.ends(switch)[side].section().map(|section| Ev::HotLine {
                switch,
                section,
                set,
            }));
        }
    }
}

fn latches(reading: &Reading) -> [(Latch, bool); 8] {
    [
        (Latch::Hold, reading.hold.is_some()),
        (Latch::Handle, reading.handle_down),
        (Latch::OpenedElsewhere, reading.hold.is_some_and(|hold| hold.cause == HoldCause::Other)),
        (Latch::Reclosing, reading.reclosing),
        (Latch::RecloseBlock, reading.reclose_block || reading.automation.blocks_reclosing()),
        (Latch::Stopped, reading.automation.has_stops()),
        (Latch::AutomationOff, reading.automation.in_effect() == Automation::Off),
        (Latch::AdviseOnly, reading.automation.in_effect() == Automation::AdviseOnly),
    ]
}
