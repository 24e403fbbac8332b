//! `kore backup follow`: backs a cluster up continuously.

use std::net::SocketAddr;
use std::time::Duration;

use kore_backup::Schedule;

use super::Copying;
use super::source::ClientSource;
use crate::connection::Connection;
use crate::failure::Failure;

/// Replicas keep nothing for a backup that has been silent for ten minutes.
const PERIODS: std::ops::RangeInclusive<Duration> =
    Duration::from_millis(100)..=Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Follow {
    #[command(flatten)]
    copying: Copying,
    /// How often to store a restore point, from 100ms to 1m
    #[arg(long, value_name = "TIME", default_value = "2s", value_parser = kore_wire::json::duration::parse)]
    every: Duration,
    /// How often to take a base. A restore replays the entries since the last
    #[arg(long, value_name = "TIME", default_value = "1h", value_parser = kore_wire::json::duration::parse)]
    base_every: Duration,
    /// How far back a restore can go. Older points and bases are deleted
    #[arg(long, value_name = "TIME", default_value = "7d", value_parser = kore_wire::json::duration::parse)]
    keep: Duration,
    /// Serve the backup's lag and other metrics at this address, to anyone
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
}

impl Follow {
    /// It keeps nothing outside the store, so any signal may end it.
    pub async fn run(self, connection: &Connection) -> Result<(), Failure> {
        let Self { every: point_every, base_every, keep, .. } = self;
        if !PERIODS.contains(&point_every) || base_every < point_every {
            return Err(Failure::usage(
                "--every must be from 100ms to 1m, and at most --base-every",
            ));
        }
        let client = connection.open_once_up().await?;
        let (repository, options) = self.copying.open(connection)?;
        let (map, source) = (client.map(), ClientSource::new(client));
        if let Some(address) = self.metrics {
            source.metrics.clone().serve(address).await?;
        }
        let schedule = Schedule { point_every, base_every, keep };
        match kore_backup::follow(&source, map, &repository, &options, schedule).await? {}
    }
}
