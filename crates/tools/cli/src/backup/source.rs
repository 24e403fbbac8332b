//! A real cluster as the source of a backup: one connection to each node, and a progress line.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytesize::ByteSize;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use kore_backup::protocol::{NodeRequest, NodeResponse, decode, encode};
use kore_backup::{Progress, Source, SourceError};
use kore_client::{BackupConnection, Client, Error};
use kore_control::ClusterMap;
use kore_model::{Instant, NodeId, Timestamp};

use super::metrics::Metrics;

fn wall_clock() -> Timestamp {
    Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// One attempt to connect. It outlives the request that began it, whose timeout may be shorter.
type Connection = Shared<BoxFuture<'static, Result<BackupConnection, Error>>>;

/// Sends a backup's requests through a client's credentials.
pub struct ClientSource {
    client: Client,
    connections: RefCell<BTreeMap<NodeId, Connection>>,
    began: std::time::Instant,
    line: kore_progress::Progress,
    /// When the present stage of copying began, and whether it is that of the events.
    stage: Cell<Option<(std::time::Instant, bool)>>,
    /// How long the last cut paused writes at most, and how many tries failed.
    pub pause: Cell<Duration>,
    pub retries: Cell<u32>,
    pub metrics: Arc<Metrics>,
}

impl ClientSource {
    pub fn new(client: Client) -> Self {
        Self {
            client,
            connections: RefCell::default(),
            began: std::time::Instant::now(),
            line: kore_progress::Progress::new(),
            stage: Cell::default(),
            pause: Cell::default(),
            retries: Cell::default(),
            metrics: Arc::default(),
        }
    }

    fn connection(&self, map: &ClusterMap, node: NodeId) -> Connection {
        let mut connections = self.connections.borrow_mut();
        let is_usable = |it: &&Connection| {
            (*it).clone().now_or_never().is_none_or(|it| it.is_ok_and(|it| !it.is_silent()))
        };
        if let Some(connection) = connections.get(&node).filter(is_usable) {
            return connection.clone();
        }
        let opening = tokio::spawn(self.client.backup_connection(map, node));
        let connection = opening.map(|it| it.expect("it is never aborted")).boxed().shared();
        connections.insert(node, connection.clone());
        connection
    }

    /// The rate of the present stage, and the time that it has left.
    fn estimate(&self, is_events: bool, done: u64, of: u64, bytes: u64) -> String {
        let since = self.stage.get().filter(|stage| stage.1 == is_events).map(|stage| stage.0);
        let since = since.unwrap_or_else(std::time::Instant::now);
        self.stage.set(Some((since, is_events)));
        let seconds = since.elapsed().as_secs_f64().max(0.1);
        let left = seconds * of.saturating_sub(done) as f64 / done.max(1) as f64;
        let rate = ByteSize((bytes as f64 / seconds) as u64).display().si();
        if done == 0 { "starting".into() } else { format!("{rate}/s, {left:.0} s left") }
    }
}

impl Source for ClientSource {
    async fn ask(
        &self,
        map: &ClusterMap,
        node: NodeId,
        request: NodeRequest,
        timeout: Duration,
    ) -> Result<NodeResponse, SourceError> {
        let call = async { self.connection(map, node).await?.call(encode(&request)).await };
        match tokio::time::timeout(timeout, call).await {
            Ok(Ok(response)) => decode(&response).ok_or_else(|| {
                SourceError::Refused(format!("node {node} runs another version of Kore"))
            }),
            Ok(Err(Error::NotAttempted(why))) if !why.is_retryable() => {
                Err(SourceError::Refused(why.to_string()))
            }
            // The node may come back at another address.
            Ok(Err(_)) => {
                self.connections.borrow_mut().remove(&node);
                Err(SourceError::Unreachable)
            }
            Err(_) => Err(SourceError::Unreachable),
        }
    }

    async fn sleep(&self, span: Duration) {
        tokio::time::sleep(span).await;
    }

    fn now(&self) -> Instant {
        Instant::default() + self.began.elapsed()
    }

    fn wall_clock(&self) -> Timestamp {
        wall_clock()
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn report(&self, progress: Progress<'_>) {
        let size = |bytes| ByteSize(bytes).display().si();
        self.metrics.note(progress);
        match progress {
            Progress::PointStored { .. } | Progress::Restorable { .. } | Progress::Unrestorable => {}
            Progress::BaseStored { name, bytes } => {
                self.line.say(format!("stored {name}, of which {} is new", size(bytes)));
            }
            Progress::ClockDisagrees { date } => self.line.say(format!(
                "warning: cuts are now dated {}, because this machine's clock is ahead of the nodes' or behind the last cut",
                crate::output::Time(date)
            )),
            Progress::Fenced => self
                .line
                .say("warning: the standby is taking over, so this cluster now refuses writes"),
            Progress::MayNotFence => self.line.say(
                "warning: the standby is taking over, but this cluster still takes writes, because \
                 a fence needs the right admin:backup",
            ),
            Progress::SeriesEnded => {
                self.line.say(
                    "warning: entries were missed, so the next restore point needs a new base",
                );
            }
            Progress::Checkpointing { done, of } => {
                self.line.show(done, of, || format!("checkpointing: {done} of {of} replicas"));
            }
            Progress::Retrying { why } => {
                self.retries.set(self.retries.get() + 1);
                self.line.say(format!("taking another cut: {why}"));
            }
            Progress::Cut { pause } => {
                self.pause.set(pause);
                self.stage.set(None);
            }
            Progress::State { done, of } => {
                let estimate = self.estimate(false, done, of, done);
                let line = || format!("copying tables: {} of {}, {estimate}", size(done), size(of));
                self.line.show(done, of, line);
            }
            Progress::Events { done, of, bytes } => {
                let estimate = self.estimate(true, done, of, bytes);
                self.line.show(done, of, || format!("copying events: {done} of {of}, {estimate}"));
            }
        }
    }
}
