//! Finds several fields of a JSON value in one pass, and builds no tree.
//!
//! - A value that is not JSON to its last byte has no fields.
//! - Of two members with one name the last counts, as in most parsers.
//! - A field is the text that it was written as, so a number keeps all its digits.

use std::fmt;

use serde::de::{Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;
use smallvec::{SmallVec, smallvec};

use super::JsonPath;

/// The JSON text at each of a reader's paths, if the value has any there.
pub type Found<'a> = SmallVec<[Option<&'a str>; 8]>;

/// Reads a fixed list of paths.
#[derive(Clone, Debug, Default)]
pub struct FieldReader {
    root: Step,
    paths: usize,
}

/// One step of all the paths that begin alike.
#[derive(Clone, Debug, Default)]
struct Step {
    name: String,
    /// The name as a position in an array.
    position: Option<usize>,
    /// The paths that end here.
    ends: Vec<usize>,
    next: Vec<Step>,
}

impl FieldReader {
    pub fn new<'a>(paths: impl IntoIterator<Item = &'a JsonPath>) -> Self {
        let mut reader = Self::default();
        for path in paths {
            let last = path.steps().iter().fold(&mut reader.root, |step, name| step.add(name));
            last.ends.push(reader.paths);
            reader.paths += 1;
        }
        reader
    }

    pub fn is_empty(&self) -> bool {
        self.paths == 0
    }

    /// The fields, in the order of the paths. With no paths, it does not look at the value.
    pub fn read<'a>(&self, value: &'a [u8]) -> Found<'a> {
        let mut found = smallvec![None; self.paths];
        if !self.is_empty() && self.try_read(value, &mut found).is_none() {
            found.fill(None);
        }
        found
    }

    /// A JSON object in which each path finds what it finds in the value, and that has nothing else.
    /// The empty path keeps the whole value.
    pub fn project(&self, value: &[u8]) -> Vec<u8> {
        let mut text = Vec::new();
        if !self.root.write(&self.read(value), &mut text) {
            text.extend(b"{}");
        }
        text
    }

    fn try_read<'a>(&self, value: &'a [u8], found: &mut [Option<&'a str>]) -> Option<()> {
        let text = str::from_utf8(value).ok()?;
        if self.root.ends.is_empty() {
            return self.root.read_within(text, found);
        }
        self.root.read(serde_json::from_str(text).ok()?, found);
        Some(())
    }
}

impl Step {
    fn add(&mut self, name: &str) -> &mut Self {
        let at = self.next.iter().position(|it| it.name == name).unwrap_or_else(|| {
            let position = name.parse().ok().filter(|it: &usize| it.to_string() == name);
            self.next.push(Self { name: name.into(), position, ..Self::default() });
            self.next.len() - 1
        });
        &mut self.next[at]
    }

    fn read<'a>(&self, field: &'a RawValue, found: &mut [Option<&'a str>]) {
        self.ends.iter().for_each(|&path| found[path] = Some(field.get()));
        if !self.next.is_empty() {
            // An earlier member may have had the same name.
            self.forget_within(found);
            if self.read_within(field.get(), found).is_none() {
                self.forget_within(found);
            }
        }
    }

    /// Returns `None` unless the text is an object or an array.
    fn read_within<'a>(&self, text: &'a str, found: &mut [Option<&'a str>]) -> Option<()> {
        let mut parser = serde_json::Deserializer::from_str(text);
        parser.deserialize_any(Members { step: self, found }).ok()?;
        parser.end().ok()
    }

    fn forget_within(&self, found: &mut [Option<&str>]) {
        for step in &self.next {
            step.ends.iter().for_each(|&path| found[path] = None);
            step.forget_within(found);
        }
    }

    /// Writes what was found here or within. Returns false, and writes nothing, if nothing was.
    fn write(&self, found: &[Option<&str>], text: &mut Vec<u8>) -> bool {
        if let Some(&path) = self.ends.first() {
            return found[path].map(|field| text.extend(field.as_bytes())).is_some();
        }
        let start = text.len();
        for step in &self.next {
            let member = text.len();
            text.push(if member == start { b'{' } else { b',' });
            serde_json::to_writer(&mut *text, &step.name).expect("memory has no limit");
            text.push(b':');
            if !step.write(found, text) {
                text.truncate(member);
            }
        }
        text.extend((text.len() > start).then_some(b'}'));
        text.len() > start
    }
}

/// Visits the members of an object or the elements of an array.
struct Members<'r, 'a> {
    step: &'r Step,
    found: &'r mut [Option<&'a str>],
}

impl<'a> Visitor<'a> for Members<'_, 'a> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object or an array")
    }

    fn visit_map<A: MapAccess<'a>>(self, mut members: A) -> Result<(), A::Error> {
        while let Some(name) = members.next_key()? {
            match step_named(&self.step.next, name) {
                Some(step) => step.read(members.next_value()?, self.found),
                None => _ = members.next_value::<IgnoredAny>()?,
            }
        }
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'a>>(self, mut elements: A) -> Result<(), A::Error> {
        let mut position = 0;
        while let Some(element) = elements.next_element()? {
            if let Some(step) = self.step.next.iter().find(|it| it.position == Some(position)) {
                step.read(element, self.found);
            }
            position += 1;
        }
        Ok(())
    }
}

/// The step with a member's name. The name stays JSON until here, because the parser refuses to decode half
/// a surrogate pair, which is valid, and which no path can name.
fn step_named<'r>(steps: &'r [Step], name: &RawValue) -> Option<&'r Step> {
    let (json, decoded) = (name.get(), |json| serde_json::from_str::<String>(json).ok());
    let name = if json.contains('\\') { &decoded(json)? } else { &json[1..json.len() - 1] };
    steps.iter().find(|it| it.name == name)
}
