//! The definition of a secondary index, the order of its entries, and the range that a look-up reads.
//!
//! An entry is the [scalars](scalar) at the index's paths, followed by the row's [key](crate::entry_key). Only the
//! first [`VALUES_BYTES_MAX`] of the scalars are kept, so a range may have entries that do not match.
//! A look-up therefore judges each row by its whole filter. See `journal/indexes.md`.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::query::{Comparison, FieldReader, FieldTest, Filter, JsonPath, Predicate, scalar};
use crate::{Catalog, Invalid, Name, Scan, limits, unqualify};

const VALUES_BYTES_MAX: usize = 512;

/// Which rows a secondary index has, and in what order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexDefinition {
    /// The JSON Pointers of the fields by which it sorts, the most significant first.
    pub fields: Vec<String>,
    /// It has only the rows for which all of these hold.
    pub filter: Vec<Predicate>,
}

/// One table's indexes, by name.
pub type IndexDefinitions = BTreeMap<Name, IndexDefinition>;

/// An [`IndexDefinition`] that has been checked.
#[derive(Clone, Debug)]
pub struct CompiledIndex {
    fields: Vec<JsonPath>,
    filter: Filter,
    /// The filter's paths, and then the fields.
    reader: FieldReader,
}

/// Whether an index has a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Membership {
    Indexed,
    /// See [`IndexSize::filtered_out`].
    FilteredOut,
    /// See [`IndexSize::left_out`].
    LeftOut,
}

/// How many of a table's rows an index has, and how many it has not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct IndexSize {
    pub rows: u64,
    /// The rows that fail the index's filter.
    pub filtered_out: u64,
    /// The other rows whose value is not JSON, or has no string, number, boolean or null at some path.
    pub left_out: u64,
    /// The rows that the build has yet to visit.
    pub unvisited: u64,
    /// About how much memory it takes.
    pub bytes: u64,
}

/// A secondary index, and how far its build has come.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexStatus {
    pub table: Name,
    pub name: Name,
    pub definition: IndexDefinition,
    /// That of one copy. It is `None` unless the leader of every partition answers, which needs the
    /// right to read the cluster.
    pub size: Option<IndexSize>,
}

impl IndexStatus {
    /// Whether every leader has visited all its rows, and so serves look-ups.
    pub fn is_ready(&self) -> bool {
        self.size.is_some_and(|it| it.unvisited == 0)
    }
}

/// The entries that a look-up has yet to examine.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexRange {
    pub first: Vec<u8>,
    /// It is not in the range, and not below `first`.
    pub end: Vec<u8>,
}

impl IndexDefinition {
    /// An index of all the rows that have these fields.
    pub fn on(fields: impl IntoIterator<Item: Into<String>>) -> Self {
        Self { fields: fields.into_iter().map(Into::into).collect(), filter: Vec::new() }
    }

    /// Only the rows for which this holds too.
    pub fn matching(mut self, predicate: Predicate) -> Self {
        self.filter.push(predicate);
        self
    }

    pub fn compile(&self) -> Result<CompiledIndex, Invalid> {
        limits::at_most("an index's number of fields", self.fields.len(), limits::INDEX_FIELDS)?;
        let fields =
            self.fields.iter().map(|it| it.parse()).collect::<Result<Vec<JsonPath>, _>>()?;
        let why = if fields.is_empty() {
            "an index needs at least one field"
        } else if fields.iter().any(|it| it.steps().is_empty()) {
            // That would index counters, whose adds are applied in any order.
            "an index is on fields of a value, such as `/merchant`, and not on the whole value"
        } else if (1..fields.len()).any(|at| fields[..at].contains(&fields[at])) {
            "an index names each field once"
        } else {
            let filter = Filter::new(&self.filter)?;
            let reader = FieldReader::new(filter.paths().chain(&fields));
            return Ok(CompiledIndex { fields, filter, reader });
        };
        Err(Invalid::Malformed(why.into()))
    }

