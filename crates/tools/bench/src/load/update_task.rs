//! Runs order updates, each from its get to its last check.
//!
//! The clock stops at the client library's answer. Whatever follows is verification, and extra
//! load on the cluster.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use kore_client::Client;
use kore_model::{
    AbortReason, Batch, Expect, FinalOutcome, Instant, NotAttempted, Outcome, RequestId,
    UnknownOutcome,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::oneshot;

use super::caller::is_open;
use super::gateway::Gateway;
use super::{Shared, audit};
use crate::job::{Order, RESENT, Update};
use crate::measure::{Cause, Failure};
use crate::verify::{Stored, Violation};

/// The share of claims that are read back. All of them would double the job's reads.
const CLAIMS_CHECKED: f64 = 0.01;
/// The share of updates that are followed by a rival that read the same status. Without rivals
/// nothing would ever be rejected, and "a rejected batch leaves no trace" would go untested.
const RIVALLED: f64 = 0.001;
/// Within the minute for which a request ID is remembered.
const SETTLED_WITHIN: Duration = Duration::from_secs(45);

#[derive(Debug)]
pub struct UpdateTask {
    gateway: Arc<Gateway>,
    rng: SmallRng,
}

/// A batch that was sent, in a form from which it can be made again.
struct Sent<'a> {
    update: &'a Update,
    expect: Expect,
    id: RequestId,
    at: Instant,
}

impl Sent<'_> {
    fn batch(&self) -> Batch {
        self.update.batch(self.expect.clone()).with_id(self.id.clone())
    }
}

impl UpdateTask {
    pub fn new(gateway: Arc<Gateway>, seed: u64) -> Self {
        Self { gateway, rng: SmallRng::seed_from_u64(seed) }
    }

    pub async fn read_back(self, client: usize, order: Order) {
        audit::status(&self.gateway.shared, &self.gateway.clients[client], order).await;
        self.gateway.note_end();
    }

    /// Runs this update, and then each one that its gateway hands it.
    pub async fn run(mut self, order: Order, intended: Instant) {
        // An update's state has left the cache by the time that its answer comes.
        let mut updates = pin!(self.run_each(order, intended));
        poll_fn(|context| {
            kore_model::prefetch(std::slice::from_ref(&*updates));
            updates.as_mut().poll(context)
        })
        .await;
    }

    async fn run_each(&mut self, order: Order, intended: Instant) {
        let mut next = Ok((order, intended));
        while let Ok((order, intended)) = next {
            self.update(order, intended).await;
            self.gateway.note_end();
            let (idle, handed) = oneshot::channel();
            self.gateway.idle_tasks.lock().push(idle);
            next = handed.await;
        }
    }

    async fn update(&mut self, order: Order, intended: Instant) {
        let client = self.any_client();
        let Gateway { shared, timed_clients, tally, .. } = &*self.gateway;
        tally.lock().started(intended, shared.clock.now());
        let update = shared.payloads.update(&order, intended, &mut self.rng);
        let partitions = update.label.partitions;
        shared.pauses.iter().for_each(|pauses| pauses.began(partitions, intended));

        let answer = read_and_commit(shared, &timed_clients[client], &order, &update).await;

        let failure = match &answer {
            Ok((_, outcome)) => Failure::of_batch(outcome),
            Err(Unread::NoAnswer(failure)) => Some(*failure),
            Err(Unread::WrongAnswer) => Some(Failure::Get(Cause::Other)),
        };
        let (committed, now) = (failure.is_none(), shared.clock.now());
        tally.lock().ended(intended, order.heat, failure, now);
        shared.pauses.iter().for_each(|pauses| pauses.ended(partitions, committed, now));
        match answer {
            Ok((sent, outcome)) => self.follow_up(order, &sent, outcome, now).await,
            Err(Unread::NoAnswer(_)) => self.pass_on(order, now),
            Err(Unread::WrongAnswer) => {}
        }
    }

    /// The rarer steps are boxed, to keep every update's future small.
    async fn follow_up(
        &mut self,
        order: Order,
        sent: &Sent<'_>,
        outcome: Outcome,
        mut now: Instant,
    ) {
        let receipt = match outcome {
            Outcome::Committed(receipt) => receipt,
            Outcome::NotAttempted(refusal) if refusal.is_retryable() => {
                self.pass_on(order, now);
                return self.check_claim_sometimes(sent, None).await;
            }
            other => match Box::pin(self.settle(sent, other)).await {
                Some(Ok(receipt)) => {
                    now = self.shared().clock.now();
                    receipt
                }
                // Nobody else writes this order, and it was read a moment ago.
                Some(Err(abort_reason)) => {
                    return self.wrong("committed", Outcome::Aborted(abort_reason));
                }
                None => return self.shared().verifier.unsettled(sent.update),
            },
        };
        let (verifier, mut moved) = (&self.shared().verifier, order);
        let claim = verifier.committed(&mut moved, sent.update, &receipt, sent.at, now);
        if claim.is_none() {
            return;
        }
        self.pass_on(moved, now);
        if self.rng.random_bool(RESENT) {
            Box::pin(self.resend(sent, Ok(receipt))).await;
        }
        self.check_claim_sometimes(sent, claim).await;
        if order.status.is_some() && self.rng.random_bool(RIVALLED) {
            Box::pin(self.lose_race(order, sent)).await;
        }
    }

