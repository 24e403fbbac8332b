//! Copies one group's state, or one stream partition's events, from its replicas to objects.
//!
//! Replicas write their checkpoint files independently, so a state comes from one replica, and
//! starts again if that fails. Events go on from any replica. Compacted ones start again if the copy
//! would have a purged tombstone's key without it (`journal/compaction.md`).

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use kore_model::{
    Catalog, CutRequest, CutResponse, CutState, EndOffsets, EventLogId, NodeId, Offset, RaftGroupId,
};
use kore_records::RecordBatch;

use crate::cut::Cut;
use crate::manifest::{FileBackup, StreamBackup};
use crate::protocol::{NodeRequest, NodeResponse, ReadEvents, ReadFile, join_blocks};
use crate::session::{READ_TIMEOUT, RETRY_PAUSE, STEP_TIMEOUT, Session};
use crate::{Error, Object, Repository, Source};

/// How often the copy of one compacted stream partition may start again.
const RESTARTS_MAX: u32 = 5;
/// The state at the cut counts as lost if no replica has offered it for this long. A replica that
/// restarts no longer has it, so waiting only helps with one that is slow.
const STATE_TIMEOUT: Duration = Duration::from_secs(10);
/// A follower hears that the Cut has committed only with the next heartbeat. It gets this long, so
/// that the leader is spared, and an incremental backup reads the same file as its base.
const FOLLOWER_TIMEOUT: Duration = Duration::from_secs(3);

/// How often one part of a state is asked for, from a replica that still offers that state.
const READ_TRIES: u32 = 3;

/// Writes one backup's objects.
pub struct Copier<'a, S> {
    pub session: &'a Session<'a, S>,
    pub repository: &'a Repository,
    pub written: RefCell<BTreeSet<Object>>,
    /// The bytes of the states and of the events so far, and the number of events.
    pub state_bytes: Cell<u64>,
    pub event_bytes: Cell<u64>,
    pub events: Cell<u64>,
}

/// One group's state at the cut, as objects.
pub struct StateCopy {
    pub file: FileBackup,
    pub delta: Vec<Object>,
    pub next_offsets: EndOffsets,
    pub first_term: u64,
}

/// What the replicas have at an offset.
enum Found {
    /// Record batches, and their end.
    Events(Bytes, Offset),
    /// An accepted gap, which ends here.
    Gap(Offset),
    /// It has the nodes that have deleted the offset.
    Nothing(BTreeSet<NodeId>),
}

