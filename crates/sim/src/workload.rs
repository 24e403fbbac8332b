//! What the clients ask for: few keys and many kinds of batch, so that everything collides.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use kore_control::Amendment;
use kore_model::{
    Add, Append, Batch, Catalog, Change, Condition, Event, Expect, Found, Header, Key, MintedId,
    Name, Offset, PartitionId, Rejection, Request, RequestId, Response, Retention, Row,
    StreamPartition, Version, Written,
};

use crate::chance::Chance;
use crate::oracle::OperationId;
use crate::{Time, wall_clock};

pub const TABLE: &str = "state";
/// It spans every partition.
pub const STREAM: &str = "payments";
/// It spans about half of them.
pub const NARROW_STREAM: &str = "ledger";

/// An ID that is kept this long outlasts any run, so its verdict can always be asked for again.
pub const FOR_EVER: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Copy, Debug)]
enum Kind {
    OrderUpdate,
    Transfer,
    Audit,
    FanOut,
    AppendAtOffset,
    Count,
    CountNearOverflow,
    Lease,
    Anything,
    Scratch,
    Get,
    EndOffset,
}

const KINDS: [Kind; 12] = {
    use Kind::*;
    [
        OrderUpdate,
        Transfer,
        Audit,
        FanOut,
        AppendAtOffset,
        Count,
        CountNearOverflow,
        Lease,
        Anything,
        Scratch,
        Get,
        EndOffset,
    ]
};

pub struct Workload {
    chance: Chance,
    mix: Vec<Kind>,
    keys_of_a_kind: u32,
    id_window: Duration,
    /// The latest that any client has learned, which is often stale by the time it is used.
    versions: BTreeMap<Key, Version>,
    values: BTreeMap<Key, Bytes>,
    next_offsets: BTreeMap<(Name, StreamPartition), Offset>,
    recent_ids: Vec<RequestId>,
    /// Tables and streams come and go in pairs. Each step creates or drops one.
    scratch_steps: u32,
}

/// A batch in the making, with all that its parts are drawn from.
struct Draft<'a> {
    workload: &'a mut Workload,
    catalog: &'a Catalog,
    id: OperationId,
    batch: Batch,
}

impl Workload {
    pub fn new(mut chance: Chance, id_window: Duration) -> Self {
        let mut mix = chance.mix(&KINDS);
        mix.push(Kind::OrderUpdate);
        Self {
            mix,
            keys_of_a_kind: chance.pick(&[1, 2, 3, 5, 12]),
            chance,
            id_window,
            versions: BTreeMap::new(),
            values: BTreeMap::new(),
            next_offsets: BTreeMap::new(),
            recent_ids: Vec::new(),
            scratch_steps: 0,
        }
    }

    /// The names that every run needs before its first request.
    pub fn names(partitions: u32) -> [Amendment; 3] {
        [
            Amendment::CreateTable { name: TABLE.into() },
            create_stream(STREAM.into(), None),
            create_stream(NARROW_STREAM.into(), Some(partitions.div_ceil(2))),
        ]
    }

    pub fn amendment(&mut self) -> Amendment {
        let (name, step) = (self.scratch_name(), self.scratch_steps % 4);
        self.scratch_steps += 1;
        match step {
            0 => Amendment::CreateTable { name },
            1 => create_stream(name, None),
            2 => Amendment::DropTable { name },
            _ => Amendment::DropStream { name },
        }
    }

    pub fn request(&mut self, id: OperationId, catalog: &Catalog, now: Time) -> Request {
        let kind = self.chance.pick(&self.mix);
        let mut draft = Draft { workload: self, catalog, id, batch: Batch::new() };
        match kind {
            Kind::Get => return Request::Get(draft.any_key()),
            Kind::EndOffset => {
                let (stream, partition) = draft.lane();
                return Request::EndOffset { stream, partition };
            }
            Kind::OrderUpdate => draft.order_update(),
            Kind::Transfer => draft.transfer(),
            Kind::Audit => draft.audit(),
            Kind::FanOut => draft.fan_out(),
            Kind::AppendAtOffset => draft.append_at_offset(),
            Kind::Count => draft.count(),
            Kind::CountNearOverflow => draft.count_near_overflow(),
            Kind::Lease => draft.lease(),
            Kind::Anything => draft.anything(),
            Kind::Scratch => draft.scratch(),
        }
        Request::Batch(draft.finish(now))
    }

