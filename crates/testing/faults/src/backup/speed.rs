//! `kore-faults backup-speed`: how fast a backup and a restore are, and what a backup costs the
//! main job. Run it on a quiet machine.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytesize::ByteSize;
use kore_local::{Cluster, Options};
use serde_json::Value;

use super::command::{self, Kore, figure};

/// The size of a record that `kore bench orders` preloads.
const RECORD_BYTES: u64 = 667;

/// Measure a backup and a restore, and the main job's latency during a backup
#[derive(clap::Args)]
pub struct Args {
    /// How much to put in the table. It takes this much memory for each replica, and as much disk
    /// for each replica and for the backup
    #[arg(long, default_value = "10GB")]
    size: ByteSize,
    #[arg(long, default_value_t = 3)]
    nodes: usize,
    #[arg(long, default_value_t = 3)]
    replicas: u32,
    /// Updates a second of the main job [default: half of the capacity, which is found first]
    #[arg(long)]
    rate: Option<u64>,
    /// How long to measure the main job, with backups and without
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// For the clusters and the backups, which are deleted afterwards
    #[arg(long, default_value = "target/backup-speed")]
    out: PathBuf,
}

const WARM_UP: Duration = Duration::from_secs(10);

impl Args {
    pub async fn run(self) -> Result<()> {
        let kore = Kore::new(&self.out)?;
        let rate = match self.rate {
            Some(rate) => rate,
            None => {
                let nodes = self.nodes.to_string();
                let found =
                    kore.run(&["bench", "orders", "--local", &nodes, "--find-capacity"]).await?;
                println!("capacity      {:.0} updates/s", figure(&found, "rate"));
                figure(&found, "rate") as u64 / 2
            }
        };
        let mut options = self.options(&kore, "source");
        options.flags.push(format!("--replicas={}", self.replicas));
        let cluster = Cluster::start(options)?;
        let servers = format!("--servers={}", cluster.addresses().join(","));
        let [store, scratch] =
            ["store", "scratch"].map(|it| self.out.join(it).display().to_string());
        let preload = format!("--preload={}", self.size.0 / RECORD_BYTES);
        let job = ["bench", "orders", &servers, "--duration=1s", "--warm-up=1s", "--rate=100"];
        kore.try_run(&[&job[..], &[&preload]].concat()).await?;

        let (rate, duration) =
            (format!("--rate={rate}"), format!("--duration={:?}", self.duration));
        let warm_up = format!("--warm-up={WARM_UP:?}");
        let job = ["bench", "orders", &servers, &rate, &duration, &warm_up, "--preload=0"];
        print_latency("no backup", &kore.try_run(&job).await?.1);
        let back_up_without_end = async {
            tokio::time::sleep(WARM_UP).await;
            loop {
                kore.run(&["backup", "init", &scratch]).await?;
                let taken = kore.run(&["backup", "create", &scratch, &servers]).await?;
                print_speed("  under load", &taken);
                std::fs::remove_dir_all(&scratch)?;
            }
        };
        let during = tokio::select! {
            report = kore.try_run(&job) => report?.1,
            failed = back_up_without_end => return failed,
        };
        print_latency("with backups", &during);
        _ = std::fs::remove_dir_all(&scratch);

        kore.run(&["backup", "init", &store]).await?;
        let create = ["backup", "create", &store, &servers, "--rate=0"];
        let full = kore.run(&create).await?;
        print_speed("full", &full);
        print_speed("incremental", &kore.run(&[&create[..], &["--incremental"]].concat()).await?);
        drop(cluster);
        std::fs::remove_dir_all(self.out.join("source"))?;

        let name = full["name"].as_str().unwrap_or_default();
        print_speed("verify", &kore.run(&["backup", "verify", &store, name]).await?);
        let mut cluster = Cluster::prepare(self.options(&kore, "restored"))?;
        print_speed("restore", &kore.restore(&store, name, &cluster, 0..self.nodes).await?);
        let began = Instant::now();
        command::start(&mut cluster)?;
        println!("first start   {:.1} s", began.elapsed().as_secs_f64());
        drop(cluster);
        Ok(std::fs::remove_dir_all(&self.out)?)
    }

    fn options(&self, kore: &Kore, dir: &str) -> Options {
        Options { nodes: self.nodes, dir: Some(self.out.join(dir)), ..Options::new(&kore.program) }
    }
}

pub fn print_latency(what: &str, report: &Value) {
    let [rate, p50, p99, p999, max, failed] =
        ["updates_per_s", "p50_ms", "p99_ms", "p999_ms", "max_ms", "failed"]
            .map(|it| figure(report, it));
    println!(
        "{what:<13} {rate:.0} updates/s, p50 {p50:.1} ms, p99 {p99:.1} ms, p99.9 {p999:.1} ms, \
         max {max:.0} ms, {failed} failed"
    );
}

fn print_speed(what: &str, result: &Value) {
    let [bytes, seconds] = ["bytes", "seconds"].map(|it| figure(result, it));
    print!("{what:<13} {:.2} GB in {seconds:.1} s, {:.0} MB/s", bytes / 1e9, bytes / 1e6 / seconds);
    if let Some(new) = result["new_bytes"].as_f64() {
        let [pause, failed] = ["pause_ms", "failed_cuts"].map(|it| figure(result, it));
        print!(", {:.2} GB new, a pause of {pause:.0} ms, {failed} failed cuts", new / 1e9);
    }
    println!();
}
