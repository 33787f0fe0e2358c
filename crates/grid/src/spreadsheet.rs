//! Keeps users' text as text in CSV files.

/// Where a cell may begin. Some spreadsheets split at semicolons or tabs, and then don't see the quotes round a field.
const BREAKS: [char; 4] = [';', '\t', '\n', '\r'];

/// A leading apostrophe keeps a spreadsheet from reading a cell as a formula.
pub fn spreadsheet_text(text: &str) -> String {
    let mut safe = String::new();
    for cell in text.split_inclusive(BREAKS) {
        let start = cell.trim_start_matches(|letter: char| letter.is_whitespace() || letter == '"');
        if start.starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠']) {
            safe.push('\'');
        }
        safe.push_str(cell);
    }
    safe
}

#[cfg(test)]
mod tests {
    use super::spreadsheet_text;

    #[test]
    fn no_cell_is_a_formula_whichever_separator_splits_the_text() {
        assert_eq!(spreadsheet_text("=1;=2\t @3\n\"+4"), "'=1;'=2\t' @3\n'\"+4");
        assert_eq!(spreadsheet_text("a-1; b=2"), "a-1; b=2");
    }
}