impl<S: Source> Copier<'_, S> {
    /// Returns `None` if no replica has the state any longer. Objects of `base` are reused where
    /// the file still begins with them.
    pub async fn copy_state(
        &self,
        cut: &Cut,
        group: RaftGroupId,
        base: Option<&FileBackup>,
    ) -> Result<Option<StateCopy>, Error> {
        let Session { source, .. } = self.session;
        let began = source.now();
        loop {
            let mut nodes = self.session.replicas(group);
            nodes.sort_by_key(|&node| base.is_some_and(|base| base.node != node));
            for node in nodes {
                let answer = self.step(node, group, cut.describe(group)).await?;
                if answer == Some(CutResponse::Behind) && source.now() - began < FOLLOWER_TIMEOUT {
                    break;
                }
                if let Some(CutResponse::State(state)) = answer
                    && let Some(file) = self.copy_file(cut, node, group, &state, base).await?
                    && let Some(delta) = self.copy_delta(cut, node, group, &state).await?
                {
                    let (next_offsets, first_term) = (state.next_offsets, state.first_term.0);
                    return Ok(Some(StateCopy { file, delta, next_offsets, first_term }));
                }
            }
            if source.now() - began > STATE_TIMEOUT {
                return Ok(None);
            }
            source.sleep(RETRY_PAUSE).await;
        }
    }

    /// Extends `copy` to its `end`, and drops from it what is before `start`, the stream partition's
    /// start at the cut. It fails if the replicas lack any later event outside an accepted gap, whatever they say
    /// of their starts.
    pub async fn copy_events(
        &self,
        group: RaftGroupId,
        first_term: u64,
        start: Offset,
        mut copy: StreamBackup,
    ) -> Result<StreamBackup, Error> {
        let (log @ EventLogId { stream, partition }, end) = (copy.log(group), copy.end);
        let mut from = copy.past_gap(copy.objects.last().map_or(copy.start, |&(_, end)| end));
        let start = start.min(end);
        // A replica may still have deleted events on its disk.
        if from < start {
            (from, copy.start, copy.objects) = (start, start, Vec::new());
        }
        add(&self.events, from.0);
        // We do not know how clean the base's events are, and so assume the worst.
        let mut clean_to = if copy.objects.is_empty() { end } else { copy.start };
        let (mut purged_to, mut restarts) = (Offset(0), 0);
        loop {
            let bytes = self.session.options.object_bytes;
            let read = ReadEvents { stream, partition, first_term, from, end, bytes };
            let (contents, next) = self.read_events(read).await?;
            for batch in batches(&contents) {
                clean_to = clean_to.min(batch.clean_to());
                if batch.compacted.is_some_and(|it| it.is_purged) {
                    purged_to = batch.end();
                }
            }
            if clean_to < purged_to {
                restarts += 1;
                if restarts > RESTARTS_MAX {
                    return Err(Error::Stalled(
                        "a stream is compacted faster than it is copied".into(),
                    ));
                }
                self.events.set(self.events.get() - (from.0 - start.0));
                copy = StreamBackup { start, ..StreamBackup::new(log, end) };
                (from, clean_to, purged_to) = (start, end, Offset(0));
                continue;
            }
            if next > from && contents.is_empty() {
                copy.pass_gap(from..next);
            } else if next > from {
                add(&self.event_bytes, contents.len() as u64);
                self.session.pace(contents.len() as u64).await;
                if copy.objects.is_empty() {
                    copy.clean_to = compacted_to(&contents);
                }
                copy.last_batch = last_batch(&contents);
                copy.objects.push((self.put(group, contents).await?, next));
            }
            let expired = copy.objects.partition_point(|&(_, end)| end <= start);
            copy.start = copy.objects.drain(..expired).next_back().map_or(copy.start, |it| it.1);
            add(&self.events, next.0 - from.0);
            from = next;
            if from == end {
                copy.gaps.retain(|it| it.end > copy.start);
                return Ok(StreamBackup { start_at_cut: start, ..copy });
            }
        }
    }

    /// Whether the cluster still has the events with which an earlier backup ended. Disks that were
    /// put back, or trusted, may have left other events at those offsets.
    pub async fn is_same_history(
        &self,
        group: RaftGroupId,
        first_term: u64,
        base: &StreamBackup,
    ) -> Result<bool, Error> {
        let Some((from, _)) = base.last_batch else { return Ok(false) };
        let contents = self.first_batch(base.log(group), first_term, from..base.end).await?;
        Ok(contents.is_some_and(|it| last_batch(&it) == base.last_batch))
    }

    /// Whether the cluster still lacks all that an earlier backup lacks from `start` on.
    pub async fn has_same_gaps(
        &self,
        group: RaftGroupId,
        first_term: u64,
        base: &StreamBackup,
        start: Offset,
    ) -> Result<bool, Error> {
        let EventLogId { stream, partition } = base.log(group);
        for gap in base.gaps.iter().filter(|it| it.end > start) {
            let (from, end) = (gap.start.max(start), gap.end);
            let read = ReadEvents { stream, partition, first_term, from, end, bytes: 1 };
            if !matches!(self.ask_replicas(read).await?, Found::Gap(it) if it == end) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether compaction has removed other events than it had from an earlier backup. If it has removed more,
    /// a chain of backups would grow for ever. If fewer, a recovery may have undone it. `retained` are the
    /// offsets at the cut.
    pub async fn is_compacted_otherwise(
        &self,
        group: RaftGroupId,
        first_term: u64,
        base: &StreamBackup,
        retained: Range<Offset>,
    ) -> Result<bool, Error> {
        let was_compacted = |catalog: &Catalog| {
            catalog
                .streams
                .values()
                .any(|it| it.id == base.stream && catalog.was_ever_compacted(it))
        };
        if !was_compacted(&self.session.map().catalog) {
            return Ok(self.session.options.base.iter().any(|it| was_compacted(&it.catalog)));
        }
        let contents = self.first_batch(base.log(group), first_term, retained).await?;
        // The first record batch does not show what has been removed after a gap.
        Ok(!base.gaps.is_empty() || contents.is_none_or(|it| compacted_to(&it) != base.clean_to))
    }

    /// The first record batch of `offsets`, as the first replica that answers has it.
    async fn first_batch(
        &self,
        EventLogId { stream, partition }: EventLogId,
        first_term: u64,
        Range { start: from, end }: Range<Offset>,
    ) -> Result<Option<Bytes>, Error> {
        let read = ReadEvents { stream, partition, first_term, from, end, bytes: 1 };
        for node in self.session.replicas(self.session.map().layout().group_of(partition)) {
            if let NodeResponse::Events { contents, .. } =
                self.session.ask(node, NodeRequest::ReadEvents(read), READ_TIMEOUT).await?
            {
                return Ok(Some(contents));
            }
        }
        Ok(None)
    }

    /// Asks each replica in turn, until one has the events. It takes most of them to show an accepted gap,
    /// because one that lags may not have heard that the events are back.
    async fn ask_replicas(&self, read: ReadEvents) -> Result<Found, Error> {
        let ReadEvents { partition, from, end, .. } = read;
        let map = self.session.map();
        let (group, mut have_deleted, mut gap_ends) =
            (map.layout().group_of(partition), BTreeSet::new(), Vec::new());
        for node in self.session.replicas(group) {
            match self.session.ask(node, NodeRequest::ReadEvents(read), READ_TIMEOUT).await? {
                NodeResponse::Events { contents, next, .. }
                    if are_whole_batches(&contents, from, next) =>
                {
                    if next > from || from >= end {
                        return Ok(Found::Events(contents, next));
                    }
                    have_deleted.insert(node);
                }
                NodeResponse::AcceptedGap { end: it } if from < it && it <= end => {
                    gap_ends.push(it)
                }
                _ => {}
            }
        }
        let is_majority = 2 * gap_ends.len() > map.placements[group.0 as usize].holders().count();
        let gap_end = gap_ends.into_iter().min().filter(|_| is_majority);
        Ok(gap_end.map_or(Found::Nothing(have_deleted), Found::Gap))
    }

    /// Returns record batches from `read.from` on, and their end. An accepted gap has none.
    async fn read_events(&self, read: ReadEvents) -> Result<(Bytes, Offset), Error> {
        let ReadEvents { stream, partition, from, .. } = read;
        let (mut deadline, group) = (None, self.session.map().layout().group_of(partition));
        loop {
            let have_deleted = match self.ask_replicas(read).await? {
                Found::Events(contents, next) => return Ok((contents, next)),
                Found::Gap(end) => return Ok((Bytes::new(), end)),
                Found::Nothing(have_deleted) => have_deleted,
            };
            let map = self.session.map();
            let Some((name, _)) = map.catalog.streams.iter().find(|(_, it)| it.id == stream) else {
                return Err(Error::Stalled("a stream was dropped before it was copied".into()));
            };
            let mut why =
                format!("no replica of partition {partition} has offset {from} of {name}");
            why += &match map.placements[group.0 as usize].holders().find(|it| !have_deleted.contains(it)) {
                Some(node) => format!(". It may be on node {node}, which does not answer. If it does, see `kore stream gaps {name}`"),
                None => ". Each replica that had it at the cut has since deleted it, or lost its disk. Take the backup again".into(),
            };
            // One lost request can take longer than a short stall timeout.
            let deadline = *deadline.get_or_insert_with(|| self.session.deadline());
            self.session.pause(deadline, why).await?;
        }
    }

    async fn copy_file(
        &self,
        cut: &Cut,
        node: NodeId,
        group: RaftGroupId,
        state: &CutState,
        base: Option<&FileBackup>,
    ) -> Result<Option<FileBackup>, Error> {
        let Session { source, options, .. } = self.session;
        let mut reusable = base.filter(|base| base.node == node).map_or(&[][..], |it| &it.objects);
        let (mut objects, mut from, mut left) = (Vec::new(), None, state.file_bytes);
        let mut deadline = source.now() + STATE_TIMEOUT;
        while left > 0 {
            let old = reusable.first().filter(|&&(_, block_bytes)| block_bytes <= left);
            let known =
                old.and_then(|(it, _)| Some(blake3::Hash::from_hex(&it.blake3).ok()?.into()));
            let block_bytes = old.map_or(options.object_bytes.min(left), |it| it.1);
            let read = NodeRequest::ReadFile(ReadFile { group, from, block_bytes, known });
            match self.read_state(cut, node, group, state, read).await? {
                NodeResponse::File { contents, hash, block_bytes, next } if block_bytes <= left => {
                    self.session.pace(block_bytes).await;
                    if let Some(old) = old.filter(|_| known == Some(hash)) {
                        objects.push(old.clone());
                        reusable = &reusable[1..];
                    } else if blake3::hash(&contents) == hash {
                        objects.push((self.put_hashed(group, contents, hash).await?, block_bytes));
                        reusable = &[];
                    } else {
                        return Ok(None);
                    }
                    add(&self.state_bytes, block_bytes);
                    (from, left) = (Some(next), left - block_bytes);
                    deadline = source.now() + STATE_TIMEOUT;
                }
                NodeResponse::FileIncomplete if source.now() < deadline => {
                    source.sleep(RETRY_PAUSE).await;
                }
                _ => return Ok(None),
            }
        }
        Ok(Some(FileBackup { node, objects }))
    }

    /// This must come after the file. A replica drops the delta before it replaces its file, so
    /// getting the delta proves that the file which was read is the one that it belongs to.
    async fn copy_delta(
        &self,
        cut: &Cut,
        node: NodeId,
        group: RaftGroupId,
        state: &CutState,
    ) -> Result<Option<Vec<Object>>, Error> {
        let (mut objects, mut first, mut copied) = (Vec::new(), 0, 0);
        while copied < state.delta_bytes {
            let read = CutRequest::ReadDelta { id: cut.id, incarnation: state.incarnation, first };
            let read = NodeRequest::Steps(vec![(group, read)]);
            let answer = self.read_state(cut, node, group, state, read).await?;
            let NodeResponse::Steps(mut answers) = answer else { return Ok(None) };
            let blocks = match answers.pop() {
                Some(CutResponse::Delta(blocks)) if !blocks.is_empty() => blocks,
                _ => return Ok(None),
            };
            let bytes = blocks.iter().map(|block| block.len() as u64).sum();
            (first, copied) = (first + blocks.len() as u32, copied + bytes);
            add(&self.state_bytes, bytes);
            self.session.pace(bytes).await;
            objects.push(self.put(group, join_blocks(&blocks)).await?);
        }
        Ok(Some(objects))
    }

    /// Asks for a part of `state`, and asks again if no answer comes though the replica still has
    /// that state. Any other replica would have to be copied from its start.
    async fn read_state(
        &self,
        cut: &Cut,
        node: NodeId,
        group: RaftGroupId,
        state: &CutState,
        read: NodeRequest,
    ) -> Result<NodeResponse, Error> {
        for _ in 0..READ_TRIES {
            let answer = self.session.ask(node, read.clone(), READ_TIMEOUT).await?;
            if !matches!(answer, NodeResponse::Unavailable) {
                return Ok(answer);
            }
            let offered = self.step(node, group, cut.describe(group)).await?;
            if !matches!(offered, Some(CutResponse::State(it)) if it == *state) {
                break;
            }
        }
        Ok(NodeResponse::Unavailable)
    }

    async fn step(
        &self,
        node: NodeId,
        group: RaftGroupId,
        request: CutRequest,
    ) -> Result<Option<CutResponse>, Error> {
        let mut answers = self.session.run_steps([(node, group, request)], STEP_TIMEOUT).await?;
        Ok(answers.pop().map(|(.., response)| response))
    }

    async fn put(&self, group: RaftGroupId, contents: Bytes) -> Result<Object, Error> {
        let hash = blake3::hash(&contents).into();
        self.put_hashed(group, contents, hash).await
    }

    async fn put_hashed(
        &self,
        group: RaftGroupId,
        contents: Bytes,
        hash: [u8; 32],
    ) -> Result<Object, Error> {
        let (backup, bytes) = (self.session.options.name.clone(), contents.len() as u64);
        let object = Object { backup, group, bytes, blake3: blake3::Hash::from(hash).to_string() };
        if !self.written.borrow().contains(&object) {
            self.repository.put(&object, contents).await?;
            self.written.borrow_mut().insert(object.clone());
        }
        Ok(object)
    }
}

/// Whether `contents` is valid record batches for exactly the offsets from `from` to `end`.
pub fn are_whole_batches(mut contents: &[u8], mut from: Offset, end: Offset) -> bool {
    while let Ok(batch) = RecordBatch::verify(contents)
        && batch.first == from
    {
        (contents, from) = (&contents[batch.len..], batch.end());
    }
    contents.is_empty() && from == end
}

fn batches(mut contents: &[u8]) -> impl Iterator<Item = RecordBatch> {
    std::iter::from_fn(move || {
        let batch = RecordBatch::peek(contents).ok()?;
        contents = &contents[batch.len..];
        Some(batch)
    })
}

fn compacted_to(contents: &[u8]) -> Offset {
    batches(contents).next().and_then(|it| it.compacted).map_or(Offset(0), |it| it.clean_to)
}

fn last_batch(mut contents: &[u8]) -> Option<(Offset, String)> {
    loop {
        let batch = RecordBatch::peek(contents).ok()?;
        if batch.len >= contents.len() {
            return Some((batch.first, blake3::hash(contents).to_string()));
        }
        contents = &contents[batch.len..];
    }
}

fn add(counter: &Cell<u64>, amount: u64) {
    counter.set(counter.get() + amount);
}
