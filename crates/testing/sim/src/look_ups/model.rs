//! Batches that change a few orders, and a checker for pages of them. It shares no code with the indexes.
//!
//! A key is written again only once its last batch has a known outcome, so each has one history. The
//! checker finds the least set of batches that a page must include: those that it shows, those that
//! were acknowledged before it began or before an included one was sent, and the next write of each
//! row that it would otherwise have shown. The page must then be exactly what that set gives.

use std::ops::Range;

use kore_model::query::{Comparison, Predicate};
use kore_model::{Batch, Expect, IndexDefinition, Key, Name, Scan, ScannedRow};

use crate::Time;
use crate::oracle::{Judgement, Violation, require};
use crate::rng::SimRng;

pub const TABLE: Name = Name::new_static("indexed");
pub const BY_MERCHANT: Name = Name::new_static("by-merchant");
/// It is dropped and made again, now for the paid orders and now for the others.
pub const BY_STATUS: Name = Name::new_static("by-status");
const ROUTING_KEY: &str = "branch";
const MERCHANTS: u8 = 4;
const TIMES: u8 = 30;
/// About how many keys are in use at once.
const IDLE_KEYS: usize = 40;

#[derive(Clone, Copy, Debug)]
struct Order {
    merchant: u8,
    time: u8,
    is_paid: bool,
}

#[derive(Clone, Default)]
pub struct Orders {
    batches: Vec<SentBatch>,
    /// Each key's writes, in order.
    histories: Vec<Vec<OrderWrite>>,
    /// The keys that no batch is writing.
    idle: Vec<usize>,
}

#[derive(Clone)]
struct SentBatch {
    keys: Vec<usize>,
    sent: Time,
    /// When its sender, or a reader, learned that it had committed.
    acknowledged: Option<Time>,
}

#[derive(Clone)]
struct OrderWrite {
    /// An expiry counts as a batch of its own.
    batch: usize,
    /// It is `None` for a delete, and for a value that no index can read.
    order: Option<Order>,
    value: String,
    does_expire: bool,
}

/// Where a row is in an index: its fields, and its key's number.
pub type Place = (u8, u8, usize);

/// What a look-up asks for.
#[derive(Clone, Debug)]
pub struct Question {
    /// The status that [`BY_STATUS`] has. With none, it asks [`BY_MERCHANT`].
    pub index_of_paid: Option<bool>,
    merchant: Option<u8>,
    times: Range<u8>,
    is_routed: bool,
    is_reversed: bool,
    pub limit: u32,
}

pub fn by_merchant() -> IndexDefinition {
    IndexDefinition::on(["/merchant", "/time"])
}

pub fn by_status(is_paid: bool) -> IndexDefinition {
    IndexDefinition::on(["/time"]).matching(Predicate::new("/paid", Comparison::Equal, is_paid))
}

fn is_routed(key: usize) -> bool {
    key.is_multiple_of(3)
}

fn key(number: usize) -> Key {
    let key = Key::new(TABLE, format!("{number:06}"));
    if is_routed(number) { key.routed_by(ROUTING_KEY) } else { key }
}

impl Question {
    pub fn all(index_of_paid: Option<bool>, limit: u32) -> Self {
        let (merchant, is_routed, is_reversed) = Default::default();
        Self { index_of_paid, merchant, times: 0..TIMES, is_routed, is_reversed, limit }
    }

    pub fn draw(index_of_paid: Option<bool>, rng: &mut SimRng) -> Self {
        let first = rng.within(0..TIMES);
        Self {
            merchant: rng.percent(60).then(|| rng.within(0..MERCHANTS)),
            times: if rng.percent(60) { 0..TIMES } else { first..rng.within(first..=TIMES) },
            is_routed: rng.percent(15),
            is_reversed: rng.percent(50),
            ..Self::all(index_of_paid, rng.pick(&[3, 10, 1000]))
        }
    }

    pub fn scan(&self) -> Scan {
        let index = if self.index_of_paid.is_some() { BY_STATUS } else { BY_MERCHANT };
        let mut scan = Scan::new(TABLE)
            .using_index(index)
            .matching(Predicate::new("/time", Comparison::GreaterOrEqual, self.times.start))
            .matching(Predicate::new("/time", Comparison::Less, self.times.end));
        scan.query
            .filter
            .extend(self.merchant.map(|it| Predicate::new("/merchant", Comparison::Equal, it)));
        let routing_key = self.is_routed.then(|| ROUTING_KEY.into());
        Scan { routing_key, is_reversed: self.is_reversed, limit: self.limit, ..scan }
    }

    fn place(&self, key: usize, order: Option<Order>) -> Option<Place> {
        let Order { merchant, time, is_paid } = order?;
        let is_wanted = self.index_of_paid.is_none_or(|it| it == is_paid)
            && self.merchant.is_none_or(|it| it == merchant)
            && self.times.contains(&time)
            && (is_routed(key) || !self.is_routed);
        let merchant = if self.index_of_paid.is_some() { 0 } else { merchant };
        is_wanted.then_some((merchant, time, key))
    }

    fn precedes(&self, a: Place, b: Place) -> bool {
        if self.is_reversed { a > b } else { a < b }
    }
}

