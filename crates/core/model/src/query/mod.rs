//! Filters, projections and sums over the fields of JSON values.
//!
//! A [`Query`] is the text that a client sent, and a [`CompiledQuery`] is ready to run. Every answer
//! depends only on the value's bytes, so all replicas give the same.

mod fields;
mod filter;
mod path;
pub mod scalar;
#[cfg(test)]
mod tests;
mod totals;

use serde::{Deserialize, Serialize};

pub use self::fields::{FieldReader, Found};
pub use self::filter::{Comparison, FieldTest, Filter, Predicate};
pub use self::path::JsonPath;
pub use self::totals::{Decimal, Sum, Totals};
use crate::{Invalid, Name, limits};

/// What a scan asks of the fields of JSON values. Each path is a JSON Pointer, such as `/card/country`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Query {
    /// Only the rows for which all of these hold.
    pub filter: Vec<Predicate>,
    /// If there are any, each value is replaced by an object with only these fields.
    pub select: Vec<String>,
    /// The fields that [`crate::ScanDetail::Totals`] adds up.
    pub sums: Vec<String>,
    /// The secondary index that finds the rows, and gives their order.
    pub index: Option<Name>,
}

/// A [`Query`] that has been checked. It reads a value once for its filter and its sums.
#[derive(Clone, Debug)]
pub struct CompiledQuery {
    filter: Filter,
    /// The filter's paths, and then those of the sums.
    reader: FieldReader,
    projection: Option<FieldReader>,
}

impl Query {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// The size of its text.
    pub fn bytes(&self) -> usize {
        let filter = self.filter.iter().flat_map(|it| [&it.path, &it.value]);
        filter.chain(&self.select).chain(&self.sums).map(String::len).sum()
    }

    pub fn compile(&self) -> Result<CompiledQuery, Invalid> {
        limits::at_most("a query's size in bytes", self.bytes(), limits::QUERY_BYTES)?;
        let parse = |what, paths: &[String]| {
            limits::at_most(what, paths.len(), limits::QUERY_PATHS)?;
            paths.iter().map(|it| it.parse()).collect::<Result<Vec<JsonPath>, _>>()
        };
        let filter = Filter::new(&self.filter)?;
        let sums = parse("a query's number of sums", &self.sums)?;
        let select = parse("a query's number of selected fields", &self.select)?;
        let reader = FieldReader::new(filter.paths().chain(&sums));
        let projection = (!select.is_empty()).then(|| FieldReader::new(&select));
        Ok(CompiledQuery { filter, reader, projection })
    }
}

impl CompiledQuery {
    pub fn filter(&self) -> &Filter {
        &self.filter
    }

    /// Whether it parses each value that it is given.
    pub fn reads_values(&self) -> bool {
        !self.reader.is_empty() || self.projection.is_some()
    }

    /// Whether the filter holds for the value.
    pub fn matches(&self, value: &[u8]) -> bool {
        self.filter.judge(&self.reader.read(value)) == Some(true)
    }

    /// The value's selected fields, or `None` if the query wants whole values.
    pub fn project(&self, value: &[u8]) -> Option<Vec<u8>> {
        self.projection.as_ref().map(|it| it.project(value))
    }

    /// Counts a row with this value. The totals must have as many sums as the query.
    pub fn add_to(&self, totals: &mut Totals, value: &[u8]) {
        let found = self.reader.read(value);
        match self.filter.judge(&found) {
            Some(true) => totals.add_row(&found[self.filter.tests().len()..]),
            Some(false) => {}
            None => totals.left_out += 1,
        }
    }
}

fn malformed(why: String) -> Invalid {
    Invalid::Malformed(why)
}
