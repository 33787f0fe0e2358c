//! The encoding of files that hold secrets: the controllers' folders and the operator's roster.

use crate::{InFile, file_error};
use larkspur_grid::{InputError, json};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::path::Path;

pub const FORMAT: u32 = 1;
/// For each file of a controller's folder. The largest domain's slice is a fraction of it.
pub const MAX_FOLDER_FILE_MIB: u64 = 64;

pub fn read_limited(path: &Path) -> Result<Vec<u8>, InputError> {
    json::read_bytes(path, MAX_FOLDER_FILE_MIB)
}

/// Reads a JSON object that has a `format`, which is checked before any other field.
pub fn read_json<T: DeserializeOwned>(path: &Path, most_mib: u64) -> Result<T, InputError> {
    parse_versioned(&json::read_bytes(path, most_mib)?, path)
}

pub(crate) fn parse_versioned<T: DeserializeOwned>(bytes: &[u8], path: &Path) -> Result<T, InputError> {
    #[derive(Deserialize)]
    struct Versioned {
        format: u32,
    }
    let text = str::from_utf8(bytes).in_file(path)?;
    let Versioned { format } = parse_json(text).in_file(path)?;
    if format != FORMAT {
        return Err(file_error(
            path,
            format!("it is in format {format}, and this program reads format {FORMAT}"),
        ));
    }
    parse_json(text).in_file(path)
}

/// The parser's own messages quote what they stumble on, which here may be a secret.
fn parse_json<T: DeserializeOwned>(text: &str) -> Result<T, String> {
    json::parse(text).map_err(|cause| {
        let message = cause.to_string();
        let words = message.split_inclusive(|letter: char| !letter.is_ascii_hexdigit());
        words.map(|word| if word.len() > 12 { "..." } else { word }).collect()
    })
}

pub fn to_json(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = serde_json::to_vec_pretty(value).expect("plain data always encodes");
    bytes.push(b'\n');
    bytes
}

pub mod hex_secret {
    use larkspur_mesh::Secret;
    use serde::de::Error;
    use serde::{Deserializer, Serializer};

    pub fn serialize<S: Serializer>(secret: &Secret, serializer: S) -> Result<S::Ok, S::Error> {
        hex::serialize(secret.0, serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Secret, D::Error> {
        hex::deserialize(deserializer)
            .map(Secret)
            .map_err(|_| D::Error::custom("a secret is 64 hexadecimal digits"))
    }
}
