//! Which fields of a record make a row.

use bytes::Bytes;
use jiff::tz::TimeZone;
use kore_model::{Key, Name, limits};

use crate::{Cause, Row, expiry};

/// The fields of an export. The last two are ignored.
const EXPORTED: [&str; 6] = ["key", "routing_key", "value", "expires", "value_bytes", "version"];

/// The names of the columns to take. With no `key`, the file must have those of an export.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Columns {
    /// The column that has each row's key. Without this, the columns must be those of an export
    #[arg(long, value_name = "COLUMN")]
    pub key: Option<String>,
    /// The column that has the value [default: all columns, as a JSON object]
    #[arg(long, value_name = "COLUMN", requires = "key")]
    pub value: Option<String>,
    /// The column that has the routing key, where it is not empty
    #[arg(long, value_name = "COLUMN", requires = "key")]
    pub routing_key: Option<String>,
    /// The column that has the time of expiry, where it is not empty
    #[arg(long, value_name = "COLUMN", requires = "key")]
    pub expires: Option<String>,
    /// The zone of the expiry times that name none, such as UTC, +02:00 or Europe/Paris
    #[arg(long, value_name = "ZONE", value_parser = expiry::parse_zone, allow_hyphen_values = true)]
    pub time_zone: Option<TimeZone>,
    /// Put this before each key
    #[arg(long, value_name = "TEXT")]
    pub key_prefix: Option<String>,
    /// What parts the fields of a CSV [default: a comma, semicolon, tab or bar, as the header shows]
    #[arg(long, value_name = "CHARACTER", value_parser = one_byte)]
    pub delimiter: Option<u8>,
}

/// One object of JSON, or one row of a CSV.
pub(crate) trait Record {
    fn names(&self) -> Vec<&str>;
    /// The field at this place in [`Self::names`], unless it is null.
    fn field(&self, index: usize) -> Result<Option<Bytes>, Cause>;
    /// All the fields, as compact JSON.
    fn to_json(&self) -> Result<Vec<u8>, Cause>;
}

impl Columns {
    pub(crate) fn key_name(&self) -> &str {
        self.key.as_deref().unwrap_or("key")
    }

    pub(crate) fn row(&self, table: &Name, record: &dyn Record) -> Result<Row, Cause> {
        let names = record.names();
        let find = |name: &str| position(&names, name).and_then(|index| record.field(index));
        let require =
            |name| find(name)?.ok_or_else(|| Cause::from(format!("its `{name}` is null")));
        let [value, routing_key, expires] = match self.key {
            Some(_) => [&self.value, &self.routing_key, &self.expires].map(Option::as_deref),
            None => export_columns(&names)?,
        };
        let (mut bytes, mut routing_key) =
            (require(self.key_name())?, routing_key.map_or(Ok(None), find)?);
        // An export's keys are exact. In another file, an empty field is a missing one.
        if let Some(name) = &self.key {
            routing_key.take_if(|it| it.is_empty());
            if bytes.is_empty() {
                return Err(format!("its `{name}` is empty").into());
            }
        }
        if let Some(prefix) = &self.key_prefix {
            bytes = [prefix.as_bytes(), &bytes].concat().into();
        }
        let key = Key { table: table.clone(), bytes, routing_key };
        let value = value.map_or_else(|| record.to_json().map(Bytes::from), require)?;
        limits::check_key(&key)?;
        limits::at_most("a value's size in bytes", value.len(), limits::VALUE_BYTES)?;
        let expires = expires.map_or(Ok(None), find)?.unwrap_or_default();
        Ok(Row { key, value, expires: expiry::parse(&expires, self.time_zone.as_ref())? })
    }
}

/// An unknown field is an error, so that a misspelt expiry is not ignored.
fn export_columns(names: &[&str]) -> Result<[Option<&'static str>; 3], Cause> {
    if let Some(name) = names.iter().find(|it| !EXPORTED.contains(it)) {
        return Err(format!(
            "an export has no `{name}`; for another file, name the key's column with --key"
        )
        .into());
    }
    let optional = |name| names.contains(&name).then_some(name);
    Ok([Some("value"), optional("routing_key"), optional("expires")])
}

/// Case counts only if it tells two columns apart.
pub(crate) fn position(names: &[&str], name: &str) -> Result<usize, Cause> {
    let is_same = if names.contains(&name) { str::eq } else { str::eq_ignore_ascii_case };
    let mut places = (0..names.len()).filter(|&index| is_same(names[index], name));
    match (places.next(), places.next()) {
        (Some(index), None) => Ok(index),
        (Some(_), Some(_)) => Err(format!("it has two columns named `{name}`").into()),
        (None, _) => {
            Err(format!("it has no column `{name}`, but only `{:.200}`", names.join("`, `")).into())
        }
    }
}

fn one_byte(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        br"\t" => Ok(b'\t'),
        &[byte] if !b"\"\r\n".contains(&byte) => Ok(byte),
        _ => Err(r"give one ASCII character, or \t for a tab"),
    }
}
