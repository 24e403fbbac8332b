//! Runs every library at once against one secured cluster: first through fixed cases, and then under
//! load while leaders are killed and frozen. The checker judges the history of that load.

mod cases;
mod cut_links;
mod enclosed;
mod fast_clock;
mod fast_gets;
mod faults;
mod late_copy;
mod late_retries;
mod links;
mod members;
mod moved_nodes;
mod name_servers;
mod names;
mod processors;
mod proxy;
mod queries;
mod random_members;
mod readers;
mod recording;
mod relay;
mod relay_tail;
mod relayed;
mod resets;
mod rotation;
mod scripted;
mod settings;
mod shares;
mod short_ids;
mod slow_node;
mod stale_tail;
mod updates;
mod verdicts;
mod writers;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use kore_check::History;
use kore_client::{Client, Grant, Quotas};
use kore_local::{Cluster, Options};
use kore_model::Retention;

use self::enclosed::EnclosedCase;
use self::recording::{Phase, Recording, Role};
use crate::driver::{Access, Driver, GivenToken, Library};

const PARTITIONS: u32 = 12;
const ORDERS: &str = "app.orders";
const PAYMENTS: &str = "app.payments";
/// Group members publish here. It has fewer partitions than the cluster, so it is routed otherwise.
const POSTINGS: &str = "app.postings";
const POSTINGS_PARTITIONS: u32 = 5;
const GRANTS: [&str; 4] = [
    "read,write:table:app.*",
    "read,write:stream:app.*",
    "read,write:group:app.*",
    "admin,read:table:ordered.*",
];
const WRITERS_PER_LIBRARY: usize = 6;
const PAUSE_LIMIT: Duration = Duration::from_secs(1);
/// No machine is busy enough to excuse this. It is less than a fault lasts, so a library that waits
/// for the node to come back fails, even if every other does the same.
const PAUSE_CEILING: Duration = Duration::from_secs(5);

/// Run every library through fixed cases, and then through killed and frozen leaders
#[derive(clap::Args)]
pub struct Args {
    /// The `kore` program
    #[arg(long)]
    kore: PathBuf,
    /// NAME=COMMAND, once for each library. The first is the reference
    #[arg(long = "driver", required = true)]
    libraries: Vec<Library>,
    /// How many times to kill a leader and then freeze one
    #[arg(long, default_value_t = 2)]
    rounds: usize,
    /// Fail on any pause over a second. Otherwise such a pause must also be twice the reference's,
    /// or three times that of the quickest library's calls, because a busy machine delays the elections themselves.
    /// A pause over 5 seconds always fails
    #[arg(long)]
    strict: bool,
    /// Chooses the random steps of each library's consumers
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Run only the random steps, with this many seeds from --seed on
    #[arg(long)]
    seeds: Option<u64>,
    /// Run only the cases behind a relay whose names have this text
    #[arg(long, value_name = "TEXT")]
    relayed: Option<String>,
    /// Run only the cases whose nodes the suite plays itself
    #[arg(long)]
    scripted: bool,
    /// Run only the cases of changing credentials, failing names and broken links
    #[arg(long)]
    dialling: bool,
    /// This process has its own namespaces, for this case
    #[arg(long, hide = true)]
    enclosed: Option<EnclosedCase>,
    /// Where to write the history and the nodes' logs
    #[arg(long, default_value = "target/sdk/conformance")]
    out: PathBuf,
}

/// Three processes for each library. A busy client hears of an election from its other calls. One
/// with a single call or a single tail must notice a frozen leader by itself.
struct Drivers {
    busy: Vec<Driver>,
    writing: Vec<Driver>,
    tailing: Vec<Driver>,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        if let Some(case) = self.enclosed {
            return case.run_here(&self.kore, &self.libraries).await;
        } else if self.dialling {
            return self.dial().await;
        } else if let Some(only) = &self.relayed {
            return relayed::run(&self.kore, &self.libraries, self.seed, only).await;
        } else if let Some(seeds) = self.seeds {
            for seed in self.seed..self.seed + seeds {
                relayed::run(&self.kore, &self.libraries, seed, "random steps").await?;
            }
            return Ok(());
        }
        resets::run(&self.libraries).await?;
        relay_tail::run(&self.libraries).await?;
        shares::run(&self.libraries).await?;
        fast_gets::run(&self.libraries).await?;
        if self.scripted {
            return Ok(());
        }
        relayed::run(&self.kore, &self.libraries, self.seed, "").await?;
        moved_nodes::run(&self.kore, &self.libraries).await?;
        self.dial().await?;
        stale_tail::run(&self.kore, &self.libraries).await?;
        fast_clock::run(&self.kore, &self.libraries).await?;
        late_copy::run(&self.kore, &self.libraries).await?;
        slow_node::run(&self.kore, &self.libraries).await?;
        _ = std::fs::remove_dir_all(self.out.join("cluster"));
        let mut cluster = Cluster::start(Options {
            partitions: PARTITIONS,
            dir: Some(self.out.join("cluster")),
            shards: Some(2),
            has_kafka: false,
            secure: true,
            ..Options::new(&self.kore)
        })?;
        let (admin, access) = prepare(&cluster).await?;
        let start = || try_join_all(self.libraries.iter().map(|it| Driver::start(it, &access)));
        let (busy, writing, tailing) = tokio::try_join!(start(), start(), start())?;
        let drivers = Drivers { busy, writing, tailing };

