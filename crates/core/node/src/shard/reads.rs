//! Linearizable reads at a leader, by Raft's ReadIndex. They rely on no clock or lease.
//!
//! A read is answered only after a quorum has confirmed the leader in a round that began after the
//! read arrived, and after the log is applied as far as it was committed then. All the reads that
//! arrive before a round begins share it.
//!
//! An *unconfirmed* get skips the round, because its client checks the quorum itself. It still
//! waits for the log to be applied, and for intents. See [`kore_model::UnconfirmedRead`] and
//! `journal/one-round-trip-reads.md`. A client cannot check our time, so a get that finds a row with
//! a TTL waits for a round after all.

use std::collections::VecDeque;

use kore_commit::BatchPlan;
use kore_model::{Instant, Layout, LogIndex, NotAttempted, Offset, Response};
use kore_partition::{ApplyPosition, Duplicate, LocalRead, RaftGroupState, ReadTime, epoch, rare};

use super::leader_state::BUSY;
use super::rounds::Rounds;
use super::scans::{PendingScan, SCANS_MAX};
use crate::Caller;
use crate::context::Context;
use crate::job::ReadQuery;
use crate::replica::RaftGroup;

/// The most reads that may wait. That is far more than one round gathers, unless the quorum is lost
/// or a key stays locked.
const READS_MAX: usize = 16_384;

/// An empty queue keeps room for this many.
const READS_KEPT: usize = 64;

/// A read that has yet to be answered.
#[derive(Debug)]
pub(super) struct PendingRead {
    pub caller: Caller,
    pub query: ReadQuery,
    pub deadline: Instant,
    /// Whether the client confirms the leader itself, by asking followers for their terms.
    pub is_unconfirmed: bool,
}

/// A read, with the round that must end and the index that must be applied before it is served.
#[derive(Debug)]
struct ArrivedRead {
    round: u64,
    index: LogIndex,
    read: PendingRead,
}

/// A leader's pending reads. Each read moves through the fields in order.
#[derive(Debug, Default)]
pub(super) struct ReadQueue {
    /// The reads that wait for a round, in order of arrival. Unconfirmed gets need none, and so have
    /// a queue of their own.
    arrived: [VecDeque<ArrivedRead>; 2],
    /// The reads that wait only for intents. Each ignores intents that were made after its
    /// position.
    waiting: Vec<(ApplyPosition, PendingRead)>,
    /// Scans take this last step in place of `waiting`. See [`super::scans`]. Each ignores
    /// expiries after its time too, or a steady flow of them could starve it.
    pub scans: Vec<PendingScan>,
}

/// Limits the reads that wait for intents, or one key that stays locked during an outage would leave no
/// room to read the others. Once those take a quarter of the room, each partition of a shared group
/// still gets its part of another quarter.
#[derive(Default)]
struct BlockedReads {
    count: usize,
    extra_by_rank: Vec<usize>,
}

impl BlockedReads {
    fn admit(&mut self, query: &ReadQuery, layout: Layout) -> bool {
        self.count += 1;
        let partitions = layout.partitions_per_group();
        if self.count <= READS_MAX / 4 || partitions == 1 {
            return self.count <= READS_MAX / 4;
        }
        let rank = match query {
            ReadQuery::Row(key) => layout.rank(layout.partition_of_stored_key(&key.bytes)),
            ReadQuery::EndOffset(log) => layout.rank(log.partition),
            _ => 0,
        };
        self.extra_by_rank.resize(partitions, 0);
        self.extra_by_rank[rank] += 1;
        self.extra_by_rank[rank] <= READS_MAX / 4 / partitions
    }
}

impl ReadQueue {
    pub fn is_full(&self) -> bool {
        self.arrived.iter().map(VecDeque::len).sum::<usize>() + self.waiting.len() >= READS_MAX
    }

    /// Whether any read no longer waits for a round.
    pub fn has_confirmed(&self, round: u64) -> bool {
        self.has_unserved(round) || self.is_waiting()
    }

    /// Whether any read has had its round, and has yet to be looked up.
    pub fn has_unserved(&self, round: u64) -> bool {
        self.arrived.iter().filter_map(VecDeque::front).any(|it| it.round <= round)
    }

    /// `index` is the commit index.
    pub fn push(&mut self, read: PendingRead, index: LogIndex, rounds: &mut Rounds) {
        let round = if read.is_unconfirmed { 0 } else { rounds.want() };
        self.arrived[usize::from(read.is_unconfirmed)].push_back(ArrivedRead {
            round,
            index,
            read,
        });
    }

    /// Whether any read waits for an intent to be resolved.
    pub fn is_waiting(&self) -> bool {
        !self.waiting.is_empty() || !self.scans.iter().all(PendingScan::only_gives_way)
    }

