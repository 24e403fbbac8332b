//! `kore batch`, and the way from a batch to its outcome that every other write takes too.

mod commit;
mod document;
mod flags;
mod receipt;
mod rejection;

use std::path::{Path, PathBuf};

use kore_model::Batch;

pub use self::commit::Retry;
use self::document::Document;
pub use self::document::EventHeader;
use self::flags::Flags;
pub use self::receipt::Lookup;
use crate::connection::Connection;
use crate::data::read_input;
use crate::failure::Failure;
use crate::output::Output;

/// Check, read, write and publish in one atomic step, across any tables and streams
#[derive(clap::Args)]
#[command(after_help = r#"Examples:
  kore batch --if-absent claims pay/81 --put-for claims pay/81 done 24h \
    --put orders order/7 paid --append payments merchant/3 'order 7 is paid'
  kore batch --add-within accounts ann -30 0.. --add accounts bob 30 \
    --request-id transfer-5 --keep 7d
  kore batch --file refund.json

A file has the same parts as the flags. Bytes are a string, or {"base64": "..."}:
  {"parts": [
    {"if_version": {"table": "orders", "key": "order/7", "version": 12}},
    {"put": {"table": "orders", "key": "order/7", "value": "refunded", "ttl": "30d"}},
    {"add": {"table": "accounts", "key": "ann", "delta": 30, "ceiling": 1000}},
    {"append": {"stream": "payments", "key": "merchant/3", "value": {"base64": "AAE="},
                "partition": 0, "headers": [{"name": "kind", "value": "refund"}]}}
  ]}"#)]
pub struct Args {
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
        if batch == Batch::new() {
            return Err(Failure::usage("the batch has no parts"));
        }
        self.retry.commit(batch, &self.connection, output).await
    }
}

fn read(path: &Path) -> Result<Batch, Failure> {
    let document = serde_json::from_slice::<Document>(&read_input(path)?.0);
    let not_a_batch = |why| Failure::usage(format!("the JSON is not a batch: {why}"));
    document.map(Batch::from).map_err(not_a_batch)
}
