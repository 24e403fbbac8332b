//! `kore cluster`.

mod health;
mod problem;

use std::fmt;

use serde::Serialize;

use self::health::Health;
use crate::connection::Connection;
use crate::failure::{CHECK_NODES, Failure, Kind};
use crate::output::Output;

const TRUST_WARNING: &str = "\
If the disk is an old copy, such as a restored backup or a rolled-back snapshot, trusting it can \
lose acknowledged writes for good. Starting the nodes that it waits for is always safe.";

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Show the nodes, and what is unhealthy and why
    #[command(after_help = "Example:\n  kore cluster status")]
    Status,
    /// Vouch that a restarted node's disk has forgotten nothing, so that it stops waiting for peers
    #[command(after_help = format!(
        "Warning: {TRUST_WARNING}\n\nExample:\n  kore cluster trust-disk 10.0.0.2:7420 --yes"
    ))]
    TrustDisk {
        /// The node, as `kore cluster status` gives it
        #[arg(value_name = "HOST:PORT")]
        address: String,
        /// You are sure that the disk is the one that the node last wrote to
        #[arg(long)]
        yes: bool,
    },
}

impl Verb {
    pub async fn run(self, connection: &Connection, output: Output) -> Result<(), Failure> {
        match self {
            Self::Status => {
                let status = connection.open().await?.status().await;
                Ok(output.print(&Health::of(&status))?)
            }
            Self::TrustDisk { yes: false, .. } => {
                Err(Failure::new(Kind::Malformed, "trusting a disk needs --yes")
                    .advise(TRUST_WARNING)
                    .advise("Nothing was sent."))
            }
            Self::TrustDisk { address, yes: true } => {
                let client = connection.open_at(vec![address.clone()]).await?;
                client.trust_disk(&address).await.map_err(|error| {
                    Failure::new(Kind::Unknown, error)
                        .advise("The node may or may not have been told.")
                        .advise(CHECK_NODES)
                })?;
                Ok(output.print(&Trusted { trusted: address })?)
            }
        }
    }
}

#[derive(Serialize)]
struct Trusted {
    trusted: String,
}

impl fmt::Display for Trusted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "the node at {} now trusts its disk", self.trusted)
    }
}