impl Orders {
    /// Makes a batch, which must be sent no earlier than `now` and applied at most once. One that has no
    /// number must abort.
    pub fn draw(&mut self, now: Time, rng: &mut SimRng) -> (Option<usize>, Batch) {
        let mut batch = Batch::new();
        if rng.percent(5) {
            let value = r#"{"merchant":0,"time":0,"paid":false,"batch":"aborted"}"#;
            let batch = batch.put(key(rng.within(0..=self.histories.len())), value);
            return (None, batch.expect(Key::new(TABLE, "absent"), Expect::Present));
        }
        let (number, merchant) = (self.begin_batch(now), rng.within(0..MERCHANTS));
        for _ in 0..rng.within(1..=4) {
            let at = rng.within(0..IDLE_KEYS.max(self.idle.len()));
            let chosen =
                if at < self.idle.len() { self.idle.swap_remove(at) } else { self.new_key() };
            let drawn = Order { merchant, time: rng.within(0..TIMES), is_paid: rng.percent(50) };
            let old = self.histories[chosen].last().and_then(|it| it.order);
            let order @ Order { merchant, time, is_paid } =
                old.filter(|_| rng.percent(30)).unwrap_or(drawn);
            // Values of other sizes move their rows to other slots.
            let more = format!(
                r#""batch":{number},"note":"{}""#,
                "x".repeat(rng.pick(&[0, 9, 40, 40, 1100]))
            );
            let (order, value) = match rng.within(0..20) {
                0..4 => (None, String::new()),
                4 => (None, format!(r#"{{"merchant":{merchant},"paid":{is_paid},{more}}}"#)),
                5 => (None, format!("not JSON {number}")),
                _ => (
                    Some(order),
                    format!(r#"{{"merchant":{merchant},"time":{time},"paid":{is_paid},{more}}}"#),
                ),
            };
            let does_expire = order.is_some() && rng.percent(8);
            batch = match value.clone() {
                value if value.is_empty() => batch.delete(key(chosen)),
                value if does_expire => batch.put_with_ttl(key(chosen), value, rng.millis(1..2000)),
                value => batch.put(key(chosen), value),
            };
            self.add_write(chosen, OrderWrite { batch: number, order, value, does_expire });
            if does_expire {
                let (batch, value) = (self.begin_batch(now), String::new());
                self.add_write(chosen, OrderWrite { batch, order: None, value, does_expire });
            }
        }
        (Some(number), batch)
    }

    /// The batch's sender has heard that it committed.
    pub fn acknowledge(&mut self, number: usize, now: Time) {
        self.batches[number].acknowledged.get_or_insert(now);
        let is_lasting = |&&key: &&usize| self.histories[key].iter().all(|it| !it.does_expire);
        self.idle.extend(self.batches[number].keys.iter().filter(is_lasting));
    }

    /// Checks the rows of a page that was asked for and answered at these times, and that goes on `after`
    /// a place. Returns the place of its last row.
    pub fn check(
        &mut self,
        (question, after): (&Question, Option<Place>),
        (rows, is_done): (&[ScannedRow], bool),
        Range { start: began, end: now }: Range<Time>,
    ) -> Judgement<Option<Place>> {
        let (mut shown, mut last) = (vec![None; self.histories.len()], after);
        for row in rows {
            let found = self.write_of(row);
            let (key, nth) =
                found.ok_or_else(|| Violation(format!("no batch committed {row:?}")))?;
            let place = question.place(key, self.histories[key][nth].order);
            let is_next =
                place.is_some_and(|it| last.is_none_or(|last| question.precedes(last, it)));
            require!(is_next, "{row:?} cannot follow {last:?} in {question:?}");
            require!(shown[key].replace(nth).is_none(), "a page has key {key} twice");
            last = place;
        }
        let is_covered = |place| {
            after.is_none_or(|it| question.precedes(it, place))
                && (is_done || last.is_some_and(|it| !question.precedes(it, place)))
        };
        let (mut included, mut instant) = (vec![false; self.batches.len()], began);
        loop {
            let before = included.clone();
            for (is_included, batch) in included.iter_mut().zip(&self.batches) {
                *is_included |= batch.acknowledged.is_some_and(|it| it < instant);
            }
            for (key, history) in self.histories.iter().enumerate() {
                let mut count =
                    history.iter().rposition(|it| included[it.batch]).map_or(0, |it| it + 1);
                let is_due = |count: usize| {
                    count > 0
                        && question.place(key, history[count - 1].order).is_some_and(is_covered)
                };
                match shown[key] {
                    Some(nth) => {
                        require!(
                            count <= nth + 1,
                            "a page of {question:?} at {began:?} has key {key} from before batch {}, which it must include",
                            history[count - 1].batch
                        );
                        count = nth + 1;
                    }
                    None if is_due(count) => {
                        require!(
                            count < history.len(),
                            "a page of {question:?} at {began:?} lacks key {key} of batch {}, which it must include",
                            history[count - 1].batch
                        );
                        count += 1;
                    }
                    None => {}
                }
                for write in &history[..count] {
                    included[write.batch] = true;
                    instant = instant.max(self.batches[write.batch].sent);
                }
            }
            if included == before {
                break;
            }
        }
        for (batch, _) in self.batches.iter_mut().zip(included).filter(|it| it.1) {
            batch.acknowledged.get_or_insert(now);
        }
        Ok(last)
    }

    /// The row's key, and which of that key's writes it shows.
    fn write_of(&self, row: &ScannedRow) -> Option<(usize, usize)> {
        let number = str::from_utf8(&row.key).ok()?.parse().ok()?;
        let history =
            self.histories.get(number).filter(|_| key(number).routing_key == row.routing_key)?;
        Some((number, history.iter().position(|it| it.value == row.row.value)?))
    }

    fn begin_batch(&mut self, sent: Time) -> usize {
        self.batches.push(SentBatch { keys: Vec::new(), sent, acknowledged: None });
        self.batches.len() - 1
    }

    fn new_key(&mut self) -> usize {
        self.histories.push(Vec::new());
        self.histories.len() - 1
    }

    fn add_write(&mut self, key: usize, write: OrderWrite) {
        self.batches[write.batch].keys.push(key);
        self.histories[key].push(write);
    }
}
