//! The real checkpoint files on a host's disk. One simulated thread reads and writes them, with a
//! delay for each task.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use kore_control::ClusterMap;
use kore_model::{CheckpointTarget, RaftGroupId};
use kore_node::{CheckpointCursor, CheckpointTask as Task, Input, SnapshotChunk, Worker};
use kore_storage::{CheckpointPosition, Checkpoints, Error, EventStore};

use super::disk::RETRY_PAUSE;
use super::{Cluster, Due, HostId, Process};

pub(super) struct Checkpointer {
    pub files: Checkpoints,
    /// The first is under way.
    tasks: VecDeque<(RaftGroupId, Task)>,
}

/// The blocks of each file, and the map that was saved with them.
type Files = (Vec<(RaftGroupId, Vec<Bytes>)>, Option<Vec<u8>>);

impl Checkpointer {
    /// Does the first task, and returns the chunk that it read, if any.
    fn work(&self, events: &EventStore, map: &ClusterMap) -> Result<Option<SnapshotChunk>, Error> {
        let Some(&(group, ref task)) = self.tasks.front() else { return Ok(None) };
        match *task {
            Task::Reserve { .. } => self.files.remove_draft(group).map(|()| None),
            Task::Write { target, ref blocks, ref end_offsets, .. } => {
                events.sync_all(end_offsets.iter().flat_map(BTreeMap::keys))?;
                if end_offsets.is_some() {
                    self.files.save_map(map.version, || Worker::encode_map(map))?;
                }
                self.files.write(group, target, blocks, end_offsets.is_some()).map(|()| None)
            }
            Task::Read { from, max_bytes, .. } => {
                let from = from
                    .map(|CheckpointCursor { file, offset }| CheckpointPosition { file, offset });
                let read = self.files.read(group, from, max_bytes)?;
                Ok(read.map(|(blocks, CheckpointPosition { file, offset })| SnapshotChunk {
                    blocks,
                    next: CheckpointCursor { file, offset },
                }))
            }
            Task::Remove => self.files.remove(group).map(|()| None),
        }
    }

    /// Deletes the new file that the first task is for, and returns whether there is one.
    fn give_up_draft(&self) -> Result<bool, Error> {
        let is_draft = match self.tasks.front() {
            Some((
                _,
                Task::Reserve { .. } | Task::Write { target: CheckpointTarget::NewBase, .. },
            )) => true,
            Some((id, Task::Write { .. })) => self.files.draft_bytes().contains_key(id),
            _ => false,
        };
        if is_draft {
            self.files.remove_draft(self.tasks[0].0)?;
        }
        Ok(is_draft)
    }
}

impl Cluster {
    /// Rewrites a stopped host's checkpoints as cluster version 2 wrote them.
    pub fn strip_term_histories(&mut self, host: HostId) {
        let (Checkpointer { files, .. }, (loaded, _)) =
            self.open_checkpoints(host).expect("its disk is sound");
        for (group, blocks) in loaded {
            let stripped = blocks.iter().map(|it| kore_partition::without_term_history(it).into());
            files.save(group, true, &Vec::from_iter(stripped), true).expect("it has room");
        }
    }

    pub(super) fn open_checkpoints(&mut self, host: HostId) -> Option<(Checkpointer, Files)> {
        let opened = Checkpoints::open(Arc::new(self[host].disk.clone())).and_then(|files| {
            let load = |group| Ok((group, files.load(group)?));
            let loaded = files.groups().into_iter().map(load).collect::<Result<_, Error>>()?;
            let map = files.load_map()?;
            if self.shape.reuses_files {
                files.reuse_files(7);
            }
            Ok((Checkpointer { files, tasks: VecDeque::new() }, (loaded, map)))
        });
        opened.inspect_err(|error| self.halt(host, error)).ok()
    }

    pub(super) fn queue(&mut self, host: HostId, group: RaftGroupId, task: Task) {
        let tasks = &mut self.running(host).checkpointer.tasks;
        tasks.push_back((group, task));
        if tasks.len() == 1 {
            self.begin_task(host);
        }
    }

    pub(super) fn finish_task(&mut self, host: HostId) {
        self.fill_holes(host);
        let (is_hung, is_full) = (self[host].is_disk_hung, self[host].disk.is_full());
        let process = self.running(host);
        let retry = Due::Checkpointed(host, process.incarnation);
        let mut is_refused = false;
        let done = if is_hung || process.is_paused {
            Err(Error::Full)
        } else {
            let done = match process.checkpointer.tasks.front() {
                Some((_, Task::Reserve { .. })) if is_full => Err(Error::Full),
                _ => process.checkpointer.work(&process.events, &process.map),
            };
            done.or_else(|error| {
                is_refused =
                    matches!(error, Error::Full) && process.checkpointer.give_up_draft()?;
                if is_refused { Ok(None) } else { Err(error) }
            })
        };
        let (chunk, is_lost) = match done {
            Ok(chunk) => (chunk, false),
            Err(error) if error.is_damage() => (None, true),
            Err(Error::Full) => return self.schedule.after(RETRY_PAUSE, retry),
            Err(error) => {
                // The task has already failed, so stopping the process must not run it again.
                process.checkpointer.tasks.clear();
                return self.halt(host, &error);
            }
        };
        let (group, task) = process.checkpointer.tasks.pop_front().expect("one is under way");
        let (worker, has_more) =
            (process.worker_of(group.into()), !process.checkpointer.tasks.is_empty());
        let answer = match task {
            _ if is_refused => Some(Input::CheckpointRefused { group }),
            Task::Reserve { .. } | Task::Write { .. } => Some(Input::CheckpointWritten { group }),
            Task::Read { to, from, .. } => Some(Input::CheckpointRead { group, to, from, chunk }),
            Task::Remove => None,
        };
        let lost = is_lost.then_some(Input::CheckpointLost { group });
        lost.into_iter().chain(answer).for_each(|input| self.post(host, worker, input));
        if has_more {
            self.begin_task(host);
        }
    }

    /// Reads every file through, as if on a thread of its own.
    pub(super) fn scrub(&mut self, host: HostId) {
        let files = &self.running(host).checkpointer.files;
        let mut lost = files.groups();
        lost.retain(|&group| files.read(group, None, usize::MAX).is_err());
        for group in lost {
            let worker = self.running(host).worker_of(group.into());
            self.post(host, worker, Input::CheckpointLost { group });
        }
    }

    /// The task under way gets no further than a few steps, which may be all that it needs.
    pub(super) fn interrupt_task(&mut self, host: HostId, process: &Process) {
        if !process.checkpointer.tasks.is_empty() {
            let steps = self.rng.within(0..8);
            self[host].disk.resume();
            self[host].disk.halt_after(steps);
            let _nobody_hears = process.checkpointer.work(&process.events, &process.map);
        }
    }

    fn begin_task(&mut self, host: HostId) {
        let (delay, incarnation) = (self.sync_time(host), self.running(host).incarnation);
        self.schedule.after(delay, Due::Checkpointed(host, incarnation));
    }
}
