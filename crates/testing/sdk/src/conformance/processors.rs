//! The cases of a library's processor. Each process is a new driver, and the same static member.

use anyhow::{Context, Result, bail, ensure};
use kore_client::{Client, DeadLetter, Fetch, Start};
use kore_model::{Append, Batch, Event, Key, Retention, StreamPartition};
use kore_sdk_tests::messages::{Done, Op, ProcessorJob};

use super::cases::{create_with_purged_end, until};
use crate::driver::{Access, Driver, Library};

/// One crash comes unannounced, one or two among other events, and three with the event alone. A
/// busy machine may also move the coordinator, which then forgets the call in progress.
const CRASHES_MAX: usize = 10;

pub struct Processors<'a> {
    pub library: &'a Library,
    pub access: &'a Access,
    pub admin: &'a Client,
}

impl Processors<'_> {
    pub async fn compacted_end(&self) -> Result<()> {
        let job = self.prepare("folded").await?;
        create_with_purged_end(self.admin, &job.stream).await?;
        self.run(&job, self.catch_up(&job)).await?.context("it crashed")?;
        self.check(&job, &["kept"], &[]).await
    }

    /// The first process is under way when the event comes, among others.
    pub async fn crashes(&self) -> Result<()> {
        let job = self.prepare("crashes").await?;
        self.admin.create_stream(&*job.stream, Some(2), Retention::default()).await?;
        self.append(&job, &[(0, "a"), (1, "b")]).await?;
        let first = async {
            self.catch_up(&job).await?;
            let events = [(0, "c"), (0, "d"), (0, "crash"), (0, "e"), (1, "f"), (1, "g")];
            self.append(&job, &events).await?;
            self.catch_up(&job).await
        };
        ensure!(self.run(&job, first).await?.is_none(), "it did not crash");
        let mut crashes = 1;
        while self.run(&job, self.catch_up(&job)).await?.is_none() {
            crashes += 1;
            ensure!(crashes <= CRASHES_MAX, "it has crashed {crashes} times");
        }
        self.check(&job, &["a", "b", "c", "d", "e", "f", "g"], &[("crash", 3)]).await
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

    /// Creates all but the stream. Any failure makes a dead letter.
    pub async fn prepare(&self, case: &str) -> Result<ProcessorJob> {
        let name = format!("app.{}.{case}", self.library.name);
        let (table, dead_letters) = (name.clone(), format!("{name}.dead"));
        self.admin.create_table(&*table).await?;
        self.admin.create_stream(&*dead_letters, Some(1), Retention::default()).await?;
        let (stream, group) = (name.clone(), name);
        Ok(ProcessorJob {
            stream,
            group,
            table,
            dead_letters,
            attempts: 1,
            session_timeout_ms: 10_000,
            has_outage: false,
            survives: false,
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
            let from = Start::Offset(kore_model::Offset(offset));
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