    pub fn learn(&mut self, request: &Request, answer: &Response) {
        match (request, answer) {
            (Request::Get(key), Response::Row(row)) => self.learn_row(key, row.as_ref()),
            (Request::Batch(batch), Response::Verdict(Ok(receipt))) => {
                for (key, row) in batch.reads.iter().zip(&receipt.reads) {
                    self.learn_row(key, row.as_ref());
                }
                for (write, written) in batch.writes.iter().zip(&receipt.writes) {
                    match (&write.change, written) {
                        (Change::Put { value, .. }, &Written::Version(version)) => {
                            let row = Row { value: value.clone(), version, expires: None };
                            self.learn_row(&write.key, Some(&row));
                        }
                        _ => self.learn_row(&write.key, None),
                    }
                }
                for (append, placed) in batch.events.iter().zip(&receipt.events) {
                    let next = Offset(placed.offset.0 + 1);
                    self.next_offsets.insert((append.stream.clone(), placed.partition), next);
                }
            }
            (
                Request::Batch(batch),
                Response::Verdict(Err(Rejection::ConditionFailed { condition, found })),
            ) => match (&batch.conditions[*condition as usize], found) {
                (Condition::Key { key, .. }, Found::Present { version, .. }) => {
                    self.versions.insert(key.clone(), *version);
                }
                (Condition::NextOffset { stream, partition, .. }, Found::NextOffset(next)) => {
                    self.next_offsets.insert((stream.clone(), *partition), *next);
                }
                (Condition::Key { key, .. }, _) => self.learn_row(key, None),
                (Condition::NextOffset { .. }, _) => {}
            },
            _ => {}
        }
    }

    fn learn_row(&mut self, key: &Key, row: Option<&Row>) {
        if let Some(row) = row {
            self.versions.insert(key.clone(), row.version);
            self.values.insert(key.clone(), row.value.clone());
        } else {
            self.versions.remove(key);
            self.values.remove(key);
        }
    }

    fn scratch_name(&self) -> Name {
        let kind = ["table", "stream"][self.scratch_steps as usize % 2];
        format!("{kind}-{}", self.scratch_steps / 4).into()
    }
}

fn create_stream(name: Name, partitions: Option<u32>) -> Amendment {
    Amendment::CreateStream { name, partitions, retention: Retention::default() }
}

