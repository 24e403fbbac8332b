//! Which cluster a command talks to.

use std::time::Duration;

use kore_client::Client;

use crate::discovery;
use crate::failure::{Failure, Kind};

/// Where `kore serve` listens when told nothing.
const LONE_NODE: &str = "127.0.0.1:7420";

#[derive(clap::Args)]
pub struct Connection {
    /// Any nodes of the cluster [default: those of a running `kore dev`, else 127.0.0.1:7420]
    #[arg(long, env = "KORE_SERVERS", value_name = "HOST:PORT,...", value_delimiter = ',')]
    #[arg(global = true, help_heading = "Global options")]
    servers: Vec<String>,
    /// How long to keep trying
    #[arg(long, value_name = "TIME", default_value = "5s", value_parser = humantime::parse_duration)]
    #[arg(global = true, help_heading = "Global options")]
    pub timeout: Duration,
}

impl Connection {
    pub async fn open(&self) -> Result<Client, Failure> {
        let servers = Some(self.servers.clone()).filter(|given| !given.is_empty());
        self.open_at(servers.or_else(discovery::find).unwrap_or_else(|| vec![LONE_NODE.into()]))
            .await
    }

    pub async fn open_at(&self, servers: Vec<String>) -> Result<Client, Failure> {
        Client::builder().timeout(self.timeout).connect(servers).await.map_err(|error| {
            Failure::new(Kind::Refused, format!("cannot reach a cluster: {error}"))
                .advise("Nothing was sent.")
                .advise(
                    "Name a node with --servers or KORE_SERVERS, or start some with `kore dev`.",
                )
        })
    }
}
