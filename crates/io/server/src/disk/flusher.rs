//! Group commit: whatever the workers write during one sync goes to disk with the next. See
//! `journal/flushes.md`.
//!
//! On a slow disk, waiting for the current sync to end would add half a sync to every write. So
//! there several flushes run at once, evenly spaced, each on a *syncer* thread.
//!
//! - A worker gets `Written` in the order of its writes. It gets it only after that flush and all
//!   earlier ones are synced, and the flush record has its position.
//! - On a full disk the flusher borrows from the log's reserve, and then waits. Any other failure stops the node.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::sleep;
use std::time::{Duration, Instant};

use kore_node::{Input, WalPosition, WorkerId};
use kore_storage::{Error, Flush, Wal};

use super::flush_queue::{FlushQueue, FlusherWork};
use super::maintenance::{TrimPoints, is_disk_full_or_halt};
use super::space::{DiskSpace, SpaceShortage};
use super::sync_times::SyncTimes;
use crate::os::threads::spawn;
use crate::shared::flush_record::FlushRecordFile;
use crate::shared::node::Node;
use crate::shared::pacing;
use crate::{halt, metrics};

/// How many flushes may be under way at once.
static K_SYNCERS: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var("K_SYNCERS").map_or(4, |it| it.parse().unwrap()));
const SIZE_CHECKS_PER_LOG: u64 = 64;
const LOAN_BYTES_MAX: u64 = 256 << 10;
const PAUSE_WHEN_FULL: Duration = Duration::from_millis(100);

/// The flags that concern the flusher.
pub struct FlusherSettings {
    /// The size to which the log is kept.
    pub log_bytes: u64,
    pub fsync_delay: Duration,
    pub fsync_delay_file: Option<PathBuf>,
}

/// The thread that owns the write-ahead log, and turns the workers' chunks into flushes.
pub struct Flusher {
    wal: Wal,
    queue: Arc<FlushQueue>,
    node: Arc<Node>,
    record: Option<Arc<FlushRecordFile>>,
    device: Device,
    syncers: Vec<SyncSender<FlushTask>>,
    /// How many flushes have begun and finished. `synced` holds those that wait for an earlier one.
    begun: u64,
    finished: u64,
    synced: BTreeMap<u64, FlushTask>,
    last_began: Instant,
    sync_times: SyncTimes,
    /// The log's growth when the workers were last told of it.
    reported_growth: Option<u64>,
    log_bytes: u64,
    trim_points: Arc<TrimPoints>,
    /// The log's growth when its size was last checked.
    checked_growth: u64,
    by_worker: Vec<Vec<Input>>,
}

/// One flush, as it goes to a syncer and comes back.
pub struct FlushTask {
    number: u64,
    flush: Flush,
    writers: Vec<WorkerId>,
    repaired: bool,
    took: Duration,
}

/// Syncs flushes, with any delay that the flags add to imitate a slower disk.
#[derive(Clone)]
struct Device {
    space: Arc<DiskSpace>,
    delay: Duration,
    delay_file: Option<PathBuf>,
}

impl Flusher {
    pub fn start(
        wal: Wal,
        queue: Arc<FlushQueue>,
        node: Arc<Node>,
        record: Option<Arc<FlushRecordFile>>,
        space: Arc<DiskSpace>,
        trim_points: Arc<TrimPoints>,
        settings: FlusherSettings,
    ) -> Result<(), crate::Error> {
        let device =
            Device { space, delay: settings.fsync_delay, delay_file: settings.fsync_delay_file };
        let start_syncer = |_| {
            let ((syncer, tasks), device, queue) = (sync_channel(1), device.clone(), queue.clone());
            let work = move || tasks.iter().for_each(|task| queue.return_synced(device.sync(task)));
            spawn("syncer", work).map(|()| syncer)
        };
        let flusher = Self {
            syncers: (0..*K_SYNCERS).map(start_syncer).collect::<Result<_, _>>()?,
            by_worker: node.inboxes.iter().map(|_| Vec::new()).collect(),
            wal,
            queue,
            node,
            record,
            device,
            begun: 0,
            finished: 0,
            synced: BTreeMap::new(),
            last_began: Instant::now(),
            sync_times: SyncTimes::default(),
            reported_growth: None,
            log_bytes: settings.log_bytes,
            trim_points,
            checked_growth: 0,
        };
        spawn("flusher", || flusher.run())
    }

