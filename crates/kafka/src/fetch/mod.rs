//! Fetches, which any replica serves from the record batches that it has stored.
//!
//! A connection remembers what it was last asked for, and keeps bells on those partitions. So a
//! fetch reads only where there is news, whether or not the client knows of this *session*. One that
//! does know sends only what has changed, and is sent only the partitions that have something to say.

mod answer;
mod slot;

use std::time::Duration;

use futures::future::{pending, select_all};
use itertools::Itertools;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::FetchRequest;
use kore_control::ClusterMap;
use kore_model::limits;
use tokio::time::{Instant, timeout_at};

use self::answer::{Answer, Portion, Title};
use self::slot::{Order, Reading, Slot};
use crate::budget::SMALL_BYTES;
use crate::failure::Hangup;
use crate::place::Topic;
use crate::request::{Head, millis};
use crate::response::Response;
use crate::{Bell, Broker, Host, Place};

const RESPONSE_BYTES_MAX: usize = 8 << 20;
/// Once a node's responses pile up, each new one may take this part of the room that is left.
const SHARES_OF_SPARE: usize = 16;
/// Some clients ask again at once after an error, so one is not told at once.
const ERROR_PAUSE: Duration = Duration::from_millis(20);
/// A client drops a partition whenever it has enough of it in hand, so its bell is left a while.
const PRUNE_EVERY: Duration = Duration::from_secs(60);
const OPENS_SESSION: i32 = 0;
const WANTS_NO_SESSION: i32 = -1;

pub struct Session<H: Host> {
    /// The session's ID and the epoch of its next request, if the client knows of it.
    ticket: Option<(i32, i32)>,
    /// In order of stream and partition.
    slots: Vec<Slot>,
    /// One for each stream.
    bells: Vec<H::Bell>,
    /// The slot that was first left out for lack of room. Going first, it cannot be again.
    first: usize,
    /// The host's count of changes when every slot was last read.
    reviewed: u64,
    pruned: Instant,
}

impl<H: Host> Default for Session<H> {
    fn default() -> Self {
        let (ticket, slots, bells, first, reviewed) = Default::default();
        Self { ticket, slots, bells, first, reviewed, pruned: Instant::now() }
    }
}

impl<H: Host> Session<H> {
    pub async fn fetch(
        &mut self,
        broker: &Broker<H>,
        head: &Head,
        request: FetchRequest,
    ) -> Result<Response, Hangup> {
        let is_full = matches!(request.session_epoch, OPENS_SESSION | WANTS_NO_SESSION);
        // Before the map is read, so that no change goes unnoticed.
        let changes = broker.host.changes();
        let has_all = |map: &ClusterMap| {
            request.topics.iter().all(|it| Topic::find(map, Some(&it.topic), it.topic_id).is_ok())
        };
        let map = broker.map_that(has_all).await;
        if std::mem::replace(&mut self.reviewed, changes) != changes {
            self.review(&map);
        }
        let ticket = self.ticket.take();
        if !is_full && ticket != Some((request.session_id, request.session_epoch)) {
            return Answer::failed(Code::FetchSessionIdNotFound).encode(head);
        }
        let mut portions = self.update(&broker.host, &map, &request, is_full);
        // A session has no slot for what does not exist, so the client must name that each time.
        self.ticket = match request.session_epoch {
            _ if !portions.is_empty() && !is_full => {
                return Answer::failed(Code::FetchSessionIdNotFound).encode(head);
            }
            _ if !portions.is_empty() => None,
            WANTS_NO_SESSION => None,
            OPENS_SESSION => Some((rand::random_range(1..=i32::MAX), 1)),
            epoch => Some((request.session_id, epoch.checked_add(1).unwrap_or(1))),
        };
        self.gather(broker, &map, &request, !portions.is_empty()).await;
        portions.extend(self.slots.iter_mut().filter_map(|slot| slot.hand_over(is_full)));
        let session = self.ticket.map_or(0, |(id, _)| id);
        Answer { error: None, session, portions }.encode(head)
    }

