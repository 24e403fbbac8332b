//! Makes calls through the drivers, and records them in the checker's format, on one clock.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::Write as _;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail};
use kore_check::record::{self, Advance, Answer, Log, Micros, Record, Request, Text};
use kore_model::Catalog;
use kore_sdk_tests::messages::{
    self, Batch, Condition, End, Failure, FailureKind, Found, Id, Key, Op, Polled, Receipt, Write,
};
use parking_lot::Mutex;

use crate::driver::{Driver, Reply};

/// A library's timeout of 5 seconds, and as long again for a busy machine.
const DUE_AFTER: Micros = 10_000_000;
const POLL_MS: u64 = 100;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    WarmUp,
    Faults,
    /// The writers stop, and the readers catch up.
    Stopping,
}

/// Whose pause is measured.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Writer,
    LoneWriter,
    Tail,
    Member,
}

/// An open tail or consumer of a driver.
pub struct Reader<'a> {
    pub driver: &'a Driver,
    pub name: String,
    pub stream: &'static str,
    pub group: Option<String>,
    /// Set if the delay of its deliveries counts as a pause.
    pub role: Option<Role>,
}

/// The history, and what the load's tasks share.
pub struct Recording {
    catalog: Catalog,
    origin: (Instant, Micros),
    last_label: AtomicU64,
    /// The end offsets of the payments, once the writers have stopped.
    pub ends: OnceLock<Vec<u64>>,
    state: Mutex<State>,
}

struct State {
    phase: Phase,
    records: Vec<Record>,
    written: BTreeSet<Key>,
    /// When each event was first acknowledged during the faults, by its value.
    acknowledged: HashMap<String, Micros>,
    pauses: BTreeMap<(String, Role), Micros>,
}

impl Recording {
    pub fn new(catalog: Catalog) -> Self {
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as Micros;
        let terms = record::Terms { clock_error: 0, tolerance: 5_000_000, id_window: 60_000_000 };
        let state = State {
            phase: Phase::WarmUp,
            records: vec![Record::Terms(terms)],
            written: BTreeSet::new(),
            acknowledged: HashMap::new(),
            pauses: BTreeMap::new(),
        };
        let origin = (Instant::now(), wall);
        Self { catalog, origin, last_label: 0.into(), ends: OnceLock::new(), state: state.into() }
    }

    pub fn now(&self) -> Micros {
        self.origin.1 + self.origin.0.elapsed().as_micros() as Micros
    }

    /// Returns text that no other call returns. The checker finds a value's writer by it.
    pub fn label(&self) -> String {
        format!("v{}", self.last_label.fetch_add(1, Ordering::Relaxed))
    }

    pub fn phase(&self) -> Phase {
        self.state.lock().phase
    }

    pub fn enter(&self, phase: Phase) {
        self.state.lock().phase = phase;
    }

    pub fn written(&self) -> Vec<Key> {
        self.state.lock().written.iter().cloned().collect()
    }

    pub fn fault(&self, from: Micros, what: String) {
        let fault = record::Fault { from, until: self.now(), what: what.into() };
        self.state.lock().records.push(Record::Fault(fault));
    }

    /// Records that a library made no progress from `since` until now.
    pub fn note_wait(&self, library: &str, role: Role, since: Micros) {
        let (waited, mut state) = (self.now().saturating_sub(since), self.state.lock());
        if state.phase > Phase::WarmUp {
            let longest = state.pauses.entry((library.into(), role)).or_default();
            *longest = waited.max(*longest);
        }
    }

    pub fn pause(&self, library: &str, role: Role) -> Duration {
        let pauses = &self.state.lock().pauses;
        Duration::from_micros(pauses.get(&(library.into(), role)).copied().unwrap_or_default())
    }

    pub fn save(&self, path: &Path) -> Result<Vec<Record>> {
        let records = std::mem::take(&mut self.state.lock().records);
        let mut file = std::io::BufWriter::new(std::fs::File::create(path)?);
        for record in &records {
            writeln!(file, "{}", serde_json::to_string(record)?)?;
        }
        file.flush()?;
        Ok(records)
    }

