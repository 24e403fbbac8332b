//! The real event store. It has a second disk, which shares the power cuts and copies of the host's
//! first.
//!
//! Holes are filled instantly from the stores of running peers. So this tests what the store keeps,
//! and that the worker's effects tell it enough. It does not test the server's remote reads or
//! backfill.

use std::collections::BTreeMap;
use std::sync::Arc;

use kore_model::{EventsChange, Offset, PartitionId, StreamId, Timestamp};
use kore_records::RecordBatch;
use kore_storage::{Disk, EventStore, EventStoreConfig, MemoryDisk};
use tracing::debug;

use super::{Cluster, HostId, Observation, Process};
use crate::Shape;
use crate::tiering::EXPIRING_STREAM;

/// The sizes are small, so that a short run flushes events and closes segments.
pub(super) const CONFIG: EventStoreConfig = EventStoreConfig {
    memory_bytes: 16 << 10,
    segment_bytes: 4 << 10,
    extent_bytes: 512,
    compresses: true,
};
const LONG_EXTENTS: EventStoreConfig = EventStoreConfig {
    memory_bytes: 128 << 10,
    segment_bytes: 16 << 10,
    extent_bytes: 4 << 10,
    ..CONFIG
};
/// Where record batches begin in a segment.
const BATCHES_AT: u64 = 44 << 10;
/// The first byte in the body of a packed record batch that is a run of deltas.
const DELTAS: u8 = 2;
pub(super) const SOUND: &str = "damage makes a hole, and the disk of events fails in no other way";

pub(super) fn open(disk: &MemoryDisk, shape: &Shape) -> EventStore {
    let config = if shape.has_long_extents { LONG_EXTENTS } else { CONFIG };
    let store = EventStore::open(Arc::new(disk.clone()), config).expect(SOUND);
    // A run must replay from its seed.
    store.set_salt(Some(7));
    if shape.reuses_files {
        store.reuse_files();
    }
    scrub(&store);
    store
}

/// One pass of what a node does in the background.
pub(super) fn scrub(store: &EventStore) {
    store.scrub(usize::MAX).for_each(|step| _ = step.expect(SOUND));
}

impl Cluster {
    /// Changes the host's stored events, and tells the oracle.
    pub(super) fn change_events(&mut self, host: HostId, change: EventsChange) {
        let process = self.running(host);
        let now = process.time.map_or(Timestamp(0), |(now, _)| now);
        process.events.apply(&change, || now).expect(SOUND);
        let observation = match change {
            EventsChange::Publish { stream, partition, first, time: timestamp, events } => {
                let stream_partition = (stream, partition);
                Observation::Published { host, stream_partition, first, timestamp, events }
            }
            EventsChange::PublishBundle { log, first, time: timestamp, bundle } => {
                tracing::debug!(target: "rare", "a replica stored a bundle");
                let events = kore_compression::events_of(&bundle).expect("it was made whole");
                let stream_partition = (log.stream, log.partition);
                Observation::Published { host, stream_partition, first, timestamp, events }
            }
            EventsChange::Resume { partition, next_offsets }
            | EventsChange::Truncate { partition, next_offsets } => {
                Observation::Resumed { host, partition, next_offsets }
            }
            EventsChange::Discard { partition } => {
                Observation::Resumed { host, partition, next_offsets: BTreeMap::new() }
            }
            EventsChange::Ages { partition, ages, .. } => {
                process.event_ages.insert(partition, ages);
                return;
            }
            EventsChange::Unpublish { stream, partition } => {
                let is_named = self.map.catalog.streams.values().any(|s| s.id == stream);
                let is_right = !is_named || self.has_lost_writes;
                assert!(is_right, "{host} unpublished live stream {stream} on {partition}");
                return;
            }
            _ => return,
        };
        self.observations.push_back(observation);
    }

