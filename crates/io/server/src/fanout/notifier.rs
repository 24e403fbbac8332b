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

use super::tail_cache::Board;
use crate::shared::load::{LoadSampler, NodeLoad};

/// The more reading a peal sets off, the longer the pause. An event after a lull does not wait.
/// Each is some twenty times what a push or a page costs the node.
const PAUSE_PER_BELL: Duration = Duration::from_micros(200);
const PAUSE_PER_MARK: Duration = Duration::from_micros(20);
/// The longest pause for the sake of CPU, which a longer one would hardly save.
const CPU_PAUSE_MAX: Duration = Duration::from_millis(16);
/// Each push is a packet. A node that handles more packets than this pauses for longer in
/// proportion, up to `PACKET_FACTOR_MAX` times, which leaves it under 2,000 pushes a second.
const PACKETS_USUAL: f64 = 8_000.0;
const PACKET_FACTOR_MAX: f64 = 3.0;
/// The bounds of the longest pause. The target from send to consumer is 50 ms: 20 to commit, 24 here,
/// and 6 for the read and the network. Where commits are too slow for that, often because the
/// network is short of packets, an event may wait for twice as long as its commit took.
const PAUSE_LIMIT_MIN: Duration = Duration::from_millis(24);
const PAUSE_LIMIT_MAX: Duration = Duration::from_millis(80);
/// A reader can miss a few peals, and still find its pages on the board.
const SWEEP_PERIOD: Duration = Duration::from_millis(100);

pub struct Notifier {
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
    board: Arc<Board>,
    /// Each with the number of this partition's mark. Shared, so as to ring with no lock held.
    clappers: Arc<Vec<(Arc<Clapper>, usize)>>,
}

struct Clapper {
    marks: Box<[AtomicBool]>,
    /// Whether the present peal has set any.
    is_struck: AtomicBool,
    rung: Notify,
}

/// One consumer's bell, for as long as it is kept.
pub struct Bell {
    notifier: Arc<Notifier>,
    stream: StreamId,
    partitions: Vec<PartitionId>,
    boards: Vec<Arc<Board>>,
    clapper: Arc<Clapper>,
}

impl Notifier {
    pub fn new(partitions: u32) -> Self {
        let (pulled, was_pulled) = Default::default();
        Self { ropes: (0..partitions).map(|_| Ropes::default()).collect(), pulled, was_pulled }
    }

    /// Every partition starts out marked.
    pub fn hang(self: &Arc<Self>, stream: StreamId, partitions: Vec<PartitionId>) -> Bell {
        let marks = partitions.iter().map(|_| AtomicBool::new(true)).collect();
        let clapper = Arc::new(Clapper { marks, is_struck: false.into(), rung: Notify::new() });
        let tie = |(mark, &partition)| {
            let mut ropes = self.ropes(partition).lock();
            let nth = ropes.iter().position(|rope| rope.stream == stream).unwrap_or_else(|| {
                let (board, clappers) = Default::default();
                ropes.push(Rope { stream, is_pulled: false, board, clappers });
                ropes.len() - 1
            });
            Arc::make_mut(&mut ropes[nth].clappers).push((clapper.clone(), mark));
            ropes[nth].board.clone()
        };
        let boards = partitions.iter().enumerate().map(tie).collect();
        Bell { notifier: self.clone(), stream, partitions, boards, clapper }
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
    pub async fn ring(self: Arc<Self>, load: Arc<NodeLoad>) {
        loop {
            self.was_pulled.notified().await;
            let (notifier, marks) = self.peal();
            if notifier > 0 {
                sleep(pause(notifier, marks, load.packets_per_second(), load.commit_time())).await;
            }
        }
    }

    /// Likewise. It samples the load too, so that an idle node has one timer fewer.
    pub async fn sweep_boards(self: Arc<Self>, load: Arc<NodeLoad>) {
        let (mut boards, mut sampler) = (Vec::new(), LoadSampler::start());
        loop {
            sleep(SWEEP_PERIOD).await;
            sampler.sample(&load);
            for Ropes(ropes) in &self.ropes {
                boards.extend(ropes.lock().iter().map(|rope| rope.board.clone()));
            }
            boards.drain(..).for_each(|board| board.sweep());
        }
    }

    /// Returns how many bells it rang and marks it set. It wakes nobody until all of them are.
    fn peal(&self) -> (u32, u32) {
        let release = |rope: &mut Rope| {
            rope.is_pulled = false;
            rope.board.outdate();
            rope.clappers.clone()
        };
        let pulled = std::mem::take(&mut *self.pulled.lock());
        let ropes =
            pulled.into_iter().filter_map(|(stream, at)| self.with_rope(stream, at, release));
        let ropes: Vec<_> = ropes.collect();
        let (mut struck, mut marks) = (Vec::new(), 0);
        let tied = ropes.iter().flat_map(|clappers| clappers.iter());
        for (clapper, _) in tied.filter(|(clapper, mark)| clapper.mark(*mark)) {
            marks += 1;
            if !clapper.is_struck.swap(true, Ordering::Relaxed) {
                struck.push(clapper);
            }
        }
        for clapper in &struck {
            clapper.is_struck.store(false, Ordering::Relaxed);
            clapper.rung.notify_one();
        }
        (struck.len() as u32, marks)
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

/// How long to wait after waking subscribers for so many `pushes` of so many `pages` in all.
fn pause(pushes: u32, pages: u32, packets_per_second: u64, commit_time: Duration) -> Duration {
    let for_cpu = (PAUSE_PER_BELL * pushes + PAUSE_PER_MARK * pages).min(CPU_PAUSE_MAX);
    let factor = (packets_per_second as f64 / PACKETS_USUAL).min(PACKET_FACTOR_MAX);
    let limit = (2 * commit_time).clamp(PAUSE_LIMIT_MIN, PAUSE_LIMIT_MAX);
    (PAUSE_PER_BELL * pushes).mul_f64(factor).min(limit).max(for_cpu)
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

    /// How many bells hang on the `nth` partition's rope, with this one.
    pub fn crowd(&self, nth: usize) -> usize {
        self.notifier
            .with_rope(self.stream, self.partitions[nth], |it| it.clappers.len())
            .unwrap_or(0)
    }

    pub fn board(&self, nth: usize) -> &Board {
        &self.boards[nth]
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
            self.notifier.ropes(partition).lock().retain_mut(|rope| {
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
    fn the_pause_is_long_only_for_many_pushes_on_a_node_with_many_packets() {
        let millis = |pushes, packets, commit| {
            pause(pushes, 2 * pushes, packets, Duration::from_millis(commit)).as_millis()
        };
        assert_eq!([millis(4, 50_000, 100), millis(150, 2_000, 100)], [2, 16]);
        assert_eq!([5, 20, 500].map(|commit| millis(150, 50_000, commit)), [24, 40, 80]);
    }

    #[test]
    fn a_pull_marks_its_own_stream_and_partition_for_whoever_still_waits() {
        let (notifier, both) = (Arc::new(Notifier::new(2)), vec![PartitionId(1), PartitionId(0)]);
        let [ours, gone, other] =
            [STREAM, STREAM, StreamId(2)].map(|it| notifier.hang(it, both.clone()));
        assert_eq!([marks(&ours), marks(&other)], [[true; 2]; 2]);
        drop(gone);
        for _ in 0..2 {
            notifier.pull(STREAM, PartitionId(0));
            notifier.pull(STREAM, PartitionId(0));
            assert_eq!(notifier.peal(), (1, 1));
            assert_eq!([marks(&ours), marks(&other)], [[false, true], [false, false]]);
        }
    }
}