    fn run(mut self) {
        loop {
            kore_heap::purge_if_asked();
            match self.queue.take(self.next_start()) {
                FlusherWork::Synced(task) => self.finish_in_order(*task),
                FlusherWork::Chunks { chunks, writers, repaired } => {
                    let (number, took) = (self.begun, Duration::ZERO);
                    assert!(
                        number - self.finished < *K_SYNCERS,
                        "each flush in progress has a syncer"
                    );
                    (self.begun, self.last_began) = (number + 1, Instant::now());
                    let flush = self.device.retry_while_full(|| self.wal.begin(&chunks));
                    self.dispatch(FlushTask { number, flush, writers, repaired, took });
                    self.check_size();
                }
            }
        }
    }

    /// Keeps the log within its size, if it has outrun the background thread that does that.
    fn check_size(&mut self) {
        let grown = self.wal.bytes_written();
        if grown - self.checked_growth > self.log_bytes / SIZE_CHECKS_PER_LOG {
            self.checked_growth = grown;
            let preallocator = self.wal.preallocator();
            if !preallocator.has_spare() {
                self.trim_points.keep_log_within(self.log_bytes, &preallocator);
            }
        }
    }

    /// When the next flush may begin. `None` if another must finish first.
    fn next_start(&self) -> Option<Instant> {
        match self.begun - self.finished {
            0 => Some(self.last_began),
            _ if !self.sync_times.is_disk_slow() => None,
            under_way if under_way == *K_SYNCERS || !self.wal.may_begin() => None,
            _ => Some(self.last_began + self.sync_times.mean() / *K_SYNCERS as u32),
        }
    }

    fn dispatch(&mut self, task: FlushTask) {
        if !self.sync_times.is_disk_slow() && task.number == self.finished {
            self.finish_in_order(self.device.sync(task));
            pacing::sleep_after_iteration(self.last_began);
        } else {
            self.syncers[(task.number % *K_SYNCERS) as usize].send(task).expect("syncers never end");
        }
    }

    fn finish_in_order(&mut self, task: FlushTask) {
        self.sync_times.record(task.took);
        assert!((self.finished..self.begun).contains(&task.number), "a flush finishes once");
        self.synced.insert(task.number, task);
        while let Some(FlushTask { flush, writers, repaired, .. }) =
            self.synced.remove(&self.finished)
        {
            self.finished += 1;
            let positions = self.wal.finish(flush);
            self.device.space.report(SpaceShortage::Log, false);
            self.notify_workers(writers, positions);
            while repaired && is_disk_full_or_halt(self.wal.forget_damage()) {
                sleep(PAUSE_WHEN_FULL);
            }
        }
    }

    fn notify_workers(&mut self, writers: Vec<WorkerId>, positions: Vec<u64>) {
        assert_eq!(writers.len(), positions.len(), "every chunk gets a position");
        if let Some(&last) = positions.last() {
            note_flush(self.record.as_deref(), Some(last));
        }
        for (writer, position) in writers.into_iter().zip(positions) {
            self.by_worker[writer.0].push(Input::Written { position: WalPosition(position) });
        }
        let (grown, end, has_read_failure) =
            (self.wal.bytes_written(), self.wal.end(), self.wal.take_read_failure());
        if has_read_failure
            || self.reported_growth.is_none_or(|reported| grown - reported >= self.log_bytes / 256)
        {
            let bytes = grown - self.reported_growth.replace(grown).unwrap_or(0);
            // Reporting a whole log's worth makes every checkpoint due, so the damage is trimmed.
            let bytes = if has_read_failure { self.log_bytes } else { bytes };
            for inputs in &mut self.by_worker {
                inputs.push(Input::LogGrew { bytes, end: WalPosition(end) });
            }
        }
        for (inbox, inputs) in self.node.inboxes.iter().zip(&mut self.by_worker) {
            if !inputs.is_empty() {
                inbox.post(inputs.drain(..));
            }
        }
    }
}

fn note_flush(record: Option<&FlushRecordFile>, flushed: Option<u64>) {
    if let Some(Err(error)) = record.map(|it| it.write(flushed)) {
        halt(crate::Error::FlushRecord(error));
    }
}

