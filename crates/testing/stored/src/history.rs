//! Has a release write every kind of record, and makes a fixture of them.
//!
//! The cluster runs three times, and writes the same kinds of record in each *era*. Its clocks leap
//! an hour between the eras, which logs a Retime where the release has one. A node is replaced, and
//! the groups begin a new epoch. The first two eras end
//! up in checkpoints and in a backup. The third is in the log's tail, if the nodes are killed.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kafka_protocol::records::Record;
use kore_local::{Cluster, Host, Options};
use serde_json::json;

use crate::contents::{Contents, TIMER_CHANGES, TIMERS};
use crate::kafka::{self, Group, Producer, TOPIC, record};
use crate::report::Report;
use crate::shell::{ABORTED, Shell, text, until};
use crate::transfers::{self, Transfers};
use crate::{BACKUPS, Brief, Fixture, NODES, ONCE_COMPACTED, PARTITIONS, pack};

/// A lifetime that no test will outlast.
pub(crate) const LONG: &str = "50years";
const TABLES: [&str; 3] = ["orders", "accounts", "holds"];
const STREAMS: [&str; 7] =
    ["payments", "hold-changes", "trimmed", "grown", "compacted", ONCE_COMPACTED, TOPIC];

/// Has a release of Kore write data directories and a backup, and packs them as a fixture.
#[derive(clap::Parser)]
pub struct Recipe {
    /// That release's `kore` program
    binary: PathBuf,
    /// The archive to write, whose name ends in .tar.zst
    archive: PathBuf,
    /// End with SIGKILL, and remember generated IDs. Otherwise end with SIGTERM, and forget them
    #[arg(long)]
    kill: bool,
    /// An earlier release, which founds the cluster and is then upgraded
    #[arg(long, value_name = "BINARY")]
    founder: Option<PathBuf>,
    /// One more flag for `kore serve`
    #[arg(long, allow_hyphen_values = true)]
    flag: Vec<String>,
    /// The nodes listen at 127.77.SUBNET.*, where no test does. A later start dials those addresses
    #[arg(long, default_value_t = 0)]
    subnet: u8,
    /// Write only a brief history, on so many nodes, and end with SIGKILL
    #[arg(long, value_name = "NODES")]
    brief: Option<usize>,
    /// Have so many partitions share the three Raft groups. This needs cluster version 6
    #[arg(long, value_name = "PARTITIONS")]
    shared: Option<u32>,
    /// Write only streams that are just under their limits, on one node with a tier
    #[arg(long)]
    near_limits: bool,
    /// Write only a brief history, on one node that has a continuous backup and a standby
    #[arg(long)]
    standby: bool,
    /// Write only one node that serves while a stop is in doubt. This needs cluster version 7 or less
    #[arg(long)]
    in_doubt: bool,
    /// Write only six nodes whose racks are changed. This needs cluster version 8
    #[arg(long)]
    changed_racks: bool,
    /// Secure the cluster
    #[arg(long, requires = "brief")]
    secure: bool,
}

/// A running cluster, and what has been written to it.
struct History {
    nodes: Cluster,
    shell: Shell,
    /// The commands whose output a report has.
    reads: Vec<String>,
    producers: Vec<Producer>,
    groups: Vec<Group>,
    transfers: Transfers,
    timers: Vec<String>,
    remembers_generated_ids: bool,
}

impl Recipe {
    pub fn write(&self) -> Result<()> {
        if self.near_limits {
            let mut options = Options { env: vec![], fsync_delay: None, ..self.options()? };
            options.hosts.truncate(1);
            return crate::NearLimits::write(options, &self.archive);
        }
        if self.in_doubt {
            let mut options = Options { fsync_delay: None, ..self.options()? };
            options.hosts.truncate(1);
            return crate::InDoubt::write(options, &self.archive);
        }
        if self.changed_racks {
            let hosts = self.hosts(crate::ChangedRacks::NODES);
            let options = Options { env: vec![], fsync_delay: None, hosts, ..self.options()? };
            return crate::ChangedRacks::write(options, &self.archive);
        }
        if self.standby {
            let options = Options { env: vec![], fsync_delay: None, ..self.options()? };
            return crate::StoredStandby::write(options, &self.archive);
        }
        if let Some(nodes) = self.brief {
            let mut options = Options { secure: self.secure, env: vec![], ..self.options()? };
            options.hosts.truncate(nodes);
            return Brief::write(options, &self.archive);
        }
        let mut history = History::begin(self.options()?, self.kill)?;
        history.write_era("first")?;

        history.replace_a_node()?;
        history.restart(self, 1)?;
        history.begin_an_epoch()?;
        history.write_era("second")?;
        history.back_up("")?;
        history.force_checkpoints()?;
        let (backup_name, backup) = history.back_up_amid_transfers()?;

        if self.kill {
            history.nodes.options_mut().flags[0] = "--log-size=16MiB".into();
        }
        history.restart(self, 0)?;
        history.back_up("--incremental")?;
        history.write_era("third")?;
        let directories = history.end_amid_transfers(self.kill)?;
        pack(&Fixture { directories, backup_name, backup }, &history.nodes, &self.archive)
    }

