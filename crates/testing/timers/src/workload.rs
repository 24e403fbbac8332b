//! Draws the requests.
//!
//! Every put's value is the number of its batch, so an event names the batch that made it. An add's
//! delta is that number plus one. Each batch has a chosen ID that outlasts the run, so its outcome can
//! always be learned in the end. The exceptions are those of [`crate::short_ids`].

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use kore_model::{
    Add, Batch, Catalog, Expect, Key, Mutation, Name, PartitionId, Request, RequestId, Response,
    Scan, StreamPartition, Timestamp, Write,
};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::history::SentBatch;
use crate::short_ids::ShortId;
use crate::{CallId, History};

const KEEP: Duration = Duration::from_secs(7 * 24 * 3600);
const SHORT_KEEPS: [Duration; 2] = [Duration::from_millis(20), Duration::from_secs(3)];
/// Captures and retries pick among this many of the latest, so that they race with the TTLs.
const RECENT: usize = 12;
const PREFIXES: [&str; 4] = ["", "timer/", "order/", "order/1"];

/// The clients of one table and its change stream.
pub struct Workload {
    pub history: History,
    table: Name,
    stream: Name,
    catalog: Catalog,
    /// The wall clock at the driver's time zero.
    began: Timestamp,
    timers: VecDeque<Key>,
    /// Where the scan of each prefix has got to on each partition.
    cursors: BTreeMap<(PartitionId, Bytes), Bytes>,
}

impl Workload {
    pub fn new(table: Name, stream: Name, partitions: u32, began: Timestamp) -> Self {
        let (history, catalog) = (History::default(), Catalog::new(partitions));
        Self {
            history,
            table,
            stream,
            catalog,
            began,
            timers: VecDeque::new(),
            cursors: BTreeMap::new(),
        }
    }

    /// Draws a request, which the driver must send now.
    pub fn draw(&mut self, now: Duration, rng: &mut impl Rng) -> CallId {
        let sent = self.history.batches.len();
        let recent = (sent > 0).then(|| sent - rng.random_range(1..=sent.min(RECENT)));
        match (rng.random_range(0..23), recent) {
            (0..2, Some(number)) => self.ask(number, now, Request::Batch),
            (2, Some(number)) => self.ask(number, now, |it| Request::Inspect(id_of(it))),
            (3, Some(_)) => self.ask(sent - 1, now, |it| Request::Cancel(id_of(it))),
            (4..7, _) => {
                let partition = PartitionId(rng.random_range(0..self.catalog.partitions));
                let prefix = Bytes::from(*PREFIXES.choose(rng).expect("there are some"));
                let cursor = self.cursors.get(&(partition, prefix.clone())).cloned();
                let (cursor, limit) = (cursor.unwrap_or_default(), 1 << rng.random_range(0..7));
                let scan = Scan { partition, prefix, cursor, limit, ..self.scan() };
                self.history.begin(Request::Scan(scan.into()), None, now)
            }
            (20.., _) => self.send_short(now, rng),
            _ => {
                let batch = self.batch(sent, rng);
                self.send(batch, now)
            }
        }
    }

    fn send(&mut self, batch: Batch, now: Duration) -> CallId {
        let number = self.history.batches.len();
        let id =
            RequestId::chosen(format!("{}/{number}", self.table).into(), self.began + now, KEEP);
        self.history.batches.push(SentBatch { batch: batch.with_id(id), sent: now, outcome: None });
        self.ask(number, now, Request::Batch)
    }

    /// Sends a new batch with a short-lived ID, or a recent one again.
    fn send_short(&mut self, now: Duration, rng: &mut impl Rng) -> CallId {
        let ids = &mut self.history.short_ids;
        if ids.is_empty() || rng.random_ratio(1, 3) {
            let keep = *SHORT_KEEPS.choose(rng).expect("there are some");
            ids.push(ShortId::new(self.table.clone(), ids.len(), self.began + now, keep));
        }
        let among = ids.len().min(1 << rng.random_range(0..5));
        let number = ids.len() - rng.random_range(1..=among);
        let request = Request::Batch(ids[number].batch());
        self.history.begin_short(request, number, now)
    }

