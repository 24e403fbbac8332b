//! Wakes the subscriptions and waiting fetches whose partitions have new events.
//!
//! Each consumer has a [`Watcher`], which holds no events, only one *mark* (a dirty flag) for each
//! of its partitions. So a consumer that stalls costs no more than one that keeps up.
//!
//! A shard only records that a partition has changed, which costs the same for any number of
//! watchers. One task then wakes the watchers of all changed partitions, and pauses. This coalesces
//! the wake-ups: consumers wake together and share the tail cache, and each *push*, one message to
//! a subscriber, carries a *page* of events from each of many partitions. See `journal/tails.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use kore_model::{PartitionId, StreamId};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::tail_cache::TailCache;
use crate::shared::load::{LoadSampler, NodeLoad};

/// The pause after a wake-up grows with the pushes and pages that it causes. Each constant is about
/// twenty times what one costs the node. An event that follows an idle period does not wait.
const PAUSE_PER_PUSH: Duration = Duration::from_micros(200);
const PAUSE_PER_PAGE: Duration = Duration::from_micros(20);
/// The longest pause that is taken to save CPU. A longer one would save little more.
const CPU_PAUSE_MAX: Duration = Duration::from_millis(16);
/// The least pause of a fully paced node. With few events, a wake-up costs more than its pushes.
const PAUSE_AT_FULL_LOAD: Duration = Duration::from_millis(12);
/// Each push is a packet. A node that handles more packets than this pauses for longer in
/// proportion, up to `PACKET_FACTOR_MAX` times, which leaves it under 2,000 pushes a second.
const PACKETS_PER_SECOND_USUAL: f64 = 8_000.0;
const PACKET_FACTOR_MAX: f64 = 3.0;
/// The pause is limited to twice the time that a commit takes, within these bounds. The target from
/// send to consumer is 50 ms: 20 to commit, 24 here, and 6 for the read and the network. Where
/// commits are too slow for that, often because the network limits packets a second, a longer pause
/// saves packets.
const PAUSE_LIMIT_MIN: Duration = Duration::from_millis(24);
const PAUSE_LIMIT_MAX: Duration = Duration::from_millis(80);
/// How often the tail caches drop old pages. A reader can miss a few wake-ups in this time, and
/// still find its pages cached.
const SWEEP_PERIOD: Duration = Duration::from_millis(100);

/// Connects the shards, which append events, to the consumers that wait for them.
pub struct Notifier {
    /// The watch lists, indexed by Raft partition.
    watch_lists: Box<[PartitionWatchLists]>,
    /// Whether each has any. These seldom change and share a few cache lines, so a replica with no
    /// consumer pays next to nothing.
    is_watched: Box<[AtomicBool]>,
    /// The watch lists that have changed since the last wake-up. Each is in here at most once.
    changed: Mutex<Vec<(StreamId, PartitionId)>>,
    has_changes: Notify,
}

/// One Raft partition's watch lists, one for each stream that has a watcher. Neighbouring
/// partitions belong to different shards, so each has a cache line to itself.
#[derive(Default)]
#[repr(align(64))]
struct PartitionWatchLists(Mutex<Vec<WatchList>>);

/// The watchers of one stream partition. It exists only while there is at least one.
struct WatchList {
    stream: StreamId,
    /// Whether this list is in [`Notifier::changed`].
    is_changed: bool,
    tail_cache: Arc<TailCache>,
    /// Each watcher, with the index of its mark for this partition. The list is copied on write, so
    /// that the watchers can be woken with no lock held.
    watchers: Arc<Vec<(Arc<WatcherState>, usize)>>,
}

/// The part of a [`Watcher`] that it shares with the watch lists.
struct WatcherState {
    marks: Box<[AtomicBool]>,
    /// Whether the current call of [`Notifier::wake_all`] has already listed this watcher.
    is_waking: AtomicBool,
    wakeup: Notify,
}

/// One consumer's registration for changes in some partitions of a stream. Dropping it unregisters.
pub struct Watcher {
    notifier: Arc<Notifier>,
    stream: StreamId,
    partitions: Vec<PartitionId>,
    tail_caches: Vec<Arc<TailCache>>,
    state: Arc<WatcherState>,
}

impl Notifier {
    pub fn new(partitions: u32) -> Self {
        Self {
            watch_lists: (0..partitions).map(|_| PartitionWatchLists::default()).collect(),
            is_watched: (0..partitions).map(|_| false.into()).collect(),
            changed: Mutex::default(),
            has_changes: Notify::new(),
        }
    }

