//! Writes and reads checkpoint files for the shards, and scrubs them in the background. See
//! `journal/checkpoints.md`.
//!
//! All the tasks of a Raft group go to one thread, so they run in order. The queues need no bound
//! of their own: a shard has few checkpoints in progress, and each peer asks for few snapshot
//! chunks at a time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread::sleep;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kore_model::{CheckpointTarget, EndOffsets, RaftGroupId};
use kore_node::{CheckpointCursor, CheckpointTask, Input, SnapshotChunk, Worker};
use kore_storage::{CheckpointPosition, Error};
use tracing::warn;

use super::maintenance::is_disk_full_or_halt;
use super::rewrite_room::RewriteLedger;
use super::space::{DiskSpace, SpaceShortage};
use crate::halt;
use crate::os::threads::spawn_background;
use crate::shared::node::Node;

/// There are several, so that one Raft group's sync does not delay all the others.
const THREADS: usize = 4;
/// A shorter pause between slices is not worth a wake-up.
const PAUSE_MIN: Duration = Duration::from_micros(200);
const PAUSE_WHEN_FULL: Duration = Duration::from_millis(100);
/// A write takes up to this much more than its blocks, for frames and for a part of a page.
const WRITE_OVERHEAD: u64 = 16 << 10;
/// The scrub reads this much in each step: 2.5 MB/s, which covers 40 GB in under five hours.
const SCRUB_BYTES: usize = 256 << 10;
const SCRUB_PAUSE: Duration = Duration::from_millis(100);

/// The queues of the threads that run [`CheckpointTask`]s.
pub struct Checkpointer {
    queues: Vec<Sender<(RaftGroupId, CheckpointTask)>>,
    pub ledger: Arc<RewriteLedger>,
}

impl Checkpointer {
    pub fn start(
        node: &Arc<Node>,
        space: &Arc<DiskSpace>,
        ledger: &Arc<RewriteLedger>,
    ) -> Result<Self, crate::Error> {
        let mut queues = Vec::new();
        for _ in 0..THREADS {
            let ((queue, tasks), node, space) = (channel(), node.clone(), space.clone());
            let (ledger, delayed) = (ledger.clone(), BTreeMap::new());
            let thread =
                CheckpointThread { node, space, ledger, delayed, pausing: BTreeMap::new() };
            spawn_background("checkpointer", move || thread.run(&tasks))?;
            queues.push(queue);
        }
        Ok(Self { queues, ledger: ledger.clone() })
    }

    pub fn queue(&self, group: RaftGroupId, task: CheckpointTask) {
        // The plain remainder would map all of a shard's Raft groups to one thread.
        let thread = (group.0 + group.0 / 7) as usize % THREADS;
        self.queues[thread].send((group, task)).expect("the threads run until the end");
    }
}

/// Reads every checkpoint file over and over, so that damage is found while the file can still be
/// rewritten from memory.
pub fn scrub(node: &Node) {
    loop {
        for group in node.checkpoints.groups() {
            let mut from = None;
            while let Some(chunk) = read(group, from, SCRUB_BYTES, node)
                && !chunk.blocks.is_empty()
            {
                from = Some(chunk.next);
                sleep(SCRUB_PAUSE);
            }
        }
        sleep(10 * SCRUB_PAUSE);
    }
}

/// One thread's share of the work.
struct CheckpointThread {
    node: Arc<Node>,
    space: Arc<DiskSpace>,
    ledger: Arc<RewriteLedger>,
    /// The writes that wait for room. Other tasks pass them, because those may make the room.
    delayed: BTreeMap<RaftGroupId, CheckpointTask>,
    /// When to report each slice that has been written, and is followed by a pause.
    pausing: BTreeMap<RaftGroupId, Instant>,
}

