//! Bounds what all of Kafka's transactions together stage in a node's memory.
//!
//! - Staged records never take a node near its memory limit, where native batches would be refused.
//! - A transaction grows only while it is smaller than the room that is left, and the last of the room
//!   is for small transactions.
//! - By that rule alone, many large transactions would each stop halfway, abort, and begin again. So the
//!   oldest that it stops is *favoured*: it is never told to abort, and the others leave it room to
//!   finish. Every broker favours the same one, which it would not if it went by size.
//! - A replica cannot decline what its leader sends. So a node reports its room once that is scarce,
//!   and a broker goes by the least room among a partition's replicas.
//!
//! See `journal/kafka-transactions.md`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use kore_kafka::{StagingAnswer, StagingRequest};
use kore_model::{NodeId, Timestamp};
use kore_node::WorkerId;

/// Staged records take at most this percentage of the memory limit.
const STAGED_PERCENT: u64 = 34;
/// They take the node's memory to this percentage of its limit at most.
const USED_PERCENT: u64 = 82;
/// This percentage of the limit is only for transactions of up to [`SMALL_BYTES`].
const FOR_SMALL_PERCENT: u64 = 4;
const SMALL_BYTES: u64 = 256 << 10;
/// One transaction may stage one part in this many of the memory limit, through each node.
pub const TRANSACTION_SHARE: u64 = 16;
/// How long a transaction stays favoured after it last asked. Clients pause for up to 1.2 s after an error.
const FAVOUR: Duration = Duration::from_millis(1500);

/// The room for staged records on this node, and on the nodes that have reported theirs.
#[derive(Debug, Default)]
pub struct StagingRoom {
    staged: BTreeMap<WorkerId, u64>,
    limit: u64,
    own: u64,
    reported: BTreeMap<NodeId, u64>,
    /// What was admitted since the last reading, and between the last two. The shards' figures are one
    /// reading old, so they may lack both.
    admitted: [u64; 2],
    favoured: Option<Favoured>,
    has_refused: bool,
}

#[derive(Clone, Copy, Debug)]
struct Favoured {
    seniority: (Timestamp, i64),
    bytes: u64,
    until: Instant,
}

impl StagingRoom {
    pub fn set_staged(&mut self, shard: WorkerId, bytes: u64) {
        self.staged.insert(shard, bytes);
    }

    pub fn hear(&mut self, node: NodeId, room: Option<u64>) {
        match room {
            Some(room) => self.reported.insert(node, room),
            None => self.reported.remove(&node),
        };
    }

    /// Takes a reading of the node's memory, and returns the room to report. That is rounded down to a
    /// hundredth of the limit, so that it seldom changes.
    pub fn measure(&mut self, used: u64, limit: u64) -> Option<u64> {
        let (staged, most) = (self.staged.values().sum::<u64>(), limit / 100 * STAGED_PERCENT);
        self.own =
            most.saturating_sub(staged).min((limit / 100 * USED_PERCENT).saturating_sub(used));
        (self.limit, self.admitted) = (limit, [0, self.admitted[0]]);
        let rounded = self.own - self.own % (limit / 100).max(1);
        (staged > 0 && self.own < most / 2).then_some(rounded)
    }

    /// Whether anything has been refused since the last call.
    pub fn take_refused(&mut self) -> bool {
        std::mem::take(&mut self.has_refused)
    }

    /// Answers for a partition that has these `replicas`. The broker of each may have admitted as much as
    /// this one since the last reading.
    pub fn admit(
        &mut self,
        replicas: &[NodeId],
        request: StagingRequest,
        now: Instant,
    ) -> StagingAnswer {
        let StagingRequest { seniority, total, added } = request;
        let reported = replicas.iter().filter_map(|it| self.reported.get(it).copied());
        let (least, brokers) = (reported.fold(self.own, u64::min), replicas.len() as u64);
        let room = least.saturating_sub(self.admitted.iter().sum::<u64>() * brokers);
        let shared = room.saturating_sub(self.limit / 100 * FOR_SMALL_PERCENT);
        let favoured = self.favoured.filter(|it| now < it.until);
        let to_finish = |it: Favoured| (self.limit / TRANSACTION_SHARE).saturating_sub(it.bytes);
        let reserve = favoured.map_or(0, to_finish) * brokers;
        let answer = if (total <= SMALL_BYTES && added <= room) || total + reserve <= shared {
            StagingAnswer::Admitted
        } else if favoured.is_some_and(|it| it.seniority < seniority) {
            StagingAnswer::Refused
        } else {
            self.favoured = Some(Favoured { seniority, bytes: total, until: now + FAVOUR });
            if added <= shared { StagingAnswer::Admitted } else { StagingAnswer::Next }
        };
        match answer {
            StagingAnswer::Admitted => self.admitted[0] += added,
            _ => self.has_refused = true,
        }
        answer
    }
}

#[cfg(test)]
mod tests {
    use kore_kafka::StagingAnswer::*;

    use super::*;

    const ALONE: &[NodeId] = &[NodeId(1)];
    const MB: u64 = 1_000_000;

    fn room(staged: u64, used: u64) -> (StagingRoom, Option<u64>) {
        let mut room = StagingRoom::default();
        room.set_staged(WorkerId(1), staged * MB);
        let report = room.measure(used * MB, 1000 * MB);
        (room, report)
    }

    /// For the last megabyte of a transaction.
    fn request(began: u64, total: u64) -> StagingRequest {
        StagingRequest { seniority: (Timestamp(began), 0), total, added: total.min(MB) }
    }

    #[test]
    fn scarce_room_goes_to_the_oldest_transaction_for_as_long_as_it_asks() {
        let ((mut room, _), now) = (room(270, 400), Instant::now());
        assert_eq!(room.admit(ALONE, request(2, 31 * MB), now), Admitted);
        assert_eq!(room.admit(ALONE, request(1, 2 * MB), now), Admitted);
        assert_eq!(room.admit(ALONE, request(2, 32 * MB), now), Refused);
        assert_eq!(room.admit(ALONE, request(2, 32 * MB), now + FAVOUR), Admitted);
    }

    #[test]
    fn small_transactions_have_room_when_even_the_oldest_large_one_has_none() {
        let ((mut room, _), now) = (room(300, 400), Instant::now());
        assert_eq!(room.admit(ALONE, request(1, MB), now), Next);
        assert_eq!(room.admit(ALONE, request(2, 1000), now), Admitted);
    }

    #[test]
    fn a_burst_between_two_readings_stops_at_the_room() {
        let ((mut room, _), now) = (room(0, 100), Instant::now());
        let admitted = (0..1000).filter(|_| room.admit(ALONE, request(1, MB), now) == Admitted);
        assert_eq!(admitted.count(), 300);
        room.measure(100 * MB, 1000 * MB);
        assert_eq!(room.admit(ALONE, request(1, MB), now), Next, "no shard has counted the burst");
    }

    #[test]
    fn a_replica_that_its_tables_have_filled_stops_only_its_own_partitions() {
        let ((mut broker, none), (_, report)) = (room(10, 100), room(10, 820));
        assert_eq!((none, report), (None, Some(0)));
        broker.hear(NodeId(2), report);
        let mut admit = |other| broker.admit(&[NodeId(1), other], request(1, 1), Instant::now());
        assert_eq!([admit(NodeId(2)), admit(NodeId(3))], [Next, Admitted]);
    }
}
