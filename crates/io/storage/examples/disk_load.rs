//! Puts the main job's writes on one disk, for three nodes and with none of the job's other work,
//! and times the log's flushes. See `journal/background-writes.md`.
//!
//! Its arguments are updates a second, seconds, and the kinds of background work: any of `e` for
//! events, `d` for their deletion, `c` for checkpoints and `r` for their rewrites. With `p`, checkpoints
//! pause between slices.

use std::sync::Arc;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use bytes::Bytes;
use kore_model::{Event, Offset, PartitionId, RaftGroupId, StreamId, Timestamp};
use kore_storage::{Checkpoints, EventStore, EventStoreConfig, RealDisk, Result, Wal, WalConfig};
use rand::Rng;

/// What one update adds to a node's log, its checkpoints and its events.
const LOG_BYTES: f64 = 1000.0;
const CHECKPOINT_BYTES: f64 = 270.0;
const EVENT_BYTES: usize = 300;
const GROUPS: u32 = 48;
const PARTITIONS: u32 = 512;
const STREAM: StreamId = StreamId(1);
const BLOCK_BYTES: usize = 65_000;
/// The slices of four blocks in an incremental checkpoint, and in a full one.
const SLICES: [u32; 2] = [16, 192];

/// One node's stores, and the load on them.
struct Node<'a> {
    rate: f64,
    until: Instant,
    kinds: &'a str,
    noise: Bytes,
    events: EventStore,
    checkpoints: Checkpoints,
}

impl Node<'_> {
    /// Calls `step` with the number of updates since its last call, until the run ends. Returns the
    /// thread's CPU time in seconds.
    fn repeat(&self, pause_micros: u64, mut step: impl FnMut(f64) -> Result<()>) -> f64 {
        let mut last = Instant::now();
        while last < self.until {
            sleep(Duration::from_micros(pause_micros).saturating_sub(last.elapsed()));
            let elapsed = std::mem::replace(&mut last, Instant::now()).elapsed();
            step(elapsed.as_secs_f64() * self.rate).expect("the disk works");
        }
        let times = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
        times.split(' ').next().and_then(|it| it.parse().ok()).unwrap_or(f64::NAN) / 1e9
    }

    fn publish(&self, updates: f64) -> Result<()> {
        let events = vec![Event::new("merchant", self.noise.slice(..EVENT_BYTES)); 4];
        for _ in (0..updates as usize / events.len()).filter(|_| self.kinds.contains('e')) {
            let is_hot = rand::random_bool(0.3);
            let partition = PartitionId(if is_hot { 0 } else { rand::random_range(0..PARTITIONS) });
            let end = self.events.end(STREAM, partition);
            self.events.append(STREAM, partition, end, Timestamp(1), &events)?;
        }
        Ok(())
    }

    fn delete(&self) -> Result<()> {
        let start = Offset(self.events.end(STREAM, PartitionId(0)).0.saturating_sub(60_000));
        if self.kinds.contains('d') {
            self.events.delete_before(STREAM, PartitionId(0), start);
        }
        self.events.maintain()
    }

    /// Writes checkpoints of this many slices, for one group after another.
    fn checkpoint(
        &self,
        kind: char,
        slices: u32,
        groups: impl Iterator<Item = u32> + Clone,
    ) -> f64 {
        let (blocks, mut groups) = (vec![self.noise.slice(..BLOCK_BYTES); 4], groups.cycle());
        let mut due: f64 = rand::random();
        self.repeat(10_000, |updates| {
            due += updates * CHECKPOINT_BYTES / f64::from(4 * slices) / BLOCK_BYTES as f64;
            if due < 1.0 || !self.kinds.contains(kind) {
                return Ok(());
            }
            due -= 1.0;
            let group = RaftGroupId(groups.next().expect("it is a cycle"));
            let is_full = kind == 'r' || self.checkpoints.file_bytes(group) == 0;
            for slice in 1..=slices {
                self.checkpoints.save(group, is_full && slice == 1, &blocks, slice == slices)?;
                sleep(Duration::from_millis(if self.kinds.contains('p') { 2 } else { 0 }));
            }
            let mut partitions = (group.0..PARTITIONS).step_by(GROUPS as usize);
            partitions.try_for_each(|it| self.events.sync(STREAM, PartitionId(it)))
        })
    }
}

