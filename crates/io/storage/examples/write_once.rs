//! Three ways to store the main job's events, for three nodes on one disk, with the real log and store.
//! See `journal/events-written-once.md`.
//!
//! `cargo run --release -p kore-storage --example write_once -- DESIGN UPDATES_PER_SECOND SECONDS`
//!
//! - `twice`: in the log, which is a ring, and later in each partition's segments.
//! - `kept`: only in the log, which is then kept for as long as its events are.
//! - `split`: only in a second log of events, which each flush syncs beside the ring.
//!
//! The last two find events by an index of positions, which each checkpoint saves. They have no recovery,
//! retention, compaction or tier. Afterwards one quiet partition is replayed from a cold cache, and checked.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, Barrier, mpsc};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use bytes::Bytes;
use kore_model::{Event, EventLogId, Offset, PartitionId, StreamId, Timestamp};
use kore_storage::{Disk, EventStore, EventStoreConfig, RealDisk, Result, Wal, WalConfig};
use parking_lot::Mutex;
use rand::Rng;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: kore_heap::Allocator = kore_heap::Allocator;

/// What an update adds to a node's log, and the part of that which is its event's key and value.
const LOG_BYTES: usize = 887;
const KEY_BYTES: usize = 14;
const EVENT_BYTES: usize = KEY_BYTES + 300;
const PARTITIONS: usize = 512;
const GROUPS: usize = 48;
const STREAM: StreamId = StreamId(0);
const QUIET: usize = 300;

#[derive(Clone, Copy, PartialEq)]
enum Design {
    Twice,
    Kept,
    Split,
}

/// Where each event of one partition is in a log, and how many of those positions are saved.
#[derive(Clone, Default)]
struct Positions(Vec<u64>, usize);

struct Node {
    design: Design,
    disk: Arc<RealDisk>,
    ring: Wal,
    second_disk: Arc<RealDisk>,
    second: Wal,
    store: EventStore,
    index: Mutex<Vec<Positions>>,
    /// A hash of the quiet partition's events, in order.
    quiet_hash: u64,
}

fn event_of(bytes: Bytes) -> Event {
    Event::new(bytes.slice(..KEY_BYTES), bytes.slice(KEY_BYTES..))
}

fn hash(before: u64, event: &Event) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(event.value.as_deref().unwrap_or_default(), before)
}

impl Node {
    fn open(design: Design, root: &Path) -> Result<Self> {
        let disk = Arc::new(RealDisk::open(root)?);
        let second_disk = Arc::new(RealDisk::open(root.join("second"))?);
        let ring = Wal::open(disk.clone(), WalConfig::default())?;
        while design != Design::Kept && ring.preallocator().preallocate_up_to(8)? {}
        let second = Wal::open(second_disk.clone(), WalConfig::default())?;
        let store = EventStore::open(disk.clone(), EventStoreConfig::default())?;
        store.reuse_files();
        let index = Mutex::new(vec![Positions::default(); PARTITIONS]);
        Ok(Self { design, disk, ring, second_disk, second, store, index, quiet_hash: 0 })
    }

