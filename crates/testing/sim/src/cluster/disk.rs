//! The real write-ahead log on a host's disk, with group commit and the latency of a sync.
//!
//! A flush is carried out when its latency has passed. If the process ends sooner, only some of the
//! flush's disk operations happen.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kore_control::GroupId;
use kore_node::{DiskState, FlushRecord, Input, WalPosition, WalSpan, WorkerId};
use kore_storage::{Error, Wal, WalConfig, WalHealth};
use tracing::info;

use super::{Cluster, Due, HostId, Observation};

/// The pause between tries on a disk that is full or hung.
pub(super) const RETRY_PAUSE: Duration = Duration::from_millis(50);

pub(super) struct Log {
    wal: Wal,
    chunks: Vec<Bytes>,
    writers: Vec<WorkerId>,
    /// How many of the chunks are in the flush under way, if there is one.
    flushing: Option<usize>,
    is_full: bool,
    /// For each worker, the position before which it needs nothing.
    pub needs: Vec<u64>,
    /// How much growth the workers have been told of.
    told: Option<u64>,
    /// The damage is to be forgotten once this many more chunks are synced.
    repaired_after: Option<usize>,
}

impl Log {
    /// `None` if nothing looks wrong.
    pub fn state(&self) -> Option<DiskState> {
        (self.health() == WalHealth::Damaged).then_some(DiskState::Damaged)
    }

    pub fn salvage(&self) -> Vec<(bool, Bytes)> {
        self.wal.salvage().map(|it| it.expect("a simulated read meets only damage")).collect()
    }

    pub fn health(&self) -> WalHealth {
        self.wal.health()
    }
}

impl Cluster {
    /// Recovers the log, and returns it with all its chunks.
    pub(super) fn open_log(&mut self, host: HostId) -> Option<(Log, Vec<(u64, Bytes)>)> {
        let config = WalConfig { segment_bytes: self.shape.segment_bytes };
        let opened = Wal::open(Arc::new(self[host].disk.clone()), config)
            .and_then(|wal| Ok((wal.replay().collect::<Result<Vec<_>, _>>()?, wal)));
        let (chunks, wal) = opened.inspect_err(|error| self.halt(host, error)).ok()?;
        let (flushing, repaired_after) = (None, None);
        let log = Log {
            wal,
            chunks: vec![],
            writers: vec![],
            flushing,
            is_full: false,
            needs: vec![],
            told: None,
            repaired_after,
        };
        Some((log, chunks))
    }

    pub(super) fn write(&mut self, host: HostId, writer: WorkerId, chunk: Bytes) {
        self.digest(&chunk);
        let log = &mut self.running(host).log;
        log.chunks.push(chunk);
        log.writers.push(writer);
        self.begin_flush(host);
    }

    pub(super) fn forget_damage(&mut self, host: HostId) {
        let log = &mut self.running(host).log;
        log.repaired_after = Some(log.chunks.len());
        self.begin_flush(host);
    }

    pub(super) fn read(&mut self, host: HostId, group: GroupId, ticket: u64, spans: &[WalSpan]) {
        let delay = self.sync_time(host);
        let log = self.running(host).log.wal.reader();
        let spans = log.read(spans.iter().map(|span| (span.position.0, span.len)));
        let spans = spans
            .inspect_err(|error| info!("{host} cannot read back: {error}"))
            .unwrap_or_default();
        let (process, input) = (self.running(host), Box::new(Input::Read { group, ticket, spans }));
        let due = Due::Input(host, process.incarnation, process.worker_of(group), input);
        self.schedule.after(delay, due);
    }

    /// One pass of what a node does in the background.
    pub fn scrub_log(&mut self, host: HostId) {
        let log = self.running(host).log.wal.reader();
        if let Some(error) = log.scrub().find_map(Result::err) {
            info!("{host} finds its log damaged: {error}");
        }
    }

    fn begin_flush(&mut self, host: HostId) {
        let process = self.running(host);
        let log = &mut process.log;
        if log.flushing.is_none() && (!log.chunks.is_empty() || log.repaired_after.is_some()) {
            log.flushing = Some(log.chunks.len());
            let due = Due::Flushed(host, process.incarnation);
            let delay = self.sync_time(host);
            self.schedule.after(delay, due);
            self.observations.push_back(Observation::Flushing(host));
        }
    }

