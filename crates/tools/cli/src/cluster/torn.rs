//! `kore cluster clear-torn-batches`: an operator's word that torn batches have been dealt with.

use std::fmt;

use serde::Serialize;

use crate::confirm::confirm;
use crate::connection::Connection;
use crate::failure::Failure;
use crate::output::Output;

pub const WARNING: &str = "\
This mends nothing. A torn batch has changed some of its keys and streams and not the others, and \
the nodes' logs name only those that were found.";

/// For the commands that can tear a batch.
pub const ADVICE: &str = "\
If `kore cluster status` reports torn batches, mend their data, and then run \
`kore cluster clear-torn-batches`.";

#[derive(Serialize)]
struct Cleared {
    cleared: bool,
}

pub async fn clear(yes: bool, connection: &Connection, output: Output) -> Result<(), Failure> {
    if !yes {
        confirm("clearing torn batches", WARNING, "clear")?;
    }
    connection.open().await?.clear_torn_batches().await.map_err(super::members::failure)?;
    Ok(output.print(&Cleared { cleared: true })?)
}

impl fmt::Display for Cleared {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "the torn batches that were known no longer make the cluster unhealthy")
    }
}
