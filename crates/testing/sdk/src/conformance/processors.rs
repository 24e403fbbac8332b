//! The cases of a library's processor. Each process is a new driver, and the same static member.

use anyhow::{Context, Result, bail, ensure};
use kore_client::{Client, DeadLetter, EventRetry, Fetch, Start};
use kore_model::{Append, Batch, Event, Key, Offset, Retention, StreamPartition};
use kore_sdk_tests::messages::{Done, Op, ProcessorJob};

use super::cases::{create_with_purged_start, until};
use crate::driver::{Access, Driver, Library};

/// How often a case repeats a failure that must make no dead letter.
const STRIKES: u32 = 7;

pub struct Processors<'a> {
    pub library: &'a Library,
    pub access: &'a Access,
    pub admin: &'a Client,
}

impl Processors<'_> {
    pub async fn compacted_end(&self) -> Result<()> {
        let job = self.prepare("folded").await?;
        create_with_purged_start(self.admin, &job.stream).await?;
        self.run(&job, self.catch_up(&job)).await?.context("it crashed")?;
        self.check(&job, &["kept"], &[]).await
    }

    /// The event waits for an operator.
    pub async fn crashes(&self) -> Result<()> {
        let job = self.prepare("crashes").await?;
        self.admin.create_stream(&*job.stream, Some(1), Retention::default()).await?;
        self.append(&job, &[(0, "crash"), (0, "a")]).await?;
        for _ in 0..STRIKES {
            ensure!(self.run(&job, self.catch_up(&job)).await?.is_none(), "it did not crash");
        }
        let past = [(StreamPartition(0), Offset(1))].into();
        let reset = async || {
            let stream = job.stream.as_str().into();
            Ok(self.admin.set_committed_offsets(&*job.group, stream, &past).await.is_ok())
        };
        until("the group has no member, and is reset", reset).await?;
        self.run(&job, self.catch_up(&job)).await?.context("it crashed")?;
        self.check(&job, &["a"], &[]).await
    }

    /// Each process is stopped or killed inside its handler.
    pub async fn kills(&self) -> Result<()> {
        let job = self.prepare("kills").await?;
        self.admin.create_stream(&*job.stream, Some(1), Retention::default()).await?;
        self.append(&job, &[(0, "slow")]).await?;
        let driver = Driver::start(self.library, self.access).await?;
        driver.ok::<Done>(Op::Process(ProcessorJob { stops: true, ..job.clone() })).await?;
        let calls = || counter(self.admin, &job.table, "calls");
        for _ in 0..STRIKES {
            let before = calls().await?;
            // On a busy machine the event may get through before a kill.
            let is_called = async || Ok(calls().await? > before || self.has_passed(&job).await?);
            self.run(&job, until("the handler is called", is_called))
                .await?
                .context("it crashed")?;
        }
        self.run(&job, self.catch_up(&job)).await?.context("it crashed")?;
        self.check(&job, &["slow"], &[]).await
    }

    /// Two batches abort, since their keys hold no counters. One key is mended while the processor
    /// runs, and the next process gives up on the other.
    pub async fn retries(&self) -> Result<()> {
        let (job, admin) = (self.prepare("retries").await?, self.admin);
        admin.create_stream(&*job.stream, Some(3), Retention::default()).await?;
        for key in ["mended", "broken"] {
            admin.put(Key::new(&*job.table, key), "no number").await?;
        }
        self.append(&job, &[(0, "a"), (0, "mended"), (0, "b"), (1, "broken"), (1, "c")]).await?;
        // The partitions and offsets of the events that have failed again and again.
        let stuck = async || {
            let Ok(status) = admin.describe_group(&*job.group).await else { return Vec::new() };
            let is_stuck = |it: &EventRetry| it.attempts >= STRIKES && !it.error.is_empty();
            let retries = status.description.retries().filter(|(_, it)| is_stuck(it));
            Vec::from_iter(retries.map(|(of, it)| (of.partition.0, it.offset.0)))
        };
        let work = async {
            until("both retries show", async || Ok(stuck().await == [(0, 1), (1, 0)])).await?;
            self.append(&job, &[(2, "d")]).await?;
            let goes_on = async || Ok(counter(admin, &job.table, "d").await? == 1);
            until("another partition goes on", goes_on).await?;
            ensure!(counter(admin, &job.table, "b").await? == 0, "an event has overtaken another");
            admin.delete(Key::new(&*job.table, "mended")).await?;
            until("one retry is left", async || Ok(stuck().await == [(1, 0)])).await
        };
        self.run(&job, work).await?.context("it crashed")?;
        let job = ProcessorJob { gives_up_at: 3, ..job };
        self.run(&job, self.catch_up(&job)).await?.context("it crashed")?;
        admin.delete(Key::new(&*job.table, "broken")).await?;
        self.check(&job, &["a", "mended", "b", "c", "d"], &[("broken", 3)]).await
    }

    /// The dead-letter stream has the default retention, which a user who logs in has no right to change.
    pub async fn expiry(&self) -> Result<()> {
        let (mut job, admin) = (self.prepare("expiry").await?, self.admin);
        job.dead_letters += ".default";
        let limited = |retention| Retention { bytes: Some(1 << 30), ..retention };
        admin.create_stream(&*job.dead_letters, Some(1), limited(Retention::default())).await?;
        admin.create_stream(&*job.stream, Some(1), Retention::default()).await?;
        self.append(&job, &[(0, "a")]).await?;
        if self.access.login.is_some() {
            let driver = Driver::start(self.library, self.access).await?;
            let reply = driver.ask::<Done>(Op::Process(job.clone())).await?;
            ensure!(reply.as_ref().is_err_and(|it| it.reason == "malformed"), "it got {reply:?}");
            return self.check(&job, &[], &[]).await;
        }
        self.run(&job, self.catch_up(&job)).await?.context("it crashed")?;
        let map = admin.describe().await?;
        let retention = map.catalog.stream(&job.dead_letters.as_str().into())?.retention;
        ensure!(retention == limited(Retention::FOR_EVER), "its dead letters have {retention:?}");
        Ok(())
    }

    pub async fn has_passed(&self, job: &ProcessorJob) -> Result<bool> {
        Ok(self.admin.committed_offsets(&*job.group).await?.values().any(|it| it.0 > 0))
    }

    /// Each process is killed at any point after its handler has returned once.
    pub async fn restarts(&self) -> Result<()> {
        let job = self.prepare("restarts").await?;
        self.admin.create_stream(&*job.stream, Some(1), Retention::default()).await?;
        self.append(&job, &[(0, "innocent")]).await?;
        let calls = || counter(self.admin, &job.table, "outage");
        for _ in 0..3 {
            // The last process may have had a commit in flight.
            let enough = calls().await? + 3;
            let tries = until("it has tried twice", async || Ok(calls().await? >= enough));
            let job = ProcessorJob { has_outage: true, ..job.clone() };
            self.run(&job, tries).await?.context("it crashed")?;
        }
        self.run(&job, self.catch_up(&job)).await?.context("it crashed")?;
        self.check(&job, &["innocent"], &[]).await
    }

    /// The old process must not join again, or it would replace its own successor.
    pub async fn replaced(&self) -> Result<()> {
        let job = self.prepare("replaced").await?;
        self.admin.create_stream(&*job.stream, Some(1), Retention::default()).await?;
        self.append(&job, &[(0, "a")]).await?;
        let old = Driver::start(self.library, self.access).await?;
        let replacing = async {
            self.catch_up(&job).await?;
            self.run(&job, std::future::pending()).await?.context("the new process crashed")
        };
        let reply = tokio::select! {
            reply = old.ask::<Done>(Op::Process(job.clone())) => reply?,
            ended = replacing => return ended,
        };
        ensure!(
            reply.as_ref().is_err_and(|it| it.reason == "instance_replaced"),
            "it got {reply:?}"
        );
        Ok(())
    }

    /// Creates all but the stream.
    pub async fn prepare(&self, case: &str) -> Result<ProcessorJob> {
        let name = format!("app.{}.{case}", self.library.name);
        let (table, dead_letters) = (name.clone(), format!("{name}.dead"));
        self.admin.create_table(&*table).await?;
        self.admin.create_stream(&*dead_letters, Some(1), Retention::FOR_EVER).await?;
        let (stream, group) = (name.clone(), name);
        Ok(ProcessorJob {
            stream,
            group,
            table,
            dead_letters,
            gives_up_at: 0,
            session_timeout_ms: 10_000,
            has_outage: false,
            stops: false,
        })
    }

    /// Runs a process, and kills it once `work` is done. Returns `None` if it crashes first.
    pub async fn run(
        &self,
        job: &ProcessorJob,
        work: impl Future<Output = Result<()>>,
    ) -> Result<Option<()>> {
        let driver = Driver::start(self.library, self.access).await?;
        tokio::select! {
            done = work => done.map(Some),
            reply = driver.ask::<Done>(Op::Process(job.clone())) => match reply {
                Err(_) if driver.has_ended() => Ok(None),
                reply => bail!("the processor ended with {:?}", reply?),
            }
        }
    }

    pub async fn append(&self, job: &ProcessorJob, events: &[(u32, &'static str)]) -> Result<()> {
        let append = |&(partition, value): &(u32, &'static str)| Append {
            stream: job.stream.as_str().into(),
            partition: Some(StreamPartition(partition)),
            event: Event::new(value, value),
        };
        self.admin
            .commit(Batch { events: events.iter().map(append).collect(), ..Batch::new() })
            .await?;
        Ok(())
    }

    pub async fn catch_up(&self, job: &ProcessorJob) -> Result<()> {
        let (mut end, admin) = (0, self.admin);
        for partition in
            0..admin.describe().await?.catalog.stream(&job.stream.as_str().into())?.partitions
        {
            end += admin.end_offset(&*job.stream, StreamPartition(partition)).await?.0;
        }
        let has_read_all = async || {
            let committed = admin.committed_offsets(&*job.group).await?;
            Ok(committed.values().map(|it| it.0).sum::<u64>() == end)
        };
        until("the group has read all", has_read_all).await
    }

    /// `dead` has the value and the attempts of each dead letter.
    pub async fn check(
        &self,
        job: &ProcessorJob,
        done: &[&str],
        dead: &[(&str, u32)],
    ) -> Result<()> {
        let end = self.admin.end_offset(&*job.dead_letters, StreamPartition(0)).await?.0;
        ensure!(end == dead.len() as u64, "there are {end} dead letters");
        for (offset, &(value, attempts)) in (0..).zip(dead) {
            let from = Start::Offset(Offset(offset));
            let page =
                self.admin.fetch(Fetch::new(&*job.dead_letters, StreamPartition(0), from)).await?;
            let record = page.records().next().context("the page is empty")??;
            let letter = DeadLetter::decode(record.event).context("it is no dead letter")?;
            let found = letter.event.as_ref().and_then(|it| it.value.as_deref());
            ensure!((found, letter.attempts) == (Some(value.as_bytes()), attempts), "{letter:?}");
        }
        for (value, times) in done.iter().map(|&it| (it, 1)).chain(dead.iter().map(|it| (it.0, 0)))
        {
            let found = counter(self.admin, &job.table, value).await?;
            ensure!(found == times, "`{value}` had its effect {found} times");
        }
        Ok(())
    }
}

pub async fn counter(admin: &Client, table: &str, key: &str) -> Result<i64> {
    let Some(row) = admin.get(Key::new(table, key.to_owned())).await? else { return Ok(0) };
    Ok(std::str::from_utf8(&row.value)?.parse()?)
}
