//! Conductors that leave a phase and end on a node that is none, such as `bus2=w.4.5.6`. Scripts open switches so.

use super::history::class_of;
use super::script::{Script, key};
use crate::{Error, Report};
use powerio_dist::dss::RawObject;
use std::collections::{BTreeSet, HashMap};

pub fn is_phase(node: i32) -> bool {
    (1..=3).contains(&node)
}

/// A line may have its count from its code.
pub fn phase_count(script: &Script, object: &RawObject) -> usize {
    let code = object.get("linecode").and_then(|name| script.raw.find("linecode", &name.text));
    let count = script.number(object, "phases").or_else(|| script.number(code?, "nphases"));
    count.unwrap_or(3.0).clamp(1.0, 3.0) as usize
}

/// For each object, its conductors that lead from a phase to nothing, counted from 1.
pub fn loose_poles(script: &Script, report: &mut Report) -> Result<HashMap<String, BTreeSet<usize>>, Error> {
    let users = users_of_spare_nodes(script);
    let mut loose: HashMap<String, BTreeSet<usize>> = HashMap::new();
    for object in ["line", "reactor", "capacitor"].into_iter().flat_map(|class| script.raw.of_class(class)) {
        let [Some(from), Some(to)] = ["bus1", "bus2"].map(|it| object.get(it).map(|bus| bus.to_bus_spec()))
        else {
            continue;
        };
        for pole in 1..=phase_count(script, object) {
            let ends = [&from, &to].map(|bus| (bus, bus.nodes.get(pole - 1).copied().unwrap_or(pole as i32)));
            let Some(&(bus, node)) = ends.iter().find(|&&(_, node)| node > 3) else { continue };
            if !ends.iter().any(|&(_, node)| is_phase(node)) {
                continue;
            }
            let (own, place) = (key(object), script.place(object));
            let other =
                users.get(&(bus.name.to_lowercase(), node)).into_iter().flatten().find(|&user| *user != own);
            match other {
                None => _ = loose.entry(own).or_default().insert(pole),
                Some(other) if class_of(&own) == "line" => {
                    return Err(place.error(format!(
                        "{own} joins a phase to node {node} of {}, and so to {other}. Give them a bus of their own, with the phases on nodes 1 to 3",
                        bus.name
                    )));
                }
                Some(_) => report.not_read(&place, "a node above 3".into(), &own),
            }
        }
    }
    for unit in script.circuit.transformers() {
        let has_no_phase = |nodes: &[String]| !super::nodes_at(nodes).into_iter().any(is_phase);
        if unit.windings.iter().any(|winding| has_no_phase(&winding.terminal_map))
            && let Some(object) = script.raw.find("transformer", &unit.name)
        {
            report.not_read(&script.place(object), "a winding on nodes above 3".into(), &key(object));
        }
    }
    Ok(loose)
}

/// The objects on each node above 3, by its bus.
fn users_of_spare_nodes(script: &Script) -> HashMap<(String, i32), Vec<String>> {
    let mut users: HashMap<_, Vec<String>> = HashMap::new();
    for object in &script.raw.objects {
        let windings = object.props.iter().filter(|it| matches!(it.name.as_deref(), Some("bus" | "buses")));
        let named =
            ["bus1", "bus2"].into_iter().filter_map(|it| object.get(it)).chain(windings.map(|it| &it.value));
        for text in named.flat_map(|value| value.to_string_list(Some(&script.raw.vars))) {
            let bus = powerio_dist::dss::Value::new(text).to_bus_spec();
            for &node in bus.nodes.iter().filter(|&&node| node > 3) {
                users.entry((bus.name.to_lowercase(), node)).or_default().push(key(object));
            }
        }
    }
    users
}
