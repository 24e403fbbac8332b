//! Transfers among a few accounts, and a checker for scans of them. The simulator and the fault suite
//! both drive it. It does no IO.
//!
//! Each transfer also puts an entry under its own number, so a scan says which transfers it includes.
//! The checker then requires that:
//!
//! - every other row is exactly what those transfers make it, so no batch is torn;
//! - they include every transfer that was acknowledged before the scan began, or before any included
//!   one was sent, so the scan is of one instant.

mod queries;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use kore_model::{Add, Batch, Event, Expect, Key, Name, PartitionId, Scan, ScannedRow};
use rand::Rng;
use rand::seq::IndexedRandom;

pub use self::queries::BalancesFrom;

const ACCOUNTS: usize = 6;
/// A bound that no balance reaches. It only changes how an add locks.
const FLOOR: i64 = -1 << 40;

/// The rows with one prefix, and every transfer that was sent for them.
pub struct Bank {
    table: Name,
    /// Some transfers have events, which on other partitions take a further round to commit.
    stream: Name,
    partitions: u32,
    prefix: &'static str,
    routing_key: Option<Bytes>,
    transfers: Vec<Transfer>,
    /// The acknowledged transfers whose notes no later one has been sent to change.
    notes: Vec<TransferId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TransferId(usize);

struct Transfer {
    /// Two accounts, and what it adds to each.
    adds: [(usize, i64); 2],
    /// An earlier transfer's note, and the value that it puts there. With none it deletes the note.
    edit: Option<(TransferId, Option<Bytes>)>,
    /// It has a condition that fails.
    must_abort: bool,
    sent: Duration,
    acknowledged: Option<Duration>,
}

/// Requires that the rows of a scan that has one order are in it.
pub fn check_order(scan: &Scan, rows: &[ScannedRow]) -> Result<(), String> {
    match rows.is_sorted_by(|a, b| (a.key < b.key) != scan.is_reversed) {
        true => Ok(()),
        false => Err(format!("the rows of {scan:?} are out of order")),
    }
}

impl Bank {
    /// One bank whose rows are spread over all partitions, and one whose rows share a routing key.
    pub fn pair(table: &Name, stream: &Name, partitions: u32) -> [Self; 2] {
        [("spread/", None), ("routed/", Some("branch".into()))].map(|(prefix, routing_key)| Self {
            table: table.clone(),
            stream: stream.clone(),
            partitions,
            prefix,
            routing_key,
            transfers: Vec::new(),
            notes: Vec::new(),
        })
    }

    /// Selects its rows.
    pub fn scan(&self) -> Scan {
        let scan = Scan::new(self.table.clone()).with_prefix(self.prefix);
        Scan { routing_key: self.routing_key.clone(), ..scan }
    }

    /// Selects the same rows by their bounds, so that they come in key order.
    pub fn range(&self, is_reversed: bool) -> Scan {
        let scan = self.scan().with_prefix("").from_key(self.prefix);
        Scan { is_reversed, ..scan.below_key(format!("{}~", self.prefix)) }
    }