impl CheckpointThread {
    fn run(mut self, tasks: &Receiver<(RaftGroupId, CheckpointTask)>) {
        let mut retry_at = Instant::now();
        loop {
            let retry = Some(retry_at).filter(|_| !self.delayed.is_empty());
            let next = match self.pausing.values().copied().chain(retry).min() {
                None => tasks.recv().map_err(RecvTimeoutError::from),
                Some(due) => tasks.recv_timeout(due.saturating_duration_since(Instant::now())),
            };
            match next {
                Ok((group, task)) => self.run_task(group, task),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            let now = Instant::now();
            while let Some((&group, _)) = self.pausing.iter().find(|(_, due)| **due <= now) {
                self.end_pause(group);
            }
            if now >= retry_at {
                for (group, task) in std::mem::take(&mut self.delayed) {
                    self.run_task(group, task);
                }
                retry_at = Instant::now() + PAUSE_WHEN_FULL;
            }
        }
    }

    fn run_task(&mut self, group: RaftGroupId, task: CheckpointTask) {
        // A Raft group's tasks are answered in order.
        self.end_pause(group);
        let input = match task {
            CheckpointTask::Reserve { bytes } => {
                self.remove_draft(group);
                if self.ledger.reserve(group, bytes, &self.node.checkpoints.draft_bytes()) {
                    Input::CheckpointWritten { group }
                } else {
                    Input::CheckpointRefused { group }
                }
            }
            CheckpointTask::Write { target, ref blocks, ref end_offsets, pause } => {
                let (node, is_last) = (&self.node, end_offsets.is_some());
                let bytes = blocks.iter().map(Bytes::len).sum::<usize>() as u64 + WRITE_OVERHEAD;
                self.ledger.keep_ballast_ahead();
                let written = loop {
                    match save(group, target, blocks, end_offsets.as_ref(), node) {
                        Err(Error::Full) if self.ledger.lend(group, bytes) => {}
                        written => break written,
                    }
                };
                let is_full = matches!(written, Err(Error::Full));
                let is_draft = || {
                    target == CheckpointTarget::NewBase
                        || node.checkpoints.draft_bytes().contains_key(&group)
                };
                let is_append = is_full && !is_draft();
                // A rewrite would make room, and cannot begin while this write waits for it.
                let gives_way =
                    is_append && self.ledger.can_shrink(node.checkpoints.file_bytes(group));
                let is_delayed = is_append && !gives_way;
                self.space.report(SpaceShortage::Checkpoint(group), is_delayed);
                if is_delayed {
                    self.delayed.insert(group, task);
                    return;
                } else if gives_way {
                    ask_for_new_file(group, node);
                    Input::CheckpointWritten { group }
                } else if is_full {
                    self.remove_draft(group);
                    Input::CheckpointRefused { group }
                } else {
                    written.unwrap_or_else(|error| report_damage(group, error, node));
                    if is_last {
                        self.ledger.release(group);
                    } else if pause >= PAUSE_MIN {
                        self.pausing.insert(group, Instant::now() + pause);
                        return;
                    }
                    Input::CheckpointWritten { group }
                }
            }
            CheckpointTask::Read { to, from, max_bytes } => {
                let chunk = read(group, from, max_bytes, &self.node);
                Input::CheckpointRead { group, to, from, chunk }
            }
            CheckpointTask::Remove => {
                // A full file system may refuse even a deletion, and no later task may pass this one.
                while is_disk_full_or_halt(self.node.checkpoints.remove(group)) {
                    sleep(PAUSE_WHEN_FULL);
                }
                self.ledger.release(group);
                if self.delayed.remove(&group).is_none() {
                    return;
                }
                self.space.report(SpaceShortage::Checkpoint(group), false);
                Input::CheckpointWritten { group }
            }
        };
        self.answer(group, input);
    }

    fn end_pause(&mut self, group: RaftGroupId) {
        if self.pausing.remove(&group).is_some() {
            self.answer(group, Input::CheckpointWritten { group });
        }
    }

    fn answer(&self, group: RaftGroupId, input: Input) {
        self.node.inbox(self.node.worker_of(group.into())).post([input]);
    }

    fn remove_draft(&self, group: RaftGroupId) {
        self.node.checkpoints.remove_draft(group).unwrap_or_else(|it| halt(it));
        self.ledger.release(group);
    }
}

/// Writes one slice of a checkpoint. The last has `end_offsets`.
fn save(
    group: RaftGroupId,
    target: CheckpointTarget,
    blocks: &[Bytes],
    end_offsets: Option<&EndOffsets>,
    node: &Node,
) -> Result<(), Error> {
    if let Some(ends) = end_offsets {
        // A complete checkpoint lets the log be trimmed, so its events must be on disk first.
        let synced = node.events.sync_all(ends.keys());
        if is_disk_full_or_halt(synced.and_then(|()| save_map(node))) {
            return Err(Error::Full);
        }
    }
    node.checkpoints.write(group, target, blocks, end_offsets.is_some())
}

fn save_map(node: &Node) -> Result<(), Error> {
    let map = node.view.map();
    node.checkpoints.save_map(map.version, || Worker::encode_map(&map))
}

/// Reads blocks of complete checkpoints. Damage is reported to the Raft group's worker.
pub fn read(
    group: RaftGroupId,
    from: Option<CheckpointCursor>,
    max_bytes: usize,
    node: &Node,
) -> Option<SnapshotChunk> {
    let from = from.map(|CheckpointCursor { file, offset }| CheckpointPosition { file, offset });
    let read = node.checkpoints.read(group, from, max_bytes);
    let (blocks, CheckpointPosition { file, offset }) =
        read.map_err(|error| report_damage(group, error, node)).ok()??;
    Some(SnapshotChunk { blocks, next: CheckpointCursor { file, offset } })
}

/// Tells the Raft group's worker that its checkpoint is damaged. Any other error stops the node.
fn report_damage(group: RaftGroupId, error: Error, node: &Node) {
    if !error.is_damage() {
        halt(error);
    }
    warn!("{error}, and will be written again from memory");
    ask_for_new_file(group, node);
}

fn ask_for_new_file(group: RaftGroupId, node: &Node) {
    node.inbox(node.worker_of(group.into())).post([Input::CheckpointLost { group }]);
}