impl Device {
    fn sync(&self, mut task: FlushTask) -> FlushTask {
        let began = Instant::now();
        metrics::local(|it| it.syncs_started.add(1));
        self.retry_while_full(|| task.flush.write_and_sync());
        sleep(self.delay + self.delay_in_file().unwrap_or_default());
        let took = began.elapsed();
        metrics::local(|it| it.syncs.record(took));
        FlushTask { took, ..task }
    }

    fn delay_in_file(&self) -> Option<Duration> {
        let text = std::fs::read_to_string(self.delay_file.as_ref()?).ok()?;
        humantime::parse_duration(text.trim()).ok()
    }

    /// Repeats `attempt` until the disk has room for it.
    fn retry_while_full<T>(&self, mut attempt: impl FnMut() -> Result<T, Error>) -> T {
        // Other writers take whatever is lent beyond the need, so loans begin at one block.
        let mut loan: u64 = 4096;
        loop {
            match attempt() {
                Ok(done) => return done,
                Err(Error::Full) => self.space.report(SpaceShortage::Log, true),
                Err(error) => halt(error),
            }
            if self.space.log_reserve.lend(loan) {
                loan = LOAN_BYTES_MAX.min(2 * loan);
            } else {
                sleep(PAUSE_WHEN_FULL);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use kore_storage::{BadSector, MemoryDisk, WalConfig, WalReader};

    use super::*;
    use crate::disk::log_reserve::LogReserve;
    use crate::peer::Peers;
    use crate::peer::tests::{node, take};
    use crate::shared::flush_record::tests::{memory_dir, open};
    use crate::shared::inbox::{InboxBatch, InboxMessage};

    /// A flusher that runs, on a node whose workers do not.
    struct Fixture {
        disk: MemoryDisk,
        reader: WalReader,
        queue: Arc<FlushQueue>,
        peers: Arc<Peers>,
        record: Arc<FlushRecordFile>,
        log_bytes: u64,
    }

    impl Fixture {
        fn start() -> Self {
            let (disk, queue, peers) = (MemoryDisk::new(), Arc::default(), node(1, "unused:2"));
            let wal = Wal::open(Arc::new(disk.clone()), WalConfig { segment_bytes: 4096 }).unwrap();
            let (reader, log_bytes) = (wal.reader(), 2 << 30);
            let settings =
                FlusherSettings { log_bytes, fsync_delay: Duration::ZERO, fsync_delay_file: None };
            let (node, record) = (peers.node.clone(), Arc::new(open(&memory_dir(), 1, 1).unwrap()));
            let reserve = LogReserve::open(memory_dir().path(), 0);
            let space = Arc::new(DiskSpace::new(node.clone(), reserve.into()));
            let trims = TrimPoints::new(1).into();
            Flusher::start(
                wal,
                Arc::clone(&queue),
                node,
                Some(record.clone()),
                space,
                trims,
                settings,
            )
            .unwrap();
            Self { disk, reader, queue, peers, record, log_bytes }
        }

        /// Writes a chunk for the system worker, and returns all that it is told of that flush.
        fn write(&self) -> Vec<Input> {
            self.queue.write(WorkerId::SYSTEM, "vote".into());
            self.queue.submit();
            let mut batch = InboxBatch::default();
            take(&self.peers, &mut batch, Instant::now() + Duration::from_secs(60));
            let input = |messages| {
                if let InboxMessage::Input(input) = messages { Some(input) } else { None }
            };
            batch.messages.into_iter().filter_map(input).collect()
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn the_flush_record_has_each_flush_that_a_worker_hears_of() {
        let fixture = Fixture::start();
        for _ in 0..20 {
            let Input::Written { position } = fixture.write()[0] else { panic!("not written") };
            assert_eq!(fixture.record.read().unwrap().flushed, Some(position));
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_failed_read_of_the_log_makes_every_checkpoint_due() {
        let fixture = Fixture::start();
        fixture.write();
        fixture.disk.break_sector("wal/0000000000.wal", 4096, BadSector::Permanent);
        assert!(fixture.reader.scrub().any(|read| read.is_err()));
        let is_whole_budget =
            |it: &Input| matches!(it, Input::LogGrew { bytes, .. } if *bytes == fixture.log_bytes);
        assert!(fixture.write().iter().any(is_whole_budget));
    }
}
