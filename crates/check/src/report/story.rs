use larkspur_grid::{Position, Reason};
use larkspur_scenario::Cause;
use serde::Serialize;

/// One fault, from the trip to the last close. Times are the trace's own, except the last three.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct FaultStory {
    pub section: String,
    pub at_ms: f64,
    /// None for a fault that stayed hidden in a dark section.
    pub first_current_ms: Option<f64>,
    pub located_ms: Option<f64>,
    /// When its whole boundary was open.
    pub isolated_ms: Option<f64>,
    pub repaired_ms: Option<f64>,
    /// The trip, the opens and the closes.
    pub moves: Vec<Move>,
    /// The sections that its trip darkened, its own included.
    pub sections: Vec<Darkened>,
    /// What an all-knowing planner could have restored.
    pub restorable_kw: f64,
    /// Whether `restorable_kw` is exact; if not, it is an upper bound.
    pub exact: bool,
    /// What was live again within 5 s.
    pub on_time_kw: f64,
    /// From the first current, or from lockout where protection recloses.
    /// None with nothing to restore; infinite (null in JSON) if some stayed dark.
    pub time_to_restore_ms: Option<f64>,
    /// The same, from a later fault that the last close depended on.
    pub net_time_to_restore_ms: Option<f64>,
    /// The least that `time_to_restore_ms` could be.
    pub floor_ms: Option<f64>,
}

impl FaultStory {
    /// Each return of supply, lasting or not, in order of time: when, through which switch, and for whom.
    pub fn returns(&self) -> Vec<Turn<'_>> {
        turns(self.sections.iter().flat_map(|one| {
            let spells = one.spells.iter().map(|spell| (spell.back_ms, spell.through.as_deref()));
            let last = one.back_ms.map(|at| (at, one.through.as_deref()));
            spells.chain(last).map(move |(at, switch)| (at, switch, one))
        }))
    }

    /// The same for each opening that dropped sections which had come back.
    pub fn drops(&self) -> Vec<Turn<'_>> {
        turns(self.sections.iter().flat_map(|one| {
            one.spells.iter().map(move |spell| (spell.dropped_ms, Some(spell.dropped_by.as_str()), one))
        }))
    }
}

/// Sections that got or lost supply together.
pub struct Turn<'a> {
    pub t_ms: f64,
    pub switch: Option<&'a str>,
    pub sections: Vec<&'a Darkened>,
}

fn turns<'a>(each: impl Iterator<Item = (f64, Option<&'a str>, &'a Darkened)>) -> Vec<Turn<'a>> {
    let mut each: Vec<_> = each.collect();
    each.sort_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
    let together = each.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1));
    together
        .map(|all| Turn { t_ms: all[0].0, switch: all[0].1, sections: all.iter().map(|one| one.2).collect() })
        .collect()
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Move {
    pub t_ms: f64,
    pub switch: String,
    pub to: Position,
    pub cause: Cause,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Darkened {
    pub section: String,
    pub load_kw: f64,
    pub customers: u32,
    /// It had a fault of its own.
    pub faulted: bool,
    /// That fault is gone by the end.
    pub repaired: bool,
    /// Each time that it came back, and the controllers dropped it again.
    pub spells: Vec<Spell>,
    /// When it was live again; none if it stayed dark.
    pub back_ms: Option<f64>,
    /// The switch whose close brought it back.
    pub through: Option<String>,
    /// The controllers' last refusal of it.
    pub reason: Option<Reason>,
    pub detail: Option<String>,
}

impl Darkened {
    pub fn awaits_repair(&self) -> bool {
        self.faulted && !self.repaired
    }
}

/// A time of supply that didn't last.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Spell {
    pub back_ms: f64,
    pub through: Option<String>,
    pub dropped_ms: f64,
    /// The switch that opened.
    pub dropped_by: String,
}