    fn hosts(&self, nodes: usize) -> Vec<Host> {
        let host =
            |node| Host { address: format!("127.77.{}.{node}:17420", self.subnet), prefix: vec![] };
        (1..=nodes).map(host).collect()
    }

    fn options(&self) -> Result<Options> {
        // Without the request IDs, only its producer's row shows a Kafka retry to be one.
        let id_window = humantime::parse_duration(if self.kill { LONG } else { "2s" })?;
        let small = ["--log-size=1MiB", "--http-listen=off"].map(String::from);
        Ok(Options {
            partitions: self.shared.unwrap_or(PARTITIONS),
            raft_groups: self.shared.map(|_| PARTITIONS),
            shards: Some(2),
            hosts: self.hosts(NODES),
            id_window: Some(id_window),
            // Batches then stay undecided for long enough to be caught so.
            fsync_delay: Some(Duration::from_millis(30)),
            flags: small.into_iter().chain(self.flag.clone()).collect(),
            env: clock_behind(2)?,
            // The first releases lack that flag.
            trusts_clock: false,
            ..Options::new(self.founder.as_ref().unwrap_or(&self.binary))
        })
    }
}

impl History {
    fn begin(options: Options, remembers_generated_ids: bool) -> Result<Self> {
        let mut nodes = Cluster::start(options)?;
        let shell = Shell::of(&mut nodes);
        for creation in [
            "table create orders".into(),
            "table create accounts".into(),
            "table create filler".into(),
            format!("table create {}", transfers::TABLE),
            format!("table create holds --changes hold-changes --retention {LONG}"),
            format!("table create {TIMERS} --changes {TIMER_CHANGES} --retention {LONG}"),
            format!("stream create {} --retention forever", transfers::STREAM),
            format!("stream create payments --retention {LONG} --retention-bytes 100000000"),
            "stream create trimmed --partitions 1 --retention forever".into(),
            "stream create grown --partitions 1 --retention forever".into(),
            "stream create compacted --partitions 1 --compact".into(),
            format!("stream create {ONCE_COMPACTED} --partitions 1 --compact"),
            format!("stream create {TOPIC} --partitions 1 --retention forever"),
        ] {
            shell.run(&creation)?;
        }
        ["compacted", ONCE_COMPACTED].iter().try_for_each(|stream| compact(&shell, stream))?;
        shell.run(&format!("stream alter {ONCE_COMPACTED} --compact=false --retention forever"))?;

        let mut reads = ["table list", "stream list", "user list"].map(String::from).to_vec();
        reads.extend(TABLES.map(|table| format!("table export {table}")));
        reads.extend(STREAMS.map(|stream| format!("stream fetch {stream}")));
        reads.extend(STREAMS.map(|stream| format!("stream end {stream}")));
        let (producers, groups, transfers, timers) = Default::default();
        Ok(Self {
            nodes,
            shell,
            reads,
            producers,
            groups,
            transfers,
            timers,
            remembers_generated_ids,
        })
    }

    /// Starts the recipe's release, with the clocks so many hours behind, and has it accept them.
    fn restart(&mut self, recipe: &Recipe, hours: u32) -> Result<()> {
        self.stop()?;
        let options = self.nodes.options_mut();
        let is_upgrade = options.binary != recipe.binary;
        (options.binary, options.env) = (recipe.binary.clone(), clock_behind(hours)?);
        (0..NODES).try_for_each(|node| self.nodes.restart(node))?;
        self.nodes.wait_ready()?;
        self.shell = Shell::of(&mut self.nodes);
        if is_upgrade {
            until("it is upgraded", || Ok(self.shell.try_run("cluster upgrade --yes")?.code == 0))?;
        }
        self.shell.accept_clocks()?;
        self.await_health()
    }

