//! Writes histories: one call after another against a plain map, so each is right until a test
//! tampers with the map or with the record.

use std::collections::BTreeMap;

use kore_check::record::*;
use kore_check::{Anomaly, History, Report};

pub const SECOND: Micros = 1_000_000;
pub const TERMS: Terms = Terms { clock_error: 0, tolerance: SECOND, id_window: 60 * SECOND };

#[derive(Default)]
pub struct Story {
    pub now: Micros,
    pub table: BTreeMap<Text, Option<Row>>,
    pub logs: [Vec<Delivered>; 2],
    pub calls: Vec<Call>,
    pub others: Vec<Record>,
    pub version: u64,
}

pub fn log(partition: u32) -> Log {
    Log("s".into(), partition)
}

/// Reads a batch from words: `k=v` puts, `k=v~` with a TTL of ten seconds, `-k` deletes, `k+5`
/// adds, `k+5!` with a floor of 0, `k?` reads, `!k` expects absent, `k@3` expects a version,
/// `k==v` a value, `0#4` an end offset, `0:e` emits to a log, and `id/r` names the request.
pub fn batch(words: &str) -> Batch {
    let mut batch = Batch { partitions: vec![0], ..Batch::default() };
    for word in words.split_whitespace() {
        if let Some(id) = word.strip_prefix("id/") {
            batch.id = Some(id.into());
        } else if let Some(key) = word.strip_prefix('!') {
            batch.conditions.push(Condition::Absent(key.into()));
        } else if let Some(key) = word.strip_prefix('-') {
            batch.writes.push((key.into(), Change::Delete));
        } else if let Some(key) = word.strip_suffix('?') {
            batch.reads.push(key.into());
        } else if let Some((key, version)) = word.split_once('@') {
            batch.conditions.push(Condition::Version(key.into(), version.parse().unwrap()));
        } else if let Some((partition, end)) = word.split_once('#') {
            let log = log(partition.parse().unwrap());
            batch.conditions.push(Condition::NextOffset(log, end.parse().unwrap()));
        } else if let Some((key, value)) = word.split_once("==") {
            batch.conditions.push(Condition::Value(key.into(), value.into()));
        } else if let Some((key, value)) = word.split_once('=') {
            let ttl = value.ends_with('~').then_some(10 * SECOND);
            let value = value.trim_end_matches('~').into();
            batch.writes.push((key.into(), Change::Put { value, ttl }));
        } else if let Some((key, delta)) = word.split_once('+') {
            let floor = delta.ends_with('!').then_some(0);
            let delta = delta.trim_end_matches('!').parse().unwrap();
            batch.writes.push((key.into(), Change::Add { delta, floor, ceiling: None }));
        } else {
            let (partition, value) = word.split_once(':').expect("a word of the batch language");
            let event = Event { key: "k".into(), value: value.into() };
            batch.events.push((log(partition.parse().unwrap()), event));
        }
    }
    batch
}

impl Story {
    pub fn new() -> Self {
        let mut story = Self { now: 100 * SECOND, ..Self::default() };
        story.run("prologue=p 0:prologue");
        story
    }

    pub fn record(&mut self, request: Request, answer: Answer) -> &mut Call {
        self.now += 100;
        let (sent, answered, due) = (self.now - 90, self.now - 10, self.now + 5 * SECOND);
        self.calls.push(Call { client: "c".into(), sent, answered, due, request, answer });
        self.calls.last_mut().unwrap()
    }

    /// Records the batch with the answer given, and leaves the map as it is.
    pub fn answer(&mut self, words: &str, answer: Answer) -> &mut Call {
        self.record(Request::Batch(batch(words).into()), answer)
    }

    pub fn run(&mut self, words: &str) -> &mut Call {
        let verdict = match self.objection(&batch(words)) {
            Some(rejection) => Answer::Rejected(rejection),
            None => self.apply(words),
        };
        self.answer(words, verdict)
    }

    /// Commits the batch whatever its conditions say.
    pub fn force(&mut self, words: &str) -> &mut Call {
        let verdict = self.apply(words);
        self.answer(words, verdict)
    }

    pub fn get(&mut self, key: &str) -> &mut Call {
        self.record(Request::Get(key.into()), Answer::Row(self.row(key)))
    }

    pub fn get_stale(&mut self, key: &str, row: Option<Row>) -> &mut Call {
        self.record(Request::Get(key.into()), Answer::Row(row))
    }

    pub fn end(&mut self, partition: u32) -> &mut Call {
        let end = self.logs[partition as usize].len() as u64;
        self.record(Request::End(log(partition)), Answer::End(end))
    }

