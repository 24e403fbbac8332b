//! A library keeps a connection that moves, however slowly, and leaves one that has gone silent.

use anyhow::{Result, ensure};
use kore_model::{Event, Key, Retention, StreamPartition};
use kore_sdk_tests::messages::{Done, MemberOptions, Op, Polled, Receipt};
use serde_json::{Value, from_value, json};

use super::cases::until;
use super::members::Members;
use super::relayed::Relayed;
use crate::driver::Driver;

const BYTES_PER_SECOND: u32 = 200_000;
/// It takes twice as long as a refresh may go without a byte.
const VALUE_BYTES: usize = 900_000;
/// It takes longer than a tail may go without a byte.
const EVENT_BYTES: usize = 2_400_000;

/// A commit, a get and a tail each have a client of their own, so that none is heard for another.
pub async fn slow(lab: &Relayed<'_>) -> Result<()> {
    let (admin, value) = (lab.admin, "x".repeat(VALUE_BYTES));
    admin.create_table("narrow").await?;
    admin.put(Key::new("narrow", "large"), value.clone()).await?;
    for stream in ["narrow.in", "narrow.out"] {
        admin.create_stream(stream, Some(1), Retention::default()).await?;
    }
    admin.append("narrow.out", Event::new("key", "x".repeat(EVENT_BYTES))).await?;
    let start = || Driver::start_unhurried(lab.processors.library, lab.processors.access);
    let (writer, reader, tailer) = tokio::try_join!(start(), start(), start())?;

    let committing = async {
        let batch = from_value(json!({"events": [{"stream": "narrow.in", "value": value}]}))?;
        writer.ok::<Receipt>(Op::Commit { batch, reader: None }).await.map(drop)
    };
    let getting = async {
        let get = json!({"op": "get", "key": {"table": "narrow", "key": "large"}});
        let found = reader.ok::<Value>(from_value(get)?).await?;
        ensure!(found["row"]["value"] == *value, "the value has changed");
        Ok(())
    };
    *lab.relay.bytes_per_second.lock() = Some(BYTES_PER_SECOND);
    let ended = tokio::join!(committing, getting, tail_one_event(&tailer, "narrow.out"));
    *lab.relay.bytes_per_second.lock() = None;
    let failures = Vec::from_iter([ended.0, ended.1, ended.2].into_iter().filter_map(Result::err));
    ensure!(failures.is_empty(), "{failures:?}");
    let end = admin.end_offset("narrow.in", StreamPartition(0)).await?;
    ensure!(end.0 == 1, "the event was stored {end} times");
    Ok(())
}

/// The connection that carries a member's heartbeats goes silent, and the member must join again.
pub async fn silent_member(lab: &Relayed<'_>) -> Result<()> {
    let it = Members::new(lab, "muted", 1).await?;
    it.join("a", MemberOptions::default()).await?;
    let silence = lab.relay.hold("muted.events");
    silence.until_holding().await?;
    it.remove_member().await?;
    until("it has joined again", async || {
        it.poll("a", 100).await?;
        Ok(!it.members().await?.is_empty())
    })
    .await
}

/// The first connection that names the stream goes silent.
pub async fn silent_tail(lab: &Relayed<'_>) -> Result<()> {
    lab.admin.create_stream("hushed", Some(1), Retention::default()).await?;
    lab.admin.append("hushed", Event::new("key", "paid")).await?;
    let driver = Driver::start_unhurried(lab.processors.library, lab.processors.access).await?;
    let silence = lab.relay.hold("hushed");
    tokio::try_join!(silence.until_holding(), tail_one_event(&driver, "hushed")).map(drop)
}

async fn tail_one_event(driver: &Driver, stream: &str) -> Result<()> {
    driver.ok::<Done>(Op::Tail { reader: "tail".into(), stream: stream.into() }).await?;
    until("the tail has its event", async || {
        let polled = driver.ok::<Polled>(Op::Poll { reader: "tail".into(), wait_ms: 1000 }).await?;
        Ok(!polled.records.is_empty())
    })
    .await
}
