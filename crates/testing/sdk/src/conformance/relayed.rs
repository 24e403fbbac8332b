//! Gives each library a node of its own behind a [`Relay`], and runs the cases that need one. Those of
//! `update` and of a processor are here.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use futures::future::join_all;
use kore_client::{Client, Fetch, Start};
use kore_local::{Cluster, Options};
use kore_model::{Event, Key, Offset, RequestId, Retention, StreamPartition, Timestamp};
use kore_sdk_tests::messages::{Done, FailureKind, Op, Paged, ProcessorJob, Receipt};
use serde_json::{from_value, json};

use super::cases::until;
use super::processors::{Processors, counter};
use super::relay::Relay;
use super::{late_retries, links, members, random_members, updates, verdicts};
use crate::driver::{Access, Driver, Library};

pub const ADMIN_TIMEOUT: Duration = Duration::from_secs(30);
/// A driver's calls have 5 seconds.
const PAST_TIMEOUT: Duration = Duration::from_secs(7);

/// One library, and its node.
pub struct Relayed<'a> {
    pub processors: Processors<'a>,
    pub admin: &'a Client,
    pub relay: &'a Relay,
    pub kore: &'a Path,
}

/// Runs the cases whose names have the text `only`.
pub async fn run(kore: &Path, libraries: &[Library], seed: u64, only: &str) -> Result<()> {
    let mut nodes = Vec::new();
    for library in libraries {
        let relay = Relay::start().await?;
        let flags = vec!["--advertise".into(), relay.address.clone()];
        let options =
            Options { nodes: 1, partitions: 3, shards: Some(1), flags, ..Options::new(kore) };
        let cluster = Cluster::start(Options { has_kafka: false, ..options })?;
        *relay.node.lock() = cluster.address(0).into();
        nodes.push((library, relay, cluster));
    }
    let failures = join_all(
        nodes.iter().map(|(library, relay, _)| failures(kore, library, relay, seed, only)),
    );
    let failures = failures.await.into_iter().collect::<Result<Vec<_>>>()?.concat();
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    println!("every library commits exactly the events that its program has handled");
    Ok(nodes.iter_mut().try_for_each(|(.., cluster)| cluster.check())?)
}