        let libraries = self.libraries.iter().zip(&drivers.busy);
        try_join_all(
            libraries.map(|(library, driver)| cases::run(library, driver, &admin, &access)),
        )
        .await?;

        let recording = Recording::new(admin.describe().await?.catalog.clone());
        let loaded = self.load(&mut cluster, &admin, &drivers, &recording).await;
        let records = recording.save(&self.out.join("history.jsonl"))?;
        loaded?;
        cluster.check()?;
        let report = kore_check::check(&History::merge(vec![records])?)?;
        println!("{report}");
        let pauses = self.judge_pauses(&recording, &drivers);
        ensure!(report.is_clean(), "the history in {} breaks Kore's promises", self.out.display());
        let kore_check::Tally { committed, repeated, saves, .. } = report.tally;
        ensure!(committed.min(repeated).min(saves) > 0, "the load was too light to prove anything");
        pauses?;
        short_ids::run(&mut cluster, &admin, &drivers.busy).await?;
        drop(cluster);
        Ok(std::fs::remove_dir_all(self.out.join("cluster"))?)
    }

    async fn dial(&self) -> Result<()> {
        settings::run(&self.kore, &self.libraries).await?;
        rotation::run(&self.kore, &self.libraries).await?;
        EnclosedCase::Names.run_in_copy(&self.kore, &self.libraries)?;
        EnclosedCase::CutLinks.run_in_copy(&self.kore, &self.libraries)
    }

    async fn load(
        &self,
        cluster: &mut Cluster,
        admin: &Client,
        Drivers { busy: drivers, writing, tailing }: &Drivers,
        recording: &Recording,
    ) -> Result<()> {
        let busy = drivers.iter().cycle().take(WRITERS_PER_LIBRARY * drivers.len());
        let writers = busy
            .map(|it| (it, Role::Writer))
            .chain(writing.iter().map(|it| (it, Role::LoneWriter)));
        let writing = async {
            try_join_all(writers.map(|(it, role)| writers::run(recording, it, role, drivers)))
                .await?;
            readers::end_payments(recording, &drivers[0]).await
        };
        let readers = drivers.iter().zip(tailing);
        let reading =
            try_join_all(readers.map(|(it, tailing)| readers::run(recording, it, tailing, admin)));
        let harming = async {
            faults::run(recording, cluster, admin, self.rounds).await?;
            recording.enter(Phase::Stopping);
            Ok(())
        };
        tokio::try_join!(writing, reading, harming)?;
        readers::audit(recording, drivers, admin).await.context("the final reads")
    }

    fn judge_pauses(&self, recording: &Recording, drivers: &Drivers) -> Result<()> {
        println!(
            "\nThe longest pause in ms, from a call to its result, or from a commit to its delivery:"
        );
        println!("library         calls  one call     tail    group");
        let mut longest = Vec::new();
        for Library { name, .. } in &self.libraries {
            let pauses = [Role::Writer, Role::LoneWriter, Role::Tail, Role::Member]
                .map(|it| recording.pause(name, it));
            let [calls, lone, tail, group] = pauses.map(|pause| pause.as_millis());
            println!("{name:12} {calls:8} {lone:9} {tail:8} {group:8}");
            longest.push((name, pauses.into_iter().max().unwrap_or_default()));
        }
        let busy_pauses = self.libraries.iter().map(|it| recording.pause(&it.name, Role::Writer));
        let election = busy_pauses.min().unwrap_or_default();
        let usual = PAUSE_LIMIT.max((3 * election).min(2 * longest[0].1));
        for ((name, pause), driver) in longest.into_iter().zip(&drivers.busy) {
            // A busy machine does not starve all libraries alike, and only the time that one could run counts.
            let excused = usual.div_f64(1.0 - driver.starved_share()?.min(0.9)).min(PAUSE_CEILING);
            let limit = if self.strict { PAUSE_LIMIT } else { excused };
            ensure!(pause <= limit, "{name} paused for {pause:.2?}, and the limit is {limit:.2?}");
            if pause > PAUSE_LIMIT {
                println!("warning: {name} paused for over a second");
            }
        }
        Ok(())
    }
}

/// Creates the load's tables and streams, and the user that every driver logs in as.
async fn prepare(cluster: &Cluster) -> Result<(Client, Access)> {
    let (ca, servers) = (cluster.ca_file(), cluster.addresses());
    let root = Client::builder().with_files(Some(ca.clone()), Some(cluster.root_token_file()))?;
    let admin = root.timeout(Duration::from_secs(30)).connect(&servers).await?;
    admin.create_table(ORDERS).await?;
    admin.create_table(cases::FORBIDDEN_TABLE).await?;
    admin.create_stream(PAYMENTS, None, Retention::default()).await?;
    admin.create_stream(POSTINGS, Some(POSTINGS_PARTITIONS), Retention::default()).await?;
    let grants = GRANTS.into_iter().map(Grant::parse).collect::<Result<Vec<_>, _>>()?;
    let (token, _) = admin.create_user("app", grants.concat(), Quotas::default()).await?;
    Ok((admin, Access { servers, login: Some((ca, GivenToken::Text(token.expose().into()))) }))
}

/// The present, for the first send of a chosen ID.
fn now_ms() -> u64 {
    kore_model::Timestamp::from(std::time::SystemTime::now()).0
}
