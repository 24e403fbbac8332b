//! One partition that a connection fetches.

use std::ops::Range;

use bytes::Bytes;
use kafka_protocol::ResponseError as Code;
use kore_control::ClusterMap;
use kore_model::{Invalid, NodeId, Offset, NotAttempted, StreamId, StreamPartition};
use kore_wire::{Page, Start};

use super::response::{Portion, Title};
use crate::leaders::replicas;
use crate::{Broker, BrokerBackend, TopicPartition};

pub struct Slot {
    pub place: TopicPartition,
    title: Title,
    /// Which of the connection's bells is this one's, and which of that bell's marks.
    pub bell: usize,
    pub mark: usize,
    /// Whether a read might find something that the last one did not.
    pub is_due: bool,
    /// The client's last. It stands until it is changed, or until it is not wanted.
    order: Order,
    is_wanted: bool,
    /// It ends at the furthest end that has been heard of.
    kept: Range<Offset>,
    told: Option<Range<Offset>>,
    /// By this node, when the slot was last idle.
    was_led: bool,
    haul: Haul,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Order {
    from: Offset,
    max_bytes: usize,
}

/// What has been found for the present fetch.
#[derive(Default)]
struct Haul {
    batches: Vec<Bytes>,
    bytes: usize,
    next: Option<Offset>,
    error: Option<Code>,
    nearer: Option<NodeId>,
}

/// What the slots share during one fetch.
pub struct Reading<'a, H> {
    pub broker: &'a Broker<H>,
    pub map: &'a ClusterMap,
    /// The client's.
    pub rack: Option<&'a str>,
    pub room: usize,
    pub taken: usize,
    pub has_errors: bool,
}

impl Order {
    /// A negative offset is out of range, like any that is past the end.
    pub fn new(from: i64, max_bytes: i32) -> Self {
        Self { from: Offset(from as u64), max_bytes: max_bytes.max(0) as usize }
    }
}

impl Slot {
    pub fn new(
        host: &impl BrokerBackend,
        title: Title,
        place: TopicPartition,
        order: Order,
    ) -> Self {
        let (kept, was_led) =
            (host.retained_offsets(&place), host.leader(place.raft_partition) == Some(host.id()));
        let ((is_due, is_wanted), (bell, mark, told, haul)) = ((true, true), Default::default());
        Self { place, title, bell, mark, is_due, order, is_wanted, kept, told, was_led, haul }
    }

    pub fn rank(&self) -> (StreamId, StreamPartition) {
        (self.place.stream, self.place.partition)
    }

    pub fn is_wanted(&self) -> bool {
        self.is_wanted
    }

    pub fn order(&mut self, order: Order) {
        self.is_due |= order != self.order;
        (self.order, self.is_wanted) = (order, true);
    }

    pub fn cancel(&mut self) {
        (self.is_wanted, self.told) = (false, None);
    }

    /// Learns where the partition begins and ends, and leaves the reading for later.
    pub fn review(&mut self, host: &impl BrokerBackend) {
        let Range { start, end } = host.retained_offsets(&self.place);
        (self.kept, self.is_due) = (start..end.max(self.kept.end), true);
    }

    /// Says false if there are events that it has no room for.
    pub async fn fill<H: BrokerBackend>(
        &mut self,
        bell: &H::Watcher,
        reading: &mut Reading<'_, H>,
    ) -> bool {
        if !self.is_wanted || self.haul.error.is_some() {
            return true;
        }
        self.haul.nearer = self.nearer(reading).filter(|_| self.haul.batches.is_empty());
        let fits =
            if self.haul.nearer.is_some() { Ok(true) } else { self.read(bell, reading).await };
        self.haul.error = fits.err().filter(|_| self.haul.batches.is_empty());
        reading.has_errors |= fits.is_err() || self.haul.nearer.is_some();
        fits.unwrap_or(true)
    }

