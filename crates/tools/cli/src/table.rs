//! `kore table`. Each write is a batch of one part, and at most one condition.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use bytesize::ByteSize;
use kore_model::{Add, Batch, Collection, Expect, Mutation, Name, Retention, Version};
use serde::Serialize;

use crate::batch::{Lookup, Retry};
use crate::confirm::confirm;
use crate::connection::Connection;
use crate::data::JsonBytes;
use crate::document::table_key;
use crate::failure::Failure;
use crate::input::Value;
use crate::output::{Output, columns, or_dash};
use crate::{names, scan};

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Create an empty table
    #[command(after_help = "\
Examples:
  kore table create orders
  kore table create orders-by-time --ordered
  kore table create holds --changes hold-changes --retention 30d")]
    Create {
        table: Name,
        /// Keep the keys in order, so that a scan of any range is quick. That takes more memory
        #[arg(long)]
        ordered: bool,
        /// Also create this stream, which gets an event for every write and expiry in the table
        #[arg(long, value_name = "STREAM")]
        changes: Option<Name>,
        /// Keep the change stream's events at least this long [default: 7d]
        #[arg(long, value_name = "TIME", requires = "changes")]
        #[arg(value_parser = kore_wire::json::duration::parse)]
        retention: Option<Duration>,
    },
    /// Drop a table, and all its keys for good
    #[command(after_help = "Example:\n  kore table drop orders")]
    Drop {
        table: Name,
        /// Do not ask
        #[arg(long)]
        yes: bool,
    },
    /// List the tables, with the size of one copy of each
    #[command(after_help = "Example:\n  kore table list --json")]
    List,
    /// Read keys, all at one instant
    #[command(after_help = "Example:\n  kore table get accounts ann bob")]
    Get {
        table: Name,
        #[arg(required = true, value_name = "KEY")]
        keys: Vec<JsonBytes>,
        /// The routing key with which the keys were written
        #[arg(long, value_name = "KEY")]
        routing_key: Option<JsonBytes>,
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
        #[arg(long, value_name = "TIME", value_parser = kore_wire::json::duration::parse)]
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
        /// Abort the add if the sum would be below this
        #[arg(long, value_name = "N")]
        floor: Option<i64>,
        /// Abort the add if the sum would be above this
        #[arg(long, value_name = "N")]
        ceiling: Option<i64>,
        /// Keep the bounds without waiting for other adds, and so print no sum
        #[arg(long)]
        escrow: bool,
    },
    #[command(flatten)]
    Scan(scan::Verb),
}

#[derive(clap::Args)]
pub struct Target {
    table: Name,
    key: JsonBytes,
    /// Place the key by this, and not by its own bytes. Every use of the key must give it
    #[arg(long, value_name = "KEY")]
    routing_key: Option<JsonBytes>,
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
    if_value: Option<JsonBytes>,
}

impl Verb {
    pub async fn run(self, connection: &Connection, output: Output) -> Result<(), Failure> {
        match self {
            Self::Create { table: name, ordered, changes, retention } => {
                let client = connection.open().await?;
                let age = retention.unwrap_or(Retention::default().age);
                let retention = Retention { age, ..Retention::default() };
                let result = match changes {
                    _ if ordered => {
                        client
                            .create_ordered_table(name.clone(), changes.zip(Some(retention)))
                            .await
                    }
                    None => client.create_table(name.clone()).await,
                    Some(stream) => {
                        client.create_table_with_changes(name.clone(), stream, retention).await
                    }
                };
                names::Change { outcome: "created", kind: "table", name }.report(result, output)
            }
            Self::Drop { table: name, yes } => {
                if !yes {
                    let warning = format!("All the keys of {name} will be deleted for good.");
                    confirm("dropping a table", &warning, name.as_ref())?;
                }
                let result = connection.open().await?.drop_table(name.clone()).await;
                names::Change { outcome: "dropped", kind: "table", name }.report(result, output)
            }
            Self::List => {
                let client = connection.open().await?;
                let (catalog, sizes) = (&client.latest_map().await?.catalog, client.sizes().await);
                let size =
                    |id| Some(sizes.as_ref()?.get(&Collection::Table(id)).copied().unwrap_or(0));
                let size_bytes =
                    catalog.tables.iter().map(|(name, &id)| (name.clone(), size(id))).collect();
                let with_stream = |(name, id): (&Name, _)| {
                    Some((name.clone(), catalog.change_stream_of(id)?.clone()))
                };
                let tables = catalog.tables.iter().map(|(name, id)| (name, *id));
                let change_streams = tables.filter_map(with_stream).collect();
                let tables = catalog.tables.keys().cloned().collect();
                let ordered = catalog.tables.keys().filter(|it| catalog.is_ordered(it));
                let ordered = ordered.cloned().collect();
                Ok(output.print(&Tables { tables, ordered, change_streams, size_bytes })?)
            }
            Self::Get { table, keys, routing_key } => {
                let keys: Vec<_> = keys
                    .into_iter()
                    .map(|key| table_key(table.clone(), key, routing_key.clone()))
                    .collect();
                let rows = connection.open().await?.get_many(keys.clone()).await?;
                let reads = keys.into_iter().zip(rows).map(Lookup::from).collect();
                Ok(output.print(&Reads { reads })?)
            }
            Self::Put { target, value, ttl } => {
                let put = Mutation::Put { value: value.read()?.into(), ttl };
                target.write(put, connection, output).await
            }
            Self::Scan(verb) => verb.run(connection, output).await,
            Self::Delete(target) => target.write(Mutation::Delete, connection, output).await,
            Self::Add { target, delta, floor, ceiling, escrow } => {
                let add = Mutation::add(Add { delta, floor, ceiling }, escrow);
                target.write(add, connection, output).await
            }
        }
    }
}

impl Target {
    async fn write(
        self,
        change: Mutation,
        connection: &Connection,
        output: Output,
    ) -> Result<(), Failure> {
        let key = table_key(self.table, self.key, self.routing_key);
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
    #[serde(skip_serializing_if = "Vec::is_empty")]
    ordered: Vec<Name>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    change_streams: BTreeMap<Name, Name>,
    /// They are unknown while some partition's leader does not answer.
    size_bytes: BTreeMap<Name, Option<u64>>,
}

#[derive(Serialize)]
struct Reads {
    reads: Vec<Lookup>,
}

impl fmt::Display for Tables {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |(name, bytes): (&Name, &Option<u64>)| {
            let ordered = if self.ordered.contains(name) { "yes" } else { "no" };
            let changes = or_dash(self.change_streams.get(name));
            [name.to_string(), or_dash(bytes.map(ByteSize)), ordered.into(), changes]
        };
        columns(f, ["NAME", "SIZE", "ORDERED", "CHANGES IN"], self.size_bytes.iter().map(row))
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
