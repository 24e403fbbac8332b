//! Runs `kore backup follow` while it is killed and its store fails, and picks restore points to check. A
//! standby follows it, and takes over at the end.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use kore_client::Client;
use kore_local::Cluster;
use kore_s3::{S3Server, StoreCondition};
use rand::Rng;
use rand::rngs::StdRng;
use tokio::process::Child;

use super::command::{self, Kore};
use super::journal::Journal;
use super::{Taken, check, main_ends};
use crate::wait;

/// A standby cluster, with a process for each of its machines.
pub(super) struct SecondSite {
    location: String,
    cluster: Cluster,
    standbys: BTreeMap<usize, Child>,
    follower: Option<Child>,
}

impl SecondSite {
    pub fn new(location: String, cluster: Cluster) -> Self {
        Self { location, cluster, standbys: BTreeMap::new(), follower: None }
    }

    /// Makes a planned switch while the journal's writers run. Returns how many of their batches the
    /// standby has, which must include all that were ever acknowledged.
    pub async fn switch(
        mut self,
        kore: &Kore,
        old: &Client,
        journal: &mut Journal,
    ) -> Result<usize> {
        // The main job has ended, and a fenced cluster gives no offsets.
        let main_ends = wait::until("all partitions answer", || main_ends(old)).await?;
        let kept = kore.run(&["standby", "promote", &self.location, "--yes"]).await?;
        ensure!(kept["nothing_lost"] == true, "the promotion says {kept}");
        journal.await_fence().await?;
        for node in 0..self.cluster.nodes() {
            if !self.standbys.contains_key(&node) {
                self.restart_standby(kore, node).await?;
            }
        }
        for standby in self.standbys.values_mut() {
            let ended = tokio::time::timeout(wait::WAIT_TIMEOUT, standby.wait()).await??;
            ensure!(ended.success(), "a standby has failed");
        }
        command::start(&mut self.cluster)?;
        let (choice, summary) = (String::new(), String::new());
        let all =
            Taken { location: self.location, choice, summary, began: Instant::now(), main_ends };
        check(&self.cluster, journal, &all).await.context("the promoted standby")
    }

    async fn restart_standby(&mut self, kore: &Kore, node: usize) -> Result<()> {
        if let Some(mut running) = self.standbys.remove(&node) {
            running.kill().await?;
        }
        let (nodes, dir) = (self.cluster.addresses().join(","), self.cluster.data_dir(node));
        let into = format!("--into={}={}", self.cluster.address(node), dir.display());
        let standby = kore.spawn(&["standby", "run", &self.location, "--nodes", &nodes, &into])?;
        self.standbys.insert(node, standby);
        Ok(())
    }
}

/// Returns so many points. Each comes after one more fault, while the nodes have their own.
pub(super) async fn take_points(
    kore: &Kore,
    client: &Client,
    servers: &str,
    s3: &S3Server,
    (count, mut rng): (usize, StdRng),
    site: &mut SecondSite,
) -> Result<Vec<Taken>> {
    let location = site.location.clone();
    let words = ["backup", "follow", &location, "--servers", servers, "--timeout=60s"];
    let start = || kore.spawn(&[&words[..], &["--every=300ms", "--base-every=30s"]].concat());
    let (mut follower, mut taken) = (start()?, Vec::new());
    for number in 0..count {
        let main_ends = wait::until("all partitions answer", || main_ends(client)).await?;
        let (since, instant) = (SystemTime::now(), Instant::now());
        let newer = || newest_point(kore, &location, since);
        let time = wait::until("the backup has a new restore point", newer).await?;
        ensure!(follower.try_wait()?.is_none(), "the backup has ended");
        site.restart_standby(kore, number % site.cluster.nodes()).await?;
        let choice = format!("--at={}", humantime::format_rfc3339_millis(time));
        eprintln!("took restore point {} after {:.1?}", number + 1, instant.elapsed());
        let (location, began) = (location.clone(), instant + time.duration_since(since)?);
        taken.push(Taken { location, summary: choice.clone(), choice, began, main_ends });

        match number % 4 {
            0 => follower.kill().await?,
            1 => s3.set_condition(StoreCondition::LosesAnswers),
            2 => s3.set_condition(StoreCondition::Away),
            _ => s3.set_condition(StoreCondition::Hung),
        }
        tokio::time::sleep(Duration::from_millis(rng.random_range(500..4000))).await;
        s3.set_condition(StoreCondition::Well);
        if number % 4 == 0 {
            follower = start()?;
        }
    }
    site.follower = Some(follower);
    Ok(taken)
}

/// The time of the newest cut, if that is after `since` and is not the base that began its window.
async fn newest_point(kore: &Kore, location: &str, since: SystemTime) -> Result<SystemTime> {
    let list = kore.run(&["backup", "list", location]).await?;
    let window = list["windows"].as_array().and_then(|it| it.last()).context("it has no base")?;
    let time = humantime::parse_rfc3339(window["to"].as_str().unwrap_or_default())?;
    ensure!(time > since && window["to"] != window["from"], "its last window is {window}");
    Ok(time)
}
