//! `kore batch`. Every other command that writes also commits through this module.

mod abort;
mod chosen_id;
mod commit;
mod flags;
mod inspect;
mod receipt;

use std::path::{Path, PathBuf};

use kore_model::{Batch, Timestamp};

pub use self::commit::Retry;
use self::flags::Flags;
pub use self::receipt::Lookup;
use crate::connection::Connection;
use crate::document::JsonBatch;
use crate::failure::Failure;
use crate::input::read_input;
use crate::output::Output;

/// Check, read, write and publish in one atomic step, across any tables and streams
#[derive(clap::Args)]
#[command(after_help = r#"Examples:
  kore batch --if-absent claims pay/81 --put-for claims pay/81 done 24h \
    --put orders order/7 paid --append payments merchant/3 'order 7 is paid'
  kore batch --add-within accounts ann -30 0.. --add accounts bob 30 \
    --request-id transfer-5 --first-sent 2026-03-01T09:30:00Z --keep 7d
  kore batch --add accounts balance 30 --routing-key accounts balance merchant/3 \
    --append payments merchant/3 'paid 30'
  kore batch --file refund.json
  kore batch inspect transfer-5

A file has the same parts as the flags. Bytes are a string, or {"base64": "..."}:
  {"parts": [
    {"if_version": {"table": "orders", "key": "order/7", "version": 12}},
    {"put": {"table": "orders", "key": "order/7", "value": "refunded", "ttl": "30d"}},
    {"add": {"table": "accounts", "key": "ann", "delta": 30, "ceiling": 1000}},
    {"append": {"stream": "payments", "key": "merchant/3", "value": {"base64": "AAE="},
                "partition": 0, "headers": [{"name": "kind", "value": "refund"}]}}
  ]}"#)]
pub struct Args {
    #[command(subcommand)]
    verb: Option<inspect::Verb>,
    /// Take parts from this JSON file, or from stdin if it is `-`. Flags add to them
    #[arg(long, short, value_name = "FILE")]
    file: Option<PathBuf>,
    #[command(flatten)]
    retry: Retry,
    #[command(flatten)]
    flags: Flags,
    #[command(flatten)]
    connection: Connection,
}

impl Args {
    pub async fn run(self, output: Output) -> Result<(), Failure> {
        let batch = self.file.as_deref().map(read).transpose()?.unwrap_or_default();
        let batch = self.flags.add_to(batch)?;
        if let Some(verb) = self.verb {
            if batch != Batch::new() {
                return Err(Failure::usage("`inspect` and `cancel` take an ID, and no batch"));
            }
            return verb.run(&self.connection, output).await;
        }
        if batch == Batch::new() {
            return Err(Failure::usage("the batch has no parts"));
        }
        self.retry.commit(batch, &self.connection, output).await
    }
}

fn parse_date(text: &str) -> Result<Timestamp, &'static str> {
    kore_wire::parse_time(text).ok_or("write a time, as 2027-01-31T09:00:00Z")
}

fn read(path: &Path) -> Result<Batch, Failure> {
    let document = serde_json::from_slice::<JsonBatch>(&read_input(path)?.0);
    let not_a_batch = |why| Failure::usage(format!("the JSON is not a batch: {why}"));
    document.map(Batch::from).map_err(not_a_batch)
}