    /// Registers a watcher. All its partitions start out marked, so that it reads each of them
    /// once.
    pub fn watch(self: &Arc<Self>, stream: StreamId, partitions: Vec<PartitionId>) -> Watcher {
        let marks = partitions.iter().map(|_| AtomicBool::new(true)).collect();
        let state =
            Arc::new(WatcherState { marks, is_waking: false.into(), wakeup: Notify::new() });
        let register = |(mark, &partition)| {
            let mut watch_lists = self.watch_lists(partition).lock();
            self.is_watched[partition.0 as usize].store(true, Ordering::SeqCst);
            let nth =
                watch_lists.iter().position(|list| list.stream == stream).unwrap_or_else(|| {
                    watch_lists.push(WatchList {
                        stream,
                        is_changed: false,
                        tail_cache: Arc::default(),
                        watchers: Arc::default(),
                    });
                    watch_lists.len() - 1
                });
            Arc::make_mut(&mut watch_lists[nth].watchers).push((state.clone(), mark));
            watch_lists[nth].tail_cache.clone()
        };
        let tail_caches = partitions.iter().enumerate().map(register).collect();
        Watcher { notifier: self.clone(), stream, partitions, tail_caches, state }
    }

    /// Records that a stream partition has new events. Call it only once they can be read.
    pub fn notify(&self, stream: StreamId, partition: PartitionId) {
        // A watcher that this misses has yet to read the partition for the first time.
        if !self.is_watched[partition.0 as usize].load(Ordering::SeqCst) {
            return;
        }
        let set_changed = |list: &mut WatchList| std::mem::replace(&mut list.is_changed, true);
        if self.with_watch_list(stream, partition, set_changed) == Some(false) {
            let mut changed = self.changed.lock();
            changed.push((stream, partition));
            if changed.len() == 1 {
                drop(changed);
                self.has_changes.notify_one();
            }
        }
    }

    /// Has the partition's next reader look at the store, with no wait for a wake-up.
    pub fn mark_stale(&self, stream: StreamId, partition: PartitionId) {
        self.with_watch_list(stream, partition, |list| list.tail_cache.mark_stale());
    }

    /// Runs forever, and wakes the watchers of changed partitions with a pause after each wake-up.
    pub async fn run(self: Arc<Self>, load: Arc<NodeLoad>) {
        loop {
            self.has_changes.notified().await;
            let (watchers, marks) = self.wake_all();
            if watchers > 0 {
                let pause = pause(watchers, marks, load.packets_per_second(), load.commit_time());
                sleep(pause.max(PAUSE_AT_FULL_LOAD.mul_f64(load.level()))).await;
            }
        }
    }

    /// Runs forever, and drops old pages from the tail caches. It also samples the node's load, so
    /// that an idle node has one timer fewer.
    pub async fn sweep_tail_caches(self: Arc<Self>, load: Arc<NodeLoad>) {
        let (mut tail_caches, mut sampler) = (Vec::new(), LoadSampler::start());
        loop {
            sleep(SWEEP_PERIOD).await;
            sampler.sample(&load);
            for PartitionWatchLists(watch_lists) in &self.watch_lists {
                tail_caches.extend(watch_lists.lock().iter().map(|list| list.tail_cache.clone()));
            }
            for tail_cache in tail_caches.drain(..) {
                tail_cache.sweep();
            }
        }
    }

    /// Marks the changed partitions in all their watchers, and only then wakes those watchers.
    /// Returns how many it woke, and how many marks it set.
    fn wake_all(&self) -> (u32, u32) {
        let take_watchers = |list: &mut WatchList| {
            list.is_changed = false;
            list.tail_cache.mark_stale();
            list.watchers.clone()
        };
        let changed = std::mem::take(&mut *self.changed.lock());
        let watch_lists = changed
            .into_iter()
            .filter_map(|(stream, at)| self.with_watch_list(stream, at, take_watchers));
        let watch_lists: Vec<_> = watch_lists.collect();
        let (mut to_wake, mut marks) = (Vec::new(), 0);
        let registered = watch_lists.iter().flat_map(|watchers| watchers.iter());
        for (state, _) in registered.filter(|(state, mark)| state.mark(*mark)) {
            marks += 1;
            if !state.is_waking.swap(true, Ordering::Relaxed) {
                to_wake.push(state);
            }
        }
        for state in &to_wake {
            state.is_waking.store(false, Ordering::Relaxed);
            state.wakeup.notify_one();
        }
        (to_wake.len() as u32, marks)
    }

