//! What has stopped real clients for good. Each act has a topic of its own.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kore_client::{Fetch, Start, StreamChange};
use kore_drivers::lines::{self, Said};
use kore_drivers::{Client, Codec, Drivers, Isolation, Role};
use kore_model::{Compaction, Event, Offset, Retention, StreamPartition, Timestamp};

use crate::member::Member;
use crate::wait;

const ONLY: StreamPartition = StreamPartition(0);

/// The producer's sequence numbers go on in a topic that is created again, and it has too few
/// retries to outlast the pause at that gap.
pub async fn give_up(client: Client, drivers: &Drivers, kore: &kore_client::Client) -> Result<()> {
    let topic = &*format!("{client}-impatient");
    kore.create_stream(topic, Some(1), Retention::default()).await?;
    let role = Role::Produce { codec: Codec::None, headers: &[], is_like_java: true };
    let mut child = drivers.clone().with_retries(3).start("impatient", client, topic, role)?;
    let mut number = 0;
    let mut send = async || {
        number += 1;
        let event = Event::new("key", number.to_string());
        child.tell(&lines::send(client, number, Timestamp(1), &event)).await?;
        match child.hear().await?.parse()? {
            Said::Acked { offset, .. } => Ok((offset.context("it has no offset")?, event.value)),
            other => anyhow::bail!("{other:?}"),
        }
    };
    wait::until(&mut send).await?;
    kore.drop_stream(topic).await?;
    kore.create_stream(topic, Some(1), Retention::default()).await?;
    // A node that has not heard of the drop still answers for the old topic.
    wait::until(async || {
        send().await?;
        ensure!(kore.end_offset(topic, ONLY).await? > Offset(0), "the new topic is empty");
        Ok(())
    })
    .await?;
    for _ in 0..3 {
        let (offset, value) = wait::until(&mut send).await?;
        let page = kore.fetch(Fetch::new(topic, ONLY, Start::Offset(offset))).await?;
        let there = page.records().next().transpose()?.and_then(|it| it.event.value);
        ensure!(there == value, "{value:?} was acked at {offset}, and the log has {there:?}");
    }
    Ok(())
}

/// A segment ends with a record batch that has no records.
pub async fn pass_tombstone(
    client: Client,
    drivers: &Drivers,
    kore: &kore_client::Client,
) -> Result<()> {
    let (topic, soon) = (&*format!("{client}-purged"), Duration::from_millis(100));
    let hour = Duration::from_secs(3600);
    let retention = |tombstone_age, min_lag, max_lag| {
        let compaction = Compaction { tombstone_age, min_lag, max_lag };
        Retention { compaction: Some(compaction), ..Retention::default() }
    };
    let alter = |it| {
        kore.alter_stream(topic, StreamChange { retention: Some(it), ..StreamChange::default() })
    };
    // A replica that has not compacted when the lags grow would hold the purge back for an hour.
    let await_offsets = |expected: &'static [u64]| {
        wait::until(async move || {
            for node in Vec::from_iter(kore.map().nodes().map(|it| it.0)) {
                let page = kore.fetch_from(node, Fetch::new(topic, ONLY, Start::OLDEST)).await;
                let page = page.context("a replica is away")??;
                let found = page.records().map(|it| it.map(|it| it.offset.0));
                let mut found = found.collect::<Result<Vec<_>, _>>()?;
                found.retain(|&it| it < 4);
                ensure!(found == expected, "node {node} has the offsets {found:?}");
            }
            Ok(())
        })
    };
    kore.create_stream(topic, Some(1), retention(hour, Duration::ZERO, soon)).await?;
    // The first tombstone's age counts for both, though the second is the partition's last record.
    let tombstones = ["b", "c"].map(|key| Event { value: None, ..Event::new(key, "") });
    let events = [Event::new("a", "1"), Event::new("b", "1")].into_iter().chain(tombstones);
    kore.commit(events.fold(kore_model::Batch::new(), |batch, it| batch.append(topic, it))).await?;
    await_offsets(&[0, 2, 3]).await?;
    // The next event is too young for a pass, so it stays in a segment of its own.
    alter(retention(hour, hour, hour)).await?;
    kore.append(topic, Event::new("d", "1")).await?;
    alter(retention(soon, hour, hour)).await?;
    await_offsets(&[0]).await?;
    let role = Role::Consume { group: topic, isolation: Isolation::ReadUncommitted };
    let mut member = Member::new(client, drivers.start("purged", client, topic, role)?);
    wait::until(async || {
        let got: Vec<_> = member.got().iter().map(|it| it.offset.0).collect();
        ensure!(got.contains(&0) && got.contains(&4), "it got {got:?}, and {:?}", member.check());
        Ok(())
    })
    .await?;
    member.leave().await.map(drop)
}
