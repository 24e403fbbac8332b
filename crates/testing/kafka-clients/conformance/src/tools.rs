//! Kafka's own tools for topics and groups, as an operator uses them.

use anyhow::{Result, ensure};
use kore_drivers::lines::Record;
use kore_drivers::{Client, Drivers, Isolation, Role};

use crate::member::Member;
use crate::topic::{PARTITIONS, Topic};
use crate::wait;

const TOPICS: &str = "TopicCommand";
const GROUPS: &str = "consumer.group.ConsumerGroupCommand";
/// Of both the topic and the group.
const NAME: &str = "administered";

pub async fn administer(drivers: &Drivers, kore: &kore_client::Client) -> Result<()> {
    let create = format!("--create --topic {NAME} --partitions {PARTITIONS}");
    drivers.run_tool(TOPICS, &create).await?;
    let mut topic = Topic::adopt(kore, NAME.into()).await?;
    ensure!(drivers.run_tool(TOPICS, &create).await.is_err(), "a topic was created twice");
    ensure!(count(drivers, TOPICS, "--list", NAME).await? == 1, "the topic is not listed");
    let led = count(drivers, TOPICS, &format!("--describe --topic {NAME}"), "Leader: ").await?;
    ensure!(led == PARTITIONS as usize, "{led} partitions are described");

    topic.publish_round().await?;
    topic.publish_round().await?;
    administer_group(drivers, &topic.read().await?).await?;

    let grown = PARTITIONS + 1;
    drivers.run_tool(TOPICS, &format!("--alter --topic {NAME} --partitions {grown}")).await?;
    ensure!(kore.stream(&NAME.into()).await?.partitions == grown, "the topic has not grown");

    drivers.run_tool(TOPICS, &format!("--delete --topic {NAME}")).await?;
    ensure!(!kore.streams().await?.contains_key(NAME), "the stream outlives its topic");
    Ok(())
}

async fn administer_group(drivers: &Drivers, log: &[Record]) -> Result<()> {
    let role = Role::Consume { group: NAME, isolation: Isolation::ReadUncommitted };
    let member = Member::new(Client::Console, drivers.start(NAME, Client::Console, NAME, role)?);
    wait::until(async || {
        ensure!(member.got().len() == log.len(), "nothing comes");
        Ok(())
    })
    .await?;
    let on_group = |flags: &str| format!("--group {NAME} {flags}");
    let members = on_group("--describe --members");
    ensure!(count(drivers, GROUPS, &members, "console").await? == 1, "the member is not described");
    _ = drivers.run_tool(GROUPS, &on_group("--delete")).await;
    ensure!(count(drivers, GROUPS, "--list", NAME).await? == 1, "a group in use is not listed");
    // It saves every few seconds. Its last save, as it leaves, has no retry.
    wait::until(async || expect_lag(drivers, NAME, log, 0).await).await?;
    member.leave().await?;
    expect_lag(drivers, NAME, log, 0).await?;

    for (to, lag) in [("--to-offset 1", 1), ("--by-duration PT1H", 2)] {
        let reset = on_group(&format!("--reset-offsets --topic {NAME} --execute {to}"));
        drivers.run_tool(GROUPS, &reset).await?;
        expect_lag(drivers, NAME, log, lag).await?;
    }
    drivers.run_tool(GROUPS, &on_group("--delete")).await?;
    ensure!(count(drivers, GROUPS, "--list", NAME).await? == 0, "a deleted group is listed");
    Ok(())
}

/// The group tool must show this lag on every partition of the topic that has the group's name.
pub async fn expect_lag(drivers: &Drivers, group: &str, log: &[Record], lag: usize) -> Result<()> {
    let table = drivers.run_tool(GROUPS, &format!("--describe --group {group}")).await?;
    for events in log.chunk_by(|a, b| a.partition == b.partition) {
        let (partition, end) = (events[0].partition.0, events.len());
        let row = format!("{group} {group} {partition} {} {end} {lag}", end - lag);
        let is_it = |line: &String| line.split_whitespace().take(6).eq(row.split(' '));
        ensure!(table.iter().any(is_it), "there is no `{row}` in\n{}", table.join("\n"));
    }
    Ok(())
}

/// How many of the lines that a tool prints have `text` in them.
async fn count(drivers: &Drivers, tool: &str, flags: &str, text: &str) -> Result<usize> {
    let lines = drivers.run_tool(tool, flags).await?;
    Ok(lines.iter().filter(|line| line.contains(text)).count())
}
