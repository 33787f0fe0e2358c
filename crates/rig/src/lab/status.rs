use super::fleet::{Fleet, State};
use larkspur_grid::{End, Grid};
use larkspur_lab::Circuit;
use serde::{Deserialize, Serialize};

/// The truth about a running lab.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// None before time 0.
    pub t_ms: Option<f64>,
    pub controllers: usize,
    pub dead: Vec<String>,
    pub paused: Vec<String>,
    /// Their host has left or fallen silent, so they may be dead, frozen or cut off.
    pub out_of_reach: Vec<String>,
    /// Switches that are not in their normal position.
    pub off_normal: Vec<String>,
    pub faulted: Vec<String>,
    pub dark: Vec<String>,
    pub dark_kw: f64,
}

impl Status {
    pub(super) fn new(
        grid: &Grid,
        circuit: &Circuit,
        fleet: &Fleet,
        is_out_of_reach: &dyn Fn(usize) -> bool,
        t_ms: Option<f64>,
    ) -> Status {
        let switches = |wanted: &dyn Fn(usize) -> bool| {
            (0..grid.switches().len())
                .filter(|&switch| wanted(switch))
                .map(|switch| grid.switches()[switch].id.clone())
                .collect()
        };
        let sections = || 0..grid.sections().len();
        let id = |section: usize| grid.sections()[section].id.clone();
        let dark = || sections().filter(|&section| !circuit.is_live(End::Section(section)));
        Status {
            t_ms,
            controllers: grid.switches().len(),
            dead: switches(&|switch| fleet.state(switch) == State::Dead),
            paused: switches(&|switch| matches!(fleet.state(switch), State::Paused | State::PausedAndGone)),
            out_of_reach: switches(is_out_of_reach),
            off_normal: switches(&|switch| circuit.position(switch) != grid.switches()[switch].normal),
            faulted: sections().filter(|&section| circuit.is_faulted(section)).map(id).collect(),
            dark: dark().map(id).collect(),
            dark_kw: dark().fold(0.0, |sum, section| sum + grid.sections()[section].load_kw),
        }
    }
}