/// The kinds of batch.
impl Draft<'_> {
    /// Tollgate's main job: claim an idempotency key, move an order on, and tell the merchant.
    fn order_update(&mut self) {
        if self.chance().percent(50) {
            let claim = self.key_among("claim", 16);
            self.expect(claim.clone(), Expect::Absent);
            self.put_for_a_while(claim);
        }
        let order = self.key("order");
        self.expect_as_last_seen(order.clone());
        self.put(order);
        let merchant = self.key("merchant").bytes;
        self.append(STREAM.into(), None, Some(merchant));
    }

    fn transfer(&mut self) {
        let amount = self.chance().within(1..100);
        let (from, to) = (self.key("account"), self.key("account"));
        let floor = Some(-150);
        self.write(from, Change::Add(Add { delta: -amount, floor, ceiling: None }));
        let ceiling = self.chance().pick(&[None, Some(300)]);
        self.write(to, Change::Add(Add { delta: amount, floor: None, ceiling }));
    }

    fn audit(&mut self) {
        let kind = self.chance().pick(&["account", "order", "count"]);
        let keys =
            (0..self.workload.keys_of_a_kind).map(|n| Key::new(TABLE, format!("{kind}/{n}")));
        self.batch.reads.extend(keys);
    }

    fn fan_out(&mut self) {
        for _ in 0..self.chance().within(0..3) {
            let order = self.key("order");
            self.put_or_delete(order);
        }
        for _ in 0..self.chance().within(1..5) {
            let (stream, partition) = self.lane();
            self.append(stream, Some(partition), None);
        }
    }

    fn append_at_offset(&mut self) {
        if self.chance().percent(40) {
            self.fan_out();
        }
        let lane = self.lane();
        let offset = self.workload.next_offsets.get(&lane).copied().unwrap_or_default();
        let (stream, partition) = lane.clone();
        self.batch.conditions.push(Condition::NextOffset { stream, partition, offset });
        self.append(lane.0, Some(lane.1), None);
    }

    fn count(&mut self) {
        for _ in 0..self.chance().within(1..3) {
            let (key, delta) = (self.key("count"), self.chance().within(-999_999..=999_999));
            self.write(key, Change::Add(Add::unbounded(delta)));
        }
    }

    fn count_near_overflow(&mut self) {
        let key = self.key_among("huge", 1);
        let delta = self.chance().within(-300..1000);
        let change = match self.chance().within(0..20) {
            0..4 => Change::Put { value: (i64::MAX - 1000).to_string().into(), ttl: None },
            4 => Change::Put { value: self.id.label(0), ttl: None },
            5..7 => Change::Add(Add { delta, floor: Some(0), ceiling: None }),
            _ => Change::Add(Add::unbounded(delta)),
        };
        if self.chance().percent(70) {
            self.count();
        }
        self.write(key, change);
    }

    fn lease(&mut self) {
        let lease = self.key("lease");
        if self.chance().percent(70) {
            self.expect_as_last_seen(lease.clone());
        }
        self.put_for_a_while(lease);
    }

    /// Conditions and reads on keys that the batch does not write are what show write skew.
    fn anything(&mut self) {
        for _ in 0..self.chance().within(1..6) {
            let (order, any) = (self.key("order"), self.any_key());
            match self.chance().within(0..8) {
                0 => self.expect_as_last_seen(order),
                1 => self.expect(any, Expect::Present),
                2 | 3 => self.batch.reads.push(any),
                4 | 5 => self.put_or_delete(order),
                6 => self.count(),
                _ => self.append(STREAM.into(), None, Some(any.bytes)),
            }
        }
    }

    /// Writes to a table and a stream that may be dropped at any moment, and to one that stays.
    fn scratch(&mut self) {
        let is_scratch = |name: &&Name| name.contains('-');
        if let Some(table) = self.catalog.tables.keys().rfind(is_scratch).cloned() {
            let key = Key { table, ..self.key("row") };
            self.put(key);
        }
        if let Some(stream) = self.catalog.streams.keys().rfind(is_scratch).cloned() {
            self.append(stream, None, None);
        }
        let order = self.key("order");
        self.put(order);
    }
}

