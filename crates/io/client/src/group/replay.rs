//! Replays a dead-letter stream.
//!
//! The replay is itself a consumer group, which appends each original in the same commit as its
//! offset. So each dead letter is replayed exactly once, however often a replay is killed or rerun.

use std::collections::BTreeSet;
use std::time::Duration;

use kore_model::group::GroupError;
use kore_model::{Append, Batch, Event, Invalid, Name, NotAttempted, limits};
use kore_records::Record;
use kore_wire::{Fetch, NativeGroupRequest, Start};
use tokio::time::{Instant, timeout};
use tracing::warn;

use super::consumer::is_transient;
use super::letter_owners::{LetterOwners, Offsets, Place};
use super::{Consumer, DeadLetter};
use crate::{Client, ConsumerRecord, Error};

/// How long to wait for events before checking again whether any are left.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);

/// How far the commit times of two partitions may disagree.
const CLOCK_SKEW_MAX: Duration = Duration::from_secs(1);

/// One replay, once it has joined its group.
struct Replay<'a> {
    client: &'a Client,
    /// The member that found what is due. Once that is removed, another replay may take those letters.
    member: Name,
    target: Name,
    /// Its letters, in order. It passes all others.
    due: Vec<Place>,
    ends: Offsets,
    /// The letters whose originals are lost.
    lost: BTreeSet<Place>,
}

impl Client {
    /// Appends to `target` the original of each dead letter that `group` has not replayed yet, and
    /// returns how many there were. Letters that arrive meanwhile are left for the next replay, so
    /// an event that fails again cannot make it loop.
    ///
    /// Every group that reads `target` gets the events. If it is their original stream, groups that
    /// processed them the first time get them twice. For that reason it refuses a stream that has the
    /// letters of several groups: use [`Self::replay_dead_letters_of`].
    ///
    /// A letter whose original is lost holds up no other. The replay passes it, and fails at the end.
    /// It also fails once nothing has committed for the client's timeout, or it loses its place in the group.
    pub async fn replay_dead_letters(
        &self,
        group: Name,
        dead_letters: Name,
        target: Name,
    ) -> Result<u64, Error> {
        self.replay_dead_letters_of(None, group, dead_letters, target).await
    }

    /// Like [`Self::replay_dead_letters`], but only for the letters of the group `owner`, if there is
    /// one. Once the stream has others too, the progress is kept in the group `GROUP.OWNER`, and `group`
    /// stands at the first letter that its owner has not replayed.
    pub async fn replay_dead_letters_of(
        &self,
        owner: Option<Name>,
        group: Name,
        dead_letters: Name,
        target: Name,
    ) -> Result<u64, Error> {
        self.stream(&target).await?;
        let mut consumer = self.join_as_replay(&group, &dead_letters).await?;
        let replaying = async {
            let mut letters = self.letter_owners(&dead_letters).await?;
            let owner = letters.choose_owner(owner)?;
            let own_group = own_group_of(&group, &owner);
            let uses_own = letters.is_shared() || self.has_group(&own_group, &owner).await?;
            if uses_own {
                let own = self.join_as_replay(&own_group, &dead_letters).await?;
                _ = std::mem::replace(&mut consumer, own).leave().await;
                // This fences any replay that found no such group. Every later one finds it.
                _ = self.join_as_replay(&group, &dead_letters).await?.leave().await;
                advance(&mut consumer, self.offsets_in(&group, &dead_letters).await?).await?;
            }
            let done = self.offsets_in(&consumer.config.group, &dead_letters).await?;
            let mut due = letters.take_of(&owner);
            due.retain(|place| is_due(place, &done));
            let (ends, lost) = (letters.ends.clone(), BTreeSet::new());
            let member = consumer.member().clone();
            let replay = Replay { client: self, member, target, due, ends, lost };
            let count = replay.run(&mut consumer, letters.starts.clone()).await?;
            if uses_own && let Err(error) = self.pass_replayed(&group, &dead_letters, letters).await
            {
                warn!(%group, %error, "the group could not pass the replayed letters");
            }
            Ok(count)
        };
        let replayed = replaying.await;
        // If this fails, the member's session times out.
        _ = consumer.leave().await;
        replayed
    }

    /// A static member does not wait for a replay that was killed, and fences one that still runs.
    async fn join_as_replay(&self, group: &Name, dead_letters: &Name) -> Result<Consumer, Error> {
        let builder = self.consumer(group.clone(), dead_letters.clone());
        builder.name("replay").instance("replay").join().await
    }

    async fn has_group(&self, group: &Name, owner: &Name) -> Result<bool, Error> {
        if owner.is_empty() || group.len() > limits::NAME_BYTES {
            return Ok(false);
        }
        match self.call_group(group, NativeGroupRequest::Describe).await {
            Err(GroupError::UnknownGroup) => Ok(false),
            described => Ok(described.map(|_| true)?),
        }
    }

    /// Moves the common group to the first of the other owners' `letters` that is not replayed yet.
    /// Once letters are trimmed, only that shows that none of them was left out.
    async fn pass_replayed(
        &self,
        group: &Name,
        stream: &Name,
        letters: LetterOwners,
    ) -> Result<(), Error> {
        let mut consumer = self.join_as_replay(group, stream).await?;
        let passing = async {
            let (common, mut firsts) = (self.offsets_in(group, stream).await?, letters.ends);
            // It must not pass letters that were trimmed unseen.
            firsts.retain(|it, _| common.get(it).is_none_or(|at| *at >= letters.starts[it]));
            for (owner, places) in letters.by_owner {
                let done = self.offsets_in(&own_group_of(group, &owner), stream).await?;
                for place in places.iter().filter(|it| is_due(it, &done) && is_due(it, &common)) {
                    firsts.entry(place.0).and_modify(|it| *it = place.1.min(*it));
                }
            }
            advance(&mut consumer, firsts).await
        };
        let passed = passing.await;
        _ = consumer.leave().await;
        passed
    }

