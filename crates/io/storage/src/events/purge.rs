//! Has the replicas of a compacted stream agree before any of them purges a tombstone.
//!
//! A replica whose tombstones have come of age asks its peers to compact as far as it has. Once all
//! have, it waits for the tombstones' age again, for consumers that change replicas, and then purges.
//!
//! - That wait goes by the process's monotonic clock, so no leap of the dates cuts it short.
//! - A replica that is away holds back every purge, so its events are never stale when it returns.
//! - Every replica is clean to every other's last purge, so any can fill another's hole.
//!
//! An old copy of a disk undoes what its replica reported, and a new replica may get old events from
//! the Raft log. So a replica also learns how far its peers have purged, and serves no event that is
//! not clean that far. It compacts those events, or its backfill replaces them ([`super::consistency`]).
//!
//! None of this is on disk. A restart only delays a purge.

use std::collections::{BTreeMap, BTreeSet};

use kore_model::{
    Compaction, CompactionProgress, Instant, NodeId, Offset, PartitionId, Retention, StreamId,
};

use super::partition_log::PartitionLog;
use super::streams::Chore;
use super::{EventStore, StoreTime};

/// One message has about 100 KiB at most.
const PROGRESS_PER_MESSAGE: usize = 2048;

/// What one partition log knows of the other replicas' compaction.
#[derive(Debug, Default)]
pub struct PurgeState {
    /// Tombstones before this offset may be purged.
    pub allowed_to: Offset,
    /// A peer waits for us to compact this far, or has purged this far.
    pub wanted: Offset,
    /// The offset to which we want to purge next, and since when every peer is clean to it.
    next: Option<(Offset, Option<Instant>)>,
    reports: BTreeMap<NodeId, CompactionProgress>,
    /// How far any peer may have purged. It is `None` until a majority of the replicas has been heard.
    peers_purged_to: Option<Offset>,
}

impl PurgeState {
    /// Forgets every offset, because new events are taking some.
    pub fn truncate(&mut self) {
        let peers_purged_to = self.peers_purged_to.map(|_| Offset(0));
        *self = Self { peers_purged_to, ..Self::default() };
    }
}

impl EventStore {
    /// Advances the agreement of each compacted log, and returns the questions to send. Call it a
    /// few times a second. `peers` gives the other nodes that hold a partition.
    pub fn agree_on_purges(
        &self,
        now: StoreTime,
        retention: impl Fn(StreamId) -> Option<Retention>,
        peers: impl Fn(PartitionId) -> Vec<NodeId>,
    ) -> Vec<(NodeId, Vec<CompactionProgress>)> {
        let (mut by_peer, mut messages) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        let compaction_of = |id| retention(id).and_then(|it| it.compaction);
        for log in self.due_logs(Chore::Purges, |id| compaction_of(id).is_some()) {
            let Some(compaction) = compaction_of(log.id.stream) else { continue };
            let (epoch, peers) = (self.first_term(log.id.partition), peers(log.id.partition));
            for (peer, question) in log.agree_on_purge(compaction, now, epoch, &peers) {
                by_peer.entry(peer).or_default().push(question);
                // It is asked again, in case the question is lost.
                self.directory.streams.note_change(log.id.stream);
            }
            if log.unclean_count() > 0 {
                log.flag.raise();
                self.directory.streams.note_change(log.id.stream);
            }
        }
        for (peer, questions) in by_peer {
            messages.extend(questions.chunks(PROGRESS_PER_MESSAGE).map(|it| (peer, it.to_vec())));
        }
        messages
    }

    /// Takes a peer's questions or answers, and returns the answers to send it.
    pub fn hear_progress(
        &self,
        from: NodeId,
        progress: Vec<CompactionProgress>,
    ) -> Vec<CompactionProgress> {
        let hear = |theirs: CompactionProgress| {
            let (log, epoch) =
                (self.find(theirs.stream, theirs.partition), self.first_term(theirs.partition));
            if let Some(log) = &log {
                let mut state = log.purge.lock();
                state.reports.insert(from, theirs);
                let wanted = theirs.wanted.filter(|_| theirs.epoch == epoch);
                state.wanted = state.wanted.max(wanted.unwrap_or_default());
            }
            self.directory.streams.note_peers_compaction(theirs.stream);
            let (clean_to, purged_to) = Default::default();
            let nothing = CompactionProgress { epoch, clean_to, purged_to, wanted: None, ..theirs };
            theirs.wanted.map(|_| log.map_or(nothing, |log| log.progress(epoch)))
        };
        progress.into_iter().filter_map(hear).collect()
    }

    /// The streams of which some stored log has had a tombstone purged.
    pub fn purged_streams(&self) -> BTreeSet<StreamId> {
        let logs = self.all_logs().into_iter();
        let purged = logs.filter(|log| log.segment_list.lock().purged_to() > Offset(0));
        purged.map(|log| log.id.stream).collect()
    }

