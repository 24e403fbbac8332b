//! When a partition is checkpointed, and at what pace.
//!
//! Each slice waits for the last to be written, so a checkpoint goes as fast as the disk and
//! never holds up the shard for longer than a slice.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use kore_model::Instant;
use kore_partition::{Partition, rare};
use rand::Rng;

use crate::Effect;
use crate::replica::Replica;
use crate::context::Context;

/// A checkpoint is due when its first unsaved entry is this far through the log's budget, or
/// after this long. Both are drawn anew each time, so that partitions do not fall due together.
const DUE_AGE: Range<f64> = 0.25..0.5;
const DUE_AFTER: Range<Duration> = Duration::from_secs(60)..Duration::from_secs(120);
/// A file is written afresh once it is this many times the size of the state. It is drawn for each
/// file, since partitions grow alike and would otherwise all be written again at once.
const GROWTH_MAX: Range<f64> = 1.5..2.5;
/// How long after serving a piece of the file we keep from replacing it.
const LOAN: Duration = Duration::from_secs(5);

pub(super) struct Saver {
    file_bytes: usize,
    growth_max: f64,
    /// The file does not lead up to the state in memory, so it cannot be added to.
    is_void: bool,
    pass: Option<Pass>,
    due_age: f64,
    due_at: Instant,
    lent_until: Instant,
}

/// A checkpoint under way, with a slice at the disk.
struct Pass {
    is_fresh: bool,
    budget: usize,
    /// The changes that the last slice left.
    unsaved: usize,
    /// The index at which that slice sealed, if it did.
    sealed: Option<u64>,
}

impl Saver {
    pub fn new(file_bytes: Option<usize>, cx: &mut Context) -> Self {
        Self {
            file_bytes: file_bytes.unwrap_or(0),
            growth_max: cx.state.rng.random_range(GROWTH_MAX),
            is_void: file_bytes.is_none(),
            pass: None,
            due_age: cx.state.rng.random_range(DUE_AGE),
            due_at: cx.now.instant + cx.state.rng.random_range(DUE_AFTER),
            lent_until: Instant::default(),
        }
    }

    pub fn is_busy(&self) -> bool {
        self.pass.is_some()
    }

    pub fn void(&mut self) {
        self.is_void = true;
    }

    pub fn hurry(&mut self) {
        self.due_at = Instant::default();
    }

    /// Whether the file will stay as it is, but for additions, while a peer reads it.
    pub fn lend(&mut self, now: Instant) -> bool {
        self.lent_until = now + LOAN;
        !self.is_void && self.pass.as_ref().is_none_or(|pass| !pass.is_fresh)
    }

    pub fn is_due(&self, partition: &Partition, replica: &Replica, cx: &Context) -> bool {
        let is_urgent = replica.is_restoring() || cx.now.instant >= self.due_at;
        !self.is_busy()
            && partition.index() > replica.saved()
            && (is_urgent || replica.unsaved_age(cx) > self.due_age)
    }

    pub fn begin(&mut self, partition: &mut Partition, cx: &mut Context) {
        let slice = cx.state.config.slice_bytes;
        let bytes_max = (self.growth_max * partition.stats().bytes as f64) as usize + slice;
        self.is_void |= self.file_bytes > bytes_max && cx.now.instant >= self.lent_until;
        self.write(
            Pass { is_fresh: false, budget: slice, unsaved: usize::MAX, sealed: None },
            partition,
            cx,
        );
    }

    /// The disk has taken the last slice.
    pub fn written(&mut self, partition: &mut Partition, replica: &mut Replica, cx: &mut Context) {
        let pass = self.pass.take().expect("a slice was at the disk");
        let Some(index) = pass.sealed.filter(|_| !self.is_void) else {
            return self.write(pass, partition, cx);
        };
        let next = Self::new(Some(self.file_bytes), cx);
        let growth_max = if pass.is_fresh { next.growth_max } else { self.growth_max };
        *self = Self { lent_until: self.lent_until, growth_max, ..next };
        replica.set_saved(index);
        replica.follow_checkpoint(cx);
    }

    fn write(&mut self, mut pass: Pass, partition: &mut Partition, cx: &mut Context) {
        let fresh = std::mem::take(&mut self.is_void);
        if fresh {
            partition.start_full_checkpoint();
            (self.file_bytes, pass.is_fresh, pass.unsaved) = (0, true, usize::MAX);
        }
        let slice = partition.checkpoint_slice(pass.budget);
        let unsaved = partition.dirty_count();
        if unsaved >= pass.unsaved {
            rare!("a checkpoint had to outrun its partition");
            pass.budget *= 2;
        }
        let sealed = slice.is_complete.then(|| partition.index());
        self.pass = Some(Pass { unsaved, sealed, ..pass });
        self.file_bytes += slice.blocks.iter().map(Vec::len).sum::<usize>();
        cx.effects.push(Effect::WriteCheckpoint {
            partition: partition.id(),
            fresh,
            blocks: slice.blocks.into_iter().map(Bytes::from).collect(),
            end_offsets: sealed.map(|_| partition.next_offsets().clone()),
        });
    }
}
