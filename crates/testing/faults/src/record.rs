//! `kore-faults record`: the load and the audit alone, for a cluster whose faults are injected
//! externally.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use kore_drivers::Drivers;

use crate::audit;
use crate::clients::{Clients, Naming};
use crate::load::Load;

/// Put a running cluster under load, and write the history for `check`
///
/// Heal the cluster by the end of the duration: every key is then read, and every stream replayed
/// from every node. Several recorders can share a run, if none of them is harmed.
#[derive(clap::Args)]
pub struct Args {
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
    servers: Vec<String>,
    /// The directory for the history
    #[arg(long)]
    out: PathBuf,
    #[arg(long, default_value = "1m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Workloads started each second. Each makes two or three calls
    #[arg(long, default_value_t = 800)]
    rate: u32,
    /// Where Kafka's clients are installed, to add them to the load
    #[arg(long)]
    drivers: Option<PathBuf>,
    #[command(flatten)]
    naming: Naming,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        fs::create_dir_all(&self.out)?;
        let settings = kore_client::Client::builder().with_env()?;
        let clients = Clients::connect(&self.servers, &settings, &self.naming, &self.out).await?;
        let brokers: Vec<_> = clients.map.nodes().filter_map(|(_, it)| it.kafka.clone()).collect();
        let drivers = self.drivers.map(|home| Drivers::new(&home, &brokers, &self.out));
        let mut load = Load::start(clients.clone(), drivers, self.rate, rand::random());
        eprintln!("{} load", clients.recorder.now());
        tokio::time::sleep(self.duration).await;

        eprintln!("{} audit", clients.recorder.now());
        let ended = load.end().await.and(load.scans.judge().await.map(drop));
        let ended = ended.and(load.look_ups.judge().await.map(drop));
        let ended = ended.and(load.timers.judge().await.map(drop));
        let audited = ended.and(audit::run(&clients).await).and(load.drain().await);
        clients.recorder.flush()?;
        audited.inspect(|()| eprintln!("{} recorded", clients.recorder.now()))
    }
}
