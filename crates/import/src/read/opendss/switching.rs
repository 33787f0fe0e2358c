//! What `Open`, `Close` and the controls leave open, and which lines the controls make switches of.

use super::history::Move;
use super::protection;
use super::script::{Script, key};
use crate::network::{Duty, Switch};
use crate::{Error, Report};
use powerio_dist::dss::{RawObject, Value};
use std::collections::{BTreeSet, HashMap, HashSet};

/// A later one outranks an earlier one on the same line.
const CONTROLS: [(&str, Duty); 4] = [
    ("fuse", Duty::Manual),
    ("swtcontrol", Duty::LoadBreak),
    ("relay", Duty::FaultBreak),
    ("recloser", Duty::FaultBreak),
];

/// By [`key`].
#[derive(Default)]
pub struct Switching {
    pub switches: HashMap<String, Switch>,
    /// In the normal layout.
    pub open: HashSet<String>,
    /// Of what is closed, the conductors that are not, from 1.
    pub open_poles: HashMap<String, BTreeSet<usize>>,
    pub reclose_ms: HashMap<String, Vec<f64>>,
    /// The current that blows its fuse or trips its relay.
    pub amps: HashMap<String, Vec<f64>>,
}

/// A fuse's or relay's setting is a current, or else a multiple of a curve that is drawn in amperes.
const LEAST_AMPS: f64 = 5.0;

/// The last value of any of these properties. The library doesn't know most controls, so it leaves names shortened.
fn last<'a>(control: &'a RawObject, names: &[&str]) -> Option<&'a Value> {
    let is_named = |written: &str| written.len() > 1 && names.iter().any(|name| name.starts_with(written));
    control.props.iter().rfind(|it| it.name.as_deref().is_some_and(is_named)).map(|it| &it.value)
}

/// `Open` or `Trip`, which may be shortened.
fn closes(value: &Value) -> bool {
    !value.text.trim_start().starts_with(['o', 'O', 't', 'T'])
}

impl Switching {
    pub fn read(script: &Script, report: &mut Report) -> Result<Switching, Error> {
        let (mut switching, mut moves) = (Switching::default(), script.history.moves.clone());
        let (mut normals, mut implied_normals) = (HashMap::new(), HashMap::new());
        for (class, duty) in CONTROLS {
            for control in script.raw.of_class(class) {
                let unnamed = control.props.first().filter(|it| it.name.is_none()).map(|it| &it.value);
                let worked = last(control, &["switchedobj"]).or(last(control, &["monitoredobj"])).or(unnamed);
                let worked = worked
                    .map(|it| it.text.to_lowercase())
                    .filter(|it| script.history.places.contains_key(it));
                let Some(worked) = worked else {
                    report
                        .leave_out("Controls that work nothing in the circuit:")
                        .about(&script.place(control), key(control));
                    continue;
                };
                moves.entry(worked.clone()).or_default().extend(moves_by(control, script));
                if !script.is_enabled(control) {
                    report
                        .leave_out("Disabled fuses, relays, reclosers and switch controls:")
                        .about(&script.place(control), key(control));
                    continue;
                }
                switching.fit(control, duty, &worked, script, report)?;
                implied_normals.extend(implied_normal(control).map(|closed| (worked.clone(), closed)));
                normals.extend(last(control, &["normal"]).map(|normal| (worked, closes(normal))));
            }
        }
        for object in &script.raw.objects {
            let key = key(object);
            let phases = script.number(object, "phases").unwrap_or(3.0).clamp(1.0, 3.0) as usize;
            let open_poles = open_poles(moves.remove(&key).unwrap_or_default(), phases);
            let present = open_poles.len() < phases && script.is_enabled(object);
            let implied = implied_normals.get(&key).filter(|_| script.is_enabled(object));
            let normal = normals.get(&key).or(implied).copied().unwrap_or(present);
            if normal && present && !open_poles.is_empty() {
                report.open_poles(&script.place(object), &object.name);
                switching.open_poles.insert(key.clone(), open_poles);
            }
            if normal != present {
                report.not_in_normal_state(&script.place(object), &object.name, normal);
            }
            switching.open.extend((!normal).then_some(key));
        }
        Ok(switching)
    }

    /// Gives what a control works its duty, its dead times and its limit.
    fn fit(
        &mut self,
        control: &RawObject,
        duty: Duty,
        worked: &str,
        script: &Script,
        report: &mut Report,
    ) -> Result<(), Error> {
        for setting in ["ratedcurrent", "phasetrip"] {
            let Some(value) = last(control, &[setting]) else { continue };
            match value.to_f64(Some(&script.raw.vars)).ok().filter(|&amps| amps >= LEAST_AMPS) {
                Some(amps) => self.amps.entry(worked.into()).or_default().push(amps),
                None => report.not_read(&script.place(control), format!("`{setting}`"), &key(control)),
            }
        }
        let switch = self.switches.entry(worked.into()).or_default();
        switch.locked |= is_locked(control);
        if duty == Duty::FaultBreak {
            let Some(dead_ms) = protection::dead_times_ms(control, script, report)? else { return Ok(()) };
            let longest = self.reclose_ms.entry(worked.into()).or_default();
            if dead_ms.iter().sum::<f64>() > longest.iter().sum() {
                *longest = dead_ms;
            }
        }
        switch.duty = duty;
        Ok(())
    }
}

fn is_locked(control: &RawObject) -> bool {
    control.class == "swtcontrol" && control.get("lock").is_some_and(Value::to_bool)
}

/// A switch control that gives no `Normal` has the state that it was last given as its normal one.
fn implied_normal(control: &RawObject) -> Option<bool> {
    last(control, &["state", "action"])
        .filter(|_| control.class == "swtcontrol" && !is_locked(control))
        .map(closes)
}

fn moves_by(control: &RawObject, script: &Script) -> Vec<Move> {
    let terminal = last(control, &["switchedterm"]).or(last(control, &["monitoredterm"]));
    let terminal =
        terminal.and_then(|it| it.to_f64(Some(&script.raw.vars)).ok()).map_or(1, |number| number as usize);
    let edited = script.history.last_edits.get(&key(control)).copied().unwrap_or_default();
    let at = |when, closed| Move { when, terminal, conductor: 0, closed };
    if control.class != "swtcontrol" {
        // After each edit, a protective device puts its line in its own state, which starts as closed.
        let state = last(control, &["state", "action"]).map(closes);
        return state
            .or(script.is_enabled(control).then_some(true))
            .map(|closed| at(edited, closed))
            .into_iter()
            .collect();
    }
    // An action waits for the solution.
    let runs = script.is_enabled(control) && !is_locked(control);
    let action = last(control, &["state", "action"]).filter(|_| runs && control.get("action").is_some());
    let state = control.get("state").map(|state| at(edited, closes(state)));
    state.into_iter().chain(action.map(|action| at(usize::MAX, closes(action)))).collect()
}

fn open_poles(mut moves: Vec<Move>, phases: usize) -> BTreeSet<usize> {
    moves.sort_by_key(|it| it.when);
    let mut open = BTreeSet::new();
    for Move { terminal, conductor, closed, .. } in moves {
        for pole in (1..=phases).filter(|&pole| conductor == 0 || conductor == pole) {
            _ = if closed { open.remove(&(pole, terminal)) } else { open.insert((pole, terminal)) };
        }
    }
    open.into_iter().map(|(pole, _)| pole).collect()
}
