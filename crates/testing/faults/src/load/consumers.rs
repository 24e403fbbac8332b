//! Two live readers of each stream: the library's tail, and a plain one that goes from node to
//! node. Both read an order's status as its event arrives, to catch a table that lags its stream.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::StreamExt;
use kore_client::{ReadPosition, Start};
use kore_model::{Name, Offset, StreamPartition};
use kore_wire::pb;
use parking_lot::Mutex;
use rand::Rng;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Stage;
use crate::clients::Clients;
use crate::node::{self, Node, Stamped};
use crate::{audit, payload, wait};

const LIBRARY: &str = "tail";
const PLAIN: &str = "plain-tail";
/// How long the plain reader stays with one node.
const STAY: Duration = Duration::from_secs(2);

pub struct Consumers {
    progress: Arc<Mutex<Progress>>,
    _tasks: JoinSet<()>,
}

#[derive(Default)]
struct Progress {
    next: HashMap<(&'static str, Name, StreamPartition), u64>,
    /// Why the library's tail ended, which it never should.
    failure: Option<anyhow::Error>,
}

struct Consumer {
    reader: &'static str,
    stream: Name,
    stage: Stage,
    progress: Arc<Mutex<Progress>>,
}

impl Consumers {
    pub(super) fn start(stage: &Stage) -> Self {
        let (progress, mut tasks) = (Arc::<Mutex<Progress>>::default(), JoinSet::new());
        for stream in stage.clients.names.streams() {
            let [library, plain] = [LIBRARY, PLAIN].map(|reader| {
                let (stream, stage, progress) = (stream.clone(), stage.clone(), progress.clone());
                Consumer { reader, stream, stage, progress }
            });
            tasks.spawn(async move {
                let failure = library.follow_library().await.err();
                library.progress.lock().failure = failure;
            });
            tasks.spawn(plain.roam());
        }
        Self { progress, _tasks: tasks }
    }

    /// Waits until the library's tail has got all events before `end`.
    pub async fn reach(&self, stream: &Name, partition: StreamPartition, end: u64) -> Result<()> {
        self.wait(LIBRARY, stream, partition, end).await
    }

    pub async fn drain(&self, clients: &Clients) -> Result<()> {
        for (stream, partition) in audit::logs(clients) {
            let end = audit::end(clients, stream, partition).await?;
            self.wait(LIBRARY, stream, partition, end).await?;
            self.wait(PLAIN, stream, partition, end).await?;
        }
        Ok(())
    }

    async fn wait(
        &self,
        reader: &'static str,
        stream: &Name,
        partition: StreamPartition,
        end: u64,
    ) -> Result<()> {
        let what = format!("the {reader} of {stream}/{partition} reaches offset {end}");
        wait::until(&what, || async {
            let progress = self.progress.lock();
            let next = progress.next(reader, stream, partition);
            ensure!(next >= end, "it is at {next}; error: {:?}", progress.failure);
            Ok(())
        })
        .await
    }
}

impl Progress {
    fn next(&self, reader: &'static str, stream: &Name, partition: StreamPartition) -> u64 {
        self.next.get(&(reader, stream.clone(), partition)).copied().unwrap_or(0)
    }
}

impl Consumer {
    fn positions(&self) -> Vec<ReadPosition> {
        let progress = self.progress.lock();
        let position = |partition| {
            let next = Offset(progress.next(self.reader, &self.stream, partition));
            ReadPosition { partition, start: Start::Offset(next) }
        };
        self.stage.clients.partitions(&self.stream).map(position).collect()
    }

    async fn follow_library(&self) -> Result<()> {
        let library = &self.stage.clients.libraries[0];
        let mut tail = library.tail_from(self.stream.clone(), self.positions()).await?;
        loop {
            let delivery = tail.next().await.context("the tail ended")??;
            let record = delivery.record;
            self.take(delivery.partition, vec![(record.offset.0, record.time.0, record.event)]);
        }
    }

    async fn roam(self) {
        for node in self.stage.clients.nodes.iter().cycle() {
            if timeout(STAY, self.follow_node(node)).await.is_ok() {
                sleep(STAY / 20).await;
            }
        }
    }

    async fn follow_node(&self, node: &Node) -> Result<()> {
        let from = self.positions().into_iter().map(Into::into).collect();
        let stream = self.stream.to_string();
        let request = pb::TailRequest { stream, from, decoded: true, ..Default::default() };
        let mut pushes = node.tail(request).await?;
        while let Some(push) = pushes.message().await? {
            push.pages
                .into_iter()
                .for_each(|page| self.take(StreamPartition(page.partition), node::events(page)));
        }
        bail!("the tail ended")
    }

    fn take(&self, partition: StreamPartition, events: Vec<Stamped>) {
        self.stage.clients.deliver(self.reader, None, (&self.stream, partition), &events);
        let mut rng = rand::rng();
        for (offset, _, event) in events {
            self.progress
                .lock()
                .next
                .insert((self.reader, self.stream.clone(), partition), offset + 1);
            if rng.random_ratio(1, 2)
                && let Some((_, order)) = payload::event_label(&event).value.split_once('>')
            {
                let order = order.to_owned();
                self.stage
                    .start(&mut rng, |mut actor| async move { actor.get(&actor.key(order)).await });
            }
        }
    }
}