    /// Tells it from another definition that has had the same name.
    pub fn digest(&self) -> u32 {
        let filter =
            self.filter.iter().flat_map(|it| [&it.path, it.comparison.symbol(), &it.value]);
        let texts = self.fields.iter().map(String::as_str).chain(filter);
        texts.fold(0, |seed, text| xxh3_64_with_seed(text.as_bytes(), seed)) as u32
    }

    /// Its filter as a person writes it, if it has one.
    pub fn filter_text(&self) -> Option<String> {
        self.filter.iter().map(Predicate::to_string).reduce(|all, it| format!("{all} and {it}"))
    }
}

impl CompiledIndex {
    /// Replaces `values` with the start of this value's entry, or with nothing if it has none.
    pub fn write_values(&self, value: &[u8], values: &mut Vec<u8>) -> Membership {
        values.clear();
        let found = self.reader.read(value);
        let mut fields = found[self.filter.tests().len()..].iter();
        match self.filter.judge(&found) {
            Some(false) => Membership::FilteredOut,
            Some(true) if fields.all(|it| it.is_some_and(|it| scalar::encode(it, values))) => {
                values.truncate(VALUES_BYTES_MAX);
                Membership::Indexed
            }
            _ => {
                values.clear();
                Membership::LeftOut
            }
        }
    }

    /// The narrowest range that has every row for which `filter` holds, beyond the scan's cursor. It uses
    /// equalities on the first fields, and then bounds on the next.
    pub fn range(&self, filter: &Filter, scan: &Scan) -> IndexRange {
        let (mut prefix, mut range) = (Vec::new(), IndexRange::with_prefix(&[]));
        for field in &self.fields {
            let tests = || filter.tests().iter().filter(|it| it.path == *field);
            tests().for_each(|test| range.narrow_to(IndexRange::of_test(&prefix, test)));
            let Some(equal) = tests().find(|it| it.comparison == Comparison::Equal) else { break };
            prefix.extend(&equal.scalar);
        }
        range.first.truncate(VALUES_BYTES_MAX);
        if range.end.len() > VALUES_BYTES_MAX {
            range.end = after_all(&range.end[..VALUES_BYTES_MAX]);
        }
        if !scan.cursor.is_empty() {
            let (values, key) = unqualify(&scan.cursor);
            let (last, all) =
                ([values, key.unwrap_or_default()].concat(), IndexRange::with_prefix(&[]));
            range.narrow_to(match scan.is_reversed {
                true => IndexRange { end: last, ..all },
                false => IndexRange { first: [&last[..], &[0]].concat(), ..all },
            });
        }
        range
    }
}

impl IndexRange {
    /// The [`Scan::cursor`] of a Raft group's part that goes on after this entry.
    pub fn cursor(values: &[u8], entry_key: &[u8]) -> Bytes {
        crate::routing::qualify(Some(entry_key), values).expect("it has a routing key")
    }

    pub fn contains(&self, entry: &[u8]) -> bool {
        (&self.first[..]..&self.end[..]).contains(&entry)
    }

    fn with_prefix(prefix: &[u8]) -> Self {
        Self { first: prefix.into(), end: after_all(prefix) }
    }

    /// The entries that begin with `prefix`, and whose next scalar may pass the test.
    fn of_test(prefix: &[u8], test: &FieldTest) -> Self {
        let equal = Self::with_prefix(&[prefix, &test.scalar].concat());
        let types = scalar::type_of(&test.scalar);
        let [first, end] = [types.start, types.end].map(|it| [prefix, &[it]].concat());
        match test.comparison {
            Comparison::Equal => equal,
            Comparison::NotEqual => Self::with_prefix(prefix),
            Comparison::Less => Self { first, end: equal.first },
            Comparison::LessOrEqual => Self { first, end: equal.end },
            Comparison::Greater => Self { first: equal.end, end },
            Comparison::GreaterOrEqual => Self { first: equal.first, end },
        }
    }

