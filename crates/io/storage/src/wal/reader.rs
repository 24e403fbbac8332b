//! Reads back what has been flushed, on any thread. Every byte is verified before it is returned.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use std::vec;

use bytes::Bytes;

use super::block::{BLOCK_BYTES, BlockAddress, BlockTrailer, PAYLOAD_BYTES};
use super::layout::LocatedChunk;
use super::scan::FlushScanner;
use super::segment;
use super::segment_pool::SegmentPool;
use crate::{Error, File, Result};

/// With the pause growing by this much at each, the retries take about ten seconds.
const RETRY_PAUSE: Duration = Duration::from_millis(5);
const RETRIES: u32 = 64;

/// Reads parts of the log by position. It holds no file open between calls.
#[derive(Clone, Debug)]
pub struct WalReader(pub(super) Arc<SegmentPool>);

/// Iterates over the log's chunks and their positions, in order. It ends after its first error.
#[derive(Debug)]
pub struct WalReplay {
    scan: FlushScanner,
    end: BlockAddress,
    flush: vec::IntoIter<LocatedChunk>,
    /// How often a flush is read again, and how often the next one has failed.
    retries: u32,
    failures: u32,
}

impl WalReader {
    /// Reads each span, which is a position and a length within one flushed chunk.
    pub fn read(&self, spans: impl IntoIterator<Item = (u64, u32)>) -> Result<Vec<Bytes>> {
        let mut open: Option<(u32, Box<dyn File>)> = None;
        let read = |(position, len): (u64, u32)| {
            let (start, skip) = BlockAddress::of(position);
            let file = match open.take() {
                Some((number, file)) if number == start.segment => file,
                _ => self.0.disk.open(&segment::path(start.segment))?,
            };
            let bytes = read_span(&*file, start, skip, len as usize);
            open = Some((start.segment, file));
            bytes
        };
        self.report_failure(spans.into_iter().map(read).collect())
    }

    /// Reads the log as a restart would, and yields the size of each chunk. It ends after an error.
    /// If a trim overtakes it, it ends without one.
    pub fn scrub(&self) -> impl Iterator<Item = Result<usize>> {
        let mut scan = FlushScanner::new(self.0.disk.clone(), &self.0.manifest());
        scan.reads_ahead = false;
        let mut replay = WalReplay::new(scan, BlockAddress::of(self.0.end.load(SeqCst)).0);
        std::iter::from_fn(move || match replay.next()? {
            Err(_) if replay.scan.cursor.next.segment < self.0.manifest().segments.start => None,
            read => Some(self.report_failure(read).map(|(_, chunk)| chunk.len())),
        })
    }

    /// About how large the log is, without its spare segments.
    pub fn bytes(&self) -> u64 {
        let (end, _) = BlockAddress::of(self.0.end.load(SeqCst));
        let full = end.segment.saturating_sub(self.0.manifest().segments.start);
        u64::from(full) * self.0.segment_bytes + end.offset()
    }

    fn report_failure<T>(&self, read: Result<T>) -> Result<T> {
        read.inspect_err(|_| self.0.record_read_failure())
    }
}

fn read_span(file: &dyn File, start: BlockAddress, skip: usize, len: usize) -> Result<Bytes> {
    let blocks = (skip + len).div_ceil(PAYLOAD_BYTES);
    let mut bytes = file.read(start.offset(), blocks * BLOCK_BYTES)?;
    for index in 0..blocks {
        let (address, at) = (start.plus(index as u32), index * BLOCK_BYTES);
        BlockTrailer::verify(address, &bytes[at..]).ok_or_else(|| corrupt(address))?;
        bytes.copy_within(at..at + PAYLOAD_BYTES, index * PAYLOAD_BYTES);
    }
    Ok(Bytes::from(bytes).slice(skip..skip + len))
}

fn corrupt(address: BlockAddress) -> Error {
    Error::Corrupt { path: segment::path(address.segment), at: address.offset() }
}

impl WalReplay {
    pub(super) fn new(scan: FlushScanner, end: BlockAddress) -> Self {
        Self { scan, end, flush: Vec::new().into_iter(), retries: 0, failures: 0 }
    }

    /// Reads a flush that fails again and again, for some seconds. That suits a starting node: recovery
    /// has just verified the flush, so the device is likelier to be faltering than the log to be damaged.
    pub fn patiently(self) -> Self {
        Self { retries: RETRIES, ..self }
    }
}

impl Iterator for WalReplay {
    type Item = Result<(u64, Bytes)>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.flush.len() == 0 && self.scan.cursor.next < self.end {
            let start = self.scan.cursor.next;
            match self.scan.next_flush().and_then(|flush| flush.ok_or_else(|| corrupt(start))) {
                Ok(flush) => (self.flush, self.failures) = (flush.into_iter(), 0),
                Err(error) if error.is_damage() && self.failures < self.retries => {
                    self.failures += 1;
                    self.scan.forget_what_was_read();
                    std::thread::sleep(RETRY_PAUSE * self.failures);
                }
                Err(error) => {
                    self.end = start;
                    return Some(Err(error));
                }
            }
        }
        self.flush.next().map(Ok)
    }
}
