//! Puts one node's events of the main job through the store on a real disk, and prints what each costs
//! in CPU time and at the device. See `journal/event-costs.md`.
//!
//! `cargo run --release -p kore-storage --example event_costs -- SECONDS KEPT_MIB LABEL_BYTES`
//!
//! The job's values begin with a label of 28 bytes, and are random after that. With 0 they are all random.
//!
//! Time is simulated, so the counts repeat. They are those of the whole device of `TMPDIR`.

use std::hint::black_box;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kore_model::{
    Event, EventLogId, EventsChange, Offset, PartitionId, Retention, StreamId, Timestamp,
};
use kore_storage::{EventStore, EventStoreConfig, RealDisk};
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};

const EVENTS_PER_MILLISECOND: usize = 160;
const PARTITIONS: usize = 512;
const GROUPS: u64 = 48;
/// Each group is checkpointed about this often, which syncs its events.
const CHECKPOINT_MILLISECONDS: u64 = 27 * GROUPS;
const STORED_EVENT_BYTES: u64 = 350;
const STREAM: StreamId = StreamId(0);

#[global_allocator]
static ALLOCATOR: kore_heap::Allocator = kore_heap::Allocator;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let numbers = std::env::args().skip(1).map(|argument| argument.parse::<u64>());
    let [seconds, kept_mib, label_bytes] = numbers.collect::<Result<Vec<_>, _>>()?[..] else {
        return Err("give the seconds, the MiB that a partition keeps, and 0 or 28".into());
    };
    let root = tempfile::tempdir()?;
    let disk = Arc::new(RealDisk::open(root.path())?);
    let store = EventStore::open(disk, EventStoreConfig::default())?;
    store.reuse_files();
    let retention = Retention { bytes: Some(kept_mib << 20), ..Retention::default() };
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
    let mut noise = vec![0; 256 << 20];
    rng.fill(&mut noise[..]);
    let (noise, mut other_work) = (Bytes::from(noise), vec![0_u8; 2 << 20]);

    let (mut ends, mut read_to) = ([Offset(0); PARTITIONS], [Offset(0); PARTITIONS]);
    let (mut times, mut before) = ([Duration::ZERO; 5], None);
    for now in 0..2000 * seconds {
        if now == 1000 * seconds {
            (times, before) = (Default::default(), device_counts(root.path()));
        }
        let [append, tail, flush, sync, delete] = &mut times;
        // A worker's other work leaves nothing of the store in the core's own caches.
        other_work.iter_mut().step_by(64).for_each(|it| *it = black_box(it.wrapping_add(1)));
        let mut published = std::collections::BTreeMap::<_, Vec<_>>::new();
        for _ in 0..EVENTS_PER_MILLISECOND {
            let is_hot = rng.random_bool(0.3);
            let merchant = if is_hot { 0 } else { 100_000_f64.powf(rng.random()) as usize };
            let at = rng.random_range(0..noise.len() - 300);
            let mut value = noise[at..at + 300].to_vec();
            let partitions = [at % 512, at / 512 % 512, merchant * 197 % PARTITIONS];
            let label = label(now * 1000 + rng.random_range(0..3000), partitions);
            value.iter_mut().zip(label).take(label_bytes as usize).for_each(|(to, it)| *to = it);
            let event = Event::new(format!("merchant-{merchant}"), value);
            published.entry(merchant * 197 % PARTITIONS).or_default().push(event);
        }
        let changes = Vec::from_iter(published.into_iter().map(|(nth, events)| {
            let (partition, first, time) = (PartitionId(nth as u32), ends[nth], Timestamp(now));
            ends[nth].0 += events.len() as u64;
            EventsChange::Publish { stream: STREAM, partition, first, time, events }
        }));
        // Each of six shards has a part of them.
        timed(append, || {
            changes.chunks(changes.len().div_ceil(6)).try_for_each(|changes| {
                store.prefetch_for(changes.iter());
                changes.iter().try_for_each(|change| store.apply(change, || Timestamp(now)))
            })
        })?;
        // The node leads a third of the partitions, and wakes their readers every 12 ms.
        timed(tail, || {
            for nth in (0..PARTITIONS).step_by(3).filter(|_| now % 12 == 0) {
                if read_to[nth] < ends[nth] {
                    let at = PartitionId(nth as u32);
                    let found = store.read_from_memory(STREAM, at, read_to[nth], 1 << 20);
                    read_to[nth] = found.and_then(Result::ok).expect("it is new").next;
                }
            }
        });
        if now % 20 == 0 {
            timed(flush, || store.flush_if_due())?;
        }
        if now % (CHECKPOINT_MILLISECONDS / GROUPS) == 0 {
            let group = now / (CHECKPOINT_MILLISECONDS / GROUPS) % GROUPS;
            let partitions = (group as u32..PARTITIONS as u32).step_by(GROUPS as usize);
            let log = |it| EventLogId { stream: STREAM, partition: PartitionId(it) };
            timed(sync, || store.sync_all(&Vec::from_iter(partitions.map(log))))?;
        }
        if now % 500 == 0 {
            for (at, end) in (0..).map(PartitionId).zip(ends) {
                let start = end.0.saturating_sub((kept_mib << 20) / STORED_EVENT_BYTES);
                store.delete_before(STREAM, at, Offset(start));
            }
            timed(delete, || store.follow_retention(|_| Some(retention)))?;
        }
    }

    (0..PARTITIONS as u32).try_for_each(|it| store.sync(STREAM, PartitionId(it)))?;
    let events = (seconds * 1000) as usize * EVENTS_PER_MILLISECOND;
    let [append, tail, flush, sync, delete] = times.map(|it| it.as_nanos() / events as u128);
    let all = append + tail + flush + sync + delete;
    println!(
        "ns an event: append {append}, tail {tail}, flush {flush}, sync {sync}, \
         retention {delete}, all {all}"
    );
    let io = std::fs::read_to_string("/proc/self/io")?;
    let written = io.lines().find_map(|it| it.strip_prefix("wchar: ")).unwrap_or_default();
    let all_events = (2 * events) as f64;
    println!("bytes an event: to files {:.1}", written.parse::<f64>()? / all_events);
    if let Some((before, after)) = before.zip(device_counts(root.path())) {
        let [writes, written, freed, flushes] = [4, 6, 13, 15].map(|at| after[at] - before[at]);
        let [written, freed] = [written, freed].map(|sectors| 512 * sectors / events as u64);
        let [reads, writes, flushes] = [after[0] - before[0], writes, flushes].map(|n| n / seconds);
        println!(
            "bytes an event: written {written}, freed {freed}; \
             a second: {reads} reads, {writes} writes, {flushes} flushes"
        );
    }
    Ok(())
}

/// As in `kore bench orders`: the run, the update's start in microseconds, and three partitions.
fn label(start: u64, partitions: [usize; 3]) -> impl Iterator<Item = u8> {
    let numbers = [0x5d3a_9c0e_41b7_f268, start].into_iter().flat_map(u64::to_be_bytes);
    numbers.chain(partitions.into_iter().flat_map(|it| (it as u32).to_be_bytes()))
}

/// The kernel's statistics of the block device that has `path`, if there is one.
fn device_counts(path: &Path) -> Option<Vec<u64>> {
    let device = path.metadata().ok()?.dev();
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    let counts = std::fs::read_to_string(format!("/sys/dev/block/{major}:{minor}/stat")).ok()?;
    counts.split_whitespace().map(|it| it.parse().ok()).collect()
}

/// Adds the CPU time of `work` to `total`, the kernel's included.
fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let started = now();
    let result = work();
    *total += now() - started;
    result
}
