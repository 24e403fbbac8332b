//! Look-ups in an index that is dropped and made again now and then. One writer commits numbered batches
//! in order, so the table after each is known. A page must be that of one batch, which is no earlier than
//! the last that was acknowledged before it began. A look-up may fail during a fault.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use kore_client::{Client, Comparison, IndexDefinition, Predicate, ScanCursor};
use kore_model::{Batch, Expect, Key, Name, Scan};
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::clients::Clients;
use crate::wait;

const INDEX: &str = "by-merchant";
const MERCHANTS: u64 = 3;
const ROWS_PER_BATCH: u64 = 4;
/// A batch writes the rows of the one that came this many before it.
const TURNS: u64 = 6;
const WRITE_GAP: Duration = Duration::from_millis(40);
const LOOK_UP_GAP: Duration = Duration::from_millis(200);
const DROP_GAP: Duration = Duration::from_secs(15);
const TIMEOUT: Duration = Duration::from_secs(3);

pub struct LookUps {
    shared: Arc<Shared>,
    writers: JoinSet<()>,
    /// It ends only with a page that is wrong.
    reader: JoinSet<anyhow::Error>,
}

struct Shared {
    client: Client,
    table: Name,
    /// The last batch that is known to have committed, from 1. Only the next may have done so too.
    acknowledged: AtomicU64,
    exact_pages: AtomicU64,
}

impl LookUps {
    pub fn start(clients: &Clients) -> Self {
        let (client, table) = (clients.libraries[0].with_timeout(TIMEOUT), clients.names.indexed());
        let (acknowledged, exact_pages) = Default::default();
        let shared = Arc::new(Shared { client, table, acknowledged, exact_pages });
        let (mut writers, mut reader) = (JoinSet::new(), JoinSet::new());
        writers.spawn(shared.clone().keep_writing());
        reader.spawn(shared.clone().keep_looking_up());
        writers.spawn(shared.clone().keep_dropping());
        Self { shared, writers, reader }
    }

    /// Every fault is over, so a look-up must succeed. Returns how many pages were checked.
    pub async fn judge(&mut self) -> Result<u64> {
        self.writers.shutdown().await;
        if let Some(wrong) = self.reader.try_join_next() {
            return Err(wrong?);
        }
        self.reader.shutdown().await;
        let shared = &self.shared;
        wait::until("a look-up succeeds", || shared.look_up()).await??;
        ensure!(shared.acknowledged.load(SeqCst) > 0, "no batch committed");
        Ok(shared.exact_pages.load(SeqCst))
    }
}

impl Shared {
    async fn keep_writing(self: Arc<Self>) {
        let last = Key::new(self.table.clone(), "last");
        loop {
            let done = self.acknowledged.load(SeqCst);
            let expect =
                if done == 0 { Expect::Absent } else { Expect::Value(done.to_string().into()) };
            let batch =
                Batch::new().expect(last.clone(), expect).put(last.clone(), (done + 1).to_string());
            let batch = writes(done + 1).fold(batch, |batch, (key, order)| {
                let key = Key::new(self.table.clone(), key);
                match order {
                    Some((_, value)) => batch.put(key, value),
                    None => batch.delete(key),
                }
            });
            // An earlier copy, whose outcome was unknown, may have committed.
            let is_committed = self.client.commit(batch).await.is_ok()
                || (self.client.get(last.clone()).await)
                    .is_ok_and(|row| row.is_some_and(|it| it.value == (done + 1).to_string()));
            self.acknowledged.fetch_add(is_committed.into(), SeqCst);
            sleep(WRITE_GAP).await;
        }
    }

    async fn keep_looking_up(self: Arc<Self>) -> anyhow::Error {
        loop {
            if let Ok(Err(wrong)) = self.look_up().await {
                return wrong;
            }
            sleep(LOOK_UP_GAP).await;
        }
    }

    /// The next look-up makes the index again.
    async fn keep_dropping(self: Arc<Self>) {
        loop {
            sleep(DROP_GAP).await;
            _ = self.client.drop_index(self.table.clone(), INDEX).await;
        }
    }

    /// The outer error is the look-up's own, and the inner one says what is wrong with its rows.
    async fn look_up(&self) -> Result<Result<()>> {
        let (least, merchant) = (self.acknowledged.load(SeqCst), rand::random_range(0..MERCHANTS));
        let of_merchant = Predicate::new("/merchant", Comparison::Equal, merchant);
        let scan = Scan::new(self.table.clone()).using_index(INDEX).matching(of_merchant);
        let page = self.client.scan_page(&scan, ScanCursor::default()).await;
        if page.is_err() {
            let definition = IndexDefinition::on(["/merchant", "/batch"]);
            _ = self.client.create_index(self.table.clone(), INDEX, definition).await;
        }
        let (page, most) = (page?, self.acknowledged.load(SeqCst) + 1);
        let found = Vec::from_iter(page.rows.iter().map(|it| (&it.key[..], &it.row.value[..])));
        let is_page_after = |batch| {
            let all = rows_after(batch, merchant);
            let all = Vec::from_iter(all.iter().map(|it| (it.0.as_bytes(), it.1.as_bytes())));
            if page.next.is_none() { all == found } else { all.starts_with(&found) }
        };
        if !(least..=most).any(is_page_after) {
            let rows = page.rows;
            return Ok(Err(anyhow!(
                "no batch from {least} to {most} left {merchant} with {rows:?}"
            )));
        }
        self.exact_pages.fetch_add(1, SeqCst);
        Ok(Ok(()))
    }
}

/// The batch's keys in order, each with its merchant and value unless it is deleted.
fn writes(batch: u64) -> impl Iterator<Item = (String, Option<(u64, String)>)> {
    (0..ROWS_PER_BATCH).map(move |row| {
        let merchant = xxh3_64_with_seed(&row.to_le_bytes(), batch) % (MERCHANTS + 1);
        let value = json!({ "merchant": merchant, "batch": batch }).to_string();
        (format!("{}/{row}", batch % TURNS), (merchant < MERCHANTS).then_some((merchant, value)))
    })
}

/// The merchant's keys and values once this batch has committed, in the order of the index.
fn rows_after(batch: u64, merchant: u64) -> Vec<(String, String)> {
    let all = (batch.saturating_sub(TURNS) + 1..=batch).flat_map(writes);
    all.filter_map(|(key, order)| Some((key, order.filter(|it| it.0 == merchant)?.1))).collect()
}
