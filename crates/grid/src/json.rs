//! Reads users' JSON files, with errors that name the file, the place and the cause.
//!
//! Put `#[serde(deny_unknown_fields)]` on a type, and a misspelt field's error names the nearest known one.

use crate::InputError;
use serde::de::DeserializeOwned;
use serde_json::error::Category;
use std::fs::File;
use std::io::Read;
use std::path::Path;

/// About five times the file of a utility with 1,200,000 controllers.
pub const MAX_FILE_BYTES: u64 = 1 << 30;

pub fn read<T: DeserializeOwned>(path: &Path) -> Result<T, InputError> {
    parse(&read_text(path)?).map_err(|error| error.in_file(path))
}

/// Reads UTF-8, or UTF-16 that starts with a byte-order mark.
pub fn read_text(path: &Path) -> Result<String, InputError> {
    let fail = |place: String, cause: String| InputError::new(place, cause).in_file(path);
    let unreadable = |error: std::io::Error| fail(String::new(), format!("can't be read: {error}"));
    let too_large = || fail(String::new(), format!("is larger than the limit of {MAX_FILE_BYTES} bytes"));
    let file = File::open(path).map_err(unreadable)?;
    if file.metadata().map_err(unreadable)?.len() > MAX_FILE_BYTES {
        return Err(too_large());
    }
    let mut bytes = Vec::new();
    // A pipe has no length to check beforehand.
    if file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes).map_err(unreadable)? as u64 > MAX_FILE_BYTES {
        return Err(too_large());
    }
    let (text, encoding, malformed) = encoding_rs::UTF_8.decode(&bytes);
    if malformed {
        let line = 1 + text.lines().take_while(|line| !line.contains(char::REPLACEMENT_CHARACTER)).count();
        let cause = format!("is not {} text; save the file as UTF-8", encoding.name());
        return Err(fail(format!("line {line}"), cause));
    }
    Ok(text.into_owned())
}

pub fn parse<T: DeserializeOwned>(text: &str) -> Result<T, InputError> {
    let text = text.trim_start_matches('\u{feff}');
    if text.trim().is_empty() {
        return Err(InputError::new("", "is empty"));
    }
    serde_json::from_str(text).map_err(|error| {
        // Tracking the path is slow, so only a file that has already failed pays for it.
        let tracked = serde_path_to_error::deserialize::<_, T>(&mut serde_json::Deserializer::from_str(text));
        let path = tracked.err().map(|tracked| tracked.path().to_string()).unwrap_or_default();
        explain(&error, &path)
    })
}

/// The known name that is most like `unknown`.
pub fn nearest<'a>(unknown: &str, known: impl IntoIterator<Item = &'a str>) -> Option<&'a str> {
    let unknown: String = unknown.to_lowercase().chars().take(64).collect();
    let likeness = |name: &str| strsim::jaro_winkler(&unknown, &name.to_lowercase());
    known.into_iter().map(|name| (likeness(name), name)).max_by(|a, b| a.0.total_cmp(&b.0)).map(|best| best.1)
}

/// Rewords one of serde's messages, so that an unknown field or value names the nearest known one.
fn with_suggestion(message: &str) -> String {
    let suggest = |prefix: &str, noun: &str| {
        let (unknown, expected) = message.strip_prefix(prefix)?.rsplit_once("`, expected ")?;
        let known: Vec<&str> = expected.split('`').skip(1).step_by(2).collect();
        let nearest = nearest(unknown, known.iter().copied())?;
        let (unknown, known) = (unknown.escape_debug(), known.join(", "));
        Some(format!("unknown {noun} `{unknown}`; the nearest known one is `{nearest}` (known: {known})"))
    };
    suggest("unknown field `", "field")
        .or_else(|| suggest("unknown variant `", "value"))
        .unwrap_or_else(|| message.to_owned())
}

fn explain(error: &serde_json::Error, path: &str) -> InputError {
    let (line, column) = (error.line(), error.column());
    let full = error.to_string();
    let message = full.strip_suffix(&format!(" at line {line} column {column}")).unwrap_or(&full);
    let at = format!("line {line}, column {column}");
    match error.classify() {
        Category::Data => {
            let path = path.escape_debug().to_string();
            let place = match (line, path.as_str()) {
                (0, _) => path,
                (_, "" | ".") => at,
                _ => format!("{at} ({path})"),
            };
            InputError::new(place, with_suggestion(&in_plain_words(message)))
        }
        Category::Eof => InputError::new(at, format!("the file is cut short: {message}")),
        Category::Syntax | Category::Io => InputError::new(at, format!("not valid JSON: {message}")),
    }
}

fn in_plain_words(message: &str) -> String {
    const RUST_TYPES: [(&str, &str); 4] = [
        ("expected f64", "expected a number"),
        ("expected i32", "expected a whole number"),
        ("expected u32", "expected a whole number, 0 or more"),
        ("expected u64", "expected a whole number, 0 or more"),
    ];
    let reworded =
        RUST_TYPES.iter().find_map(|(rust, plain)| Some(message.strip_suffix(rust)?.to_owned() + plain));
    reworded.unwrap_or_else(|| message.to_owned())
}
