//! An operator who bypasses the controllers that stay dead, and has the merged sections patrolled.

use larkspur_grid::{Grid, Kind};
use larkspur_scenario::{Action, Event, Scenario};

/// For those that were dead before the storm. Crews have made safe the reclosers, the ties and those with no witness.
const BEFOREHAND_MS: f64 = 4000.0;
/// After a death in the storm: when the operator tries, and whether a crew has been there. A dark line is refused.
const TRIES: [(f64, bool); 5] =
    [(60_000.0, false), (120_000.0, true), (180_000.0, true), (300_000.0, true), (480_000.0, true)];

/// Adds that operator's orders to a storm.
pub fn add_bypasses(grid: &Grid, scenario: &mut Scenario) {
    let mut orders = Vec::new();
    let is_dead_beforehand = |it: usize| {
        let kills = |event: &Event| matches!(event.action, Action::Kill { switch, .. } if switch == it);
        scenario.events.iter().any(|event| event.at_ms == 0.0 && kills(event))
    };
    let has_witnesses =
        |id: &str| grid.site(id).is_some_and(|site| site.is_live(|it, _| !is_dead_beforehand(it)));
    for event in &scenario.events {
        let (&Action::Kill { switch, .. }, None) = (&event.action, event.for_ms) else { continue };
        let needs_a_crew = match grid.switches()[switch].kind {
            Kind::Breaker => continue,
            kind => {
                kind.trips()
                    || !grid.is_normally_closed(switch)
                    || !has_witnesses(&grid.switches()[switch].id)
            }
        };
        let tries: &[(f64, bool)] =
            if event.at_ms == 0.0 { &[(BEFOREHAND_MS, needs_a_crew)] } else { &TRIES };
        let order =
            |&(after_ms, made_safe)| Event::at(event.at_ms + after_ms, Action::Bypass { switch, made_safe });
        if grid.is_normally_closed(switch) {
            orders.extend(patrols(grid, scenario, switch, event.at_ms + tries[0].0));
        }
        orders.extend(tries.iter().map(order).filter(|order| order.at_ms < scenario.duration_ms));
    }
    scenario.events.extend(orders);
    scenario.events.sort_by(|a, b| a.at_ms.total_cmp(&b.at_ms));
}

/// Any fault nearby may have drawn current through the merged section. So the crew that repairs it patrols that section too,
/// and reports it if it has no fault of its own.
fn patrols(grid: &Grid, scenario: &Scenario, bypassed: usize, from_ms: f64) -> Vec<Event> {
    let section = grid.ends(bypassed)[0].section().expect("it is no breaker");
    let nearby = grid.domain_feeders(bypassed);
    let (mut patrols, mut is_faulted) = (Vec::new(), false);
    for event in &scenario.events {
        match event.action {
            Action::Fault { section: struck, .. } => is_faulted |= struck == section,
            Action::Repair { section: repaired } if repaired == section => is_faulted = false,
            Action::Repair { section: repaired }
                if !is_faulted && event.at_ms > from_ms && nearby.contains(&grid.feeder_of(repaired)) =>
            {
                patrols.push(Event::at(event.at_ms, Action::Repair { section }))
            }
            _ => {}
        }
    }
    patrols
}