    /// Whether the log has yet to hear how far its peers have purged. Until it has, any read
    /// [may miss a deletion](Self::may_miss_deletion).
    pub fn awaits_peers_purges(&self, stream: StreamId, partition: PartitionId) -> bool {
        self.find(stream, partition).is_some_and(|log| log.purge.lock().peers_purged_to.is_none())
    }

    /// Whether a consumer that reads a compacted stream here at `from`, and later goes on at a peer,
    /// might miss a deletion. It must then read from a peer at once.
    pub fn may_miss_deletion(
        &self,
        stream: StreamId,
        partition: PartitionId,
        from: Offset,
    ) -> bool {
        self.find(stream, partition).is_some_and(|log| log.may_miss_deletion(from))
    }
}

impl PartitionLog {
    fn agree_on_purge(
        &self,
        Compaction { tombstone_age, .. }: Compaction,
        now: StoreTime,
        epoch: u64,
        peers: &[NodeId],
    ) -> Vec<(NodeId, CompactionProgress)> {
        let (ours, first_hole) = (self.progress(epoch), self.holes().first().map(|it| it.start));
        let whole_to = first_hole.unwrap_or(self.end());
        // With no peer for consumers to change to, the two waits are one.
        let has_old_tombstones = (self.segment_list.lock().intact())
            .filter_map(|it| it.summary.compacted?.tombstones_since)
            .any(|since| peers.is_empty() || since + tombstone_age < now.date);

        let state = &mut *self.purge.lock();
        state.reports.retain(|node, _| peers.contains(node));
        if state.peers_purged_to.is_some() || 2 * state.reports.len() >= peers.len() {
            // A peer that has yet to be heard may have purged as far as the others are clean.
            let has_heard_all = state.reports.len() == peers.len();
            let reports = state.reports.values().filter(|it| it.epoch >= epoch);
            let bounds = reports.map(|it| match has_heard_all {
                true => it.purged_to,
                false => it.purged_to.max(it.clean_to),
            });
            let purged_to = bounds.max().unwrap_or_default();
            (state.peers_purged_to, state.wanted) = (Some(purged_to), state.wanted.max(purged_to));
        }
        let is_clean = |peer: &NodeId, to: Offset| {
            state.reports.get(peer).is_some_and(|it| it.epoch == epoch && it.clean_to >= to)
        };
        if has_old_tombstones && state.allowed_to < ours.clean_to {
            state.next.get_or_insert((ours.clean_to, None));
        }
        if let Some((target, since)) = &mut state.next {
            *since =
                peers.iter().all(|it| is_clean(it, *target)).then(|| since.unwrap_or(now.instant));
            if since.is_some_and(|since| since + tombstone_age < now.instant) {
                (state.allowed_to, state.next) = (*target, None);
            }
        }

        // Only a peer that is clean to our last purge can fill our holes.
        let for_holes = first_hole.map(|_| ours.purged_to);
        let wanted = state.next.map(|(target, _)| target).max(for_holes).unwrap_or_default();
        let is_behind = state.peers_purged_to.is_some_and(|purged_to| whole_to < purged_to);
        let asked = peers.iter().filter(|peer| is_behind || !is_clean(peer, wanted));
        asked.map(|&peer| (peer, CompactionProgress { wanted: Some(wanted), ..ours })).collect()
    }

    fn progress(&self, epoch: u64) -> CompactionProgress {
        let (allowed_to, start) = (self.purge.lock().allowed_to, self.start_offset());
        let segment_list = self.segment_list.lock();
        CompactionProgress {
            stream: self.id.stream,
            partition: self.id.partition,
            epoch,
            clean_to: segment_list.clean_to(start),
            purged_to: segment_list.purged_to().max(allowed_to),
            wanted: None,
        }
    }

    /// How many offsets of its segments only a peer can serve, until this log is clean to its peers' purges.
    pub fn unclean_count(&self) -> u64 {
        let (purged_to, start) = (self.purge.lock().peers_purged_to, self.start_offset());
        let Some(purged_to) = purged_to.filter(|&it| it > start) else { return 0 };
        let segment_list = self.segment_list.lock();
        let unclean = segment_list.intact().filter(|it| it.clean_to() < purged_to);
        let count = |end: Offset, first: Offset| end.0.saturating_sub(first.max(start).0);
        unclean.map(|it| count(it.summary.end.min(purged_to), it.file_id.first)).sum()
    }

    fn may_miss_deletion(&self, from: Offset) -> bool {
        let peers_purged_to = self.purge.lock().peers_purged_to;
        let end = self.end();
        if from < self.start_offset() || from >= peers_purged_to.unwrap_or(end).min(end) {
            return false;
        }
        let Some(purged_to) = peers_purged_to else { return true };
        let clean_to = self.segment_list.lock().containing(from).map_or(from, |it| it.clean_to());
        // What is left of a damaged segment is still served, because it may be the last copy.
        clean_to < purged_to && !self.holes().iter().any(|hole| hole.contains(&from))
    }
}