    pub fn deliver(&mut self, reader: &str, partition: u32) -> &mut Vec<Delivered> {
        let events = self.logs[partition as usize].clone();
        let (reader, received, log) = (reader.into(), self.now, log(partition));
        self.others.push(Record::Delivery(Delivery { reader, received, log, events }));
        let Some(Record::Delivery(delivery)) = self.others.last_mut() else { unreachable!() };
        &mut delivery.events
    }

    pub fn row(&self, key: &str) -> Option<Row> {
        self.table.get(key).cloned().flatten()
    }

    pub fn set(&mut self, key: &str, row: Option<Row>) {
        self.table.insert(key.into(), row);
    }

    fn sum(&self, key: &str) -> i64 {
        self.row(key).map_or(0, |row| row.value.parse().unwrap())
    }

    fn objection(&self, batch: &Batch) -> Option<Rejection> {
        let failed = batch.conditions.iter().enumerate().find_map(|(condition, expected)| {
            let (key, holds) = match expected {
                Condition::Absent(key) => (key, self.row(key).is_none()),
                Condition::Present(key) => (key, self.row(key).is_some()),
                Condition::Version(key, v) => (key, self.row(key).is_some_and(|r| r.version == *v)),
                Condition::Value(key, v) => (key, self.row(key).is_some_and(|r| r.value == *v)),
                Condition::NextOffset(log, end) => {
                    let offset = self.logs[log.1 as usize].len() as u64;
                    return (offset != *end).then_some(Rejection::NextOffset { condition, offset });
                }
            };
            (!holds).then(|| match self.row(key) {
                Some(Row { value, version }) => {
                    Rejection::Present { condition, version, value: Some(value) }
                }
                None => Rejection::Absent { condition },
            })
        });
        failed.or_else(|| {
            batch.writes.iter().enumerate().find_map(|(write, (key, change))| match *change {
                Change::Add { delta, floor: Some(floor), .. } if self.sum(key) + delta < floor => {
                    Some(Rejection::OutOfBounds { write, current: self.sum(key) })
                }
                _ => None,
            })
        })
    }

    /// Changes the map, and records nothing.
    pub fn apply(&mut self, words: &str) -> Answer {
        let batch = batch(words);
        let reads = batch.reads.iter().map(|key| self.row(key)).collect();
        let mut receipt = Receipt { reads, ..Receipt::default() };
        self.version += 1;
        let version = self.version;
        for (key, change) in batch.writes {
            let versioned = Written { version: Some(version), sum: None };
            let (value, written) = match change {
                Change::Put { value, .. } => (Some(value), versioned),
                Change::Delete => (None, versioned),
                Change::Add { delta, floor, .. } => {
                    let sum = self.sum(&key) + delta;
                    let bounded = floor.map(|_| Written { sum: Some(sum), ..versioned });
                    (Some(sum.to_string().into()), bounded.unwrap_or_default())
                }
            };
            self.set(&key, value.map(|value| Row { value, version }));
            receipt.writes.push(written);
        }
        for (Log(_, partition), event) in batch.events {
            let log = &mut self.logs[partition as usize];
            receipt.events.push((partition, log.len() as u64));
            log.push(Delivered(log.len() as u64, self.now, event));
        }
        Answer::Committed(receipt.into())
    }

    /// Ends as every run does: a replay, a read of every key, and another replay.
    pub fn conclude(&mut self) {
        self.now += 100 * SECOND;
        let batches = self.calls.iter().filter_map(|call| match &call.request {
            Request::Batch(batch) => Some(batch.writes.iter().map(|(key, _)| key.clone())),
            _ => None,
        });
        for key in batches.flatten() {
            self.table.entry(key).or_default();
        }
        self.replay("first");
        for key in self.table.clone().into_keys() {
            self.get(&key);
        }
        self.replay("second");
    }

    fn replay(&mut self, reader: &str) {
        for partition in 0..2 {
            self.end(partition);
            self.deliver(reader, partition);
        }
    }

    pub fn records(self, terms: Terms) -> Vec<Record> {
        let calls = self.calls.into_iter().map(Record::Call);
        [Record::Terms(terms)].into_iter().chain(calls).chain(self.others).collect()
    }

    pub fn report(self) -> Report {
        kore_check::check(&History::merge(vec![self.records(TERMS)]).unwrap()).unwrap()
    }

    #[track_caller]
    pub fn shows(mut self, anomaly: Anomaly) {
        self.conclude();
        let report = self.report();
        assert!(report.violations.contains_key(&anomaly), "no {anomaly:?} in\n{report}");
    }

    #[track_caller]
    pub fn passes(mut self) {
        self.conclude();
        let report = self.report();
        assert!(report.is_clean(), "{report}");
    }
}