    fn watch_lists(&self, partition: PartitionId) -> &Mutex<Vec<WatchList>> {
        &self.watch_lists[partition.0 as usize].0
    }

    fn with_watch_list<T>(
        &self,
        stream: StreamId,
        partition: PartitionId,
        action: impl FnOnce(&mut WatchList) -> T,
    ) -> Option<T> {
        self.watch_lists(partition).lock().iter_mut().find(|list| list.stream == stream).map(action)
    }
}

/// How long to wait after waking subscribers for so many `pushes` of so many `pages` in all.
fn pause(pushes: u32, pages: u32, packets_per_second: u64, commit_time: Duration) -> Duration {
    let for_cpu = (PAUSE_PER_PUSH * pushes + PAUSE_PER_PAGE * pages).min(CPU_PAUSE_MAX);
    let factor = (packets_per_second as f64 / PACKETS_PER_SECOND_USUAL).min(PACKET_FACTOR_MAX);
    let limit = (2 * commit_time).clamp(PAUSE_LIMIT_MIN, PAUSE_LIMIT_MAX);
    (PAUSE_PER_PUSH * pushes).mul_f64(factor).min(limit).max(for_cpu)
}

impl WatcherState {
    /// Sets the `nth` mark, and returns whether it was clear.
    fn mark(&self, nth: usize) -> bool {
        !self.marks[nth].swap(true, Ordering::AcqRel)
    }
}

impl Watcher {
    /// Waits for a wake-up. One that came since the last call counts too.
    pub async fn woken(&self) {
        self.state.wakeup.notified().await;
    }

    /// Marks the `nth` partition again, for a consumer that has left some of its events unread.
    pub fn mark_unread(&self, nth: usize) {
        if self.state.mark(nth) {
            self.state.wakeup.notify_one();
        }
    }

    /// How many watchers the `nth` partition has, including this one.
    pub fn watcher_count(&self, nth: usize) -> usize {
        self.notifier
            .with_watch_list(self.stream, self.partitions[nth], |it| it.watchers.len())
            .unwrap_or(0)
    }

    pub fn tail_cache(&self, nth: usize) -> &TailCache {
        &self.tail_caches[nth]
    }

    /// Clears the `nth` partition's mark, and returns whether it was set. Read the partition after
    /// this call and not before, or a wake-up could be lost.
    pub fn take_mark(&self, nth: usize) -> bool {
        let mark = &self.state.marks[nth];
        mark.load(Ordering::Relaxed) && mark.swap(false, Ordering::AcqRel)
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        for &partition in &self.partitions {
            let mut watch_lists = self.notifier.watch_lists(partition).lock();
            watch_lists.retain_mut(|list| {
                if list.stream == self.stream {
                    let is_another = |(it, _): &(_, _)| !Arc::ptr_eq(it, &self.state);
                    Arc::make_mut(&mut list.watchers).retain(is_another);
                }
                !list.watchers.is_empty()
            });
            let is_watched = &self.notifier.is_watched[partition.0 as usize];
            is_watched.store(!watch_lists.is_empty(), Ordering::SeqCst);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STREAM: StreamId = StreamId(1);

    fn marks(watcher: &Watcher) -> Vec<bool> {
        (0..watcher.partitions.len()).map(|nth| watcher.take_mark(nth)).collect()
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
    fn a_change_marks_only_the_live_watchers_of_its_stream_and_partition() {
        let (notifier, both) = (Arc::new(Notifier::new(2)), vec![PartitionId(1), PartitionId(0)]);
        let [ours, dropped, other] =
            [STREAM, STREAM, StreamId(2)].map(|it| notifier.watch(it, both.clone()));
        assert_eq!([marks(&ours), marks(&other)], [[true; 2]; 2]);
        drop(dropped);
        for _ in 0..2 {
            notifier.notify(STREAM, PartitionId(0));
            notifier.notify(STREAM, PartitionId(0));
            assert_eq!(notifier.wake_all(), (1, 1));
            assert_eq!([marks(&ours), marks(&other)], [[false, true], [false, false]]);
        }
    }
}
