//! Tells a line that is open inside a section, as by a broken jumper or a manual switch, from failed voltage sensors.
//!
//! The controllers take a section as one piece, so those beyond an open point take their own sensors for failed. That is
//! the safe guess for switching. But a closed switch that reads dead on both sides and carries no current has three
//! sensors that agree, and so has every other switch beyond it.

use super::{Testimony, Witness};
use serde::Serialize;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct OpenPoint {
    /// The section that has voltage in one part and none in another.
    pub section: String,
    /// The switches on its boundary that see voltage.
    pub live_at: Vec<String>,
    /// The closed switch on its boundary that has neither voltage nor current.
    pub dark_at: String,
}

impl OpenPoint {
    /// The one that cuts off a switch's far side. `hear` gives a section's testimony.
    pub fn behind<'a>(dead: &Witness<'a>, hear: &impl Fn(&str) -> Testimony<'a>) -> Option<Self> {
        let (mut ways, mut passed) = (vec![*dead], Vec::new());
        while let Some(way) = ways.pop() {
            if !way.is_dead_throughout() || passed.contains(&way.id) {
                continue;
            }
            passed.push(way.id);
            let section = &way.status.sides[way.side.other()].id;
            let testimony = hear(section);
            match Self::in_section(section, &testimony, way.id) {
                Some(found) => return Some(found),
                None if testimony.live() == Some(true) => {}
                None => ways.extend(testimony.witnesses),
            }
        }
        None
    }

    /// The one in a section that has voltage, or the one that keeps it from a section that has none.
    pub fn of<'a>(section: &str, hear: &impl Fn(&str) -> Testimony<'a>) -> Option<Self> {
        let testimony = hear(section);
        let mut witnesses = testimony.witnesses.iter();
        match testimony.live() {
            Some(true) => witnesses.find_map(|witness| Self::in_section(section, &testimony, witness.id)),
            _ => witnesses.find_map(|witness| Self::behind(witness, hear)),
        }
    }

    fn in_section(section: &str, testimony: &Testimony, dark_at: &str) -> Option<Self> {
        let dead = testimony.witnesses.iter().find(|witness| witness.id == dark_at)?;
        let live = testimony.witnesses.iter().filter(|witness| witness.voltage() == Some(true));
        let live_at: Vec<String> = live.map(|witness| witness.id.to_owned()).collect();
        // Statuses are not taken at one instant, so the contradiction must be one that the controller has seen last.
        let is_open = !live_at.is_empty() && dead.is_dead_throughout() && dead.says().is_contradicted;
        is_open.then(|| Self { section: section.to_owned(), live_at, dark_at: dark_at.to_owned() })
    }

    /// Whether it explains why this witness reads dead on the section that the point was found for.
    pub fn explains(&self, witness: &Witness) -> bool {
        let is_beyond = witness.says().id != self.section || witness.is_dead_throughout();
        is_beyond && witness.says().is_contradicted
    }

    pub fn sentence(&self) -> String {
        let Self { section, live_at, dark_at } = self;
        format!(
            "The line may be open in {section}, between {} and {dark_at}, which is closed and has neither voltage nor \
             current. Look for a broken conductor or an open manual switch. Nothing keeps the line beyond it dark.",
            live_at.join(", ")
        )
    }
}
