//! Makes the ledger's payments, and checks the balances against them.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use kore_client::{Client, Fetch, Start};
use kore_model::{Batch, Event, Key, Offset, Outcome, StreamPartition};
use rand::Rng;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::interval;

use super::{BALANCES, PAYMENTS, POSTINGS};
use crate::wait;

const ACCOUNTS: u32 = 200;
/// In an outage, payments beyond this many are not made.
const IN_FLIGHT_MAX: usize = 1024;

type Sums = BTreeMap<Bytes, i64>;

#[derive(Clone, Copy, Default)]
pub struct Paid {
    committed: u64,
    unknown: u64,
}

/// One account gets 30%. Amounts are large, so that two mistakes will not cancel.
pub async fn pay(client: Client, rate: u32, is_over: watch::Receiver<bool>) -> Paid {
    let (mut paid, mut payments) = (Paid::default(), JoinSet::new());
    let mut count = |outcome| match outcome {
        Outcome::Committed(_) => paid.committed += 1,
        Outcome::Unknown(_) => paid.unknown += 1,
        Outcome::Aborted(_) | Outcome::NotAttempted(_) => {}
    };
    let mut beats = interval(Duration::from_secs(1) / rate);
    while !is_over.has_changed().unwrap_or(true) {
        beats.tick().await;
        std::iter::from_fn(|| payments.try_join_next()?.ok()).for_each(&mut count);
        if payments.len() < IN_FLIGHT_MAX {
            let (client, batch) = (client.clone(), Batch::new().append(PAYMENTS, payment()));
            payments.spawn(async move { client.commit_outcome(batch).await });
        }
    }
    payments.join_all().await.into_iter().for_each(count);
    paid
}

fn payment() -> Event {
    let mut rng = rand::rng();
    let account = if rng.random_ratio(3, 10) { 0 } else { rng.random_range(0..ACCOUNTS) };
    let amount = rng.random_range(-1_000_000_000..=1_000_000_000);
    Event::new(format!("merchant/{account}"), amount.to_string())
}

/// Each balance is the sum of its account's payments, and of the ledger's own postings too.
pub async fn audit(client: &Client, Paid { committed, unknown }: Paid) -> Result<()> {
    let (payments, owed) = wait::until("payments are read", || fold(client, PAYMENTS)).await?;
    let (postings, posted) = wait::until("postings are read", || fold(client, POSTINGS)).await?;
    println!("payments   {payments} in the stream: {committed} acknowledged, {unknown} in doubt");
    ensure!((committed..=committed + unknown).contains(&payments), "payments are lost or repeated");
    for (account, &sum) in &owed {
        let key = Key::new(BALANCES, account.clone());
        let read =
            wait::until("a balance is read", || async { Ok(client.get(key.clone()).await?) });
        let balance = read.await?.map(|row| amount(&row.value)).transpose()?;
        ensure!(balance == Some(sum), "{account:?} has {balance:?}, and was paid {sum}");
    }
    ensure!(posted == owed, "the postings do not come to the balances");
    println!("verdict    all {} balances are exact, and so are {postings} postings", owed.len());
    Ok(())
}

/// How many events the stream has, and what they come to for each account.
async fn fold(client: &Client, stream: &str) -> Result<(u64, Sums)> {
    let (mut events, mut sums) = (0, Sums::new());
    for partition in (0..client.stream(&stream.into()).await?.partitions).map(StreamPartition) {
        let (mut next, end) = (Offset(0), client.end_offset(stream, partition).await?);
        while next < end {
            let page = client.fetch(Fetch::new(stream, partition, Start::Offset(next))).await?;
            for record in page.records() {
                let Event { key, value, .. } = record?.event;
                let (account, value) = key.zip(value).context("an event is no payment")?;
                *sums.entry(account).or_default() += amount(&value)?;
                (events, next.0) = (events + 1, next.0 + 1);
            }
        }
    }
    Ok((events, sums))
}

fn amount(digits: &[u8]) -> Result<i64> {
    Ok(str::from_utf8(digits)?.parse()?)
}