    /// Returns how long each flush took, with its number of updates.
    fn run(&mut self, rate: f64, until: Instant) -> Result<Vec<(Duration, usize)>> {
        let Self { design, disk, ring, second, store, index, quiet_hash, .. } = self;
        let (design, store, index, disk) = (*design, &*store, &*index, &*disk);
        let (mut noise, mut rng) = (vec![0; 4 << 20], rand::rng());
        rng.fill(&mut noise[..]);
        let (noise, preallocator, end) = (Bytes::from(noise), ring.preallocator(), Mutex::new(0));
        let every = |millis, step: &mut dyn FnMut() -> Result<()>| {
            while Instant::now() < until {
                let began = Instant::now();
                step().expect("the disk works");
                sleep(Duration::from_millis(millis).saturating_sub(began.elapsed()));
            }
        };
        let (index_file, mut saved_bytes, mut group) = (disk.create("index")?, 0, 0);
        let mut checkpoint = || {
            group = (group + 1) % GROUPS;
            let partitions = (group..PARTITIONS).step_by(GROUPS);
            if design == Design::Twice {
                let log = |it| EventLogId { stream: STREAM, partition: PartitionId(it as u32) };
                return store.sync_all(&Vec::from_iter(partitions.map(log)));
            }
            let mut bytes = Vec::new();
            for partition in partitions {
                let Positions(all, saved) = &mut index.lock()[partition];
                bytes.extend(all[*saved..].iter().flat_map(|it| it.to_le_bytes()));
                *saved = all.len();
            }
            index_file.write_at(saved_bytes, &bytes)?;
            saved_bytes += bytes.len() as u64;
            index_file.sync()
        };
        scope(|scope| {
            scope.spawn(|| every(27, &mut checkpoint));
            scope.spawn(|| every(20, &mut || store.flush_if_due()));
            scope.spawn(|| {
                every(20, &mut || {
                    let end = *end.lock();
                    let recycle = || preallocator.trim(end).and(preallocator.preallocate_up_to(4));
                    if design == Design::Kept { Ok(()) } else { recycle().map(drop) }
                })
            });
            let ((ask, asked), (answer, answers)) = (mpsc::channel::<Bytes>(), mpsc::channel());
            scope.spawn(move || asked.iter().for_each(|it| _ = answer.send(second.flush(&[it]))));
            let (mut times, mut ends) = (Vec::new(), [0; PARTITIONS]);
            let (began, mut done) = (Instant::now(), 0);
            every(1, &mut || {
                let count = ((began.elapsed().as_secs_f64() * rate) as usize - done).min(2000);
                if count == 0 {
                    return Ok(());
                }
                done += count;
                let at = rng.random_range(0..1 << 20);
                let all = noise.slice(at..at + count * LOG_BYTES);
                let started = Instant::now();
                let position = if design == Design::Split {
                    ask.send(all.slice(..count * EVENT_BYTES)).expect("the thread runs");
                    ring.flush(&[all.slice(count * EVENT_BYTES..)])?;
                    answers.recv().expect("the thread runs")?[0]
                } else {
                    ring.flush(std::slice::from_ref(&all))?[0]
                };
                times.push((started.elapsed(), count));
                *end.lock() = ring.end();
                let mut published = std::collections::BTreeMap::<_, Vec<_>>::new();
                for nth in 0..count {
                    let is_hot = rng.random_bool(0.3);
                    let merchant = if is_hot { 0 } else { 100_000_f64.powf(rng.random()) as usize };
                    published
                        .entry(merchant * 197 % PARTITIONS)
                        .or_default()
                        .push(nth * EVENT_BYTES);
                }
                let event = |&at: &usize| event_of(all.slice(at..at + EVENT_BYTES));
                for (partition, starts) in published {
                    if partition == QUIET {
                        *quiet_hash = starts.iter().fold(*quiet_hash, |h, at| hash(h, &event(at)));
                    }
                    let (id, first) = (PartitionId(partition as u32), Offset(ends[partition]));
                    ends[partition] += starts.len() as u64;
                    if design == Design::Twice {
                        let events = Vec::from_iter(starts.iter().map(event));
                        store.append(STREAM, id, first, Timestamp(1), &events)?;
                    } else {
                        index.lock()[partition]
                            .0
                            .extend(starts.iter().map(|&it| position + it as u64));
                    }
                }
                Ok(())
            });
            Ok(times)
        })
    }

    /// Reads the quiet partition from the device. Returns its number of events.
    fn replay(&self) -> Result<u64> {
        let (id, mut events) = (PartitionId(QUIET as u32), Vec::new());
        if self.design == Design::Twice {
            let store = &self.store;
            while (events.len() as u64) < store.end(STREAM, id).0 {
                let found = store.read(STREAM, id, Offset(events.len() as u64), 1 << 20)?;
                let records = found.expect("it is kept").record_batches.into_iter();
                events.extend(records.flat_map(kore_records::decode).map(|it| it.unwrap().event));
            }
        } else {
            let log = if self.design == Design::Kept { &self.ring } else { &self.second };
            let spans = self.index.lock()[QUIET].0.clone().into_iter();
            let read = log.reader().read(spans.map(|it| (it, EVENT_BYTES as u32)))?;
            events.extend(read.into_iter().map(event_of));
        }
        assert_eq!(events.iter().fold(0, hash), self.quiet_hash);
        Ok(events.len() as u64)
    }

