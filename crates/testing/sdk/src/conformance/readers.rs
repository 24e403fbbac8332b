//! The load's tails and group members, and the final reads.
//!
//! Each library has a tail and a group to itself, whose pauses are measured. It also keeps joining and
//! leaving a group that all libraries share, so that partitions move between languages.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use kore_check::record::{Advance, Answer, Log, Request, Seat};
use kore_client::Client;
use kore_sdk_tests::messages::{Batch, Condition, Done, Event, FailureKind, Op, Record, Write};
use rand::{random_range, random_ratio};
use tokio::time::sleep;

use super::recording::{Phase, Reader, Recording, Role};
use super::writers::key;
use super::{PARTITIONS, PAYMENTS, POSTINGS, POSTINGS_PARTITIONS};
use crate::driver::{Driver, Reply};

const SHARED_GROUP: &str = "app.shared";
const SESSION_TIMEOUT_MS: u64 = 5000;
/// How long the readers may take to catch up, and how long a final read may keep failing.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(60);

/// Runs one library's readers until they have all the payments.
pub async fn run(
    recording: &Recording,
    driver: &Driver,
    tailing: &Driver,
    admin: &Client,
) -> Result<()> {
    let tail = open_tail(recording, tailing, PAYMENTS, Some(Role::Tail)).await?;
    let reading = async {
        tokio::try_join!(
            follow(recording, tail, || recording.ends.get().map(Vec::as_slice)),
            consume_alone(recording, driver, admin),
            consume_in_turns(recording, driver, admin),
        )
    };
    let overdue = async {
        while recording.ends.get().is_none() {
            sleep(Duration::from_millis(100)).await;
        }
        sleep(CATCH_UP_TIMEOUT).await;
    };
    tokio::select! {
        read = reading => read.map(drop),
        () = overdue => anyhow::bail!("the readers of {} did not catch up", driver.name),
    }
}

/// Tells the readers where the payments end. The writers must have stopped.
pub async fn end_payments(recording: &Recording, driver: &Driver) -> Result<()> {
    _ = recording.ends.set(ends(recording, driver, PAYMENTS, PARTITIONS).await?);
    Ok(())
}

/// Reads every key and committed offset, and replays every stream twice through each library.
pub async fn audit(recording: &Recording, drivers: &[Driver], admin: &Client) -> Result<()> {
    let keys = recording.written();
    let gets = keys.iter().zip(drivers.iter().cycle());
    let gets = gets.map(|(key, driver)| insist(move || recording.get(driver, key)));
    stream::iter(gets).buffer_unordered(32).try_for_each(|_| async { Ok(()) }).await?;

    for group in drivers.iter().map(own_group).chain([SHARED_GROUP.into()]) {
        let sent = recording.now();
        for (partition, offset) in (0..).zip(committed(admin, &group).await?) {
            let request = Request::Position(seat(&group, partition));
            recording.call("the suite", sent, request, Answer::Position(offset));
        }
    }
    for (stream, partitions) in [(PAYMENTS, PARTITIONS), (POSTINGS, POSTINGS_PARTITIONS)] {
        let ends = &ends(recording, &drivers[0], stream, partitions).await?;
        let replays = try_join_all(drivers.iter().chain(drivers).map(async |driver| {
            follow(recording, open_tail(recording, driver, stream, None).await?, || Some(ends))
                .await
        }));
        tokio::time::timeout(CATCH_UP_TIMEOUT, replays).await.context("a replay did not end")??;
    }
    Ok(())
}

async fn open_tail<'a>(
    recording: &Recording,
    driver: &'a Driver,
    stream: &'static str,
    role: Option<Role>,
) -> Result<Reader<'a>> {
    let name = format!("tail {}", recording.label());
    let Done {} = driver.ok(Op::Tail { reader: name.clone(), stream: stream.into() }).await?;
    Ok(Reader { driver, name, stream, group: None, role })
}

/// Polls a tail until `ends` are known and reached.
async fn follow<'a>(
    recording: &Recording,
    tail: Reader<'_>,
    ends: impl Fn() -> Option<&'a [u64]>,
) -> Result<()> {
    let mut next = [0; PARTITIONS as usize];
    while !ends().is_some_and(|ends| has_reached(&next, ends)) {
        for Record { partition, offset, .. } in recording.poll(&tail).await? {
            *next.get_mut(partition as usize).context("no such partition")? = offset + 1;
        }
    }
    tail.driver.ok(Op::Close { reader: tail.name }).await.map(|Done {}| ())
}

async fn consume_alone(recording: &Recording, driver: &Driver, admin: &Client) -> Result<()> {
    let member = join(recording, driver, &own_group(driver), Some(Role::Member)).await?;
    while !fold(recording, &member, admin).await? {}
    leave(member).await
}

