//! `kore table`. Each write is a batch of one part, and at most one condition.

use std::fmt;
use std::time::Duration;

use kore_model::{Add, Batch, Change, Expect, Key, Name, Version};
use serde::Serialize;

use crate::batch::{Lookup, Retry};
use crate::connection::Connection;
use crate::data::{Data, Value};
use crate::failure::Failure;
use crate::names;
use crate::output::{Output, columns, or_dash};

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Create an empty table
    #[command(after_help = "Example:\n  kore table create orders")]
    Create { table: Name },
    /// Drop a table, and all its keys for good
    #[command(after_help = "Example:\n  kore table drop orders")]
    Drop { table: Name },
    /// List the tables
    #[command(after_help = "Example:\n  kore table list --json")]
    List,
    /// Read keys, all at one instant
    #[command(after_help = "Example:\n  kore table get accounts ann bob")]
    Get {
        table: Name,
        #[arg(required = true, value_name = "KEY")]
        keys: Vec<Data>,
    },
    /// Store a value
    #[command(after_help = "\
Examples:
  kore table put claims pay/81 done --if-absent --ttl 24h
  kore table put orders order/7 refunded --if-version 12
  kore table put logos merchant/3 --file logo.png")]
    #[command(override_usage = "kore table put [OPTIONS] <TABLE> <KEY> <VALUE|--file <FILE>>")]
    Put {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        value: Value,
        /// Delete the key once it has lived this long, such as `90s` or `24h`
        #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
        ttl: Option<Duration>,
    },
    /// Delete a key
    #[command(after_help = "Example:\n  kore table delete orders order/7 --if-value cancelled")]
    Delete(Target),
    /// Add to a counter: a value that is a 64-bit decimal integer, or an absent key as 0
    #[command(after_help = "Example:\n  kore table add accounts ann -30 --floor 0")]
    #[command(allow_negative_numbers = true)]
    Add {
        #[command(flatten)]
        target: Target,
        delta: i64,
        /// Reject the add if the sum would be below this
        #[arg(long, value_name = "N")]
        floor: Option<i64>,
        /// Reject the add if the sum would be above this
        #[arg(long, value_name = "N")]
        ceiling: Option<i64>,
    },
}

#[derive(clap::Args)]
pub struct Target {
    table: Name,
    key: Data,
    #[command(flatten)]
    condition: Condition,
    #[command(flatten)]
    retry: Retry,
}

#[derive(clap::Args)]
#[group(multiple = false)]
struct Condition {
    /// Only if the key is absent
    #[arg(long, help_heading = "Conditions")]
    if_absent: bool,
    /// Only if the key is present
    #[arg(long, help_heading = "Conditions")]
    if_present: bool,
    /// Only if the key is at this version
    #[arg(long, value_name = "VERSION", help_heading = "Conditions")]
    if_version: Option<u64>,
    /// Only if the key holds this value
    #[arg(long, value_name = "VALUE", allow_negative_numbers = true, help_heading = "Conditions")]
    if_value: Option<Data>,
}

impl Verb {
    pub async fn run(self, connection: &Connection, output: Output) -> Result<(), Failure> {
        match self {
            Self::Create { table: name } => {
                let result = connection.open().await?.create_table(name.clone()).await;
                names::Change { outcome: "created", kind: "table", name }.report(result, output)
            }
            Self::Drop { table: name } => {
                let result = connection.open().await?.drop_table(name.clone()).await;
                names::Change { outcome: "dropped", kind: "table", name }.report(result, output)
            }
            Self::List => {
                let tables = connection.open().await?.tables().await?;
                Ok(output.print(&Tables { tables })?)
            }
            Self::Get { table, keys } => {
                let keys: Vec<_> =
                    keys.into_iter().map(|key| Key::new(table.clone(), key)).collect();
                let rows = connection.open().await?.get_many(keys.clone()).await?;
                let reads = keys.into_iter().zip(rows).map(Lookup::from).collect();
                Ok(output.print(&Reads { reads })?)
            }
            Self::Put { target, value, ttl } => {
                let put = Change::Put { value: value.read()?.into(), ttl };
                target.write(put, connection, output).await
            }
            Self::Delete(target) => target.write(Change::Delete, connection, output).await,
            Self::Add { target, delta, floor, ceiling } => {
                target.write(Change::Add(Add { delta, floor, ceiling }), connection, output).await
            }
        }
    }
}

impl Target {
    async fn write(
        self,
        change: Change,
        connection: &Connection,
        output: Output,
    ) -> Result<(), Failure> {
        let key = Key::new(self.table, self.key);
        let mut batch = Batch::new().write(key.clone(), change);
        if let Some(expect) = self.condition.expect() {
            batch = batch.expect(key, expect);
        }
        self.retry.commit(batch, connection, output).await
    }
}

impl Condition {
    fn expect(self) -> Option<Expect> {
        (self.if_absent.then_some(Expect::Absent))
            .or(self.if_present.then_some(Expect::Present))
            .or(self.if_version.map(|version| Expect::Version(Version(version))))
            .or(self.if_value.map(|value| Expect::Value(value.into())))
    }
}

#[derive(Serialize)]
struct Tables {
    tables: Vec<Name>,
}

#[derive(Serialize)]
struct Reads {
    reads: Vec<Lookup>,
}

impl fmt::Display for Tables {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.tables.iter().try_for_each(|name| writeln!(f, "{name}"))
    }
}

impl fmt::Display for Reads {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |Lookup { key, value, version, expires, .. }: &Lookup| {
            let version = version.map_or_else(|| "absent".into(), |version| version.to_string());
            [key.to_string(), version, or_dash(*expires), or_dash(value.as_ref())]
        };
        columns(f, ["KEY", "VERSION", "EXPIRES", "VALUE"], self.reads.iter().map(row))
    }
}
