//! Keys, values and events on their way in from a person or a file, and out again.
//!
//! - Any bytes survive the trip through JSON: UTF-8 is a string, the rest is `{"base64": "…"}`.
//! - Stored data is not trusted. Nothing in it that could command a terminal is printed raw.

use std::ffi::OsString;
use std::fmt::{self, Write};
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use kore_model::limits;
use serde::{Deserialize, Serialize};

use crate::failure::Failure;

/// The largest batch, with every byte spelt as a JSON escape, and room to spare.
const INPUT_BYTES_MAX: usize = 8 * limits::BATCH_BYTES;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Json", try_from = "Json")]
pub struct Data(pub Bytes);

#[derive(Serialize, Deserialize)]
#[serde(untagged, deny_unknown_fields, expecting = r#"expected a string or {"base64": "..."}"#)]
enum Json {
    Text(String),
    Binary { base64: String },
}

/// A value from the command line, or from a file.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Value {
    /// Taken byte for byte
    #[arg(allow_negative_numbers = true)]
    value: Option<Data>,
    /// Take the value from this file, or from stdin if it is `-`
    #[arg(long, short, value_name = "FILE")]
    file: Option<PathBuf>,
}

impl Value {
    pub fn read(self) -> Result<Data, Failure> {
        self.file.map_or(Ok(self.value.unwrap_or_default()), |path| read_input(&path))
    }
}

impl From<Data> for Json {
    fn from(Data(bytes): Data) -> Self {
        match str::from_utf8(&bytes) {
            Ok(text) => Self::Text(text.into()),
            Err(_) => Self::Binary { base64: BASE64_STANDARD.encode(bytes) },
        }
    }
}

impl TryFrom<Json> for Data {
    type Error = base64::DecodeError;

    fn try_from(json: Json) -> Result<Self, Self::Error> {
        Ok(Self(match json {
            Json::Text(text) => text.into(),
            Json::Binary { base64 } => BASE64_STANDARD.decode(base64)?.into(),
        }))
    }
}

impl From<OsString> for Data {
    fn from(argument: OsString) -> Self {
        Self(argument.into_encoded_bytes().into())
    }
}

impl From<Data> for Bytes {
    fn from(data: Data) -> Self {
        data.0
    }
}

/// One line of text, with backslash escapes, from which the bytes can be told exactly.
impl fmt::Display for Data {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for chunk in self.0.utf8_chunks() {
            for c in chunk.valid().chars() {
                if c == '\\' || is_hazard(c) {
                    c.escape_default().fmt(f)?;
                } else {
                    f.write_char(c)?;
                }
            }
            chunk.invalid().escape_ascii().fmt(f)?;
        }
        Ok(())
    }
}

/// The contents of a file, or of stdin if the path is `-`.
pub fn read_input(path: &Path) -> Result<Data, Failure> {
    let read = || {
        let source: Box<dyn Read> = if path == Path::new("-") {
            Box::new(io::stdin())
        } else {
            Box::new(File::open(path)?)
        };
        let mut bytes = Vec::new();
        if source.take(INPUT_BYTES_MAX as u64 + 1).read_to_end(&mut bytes)? > INPUT_BYTES_MAX {
            return Err(io::Error::other("it is far larger than any batch may be"));
        }
        Ok(Data(bytes.into()))
    };
    read().map_err(|why| Failure::usage(format!("cannot read `{}`: {why}", path.display())))
}

/// Whether a terminal would obey the character instead of showing it. Besides the control
/// characters there are those that break a line, or reorder the text around them.
pub fn is_hazard(c: char) -> bool {
    c.is_control()
        || matches!(c, '\u{61c}' | '\u{200e}' | '\u{200f}')
        || matches!(c, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_shows_hostile_bytes_as_escapes() {
        let hostile = Data(Bytes::from_static(b"caf\xc3\xa9 \x1b[2J\r\n\\ \xc2\x9b \xff"));
        assert_eq!(hostile.to_string(), r"café \u{1b}[2J\r\n\\ \u{9b} \xff");
    }

    #[test]
    fn any_bytes_survive_json() {
        for (bytes, json) in [(&b"paid"[..], r#""paid""#), (b"\xff\0", r#"{"base64":"/wA="}"#)] {
            let data = Data(Bytes::from_static(bytes));
            assert_eq!(serde_json::to_string(&data).unwrap(), json);
            assert_eq!(serde_json::from_str::<Data>(json).unwrap(), data);
        }
    }
}