    /// Any partition may have left this node or lost its leader, and any stream been dropped.
    fn review(&mut self, map: &ClusterMap) {
        let is_gone = |Slot { place, .. }: &Slot| {
            !Topic::named(map, &place.name).is_ok_and(|topic| topic.stream.id == place.stream)
        };
        if self.slots.iter().any(is_gone) {
            *self = Self::default();
        }
        self.slots.iter_mut().for_each(|slot| slot.is_due = true);
    }

    /// Takes the request's orders, and returns the errors for those that make no sense.
    fn update(
        &mut self,
        host: &H,
        map: &ClusterMap,
        request: &FetchRequest,
        is_full: bool,
    ) -> Vec<Portion> {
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
            let topic = Topic::find(map, Some(&asked.topic), asked.topic_id);
            for it in &asked.partitions {
                let order = Order::new(it.fetch_offset, it.partition_max_bytes);
                match topic.and_then(|topic| Ok((topic, topic.place(it.partition)?))) {
                    Ok((topic, place)) => match self.slot(&place) {
                        Some(slot) => slot.order(order),
                        None => new.push(Slot::new(Title::of(topic), place, order)),
                    },
                    Err(code) => {
                        let title = Title { name: asked.topic.as_str().into(), id: asked.topic_id };
                        strays.push(Portion::failed(title, it.partition, code));
                    }
                }
            }
        }
        if self.pruned.elapsed() > PRUNE_EVERY && !self.slots.iter().all(Slot::is_wanted) {
            self.slots.retain(Slot::is_wanted);
            self.pruned = Instant::now();
        } else if new.is_empty() {
            return strays;
        }
        self.slots.append(&mut new);
        self.hang_bells(host);
        strays
    }

    fn slot(&mut self, place: &Place) -> Option<&mut Slot> {
        let nth = self.slots.binary_search_by_key(&(place.stream, place.partition), Slot::rank);
        self.slots.get_mut(nth.ok()?)
    }

    fn hang_bells(&mut self, host: &H) {
        self.slots.sort_by_key(Slot::rank);
        self.slots.dedup_by_key(|slot| slot.rank());
        (self.bells, self.first) = (Vec::new(), 0);
        for slots in self.slots.chunk_by_mut(|a, b| a.place.stream == b.place.stream) {
            (0..).zip(&mut *slots).for_each(|(mark, slot)| slot.rope = (self.bells.len(), mark));
            let carriers = slots.iter().map(|slot| slot.place.carrier).collect_vec();
            self.bells.push(host.hang(slots[0].place.stream, carriers));
        }
    }

    /// Reads into the slots until there is enough, or no more room, or no more time.
    async fn gather(
        &mut self,
        broker: &Broker<H>,
        map: &ClusterMap,
        request: &FetchRequest,
        has_errors: bool,
    ) {
        let (began, size) = (Instant::now(), |bytes: i32| bytes.max(0) as usize);
        let wait = millis(request.max_wait_ms).min(limits::TIMEOUT);
        let fair =
            (broker.responses.spare() / SHARES_OF_SPARE).clamp(SMALL_BYTES / 2, RESPONSE_BYTES_MAX);
        let room = size(request.max_bytes).min(fair);
        let rack = request.rack_id.as_str();
        let mut reading = Reading { broker, map, rack, room, taken: 0, has_errors };
        loop {
            let mut left_out = None;
            for nth in (self.first..self.slots.len()).chain(0..self.first) {
                let slot = &mut self.slots[nth];
                slot.is_due |= self.bells[slot.rope.0].take_mark(slot.rope.1);
                if slot.is_due && !slot.fill(&mut reading).await {
                    left_out.get_or_insert(nth);
                }
            }
            self.first = left_out.unwrap_or(self.first);
            let wait = if reading.has_errors { wait.min(ERROR_PAUSE) } else { wait };
            if left_out.is_some()
                || reading.taken >= size(request.min_bytes)
                || timeout_at(began + wait, self.rung()).await.is_err()
            {
                return;
            }
        }
    }

    async fn rung(&self) {
        match &self.bells[..] {
            [] => pending().await,
            [only] => only.rung().await,
            several => drop(select_all(several.iter().map(|bell| Box::pin(bell.rung()))).await),
        }
    }
}
