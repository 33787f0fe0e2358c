//! Pieces of the reports' text.

use larkspur_grid::Position;
use larkspur_mesh::Entry;
use std::fmt::{self, Formatter};

/// Users' text, with nothing left in it that a terminal would obey.
pub fn plain(text: &str) -> String {
    let shown =
        |letter: char| if letter.is_control() { letter.escape_default().to_string() } else { letter.into() };
    text.chars().map(shown).collect()
}

pub fn list(ids: &[String]) -> String {
    plain(&ids.join(", "))
}

pub fn position(position: Option<Position>) -> &'static str {
    match position {
        Some(Position::Open) => "open",
        Some(Position::Closed) => "closed",
        None => "unknown",
    }
}

pub fn entry(entry: Option<Entry>) -> String {
    let name = position(entry.map(|entry| entry.position));
    entry.map_or(name.to_owned(), |entry| format!("{name}, version {}", entry.version))
}

pub fn table<const N: usize>(
    f: &mut Formatter<'_>,
    rows: impl IntoIterator<Item = [String; N]>,
) -> fmt::Result {
    let rows: Vec<[String; N]> = rows.into_iter().map(|row| row.map(|cell| plain(&cell))).collect();
    let width =
        |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0).min(200);
    let widths: [usize; N] = std::array::from_fn(width);
    rows.iter().try_for_each(|row| {
        let line: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        writeln!(f, "{}", line.trim_end())
    })
}
