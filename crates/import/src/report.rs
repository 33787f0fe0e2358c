//! The account of an import: what was found, assumed and left out.

use crate::Place;
use std::fmt;

#[derive(Debug, Default)]
pub struct Report {
    pub totals: Totals,
    pub assumed: Vec<Note>,
    pub left_out: Vec<Note>,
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

    pub(crate) fn generation(&mut self, kw_each: &[f64]) {
        let (units, kw) = (kw_each.len(), kw_each.iter().sum::<f64>());
        if units > 0 {
            self.assume(&format!("Generation and storage are off: {units} in all, {kw:.1} kW."));
        }
    }

    pub(crate) fn shunts(&mut self, count: usize) {
        if count > 0 {
            self.assume(&format!("Capacitors and other shunts are off: {count} in all."));
        }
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
