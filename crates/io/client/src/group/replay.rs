//! Replays a dead-letter stream.
//!
//! The replay is itself a consumer group, which appends each original in the same commit as its
//! offset. So each dead letter is replayed exactly once, however often a replay is killed or rerun.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kore_model::{
    Append, Batch, Event, Invalid, Name, NotAttempted, Offset, StreamPartition, limits,
};
use kore_records::Record;
use kore_wire::{Fetch, ReadPosition, Start};
use tokio::time::timeout;
use tracing::warn;

use super::consumer::is_transient;
use super::{Consumer, DeadLetter};
use crate::{Client, ConsumerRecord, Error};

/// How long to wait for events before checking again whether any are left.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);

/// How far the commit times of two partitions may disagree.
const CLOCK_SKEW_MAX: Duration = Duration::from_secs(1);

type Offsets = BTreeMap<StreamPartition, Offset>;

/// The letters whose originals are lost.
type Passed = BTreeSet<(StreamPartition, Offset)>;

impl Client {
    /// Appends to `target` the original of each dead letter that `group` has not replayed yet, and
    /// returns how many there were. Letters that arrive meanwhile are left for the next replay, so
    /// an event that fails again cannot make it loop.
    ///
    /// Every group that reads `target` gets the events. If it is their original stream, groups that
    /// processed them the first time get them twice.
    ///
    /// A letter whose original is lost holds up no other. The replay passes it, and fails at the end.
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
            let (total, mut passed) = (left().await?, Passed::new());
            while left().await? > 0 {
                self.replay_some(&mut consumer, &ends, &target, &mut passed).await?;
            }
            let Some((partition, offset)) = passed.first() else { return Ok(total) };
            let why = format!(
                "{} of {total} letters could not be replayed, and were passed: the original of \
                 offset {offset} of partition {partition} is not in its stream",
                passed.len()
            );
            Err(Invalid::Malformed(why).into())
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
        passed: &mut Passed,
    ) -> Result<(), Error> {
        let Ok(polled) = timeout(POLL_TIMEOUT, consumer.poll_events()).await else { return Ok(()) };
        // A partition that was added meanwhile has no end.
        let is_due = |it: &ConsumerRecord| {
            ends.get(&it.partition).is_some_and(|&end| it.record.offset < end)
        };
        let (letters, later): (Vec<_>, Vec<_>) = polled?.into_iter().partition(is_due);
        let mut rest = &letters[..];
        while !rest.is_empty() {
            let (mut batch, mut count, mut bytes, mut headers) = (Batch::new(), 0, 0, 0);
            while let Some(letter) = rest.get(count) {
                match self.original(letter, target).await? {
                    Some(append) => {
                        bytes += append.event.size();
                        headers += append.event.headers.len();
                        // Half a batch leaves room for the offsets, and so does any one event.
                        let fits =
                            bytes <= limits::BATCH_BYTES / 2 && headers <= limits::BATCH_HEADERS;
                        if !fits && count > 0 {
                            break;
                        }
                        batch.events.push(append);
                    }
                    None => {
                        let (partition, offset) = (letter.partition, letter.record.offset);
                        warn!(%partition, %offset, "a dead letter's original is not in its stream");
                        passed.insert((partition, offset));
                    }
                }
                count += 1;
            }
            let taken;
            (taken, rest) = rest.split_at(count);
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

    /// Returns `None` if the letter omits its original, and its stream no longer has that.
    async fn original(
        &self,
        delivered: &ConsumerRecord,
        target: &Name,
    ) -> Result<Option<Append>, Error> {
        let ConsumerRecord { partition, record } = delivered;
        let at = format!("offset {} of partition {partition}", record.offset);
        let letter = DeadLetter::decode(record.event.clone())
            .ok_or_else(|| Invalid::Malformed(format!("{at} is not a dead letter")))?;
        let event = match &letter.event {
            Some(event) => Some(event.clone()),
            None => self.fetch_omitted(&letter, record).await?,
        };
        // The stream may have been created again, with fewer partitions.
        let is_there = letter.partition.0 < self.map().catalog.stream(target)?.partitions;
        let partition = (letter.stream == *target && is_there).then_some(letter.partition);
        Ok(event.map(|event| Append { stream: target.clone(), partition, event }))
    }

    async fn fetch_omitted(
        &self,
        letter: &DeadLetter,
        record: &Record,
    ) -> Result<Option<Event>, Error> {
        let DeadLetter { stream, partition, offset, .. } = letter;
        let fetching = async {
            if self.end_offset(stream.clone(), *partition).await? <= *offset {
                return Ok(None);
            }
            let fetch = Fetch::new(stream.clone(), *partition, Start::Offset(*offset));
            loop {
                let page =
                    self.fetch(Fetch { max_bytes: 1, wait: POLL_TIMEOUT, ..fetch.clone() }).await?;
                if !page.is_empty() {
                    return Ok(page.records().next().transpose()?);
                }
            }
        };
        let first = match fetching.await {
            Err(Error::NotAttempted(NotAttempted::Invalid(
                Invalid::UnknownStream(_)
                | Invalid::UnknownPartition { .. }
                | Invalid::OffsetDropped { .. },
            ))) => None,
            fetched => fetched?,
        };
        // Compaction may have removed it, or another event may have got its offset.
        let time = DeadLetter::time_of_omitted(&record.event);
        let is_original = |it: &Record| {
            it.offset == *offset
                && time.map_or(it.time <= record.time + CLOCK_SKEW_MAX, |time| it.time == time)
        };
        Ok(first
            .filter(is_original)
            .map(|it| Event { created: it.event.created.or(Some(it.time)), ..it.event }))
    }
}