async fn failures(
    kore: &Path,
    library: &Library,
    relay: &Relay,
    seed: u64,
    only: &str,
) -> Result<Vec<String>> {
    let access = &Access { servers: vec![relay.address.clone()], login: None };
    let admin = &Client::builder().timeout(ADMIN_TIMEOUT).connect(&access.servers).await?;
    let it = &Relayed { processors: Processors { library, access, admin }, admin, relay, kore };
    // These mostly wait for a timeout, so they run beside the others.
    let slow = vec![
        ("an update ends within its timeout", it.slow_update().boxed_local()),
        ("a wrapped outage makes no dead letter", it.hidden_outage("wrapped").boxed_local()),
        (
            "a handler's own timeout makes no dead letter",
            it.hidden_outage("impatient").boxed_local(),
        ),
        ("a processor joins through an outage", it.outage_at_join().boxed_local()),
    ];
    let of_members = vec![
        ("a commit has the seek after a failed one", members::seek_after_abort(it).boxed_local()),
        ("a failed commit undoes a seek", members::abort_after_seek(it).boxed_local()),
        ("a commit has a seek before any poll", members::seek_before_poll(it).boxed_local()),
        ("a seek stops at the end", members::seek_past_end(it).boxed_local()),
        ("the end is fixed when a join returns", members::join_at_end(it).boxed_local()),
        ("a block's end commits no unfinished poll", members::exit_block(it).boxed_local()),
        ("an earlier membership's events are fenced", members::deleted_group(it).boxed_local()),
        ("a hung member does not join again", members::hung(it).boxed_local()),
        ("a hung member keeps no partition", members::hung_in_stable_group(it).boxed_local()),
        ("a late join displaces no newer one", members::late_join(it).boxed_local()),
        ("a removed member displaces no successor", members::late_rejoin(it).boxed_local()),
    ];
    let others = vec![
        ("a failed commit of offsets can be rewound", members::failed_offsets(it).boxed_local()),
        ("a rejoined member commits offsets", members::offsets_after_removal(it).boxed_local()),
        ("an update that read old rows starts again", it.stale_update().boxed_local()),
        ("an update confirms its abort", updates::key_comes_and_goes(it).boxed_local()),
        (
            "an update confirms the size of its reads",
            updates::size_comes_and_goes(it).boxed_local(),
        ),
        ("a handler's lost snapshot is retried", it.lost_snapshot().boxed_local()),
        ("a handler's request ID makes no dead letter", it.batch_with_id().boxed_local()),
        ("any event can be a dead letter, and be replayed", it.odd_events().boxed_local()),
        ("dead letters do not expire by default", it.processors.expiry().boxed_local()),
        ("a dead letter keeps its event's time", it.undated_dead_letter().boxed_local()),
    ];
    let late = vec![
        ("a late retry is not run", late_retries::after_unknown_outcome(it).boxed_local()),
        ("a retry goes by its first send", late_retries::with_first_send(it).boxed_local()),
        ("a fast clock hides no age", late_retries::by_a_fast_clock(it).boxed_local()),
        ("a leave ends within its timeout", members::leave_in_outage(it).boxed_local()),
    ];
    let plodding = vec![
        ("slow members do not fence each other", members::slow(it).boxed_local()),
        ("a held retry does not outlive its ID", late_retries::held_retry(it).boxed_local()),
    ];
    let of_verdicts = vec![
        ("a declared letter has its original", verdicts::declared_letter(it).boxed_local()),
        ("letters are kept in a new stream", verdicts::remade_stream_of_letters(it).boxed_local()),
        ("a handler's cancelled task is retried", verdicts::cancelled_task(it).boxed_local()),
        ("a retry skips no deleted event", verdicts::deleted_in_a_retry(it).boxed_local()),
        ("a restart skips no deleted event", verdicts::deleted_between_processes(it).boxed_local()),
        ("a rewind skips no deleted event", verdicts::deleted_before_a_rewind(it).boxed_local()),
    ];
    let of_links = vec![
        ("a member leaves a silent link", links::silent_member(it).boxed_local()),
        ("a tail leaves a silent link", links::silent_tail(it).boxed_local()),
    ];
    let delaying = vec![
        ("large messages cross a slow link", links::slow(it).boxed_local()),
        ("a processor that loses a race starts", verdicts::race_on_a_long_link(it).boxed_local()),
        ("random steps count each event once", random_members::run(it, seed).boxed_local()),
    ];
    let in_turn = async |cases: Vec<(&str, futures::future::LocalBoxFuture<'_, Result<()>>)>| {
        let mut failures = Vec::new();
        for (case, run) in cases.into_iter().filter(|it| it.0.contains(only)) {
            let failure = |error| format!("{} fails the case: {case}: {error:#}", library.name);
            failures.extend(run.await.err().map(failure));
        }
        failures
    };
    let fixed = [slow, of_members, others, late, plodding, of_verdicts, of_links];
    let fixed = join_all(fixed.map(&in_turn)).await.concat();
    // These delay every answer of the node, so each runs alone.
    Ok([fixed, in_turn(delaying).await].concat())
}