    fn narrow_to(&mut self, other: Self) {
        self.first = other.first.max(std::mem::take(&mut self.first));
        self.end = other.end.min(std::mem::take(&mut self.end)).max(self.first.clone());
    }
}

/// The lowest bytes above every entry that has this prefix. No entry begins with 255.
fn after_all(prefix: &[u8]) -> Vec<u8> {
    match prefix.iter().rposition(|&it| it < u8::MAX) {
        Some(at) => [&prefix[..at], &[prefix[at] + 1]].concat(),
        None => vec![u8::MAX],
    }
}

impl IndexSize {
    pub fn count_of(&mut self, membership: Membership) -> &mut u64 {
        match membership {
            Membership::Indexed => &mut self.rows,
            Membership::FilteredOut => &mut self.filtered_out,
            Membership::LeftOut => &mut self.left_out,
        }
    }

    pub fn plus(self, other: Self) -> Self {
        Self {
            rows: self.rows + other.rows,
            filtered_out: self.filtered_out + other.filtered_out,
            left_out: self.left_out + other.left_out,
            unvisited: self.unvisited + other.unvisited,
            bytes: self.bytes + other.bytes,
        }
    }

    /// The rows that the build has visited.
    pub fn visited(&self) -> u64 {
        self.rows + self.filtered_out + self.left_out
    }
}

impl Catalog {
    pub fn index(&self, table: &Name, name: &Name) -> Result<&IndexDefinition, Invalid> {
        let found = self.indexes.get(&self.table(table)?).and_then(|it| it.get(name));
        found.ok_or_else(|| Invalid::Malformed(format!("`{table}` has no index named `{name}`")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_has_every_row_that_matches_and_with_short_values_no_other() {
        let long = |end| format!("\"{}{end}\"", "x".repeat(VALUES_BYTES_MAX));
        let short = ["null", "false", "true", "-10", "-1.5", "0", "1", "1.5", r#""""#, r#""x""#];
        let scalars = Vec::from_iter(short.map(String::from).into_iter().chain([long(1), long(2)]));
        let pairs = || scalars.iter().flat_map(|a| scalars.iter().map(move |b| (a, b)));
        let index = IndexDefinition::on(["/a", "/b"]).compile().unwrap();
        for ((x, y), comparison) in pairs().flat_map(|it| Comparison::ALL.map(|by| (it, by))) {
            let first =
                Predicate { path: "/a".into(), comparison: Comparison::Equal, value: x.clone() };
            let second = Predicate { path: "/b".into(), comparison, value: y.clone() };
            let alone = Predicate { path: "/a".into(), ..second.clone() };
            for filter in [vec![second, first], vec![alone]] {
                let query = crate::query::Query { filter, ..Default::default() }.compile().unwrap();
                let range = index.range(query.filter(), &Scan::new("t"));
                for ((a, b), key) in pairs().flat_map(|it| [(it, &[][..]), (it, &[u8::MAX; 2])]) {
                    let (value, mut entry) = (format!(r#"{{"a":{a},"b":{b}}}"#), Vec::new());
                    index.write_values(value.as_bytes(), &mut entry);
                    let is_exact =
                        entry.len() < VALUES_BYTES_MAX && comparison != Comparison::NotEqual;
                    entry.extend(key);
                    let (is_in, matches) =
                        (range.contains(&entry), query.matches(value.as_bytes()));
                    assert!(is_in == matches || (is_in && !is_exact), "{value} and {query:?}");
                }
            }
        }
    }

    #[test]
    fn a_bad_definition_gets_an_error_that_names_its_fault() {
        for (fields, words) in [
            (&[][..], "at least one field"),
            (&[""], "not on the whole value"),
            (&["/a", "/b", "/a"], "each field once"),
            (&["merchant"], "must begin with a slash"),
            (&["/a"; limits::INDEX_FIELDS + 1], "number of fields"),
        ] {
            let error = IndexDefinition::on(fields.iter().copied()).compile().unwrap_err();
            assert!(error.to_string().contains(words), "{error}");
        }
    }
}
