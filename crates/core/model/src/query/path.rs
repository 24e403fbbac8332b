//! The path of a field in a JSON value.

use std::str::FromStr;

use super::malformed;
use crate::{Invalid, limits};

/// A JSON Pointer of RFC 6901, such as `/items/0/price`. The empty one is the whole value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JsonPath(Vec<String>);

impl JsonPath {
    /// The names of members, or the positions in arrays, from the outside in.
    pub fn steps(&self) -> &[String] {
        &self.0
    }
}

impl FromStr for JsonPath {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        limits::at_most("a path's size in bytes", text.len(), limits::PATH_BYTES)?;
        let bad = |why| Err(malformed(format!("`{text}` is not a JSON Pointer: {why}")));
        if !text.is_empty() && !text.starts_with('/') {
            return bad("it must begin with a slash, as `/card/country` does");
        }
        if !text.split('~').skip(1).all(|rest| rest.starts_with(['0', '1'])) {
            return bad("write `~0` for a `~` in a name, and `~1` for a `/`");
        }
        let steps = text.split('/').skip(1).map(|it| it.replace("~1", "/").replace("~0", "~"));
        let steps = Vec::from_iter(steps);
        limits::at_most("a path's number of steps", steps.len(), limits::PATH_STEPS)?;
        Ok(Self(steps))
    }
}