    /// Fills the host's holes, as far as running hosts can.
    pub(crate) fn fill_holes(&mut self, host: HostId) {
        let Some(Process { events: ours, map, .. }) = self[host].process() else { return };
        // As the server does. A replica that skipped the drop of a stream is never told of it.
        let is_named = |id| map.catalog.streams.values().any(|stream| stream.id == id);
        ours.remove_streams(|id| id.number() <= map.last_name_id && !is_named(id));
        let mut gaps = Vec::new();
        for mut hole in ours.holes() {
            while !hole.offsets.is_empty() {
                let read = |store| {
                    let page = page(store, (hole.stream, hole.partition), hole.offsets.start);
                    page.filter(|(bytes, _)| ours.admits(hole.stream, hole.partition, bytes))
                };
                let stores = self.hosts().filter_map(|host| self.events_of(host));
                let epoch = ours.first_term(hole.partition);
                let mut stores = stores.filter(|store| store.may_serve(hole.partition, epoch));
                let Some((bytes, _)) = stores.find_map(read) else {
                    if self.without_whole_copy.contains(&hole.partition) {
                        gaps.push(((hole.stream, hole.partition), hole.offsets.start));
                        ours.delete_before(hole.stream, hole.partition, hole.offsets.end);
                    }
                    // As the server does, if a holder's retention has passed it, and all others run or are silent.
                    let Some(placement) = map.placement(map.group_of(hole.partition)) else {
                        break;
                    };
                    let peers = || {
                        placement
                            .holders()
                            .map(|node| (node, self.host_of(node)))
                            .filter(|it| it.1 != host)
                    };
                    // The planner records who is silent, and only a run that churns has one.
                    let is_silent = |node, it: HostId| {
                        map.is_silent(node) || (!self.shape.churns && self[it].node() != Some(node))
                    };
                    let has_all_answers = peers()
                        .all(|(node, it)| self.events_of(it).is_some() || is_silent(node, it));
                    let may_serve = |it: &(_, HostId)| {
                        self.events_of(it.1).is_some_and(|it| it.may_serve(hole.partition, epoch))
                    };
                    let starts = peers()
                        .filter(may_serve)
                        .map(|(_, it)| self.first_stored(it, (hole.stream, hole.partition)));
                    let first =
                        starts.filter(|&first| first > hole.offsets.start && has_all_answers).min();
                    let Some(first) = first else {
                        debug!("{host} cannot fill {hole:?}");
                        break;
                    };
                    ours.skip_dropped(&mut hole, first);
                    continue;
                };
                let start = hole.offsets.start;
                ours.fill(&mut hole, bytes.into()).expect(SOUND);
                assert!(
                    hole.offsets.start > start,
                    "{host} was sent events that do not fit {hole:?}"
                );
            }
        }
        for (of, start) in gaps {
            self.first_gaps.entry(of).or_insert(start);
        }
    }

    /// Whether a segment of some host begins with a run of deltas.
    pub(crate) fn stores_deltas(&self) -> bool {
        self.hosts().any(|host| {
            self.event_files(host).iter().any(|(path, _)| {
                let file = self[host].events_disk.open(path);
                let start = file.and_then(|it| it.read(BATCHES_AT, RecordBatch::HEADER_BYTES + 1));
                start.is_ok_and(|bytes| {
                    RecordBatch::peek_with_leader_epoch(&bytes).is_ok_and(|it| it.0.is_packed)
                        && bytes.last() == Some(&DELTAS)
                })
            })
        })
    }

    /// The partitions of which the host lacks some events, or has yet to sync them.
    pub(crate) fn partitions_missing_events(&self, host: HostId) -> Vec<PartitionId> {
        let missing = self.events_of(host).into_iter().flat_map(EventStore::missing_events);
        missing.filter(|&(_, events)| events > 0).map(|(partition, _)| partition).collect()
    }

    /// The record batches that the host has from offset 0 up to its first hole, and their end. If
    /// the operator has deleted some, or retention may have, it gives only the end.
    pub fn stored(
        &self,
        host: HostId,
        stream_partition: (StreamId, PartitionId),
    ) -> (Vec<u8>, Offset) {
        let (stream, partition) = stream_partition;
        let expires =
            self.map.catalog.streams.get(EXPIRING_STREAM).is_some_and(|it| it.id == stream);
        let store = self
            .events_of(host)
            .filter(|_| expires || self.without_whole_copy.contains(&partition));
        let start = store.map_or(Offset(0), |it| it.retained_offsets(stream, partition).start);
        let (all, end) = self.stored_from(host, stream_partition, start);
        (if start == Offset(0) && !expires { all } else { Vec::new() }, end)
    }

    /// The record batches that the host has from `start` up to its next hole, and their end. It passes
    /// accepted gaps.
    pub fn stored_from(
        &self,
        host: HostId,
        stream_partition: (StreamId, PartitionId),
        start: Offset,
    ) -> (Vec<u8>, Offset) {
        let (mut all, mut end) = (Vec::new(), start);
        let in_tier = |from| {
            self.tier_page(host, stream_partition, from, usize::MAX)
                .map(|(bytes, next)| (bytes.into(), next))
        };
        let (stream, partition) = stream_partition;
        let past_gap = |from| self.events_of(host)?.end_of_accepted_gap(stream, partition, from);
        while let Some((bytes, next)) = self
            .events_of(host)
            .and_then(|store| page(store, stream_partition, end))
            .or_else(|| in_tier(end))
            .or_else(|| Some((Vec::new(), past_gap(end)?)))
        {
            all.extend(bytes);
            end = next;
        }
        (all, end)
    }

    /// The host's log start offset.
    pub fn first_stored(&self, host: HostId, (stream, id): (StreamId, PartitionId)) -> Offset {
        self.events_of(host).map_or(Offset(0), |it| it.retained_offsets(stream, id).start)
    }

    pub(crate) fn events_of(&self, host: HostId) -> Option<&EventStore> {
        self[host].process().map(|process| &process.events)
    }
}

fn page(
    store: &EventStore,
    (stream, partition): (StreamId, PartitionId),
    from: Offset,
) -> Option<(Vec<u8>, Offset)> {
    let fetched = store.read(stream, partition, from, usize::MAX).expect(SOUND).ok()?;
    (fetched.next > from).then(|| (fetched.record_batches.concat(), fetched.next))
}