    pub fn call(&self, client: &str, sent: Micros, request: Request, answer: Answer) {
        let (client, answered, due) = (client.into(), self.now(), sent + DUE_AFTER);
        let call = record::Call { client, sent, answered, due, request, answer };
        self.state.lock().records.push(Record::Call(call));
    }

    pub async fn get(&self, driver: &Driver, key: &Key) -> Result<Reply<Option<messages::Row>>> {
        let sent = self.now();
        let reply = driver.ask(Op::Get { key: key.clone() }).await?.map(|it: Found| it.row);
        let answer = answer(&reply, |found| Answer::Row(found.as_ref().map(row)))?;
        self.call(&driver.name, sent, Request::Get(key_text(key)), answer);
        Ok(reply)
    }

    pub async fn end_offset(
        &self,
        driver: &Driver,
        stream: &str,
        partition: u32,
    ) -> Result<Reply<u64>> {
        let (sent, op) = (self.now(), Op::EndOffset { stream: stream.into(), partition });
        let reply = driver.ask(op).await?.map(|it: End| it.offset);
        let answer = answer(&reply, |&end| Answer::End(end))?;
        self.call(&driver.name, sent, Request::End(Log(stream.into(), partition)), answer);
        Ok(reply)
    }

    /// Commits the batch. `consumer` is the reader that adds its offsets, and what those should be.
    pub async fn commit(
        &self,
        driver: &Driver,
        batch: &Batch,
        consumer: Option<(&str, Vec<Advance>)>,
    ) -> Result<Reply<Receipt>> {
        let (reader, advances) = consumer.unzip();
        let request =
            record::Batch { advances: advances.unwrap_or_default(), ..self.transcribe(batch)? };
        let (sent, op) =
            (self.now(), Op::Commit { batch: batch.clone(), reader: reader.map(Into::into) });
        let reply = driver.ask(op).await?;
        let answer = answer(&reply, |it| Answer::Committed(receipt(it).into()))?;
        self.call(&driver.name, sent, Request::Batch(request.into()), answer);

        let (now, mut state) = (self.now(), self.state.lock());
        state.written.extend(batch.writes.iter().map(|write| change(write).0.clone()));
        if reply.is_ok() && state.phase == Phase::Faults {
            for value in batch.events.iter().filter_map(|event| event.value.clone()) {
                state.acknowledged.entry(value).or_insert(now);
            }
        }
        Ok(reply)
    }

    pub async fn poll(&self, reader: &Reader<'_>) -> Result<Vec<messages::Record>> {
        let op = Op::Poll { reader: reader.name.clone(), wait_ms: POLL_MS };
        let Polled { records } = reader.driver.ok(op).await?;
        let (received, mut state) = (self.now(), self.state.lock());
        for run in records.chunk_by(|a, b| a.partition == b.partition) {
            let delivered = |it: &messages::Record| {
                record::Delivered(it.offset, it.time_ms, event(&it.key, &it.value))
            };
            state.records.push(Record::Delivery(record::Delivery {
                reader: format!("{} {}", reader.driver.name, reader.name).into(),
                group: reader.group.as_deref().map(Into::into),
                received,
                log: Log(reader.stream.into(), run[0].partition),
                events: run.iter().map(delivered).collect(),
            }));
        }
        let acknowledged =
            records.iter().filter_map(|it| state.acknowledged.get(it.value.as_ref()?));
        let oldest = acknowledged.min().copied();
        drop(state);
        if let Some((role, since)) = reader.role.zip(oldest) {
            self.note_wait(&reader.driver.name, role, since);
        }
        Ok(records)
    }

    /// An event's partition is computed here, so the checker notices a receipt that has another.
    fn transcribe(&self, batch: &Batch) -> Result<record::Batch> {
        let mut events = Vec::new();
        for it in &batch.events {
            let append = kore_model::Append::from(it.clone());
            let partition = self.catalog.stream(&append.stream)?.partition_of(&append);
            events.push((Log(append.stream, partition.0), event(&it.key, &it.value)));
        }
        let (id, generated) = match &batch.id {
            None => (None, None),
            Some(Id::Chosen { chosen, .. }) => (Some(chosen.into()), None),
            Some(Id::Generated { generated }) => {
                let created = generated.parse::<kore_model::GeneratedId>()?.created();
                (Some(generated.into()), Some(created.0 * 1000))
            }
        };
        Ok(record::Batch {
            id,
            generated,
            conditions: batch.conditions.iter().map(condition).collect(),
            reads: batch.reads.iter().map(key_text).collect(),
            writes: batch.writes.iter().map(change).map(|(key, it)| (key_text(key), it)).collect(),
            events,
            ..record::Batch::default()
        })
    }
}