    /// Sends the same batch from any client, until its outcome is final.
    async fn settle(&mut self, sent: &Sent<'_>, mut outcome: Outcome) -> Option<FinalOutcome> {
        loop {
            match outcome {
                Outcome::Committed(receipt) => return Some(Ok(receipt)),
                Outcome::Aborted(abort_reason) => return Some(Err(abort_reason)),
                Outcome::NotAttempted(NotAttempted::Invalid(_)) => self.wrong("valid", outcome),
                Outcome::Unknown(UnknownOutcome::TooOld) => {}
                _ if self.shared().clock.now() > sent.at + SETTLED_WITHIN => {}
                Outcome::NotAttempted(_) | Outcome::Unknown(_) => {
                    outcome = audit::retry(|| self.send(sent)).await;
                    continue;
                }
            }
            return None;
        }
    }

    async fn resend(&mut self, sent: &Sent<'_>, first: FinalOutcome) {
        let outcome = self.send(sent).await;
        match self.settle(sent, outcome).await {
            Some(second) if second == first => {}
            Some(second) => self.wrong(format!("answered {first:?} again"), second.into()),
            None => self.shared().verifier.unchecked(),
        }
    }

    /// The order's next read shows that the loser set no status, and the matcher that it published
    /// no event.
    async fn lose_race(&mut self, order: Order, winner: &Sent<'_>) {
        let Gateway { shared, clients, .. } = &*self.gateway;
        let at = shared.clock.now();
        let update = &shared.payloads.update(&order, at, &mut self.rng);
        let expect = winner.expect.clone();
        let id = clients[0].generate_id(&update.batch(expect.clone()));
        let loser = Sent { update, expect, id, at };
        let outcome = self.send(&loser).await;
        match self.settle(&loser, outcome).await {
            Some(Err(AbortReason::ConditionFailed { condition, .. }))
                if condition as usize == Update::STATUS => {}
            Some(other) => self.wrong("rejected for its stale version", other.into()),
            None => self.shared().verifier.unchecked(),
        }
        self.check_claim(&loser, None).await;
    }

    async fn check_claim_sometimes(&mut self, sent: &Sent<'_>, claim: Option<Stored>) {
        if self.rng.random_bool(CLAIMS_CHECKED) {
            Box::pin(self.check_claim(sent, claim)).await;
        }
    }

    async fn check_claim(&mut self, sent: &Sent<'_>, claim: Option<Stored>) {
        let client = self.any_client();
        let Gateway { shared, clients, .. } = &*self.gateway;
        audit::key(shared, &clients[client], &sent.update.claim_key(), claim).await;
    }

    async fn send(&mut self, sent: &Sent<'_>) -> Outcome {
        let client = self.any_client();
        commit(self.shared(), &self.gateway.clients[client], sent.batch()).await
    }

    fn pass_on(&self, order: Order, now: Instant) {
        self.gateway.ended.lock().push((now, order));
    }

    fn wrong(&self, expected: impl Into<String>, answer: Outcome) {
        let (expected, answer) = (expected.into(), format!("{answer:?}"));
        self.shared().verifier.flag(Violation::WrongAnswer { expected, answer });
    }

    fn any_client(&mut self) -> usize {
        self.rng.random_range(0..self.gateway.clients.len())
    }

    fn shared(&self) -> &Shared {
        &self.gateway.shared
    }
}

/// Why an update got no further than its read.
enum Unread {
    NoAnswer(Failure),
    /// The order is then given up, so that one fault is reported once.
    WrongAnswer,
}

/// The part that is timed. Its blocks end what they hold, which would otherwise stay in the future.
async fn read_and_commit<'a>(
    shared: &Shared,
    client: &Client,
    order: &Order,
    update: &'a Update,
) -> Result<(Sent<'a>, Outcome), Unread> {
    let repeats = || shared.caller.repeats(update.label.intended, shared.clock.now());
    let (expect, at) = {
        let found = loop {
            match client.get(update.status_key()).await {
                Ok(found) => break found,
                Err(error) if error.is_retryable() && repeats() => {}
                Err(error) => return Err(Unread::NoAnswer(Failure::of_get(&error))),
            }
        };
        let at = shared.clock.now();
        if !shared.verifier.read(update.status_key_bytes(), order.status, found.as_ref(), at) {
            return Err(Unread::WrongAnswer);
        }
        (found.map_or(Expect::Absent, |row| Expect::Version(row.version)), at)
    };
    let id;
    let outcome = {
        let mut batch = update.batch(expect.clone());
        shared.saboteur.spoil(&mut batch, at);
        id = client.generate_id(&batch);
        commit(shared, client, batch.with_id(id.clone()))
    };
    let (mut outcome, sent) = (outcome.await, Sent { update, expect, id, at });
    while is_open(&outcome) && repeats() {
        match commit(shared, client, sent.batch()).await {
            // A refusal of this call says nothing of an earlier one.
            Outcome::NotAttempted(_) if matches!(outcome, Outcome::Unknown(_)) => {}
            later => outcome = later,
        }
    }
    Ok((sent, outcome))
}

fn commit(shared: &Shared, client: &Client, batch: Batch) -> impl Future<Output = Outcome> {
    client.commit_outcome(batch).inspect(|outcome| {
        if matches!(outcome, Outcome::NotAttempted(_) | Outcome::Unknown(_)) {
            shared.undecided.fetch_add(1, Ordering::Relaxed);
        }
    })
}