/// The parts of a batch.
impl Draft<'_> {
    fn finish(mut self, now: Time) -> Batch {
        let partitions = self.catalog.partitions;
        if self.chance().percent(15) {
            self.batch.home = Some(PartitionId(self.chance().within(0..partitions)));
        }
        if self.batch.is_read_only() && self.chance().percent(90) {
            return self.batch;
        }
        let id = self.request_id(now);
        if self.batch.events.is_empty() && self.needs_a_trace(&id, now) {
            let home = self.catalog.home(&self.batch).expect("the batch has a part");
            self.append(STREAM.into(), Some(StreamPartition(home.0)), None);
        }
        let recent = &mut self.workload.recent_ids;
        recent.truncate(7);
        recent.insert(0, id.clone());
        self.batch.with_id(id)
    }

    /// Whether the oracle needs an event to tell if the batch committed, or when: asking again may
    /// not tell, or the answer would have no version. An event also makes a reused ID's body differ.
    fn needs_a_trace(&self, id: &RequestId, now: Time) -> bool {
        let soon = wall_clock(now + FOR_EVER / 2);
        let writes = &self.batch.writes;
        let is_unbounded =
            |change: &Change| matches!(change, Change::Add(add) if !add.is_bounded());
        self.workload.recent_ids.contains(id)
            || matches!(id, RequestId::Minted(id) if id.created() + self.workload.id_window < soon)
            || (!writes.is_empty() && writes.iter().all(|write| is_unbounded(&write.change)))
            || writes.iter().any(|write| write.key.table != TABLE)
    }

    fn request_id(&mut self, now: Time) -> RequestId {
        let home = self.catalog.home(&self.batch).expect("the batch has a part");
        let Workload { chance, recent_ids, id_window, .. } = self.workload;
        let anywhere = PartitionId(chance.within(0..self.catalog.partitions));
        let (created, partition) = match chance.within(0..100) {
            0..3 if !recent_ids.is_empty() => return chance.pick(recent_ids),
            0..25 => return RequestId::Chosen { name: self.id.label(0), keep: FOR_EVER },
            25..28 => {
                let age = *id_window + chance.millis(1..20_000) - Duration::from_millis(500);
                (kore_model::Timestamp(wall_clock(now).0 - age.as_millis() as u64), home)
            }
            28..40 => (wall_clock(now), anywhere),
            _ => (wall_clock(now), home),
        };
        RequestId::Minted(MintedId::new(created, partition, chance.bits()))
    }

    fn chance(&mut self) -> &mut Chance {
        &mut self.workload.chance
    }

    fn key(&mut self, kind: &str) -> Key {
        self.key_among(kind, self.workload.keys_of_a_kind)
    }

    fn key_among(&mut self, kind: &str, count: u32) -> Key {
        Key::new(TABLE, format!("{kind}/{}", self.chance().within(0..count)))
    }

    fn any_key(&mut self) -> Key {
        let kind =
            self.chance().pick(&["order", "order", "claim", "lease", "account", "count", "huge"]);
        self.key(kind)
    }

    fn lane(&mut self) -> (Name, StreamPartition) {
        let stream = Name::from(self.chance().pick(&[STREAM, NARROW_STREAM]));
        let partitions = self.catalog.streams[&stream].partitions;
        (stream, StreamPartition(self.chance().within(0..partitions)))
    }

    fn expect(&mut self, key: Key, expect: Expect) {
        self.batch.conditions.push(Condition::Key { key, expect });
    }

    fn expect_as_last_seen(&mut self, key: Key) {
        let Workload { chance, versions, values, .. } = self.workload;
        let by_value = values.get(&key).filter(|_| chance.percent(15)).cloned().map(Expect::Value);
        let by_version = versions.get(&key).copied().map(Expect::Version);
        self.expect(key, by_value.or(by_version).unwrap_or(Expect::Absent));
    }

    fn write(&mut self, key: Key, change: Change) {
        if self.batch.writes.iter().all(|write| write.key != key) {
            self.batch.writes.push(kore_model::Write { key, change });
        }
    }

    fn put(&mut self, key: Key) {
        self.write(key, Change::Put { value: self.id.label(self.batch.writes.len()), ttl: None });
    }

    fn put_for_a_while(&mut self, key: Key) {
        let ttl = Some(Duration::from_millis(self.chance().pick(&[1, 50, 300, 1500, 4000])));
        self.write(key, Change::Put { value: self.id.label(self.batch.writes.len()), ttl });
    }

    fn put_or_delete(&mut self, key: Key) {
        if self.chance().percent(20) { self.write(key, Change::Delete) } else { self.put(key) }
    }

    fn append(&mut self, stream: Name, partition: Option<StreamPartition>, key: Option<Bytes>) {
        let mut event =
            Event { key, value: Some(self.id.label(self.batch.events.len())), headers: Vec::new() };
        if self.chance().percent(5) {
            let padding = vec![b'.'; self.chance().within(0..3000)];
            event.headers.push(Header { name: "padding".into(), value: Some(padding.into()) });
        }
        self.batch.events.push(Append { stream, partition, event });
    }
}
