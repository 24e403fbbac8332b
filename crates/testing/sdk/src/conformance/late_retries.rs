//! A program sends a batch again when its chosen ID has been forgotten, or is about to be.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use kore_client::Inspection;
use kore_model::RequestId;
use kore_sdk_tests::messages::{Op, Receipt};
use serde_json::{from_value, json};
use tokio::time::sleep;

use super::cases::until;
use super::processors::counter;
use super::relayed::Relayed;
use crate::driver::Driver;

const DAY: Duration = Duration::from_secs(24 * 3600);
const KEEP: Duration = Duration::from_secs(10);

/// The first call ends as unknown, and the program's first retry commits.
pub async fn after_unknown_outcome(lab: &Relayed<'_>) -> Result<()> {
    let (it, name) = (Payments::new(lab, "resent", 2 * KEEP).await?, "held-payment");
    let (cut, sent) = (lab.relay.cut(name), UNIX_EPOCH.elapsed()?);
    let first = it.pay(name, 1, Some(sent)).await?;
    ensure!(["timed_out", "interrupted"].contains(&&*first), "it first got {first}");
    drop(cut);
    let retry = it.pay(name, 1, Some(sent)).await?;
    ensure!(retry == "committed", "the retry in time got {retry}");
    it.until_forgotten(name).await?;
    for _ in 0..2 {
        let late = it.pay(name, 1, Some(sent)).await?;
        ensure!(late == "too_old" && it.paid().await? == 1, "the late retry got {late}");
    }
    Ok(())
}

/// The retry is sent in time, and arrives once the ID has been forgotten.
pub async fn held_retry(lab: &Relayed<'_>) -> Result<()> {
    let (it, name) = (Payments::new(lab, "delayed", KEEP).await?, "held-retry");
    let sent = Some(UNIX_EPOCH.elapsed()?);
    ensure!(it.pay(name, 1, sent).await? == "committed", "the first send failed");
    let held = lab.relay.hold(name);
    it.pay(name, 1, sent).await?;
    it.until_forgotten(name).await?;
    drop(held);
    sleep(Duration::from_secs(1)).await;
    ensure!(it.paid().await? == 1, "it was applied twice");
    Ok(())
}

/// The first send is dated by a fast clock, so the retry looks young once the ID's time has passed.
pub async fn by_a_fast_clock(lab: &Relayed<'_>) -> Result<()> {
    let (it, name) = (Payments::new(lab, "brief", KEEP / 10).await?, "misdated-payment");
    let sent = Some(UNIX_EPOCH.elapsed()? + KEEP);
    ensure!(it.pay(name, 1, sent).await? == "committed", "the first send failed");
    it.until_forgotten(name).await?;
    let late = it.pay(name, 1, sent).await?;
    ensure!(late == "too_old" && it.paid().await? == 1, "the late retry got {late}");
    Ok(())
}

pub async fn with_first_send(lab: &Relayed<'_>) -> Result<()> {
    let (it, now) = (Payments::new(lab, "dated", DAY).await?, UNIX_EPOCH.elapsed()?);
    for (name, delta, sent, expected) in [
        ("in time", 1, now - DAY / 2, "committed"),
        ("in time", 1, now - DAY * 3 / 4, "committed"),
        // That may be an earlier use of the name, whose outcome is forgotten.
        ("in time", 1, now - 2 * DAY, "too_old"),
        ("in time", 2, now - DAY / 2, "id_reused"),
        ("late", 1, now - DAY - KEEP, "too_old"),
        ("of another year", 1, now + 365 * DAY, "id_from_future"),
    ] {
        let got = it.pay(name, delta, Some(sent)).await?;
        ensure!(got == expected, "a retry that was {name} got {got}, and not {expected}");
    }
    let it = Payments { keep: KEEP, ..it };
    let got = it.pay("undated", 1, None).await?;
    ensure!(got == "malformed", "an undated ID that is kept briefly got {got}");
    ensure!(it.paid().await? == 1, "a late retry was applied");
    Ok(())
}

struct Payments<'a> {
    lab: &'a Relayed<'a>,
    driver: Driver,
    table: &'a str,
    keep: Duration,
}

impl<'a> Payments<'a> {
    async fn new(lab: &'a Relayed<'a>, table: &'a str, keep: Duration) -> Result<Self> {
        lab.admin.create_table(table).await?;
        Ok(Self { lab, driver: lab.driver().await?, table, keep })
    }

    /// Returns "committed", or the error's reason.
    async fn pay(&self, name: &str, delta: i64, sent: Option<Duration>) -> Result<String> {
        let key = json!({"table": self.table, "key": "paid"});
        let sent_ms = sent.map(|it| it.as_millis() as u64);
        let id =
            json!({"chosen": name, "keep_ms": self.keep.as_millis(), "first_sent_ms": sent_ms});
        let batch = json!({"id": id, "writes": [{"kind": "add", "key": key, "delta": delta}]});
        let retry = Op::Commit { batch: from_value(batch)?, reader: None };
        Ok(self
            .driver
            .ask::<Receipt>(retry)
            .await?
            .map_or_else(|it| it.reason, |_| "committed".into()))
    }

    async fn until_forgotten(&self, name: &'static str) -> Result<()> {
        let (admin, id) = (self.lab.admin, RequestId::undated(name.into(), self.keep));
        let is_forgotten = async || Ok(admin.inspect(id.clone()).await? == Inspection::NoOutcome);
        until("the ID is forgotten", is_forgotten).await
    }

    async fn paid(&self) -> Result<i64> {
        counter(self.lab.admin, self.table, "paid").await
    }
}
