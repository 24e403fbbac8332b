//! One order update, from its read to the last check that it calls for.
//!
//! The clock stops at the client library's answer. Whatever follows is verification, and extra
//! load on the cluster.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use kore_client::Client;
use kore_model::{Batch, Doubt, Expect, Instant, Outcome, Refusal, Rejection, RequestId, Verdict};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::OwnedSemaphorePermit;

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
pub struct Errand {
    gateway: Arc<Gateway>,
    rng: SmallRng,
    _room: OwnedSemaphorePermit,
}

/// A batch that was sent, in a form from which it can be made again.
struct Sent {
    update: Update,
    expect: Expect,
    id: RequestId,
    at: Instant,
}

impl Sent {
    fn batch(&self) -> Batch {
        self.update.batch(self.expect.clone()).with_id(self.id.clone())
    }
}

impl Errand {
    pub fn new(gateway: Arc<Gateway>, room: OwnedSemaphorePermit, seed: u64) -> Self {
        Self { gateway, rng: SmallRng::seed_from_u64(seed), _room: room }
    }

    pub async fn read_back(mut self, order: Order) {
        let client = self.any_client();
        audit::status(&self.gateway.shared, &self.gateway.clients[client], order).await;
    }

    pub async fn update(mut self, order: Order, intended: Instant) {
        let client = self.any_client();
        let Gateway { shared, clients, tally, .. } = &*self.gateway;
        tally.lock().started(intended, shared.clock.now());
        let update = shared.payloads.update(&order, intended, &mut self.rng);
        let partitions = update.label.partitions;
        shared.pauses.iter().for_each(|pauses| pauses.began(partitions, intended));

        let answer = read_and_commit(shared, &clients[client], &order, update).await;

        let (committed, now) =
            (matches!(answer, Ok((_, Outcome::Committed(_)))), shared.clock.now());
        tally.lock().ended(intended, committed, now);
        shared.pauses.iter().for_each(|pauses| pauses.ended(partitions, committed, now));
        match answer {
            Ok((sent, outcome)) => self.follow_up(order, &sent, outcome).await,
            Err(Unread::NoAnswer) => self.pass_on(order),
            Err(Unread::WrongAnswer) => {}
        }
    }

    /// The rarer steps are boxed, to keep every update's future small.
    async fn follow_up(&mut self, order: Order, sent: &Sent, outcome: Outcome) {
        let receipt = match outcome {
            Outcome::Committed(receipt) => receipt,
            Outcome::Refused(refusal) if refusal.is_retryable() => {
                self.pass_on(order);
                return self.check_claim_sometimes(sent, None).await;
            }
            other => match Box::pin(self.settle(sent, other)).await {
                Some(Ok(receipt)) => receipt,
                // Nobody else writes this order, and it was read a moment ago.
                Some(Err(rejection)) => {
                    return self.wrong("committed", Outcome::Rejected(rejection));
                }
                None => return self.shared().verifier.unsettled(&sent.update),
            },
        };
        let (Shared { verifier, clock, .. }, mut moved) = (self.shared(), order);
        let claim = verifier.committed(&mut moved, &sent.update, &receipt, sent.at, clock.now());
        if claim.is_none() {
            return;
        }
        self.pass_on(moved);
        if self.rng.random_bool(RESENT) {
            Box::pin(self.resend(sent, Ok(receipt))).await;
        }
        self.check_claim_sometimes(sent, claim).await;
        if order.status.is_some() && self.rng.random_bool(RIVALLED) {
            Box::pin(self.lose_race(order, sent)).await;
        }
    }

    /// Sends the same batch from any client, until there is a verdict.
    async fn settle(&mut self, sent: &Sent, mut outcome: Outcome) -> Option<Verdict> {
        loop {
            match outcome {
                Outcome::Committed(receipt) => return Some(Ok(receipt)),
                Outcome::Rejected(rejection) => return Some(Err(rejection)),
                Outcome::Refused(Refusal::Invalid(_)) => self.wrong("valid", outcome),
                Outcome::Unknown(Doubt::TooOld) => {}
                _ if self.shared().clock.now() > sent.at + SETTLED_WITHIN => {}
                Outcome::Refused(_) | Outcome::Unknown(_) => {
                    audit::back_off().await;
                    outcome = self.send(sent).await;
                    continue;
                }
            }
            return None;
        }
    }

    async fn resend(&mut self, sent: &Sent, first: Verdict) {
        let outcome = self.send(sent).await;
        match self.settle(sent, outcome).await {
            Some(second) if second == first => {}
            Some(second) => self.wrong(format!("answered {first:?} again"), second.into()),
            None => self.shared().verifier.unchecked(),
        }
    }

    /// The order's next read shows that the loser set no status, and the ledger that it published
    /// no event.
    async fn lose_race(&mut self, order: Order, winner: &Sent) {
        let Gateway { shared, clients, .. } = &*self.gateway;
        let at = shared.clock.now();
        let update = shared.payloads.update(&order, at, &mut self.rng);
        let expect = winner.expect.clone();
        let id = clients[0].mint_id(&update.batch(expect.clone()));
        let loser = Sent { update, expect, id, at };
        let outcome = self.send(&loser).await;
        match self.settle(&loser, outcome).await {
            Some(Err(Rejection::ConditionFailed { condition, .. }))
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
        audit::key(shared, &clients[client], &sent.update.claim_key, claim).await;
    }

    async fn send(&mut self, sent: &Sent) -> Outcome {
        let client = self.any_client();
        commit(self.shared(), &self.gateway.clients[client], sent.batch()).await
    }

    /// To any gateway, and so to any client.
    fn pass_on(&mut self, order: Order) {
        let Shared { waiting, clock, .. } = &*self.gateway.shared;
        waiting[self.rng.random_range(0..waiting.len())].lock().push(clock.now(), order);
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
    NoAnswer,
    /// The order is then given up, so that one fault is reported once.
    WrongAnswer,
}

/// The part that is timed.
async fn read_and_commit(
    shared: &Shared,
    client: &Client,
    order: &Order,
    update: Update,
) -> Result<(Sent, Outcome), Unread> {
    let found = client.get(update.status_key.clone()).await.map_err(|_| Unread::NoAnswer)?;
    let at = shared.clock.now();
    if !shared.verifier.read(&update.status_key.bytes, order.status, found.as_ref(), at) {
        return Err(Unread::WrongAnswer);
    }
    let expect = found.map_or(Expect::Absent, |row| Expect::Version(row.version));
    let mut batch = update.batch(expect.clone());
    shared.saboteur.spoil(&mut batch, at);
    let id = client.mint_id(&batch);
    let outcome = commit(shared, client, batch.with_id(id.clone())).await;
    Ok((Sent { update, expect, id, at }, outcome))
}

async fn commit(shared: &Shared, client: &Client, batch: Batch) -> Outcome {
    let outcome = client.commit(batch).await;
    if matches!(outcome, Outcome::Refused(_) | Outcome::Unknown(_)) {
        shared.undecided.fetch_add(1, Ordering::Relaxed);
    }
    outcome
}
