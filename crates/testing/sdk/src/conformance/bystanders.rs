//! A healthy event whose handler is slow must not be blamed for what happens meanwhile. Each case
//! strikes three times, which would make it a dead letter. Nor may the rules that protect it let one
//! handler stop another for ever.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use kore_client::Client;
use kore_local::{Cluster, Options};
use kore_model::Retention;
use kore_sdk_tests::messages::{Done, Op, ProcessorJob};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::cases::until;
use super::processors::{Processors, counter};
use crate::driver::{Access, Driver, Library};

const STRIKES: usize = 3;
/// How long a process takes to end after its handler's panic.
const DYING: Duration = Duration::from_secs(2);
const SHORT_SESSION_MS: u64 = 4000;
/// It outlasts that session, and the slow handler together with a call's timeout.
const CUT: Duration = Duration::from_secs(8);
/// How long a process lives when kills come often.
const SHORT_LIFE: Duration = Duration::from_secs(3);
/// How long a handler may have to wait for the others of its process.
const TURN_WAIT: Duration = Duration::from_secs(60);

/// Each library has a node of its own, behind a relay that can be cut.
pub async fn run(kore: &Path, libraries: &[Library]) -> Result<()> {
    let mut nodes = Vec::new();
    for _ in libraries {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let address = listener.local_addr()?.to_string();
        let flags = vec!["--advertise".into(), address.clone()];
        let options =
            Options { nodes: 1, partitions: 1, shards: Some(1), flags, ..Options::new(kore) };
        let cluster = Cluster::start(Options { has_kafka: false, ..options })?;
        let is_cut = watch::Sender::new(false);
        tokio::spawn(relay(listener, cluster.address(0).into(), is_cut.subscribe()));
        nodes.push((cluster, Access { servers: vec![address], login: None }, is_cut));
    }
    let results =
        libraries.iter().zip(&mut nodes).map(async |(library, (cluster, access, is_cut))| {
            let admin = &Client::builder()
                .timeout(Duration::from_secs(30))
                .connect(&access.servers)
                .await?;
            let it = Processors { library, access, admin };
            let strikes = async {
                [
                    ("the crashes of another processor", it.neighbours().await),
                    ("the end of a process that had crashed before", it.dying_process().await),
                    ("orderly stops", it.stops().await),
                    ("frequent kills", it.kills().await),
                ]
            };
            let (strikes, beside_suspect, suspect_beside) =
                tokio::join!(strikes, it.beside_a_hung_suspect(), it.suspect_beside_a_hang());
            let results = strikes.into_iter().chain([
                ("a handler that hangs after a kill", beside_suspect),
                ("a handler that hangs while another was killed", suspect_beside),
                ("an outage", it.outages(is_cut).await),
            ]);
            let describe = |(what, result): (_, Result<()>)| {
                Some(format!("{} harms an event for {what}: {:#}", library.name, result.err()?))
            };
            let failures = Vec::from_iter(results.filter_map(describe));
            ensure!(failures.is_empty(), "{}", failures.join("\n"));
            Ok(cluster.check()?)
        });
    let failures = join_all(results).await.into_iter().filter_map(Result::err);
    let failures = Vec::from_iter(failures.map(|error| format!("{error:#}")));
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    println!("no library blames a healthy event for a crash or an outage");
    Ok(())
}