    async fn offsets_in(&self, group: &Name, stream: &Name) -> Result<Offsets, Error> {
        let committed = self.committed_offsets(group.clone()).await?.into_iter();
        Ok(committed
            .filter(|it| it.0.stream == *stream)
            .map(|(of, at)| (of.partition, at))
            .collect())
    }

    /// Returns `None` if the letter omits its original, and its stream no longer has that.
    async fn original(
        &self,
        letter: DeadLetter,
        record: &Record,
        target: &Name,
    ) -> Result<Option<Append>, Error> {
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

fn own_group_of(group: &Name, owner: &Name) -> Name {
    format!("{group}.{owner}").into()
}

fn is_due((partition, offset): &Place, done: &Offsets) -> bool {
    done.get(partition).is_none_or(|it| it <= offset)
}

/// Moves the consumer's group forward to these offsets. Unlike a reset, a member's commit is fenced.
async fn advance(consumer: &mut Consumer, offsets: Offsets) -> Result<(), Error> {
    let config = consumer.config.clone();
    let done = config.client.offsets_in(&config.group, &config.subscription.stream).await?;
    for (partition, offset) in offsets {
        if done.get(&partition).is_none_or(|it| *it < offset) {
            consumer.seek(partition, Start::Offset(offset)).await?;
        }
    }
    consumer.commit_offsets().await
}

impl Replay<'_> {
    /// `starts` has each partition's oldest offset. Returns how many letters it replayed.
    async fn run(mut self, consumer: &mut Consumer, mut starts: Offsets) -> Result<u64, Error> {
        let (client, config) = (self.client, consumer.config.clone());
        let (mut moved_at, mut refusal) = (Instant::now(), None);
        loop {
            let before = starts.clone();
            starts.extend(client.offsets_in(&config.group, &config.subscription.stream).await?);
            if self.ends.iter().all(|(partition, end)| starts[partition] >= *end) {
                break;
            } else if starts != before {
                (moved_at, refusal) = (Instant::now(), None);
            } else if moved_at.elapsed() > client.timeout {
                return Err(refusal.unwrap_or(NotAttempted::Unavailable { partition: None }.into()));
            }
            refusal = self.replay_some(consumer).await?.or(refusal);
        }
        let Some((partition, offset)) = self.lost.first() else { return Ok(self.due.len() as u64) };
        let why = format!(
            "{} of {} letters could not be replayed, and were passed: the original of \
             offset {offset} of partition {partition} is not in its stream",
            self.lost.len(),
            self.due.len()
        );
        Err(Invalid::Malformed(why).into())
    }

    /// Replays one poll. Returns the failure of a commit, if that is worth another try.
    async fn replay_some(&mut self, consumer: &mut Consumer) -> Result<Option<Error>, Error> {
        let Ok(polled) = timeout(POLL_TIMEOUT, consumer.poll_events()).await else {
            return Ok(None);
        };
        if *consumer.member() != self.member {
            return Err(GroupError::UnknownMember.into());
        }
        // A partition that was added meanwhile has no end.
        let is_before_end = |it: &ConsumerRecord| {
            self.ends.get(&it.partition).is_some_and(|&end| it.record.offset < end)
        };
        let (letters, later): (Vec<_>, Vec<_>) = polled?.into_iter().partition(is_before_end);
        let mut rest = &letters[..];
        while !rest.is_empty() {
            let (batch, count) = self.next_batch(rest).await?;
            let taken;
            (taken, rest) = rest.split_at(count);
            match consumer.commit_events(taken, batch).await {
                Ok(()) => {}
                Err(error) if is_transient(&error.failure) => {
                    consumer.back_off();
                    return Ok(Some(error.into()));
                }
                Err(error) => return Err(error.into()),
            }
        }
        for event in &later {
            if !consumer.is_paused(event.partition) {
                consumer.hold(event.partition, event.record.offset);
            }
        }
        consumer.finish_events().await.map(|()| None)
    }

    /// Returns the batch for the first of these events, and how many it covers. An event that is no
    /// letter fails only when it is the first, so that the group stands at it.
    async fn next_batch(&mut self, events: &[ConsumerRecord]) -> Result<(Batch, usize), Error> {
        let (mut batch, mut bytes, mut headers) = (Batch::new(), 0, 0);
        for (count, ConsumerRecord { partition, record }) in events.iter().enumerate() {
            let offset = record.offset;
            let Some(letter) = DeadLetter::decode(record.event.clone()) else {
                let why = format!("offset {offset} of partition {partition} is not a dead letter");
                return if count > 0 {
                    Ok((batch, count))
                } else {
                    Err(Invalid::Malformed(why).into())
                };
            };
            if self.due.binary_search(&(*partition, offset)).is_err() {
                continue;
            }
            let Some(append) = self.client.original(letter, record, &self.target).await? else {
                warn!(%partition, %offset, "a dead letter's original is not in its stream");
                self.lost.insert((*partition, offset));
                continue;
            };
            bytes += append.event.size();
            headers += append.event.headers.len();
            // Half a batch leaves room for the offsets, and so does any one event.
            if count > 0 && (bytes > limits::BATCH_BYTES / 2 || headers > limits::BATCH_HEADERS) {
                return Ok((batch, count));
            }
            batch.events.push(append);
        }
        Ok((batch, events.len()))
    }
}