    fn replace_a_node(&mut self) -> Result<()> {
        self.nodes.wipe(NODES - 1)?;
        self.nodes.restart(NODES - 1)?;
        self.await_health()
    }

    /// Two nodes come back from a power cut without the third, and an operator trusts their disks.
    fn begin_an_epoch(&mut self) -> Result<()> {
        self.nodes.forget_flush_records();
        self.nodes.kill_all();
        (0..NODES - 1).try_for_each(|node| self.nodes.restart(node))?;
        let hasty = self.shell.clone().with_timeout(Duration::from_secs(2));
        until("the cluster serves", || {
            hasty.try_run("cluster trust-disk --all --yes")?;
            Ok(hasty.try_run("table list")?.code == 0
                && hasty.try_run("table count orders")?.code == 0)
        })?;
        self.nodes.restart(NODES - 1)?;
        self.await_health()
    }

    fn await_health(&mut self) -> Result<()> {
        self.nodes.wait_ready()?;
        self.shell.run("cluster status --wait 60s").map(drop)
    }

    fn version(&self) -> Result<u64> {
        self.shell.run("cluster version")?[0]["cluster_version"].as_u64().context("no version")
    }

    fn stop(&mut self) -> Result<()> {
        for node in 0..NODES {
            ensure!(self.nodes.stop(node).is_some_and(|it| it.success()), "a node did not stop");
        }
        Ok(())
    }

    fn write_era(&mut self, era: &str) -> Result<()> {
        self.write_rows(era)?;
        self.write_request_ids(era)?;
        self.write_streams(era)?;
        self.write_groups(era)?;
        if self.version()? >= 6 {
            self.write_ordered_table(era)?;
            self.write_compressed_events(era)?;
        }
        self.write_names_and_users(era)
    }

    fn write_rows(&mut self, era: &str) -> Result<()> {
        for n in 0..6 {
            self.shell.run(&format!(
                "batch --put orders {era}/{n} paid-{n} --put-for orders {era}/claim/{n} {n} {LONG} \
                 --add accounts counter/{n} {n} --add-within accounts {era}/{n} 5 0..9 \
                 --put-for holds {era}/long/{n} held {LONG} --put-for holds {era}/short/{n} held 1ms \
                 --put-for orders {era}/gone/{n} expired 1ms --append payments merchant/{n} {era}"
            ))?;
        }
        for line in [
            format!("batch --delete orders {era}/0 --put orders {era}/1 refunded"),
            format!("batch --delete holds {era}/long/0 --put holds {era}/long/1 kept"),
            format!(
                "batch --put orders {era}/routed 1 --routing-key orders {era}/routed merchant/1"
            ),
            format!(
                "batch --file - < {}",
                json!({"parts": [{"put": {"table": "orders", "key": era, "value": {"base64": "AP8="}}}]})
            ),
            "table add accounts stock 3 --floor 0 --ceiling 100 --escrow".into(),
        ] {
            self.shell.run(&line)?;
        }
        until("the short holds have fired", || {
            let changes = self.shell.run("stream fetch hold-changes")?;
            let is_short = |key: &str| key.starts_with(&format!("{era}/short/"));
            Ok(changes.iter().filter(|it| text(it, "key").is_ok_and(is_short)).count() == 12)
        })
    }

    /// Each ID is looked up, and each batch with a chosen one is sent again.
    fn write_request_ids(&mut self, era: &str) -> Result<()> {
        let parts = format!(
            "--get orders {era}/2 --add-within accounts paid 1 0.. --append payments id {era}"
        );
        let committed = format!("batch --request-id {era}-paid --keep {LONG} {parts}");
        let aborted = format!(
            "batch --request-id {era}-failed --keep {LONG} --if-absent orders {era}/2 {parts}"
        );
        self.shell.run(&committed)?;
        let date = if self.version()? >= 8 { crate::report::FIRST_SENT } else { "" };
        for line in [&aborted, &format!("batch cancel {era}-cancelled --keep {LONG} {date}")] {
            let printed = self.shell.try_run(line)?;
            ensure!(
                printed.code == ABORTED || printed.is_cancelled(),
                "`kore {line}` did not abort"
            );
        }
        if self.version()? >= 3 {
            self.shell.run("cluster forget ids --kept-longer-than 60years --yes")?;
        }
        let generated = self.shell.run(&format!("batch {parts}"))?;
        let generated = text(&generated[0], "request_id")?.to_owned();
        let chosen = ["paid", "failed", "cancelled"].map(|name| format!("{era}-{name}"));
        let ids = chosen.into_iter().chain(self.remembers_generated_ids.then_some(generated));
        self.reads.extend(ids.map(|id| format!("batch inspect {id}")).chain([committed, aborted]));
        Ok(())
    }

