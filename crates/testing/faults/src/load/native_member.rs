//! A native member that folds events into a counter and an event of its own, exactly once.
//!
//! What is recorded as taken in is what the polls gave, whatever the library says that it saves.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use kore_check::record::{self, Advance, Grant, Record};
use kore_client::{Consumer, ConsumerRecord};
use kore_model::{
    Add, Batch, Key, Name, OffsetCommit, Outcome, Request, Response, StreamPartition,
};
use tokio::time::{sleep, timeout};

use super::groups::{Exit, SESSION};
use crate::clients::Clients;
use crate::{payload, transcribe};

const PAUSE: Duration = Duration::from_millis(40);
const POLL_MAX: Duration = Duration::from_millis(500);

struct NativeMember<'a> {
    clients: &'a Clients,
    group: &'a Name,
    library: usize,
    /// The partitions and generations whose grants have been recorded.
    grants: HashSet<(StreamPartition, u64)>,
}

/// What one poll gave, as the library would save it and as the history has it.
struct Fold {
    progress: OffsetCommit,
    advances: Vec<Advance>,
}

/// One life of one member, which ends once `fate` has come. No commit is abandoned half way.
pub async fn live(clients: &Clients, group: &Name, fate: impl Future<Output = Exit>) -> Result<()> {
    let library = rand::random_range(0..clients.libraries.len());
    let joining =
        clients.libraries[library].consumer(group.clone(), clients.names.payments.clone());
    let Ok(mut consumer) = joining.session_timeout(SESSION).join().await else {
        sleep(PAUSE).await;
        return Ok(());
    };
    let mut native_member = NativeMember { clients, group, library, grants: HashSet::new() };
    let (mut fate, mut is_in_doubt) = (pin!(fate), false);
    let (exit, in_hand) = loop {
        let polled = timeout(POLL_MAX, consumer.poll()).await.unwrap_or(Ok(Vec::new()));
        let fold =
            native_member.fold(&consumer, polled.context("a native member's poll failed")?)?;
        if let Some(exit) = (&mut fate).now_or_never() {
            break (exit, fold);
        }
        let Some(fold) = fold else { continue };
        sleep(PAUSE.mul_f64(rand::random_range(0.0..2.0))).await;
        let ((batch, transcript), sent) = (native_member.batch(&fold), clients.recorder.now());
        let outcome = kore_client::outcome_of(consumer.commit(batch).await);
        let is_committed = matches!(outcome, Outcome::Committed(_));
        is_in_doubt |= matches!(outcome, Outcome::Unknown(_));
        clients.record("folder", sent, transcript, transcribe::answer(&response(outcome)));
        // Another batch for the same events, as one that was given up for lost would be.
        if is_committed && rand::random_ratio(1, 50) {
            native_member.send(fold).await;
        }
    };
    if exit == Exit::Leave {
        _ = consumer.leave().await;
    } else {
        drop(consumer);
    }
    if let Some(fold) = in_hand.filter(|_| exit != Exit::Crash) {
        native_member.haunt(fold, is_in_doubt).await;
    }
    Ok(())
}

impl NativeMember<'_> {
    fn fold(&mut self, consumer: &Consumer, events: Vec<ConsumerRecord>) -> Result<Option<Fold>> {
        let (clients, names) = (self.clients, &self.clients.names);
        if events.is_empty() {
            return Ok(None);
        }
        let progress =
            consumer.offset_commit().context("a poll gave events, and made no progress")?;
        let mut advances = Vec::new();
        for (partition, taken) in self.take(events) {
            let saving = progress.partitions.iter().find(|it| it.partition == partition);
            let generation =
                u64::from(saving.context("events came, but no position")?.generation.0);
            let seat = transcribe::seat(self.group, &names.payments, partition);
            let (member, learned) = (progress.member.clone(), clients.recorder.now());
            if self.grants.insert((partition, generation)) {
                let grant =
                    Grant { seat: seat.clone(), member: member.clone(), generation, learned };
                clients.recorder.write(&Record::Grant(grant));
            }
            let (from, to) = (Some(taken.start), taken.end);
            advances.push(Advance { seat, member, generation, from, to });
        }
        Ok(Some(Fold { progress, advances }))
    }

    /// A new batch, which lacks only the positions, and its transcript.
    fn batch(&self, Fold { progress, advances }: &Fold) -> (Batch, record::Request) {
        let (clients, names) = (self.clients, &self.clients.names);
        let era = clients.recorder.now() / 10_000_000;
        let counter = Key::new(names.tables[0].clone(), format!("folded/{era}"));
        clients.written.lock().insert(counter.clone());
        let events = advances.iter().map(|it| it.to - it.from.unwrap_or(0)).sum::<u64>();
        let batch = Batch::new()
            .add(counter, Add::unbounded(events as i64))
            .append(names.notices.clone(), payload::event(&clients.label(), &clients.label()));
        let id = clients.libraries[self.library]
            .generate_id(&batch.clone().commit_offsets(progress.clone()));
        let batch = batch.with_id(id);
        let transcript = transcribe::batch(&batch, &clients.map.catalog);
        let transcript = record::Batch { advances: advances.clone(), ..transcript };
        (batch, record::Request::Batch(transcript.into()))
    }

    /// Behind the consumer's back.
    async fn send(&self, fold: Fold) {
        let ((batch, transcript), sent) = (self.batch(&fold), self.clients.recorder.now());
        let request = Request::Batch(batch.commit_offsets(fold.progress));
        let response = self.clients.libraries[self.library].call(request, SESSION).await;
        self.clients.record("ghost", sent, transcript, transcribe::answer(&response));
    }

    /// Records the deliveries, and says which offsets of each partition they span.
    fn take(&self, events: Vec<ConsumerRecord>) -> BTreeMap<StreamPartition, Range<u64>> {
        let mut taken = BTreeMap::new();
        for ConsumerRecord { partition, record } in events {
            let (log, offset) = ((&self.clients.names.payments, partition), record.offset.0);
            taken.entry(partition).or_insert(offset..offset).end = offset + 1;
            let event = (offset, record.time.0, record.event);
            self.clients.deliver("folder", Some(self.group), log, &[event]);
        }
        taken
    }

    /// Sends the last batch of a member that has gone, before, as or after it is replaced.
    ///
    /// It does not say where it moves the positions from, so that only the fence can stop it. That
    /// would be unfair if an earlier batch of its own might yet commit.
    async fn haunt(&self, mut fold: Fold, is_in_doubt: bool) {
        if !is_in_doubt {
            fold.progress.partitions.iter_mut().for_each(|advance| advance.expected = None);
        }
        sleep(SESSION.mul_f64(rand::random_range(0.0..2.0))).await;
        self.send(fold).await;
    }
}

fn response(outcome: Outcome) -> Response {
    match outcome {
        Outcome::Committed(receipt) => Response::Final(Ok(receipt)),
        Outcome::Aborted(why) => Response::Final(Err(why)),
        Outcome::NotAttempted(why) => Response::NotAttempted(why),
        Outcome::Unknown(why) => Response::Unknown(why),
    }
}
