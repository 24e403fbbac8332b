//! Comparisons of fields with literals, joined by "and".
//!
//! A comparison is unknown if the value has no scalar at its path, or if it asks for the order of two
//! types. A filter with an unknown comparison does not hold, even if that one is `!=`.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use smallvec::SmallVec;

use super::{JsonPath, malformed, scalar};
use crate::{Invalid, limits};

/// How a field must compare with a literal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

/// One comparison of a filter. As text it is `/amount >= 100` or `/status = "paid"`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Predicate {
    /// A JSON Pointer.
    pub path: String,
    pub comparison: Comparison,
    /// The JSON text of a string, a number, `true`, `false` or `null`.
    pub value: String,
}

/// A [`Predicate`] that has been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FieldTest {
    pub path: JsonPath,
    pub comparison: Comparison,
    /// The literal, from [`scalar::encode`].
    pub scalar: Vec<u8>,
}

/// The tests that must all hold.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Filter(Vec<FieldTest>);

impl Comparison {
    /// Each comes before any whose symbol begins its own.
    pub const ALL: [Self; 6] = [
        Self::NotEqual,
        Self::LessOrEqual,
        Self::GreaterOrEqual,
        Self::Equal,
        Self::Less,
        Self::Greater,
    ];

    pub fn symbol(self) -> &'static str {
        match self {
            Self::Equal => "=",
            Self::NotEqual => "!=",
            Self::Less => "<",
            Self::LessOrEqual => "<=",
            Self::Greater => ">",
            Self::GreaterOrEqual => ">=",
        }
    }
}

impl Predicate {
    /// Compares the field at `path` with a string, a number, a `bool`, or `()` for null.
    pub fn new(
        path: impl Into<String>,
        comparison: Comparison,
        value: impl Into<serde_json::Value>,
    ) -> Self {
        Self { path: path.into(), comparison, value: value.into().to_string() }
    }

    /// Reads one or more, joined by `and`. A path ends at the first symbol of a comparison.
    pub fn parse_all(mut text: &str) -> Result<Vec<Self>, Invalid> {
        let mut all = Vec::new();
        loop {
            let split = |(at, _)| {
                let (path, rest) = text.split_at(at);
                let after = |it: Comparison| Some((path, it, rest.strip_prefix(it.symbol())?));
                Comparison::ALL.into_iter().find_map(after)
            };
            let (path, comparison, rest) = text.char_indices().find_map(split).ok_or_else(|| {
                malformed(format!(
                    "`{text:.100}` is not a path, one of = != < <= > >=, and a value, as in `/amount >= 100`"
                ))
            })?;
            // Otherwise a condition with no symbol, such as `/a is null`, would begin the next one's path.
            if path.split_whitespace().skip(1).any(|word| word.starts_with('/')) {
                return Err(malformed(format!(
                    "`{:.100}` has several paths: each condition needs one of = != < <= > >=, and \
                     only `and` joins two",
                    path.trim()
                )));
            }
            let mut values = serde_json::Deserializer::from_str(rest).into_iter::<&RawValue>();
            let first = values.next().and_then(Result::ok);
            let next =
                first.and_then(|_| rest[values.byte_offset()..].trim_start().strip_prefix("and "));
            let value = next.and(first).map_or(rest.trim(), RawValue::get);
            let predicate = Self { path: path.trim().into(), comparison, value: value.into() };
            predicate.compile()?;
            all.push(predicate);
            match next {
                Some(next) => text = next,
                None => return Ok(all),
            }
        }
    }

    fn compile(&self) -> Result<FieldTest, Invalid> {
        let (path, mut scalar) = (self.path.parse()?, Vec::new());
        let literal = serde_json::from_str::<&RawValue>(&self.value);
        if !literal.is_ok_and(|it| scalar::encode(it.get(), &mut scalar)) {
            return Err(malformed(format!(
                "`{}` is compared with `{:.100}`, which is not a JSON number, a string in double \
                 quotes, true, false or null",
                self.path, self.value
            )));
        }
        Ok(FieldTest { path, comparison: self.comparison, scalar })
    }
}

impl FromStr for Predicate {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let only = <[Self; 1]>::try_from(Self::parse_all(text)?);
        let [only] =
            only.map_err(|_| malformed(format!("`{text:.100}` has several conditions")))?;
        Ok(only)
    }
}

impl fmt::Display for Predicate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {} {}", self.path, self.comparison.symbol(), self.value)
    }
}

impl FieldTest {
    /// Whether it holds for a field with this JSON text, if that can be told.
    pub fn judge(&self, field: &str) -> Option<bool> {
        let mut found = SmallVec::<[u8; 64]>::new();
        scalar::encode(field, &mut found).then_some(())?;
        let order = found[..].cmp(&self.scalar);
        Some(match self.comparison {
            Comparison::Equal => order.is_eq(),
            Comparison::NotEqual => order.is_ne(),
            _ if scalar::type_of(&found) != scalar::type_of(&self.scalar) => return None,
            Comparison::Less => order.is_lt(),
            Comparison::LessOrEqual => order.is_le(),
            Comparison::Greater => order.is_gt(),
            Comparison::GreaterOrEqual => order.is_ge(),
        })
    }
}

impl Filter {
    pub fn new(predicates: &[Predicate]) -> Result<Self, Invalid> {
        limits::at_most("a filter's number of conditions", predicates.len(), limits::QUERY_PATHS)?;
        let bytes = predicates.iter().map(|it| it.path.len() + it.value.len()).sum();
        limits::at_most("a filter's size in bytes", bytes, limits::QUERY_BYTES)?;
        predicates.iter().map(Predicate::compile).collect::<Result<_, _>>().map(Self)
    }

    pub fn tests(&self) -> &[FieldTest] {
        &self.0
    }

    /// The path of each test, for a [`super::FieldReader`].
    pub fn paths(&self) -> impl Iterator<Item = &JsonPath> {
        self.0.iter().map(|it| &it.path)
    }

    /// Judges a value by its fields, which begin with those at [`Self::paths`]. Returns `None` if no
    /// test fails, and one is unknown.
    pub fn judge(&self, fields: &[Option<&str>]) -> Option<bool> {
        let mut verdict = Some(true);
        for (test, field) in self.0.iter().zip(fields) {
            match field.and_then(|it| test.judge(it)) {
                Some(true) => {}
                Some(false) => return Some(false),
                None => verdict = None,
            }
        }
        verdict
    }
}
