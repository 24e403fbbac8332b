//! Transactions on a stream that is dropped and made again, through nodes whose maps may be old.
//! Their producer sometimes idles until its head has expired.
//!
//! - A transaction that commits has its event in the stream, unless that was dropped meanwhile.
//! - No event is published twice, in one stream or in two, and none without a commit.

use std::time::Duration;

use kore_control::MetadataChange;
use kore_model::{Event, Retention, StreamId, StreamPartition};
use kore_transactions::StagingTarget;

use super::host::SimHost;
use super::producer::{Ask, Producer, Result};
use crate::{CALL_TIMEOUT, Time, World};

const NAME: &str = "remade";
const TRANSACTION_TIMEOUT: Duration = Duration::from_millis(1500);
const PERIOD: Duration = Duration::from_millis(400);

/// The streams that have had the name, and what was sent to them.
#[derive(Default)]
pub struct RemadeStream {
    /// The only partition of each, oldest first.
    targets: Vec<StagingTarget>,
    current: Option<StreamId>,
    next_change: Time,
    /// For each transaction, what its producer knows.
    sent: Vec<Expected>,
}

#[derive(Clone, Copy, Debug)]
enum Expected {
    Nowhere,
    AtMostOnce,
    In(StreamId),
}

impl RemadeStream {
    /// Follows the map, and now and then asks for the stream to be made, or if `may_drop` dropped.
    pub fn act(&mut self, world: &mut World, may_drop: impl FnOnce() -> bool) {
        let catalog = &world.cluster.map().catalog;
        let id = catalog.streams.get(NAME).map(|it| it.id);
        if std::mem::replace(&mut self.current, id) != id && id.is_some() {
            self.targets.push(super::target(catalog, NAME, StreamPartition(0)));
            world.changes.other_streams.extend(id);
        }
        if world.now() < self.next_change {
            return;
        }
        self.next_change = world.now() + PERIOD;
        let (name, retention) = (NAME.into(), Retention::FOR_EVER);
        let change = match id {
            None => MetadataChange::CreateStream { name, partitions: Some(1), retention },
            Some(_) if may_drop() => MetadataChange::DropStream { name },
            Some(_) => return,
        };
        world.begin_alter_cluster(0, change, CALL_TIMEOUT);
    }

    pub fn has_dropped(&self, stream: StreamId) -> bool {
        self.current != Some(stream) && self.targets.iter().any(|it| it.stream_id == stream)
    }

    /// What a node takes the target's name to mean, by the latest map or by an old one.
    pub fn resolve(&self, target: &StagingTarget, is_old: bool) -> StagingTarget {
        let known = self.targets.iter().rev().filter(|it| it.stream == target.stream);
        known.take(1 + usize::from(is_old)).last().unwrap_or(target).clone()
    }

    pub fn check(&self, world: &World) -> std::result::Result<(), String> {
        let mut found = vec![Vec::new(); self.sent.len()];
        for it in &self.targets {
            let at = world.cluster.map().catalog.partition_of_key(&it.routing_key);
            for (_, event) in world.changes.events((it.stream_id, at)) {
                let key = String::from_utf8_lossy(event.key.as_deref().unwrap_or_default());
                found[key.parse::<usize>().expect("we sent it")].push(it.stream_id);
            }
        }
        for (number, (expected, found)) in self.sent.iter().zip(found).enumerate() {
            let is_right = match *expected {
                Expected::Nowhere => found.is_empty(),
                Expected::AtMostOnce => found.len() <= 1,
                Expected::In(stream) => found == [stream],
            };
            if !is_right {
                return Err(format!(
                    "event {number} of `{NAME}` is in {found:?}, not {expected:?}"
                ));
            }
        }
        Ok(())
    }
}

/// Runs transactions of one event for ever.
pub async fn produce(host: SimHost) {
    let mut producer = Producer::new(host.clone(), NAME.into());
    loop {
        _ = produce_in_one_epoch(&host, &mut producer).await;
        producer = producer.successor();
        host.sleep(10..200).await;
    }
}

async fn produce_in_one_epoch(host: &SimHost, producer: &mut Producer) -> Result {
    let Some(target) = host.shared().remade.targets.first().cloned() else { return Ok(()) };
    producer.timeout = TRANSACTION_TIMEOUT;
    producer.send(Ask::Init).await?;
    for count in 0.. {
        let began_in = host.shared().remade.current;
        let number = host.shared().remade.sent.len();
        host.shared().remade.sent.push(Expected::Nowhere);
        if !producer.is_new {
            producer.send(Ask::Add(vec![target.clone()])).await?;
        }
        let (first, event) =
            (if producer.is_new { 0 } else { count }, Event::new(number.to_string(), ""));
        let produce = Ask::produce(target.clone(), first, number as u64, vec![event]);
        producer.send(produce.clone()).await?;
        let idles = host.percent(if count == 0 { 40 } else { 5 });
        if idles {
            producer.leave(produce, true);
        }
        host.shared().remade.sent[number] = Expected::AtMostOnce;
        producer.send(Ask::End { commits: true }).await?;
        let current = host.shared().remade.current;
        if let Some(stream) = began_in.filter(|_| began_in == current) {
            host.shared().remade.sent[number] = Expected::In(stream);
        }
        host.sleep(if idles { 3800..4500 } else { 50..300 }).await;
    }
    Ok(())
}