    /// What the client is to be told, if anything.
    pub fn hand_over(&mut self, is_full: bool) -> Option<Portion> {
        let Haul { batches, error, nearer, .. } = std::mem::take(&mut self.haul);
        let has_news = !batches.is_empty() || error.is_some() || nearer.is_some();
        // Only the client's next order shows that it has taken them.
        self.is_due |= has_news;
        let is_told = !is_full && !has_news && self.told.as_ref() == Some(&self.kept);
        if !self.is_wanted || is_told {
            return None;
        }
        self.told = Some(self.kept.clone());
        let (title, partition) = (self.title.clone(), self.place.partition.0 as i32);
        let kept = self.told.clone().filter(|_| error != Some(Code::NotLeaderOrFollower));
        Some(Portion { title, partition, error, kept, nearer, batches })
    }

    /// A leader sends its client to a replica in the client's own rack.
    fn nearer<H: BrokerBackend>(&self, reading: &Reading<H>) -> Option<NodeId> {
        let (Broker { host, .. }, map, rack) = (reading.broker, reading.map, reading.rack?);
        let is_near = |node: &NodeId| {
            map.members.get(node).is_some_and(|it| it.rack == rack && it.kafka.is_some())
        };
        let may_send =
            host.leader(self.place.raft_partition) == Some(host.id()) && !is_near(&host.id());
        replicas(map, self.place.raft_partition).find(|node| may_send && is_near(node))
    }

    /// The first record batch of a response is sent whatever its size, so that no limit hides one.
    async fn read<H: BrokerBackend>(
        &mut self,
        bell: &H::Watcher,
        reading: &mut Reading<'_, H>,
    ) -> Result<bool, Code> {
        let host = &reading.broker.host;
        if !self.place.is_held_by(host.id(), reading.map) {
            return Err(Code::NotLeaderOrFollower);
        }
        let from = self.haul.next.unwrap_or(self.order.from);
        let room = reading.room.saturating_sub(reading.taken);
        let room = room.min(self.order.max_bytes.saturating_sub(self.haul.bytes));
        let page = match host.cached_page(bell, self.mark, &self.place, from) {
            Some(page) if page.batches.len() <= room => page,
            // Boxed, as few reads need it.
            _ => Box::pin(self.own_page(host, from, room)).await?,
        };
        self.kept.end = self.kept.end.max(page.end);
        if page.is_empty() {
            self.check_idle(reading.broker, from).await?;
            self.is_due = false;
            return Ok(true);
        } else if page.batches.len() > room && reading.taken > 0 {
            return Ok(false);
        }
        self.is_due = page.next < page.end;
        self.haul.next = Some(page.next);
        self.haul.bytes += page.batches.len();
        reading.taken += page.batches.len();
        self.haul.batches.push(page.batches);
        Ok(true)
    }

    async fn own_page(
        &mut self,
        host: &impl BrokerBackend,
        from: Offset,
        room: usize,
    ) -> Result<Page, Code> {
        let page = host.read(&self.place, Start::Offset(from), room).await;
        self.review(host);
        page.map_err(|refusal| match refusal {
            NotAttempted::Invalid(Invalid::OffsetDropped { .. }) => Code::OffsetOutOfRange,
            _ => Code::NotLeaderOrFollower,
        })
    }

    /// Whether there is truly nothing to do but wait.
    ///
    /// - A replica that is cut off would wait for ever.
    /// - A follower hears of commits late, so a former leader has its client look again, once.
    /// - A replica that lags must not call an offset out of range, for the client would then jump.
    async fn check_idle<H: BrokerBackend>(
        &mut self,
        broker: &Broker<H>,
        from: Offset,
    ) -> Result<(), Code> {
        let leader = broker.host.leader(self.place.raft_partition);
        let was_led = std::mem::replace(&mut self.was_led, leader == Some(broker.host.id()));
        if leader.is_none() || (was_led && !self.was_led) {
            return Err(Code::NotLeaderOrFollower);
        }
        if from > self.kept.end {
            self.kept.end = Box::pin(broker.end(&self.place)).await?;
        }
        if from > self.kept.end { Err(Code::OffsetOutOfRange) } else { Ok(()) }
    }
}
