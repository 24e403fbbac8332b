//! Drives [`kore_bank`] through the client library: transfers, and scans, counts and sums that must each
//! see one instant of them. A scan may fail during a fault, but one that ends must be exact.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures::TryStreamExt;
use kore_bank::{BalancesFrom, Bank};
use kore_client::{Client, Error};
use kore_model::{Outcome, Scan, ScannedRow};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use crate::clients::Clients;
use crate::wait;

const TRANSFER_PERIOD: Duration = Duration::from_millis(20);
const SCAN_GAP: Duration = Duration::from_millis(500);
const TIMEOUT: Duration = Duration::from_secs(3);

pub struct SnapshotScans {
    shared: Arc<Shared>,
    writers: JoinSet<()>,
    /// A reader ends only with a scan that is wrong.
    readers: JoinSet<anyhow::Error>,
}

/// How many transfers were acknowledged, how many scans were checked, and how many ended in an error.
#[derive(Clone, Copy, Debug, Default)]
pub struct ScanTally {
    transfers: u64,
    exact: u64,
    failed: u64,
}

struct Shared {
    client: Client,
    began: Instant,
    banks: Vec<Mutex<Bank>>,
    tally: Mutex<ScanTally>,
}

impl SnapshotScans {
    pub fn start(clients: &Clients, seed: u64) -> Self {
        let (names, partitions) = (&clients.names, clients.map.settings.partitions);
        let tables = [names.bank.clone(), names.ordered_bank()];
        let banks = tables.iter().flat_map(|it| Bank::pair(it, &names.bank_events, partitions));
        let shared = Arc::new(Shared {
            client: clients.libraries[0].with_timeout(TIMEOUT),
            began: Instant::now(),
            banks: banks.map(Mutex::new).collect(),
            tally: Mutex::default(),
        });
        let (mut writers, mut readers) = (JoinSet::new(), JoinSet::new());
        writers.spawn(shared.clone().transfer(seed));
        for bank in 0..shared.banks.len() {
            readers.spawn(shared.clone().keep_scanning(bank));
        }
        Self { shared, writers, readers }
    }

    /// Every fault is over, so a scan of each bank must succeed while the transfers go on.
    pub async fn judge(&mut self) -> Result<ScanTally> {
        let shared = &self.shared;
        for bank in 0..shared.banks.len() {
            wait::until("a scan succeeds", || async { Ok(shared.scan(bank).await?) }).await??;
        }
        if let Some(wrong) = self.readers.try_join_next() {
            return Err(wrong?);
        }
        self.writers.shutdown().await;
        self.readers.shutdown().await;
        let tally = *shared.tally.lock();
        ensure!(tally.transfers > 0, "no transfer committed, so the scans show nothing");
        Ok(tally)
    }
}

impl Shared {
    async fn transfer(self: Arc<Self>, seed: u64) {
        let (mut rng, mut ticks) = (StdRng::seed_from_u64(!seed), interval(TRANSFER_PERIOD));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut calls = JoinSet::new();
        loop {
            ticks.tick().await;
            while calls.try_join_next().is_some() {}
            let (shared, bank) = (self.clone(), rng.random_range(0..self.banks.len()));
            let (id, batch) = self.banks[bank].lock().draw(self.began.elapsed(), &mut rng);
            calls.spawn(async move {
                if let Outcome::Committed(_) = shared.client.commit_outcome(batch).await {
                    shared.banks[bank].lock().acknowledge(id, shared.began.elapsed());
                    shared.tally.lock().transfers += 1;
                }
            });
        }
    }

    async fn keep_scanning(self: Arc<Self>, bank: usize) -> anyhow::Error {
        loop {
            match self.scan(bank).await {
                Ok(Ok(())) => self.tally.lock().exact += 1,
                Ok(Err(wrong)) => return wrong,
                Err(_) => self.tally.lock().failed += 1,
            }
            sleep(SCAN_GAP).await;
        }
    }

    /// The outer error is the scan's own, and the inner one says what is wrong with its rows.
    async fn scan(&self, bank: usize) -> Result<Result<()>, Error> {
        let (began, mut scan) = (self.began.elapsed(), self.banks[bank].lock().scan());
        if rand::random_ratio(1, 3) {
            scan = self.banks[bank].lock().range(rand::random());
        }
        let mut count = None;
        // Half of the scans of all partitions are bound to a snapshot, and counted too.
        if scan.routing_key.is_none() && rand::random() {
            scan = self.client.snapshot(scan).await?;
            count = Some(self.client.count(&scan).await?.rows as usize);
        }
        let scan = Scan { limit: 300, ..scan };
        let rows: Vec<ScannedRow> = self.client.scan(scan.clone()).try_collect().await?;
        if (scan.routing_key.is_some() || scan.is_merged(&self.client.map().catalog))
            && let Err(why) = kore_bank::check_order(&scan, &rows)
        {
            return Ok(Err(anyhow!(why)));
        }
        let mut verdict = self.check(bank, began, &rows, count);
        if count.is_some() && rand::random_ratio(1, 3) {
            verdict = verdict.and(self.merge_whole_table(&scan).await.unwrap_or(Ok(())));
        }
        if count.is_some() {
            verdict = verdict.and(self.query(scan, &rows).await.unwrap_or(Ok(())));
        }
        Ok(verdict)
    }

    /// Filters and adds up the snapshot that has these rows.
    async fn query(&self, scan: Scan, rows: &[ScannedRow]) -> Result<Result<()>, Error> {
        let query = BalancesFrom(rand::random::<bool>().then(|| rand::random_range(-500..500)));
        let scan = query.filter(scan);
        if let Err(why) = query.check_totals(rows, &self.client.totals(&scan, &[""]).await?) {
            return Ok(Err(anyhow!(why)));
        }
        let found: Vec<ScannedRow> = self.client.scan(scan).try_collect().await?;
        Ok(query.check_rows(rows, &found).map_err(|why| anyhow!(why)))
    }

    /// Reads all of the scan's snapshot in key order. The first bank is on one partition, so a merge must ask
    /// that partition's group for more than its share.
    async fn merge_whole_table(&self, scan: &Scan) -> Result<Result<()>, Error> {
        let whole = Scan { view: scan.view, ..Scan::new(scan.table.clone()) };
        let count = self.client.count(&whole).await?.rows as usize;
        let whole = Scan { span: kore_model::ScanSpan::Table, limit: 50, ..whole };
        let rows: Vec<ScannedRow> = self.client.scan(whole.clone()).try_collect().await?;
        if rows.len() != count {
            return Ok(Err(anyhow!("{whole:?} gave {} of {count} rows", rows.len())));
        }
        Ok(kore_bank::check_order(&whole, &rows).map_err(|why| anyhow!(why)))
    }

    fn check(
        &self,
        bank: usize,
        began: Duration,
        rows: &[ScannedRow],
        count: Option<usize>,
    ) -> Result<()> {
        let found = rows.len();
        ensure!(
            count.is_none_or(|it| it == found),
            "a snapshot has {found} rows, and counts {count:?}"
        );
        self.banks[bank].lock().check(began, rows).map_err(|why| anyhow!(why))
    }
}