impl Relayed<'_> {
    pub async fn driver(&self) -> Result<Driver> {
        Driver::start(self.processors.library, self.processors.access).await
    }

    pub async fn unhurried_driver(&self) -> Result<Driver> {
        Driver::start_unhurried(self.processors.library, self.processors.access).await
    }

    /// A client that goes round the relay, so that no trap catches its requests.
    pub async fn direct_client(&self) -> Result<Client> {
        let mut map = self.admin.describe().await?;
        let changed = Arc::make_mut(&mut map);
        changed.members.values_mut().for_each(|it| it.address = self.relay.node.lock().clone());
        // No later map may bring the relay's address back.
        changed.version += 1_000_000;
        Ok(self.admin.to_builder().with_map(map))
    }

    async fn slow_update(&self) -> Result<()> {
        self.admin.create_table("slow").await?;
        let update = update("slow", PAST_TIMEOUT)?;
        let reply = self.driver().await?.ask::<Receipt>(update).await?;
        ensure!(
            reply.as_ref().is_err_and(|it| it.kind == FailureKind::NotAttempted),
            "it got {reply:?}"
        );
        Ok(())
    }

    /// The key changes after the read, and the node blames the abort on the batch's own condition.
    async fn stale_update(&self) -> Result<()> {
        self.admin.create_table("stale").await?;
        let driver = self.unhurried_driver().await?;
        let commit = self.relay.hold_all("decided in stale");
        let meddling = async move {
            commit.until_holding().await?;
            Ok(self.admin.put(Key::new("stale", "order"), "refunded").await?)
        };
        tokio::try_join!(driver.ok::<Receipt>(update("stale", Duration::ZERO)?), meddling).map(drop)
    }

    async fn hidden_outage(&self, value: &'static str) -> Result<()> {
        let job = self.job_with(value).await?;
        let outage = self.relay.cut("unreachable");
        let work = async {
            until("the handler has failed six times", async || {
                Ok(counter(self.admin, &job.table, "calls").await? > 6
                    || self.processors.has_passed(&job).await?)
            })
            .await?;
            drop(outage);
            self.processors.catch_up(&job).await
        };
        self.processors.run(&job, work).await?.context("it crashed")?;
        self.processors.check(&job, &[value], &[]).await
    }

    /// The handler goes on with a scan whose snapshot has gone with an earlier table of that name.
    async fn lost_snapshot(&self) -> Result<()> {
        let (job, admin) = (self.job_with("scanning").await?, self.admin);
        admin.create_table("scanned").await?;
        for key in ["a", "b", "c"] {
            admin.put(Key::new("scanned", key), "").await?;
        }
        let first = json!({"op": "page_back", "table": "scanned", "from": "a", "to": "z", "limit": 1, "cursor": ""});
        let page = self.driver().await?.ok::<Paged>(from_value(first)?).await?;
        let cursor = Key::new(&*job.table, "cursor");
        admin.put(cursor.clone(), page.cursor).await?;
        admin.drop_table("scanned").await?;
        admin.create_table("scanned").await?;
        let work = async {
            let has_failed = async || Ok(counter(admin, &job.table, "calls").await? > 1);
            until("the handler has failed", has_failed).await?;
            admin.delete(cursor).await?;
            self.processors.catch_up(&job).await
        };
        self.processors.run(&job, work).await?.context("it crashed")?;
        self.processors.check(&job, &["scanning"], &[]).await
    }

    async fn outage_at_join(&self) -> Result<()> {
        let job = ProcessorJob { group: "cut-off".into(), ..self.job_with("early").await? };
        let outage = self.relay.cut(&job.group);
        let driver = self.driver().await?;
        let work = async {
            tokio::time::sleep(PAST_TIMEOUT).await;
            drop(outage);
            self.processors.catch_up(&job).await
        };
        tokio::select! {
            done = work => done,
            reply = driver.ask::<Done>(Op::Process(job.clone())) => anyhow::bail!("it ended with {reply:?}"),
        }
    }

    /// An abort has used up the ID, as a fenced batch does. A library whose batches can have an ID stops.
    async fn batch_with_id(&self) -> Result<()> {
        let job = self.job_with("named").await?;
        let id = RequestId::chosen(
            "named".into(),
            std::time::SystemTime::now(),
            Duration::from_secs(600),
        );
        _ = self.admin.cancel(id).await?;
        let driver = self.driver().await?;
        let done: &[&str] = tokio::select! {
            done = self.processors.catch_up(&job) => done.map(|()| &["named"])?,
            reply = driver.ask::<Done>(Op::Process(job.clone())) => {
                let reply = reply?;
                ensure!(reply.as_ref().is_err_and(|it| it.reason == "malformed"), "it got {reply:?}");
                &[]
            }
        };
        self.processors.check(&job, done, &[]).await
    }

    /// Each value is too long for a key, so the handler's batch is refused. The last is of the
    /// largest size.
    async fn odd_events(&self) -> Result<()> {
        let (job, admin) =
            (ProcessorJob { gives_up_at: 2, ..self.processors.prepare("odd").await? }, self.admin);
        let events = [
            (5000, Some(-1000)),
            (5000, Some(i64::MIN)),
            (kore_model::limits::EVENT_BYTES - 3, None),
        ]
        .map(|(bytes, ms)| Event {
            created: ms.map(|it| Timestamp(it.cast_unsigned())),
            ..Event::new("key", "x".repeat(bytes))
        });
        for stream in [&*job.stream, "retries"] {
            admin.create_stream(stream, Some(1), Retention::default()).await?;
        }
        for event in &events {
            admin.append(&*job.stream, event.clone()).await?;
        }
        self.processors.run(&job, self.processors.catch_up(&job)).await?.context("it crashed")?;
        let replay = |group: &str| {
            admin.replay_dead_letters(
                group.into(),
                job.dead_letters.as_str().into(),
                "retries".into(),
            )
        };
        ensure!(replay("first").await? == 3, "not every event was a dead letter");
        let page = admin.fetch(Fetch::new("retries", StreamPartition(0), Start::OLDEST)).await?;
        let first = page.records().next().context("the page is empty")??.event;
        ensure!(first == events[0], "an event came back as created at {:?}", first.created);
        let mut times = Vec::new();
        for stream in [&*job.stream, "retries"] {
            let page = admin
                .fetch(Fetch::new(stream, StreamPartition(0), Start::Offset(Offset(2))))
                .await?;
            let last = page.records().next().context("the page is empty")??;
            times.push(last.event.created.unwrap_or(last.time));
        }
        ensure!(times[0] == times[1], "the largest event's creation time has changed: {times:?}");

        admin.drop_stream(&*job.stream).await?;
        ensure!(replay("second").await? == 3, "a letter needs its original");
        Ok(())
    }

    async fn undated_dead_letter(&self) -> Result<()> {
        let (job, admin) = (
            ProcessorJob { gives_up_at: 2, ..self.processors.prepare("undated").await? },
            self.admin,
        );
        admin.create_stream(&*job.stream, Some(1), Retention::default()).await?;
        admin.append(&*job.stream, Event::new("key", "x".repeat(5000))).await?;
        self.processors.run(&job, self.processors.catch_up(&job)).await?.context("it crashed")?;
        let first_of = async |stream: &str| {
            let page = admin.fetch(Fetch::new(stream, StreamPartition(0), Start::OLDEST)).await?;
            anyhow::Ok(page.records().next().context("the page is empty")??)
        };
        let (original, letter) = (first_of(&job.stream).await?, first_of(&job.dead_letters).await?);
        ensure!(letter.event.created == Some(original.time), "it has {:?}", letter.event.created);
        Ok(())
    }

    /// Prepares a stream that has one event.
    pub async fn job_with(&self, value: &'static str) -> Result<ProcessorJob> {
        let job = self.processors.prepare(value).await?;
        self.admin.create_stream(&*job.stream, Some(1), Retention::default()).await?;
        self.processors.append(&job, &[(0, value)]).await?;
        Ok(job)
    }
}

fn update(table: &str, wait: Duration) -> Result<Op> {
    let key = json!({"table": table, "key": "order"});
    let put = json!({"kind": "put", "key": key, "value": format!("decided in {table}")});
    let batch = json!({"conditions": [{"kind": "absent", "key": key}], "writes": [put]});
    Ok(Op::Update {
        key: from_value(key)?,
        batch: from_value(batch)?,
        wait_ms: wait.as_millis() as u64,
    })
}
