//! Tells consumers which of their partitions have new events.
//!
//! A bell carries no events and holds one mark for each partition, so a consumer that stalls
//! costs nothing more than one that keeps up.
//!
//! A worker only pulls a partition's *rope*, which costs the same however many bells hang on it.
//! One task then rings the bells of all the ropes that were pulled, and pauses. So consumers wake
//! together, to read what is in the cache, and each push carries many partitions' events.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use kore_model::{PartitionId, StreamId};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

/// The more reading a peal sets off, the longer the pause. An event after a lull does not wait.
const PAUSE_PER_MARK: Duration = Duration::from_micros(40);
const PAUSE_MAX: Duration = Duration::from_millis(8);

pub struct Bells {
    /// For each partition of the cluster, those of its streams that somebody waits for.
    ropes: Box<[Ropes]>,
    /// A rope is in it once at most.
    pulled: Mutex<Vec<(StreamId, PartitionId)>>,
    was_pulled: Notify,
}

/// Neighbours belong to different workers, so each has a cache line to itself.
#[derive(Default)]
#[repr(align(64))]
struct Ropes(Mutex<Vec<Rope>>);

struct Rope {
    stream: StreamId,
    is_pulled: bool,
    /// Each with the number of this partition's mark. Shared, so as to ring with no lock held.
    clappers: Arc<Vec<(Arc<Clapper>, usize)>>,
}

struct Clapper {
    marks: Box<[AtomicBool]>,
    rung: Notify,
}

/// One consumer's bell, for as long as it is kept.
pub struct Bell {
    bells: Arc<Bells>,
    stream: StreamId,
    partitions: Vec<PartitionId>,
    clapper: Arc<Clapper>,
}

impl Bells {
    pub fn new(partitions: u32) -> Self {
        let (pulled, was_pulled) = Default::default();
        Self { ropes: (0..partitions).map(|_| Ropes::default()).collect(), pulled, was_pulled }
    }

    /// Every partition starts out marked.
    pub fn hang(self: &Arc<Self>, stream: StreamId, partitions: Vec<PartitionId>) -> Bell {
        let marks = partitions.iter().map(|_| AtomicBool::new(true)).collect();
        let clapper = Arc::new(Clapper { marks, rung: Notify::new() });
        for (mark, &partition) in partitions.iter().enumerate() {
            let (mut ropes, tied) = (self.ropes(partition).lock(), (clapper.clone(), mark));
            match ropes.iter_mut().find(|rope| rope.stream == stream) {
                Some(rope) => Arc::make_mut(&mut rope.clappers).push(tied),
                None => ropes.push(Rope { stream, is_pulled: false, clappers: vec![tied].into() }),
            }
        }
        Bell { bells: self.clone(), stream, partitions, clapper }
    }

    /// Call it once the new events can be read.
    pub fn pull(&self, stream: StreamId, partition: PartitionId) {
        let pull = |rope: &mut Rope| std::mem::replace(&mut rope.is_pulled, true);
        if self.with_rope(stream, partition, pull) == Some(false) {
            let mut pulled = self.pulled.lock();
            pulled.push((stream, partition));
            if pulled.len() == 1 {
                drop(pulled);
                self.was_pulled.notify_one();
            }
        }
    }

    /// Runs for ever.
    pub async fn ring(self: Arc<Self>) {
        loop {
            self.was_pulled.notified().await;
            let pause = (PAUSE_PER_MARK * self.peal()).min(PAUSE_MAX);
            if !pause.is_zero() {
                sleep(pause).await;
            }
        }
    }

    /// Returns how many marks it set. It wakes nobody until all of them are.
    fn peal(&self) -> u32 {
        let release = |rope: &mut Rope| {
            rope.is_pulled = false;
            rope.clappers.clone()
        };
        let pulled = std::mem::take(&mut *self.pulled.lock());
        let ropes =
            pulled.into_iter().filter_map(|(stream, at)| self.with_rope(stream, at, release));
        let ropes: Vec<_> = ropes.collect();
        let tied = ropes.iter().flat_map(|clappers| clappers.iter());
        let marked: Vec<_> = tied.filter(|(clapper, mark)| clapper.mark(*mark)).collect();
        marked.iter().for_each(|(clapper, _)| clapper.rung.notify_one());
        marked.len() as u32
    }

    fn ropes(&self, partition: PartitionId) -> &Mutex<Vec<Rope>> {
        &self.ropes[partition.0 as usize].0
    }

    fn with_rope<T>(
        &self,
        stream: StreamId,
        partition: PartitionId,
        act: impl FnOnce(&mut Rope) -> T,
    ) -> Option<T> {
        self.ropes(partition).lock().iter_mut().find(|rope| rope.stream == stream).map(act)
    }
}

impl Clapper {
    /// Says whether the mark is new.
    fn mark(&self, nth: usize) -> bool {
        !self.marks[nth].swap(true, Ordering::AcqRel)
    }
}

impl Bell {
    pub async fn rung(&self) {
        self.clapper.rung.notified().await;
    }

    /// For a consumer that has left some of the `nth` partition's events unread.
    pub fn ring(&self, nth: usize) {
        if self.clapper.mark(nth) {
            self.clapper.rung.notify_one();
        }
    }

    /// Clears the mark of the `nth` partition. Read the partition afterwards, not before.
    pub fn take_mark(&self, nth: usize) -> bool {
        let mark = &self.clapper.marks[nth];
        mark.load(Ordering::Relaxed) && mark.swap(false, Ordering::AcqRel)
    }
}

impl Drop for Bell {
    fn drop(&mut self) {
        for &partition in &self.partitions {
            self.bells.ropes(partition).lock().retain_mut(|rope| {
                if rope.stream == self.stream {
                    let is_another = |(it, _): &(_, _)| !Arc::ptr_eq(it, &self.clapper);
                    Arc::make_mut(&mut rope.clappers).retain(is_another);
                }
                !rope.clappers.is_empty()
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STREAM: StreamId = StreamId(1);

    fn marks(bell: &Bell) -> Vec<bool> {
        (0..bell.partitions.len()).map(|nth| bell.take_mark(nth)).collect()
    }

    #[test]
    fn a_pull_marks_its_own_stream_and_partition_for_whoever_still_waits() {
        let (bells, both) = (Arc::new(Bells::new(2)), vec![PartitionId(1), PartitionId(0)]);
        let [ours, gone, other] =
            [STREAM, STREAM, StreamId(2)].map(|it| bells.hang(it, both.clone()));
        assert_eq!([marks(&ours), marks(&other)], [[true; 2]; 2]);
        drop(gone);
        for _ in 0..2 {
            bells.pull(STREAM, PartitionId(0));
            bells.pull(STREAM, PartitionId(0));
            assert_eq!(bells.peal(), 1);
            assert_eq!([marks(&ours), marks(&other)], [[false, true], [false, false]]);
        }
    }
}
