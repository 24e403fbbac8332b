//! Runs order updates, each from its get to its last check.
//!
//! The clock stops at the client library's answer. Whatever follows is verification, and extra
//! load on the cluster.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use kore_client::{Client, Error};
use kore_model::{
    AbortReason, Batch, Expect, FinalOutcome, Instant, NotAttempted, Outcome, RequestId, Row,
    UnknownOutcome, Version,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::oneshot;

use super::caller::is_open;
use super::gateway::Gateway;
use super::{Shared, audit};
use crate::job::{Order, RESENT, Update};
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
struct Sent {
    update: Update,
    /// Of the status that was read.
    version: Option<Version>,
    id: RequestId,
    at: Instant,
}

impl Sent {
    fn batch(&self) -> Batch {
        self.update.batch(expect(self.version)).with_id(self.id.clone())
    }
}

impl UpdateTask {
    pub fn new(gateway: Arc<Gateway>, seed: u64) -> Self {
        Self { gateway, rng: SmallRng::seed_from_u64(seed) }
    }

    /// Runs this update, and then each one that its gateway hands it.
    pub async fn run(mut self, mut order: Order, mut intended: Instant) {
        loop {
            self.update(&order, intended).await;
            self.gateway.note_end();
            let (idle, handed) = oneshot::channel();
            self.gateway.idle_tasks.lock().push(idle);
            let Ok(next) = handed.await else { return };
            (order, intended) = next;
        }
    }

    /// Its blocks end what they hold, which would otherwise stay in the future.
    async fn update(&mut self, order: &Order, intended: Instant) {
        let (client, claim) = (self.any_client(), self.rng.random());
        let Gateway { shared, timed_clients, tally, .. } = &*self.gateway;
        let client = &timed_clients[client];
        let get = client.get(shared.payloads.status_key(order));
        tally.lock().started(intended, shared.clock.now());
        let partitions = || shared.payloads.partitions(order, claim);
        shared.pauses.iter().for_each(|pauses| pauses.began(partitions(), intended));
        let end = |committed| {
            let now = shared.clock.now();
            tally.lock().ended(intended, order.heat, committed, now);
            shared.pauses.iter().for_each(|pauses| pauses.ended(partitions(), committed, now));
            now
        };
        let repeats = || shared.caller.repeats(intended, shared.clock.now());

        let (sent, committing) = {
            let found = match get.await {
                Err(error) if error.is_retryable() && repeats() => {
                    Box::pin(repeat_get(shared, client, order, repeats)).await
                }
                found => found,
            };
            let Ok(found) = found else { return self.pass_on(*order, end(false)) };
            let (key, at) = (shared.payloads.status_key_bytes(order), shared.clock.now());
            if !shared.verifier.read(&key, order.status, found.as_ref(), at) {
                // The order is given up, so that one fault is reported once.
                end(false);
                return;
            }
            let version = found.map(|row| row.version);
            // Made only now, its bytes are in the cache when they are sent.
            let update = shared.payloads.update(order, claim, intended, &mut self.rng);
            let mut batch = update.batch(expect(version));
            shared.saboteur.spoil(&mut batch, at);
            let id = client.generate_id(&batch);
            let committing = commit(shared, client, batch.with_id(id.clone()));
            (Sent { update, version, id, at }, committing)
        };
        let mut outcome = committing.await;
        if is_open(&outcome) {
            outcome = Box::pin(repeat_commit(shared, client, &sent, outcome, repeats)).await;
        }
        let now = end(matches!(outcome, Outcome::Committed(_)));
        self.follow_up(order, &sent, outcome, now).await;
    }

    /// The rarer steps are boxed, to keep every update's future small.
    async fn follow_up(&mut self, order: &Order, sent: &Sent, outcome: Outcome, mut now: Instant) {
        let receipt = match outcome {
            Outcome::Committed(receipt) => receipt,
            Outcome::NotAttempted(refusal) if refusal.is_retryable() => {
                self.pass_on(*order, now);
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
                None => return self.shared().verifier.unsettled(&sent.update),
            },
        };
        let (verifier, mut moved) = (&self.shared().verifier, *order);
        let claim = verifier.committed(&mut moved, &sent.update, &receipt, sent.at, now);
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
    async fn settle(&mut self, sent: &Sent, mut outcome: Outcome) -> Option<FinalOutcome> {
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

    async fn resend(&mut self, sent: &Sent, first: FinalOutcome) {
        let outcome = self.send(sent).await;
        match self.settle(sent, outcome).await {
            Some(second) if second == first => {}
            Some(second) => self.wrong(format!("answered {first:?} again"), second.into()),
            None => self.shared().verifier.unchecked(),
        }
    }

    /// The order's next read shows that the loser set no status, and the matcher that it published
    /// no event.
    async fn lose_race(&mut self, order: &Order, winner: &Sent) {
        let Gateway { shared, clients, .. } = &*self.gateway;
        let at = shared.clock.now();
        let update = shared.payloads.update(order, self.rng.random(), at, &mut self.rng);
        let id = clients[0].generate_id(&update.batch(expect(winner.version)));
        let loser = Sent { update, version: winner.version, id, at };
        let outcome = self.send(&loser).await;
        match self.settle(&loser, outcome).await {
            Some(Err(AbortReason::ConditionFailed { condition, .. }))
                if condition as usize == Update::STATUS => {}
            Some(other) => self.wrong("rejected for its stale version", other.into()),
            None => self.shared().verifier.unchecked(),
        }
        self.check_claim(&loser, None).await;
    }

    async fn check_claim_sometimes(&mut self, sent: &Sent, claim: Option<Stored>) {
        if self.rng.random_bool(CLAIMS_CHECKED) {
            Box::pin(self.check_claim(sent, claim)).await;
        }
    }

    async fn check_claim(&mut self, sent: &Sent, claim: Option<Stored>) {
        let client = self.any_client();
        let Gateway { shared, clients, .. } = &*self.gateway;
        audit::key(shared, &clients[client], &sent.update.claim_key(), claim).await;
    }

    async fn send(&mut self, sent: &Sent) -> Outcome {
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

fn expect(status: Option<Version>) -> Expect {
    status.map_or(Expect::Absent, Expect::Version)
}

async fn repeat_get(
    shared: &Shared,
    client: &Client,
    order: &Order,
    repeats: impl Fn() -> bool,
) -> Result<Option<Row>, Error> {
    loop {
        match client.get(shared.payloads.status_key(order)).await {
            Err(error) if error.is_retryable() && repeats() => {}
            found => return found,
        }
    }
}

async fn repeat_commit(
    shared: &Shared,
    client: &Client,
    sent: &Sent,
    mut outcome: Outcome,
    repeats: impl Fn() -> bool,
) -> Outcome {
    while is_open(&outcome) && repeats() {
        match commit(shared, client, sent.batch()).await {
            // A refusal of this call says nothing of an earlier one.
            Outcome::NotAttempted(_) if matches!(outcome, Outcome::Unknown(_)) => {}
            later => outcome = later,
        }
    }
    outcome
}

fn commit(shared: &Shared, client: &Client, batch: Batch) -> impl Future<Output = Outcome> {
    client.commit_outcome(batch).inspect(|outcome| {
        if matches!(outcome, Outcome::NotAttempted(_) | Outcome::Unknown(_)) {
            shared.undecided.fetch_add(1, Ordering::Relaxed);
        }
    })
}