    /// Answers the reads that can be answered, and returns those that must go through the log.
    /// Those are gets that met undecided adds or an expired row, and must lock the key to read it.
    pub fn serve(
        &mut self,
        state: &RaftGroupState,
        raft: &RaftGroup,
        rounds: &mut Rounds,
        time: ReadTime,
        cx: &mut Context,
    ) -> Vec<(Caller, BatchPlan, Instant)> {
        self.scans.iter_mut().for_each(|scan| scan.follow_retime(state, time));
        let is_due =
            |it: &ArrivedRead| it.round <= rounds.confirmed() && it.index <= raft.applied_index();
        for queue in &mut self.arrived {
            while queue.front().is_some_and(is_due) {
                let read = queue.pop_front().expect("it is there").read;
                match read.query {
                    ReadQuery::Scan(..)
                        if self.scans.len()
                            >= SCANS_MAX * state.layout().partitions_per_group() =>
                    {
                        cx.refuse(read.caller, BUSY)
                    }
                    ReadQuery::Scan(..) => self.scans.push(PendingScan::new(read, state, time)),
                    _ => self.waiting.push((state.position(), read)),
                }
            }
        }
        state.prefetch_gets(self.waiting.iter().filter_map(|(_, read)| match &read.query {
            ReadQuery::Row(key) => Some(key),
            _ => None,
        }));
        let (mut locking, mut blocked) = (Vec::new(), BlockedReads::default());
        let mut unchecked = Vec::new();
        self.waiting.retain(|(began, PendingRead { caller, query, deadline, is_unconfirmed })| {
            let lookup = match query {
                ReadQuery::Row(key) => state.get(key, *began, time).map(Response::Row),
                ReadQuery::EndOffset(log) => state.end_offset(*log, *began).map(Response::Offset),
                ReadQuery::PublishedEnd(log) => state.published_end(*log).map(Response::Offset),
                ReadQuery::StartOffset(log) => {
                    let start = state.start_offset(*log).unwrap_or_default();
                    LocalRead::Found(Response::Offset(start))
                }
                ReadQuery::TermEpoch => {
                    LocalRead::Found(Response::Offset(Offset(epoch(state.term()))))
                }
                ReadQuery::Outcome(id) => state.outcome(*id, *began).map(inspection),
                ReadQuery::Scan(..) => unreachable!("scans have a queue of their own"),
            };
            match (lookup, query) {
                (LocalRead::Found(Response::Row(Some(row))), ReadQuery::Row(key))
                    if *is_unconfirmed && row.expires.is_some() =>
                {
                    rare!("an unconfirmed get found a TTL that came after it");
                    let (caller, query, deadline) =
                        (*caller, ReadQuery::Row(key.clone()), *deadline);
                    unchecked.push(PendingRead { caller, query, deadline, is_unconfirmed: false });
                }
                (LocalRead::Found(Response::Row(row)), _) if *is_unconfirmed => {
                    cx.reply(*caller, Response::Unconfirmed(raft.unconfirmed_read(row, cx).into()));
                }
                (LocalRead::Found(response), _) => cx.reply(*caller, response),
                (LocalRead::Dropped(it), _) => {
                    cx.refuse(*caller, super::drop_check::refusal(it, cx))
                }
                (LocalRead::Lock, ReadQuery::Row(key)) => {
                    rare!("a get met pending adds or an expired row, and locked");
                    locking.push((
                        *caller,
                        BatchPlan::read(state.layout(), key.clone()),
                        *deadline,
                    ));
                }
                (LocalRead::Wait | LocalRead::Lock, _) if !blocked.admit(query, state.layout()) => {
                    cx.refuse(*caller, BUSY);
                }
                (LocalRead::Wait | LocalRead::Lock, _) => {
                    rare!("a read waited for an intent");
                    return true;
                }
            }
            false
        });
        unchecked.into_iter().for_each(|read| self.push(read, raft.commit_index(), rounds));
        locking
    }

    /// Refuses the reads whose deadlines have passed while they waited for a doubt, and says so.
    pub fn refuse_doubtful(&mut self, state: &RaftGroupState, time: ReadTime, cx: &mut Context) {
        let now = cx.now.instant;
        let is_doubtful = |(_, read): &mut (_, PendingRead)| {
            read.deadline <= now
                && matches!(&read.query, ReadQuery::Row(key) if state.is_in_doubt(key, time))
        };
        let gets = self.waiting.extract_if(.., is_doubtful).map(|(_, read)| read);
        let is_doubtful =
            |it: &mut PendingScan| it.read.deadline <= now && it.waits_for_doubt(state);
        for read in gets.chain(self.scans.extract_if(.., is_doubtful).map(|it| it.read)) {
            let partition = state.id().first_partition();
            cx.refuse(read.caller, NotAttempted::ClocksInDoubt { partition });
        }
    }

    /// Refuses the reads whose deadlines are at or before `time`.
    pub fn refuse(&mut self, time: Instant, refusal: &NotAttempted, cx: &mut Context) {
        let mut keep = |read: &PendingRead| {
            if read.deadline <= time {
                cx.refuse(read.caller, refusal.clone());
            }
            read.deadline > time
        };
        for queue in &mut self.arrived {
            queue.retain(|it| keep(&it.read));
            if queue.is_empty() {
                queue.shrink_to(READS_KEPT);
            }
        }
        self.waiting.retain(|(_, read)| keep(read));
        self.scans.retain(|scan| keep(&scan.read));
    }
}

/// The response to an inspection that found this under its request ID.
fn inspection(stored: Option<Duplicate>) -> Response {
    stored.map_or(Response::NoOutcome, kore_commit::response_to_duplicate)
}

#[cfg(test)]
mod tests {
    use kore_model::{EventLogId, PartitionId, StreamId};

    use super::*;

    #[test]
    fn reads_that_are_blocked_on_one_partition_leave_its_neighbours_room_to_wait() {
        let mut blocked = BlockedReads::default();
        let mut admit = |partition| {
            let log = EventLogId { stream: StreamId(1), partition: PartitionId(partition) };
            blocked.admit(&ReadQuery::EndOffset(log), Layout::new(512, Some(48)))
        };
        assert!((0..READS_MAX).filter(|_| admit(0)).count() < READS_MAX / 3);
        assert!(admit(48));
    }
}
