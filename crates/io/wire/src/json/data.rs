//! Keys and values in JSON and on a terminal.
//!
//! - Any bytes survive a round trip through JSON: UTF-8 is a string, and anything else is
//!   `{"base64": "…"}`.
//! - Stored data is not trusted. No character that could control a terminal is printed unescaped.

use std::ffi::OsString;
use std::fmt::{self, Write};

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use serde::de::value::MapAccessDeserializer;
use serde::de::{Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Bytes that can be read from JSON or from a command line, and written as JSON or as text.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct JsonBytes(pub Bytes);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Binary {
    base64: String,
}

impl Serialize for JsonBytes {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match str::from_utf8(&self.0) {
            Ok(text) => to.serialize_str(text),
            Err(_) => Binary { base64: BASE64_STANDARD.encode(&self.0) }.serialize(to),
        }
    }
}

/// An untagged enum would first copy any value whole, at forty times its size.
impl<'de> Deserialize<'de> for JsonBytes {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_any(BytesVisitor)
    }
}

struct BytesVisitor;

impl<'de> Visitor<'de> for BytesVisitor {
    type Value = JsonBytes;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(r#"a string or {"base64": "..."}"#)
    }

    fn visit_str<E>(self, text: &str) -> Result<JsonBytes, E> {
        Ok(JsonBytes(Bytes::copy_from_slice(text.as_bytes())))
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<JsonBytes, A::Error> {
        let Binary { base64 } = Binary::deserialize(MapAccessDeserializer::new(map))?;
        Ok(JsonBytes(BASE64_STANDARD.decode(base64).map_err(A::Error::custom)?.into()))
    }
}

impl From<OsString> for JsonBytes {
    fn from(argument: OsString) -> Self {
        Self(argument.into_encoded_bytes().into())
    }
}

impl From<JsonBytes> for Bytes {
    fn from(data: JsonBytes) -> Self {
        data.0
    }
}

/// Writes one line of text with backslash escapes, from which the exact bytes can be recovered.
impl fmt::Display for JsonBytes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let is_shown = |all, byte: &u8| all & matches!(byte, b' '..=b'~') & (*byte != b'\\');
        if self.0.iter().fold(true, is_shown)
            && let Ok(text) = str::from_utf8(&self.0)
        {
            return f.write_str(text);
        }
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

/// Whether a terminal would act on the character and not just show it. Besides the control
/// characters, these include those that break a line or reorder the text around them.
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
        let hostile = JsonBytes(Bytes::from_static(b"caf\xc3\xa9 \x1b[2J\r\n\\ \xc2\x9b \xff"));
        assert_eq!(hostile.to_string(), r"café \u{1b}[2J\r\n\\ \u{9b} \xff");
    }

    #[test]
    fn any_bytes_survive_json() {
        for (bytes, json) in [(&b"paid"[..], r#""paid""#), (b"\xff\0", r#"{"base64":"/wA="}"#)] {
            let data = JsonBytes(Bytes::from_static(bytes));
            assert_eq!(serde_json::to_string(&data).unwrap(), json);
            assert_eq!(serde_json::from_str::<JsonBytes>(json).unwrap(), data);
        }
    }
}
