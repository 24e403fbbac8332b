//! Takes two members through random polls, seeks, pauses, aborted commits, rebalances and late answers.
//!
//! The model is the program's own list of the events that it has handled since its last commit. Each
//! commit adds 1 to a counter for each of them, so in the end every counter must be 1.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kore_sdk_tests::messages::{Done, End, MemberOptions, Op};
use rand::prelude::*;
use serde_json::json;
use tokio::time::Instant;

use super::members::Members;
use super::processors::counter;
use super::relayed::Relayed;

const PARTITIONS: u32 = 3;
const STEPS: usize = 400;
const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);

/// The program around one member.
struct Program<'a> {
    group: &'a Members<'a>,
    reader: &'static str,
    /// The partition and offset of each event whose effect its next commit has.
    handled: Vec<(u32, u64)>,
    /// Its last commit failed, and it has not polled since.
    has_failed: bool,
}

pub async fn run(lab: &Relayed<'_>, seed: u64) -> Result<()> {
    let group = &Members::new(lab, "random", PARTITIONS).await?;
    let mut programs =
        ["a", "b"].map(|reader| Program { group, reader, handled: Vec::new(), has_failed: false });
    for it in &programs {
        group.join(it.reader, MemberOptions::default()).await?;
    }
    let (mut rng, mut ends) = (StdRng::seed_from_u64(seed), [0; PARTITIONS as usize]);
    for step in 0..STEPS {
        let program = &mut programs[rng.random_range(0..2)];
        let (partition, number) = (rng.random_range(0..PARTITIONS), rng.random_range(0..6));
        let end = &mut ends[partition as usize];
        let done = match rng.random_range(0..100) {
            0..15 => {
                *end += 1 + number;
                group.append(partition, 1 + number as usize).await
            }
            15..45 => program.poll(10 * number).await,
            45..58 => program.commit(false).await,
            58..68 => program.commit(true).await,
            68..84 => program.seek(partition, number as i64 - 3, *end, rng.random_bool(0.3)).await,
            84..91 => program.pause(partition, number < 2).await,
            91..93 => program.restart().await,
            93..95 => match group.members().await?.get(number as usize % 2) {
                Some(it) => group.remove(it.member.clone()).await,
                None => Ok(()),
            },
            _ => {
                *lab.relay.delay.lock() = Duration::from_millis(10 * number.saturating_sub(3));
                Ok(())
            }
        };
        done.with_context(|| format!("step {step} of seed {seed}"))?;
    }

    *lab.relay.delay.lock() = Duration::ZERO;
    let deadline = Instant::now() + DRAIN_TIMEOUT;
    for (partition, end) in (0..).zip(ends) {
        while group.committed(partition).await? < end {
            ensure!(Instant::now() < deadline, "partition {partition} is stuck, with seed {seed}");
            for program in &mut programs {
                program.pause(partition, false).await?;
                program.poll(50).await?;
                program.commit(false).await?;
            }
        }
    }
    for (partition, end) in (0..).zip(ends) {
        for offset in 0..end {
            let event = format!("{partition}@{offset}");
            let times = counter(group.admin, &group.stream, &event).await?;
            ensure!(times == 1, "{event} was counted {times} times, with seed {seed}");
        }
    }
    Ok(())
}

impl Program<'_> {
    async fn poll(&mut self, wait_ms: u64) -> Result<()> {
        if std::mem::take(&mut self.has_failed) {
            self.handled.clear();
        }
        let records = self.group.poll(self.reader, wait_ms).await?;
        self.handled.extend(records.iter().map(|it| (it.partition, it.offset)));
        Ok(())
    }

    async fn commit(&mut self, is_doomed: bool) -> Result<()> {
        let count = |(partition, offset): &(u32, u64)| {
            let key = json!({"table": self.group.stream, "key": format!("{partition}@{offset}")});
            json!({"kind": "add", "key": key, "delta": 1})
        };
        let writes = Vec::from_iter(self.handled.iter().map(count));
        let conditions = Vec::from_iter(is_doomed.then(|| self.group.false_condition()));
        let batch = json!({"writes": writes, "conditions": conditions});
        self.has_failed = self.group.commit(self.reader, batch).await?.is_err();
        if !self.has_failed {
            self.handled.clear();
        }
        Ok(())
    }

    /// Gives back some handled events, or handles some without polling them. After a failed commit it
    /// then tries another, because a poll would have it forget what it has handled.
    async fn seek(&mut self, partition: u32, by: i64, end: u64, is_doomed: bool) -> Result<()> {
        let committed = self.group.committed(partition).await?;
        let offsets = || self.handled.iter().filter(|it| it.0 == partition).map(|it| it.1);
        let first = offsets().min().unwrap_or(committed);
        let position = offsets().max().map_or(committed, |last| last + 1);
        let offset = position.saturating_add_signed(by).clamp(first, end);
        match self
            .group
            .driver
            .ok::<End>(Op::Seek { reader: self.reader.into(), partition, offset })
            .await
        {
            Err(error) if format!("{error:#}").contains("does not own") => return Ok(()),
            sought => ensure!(sought?.offset == offset, "the seek ended elsewhere"),
        }
        self.handled.retain(|it| it.0 != partition || it.1 < offset);
        self.handled.extend((position..offset).map(|it| (partition, it)));
        if self.has_failed { self.commit(is_doomed).await } else { Ok(()) }
    }

    async fn pause(&self, partition: u32, paused: bool) -> Result<()> {
        let pause = Op::Pause { reader: self.reader.into(), partition, paused };
        self.group.driver.ok::<Done>(pause).await.map(drop)
    }

    async fn restart(&mut self) -> Result<()> {
        (self.handled, self.has_failed) = (Vec::new(), false);
        self.group.leave(self.reader).await?;
        self.group.join(self.reader, MemberOptions::default()).await
    }
}