    fn write_streams(&mut self, era: &str) -> Result<()> {
        let shell = &self.shell;
        kafka::produce(shell, "trimmed", &[record("trimmed", Some(era))])?;
        let kept = kafka::produce(shell, "trimmed", &[record("kept", Some(era))])?;
        kafka::trim(shell, "trimmed", kept)?;
        shell.run(&format!("stream alter grown --partitions {}", self.producers.len() + 1))?;
        for n in 0..4 {
            shell.run(&format!("batch --append grown key/{n} {era}"))?;
        }
        kafka::produce(shell, "compacted", &[record(era, Some("new"))])?;
        self.producers.push(Producer::run(shell, self.version()? >= 3)?);
        Ok(())
    }

    fn write_ordered_table(&mut self, era: &str) -> Result<()> {
        let (table, changes) = (format!("{era}-ordered"), format!("{era}-ordered-changes"));
        self.shell.run(&format!(
            "table create {table} --ordered --changes {changes} --retention {LONG}"
        ))?;
        for n in [5, 1, 7, 3, 2, 8] {
            self.shell.run(&format!(
                "batch --put {table} order/{n} paid --put {table} entry/{n} {n} \
                 --routing-key {table} entry/{n} merchant/1"
            ))?;
        }
        self.shell.run(&format!("table delete {table} order/3"))?;
        let scans = ["", "--from order/2 --to order/8", "--routing-key merchant/1 --reverse"];
        self.reads.extend(scans.map(|flags| format!("table scan {table} {flags}")));
        self.reads.push(format!("stream fetch {changes}"));
        Ok(())
    }

    /// The stream has a quota. Its large record batch is logged as a bundle, and its other events are
    /// compressed in their segments.
    fn write_compressed_events(&mut self, era: &str) -> Result<()> {
        let (stream, value) =
            (format!("{era}-packed"), |n| format!("{era} {n} paid. ").repeat(200));
        self.shell.run(&format!("stream create {stream} --retention forever --quota 1GiB"))?;
        let bundled = |n: i32| Record {
            offset: n.into(),
            sequence: n - 1,
            key: None,
            ..record("", Some(&value(n)))
        };
        kafka::produce(&self.shell, &stream, &Vec::from_iter((0..8).map(bundled)))?;
        let append = |n| json!({"append": {"stream": stream, "value": value(n)}});
        let batch = json!({"parts": Vec::from_iter((0..16).map(append))});
        self.shell.run(&format!("batch --file - < {batch}"))?;
        self.reads.extend(["fetch", "end"].map(|verb| format!("stream {verb} {stream}")));
        Ok(())
    }

    fn write_groups(&mut self, era: &str) -> Result<()> {
        self.shell.run(&format!("group consume {era}-native payments --limit 4"))?;
        self.shell.run(&format!("group reset {era}-reset payments --to-offset 1"))?;
        self.shell.run(&format!("group reset {era}-deleted payments --to-end"))?;
        self.shell.run(&format!("group delete {era}-deleted"))?;
        let names = ["native", "reset", "deleted"];
        self.reads.extend(names.map(|name| format!("group describe {era}-{name}")));
        let offset = self.groups.len() as i64 + 1;
        self.groups.push(Group::run(&self.shell, &format!("{era}-kafka"), offset)?);
        Ok(())
    }

    /// A table and a stream are dropped, and their names are used again.
    fn write_names_and_users(&mut self, era: &str) -> Result<()> {
        let create =
            [format!("table create {era}"), format!("stream create {era} --retention forever")];
        let write = |key| [format!("batch --put {era} {key} 1 --append {era} {key} 1")];
        let drop = [format!("table drop {era} --yes"), format!("stream drop {era} --yes")];
        let users = [
            format!("user create {era} --grant read,write:table:orders --connections 5"),
            format!("user grant {era} read:stream:pay* admin:cluster read:group:ledger"),
            format!("user revoke {era} write:table:orders"),
            format!("user quota {era} --requests-per-second 100 --bytes-per-second 1MB"),
            format!("user create-token {era}"),
            "user create dropped".into(),
            "user drop dropped".into(),
        ];
        for line in
            [&create[..], &write("dropped"), &drop, &create, &write("kept"), &users].concat()
        {
            self.shell.run(&line)?;
        }
        self.reads.extend([format!("table export {era}"), format!("stream fetch {era}")]);
        Ok(())
    }

