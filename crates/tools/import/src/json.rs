//! Reads JSON objects, one after another or in an array.

use std::borrow::Cow;
use std::fmt;

use bytes::Bytes;
use kore_wire::json::data::JsonBytes;
use serde::de::{Error, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use crate::columns::Record;
use crate::text::{Place, Text};
use crate::{BadLine, Cause, Sink};

/// An object's fields as they were written, so that no number is rounded.
struct Fields<'a>(Vec<(FieldName<'a>, &'a RawValue)>);

#[derive(Deserialize)]
struct FieldName<'a>(#[serde(borrow)] Cow<'a, str>);

struct Object<'a> {
    text: &'a str,
    fields: Fields<'a>,
}

/// Passes on an array's elements as they are read.
struct Elements<F>(F);

pub(crate) fn read_objects(text: &mut Text, sink: Sink) -> Result<(), BadLine> {
    let place = text.place.clone();
    for object in serde_json::Deserializer::from_reader(text).into_iter::<Box<RawValue>>() {
        pass_on(&object.map_err(|why| place.bad(cause(&why)))?, &place, sink)?;
    }
    Ok(())
}

pub(crate) fn read_array(text: &mut Text, sink: Sink) -> Result<(), BadLine> {
    let (place, mut outcome) = (text.place.clone(), Ok(()));
    let mut parser = serde_json::Deserializer::from_reader(text);
    let parsed = parser.deserialize_seq(Elements(|object: &RawValue| {
        outcome = pass_on(object, &place, sink);
        outcome.is_ok()
    }));
    outcome?;
    parsed.and_then(|()| parser.end()).map_err(|why| place.bad(cause(&why)))
}

fn pass_on(object: &RawValue, place: &Place, sink: Sink) -> Result<(), BadLine> {
    let (text, line) = (object.get(), place.end_record(object.get().as_bytes()));
    let fields = serde_json::from_str(text).map_err(|why| cause(&why));
    fields
        .and_then(|fields| sink(&Object { text, fields }))
        .map_err(|cause| BadLine { line, cause })
}

/// The parser's words, without its own count of lines.
fn cause(error: &serde_json::Error) -> Cause {
    let place = format!(" at line {} column {}", error.line(), error.column());
    let kind = if error.is_syntax() { "it is not valid JSON: " } else { "" };
    format!("{kind}{:.200}", error.to_string().trim_end_matches(&place)).into()
}

impl Record for Object<'_> {
    fn names(&self) -> Vec<&str> {
        self.fields.0.iter().map(|(name, _)| &*name.0).collect()
    }

    /// A string and `{"base64": ...}` give their bytes. Anything else is kept as JSON.
    fn field(&self, index: usize) -> Result<Option<Bytes>, Cause> {
        let text = self.fields.0[index].1.get();
        let is_base64 = |it: Fields| matches!(&it.0[..], [(name, _)] if name.0 == "base64");
        if text.starts_with('"')
            || text.starts_with('{') && serde_json::from_str(text).is_ok_and(is_base64)
        {
            return Ok(Some(serde_json::from_str::<JsonBytes>(text).map_err(|why| cause(&why))?.0));
        }
        Ok((text != "null").then(|| compact(text).into()))
    }

    fn to_json(&self) -> Result<Vec<u8>, Cause> {
        Ok(compact(self.text))
    }
}

/// Takes the white space out of valid JSON. Parsing it into values would round long numbers.
fn compact(json: &str) -> Vec<u8> {
    let (mut bytes, mut is_quoted, mut is_escaped) = (Vec::from(json), false, false);
    bytes.retain(|&byte| {
        is_quoted ^= byte == b'"' && !is_escaped;
        is_escaped = byte == b'\\' && !is_escaped;
        is_quoted || !byte.is_ascii_whitespace()
    });
    bytes
}

impl<'de> Deserialize<'de> for Fields<'de> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_map(Self(Vec::new()))
    }
}

impl<'de> Visitor<'de> for Fields<'de> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(field) = map.next_entry()? {
            self.0.push(field);
        }
        Ok(self)
    }
}

impl<'de, F: FnMut(&RawValue) -> bool> Visitor<'de> for Elements<F> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut array: A) -> Result<(), A::Error> {
        while let Some(element) = array.next_element::<Box<RawValue>>()? {
            if !self.0(&element) {
                return Err(A::Error::custom("an element was refused"));
            }
        }
        Ok(())
    }
}
