//! A CSV table as a spreadsheet saves it: with titles above its header, more columns, and the locale's separator.

use csv::{ReaderBuilder, StringRecord};
use larkspur_grid::InputError;

/// How many rows of titles may stand above the header.
const MAX_TITLE_ROWS: usize = 20;

pub struct Table<const N: usize> {
    pub separator: u8,
    /// The titles, and last the header.
    pub heading: Vec<StringRecord>,
    /// Where the header has each of the columns that were asked for.
    pub columns: [usize; N],
    /// Those that aren't blank, each with the line on which it begins.
    pub rows: Vec<(u64, StringRecord)>,
}

impl<const N: usize> Table<N> {
    /// The header shows which separator is in use.
    pub fn parse(text: &str, names: [&str; N]) -> Result<Self, InputError> {
        // The reader counts only line feeds, and a Windows line's too late.
        let text = text.replace("\r\n", "\n").replace('\r', "\n");
        for &separator in b",;\t" {
            let mut builder = ReaderBuilder::new();
            builder.delimiter(separator).has_headers(false).flexible(true);
            let mut records = builder.from_reader(text.as_bytes()).into_records();
            let mut heading = Vec::new();
            while let Some(Ok(row)) = records.next()
                && heading.len() <= MAX_TITLE_ROWS
            {
                let columns = columns_of(&row, names);
                heading.push(row);
                if let Some(columns) = columns {
                    let rows: csv::Result<Vec<StringRecord>> = records.collect();
                    let mut rows = rows.map_err(|cause| InputError::new("", cause.to_string()))?;
                    rows.retain(|row| row.iter().any(|cell| !cell.trim().is_empty()));
                    let rows = rows.into_iter().map(|row| (line_of(&row, &text), row)).collect();
                    return Ok(Self { separator, heading, columns, rows });
                }
            }
        }
        let (last, others) = names.split_last().expect("a table has a column");
        let columns = format!("`{}` and `{last}`", others.join("`, `"));
        let cause =
            format!("has no header with the columns {columns}, separated by commas, semicolons or tabs");
        Err(InputError::new("", cause))
    }
}

fn columns_of<const N: usize>(header: &StringRecord, names: [&str; N]) -> Option<[usize; N]> {
    let column = |name: &str| header.iter().position(|cell| cell.trim().eq_ignore_ascii_case(name));
    names.into_iter().map(column).collect::<Option<Vec<usize>>>()?.try_into().ok()
}

/// The reader places a row before the empty lines that it skipped.
fn line_of(row: &StringRecord, text: &str) -> u64 {
    let place = row.position().expect("a row that was read has a position");
    let skipped = text.as_bytes()[place.byte() as usize..].iter().take_while(|&&byte| byte == b'\n');
    place.line() + skipped.count() as u64
}
