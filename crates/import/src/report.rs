//! The account of an import: what was found, assumed and left out.

use crate::Place;
use std::collections::BTreeMap;
use std::fmt;

#[derive(Debug, Default)]
pub struct Report {
    pub totals: Totals,
    pub assumed: Vec<Note>,
    pub left_out: Vec<Note>,
    /// For each property that no reader knows, the first object that has it, and how many do.
    unread: BTreeMap<String, (String, Place, usize)>,
}

/// The model's load is the sum of the four parts that follow it.
#[derive(Debug, Default)]
pub struct Totals {
    pub sources: usize,
    pub feeders: usize,
    pub sections: usize,
    pub switches: usize,
    pub ties: usize,
    pub model_kw: f64,
    pub sections_kw: f64,
    pub substation_kw: f64,
    pub unfed_kw: f64,
    pub negative_kw: f64,
    /// What transformers and secondaries lose. The sections' loads hold it besides `sections_kw`.
    pub added_losses_kw: f64,
    /// What brings each section that has kvar up to 1 W. The sections' loads hold this too.
    pub added_tokens_kw: f64,
    pub losses_kw: f64,
    pub lowest_voltage_pu: f64,
}

/// A statement, with each thing in the model that it is about.
#[derive(Debug)]
pub struct Note {
    pub text: String,
    pub items: Vec<String>,
}

impl Note {
    pub(crate) fn about(&mut self, place: &Place, what: impl fmt::Display) {
        self.items.push(format!("{what} ({place})"));
    }
}

impl Report {
    pub(crate) fn assume(&mut self, text: &str) -> &mut Note {
        note(&mut self.assumed, text)
    }

    pub(crate) fn leave_out(&mut self, text: &str) -> &mut Note {
        note(&mut self.left_out, text)
    }

    /// A property, of an object in use, that is neither read nor known not to matter.
    pub(crate) fn not_read(&mut self, place: &Place, property: String, object: &str) {
        self.unread.entry(property).or_insert_with(|| (object.into(), place.clone(), 0)).2 += 1;
    }

    pub(crate) fn list_unread(&mut self) {
        for (property, (object, place, count)) in std::mem::take(&mut self.unread) {
            let others = if count > 1 { format!(" and {} more", count - 1) } else { String::new() };
            self.leave_out("Data that was not read, and that may matter:")
                .about(&place, format_args!("{property} of {object}{others}"));
        }
    }

    pub(crate) fn unknown_equipment(&mut self, place: &Place, what: impl fmt::Display) {
        self.leave_out("Equipment of a kind that can't be imported:").about(place, what);
    }

    pub(crate) fn dead_supply(&mut self, place: &Place, id: &str) {
        self.leave_out("Supplies that are out of service:").about(place, id);
    }

    pub(crate) fn no_impedance(&mut self, place: &Place, id: &str) {
        self.assume("These have no impedance, since the model gives none that can be put in ohms:")
            .about(place, id);
    }

    pub(crate) fn shared_winding(&mut self, place: &Place, id: &str, kva: f64) {
        self.assume("These transformers have three windings. In a substation their outputs share the first winding's rating. Along a feeder each has its own:")
            .about(place, format_args!("{id}: {kva:.0} kVA together"));
    }

    pub(crate) fn raised(&mut self, place: &Place, id: &str, saved_kw: f64, most_kw: f64) {
        if most_kw > saved_kw + 0.05 {
            self.assume("These loads have the most that their shapes, profiles or limits let them draw:")
                .about(place, format_args!("{id}: {most_kw:.1} kW, and not {saved_kw:.1}"));
        }
    }

    pub(crate) fn idle_store(&mut self, place: &Place, id: &str) {
        self.assume(
            "Nothing in the model charges these stores, so they are idle. Set each that can to charge:",
        )
        .about(place, id);
    }

    /// Pumps and motors are often modelled as generators with a negative output.
    pub(crate) fn taken_as_load(&mut self, place: &Place, id: &str) {
        self.assume("These can draw power and hold no voltage, so they are loads:").about(place, id);
    }

    pub(crate) fn free_kvar(&mut self, place: &Place, id: &str) {
        self.assume("These hold a voltage or are dispatched, so their kvar can reach their limits, or a power factor of 0.8 if they have none:")
            .about(place, id);
    }

    pub(crate) fn capacitors(&mut self, count: usize) {
        if count > 0 {
            self.assume(&format!(
                "Capacitors hold no voltage up, but ratings allow for their current: {count} in all."
            ));
        }
    }

    pub(crate) fn neutral(&mut self, place: &Place, id: &str) {
        self.leave_out("Conductors that carry no phase:").about(place, id);
    }

    pub(crate) fn open_poles(&mut self, place: &Place, id: &str) {
        self.assume("These have some poles open, and carry only their other phases:").about(place, id);
    }

    pub(crate) fn out_of_service(&mut self, place: &Place, load: &str, kw: f64) {
        self.leave_out("Loads that are out of service:").about(place, format_args!("{load}: {kw:.1} kW"));
    }

    pub(crate) fn not_in_normal_state(&mut self, place: &Place, id: &str, normally_closed: bool) {
        let states = if normally_closed { "normally closed, open" } else { "normally open, closed" };
        self.assume("The grid holds the normal state, which differs from the present state of:")
            .about(place, format_args!("{id}: {states} at present"));
    }
}

fn note<'a>(notes: &'a mut Vec<Note>, text: &str) -> &'a mut Note {
    let index = notes.iter().position(|note| note.text == text).unwrap_or_else(|| {
        notes.push(Note { text: text.into(), items: vec![] });
        notes.len() - 1
    });
    &mut notes[index]
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let totals = &self.totals;
        let Totals { sources, feeders, sections, switches, ties, .. } = totals;
        writeln!(
            f,
            "Found: sources {sources}, feeders {feeders}, sections {sections}, switches {switches}, ties {ties}"
        )?;
        writeln!(f, "Load in the model: {:.1} kW", totals.model_kw)?;
        writeln!(f, "  in sections: {:.1} kW", totals.sections_kw)?;
        let apart = [
            ("on or above a substation bus", totals.substation_kw),
            ("fed by nothing", totals.unfed_kw),
            ("negative", totals.negative_kw),
        ];
        for (part, kw) in apart.into_iter().filter(|&(_, kw)| kw != 0.0) {
            writeln!(f, "  {part}: {kw:.1} kW")?;
        }
        if totals.added_losses_kw >= 0.05 {
            writeln!(
                f,
                "Added to sections, for what transformers and secondaries lose: {:.1} kW",
                totals.added_losses_kw
            )?;
        }
        writeln!(
            f,
            "Normal layout: {:.2} kW of losses, lowest voltage {:.5} p.u.",
            totals.losses_kw, totals.lowest_voltage_pu
        )?;
        for (heading, notes) in [("Assumed", &self.assumed), ("Left out", &self.left_out)] {
            if !notes.is_empty() {
                writeln!(f, "\n{heading}:")?;
            }
            for note in notes {
                writeln!(f, "- {}", printable(&note.text))?;
                note.items.iter().try_for_each(|item| writeln!(f, "    {}", printable(item)))?;
            }
        }
        Ok(())
    }
}

/// Keeps a name in a model from steering the terminal.
fn printable(text: &str) -> String {
    text.replace(char::is_control, "\u{fffd}")
}
