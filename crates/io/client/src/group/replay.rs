//! Replays a dead-letter stream.
//!
//! The replay is itself a consumer group, which appends each original in the same commit as its
//! offset. So each dead letter is replayed exactly once, however often a replay is killed or rerun.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{Append, Batch, Invalid, Name, Offset, StreamPartition, limits};
use kore_wire::{Fetch, ReadPosition, Start};
use tokio::time::timeout;

use super::consumer::is_transient;
use super::{Consumer, DeadLetter};
use crate::{Client, ConsumerRecord, Error};

/// How long to wait for events before checking again whether any are left.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);

type Offsets = BTreeMap<StreamPartition, Offset>;

impl Client {
    /// Appends to `target` the original of each dead letter that `group` has not replayed yet, and
    /// returns how many there were. Letters that arrive meanwhile are left for the next replay, so
    /// an event that fails again cannot make it loop.
    ///
    /// Every group that reads `target` gets the events. If it is their original stream, groups that
    /// processed them the first time get them twice.
    pub async fn replay_dead_letters(
        &self,
        group: Name,
        dead_letters: Name,
        target: Name,
    ) -> Result<u64, Error> {
        self.stream(&target).await?;
        let partitions = self.stream(&dead_letters).await?.partitions;
        let all = |start| {
            (0..partitions).map(|p| ReadPosition { partition: StreamPartition(p), start }).collect()
        };
        // A static member does not wait for a replay that was killed, and fences one that still runs.
        let member =
            self.consumer(group.clone(), dead_letters.clone()).name("replay").instance("replay");
        let mut consumer = member.join().await?;
        let replaying = async {
            let oldest = self.resolve_offsets(&dead_letters, all(Start::OLDEST)).await?;
            let ends = self.resolve_offsets(&dead_letters, all(Start::End)).await?;
            let left = async || {
                let mut starts = oldest.clone();
                let committed = self.committed_offsets(group.clone()).await?.into_iter();
                let committed = committed.filter(|(of, _)| of.stream == dead_letters);
                starts.extend(committed.map(|(of, offset)| (of.partition, offset)));
                Ok::<u64, Error>(
                    ends.iter().map(|(p, end)| end.0.saturating_sub(starts[p].0)).sum(),
                )
            };
            let total = left().await?;
            while left().await? > 0 {
                self.replay_some(&mut consumer, &ends, &target).await?;
            }
            Ok(total)
        };
        let replayed = replaying.await;
        // If this fails, the member's session times out.
        _ = consumer.leave().await;
        replayed
    }

    async fn replay_some(
        &self,
        consumer: &mut Consumer,
        ends: &Offsets,
        target: &Name,
    ) -> Result<(), Error> {
        let Ok(polled) = timeout(POLL_TIMEOUT, consumer.poll_events()).await else { return Ok(()) };
        // A partition that was added meanwhile has no end.
        let is_due = |it: &ConsumerRecord| {
            ends.get(&it.partition).is_some_and(|&end| it.record.offset < end)
        };
        let (letters, later): (Vec<_>, Vec<_>) = polled?.into_iter().partition(is_due);
        let mut rest = &letters[..];
        while !rest.is_empty() {
            // One more event of the largest size still leaves room for the offsets.
            let (mut batch, mut bytes) = (Batch::new(), 0);
            while bytes < limits::BATCH_BYTES / 2 && batch.events.len() < rest.len() {
                let append = self.original(&rest[batch.events.len()], target).await?;
                bytes += append.event.size();
                batch.events.push(append);
            }
            let taken;
            (taken, rest) = rest.split_at(batch.events.len());
            match consumer.commit_events(taken, batch).await {
                Ok(()) => {}
                Err(error) if is_transient(&error.failure) => {
                    consumer.back_off();
                    return Ok(());
                }
                Err(error) => return Err(error.into()),
            }
        }
        for event in &later {
            if !consumer.is_paused(event.partition) {
                consumer.hold(event.partition, event.record.offset);
            }
        }
        consumer.finish_events().await
    }

    async fn original(&self, delivered: &ConsumerRecord, target: &Name) -> Result<Append, Error> {
        let ConsumerRecord { partition, record } = delivered;
        let at = format!("offset {} of partition {partition}", record.offset);
        let letter = DeadLetter::decode(record.event.clone())
            .ok_or_else(|| Invalid::Malformed(format!("{at} is not a dead letter")))?;
        let event = match letter.event {
            Some(event) => event,
            None => {
                let fetch = Fetch::new(
                    letter.stream.clone(),
                    letter.partition,
                    Start::Offset(letter.offset),
                );
                let page = self.fetch(Fetch { max_bytes: 1, wait: POLL_TIMEOUT, ..fetch }).await?;
                let gone =
                    || Invalid::Malformed(format!("the original of {at} is not in its stream"));
                // Compaction may have removed it.
                let first = page.records().next().transpose()?;
                first.filter(|it| it.offset == letter.offset).ok_or_else(gone)?.event
            }
        };
        let partition = (letter.stream == *target).then_some(letter.partition);
        Ok(Append { stream: target.clone(), partition, event })
    }
}