fn run(rate: f64, seconds: f64, kinds: &str) -> Result<tempfile::TempDir> {
    let root = tempfile::tempdir().expect("there is a temporary directory");
    let disk = Arc::new(RealDisk::open(root.path())?);
    let mut wal = Wal::open(disk.clone(), WalConfig::default())?;
    let preallocator = wal.preallocator();
    while preallocator.preallocate_up_to(8)? {}
    sleep(Duration::from_secs(1));
    let mut noise = vec![0; BLOCK_BYTES];
    rand::rng().fill(&mut noise[..]);
    let node = Node {
        rate,
        until: Instant::now() + Duration::from_secs_f64(seconds),
        kinds,
        noise: noise.into(),
        events: EventStore::open(disk.clone(), EventStoreConfig::default())?,
        checkpoints: Checkpoints::open(disk)?,
    };
    node.checkpoints.reuse_files(rand::random());
    let (end, mut times) = (parking_lot::Mutex::new(0), Vec::new());
    let flush = |updates: f64| {
        let chunks = vec![node.noise.slice(..8000); 1 + (updates * LOG_BYTES) as usize / 8000];
        let began = Instant::now();
        wal.flush(&chunks)?;
        times.push(began.elapsed().as_secs_f64() * 1e3);
        *end.lock() = wal.end();
        Ok(())
    };
    let recycle = |_| {
        let end = *end.lock();
        preallocator.trim(end).and_then(|()| preallocator.preallocate_up_to(4)).map(drop)
    };
    let cpu = scope(|scope| {
        scope.spawn(|| node.repeat(2000, |updates| node.publish(updates)));
        let threads = [
            ("log", scope.spawn(|| node.repeat(400, flush))),
            ("segments", scope.spawn(|| node.repeat(20_000, recycle))),
            ("events", scope.spawn(|| node.repeat(20_000, |_| node.events.flush_if_due()))),
            ("deletion", scope.spawn(|| node.repeat(500_000, |_| node.delete()))),
            ("checkpoints", scope.spawn(|| node.checkpoint('c', SLICES[0], 0..GROUPS))),
            ("rewrites", scope.spawn(|| node.checkpoint('r', SLICES[1], PARTITIONS..=PARTITIONS))),
        ];
        threads.map(|(name, it)| (name, it.join().expect("it ends") * 1e6 / rate / seconds))
    });
    // An update meets a flush with a chance that is proportional to the flush's length.
    times.sort_by(f64::total_cmp);
    let [p50, p90, p99] = [0.5, 0.9, 0.99].map(|share| {
        let mut left = share * times.iter().sum::<f64>();
        let passes = |time: &f64| {
            left -= time;
            left <= 0.0
        };
        times.iter().copied().find(passes).unwrap_or(f64::NAN)
    });
    println!("flush ms: p50 {p50:.2}, p90 {p90:.2}, p99 {p99:.2}; CPU µs an update: {cpu:.2?}");
    Ok(root)
}

fn main() -> Result<()> {
    let number =
        |at, usual| std::env::args().nth(at).map_or(usual, |it| it.parse().expect("a number"));
    let (rate, seconds) = (number(1, 200_000.0), number(2, 10.0));
    let kinds = std::env::args().nth(3).unwrap_or("edcr".into());
    // The directories are deleted only once all the runs have ended.
    let roots = scope(|scope| {
        [(); 3].map(|()| scope.spawn(|| run(rate, seconds, &kinds))).map(|it| it.join())
    });
    roots.into_iter().try_for_each(|root| root.expect("no run panics").map(drop))
}