fn key_text(Key { table, key, routing_key }: &Key) -> Text {
    format!("{table}:{key}@{}", routing_key.as_deref().unwrap_or_default()).into()
}

fn event(key: &Option<String>, value: &Option<String>) -> record::Event {
    let [key, value] = [key, value].map(|text| text.as_deref().unwrap_or_default().into());
    record::Event { key, value }
}

fn row(row: &messages::Row) -> record::Row {
    record::Row { value: row.value.as_str().into(), version: row.version }
}

fn condition(condition: &Condition) -> record::Condition {
    match condition {
        Condition::Absent { key } => record::Condition::Absent(key_text(key)),
        Condition::Present { key } => record::Condition::Present(key_text(key)),
        Condition::Version { key, version } => record::Condition::Version(key_text(key), *version),
        Condition::Value { key, value } => record::Condition::Value(key_text(key), value.into()),
        Condition::NextOffset { stream, partition, offset } => {
            record::Condition::NextOffset(Log(stream.into(), *partition), *offset)
        }
    }
}

fn change(write: &Write) -> (&Key, record::Change) {
    match *write {
        Write::Put { ref key, ref value, ttl_ms } => {
            (key, record::Change::Put { value: value.into(), ttl: ttl_ms.map(|ms| ms * 1000) })
        }
        Write::Delete { ref key } => (key, record::Change::Delete),
        Write::Add { ref key, delta, floor, ceiling } => {
            (key, record::Change::Add { delta, floor, ceiling, escrow: false })
        }
    }
}

fn receipt(Receipt { reads, writes, events, .. }: &Receipt) -> record::Receipt {
    record::Receipt {
        reads: reads.iter().map(|found| found.as_ref().map(row)).collect(),
        writes: writes
            .iter()
            .map(|it| record::Written { version: it.version, sum: it.sum })
            .collect(),
        events: events.iter().map(|it| (it.partition, it.offset)).collect(),
    }
}

fn answer<T>(reply: &Reply<T>, success: impl FnOnce(&T) -> Answer) -> Result<Answer> {
    let failure = match reply {
        Ok(ok) => return Ok(success(ok)),
        Err(failure) => failure,
    };
    Ok(match (failure.kind, &*failure.reason) {
        (FailureKind::Aborted, _) => Answer::Aborted(
            abort_reason(failure).with_context(|| format!("{failure:?} lacks a detail"))?,
        ),
        (FailureKind::Unknown, "too_old") => Answer::TooOld,
        (FailureKind::Unknown, _) => Answer::Unknown,
        (FailureKind::NotAttempted, "id_reused") => Answer::IdReused,
        (FailureKind::NotAttempted, reason @ ("busy" | "contended" | "unavailable")) => {
            Answer::Refused(reason.into())
        }
        _ => bail!("a valid request failed: {failure:?}"),
    })
}

fn abort_reason(failure: &Failure) -> Option<record::AbortReason> {
    use record::AbortReason::{Absent, Fenced, NextOffset, Other, OutOfBounds, Present};
    let index = failure.index.map(|index| index as usize);
    Some(match (&*failure.reason, failure.found.as_deref()) {
        ("condition_failed", Some("absent")) => Absent { condition: index? },
        ("condition_failed", Some("present")) => {
            let value = failure.value.as_deref().map(Into::into);
            Present { condition: index?, version: failure.version?, value }
        }
        ("condition_failed", _) => NextOffset { condition: index?, offset: failure.offset? },
        ("out_of_bounds", _) => OutOfBounds { write: index?, current: failure.current? },
        ("fenced" | "offset_moved", _) => Fenced,
        (reason, _) => Other(reason.into()),
    })
}