    /// Turns each node's log over.
    fn force_checkpoints(&self) -> Result<()> {
        fill(&self.shell, 30)
    }

    fn back_up(&self, flags: &str) -> Result<String> {
        back_up(&self.shell, &self.nodes, flags)
    }

    fn back_up_amid_transfers(&mut self) -> Result<(String, Contents)> {
        let (report, mut name) = (self.report()?, String::new());
        let transfers = self.transfers.run_around(&self.shell, || {
            name = back_up(&self.shell, &self.nodes, "--incremental")?;
            Ok(())
        })?;
        Ok((name, self.contents(report, transfers)))
    }

    /// Before a clean stop, checkpoints are written while batches are undecided.
    fn end_amid_transfers(&mut self, kill: bool) -> Result<Contents> {
        let (report, shell, mut transfers) =
            (self.report()?, self.shell.clone(), self.transfers.clone());
        transfers.run_around(&shell, || {
            if kill {
                self.nodes.kill_all();
                return Ok(());
            }
            fill(&shell, 12)?;
            self.stop()
        })?;
        Ok(self.contents(report, transfers))
    }

    /// Reports all that is settled, and then sets a timer.
    fn report(&mut self) -> Result<Report> {
        let report = Report::make(&self.shell, &self.reads)?;
        let timer = format!("timer/{}", self.timers.len());
        self.shell.run(&format!("batch --put-for {TIMERS} {timer} set 8s"))?;
        self.timers.push(timer);
        Ok(report)
    }

    fn contents(&self, report: Report, transfers: Transfers) -> Contents {
        let (producers, groups) = (self.producers.clone(), self.groups.clone());
        Contents { report, producers, groups, transfers, timers: self.timers.clone() }
    }
}

fn back_up(shell: &Shell, nodes: &Cluster, flags: &str) -> Result<String> {
    let location = nodes.dir().join(BACKUPS);
    shell.init_backups(&location)?;
    let created = shell.run(&format!("backup create {} {flags}", location.display()))?;
    Ok(text(&created[0], "name")?.into())
}

/// Writes so many rows of 100 kB at once. They take almost no room in an archive.
fn fill(shell: &Shell, rows: u32) -> Result<()> {
    let put = |n| shell.run(&format!("batch --put filler {} {}", n % 6, "x".repeat(100_000)));
    std::thread::scope(|threads| {
        let puts = Vec::from_iter((0..rows).map(|n: u32| threads.spawn(move || put(n))));
        puts.into_iter().try_for_each(|put| put.join().expect("it does not panic").map(drop))
    })
}

/// Appends an event that is replaced, and one that is deleted. Waits until they and the tombstone are gone.
pub(crate) fn compact(shell: &Shell, stream: &str) -> Result<()> {
    let set_lag = |lag| {
        kafka::configure(
            shell,
            stream,
            &[("delete.retention.ms", "1"), ("max.compaction.lag.ms", lag)],
        )
    };
    for (key, value) in [
        ("replaced", Some("old")),
        ("deleted", Some("old")),
        ("replaced", Some("new")),
        ("deleted", None),
        ("last", Some("new")),
    ] {
        kafka::produce(shell, stream, &[record(key, value)])?;
    }
    set_lag("1")?;
    // Each replica compacts by itself, and any may serve a fetch.
    let mut clean_fetches = 0;
    until("the stream is compacted", || {
        let events = shell.run(&format!("stream fetch {stream}"))?;
        let is_clean = events.iter().all(|event| event["value"] == "new");
        clean_fetches = if is_clean { clean_fetches + 1 } else { 0 };
        Ok(clean_fetches == 20)
    })?;
    set_lag("86400000")
}

fn clock_behind(hours: u32) -> Result<Vec<(String, String)>> {
    let library = kore_local::libfaketime().context("libfaketime is not installed")?;
    Ok(vec![
        ("LD_PRELOAD".into(), library.display().to_string()),
        ("FAKETIME".into(), format!("-{hours}h")),
        ("FAKETIME_DONT_FAKE_MONOTONIC".into(), "1".into()),
    ])
}