    pub(super) fn finish_flush(&mut self, host: HostId) {
        let is_hung = self[host].is_disk_hung;
        let retry = Due::Flushed(host, self.running(host).incarnation);
        if is_hung || self.running(host).is_paused {
            return self.schedule.after(RETRY_PAUSE, retry);
        }
        match self.flush(host) {
            Ok(()) => {
                self.report_space(host, self[host].is_in_reserve);
                self.running(host).log.flushing = None;
                self.begin_flush(host);
            }
            Err(Error::Full) => {
                self.report_space(host, true);
                self.schedule.after(RETRY_PAUSE, retry);
            }
            Err(error) => self.halt(host, &error),
        }
    }

    fn flush(&mut self, host: HostId) -> Result<(), Error> {
        let prepares = self.rng.percent(10);
        let log = &mut self.running(host).log;
        if prepares {
            log.wal.preallocator().trim(log.needs.iter().copied().min().unwrap_or(0))?;
            log.wal.preallocator().preallocate()?;
        }
        let count = log.flushing.expect("a flush is under way");
        let positions = log.wal.flush(&log.chunks[..count])?;
        log.chunks.drain(..count);
        log.flushing = Some(0);
        log.repaired_after = log.repaired_after.map(|chunks| chunks.saturating_sub(count));
        let writers: Vec<WorkerId> = log.writers.drain(..count).collect();
        if let Some(&last) = positions.last() {
            let (disk, epoch) = (self[host].disk_id.0, self.running(host).epoch);
            let record = FlushRecord { epoch, flushed: Some(WalPosition(last)) };
            self[host].flush_records.insert(disk, record);
        }
        for (writer, position) in writers.into_iter().zip(positions) {
            self.post(host, writer, Input::Written { position: WalPosition(position) });
        }
        self.report_growth(host);
        let log = &mut self.running(host).log;
        if log.repaired_after == Some(0) {
            log.wal.forget_damage()?;
            log.repaired_after = None;
        }
        Ok(())
    }

    /// The flush under way gets no further than a few steps, which may be all that it needs. The
    /// chunks that have come since may be in a flush that overlaps it, and gets there first.
    pub(super) fn interrupt_flush(&mut self, host: HostId, log: &mut Log) {
        let Some(count) = log.flushing else { return };
        let overlaps = self.rng.percent(50);
        let anywhere = self.rng.within(0..20);
        let steps = self.rng.pick(&[0, 1, 1, 1, 2, anywhere]);
        let for_overlap = if overlaps { self.rng.pick(&[0, 2]) } else { 0 };
        self[host].disk.halt_after(steps + for_overlap);
        let (first, second) = log.chunks.split_at(count);
        let Ok(mut first) = log.wal.begin(first) else { return };
        if overlaps && log.wal.may_begin() {
            let _nobody_hears =
                log.wal.begin(second).and_then(|mut second| second.write_and_sync());
        }
        let _nobody_hears = first.write_and_sync();
    }

    fn report_growth(&mut self, host: HostId) {
        let budget = self.shape.log_bytes;
        let step = budget.min(self.shape.usual_log_bytes) / 16;
        let process = self.running(host);
        let (grown, end) = (process.log.wal.bytes_written(), process.log.wal.end());
        let has_decayed = process.log.wal.take_read_failure();
        if has_decayed || process.log.told.is_none_or(|told| grown - told >= step) {
            let bytes = grown - process.log.told.replace(grown).unwrap_or(0);
            let bytes = if has_decayed { budget } else { bytes };
            process.workers().for_each(|worker| {
                self.post(host, worker, Input::LogGrew { bytes, end: WalPosition(end) })
            });
        }
    }

    fn report_space(&mut self, host: HostId, is_full: bool) {
        let process = self.running(host);
        if std::mem::replace(&mut process.log.is_full, is_full) != is_full {
            process.workers().for_each(|worker| self.post(host, worker, Input::DiskFull(is_full)));
        }
    }

    pub(super) fn halt(&mut self, host: HostId, error: &Error) {
        info!("{host} halts: {error}");
        self.kill(host);
    }

    pub(super) fn sync_time(&mut self, host: HostId) -> Duration {
        self.rng.micros(self[host].sync_micros.clone())
    }
}