    /// Records an answer. It may return a call to be sent at once, which must follow what was just
    /// acknowledged, though a participant may not have applied it yet.
    pub fn answered(
        &mut self,
        call: CallId,
        response: Response,
        now: Duration,
        rng: &mut impl Rng,
    ) -> Option<CallId> {
        if let (Request::Scan(scan), Response::Scanned(page)) =
            (self.history.request(call), &response)
            && PREFIXES.iter().any(|prefix| scan.prefix == prefix)
        {
            let cursor = if page.is_done { Bytes::new() } else { page.cursor.clone() };
            self.cursors.insert((scan.partition, scan.prefix.clone()), cursor);
        }
        let number = self.history.answered(call, response, now)?;
        if let [_, Write { key, mutation: Mutation::Add(_) }] =
            &self.history.batches[number].batch.writes[..]
            && rng.random()
        {
            let add = Add::unbounded(self.history.batches.len() as i64 + 1);
            return Some(self.send(Batch::new().add(key.clone(), add), now));
        }
        let key = &self.history.batches[number].batch.writes.last()?.key;
        let partition = self.catalog.partition_of_row(key);
        let read = match rng.random_range(0..4) {
            0 => Request::Scan(Scan { partition, prefix: key.bytes.clone(), ..self.scan() }.into()),
            1 => self.end_offset(partition),
            2 => return Some(self.ask(number, now, |it| Request::Inspect(id_of(it)))),
            _ => return None,
        };
        Some(self.history.begin(read, None, now))
    }

    /// A cancellation of each batch that has no final outcome yet. The driver repeats this until
    /// there is none.
    pub fn settle(&mut self, now: Duration) -> Vec<CallId> {
        let open = 0..self.history.batches.len();
        let open: Vec<_> = open.filter(|&it| self.history.batches[it].outcome.is_none()).collect();
        let cancel = |it| self.ask(it, now, |it| Request::Cancel(id_of(it)));
        let mut calls: Vec<_> = open.into_iter().map(cancel).collect();
        for number in 0..self.history.short_ids.len() {
            let short_id = &self.history.short_ids[number];
            if !short_id.is_settled {
                calls.push(self.history.begin_short(Request::Cancel(short_id.id()), number, now));
            }
        }
        calls
    }

    /// A scan of the whole table.
    pub fn scan(&self) -> Scan {
        Scan::new(self.table.clone()).live()
    }

    fn end_offset(&self, partition: PartitionId) -> Request {
        Request::EndOffset { stream: self.stream.clone(), partition: StreamPartition(partition.0) }
    }

    fn ask(&mut self, number: usize, now: Duration, how: fn(Batch) -> Request) -> CallId {
        let request = how(self.history.batches[number].batch.clone());
        self.history.begin(request, Some(number), now)
    }

    /// The first write chooses the home, so the last is often on a participant.
    fn batch(&mut self, number: usize, rng: &mut impl Rng) -> Batch {
        let key = |name: String| Key::new(self.table.clone(), name);
        let (value, ttl) =
            (number.to_string(), Duration::from_millis(1 << rng.random_range(0..11)));
        let batch = match rng.random_ratio(2, 3) {
            true => Batch::new().put(key(format!("order/{number}")), value.clone()),
            false => Batch::new(),
        };
        let lease = key(format!("lease/{}", rng.random_range(0..3)));
        let timer = self.timers.make_contiguous().choose(rng).cloned();
        match (rng.random_range(0..13), timer) {
            (0..3, Some(timer)) => batch.expect(timer.clone(), Expect::Present).delete(timer),
            (3, Some(timer)) => batch.delete(timer),
            (4, _) => batch.put_with_ttl(lease, value, ttl),
            (5, _) => batch.expect(lease.clone(), Expect::Absent).put_with_ttl(lease, value, ttl),
            (6 | 7, _) => {
                batch.add(key(format!("count/{}", number % 2)), Add::unbounded(number as i64 + 1))
            }
            _ => {
                let mut timer = key(format!("timer/{number}"));
                if rng.random_ratio(1, 4) {
                    timer = timer.routed_by(format!("merchant/{}", number % 3));
                }
                self.timers.truncate(RECENT - 1);
                self.timers.push_front(timer.clone());
                batch.put_with_ttl(timer, value, ttl)
            }
        }
    }
}

fn id_of(batch: Batch) -> RequestId {
    batch.id.expect("every batch has one")
}
