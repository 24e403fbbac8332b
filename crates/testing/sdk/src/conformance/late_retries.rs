//! A program sends a batch again when its chosen ID has been forgotten, or is about to be.

use std::time::{Duration, Instant, UNIX_EPOCH};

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
/// How fast the clock of a first send may be. No retry is sent this close to its ID's end.
const SKEW: Duration = Duration::from_secs(10);

/// The first copy arrives only once its call has ended as unknown, and commits.
pub async fn after_unknown_outcome(lab: &Relayed<'_>) -> Result<()> {
    let it = Payments::new(lab, "resent", SKEW + Duration::from_secs(8)).await?;
    retry_once_forgotten(it, "held-payment", async |_| Ok(())).await
}

/// As above, but the client's wall clock is set back to the first send. libfaketime has no hold on Go,
/// which has a test of its own.
pub async fn after_clock_is_set_back(lab: &Relayed<'_>) -> Result<()> {
    let Some(faketime) = kore_local::libfaketime() else {
        kore_local::skip_test_without("libfaketime");
        return Ok(());
    };
    let dir = tempfile::tempdir()?;
    let (clock, draft) = (dir.path().join("clock"), dir.path().join("draft"));
    std::fs::write(&clock, "+0\n")?;
    let mut library = lab.processors.library.clone();
    let env = [
        "env".into(),
        format!("LD_PRELOAD={}", faketime.display()),
        format!("FAKETIME_TIMESTAMP_FILE={}", clock.display()),
        "FAKETIME_CACHE_DURATION=1".into(),
        "FAKETIME_DONT_FAKE_MONOTONIC=1".into(),
        // Or a JVM's timed waits return at once.
        "FAKETIME_FORCE_MONOTONIC_FIX=0".into(),
    ];
    library.command.splice(..0, env);
    lab.admin.create_table("set-back").await?;
    let driver = Driver::start(&library, lab.processors.access).await?;
    let it = Payments { lab, driver, table: "set-back", keep: SKEW + Duration::from_secs(8) };
    let set_back = async |age: Duration| {
        std::fs::write(&draft, format!("-{}\n", age.as_secs() + 2))?;
        std::fs::rename(&draft, &clock)?;
        sleep(Duration::from_secs(2)).await;
        Ok(())
    };
    retry_once_forgotten(it, "backdated-payment", set_back).await
}

/// `before_retry` is given the time since the first send.
async fn retry_once_forgotten(
    it: Payments<'_>,
    name: &'static str,
    before_retry: impl AsyncFnOnce(Duration) -> Result<()>,
) -> Result<()> {
    let (held, began) = (it.lab.relay.hold(name), Instant::now());
    let first = it.pay(name, 1, None).await?;
    ensure!(["timed_out", "interrupted"].contains(&&*first), "it first got {first}");
    drop(held);
    sleep(it.keep).await;
    it.until_forgotten(name).await?;
    before_retry(began.elapsed()).await?;
    let paid = it.paid().await?;
    for _ in 0..2 {
        let late = it.pay(name, 1, None).await?;
        ensure!(late == "too_old" && it.paid().await? == paid, "the late retry got {late}");
    }
    Ok(())
}

/// The retry is sent in time, and arrives once the ID has been forgotten. A fast clock dated the first send.
pub async fn held_retry(lab: &Relayed<'_>) -> Result<()> {
    let (name, keep) = ("held-retry", SKEW + Duration::from_secs(15));
    let (it, sent) = (Payments::new(lab, "delayed", keep).await?, UNIX_EPOCH.elapsed()?);
    ensure!(it.pay(name, 1, None).await? == "committed", "the first send failed");
    // The retry's date must allow for both its seeming age, which is 6 s, and the clock's error.
    sleep(Duration::from_secs(15)).await;
    let held = lab.relay.hold(name);
    it.pay(name, 1, Some(sent + Duration::from_secs(9))).await?;
    it.until_forgotten(name).await?;
    drop(held);
    sleep(Duration::from_secs(1)).await;
    ensure!(it.paid().await? == 1, "it was applied twice");
    Ok(())
}

/// As above, but the ID has been cancelled, at a time when it may have been forgotten.
pub async fn held_past_a_late_cancel(lab: &Relayed<'_>) -> Result<()> {
    let (name, keep) = ("overtaken-retry", SKEW + Duration::from_secs(2));
    let (it, sent) = (Payments::new(lab, "overtaken", keep).await?, UNIX_EPOCH.elapsed()?);
    let held = lab.relay.hold(name);
    let cancel = async {
        sleep(keep - SKEW).await;
        _ = lab.admin.cancel(RequestId::chosen(name.into(), DAY)).await;
        drop(held);
    };
    let got = tokio::join!(it.pay(name, 1, Some(sent)), cancel).0?;
    ensure!(got != "cancelled", "an earlier copy may have committed, and been forgotten");
    Ok(())
}

/// The first send is dated by a fast clock, so the retry looks young when the ID has been forgotten.
pub async fn by_a_fast_clock(lab: &Relayed<'_>) -> Result<()> {
    let (name, keep) = ("misdated-payment", Duration::from_secs(6));
    let it = Payments::new(lab, "brief", keep).await?;
    ensure!(it.pay(name, 1, None).await? == "committed", "the first send failed");
    it.until_forgotten(name).await?;
    let late = it.pay(name, 1, Some(UNIX_EPOCH.elapsed()?)).await?;
    ensure!(late == "too_old" && it.paid().await? == 1, "the late retry got {late}");
    Ok(())
}

pub async fn with_first_send(lab: &Relayed<'_>) -> Result<()> {
    let (it, now) = (Payments::new(lab, "dated", DAY).await?, UNIX_EPOCH.elapsed()?);
    for (name, delta, sent, expected) in [
        ("in time", 1, now - DAY / 2, "committed"),
        ("in time", 1, now - DAY, "committed"),
        ("in time", 2, now - DAY, "id_reused"),
        ("nearly late", 1, now - DAY + Duration::from_secs(120), "cancelled"),
        ("late by another clock", 1, now - DAY + Duration::from_secs(9), "too_old"),
        ("late", 1, now - DAY, "too_old"),
        ("by a fast clock", 1, now + DAY, "too_old"),
    ] {
        let got = it.pay(name, delta, Some(sent)).await?;
        ensure!(got == expected, "a retry that was {name} got {got}, and not {expected}");
    }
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
        let id = json!({"chosen": name, "keep_ms": self.keep.as_millis()});
        let batch = json!({"id": id, "writes": [{"kind": "add", "key": key, "delta": delta}]});
        let first_sent_ms = sent.map(|it| it.as_millis() as u64);
        let retry = Op::Retry { batch: from_value(batch)?, first_sent_ms };
        Ok(self
            .driver
            .ask::<Receipt>(retry)
            .await?
            .map_or_else(|it| it.reason, |_| "committed".into()))
    }

    async fn until_forgotten(&self, name: &'static str) -> Result<()> {
        let (admin, id) = (self.lab.admin, RequestId::chosen(name.into(), self.keep));
        let is_forgotten = async || Ok(admin.inspect(id.clone()).await? == Inspection::NoOutcome);
        until("the ID is forgotten", is_forgotten).await
    }

    async fn paid(&self) -> Result<i64> {
        counter(self.lab.admin, self.table, "paid").await
    }
}