    /// Returns the bytes that retention would have to keep.
    fn forget_cached(&self) -> Result<u64> {
        self.store.release_memory()?;
        self.store.release_spare_room()?;
        let (disk, directory) = match self.design {
            Design::Twice => (&self.disk, "events"),
            Design::Kept => (&self.disk, "wal"),
            Design::Split => (&self.second_disk, "wal"),
        };
        let mut bytes = self.disk.open("index")?.size()?;
        for name in disk.list(directory)? {
            let path = format!("{directory}/{name}");
            disk.open(&path)?.drop_cached(0)?;
            bytes += disk.path().join(path).metadata().map_or(0, |it| 512 * it.blocks());
        }
        Ok(bytes)
    }
}

fn device_counts(path: &Path) -> Vec<u64> {
    let device = path.metadata().expect("it exists").dev();
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    let counts = std::fs::read_to_string(format!("/sys/dev/block/{major}:{minor}/stat"));
    let counts = counts.expect("TMPDIR is on a block device");
    counts.split_whitespace().map(|it| it.parse().expect("a number")).collect()
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let design = match &*arguments[0] {
        "twice" => Design::Twice,
        "kept" => Design::Kept,
        _ => Design::Split,
    };
    let [rate, seconds] = [1, 2].map(|at| arguments[at].parse::<f64>().expect("a number"));
    let root = tempfile::tempdir().expect("there is a temporary directory");
    let nodes = ["a", "b", "c"].map(|it| Node::open(design, &root.path().join(it)));
    let mut nodes = nodes.into_iter().collect::<Result<Vec<_>>>()?;
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let (before, cpu_before, start) = (device_counts(root.path()), cpu(), &Barrier::new(3));
    let until = Instant::now() + Duration::from_secs_f64(seconds);
    let times = scope(|scope| {
        let runs =
            nodes.iter_mut().map(|it| scope.spawn(move || (start.wait(), it.run(rate, until)).1));
        Vec::from_iter(runs)
            .into_iter()
            .map(|it| it.join().expect("it ends"))
            .collect::<Result<Vec<_>>>()
    })?;
    let (after, cpu, mut times) = (device_counts(root.path()), cpu() - cpu_before, times.concat());
    let updates = times.iter().map(|it| it.1).sum::<usize>() as u64 / 3;
    // An update meets a flush with a chance that is proportional to the flush's length.
    times.sort();
    let [p50, p99] = [0.5, 0.99].map(|share| {
        let mut left = times.iter().map(|it| it.0).sum::<Duration>().mul_f64(share);
        let passes = |it: &&(Duration, usize)| {
            left = left.saturating_sub(it.0);
            left.is_zero()
        };
        times.iter().find(passes).map_or(f64::NAN, |it| it.0.as_secs_f64() * 1e3)
    });
    let unwritten: u64 = nodes.iter().map(|it| it.store.unwritten_bytes()).sum();
    let written = (512 * (after[6] - before[6]) + unwritten) / updates;
    let kept = nodes.iter().map(Node::forget_cached).sum::<Result<u64>>()? / updates;
    let (cold, began) = (device_counts(root.path()), Instant::now());
    let count = nodes[0].replay()?;
    let (replay, read) = (began.elapsed(), device_counts(root.path()));
    println!(
        "{} updates/s; an update: {written} B written, {kept} B kept, {:.1} µs; {} flushes/s; \
         flush p50 {p50:.2}, p99 {p99:.2} ms; replay, an event: {:.3} reads, {} B, {:.1} µs",
        updates / seconds as u64,
        cpu.as_secs_f64() * 1e6 / updates as f64,
        (after[15] - before[15]) / seconds as u64,
        (read[0] - cold[0]) as f64 / count as f64,
        512 * (read[2] - cold[2]) / count,
        replay.as_secs_f64() * 1e6 / count as f64,
    );
    Ok(())
}