async fn consume_in_turns(recording: &Recording, driver: &Driver, admin: &Client) -> Result<()> {
    loop {
        let member = join(recording, driver, SHARED_GROUP, None).await?;
        let until = Instant::now() + Duration::from_millis(random_range(1000..5000));
        while Instant::now() < until {
            if fold(recording, &member, admin).await? {
                return leave(member).await;
            }
        }
        leave(member).await?;
    }
}

async fn join<'a>(
    recording: &Recording,
    driver: &'a Driver,
    group: &str,
    role: Option<Role>,
) -> Result<Reader<'a>> {
    let name = format!("member {}", recording.label());
    let (reader, stream, session_timeout_ms) = (name.clone(), PAYMENTS.into(), SESSION_TIMEOUT_MS);
    let op = Op::Join {
        reader,
        stream,
        group: group.into(),
        session_timeout_ms,
        from_end: false,
        options: Default::default(),
    };
    let Done {} = insist(|| driver.ask(op.clone())).await?;
    Ok(Reader { driver, name, stream: PAYMENTS, group: Some(group.into()), role })
}

/// A member that could not leave is removed when its session times out.
async fn leave(member: Reader<'_>) -> Result<()> {
    member.driver.ask::<Done>(Op::Close { reader: member.name }).await.map(drop)
}

/// Polls once, and commits a count and a posting with the offsets. The history has what the poll gave,
/// whatever the library commits. Returns whether the group has processed all the payments.
async fn fold(recording: &Recording, member: &Reader<'_>, admin: &Client) -> Result<bool> {
    let (records, group) =
        (recording.poll(member).await?, member.group.as_deref().unwrap_or_default());
    if records.is_empty() {
        let Some(ends) = recording.ends.get() else { return Ok(false) };
        return Ok(has_reached(&committed(admin, group).await?, ends));
    }
    let mut advances = BTreeMap::new();
    for &Record { partition, offset, .. } in &records {
        let (seat, member) = (seat(group, partition), member.name.as_str().into());
        let first = Advance { seat, member, generation: 0, from: Some(offset), to: offset };
        advances.entry(partition).or_insert(first).to = offset + 1;
    }
    let (count, delta) = (key(format!("count/{group}")), records.len() as i64);
    let posting =
        Event { stream: POSTINGS.into(), value: Some(recording.label()), ..Event::default() };
    let mut batch = Batch {
        writes: vec![Write::Add { key: count, delta, floor: None, ceiling: None }],
        events: vec![posting],
        ..Batch::default()
    };
    // An aborted batch must make the member go back. That is no failover, so it is not measured.
    if member.role.is_none() && recording.phase() < Phase::Stopping && random_ratio(1, 20) {
        batch.conditions.push(Condition::Present { key: key("never written".into()) });
    }
    let consumer = Some((&*member.name, advances.into_values().collect()));
    recording.commit(member.driver, &batch, consumer).await.map(|_| false)
}

async fn ends(
    recording: &Recording,
    driver: &Driver,
    stream: &str,
    partitions: u32,
) -> Result<Vec<u64>> {
    let end = |partition| insist(move || recording.end_offset(driver, stream, partition));
    try_join_all((0..partitions).map(end)).await
}

async fn committed(admin: &Client, group: &str) -> Result<Vec<u64>> {
    let mut offsets = vec![0; PARTITIONS as usize];
    for (of, offset) in admin.committed_offsets(group).await? {
        offsets[of.partition.0 as usize] = offset.0;
    }
    Ok(offsets)
}

/// Repeats a request that is safe to repeat, until it succeeds.
async fn insist<T, F: Future<Output = Result<Reply<T>>>>(request: impl Fn() -> F) -> Result<T> {
    let began = Instant::now();
    loop {
        let failure = match request().await? {
            Ok(ok) => return Ok(ok),
            Err(failure) => failure,
        };
        let may_pass = failure.kind == FailureKind::Unknown
            || ["busy", "unavailable"].contains(&&*failure.reason);
        ensure!(may_pass && began.elapsed() < CATCH_UP_TIMEOUT, "{failure:?}");
        sleep(Duration::from_millis(100)).await;
    }
}

fn has_reached(next: &[u64], ends: &[u64]) -> bool {
    next.iter().zip(ends).all(|(next, end)| next >= end)
}

fn own_group(driver: &Driver) -> String {
    format!("app.{}", driver.name)
}

fn seat(group: &str, partition: u32) -> Seat {
    Seat(group.into(), Log(PAYMENTS.into(), partition))
}
