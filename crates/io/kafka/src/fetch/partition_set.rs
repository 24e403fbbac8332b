//! The partitions that one connection fetches, and the bells that hang on them.

use std::time::Duration;

use anyhow::anyhow;
use futures::future::{pending, select_all};
use kafka_protocol::messages::FetchRequest;
use kore_control::{ClusterMap, Permission, Right};
use kore_model::limits;
use tokio::time::Instant;

use super::response::{Portion, Title};
use super::partition::{Order, Reading, Slot};
use crate::session_budget::Claim;
use crate::error::Hangup;
use crate::topic_partition::Topic;
use crate::{PartitionWatcher, Broker, BrokerBackend, TopicPartition};

/// So that clients hear of what retention has dropped.
const REVIEW_EVERY: Duration = Duration::from_secs(5);
/// A client leaves a partition out whenever it has enough of it in hand, so its slot stays a while.
const PRUNE_EVERY: Duration = Duration::from_secs(60);
/// With its part of a bell.
const SLOT_BYTES: usize = size_of::<Slot>() + 64;

pub struct Watch<H: BrokerBackend> {
    /// In order of stream and partition.
    slots: Vec<Slot>,
    /// One for each stream.
    bells: Vec<H::Watcher>,
    /// The slot that was last left out for lack of room. Going first, it cannot be again.
    first: usize,
    /// With the host's count of changes.
    reviewed: (Instant, u64),
    pruned: Instant,
    claim: Claim,
}

impl<H: BrokerBackend> Default for Watch<H> {
    fn default() -> Self {
        let (now, (slots, bells, first, claim)) = (Instant::now(), Default::default());
        Self { slots, bells, first, reviewed: (now, 0), pruned: now, claim }
    }
}

impl<H: BrokerBackend> Watch<H> {
    /// After a change, any partition may have left this node or lost its leader. If a stream has been
    /// dropped or may no longer be read, it starts afresh and says false.
    pub fn review(&mut self, host: &H, map: &ClusterMap, changes: u64) -> bool {
        if self.reviewed.1 == changes && self.reviewed.0.elapsed() < REVIEW_EVERY {
            return true;
        }
        let is_whole = self.slots.iter().all(|Slot { place, .. }| {
            Topic::named(map, &place.name).is_ok_and(|topic| topic.stream.id == place.stream)
        }) && self.is_readable(host);
        if !is_whole {
            *self = Self::default();
        }
        self.slots.iter_mut().for_each(|slot| slot.review(host));
        self.reviewed = (Instant::now(), changes);
        is_whole
    }

    /// Whether the user still has the right to read all these partitions.
    pub fn is_readable(&self, host: &H) -> bool {
        let mut streams = self.slots.chunk_by(|a, b| a.place.stream == b.place.stream);
        streams.all(|slots| host.allows(Permission::stream(Right::Read, &slots[0].place.name)))
    }

    /// Takes the request's orders, and returns the errors for those that name nothing.
    pub fn update(
        &mut self,
        broker: &Broker<H>,
        map: &ClusterMap,
        request: &FetchRequest,
        is_full: bool,
    ) -> Result<Vec<Portion>, Hangup> {
        if is_full {
            self.slots.iter_mut().for_each(Slot::cancel);
        }
        for forgotten in &request.forgotten_topics_data {
            let topic = Topic::find(map, Some(&forgotten.topic), forgotten.topic_id);
            for place in forgotten.partitions.iter().filter_map(|&it| topic.ok()?.place(it).ok()) {
                self.slot(&place).map(Slot::cancel);
            }
        }
        let (mut strays, mut new) = (Vec::new(), Vec::new());
        for asked in &request.topics {
            limits::check_name_size(&asked.topic).map_err(|why| anyhow!(why))?;
            let topic = Topic::find(map, Some(&asked.topic), asked.topic_id);
            let unknown = |_| Title { name: asked.topic.as_str().into(), id: asked.topic_id };
            let title = topic.map_or_else(unknown, Title::of);
            let topic = topic.and_then(|it| broker.authorize(Right::Read, it.name).and(Ok(it)));
            for it in &asked.partitions {
                let order = Order::new(it.fetch_offset, it.partition_max_bytes);
                match topic.and_then(|topic| topic.place(it.partition)) {
                    Ok(place) => match self.slot(&place) {
                        Some(slot) => slot.order(order),
                        None => new.push(Slot::new(&broker.host, title.clone(), place, order)),
                    },
                    Err(code) => strays.push(Portion::failed(title.clone(), it.partition, code)),
                }
            }
        }
        if self.pruned.elapsed() > PRUNE_EVERY && !self.slots.iter().all(Slot::is_wanted) {
            self.slots.retain(Slot::is_wanted);
            (self.pruned, self.claim) = (Instant::now(), Claim::default());
        } else if new.is_empty() {
            return Ok(strays);
        }
        self.slots.append(&mut new);
        broker.sessions.raise(&mut self.claim, self.slots.len() * SLOT_BYTES)?;
        self.hang_bells(&broker.host);
        Ok(strays)
    }

    /// Reads wherever there may be news. Says false if it ran out of room.
    pub async fn fill(&mut self, reading: &mut Reading<'_, H>) -> bool {
        let mut has_room = true;
        for nth in (self.first..self.slots.len()).chain(0..self.first) {
            let slot = &mut self.slots[nth];
            let bell = &self.bells[slot.bell];
            slot.is_due |= bell.take_changed(slot.mark);
            if slot.is_due && !has_room {
                slot.review(&reading.broker.host);
            } else if slot.is_due && !slot.fill(bell, reading).await {
                (self.first, has_room) = (nth, false);
            }
        }
        has_room
    }

    pub async fn changed(&self) {
        match &self.bells[..] {
            [] => pending().await,
            [only] => only.changed().await,
            several => drop(select_all(several.iter().map(|bell| Box::pin(bell.changed()))).await),
        }
    }

    pub fn hand_over(&mut self, is_full: bool) -> impl Iterator<Item = Portion> {
        self.slots.iter_mut().filter_map(move |slot| slot.hand_over(is_full))
    }

    fn slot(&mut self, place: &TopicPartition) -> Option<&mut Slot> {
        let nth = self.slots.binary_search_by_key(&(place.stream, place.partition), Slot::rank);
        self.slots.get_mut(nth.ok()?)
    }

    fn hang_bells(&mut self, host: &H) {
        self.slots.sort_by_key(Slot::rank);
        self.slots.dedup_by_key(|slot| slot.rank());
        (self.bells, self.first) = (Vec::new(), 0);
        for slots in self.slots.chunk_by_mut(|a, b| a.place.stream == b.place.stream) {
            for (mark, slot) in slots.iter_mut().enumerate() {
                (slot.bell, slot.mark) = (self.bells.len(), mark);
            }
            let raft_partitions = slots.iter().map(|slot| slot.place.raft_partition).collect();
            self.bells.push(host.watch(slots[0].place.stream, raft_partitions));
        }
    }
}
