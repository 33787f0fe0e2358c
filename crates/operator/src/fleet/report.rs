//! All that is wrong with a fleet now.

use super::{Condition, Kind, Picture};
use crate::inquiry::text;
use larkspur_grid::Grid;
use serde::Serialize;
use std::fmt;

#[derive(Clone, Debug, Serialize)]
pub struct FleetReport {
    pub controllers: usize,
    pub answered: usize,
    pub feeders: usize,
    pub ready_to_heal: usize,
    /// Of the sections that are known to be dark.
    pub dark: Total,
    /// Of those that may be dark or live.
    pub unknown: Total,
    pub conditions: Vec<Condition>,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Total {
    pub sections: usize,
    pub kw: f64,
    pub customers: u64,
}

impl FleetReport {
    pub fn new(grid: &Grid, picture: &Picture) -> Self {
        let mut conditions = Vec::from_iter(picture.all().cloned());
        conditions.sort_by_key(|it| (it.kind, it.subject));
        let all = |kind| conditions.iter().filter(move |it| it.kind == kind && it.known);
        let total = |kind| {
            all(kind).filter_map(|it| it.load.as_ref()).fold(Total::default(), |sum, load| Total {
                sections: sum.sections + 1,
                kw: sum.kw + load.kw,
                customers: sum.customers + u64::from(load.customers),
            })
        };
        let (controllers, feeders) = (grid.switches().len(), grid.feeders().len());
        Self {
            controllers,
            answered: controllers - all(Kind::Silent).count(),
            feeders,
            ready_to_heal: feeders - all(Kind::NotReady).count(),
            dark: total(Kind::Dark),
            unknown: total(Kind::Unknown),
            conditions,
        }
    }
}

impl fmt::Display for Total {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let plural = |count: u64| if count == 1 { "" } else { "s" };
        let Self { sections, kw, customers } = *self;
        write!(f, "{sections} section{}, {kw:.0} kW", plural(sections as u64))?;
        // A grid that gives no counts has 0 for every section.
        if customers > 0 {
            write!(f, ", {customers} customer{}", plural(customers))?;
        }
        Ok(())
    }
}

impl fmt::Display for FleetReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Controllers that answer: {} of {}", self.answered, self.controllers)?;
        writeln!(f, "Feeders ready to heal:   {} of {}", self.ready_to_heal, self.feeders)?;
        writeln!(f, "Known to be dark:        {}", self.dark)?;
        if self.unknown.sections > 0 {
            writeln!(f, "In an unknown state:     {}", self.unknown)?;
        }
        for group in self.conditions.chunk_by(|one, other| one.kind == other.kind) {
            let alarm = if group[0].alarm { "ALARM: " } else { "" };
            writeln!(f, "\n{alarm}{} ({})", group[0].kind.title(), group.len())?;
            let load = |it: &Condition| it.load.as_ref().map(ToString::to_string).unwrap_or_default();
            text::table(f, group.iter().map(|it| [format!("  {}", it.id), load(it), it.sentence()]))?;
        }
        Ok(())
    }
}