    /// Makes a transfer, which must be sent no earlier than `now`, and applied at most once.
    pub fn draw(&mut self, now: Duration, rng: &mut impl Rng) -> (TransferId, Batch) {
        let (id, amount) = (TransferId(self.transfers.len()), rng.random_range(1..1000));
        let payer = rng.random_range(0..ACCOUNTS);
        let adds = [(payer, -amount), ((payer + rng.random_range(1..ACCOUNTS)) % ACCOUNTS, amount)];
        let mut batch =
            Batch::new().put(self.key("entry", id.0), "").put(self.key("note", id.0), "");
        for (account, delta) in adds {
            let (key, bounded) =
                (self.key("account", account), Add { delta, floor: Some(FLOOR), ceiling: None });
            batch = match rng.random_range(0..20) {
                0 => batch.add(key, bounded),
                1..4 => batch.escrow(key, bounded),
                _ => batch.add(key, Add::unbounded(delta)),
            };
        }
        let edit = (!self.notes.is_empty()).then(|| {
            let note = self.notes.swap_remove(rng.random_range(0..self.notes.len()));
            (
                note,
                [None, None, Some(Bytes::from(vec![b'v'; id.0 % 90]))]
                    .choose(rng)
                    .cloned()
                    .flatten(),
            )
        });
        batch = match edit.clone() {
            Some((note, Some(value))) => batch.put(self.key("note", note.0), value),
            Some((note, None)) => batch.delete(self.key("note", note.0)),
            None => batch,
        };
        if rng.random_ratio(1, 16) {
            batch = batch.append(self.stream.clone(), Event::new(id.0.to_string(), self.prefix));
        }
        let must_abort = rng.random_ratio(1, 16);
        if must_abort {
            batch =
                batch.expect(Key::new(self.table.clone(), format!("no/{}", id.0)), Expect::Present);
        }
        batch.home =
            rng.random_ratio(2, 3).then(|| PartitionId(rng.random_range(0..self.partitions)));
        self.transfers.push(Transfer { adds, edit, must_abort, sent: now, acknowledged: None });
        (id, batch)
    }

    /// The transfer's sender has heard that it committed.
    pub fn acknowledge(&mut self, id: TransferId, now: Duration) {
        self.transfers[id.0].acknowledged = Some(now);
        self.notes.push(id);
    }

    /// Checks all the rows of a scan that was first asked for at `began`.
    pub fn check(&self, began: Duration, rows: &[ScannedRow]) -> Result<(), String> {
        let found: BTreeMap<_, _> =
            rows.iter().map(|it| (it.key.clone(), it.row.value.clone())).collect();
        if found.len() != rows.len() {
            return Err("a scan gave a key twice".into());
        }
        let is_included = |number: &usize| found.contains_key(&self.key("entry", *number).bytes);
        let included: BTreeSet<_> = (0..self.transfers.len()).filter(is_included).collect();
        let latest = included.iter().map(|&it| self.transfers[it].sent).fold(began, Duration::max);
        for (number, transfer) in self.transfers.iter().enumerate() {
            match (included.contains(&number), transfer.acknowledged) {
                (true, _) if transfer.must_abort => {
                    return Err(format!("a scan has transfer {number}, which aborted"));
                }
                (false, Some(at)) if at < latest => {
                    return Err(format!(
                        "a scan that began at {began:?}, and shows {latest:?} or later, lacks \
                         transfer {number} of {}, which was acknowledged at {at:?}",
                        self.prefix
                    ));
                }
                _ => {}
            }
        }
        let expected = self.rows_after(&included);
        match expected.keys().chain(found.keys()).find(|&it| expected.get(it) != found.get(it)) {
            Some(key) => Err(format!(
                "a scan that began at {began:?} tore a batch: {key:?} is {:?}, and not {:?}",
                found.get(key),
                expected.get(key)
            )),
            None => Ok(()),
        }
    }

    fn rows_after(&self, included: &BTreeSet<usize>) -> BTreeMap<Bytes, Bytes> {
        let (mut rows, mut balances) = (BTreeMap::new(), BTreeMap::<_, i64>::new());
        for &number in included {
            let Transfer { adds, edit, .. } = &self.transfers[number];
            rows.extend(["entry", "note"].map(|it| (self.key(it, number).bytes, Bytes::new())));
            adds.iter()
                .for_each(|&(account, delta)| *balances.entry(account).or_default() += delta);
            match edit {
                Some((note, Some(value))) => {
                    rows.insert(self.key("note", note.0).bytes, value.clone())
                }
                Some((note, None)) => rows.remove(&self.key("note", note.0).bytes),
                None => None,
            };
        }
        for (account, balance) in balances {
            rows.insert(self.key("account", account).bytes, balance.to_string().into());
        }
        rows
    }

    fn key(&self, kind: &str, number: usize) -> Key {
        let key = Key::new(self.table.clone(), format!("{}{kind}/{number}", self.prefix));
        Key { routing_key: self.routing_key.clone(), ..key }
    }
}