impl Processors<'_> {
    /// Another processor of the process meets an event that has never crashed before.
    async fn neighbours(&self) -> Result<()> {
        let job = self.with_event("neighboured", "slow").await?;
        for strike in 0..STRIKES {
            let crasher = self.with_event(&format!("neighbour{strike}"), "crash").await?;
            let calls = counter(self.admin, &job.table, "calls").await?;
            let driver = Driver::start(self.library, self.access).await?;
            let crash = async {
                self.await_call(&job, calls).await?;
                _ = driver.ask::<Done>(Op::Process(crasher)).await;
                anyhow::Ok(())
            };
            tokio::select! {
                crashed = crash => crashed?,
                _ = driver.ask::<Done>(Op::Process(job.clone())) => {}
            }
            ensure!(driver.has_ended(), "a processor ended without a crash");
        }
        self.finish(&job).await
    }

    /// The panic has left the library, and the process has yet to end.
    async fn dying_process(&self) -> Result<()> {
        let job = self.with_event("bereaved", "slow").await?;
        for strike in 0..STRIKES {
            let crasher = self.with_event(&format!("dying{strike}"), "crash").await?;
            let calls = counter(self.admin, &job.table, "calls").await?;
            let driver = Driver::start(self.library, self.access).await?;
            driver.ok::<Done>(Op::Process(ProcessorJob { survives: true, ..crasher })).await?;
            tokio::select! {
                called = timeout(DYING, self.await_call(&job, calls)) => { called.unwrap_or(Ok(0))?; }
                reply = driver.ask::<Done>(Op::Process(job.clone())) => bail!("it ended: {reply:?}"),
            }
        }
        self.finish(&job).await
    }

    async fn stops(&self) -> Result<()> {
        let job = self.with_event("stops", "slow").await?;
        for _ in 0..STRIKES {
            let driver = Driver::start(self.library, self.access).await?;
            driver.ok::<Done>(Op::Process(ProcessorJob { stops: true, ..job.clone() })).await?;
        }
        self.finish(&job).await
    }

    /// No process lives for long enough to get through the event.
    async fn kills(&self) -> Result<()> {
        let job = self.with_event("kills", "slow").await?;
        for _ in 1..STRIKES {
            self.kill_in_handler(&job).await?;
        }
        let life = timeout(SHORT_LIFE, self.kill_in_handler(&job));
        life.await.unwrap_or(Ok(()))?;
        self.finish(&job).await
    }

    /// The hung handler has the process to itself. It may be waiting for the other.
    async fn beside_a_hung_suspect(&self) -> Result<()> {
        let hung = self.with_event("hung-suspect", "hang").await?;
        self.kill_in_handler(&hung).await?;
        self.finish_beside(&hung, &self.with_event("beside-suspect", "slow").await?).await
    }

    /// The event can never have the process to itself.
    async fn suspect_beside_a_hang(&self) -> Result<()> {
        let job = self.with_event("suspect", "slow").await?;
        self.kill_in_handler(&job).await?;
        self.finish_beside(&self.with_event("hung", "hang").await?, &job).await
    }

    async fn kill_in_handler(&self, job: &ProcessorJob) -> Result<()> {
        let calls = counter(self.admin, &job.table, "calls").await?;
        let call = async { self.await_call(job, calls).await.map(drop) };
        self.run(job, call).await?.context("it crashed")
    }

    async fn finish_beside(&self, hung: &ProcessorJob, job: &ProcessorJob) -> Result<()> {
        let calls = counter(self.admin, &hung.table, "calls").await?;
        let driver = Driver::start(self.library, self.access).await?;
        let second = async {
            self.await_call(hung, calls).await?;
            tokio::select! {
                done = async { sleep(TURN_WAIT).await; self.catch_up(job).await } => done,
                reply = driver.ask::<Done>(Op::Process(job.clone())) => bail!("it ended: {reply:?}"),
            }
        };
        tokio::select! {
            done = second => done?,
            reply = driver.ask::<Done>(Op::Process(hung.clone())) => bail!("it ended: {reply:?}"),
        }
        self.check(job, &["slow"], &[]).await
    }

    /// The handler returns while the coordinator cannot be told so, and its member is removed.
    async fn outages(&self, is_cut: &watch::Sender<bool>) -> Result<()> {
        let job = self.with_event("outages", "slow").await?;
        let job = ProcessorJob { session_timeout_ms: SHORT_SESSION_MS, ..job };
        let cuts = async {
            let mut calls = 0;
            for _ in 0..STRIKES {
                calls = self.await_call(&job, calls).await?;
                is_cut.send_replace(true);
                sleep(CUT).await;
                is_cut.send_replace(false);
            }
            self.catch_up(&job).await
        };
        self.run(&job, cuts).await?.context("it crashed")?;
        self.check(&job, &["slow"], &[]).await
    }

    async fn with_event(&self, case: &str, value: &'static str) -> Result<ProcessorJob> {
        let job = self.prepare(case).await?;
        self.admin.create_stream(&*job.stream, Some(1), Retention::default()).await?;
        self.append(&job, &[(0, value)]).await?;
        Ok(job)
    }

    /// Waits until the handler has had more calls than these, and returns their number. On a busy
    /// machine the event may have got through before a strike, which ends the wait too.
    async fn await_call(&self, job: &ProcessorJob, before: i64) -> Result<i64> {
        let calls = || counter(self.admin, &job.table, "calls");
        let is_called = async || {
            let committed = self.admin.committed_offsets(&*job.group).await?;
            Ok(calls().await? > before || committed.values().any(|it| it.0 > 0))
        };
        until("the handler is called", is_called).await?;
        calls().await
    }

    async fn finish(&self, job: &ProcessorJob) -> Result<()> {
        self.run(job, self.catch_up(job)).await?.context("it crashed")?;
        self.check(job, &["slow"], &[]).await
    }
}

async fn relay(listener: TcpListener, node: String, is_cut: watch::Receiver<bool>) {
    while let Ok((mut client, _)) = listener.accept().await {
        let (node, mut is_cut) = (node.clone(), is_cut.clone());
        let copy = async move {
            let mut node = TcpStream::connect(node).await?;
            client.set_nodelay(true).and(node.set_nodelay(true))?;
            copy_bidirectional(&mut client, &mut node).await
        };
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = is_cut.wait_for(|it| *it) => {}
                _ = copy => {}
            }
        });
    }
}
