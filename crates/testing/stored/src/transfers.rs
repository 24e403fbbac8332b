//! Batches that are in flight when the cluster stops, or when a backup is cut.
//!
//! Which of them commit may depend on who is elected, so no report can list them. But each must be
//! whole or absent, one that was acknowledged must be there, and a retry must apply each once.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Mutex;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::shell::{Shell, TIMEOUT, text, until};

pub const TABLE: &str = "transfers";
pub const STREAM: &str = "ledger";
/// Each [`Transfers::run_around`] starts so many, one after each [`GAP`].
const AT_ONCE: u32 = 60;
const GAP: Duration = Duration::from_millis(15);

/// The transfers from 0 up to `started`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Transfers {
    started: u32,
    acknowledged: BTreeSet<u32>,
}

impl Transfers {
    /// Starts more, and calls `act` while they are in flight. Returns those that were acknowledged
    /// before the call.
    pub fn run_around(&mut self, shell: &Shell, act: impl FnOnce() -> Result<()>) -> Result<Self> {
        let numbers = self.started..self.started + AT_ONCE;
        let (earlier, acknowledged) =
            (self.acknowledged.len(), Mutex::new(self.acknowledged.clone()));
        let acknowledged_now = || acknowledged.lock().expect("no holder panics").clone();
        let shell = &Shell::clone(shell).with_timeout(Duration::from_secs(5));
        let before = scope(|threads| {
            for (delay, number) in (0..).zip(numbers.clone()) {
                let acknowledged = &acknowledged;
                threads.spawn(move || {
                    sleep(GAP * delay);
                    if shell.run(&command(number)).is_ok() {
                        acknowledged.lock().expect("no holder panics").insert(number);
                    }
                });
            }
            until("some are acknowledged", || Ok(acknowledged_now().len() > earlier))?;
            let before = acknowledged_now();
            act().map(|()| before)
        })?;
        *self = Self { started: numbers.end, acknowledged: acknowledged_now() };
        Ok(Self { started: numbers.end, acknowledged: before })
    }

    pub fn check(&self, shell: &Shell) -> Result<()> {
        // A transfer that is still undecided may commit between two of these reads.
        let began = Instant::now();
        let mut found = Found::read(shell)?;
        while !found.is_whole() {
            ensure!(began.elapsed() < TIMEOUT, "a transfer is torn: {found:?}");
            found = Found::read(shell)?;
        }
        let lost = Vec::from_iter(self.acknowledged.iter().filter(|it| !found.events.contains(it)));
        ensure!(lost.is_empty(), "these transfers were acknowledged, and are lost: {lost:?}");

        (0..self.started).try_for_each(|number| shell.run(&command(number)).map(drop))?;
        let found = Found::read(shell)?;
        ensure!(found.is_exactly(0..self.started), "the retries left {found:?}");
        Ok(())
    }
}

/// The numbers of the transfers whose parts are stored, each in order, and their two counters.
#[derive(Debug)]
struct Found {
    debits: Vec<u32>,
    credits: Vec<u32>,
    events: Vec<u32>,
    notices: Vec<u32>,
    counters: [usize; 2],
}

impl Found {
    fn read(shell: &Shell) -> Result<Self> {
        let rows = shell.read(&format!("table export {TABLE}"))?;
        let events = shell.read(&format!("stream fetch {STREAM}"))?;
        let numbers = |lines: &[Value], prefix: &str| {
            let number = |line| text(line, "key").ok()?.strip_prefix(prefix)?.parse().ok();
            let mut numbers: Vec<u32> = lines.iter().filter_map(number).collect();
            numbers.sort_unstable();
            numbers
        };
        let counter = |key: &str| {
            let row = rows.iter().find(|row| row["key"] == key);
            anyhow::Ok(row.map_or(Ok("0"), |row| text(row, "value"))?.parse()?)
        };
        Ok(Self {
            debits: numbers(&rows, "debit/"),
            credits: numbers(&rows, "credit/"),
            events: numbers(&events, "transfer/"),
            notices: numbers(&events, "notice/"),
            counters: [counter("total")?, counter("escrow")?],
        })
    }

    fn is_whole(&self) -> bool {
        [&self.debits, &self.credits, &self.notices] == [&self.events; 3]
            && self.counters == [self.events.len(); 2]
    }

    fn is_exactly(&self, numbers: Range<u32>) -> bool {
        self.is_whole() && self.events.iter().copied().eq(numbers)
    }
}

/// It has a condition, a read, a put, a put with a TTL, three kinds of add and two events.
fn command(n: u32) -> String {
    let add = json!({"table": TABLE, "key": "escrow", "delta": 1, "ceiling": 1000, "escrow": true});
    let file = json!({"parts": [{"add": add}]});
    format!(
        "batch --request-id transfer-{n} --keep 50years --if-absent {TABLE} debit/{n} \
         --get {TABLE} limit/{n} --put {TABLE} debit/{n} 1 --put-for {TABLE} credit/{n} 1 50years \
         --add {TABLE} total 1 --add-within {TABLE} fee/{n} 1 0..1 --append {STREAM} transfer/{n} 1 \
         --append {STREAM} notice/{n} 1 --file - < {file}"
    )
}
