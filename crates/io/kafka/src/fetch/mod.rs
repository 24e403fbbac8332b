//! Fetches, which any replica serves from the record batches that it has stored.
//!
//! A connection remembers what it was last asked for, and keeps bells on those partitions. So a
//! fetch reads only where there is news, whether or not the client knows of this *session*. One that
//! does know sends only what has changed, and is sent only the partitions that have something to say.

mod response;
mod partition;
mod partition_set;

use std::time::Duration;

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::FetchRequest;
use kore_budget::MemoryClaim;
use kore_control::ClusterMap;
use kore_model::{Name, limits};
use tokio::time::{Instant, timeout_at};

use self::response::Answer;
use self::partition::Reading;
use self::partition_set::Watch;
use crate::session_budget::SMALL_BYTES;
use crate::error::Hangup;
use crate::topic_partition::Topic;
use crate::request::{Head, millis};
use crate::response::Response;
use crate::{Broker, BrokerBackend};

const RESPONSE_BYTES_MAX: usize = 8 << 20;
/// Once a node's responses pile up, each new one may take this part of the room that is left.
const SHARES_OF_SPARE: usize = 16;
/// Some clients ask again at once after an error, so one is not told at once.
const ERROR_PAUSE: Duration = Duration::from_millis(20);
/// No node's rack has a longer name.
const RACK_BYTES_MAX: usize = 300;
const OPENS_SESSION: i32 = 0;
const WANTS_NO_SESSION: i32 = -1;

pub struct Session<H: BrokerBackend> {
    /// The session's ID and the epoch of its next request, if the client knows of it.
    ticket: Option<(i32, i32)>,
    watch: Watch<H>,
}

/// All of a request that is kept while it waits.
struct Terms {
    deadline: Instant,
    min_bytes: usize,
    max_bytes: usize,
    rack: Option<Name>,
}

impl<H: BrokerBackend> Default for Session<H> {
    fn default() -> Self {
        Self { ticket: None, watch: Watch::default() }
    }
}

impl<H: BrokerBackend> Session<H> {
    pub async fn fetch(
        &mut self,
        broker: &Broker<H>,
        head: &Head,
        request: FetchRequest,
        claim: MemoryClaim,
    ) -> Result<Response, Hangup> {
        let is_full = matches!(request.session_epoch, OPENS_SESSION | WANTS_NO_SESSION);
        // Before the map is read, so that no change goes unnoticed.
        let changes = broker.host.change_count();
        let has_all = |map: &ClusterMap| {
            request.topics.iter().all(|it| Topic::find(map, Some(&it.topic), it.topic_id).is_ok())
        };
        let map = broker.map_that(has_all).await;
        let is_whole = self.watch.review(&broker.host, &map, changes);
        let ticket = self.ticket.take().filter(|_| is_whole);
        let lost = || Answer::failed(Code::FetchSessionIdNotFound).encode(head);
        if !is_full && ticket != Some((request.session_id, request.session_epoch)) {
            return lost();
        }
        let mut portions = self.watch.update(broker, &map, &request, is_full)?;
        // There is no slot for what does not exist, so the client must name that each time.
        let has_strays = !portions.is_empty();
        self.ticket = match request.session_epoch {
            _ if has_strays && !is_full => return lost(),
            _ if has_strays => None,
            WANTS_NO_SESSION => None,
            OPENS_SESSION => Some((rand::random_range(1..=i32::MAX), 1)),
            epoch => Some((request.session_id, epoch.checked_add(1).unwrap_or(1))),
        };
        let terms = Terms::of(request);
        drop(claim);
        let bytes = self.gather(broker, &map, terms, has_strays).await;
        // A right may have been revoked during the wait.
        if !self.watch.is_readable(&broker.host) {
            *self = Self::default();
            return lost();
        }
        broker.host.count_read(bytes);
        portions.extend(self.watch.hand_over(is_full));
        Answer { error: None, session: self.ticket.map_or(0, |(id, _)| id), portions }.encode(head)
    }

    /// Reads until there is enough, or no more room, or no more time. Returns how many bytes it found.
    async fn gather(
        &mut self,
        broker: &Broker<H>,
        map: &ClusterMap,
        terms: Terms,
        has_errors: bool,
    ) -> usize {
        let responses = &broker.memory.responses;
        let fair = (responses.limit() / 2).saturating_sub(responses.held()) / SHARES_OF_SPARE;
        let room = terms.max_bytes.min(fair.clamp(SMALL_BYTES / 2, RESPONSE_BYTES_MAX));
        let (rack, soon) = (terms.rack.as_deref(), Instant::now() + ERROR_PAUSE);
        let mut reading = Reading { broker, map, rack, room, taken: 0, has_errors };
        loop {
            let before = reading.taken;
            if !self.watch.fill(&mut reading).await || reading.taken >= terms.min_bytes {
                return reading.taken;
            }
            let deadline =
                if reading.has_errors { terms.deadline.min(soon) } else { terms.deadline };
            let may_have_more = reading.taken > before && Instant::now() < deadline;
            if !may_have_more && timeout_at(deadline, self.watch.changed()).await.is_err() {
                return reading.taken;
            }
        }
    }
}

impl Terms {
    fn of(request: FetchRequest) -> Self {
        let rack = request.rack_id.as_str();
        Self {
            deadline: Instant::now() + millis(request.max_wait_ms).min(limits::TIMEOUT),
            min_bytes: request.min_bytes.max(0) as usize,
            max_bytes: request.max_bytes.max(0) as usize,
            rack: (1..=RACK_BYTES_MAX).contains(&rack.len()).then(|| rack.into()),
        }
    }
}
