//! A processor or a member passes no event in silence, and stops only where it must.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kore_client::{DeadLetter, Fetch, Start, StreamChange};
use kore_model::{Batch, Event, Header, Key, Retention, StreamPartition};
use kore_sdk_tests::messages::{Done, Op, Polled, ProcessorJob};
use tokio::process::Command;

use super::cases::until;
use super::members::Members;
use super::processors::counter;
use super::relayed::Relayed;
use crate::driver::Reply;

/// Longer than a library waits for the control group before it uses its cached map.
const LONG_LINK: Duration = Duration::from_millis(600);

/// The handler overwrites what it is given, and gives up on one event of a poll because of an error
/// that would otherwise stop the processor.
pub async fn declared_letter(lab: &Relayed<'_>) -> Result<()> {
    let (job, admin) = (lab.processors.prepare("hopeless").await?, lab.admin);
    admin.create_stream(&*job.stream, Some(1), Retention::default()).await?;
    let header = Header { name: "name".into(), value: Some("value".into()) };
    let event = |value| Event { headers: vec![header.clone()], ..Event::new("key", value) };
    let events = ["a", "b", "hopeless", "c"].map(event);
    let append = |batch: Batch, it: &Event| batch.append(&*job.stream, it.clone());
    admin.commit(events.iter().fold(Batch::new(), append)).await?;
    lab.processors.run(&job, lab.processors.catch_up(&job)).await?.context("it crashed")?;
    lab.processors.check(&job, &["a", "b", "c"], &[("hopeless", 1)]).await?;
    let page = admin.fetch(Fetch::new(job.dead_letters, StreamPartition(0), Start::OLDEST)).await?;
    let letter = DeadLetter::decode(page.records().next().context("the page is empty")??.event);
    let original = letter.and_then(|it| it.event).map(|it| Event { created: None, ..it });
    ensure!(original.as_ref() == Some(&events[2]), "the letter has {original:?}");
    Ok(())
}

pub async fn cancelled_task(lab: &Relayed<'_>) -> Result<()> {
    let job = lab.job_with("cancelled").await?;
    lab.processors.run(&job, lab.processors.catch_up(&job)).await?.context("it crashed")?;
    lab.processors.check(&job, &["cancelled"], &[]).await
}

/// The group's first event is deleted while it is retried. A library that still has it may process it.
pub async fn deleted_in_a_retry(lab: &Relayed<'_>) -> Result<()> {
    let (job, admin) = (lab.processors.prepare("outwaited").await?, lab.admin);
    admin.create_stream(&*job.stream, Some(1), Retention::default()).await?;
    admin.put(Key::new(&*job.table, "waits"), "no number").await?;
    lab.processors.append(&job, &[(0, "waits"), (0, "later")]).await?;
    let deleting = async {
        until("the event is retried", async || {
            let status = admin.describe_group(&*job.group).await;
            Ok(status.is_ok_and(|it| it.description.retries().next().is_some()))
        })
        .await?;
        delete_before(lab, &job.stream, 1).await?;
        admin.delete(Key::new(&*job.table, "waits")).await?;
        lab.processors.catch_up(&job).await
    };
    let driver = lab.driver().await?;
    tokio::select! {
        done = deleting => done.and(lab.processors.check(&job, &["waits", "later"], &[]).await),
        reply = driver.ask::<Done>(Op::Process(job.clone())) => is_dropped(reply?),
    }
}

/// The group's first event is deleted after a process has tried it, and before the next starts.
pub async fn deleted_between_processes(lab: &Relayed<'_>) -> Result<()> {
    let job = lab.job_with("restarted").await?;
    let has_tried = async || Ok(counter(lab.admin, &job.table, "outage").await? > 0);
    let failing = ProcessorJob { has_outage: true, ..job.clone() };
    lab.processors.run(&failing, until("it has tried", has_tried)).await?.context("it crashed")?;
    lab.processors.append(&job, &[(0, "later")]).await?;
    delete_before(lab, &job.stream, 1).await?;
    let driver = lab.driver().await?;
    tokio::select! {
        done = lab.processors.catch_up(&job) => done.and(None.context("it passed the event")),
        reply = driver.ask::<Done>(Op::Process(job.clone())) => is_dropped(reply?),
    }
}

/// A group's first events are deleted after their batch has aborted.
pub async fn deleted_before_a_rewind(lab: &Relayed<'_>) -> Result<()> {
    let it = Members::after_abort(lab, "trimmed").await?;
    delete_before(lab, &it.stream, 5).await?;
    until("the poll fails", async || {
        match it.driver.ask::<Polled>(Op::Poll { reader: "a".into(), wait_ms: 100 }).await? {
            Ok(polled) if polled.records.is_empty() => Ok(false),
            reply => is_dropped(reply).map(|()| true),
        }
    })
    .await
}

/// An operator empties the stream of dead letters by creating it again, with the default retention.
pub async fn remade_stream_of_letters(lab: &Relayed<'_>) -> Result<()> {
    let (job, admin) = (lab.job_with("remade").await?, lab.admin);
    let remaking = async {
        lab.processors.catch_up(&job).await?;
        admin.drop_stream(&*job.dead_letters).await?;
        admin.create_stream(&*job.dead_letters, Some(1), Retention::default()).await?;
        lab.processors.append(&job, &[(0, "hopeless")]).await?;
        lab.processors.catch_up(&job).await
    };
    lab.processors.run(&job, remaking).await?.context("it crashed")?;
    let retention = admin.stream(&job.dead_letters.as_str().into()).await?.retention;
    ensure!(retention == Retention::FOR_EVER, "its dead letters have {retention:?}");
    lab.processors.check(&job, &["remade"], &[("hopeless", 1)]).await
}

/// Another client changes the dead letters' retention first, and the answers then come slowly.
pub async fn race_on_a_long_link(lab: &Relayed<'_>) -> Result<()> {
    let job = ProcessorJob { dead_letters: "contested".into(), ..lab.job_with("racing").await? };
    lab.admin.create_stream("contested", Some(1), Retention::default()).await?;
    let change = lab.relay.hold("contested");
    let winning = async {
        change.until_holding().await?;
        let for_ever = StreamChange { retention: Some(Retention::FOR_EVER), ..Default::default() };
        lab.admin.alter_stream("contested", for_ever).await?;
        *lab.relay.delay.lock() = LONG_LINK;
        drop(change);
        until("it has joined", async || Ok(lab.admin.describe_group(&*job.group).await.is_ok()))
            .await
    };
    let joined = lab.processors.run(&job, winning).await;
    *lab.relay.delay.lock() = Duration::ZERO;
    joined?.context("it crashed")
}

async fn delete_before(lab: &Relayed<'_>, stream: &str, offset: u64) -> Result<()> {
    let (node, before) = (&lab.relay.address, offset.to_string());
    let mut trim = Command::new(lab.kore);
    trim.args(["stream", "trim", stream, "--partition", "0", "--before", &before, "--yes"]);
    let ended = trim.args(["--servers", node, "--timeout", "30s"]).output().await?;
    ensure!(ended.status.success(), "{}", String::from_utf8_lossy(&ended.stderr));
    until("the events are deleted", async || {
        let oldest = Fetch::new(stream, StreamPartition(0), Start::OLDEST);
        Ok(lab.admin.fetch(oldest).await?.first.0 == offset)
    })
    .await
}

fn is_dropped<T: std::fmt::Debug>(reply: Reply<T>) -> Result<()> {
    ensure!(reply.as_ref().is_err_and(|it| it.reason == "offset_dropped"), "it got {reply:?}");
    Ok(())
}
