//! One closed loop of a client. A transfer that loses a race is not tried again: the next is.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use kore_client::Client;
use kore_model::{AbortReason, Add, Batch, Event, Expect, Instant, Mutation, Outcome, Version};
use rand::rngs::SmallRng;
use rand::seq::index::sample;
use rand::{Rng, RngCore, SeedableRng};

use super::books::{Books, Leg};
use super::{Mix, Score};
use crate::job::STREAM;
use crate::load::{Clock, audit};
use crate::verify::Violation;

const EVENT_BYTES: usize = 300;
const AMOUNTS: Range<i64> = 1..100;
/// Within the minute for which a request ID is remembered.
const SETTLED_WITHIN: Duration = Duration::from_secs(45);

/// Makes one transfer or read after another, each as soon as the last is answered.
pub struct ClientLoop {
    mix: Mix,
    books: Arc<Books>,
    clock: Clock,
    measured: Range<Instant>,
    rng: SmallRng,
}

/// How one transfer or read ended.
enum TransferResult {
    Read,
    Transferred,
    /// Another transfer came first, or the payer had too little.
    Lost,
    Failed,
}

impl ClientLoop {
    pub fn new(mix: Mix, books: Arc<Books>, clock: Clock, measured: Range<Instant>) -> Self {
        Self { mix, books, clock, measured, rng: SmallRng::from_rng(&mut rand::rng()) }
    }

    pub async fn work(mut self, client: &Client) -> Score {
        let mut score = Score::default();
        while let began = self.clock.now()
            && began < self.measured.end
        {
            let result = if self.rng.random_ratio(self.mix.read_percent, 100) {
                let account = self.rng.random_range(self.books.accounts());
                self.get(client, account)
                    .await
                    .map_or(TransferResult::Failed, |_| TransferResult::Read)
            } else {
                self.transfer(client).await
            };
            let took = Some(self.clock.now() - began);
            match result {
                _ if began < self.measured.start => {}
                TransferResult::Read => score.reads.record(took),
                TransferResult::Transferred => score.transfers.record(took),
                TransferResult::Lost => score.lost += 1,
                TransferResult::Failed => score.failed += 1,
            }
        }
        score
    }

    async fn get(&self, client: &Client, account: usize) -> Option<(Version, i64)> {
        let newest = self.books.newest(account);
        let row = client.get(Books::key(account)).await.ok()?;
        let balance = self.books.read(account, newest, row.as_ref())?;
        Some((row?.version, balance))
    }

    async fn transfer(&mut self, client: &Client) -> TransferResult {
        let (legs, event) = self.draw();
        let batch = match self.mix.swap {
            true => self.swaps(client, &legs).await,
            false => Ok(adds(&legs, self.mix.escrow)),
        };
        let batch = match batch {
            Ok(batch) => batch.append(STREAM, event.clone()),
            Err(result) => return result,
        };
        let (id, sent) = (client.generate_id(&batch), self.clock.now());
        let batch = batch.with_id(id);
        let mut outcome = client.commit_outcome(batch.clone()).await;
        let is_in_doubt = matches!(outcome, Outcome::Unknown(_));
        while is_in_doubt && matches!(outcome, Outcome::Unknown(_) | Outcome::NotAttempted(_)) {
            if self.clock.now() > sent + SETTLED_WITHIN {
                self.books.unsettled();
                break;
            }
            outcome = audit::retry(|| client.commit_outcome(batch.clone())).await;
        }
        match outcome {
            Outcome::Committed(receipt) => {
                self.books.committed(&legs, &event, &receipt);
                if is_in_doubt { TransferResult::Failed } else { TransferResult::Transferred }
            }
            Outcome::Aborted(
                AbortReason::ConditionFailed { .. } | AbortReason::OutOfBounds { .. },
            ) => TransferResult::Lost,
            Outcome::Aborted(why) => {
                let (expected, answer) = ("run".into(), why.to_string());
                self.books.flag(Violation::WrongAnswer { expected, answer });
                TransferResult::Failed
            }
            Outcome::NotAttempted(_) | Outcome::Unknown(_) => TransferResult::Failed,
        }
    }

    /// The payer's leg comes first, and the event is keyed as the payer's account is.
    fn draw(&mut self) -> (Vec<Leg>, Event) {
        let accounts = sample(&mut self.rng, self.mix.accounts, self.mix.legs).into_iter();
        let mut legs: Vec<Leg> = accounts.map(|it| (it, self.rng.random_range(AMOUNTS))).collect();
        legs[0].1 = -legs[1..].iter().map(|(_, amount)| amount).sum::<i64>();
        let mut value = vec![0; EVENT_BYTES];
        self.rng.fill_bytes(&mut value);
        let event = Event::new(Books::key(legs[0].0).bytes, value);
        (legs, event)
    }

    async fn swaps(&self, client: &Client, legs: &[Leg]) -> Result<Batch, TransferResult> {
        let found = join_all(legs.iter().map(|&(account, _)| self.get(client, account))).await;
        legs.iter().zip(found).try_fold(Batch::new(), |batch, (&(account, delta), found)| {
            let ((version, balance), key) =
                (found.ok_or(TransferResult::Failed)?, Books::key(account));
            let balance =
                Some(balance + delta).filter(|&left| left >= 0).ok_or(TransferResult::Lost)?;
            let value = self.books.value(account, balance);
            Ok(batch.expect(key.clone(), Expect::Version(version)).put(key, value))
        })
    }
}

fn adds(legs: &[Leg], is_escrow: bool) -> Batch {
    legs.iter().fold(Batch::new(), |batch, &(account, delta)| {
        let floor = (delta < 0).then_some(0);
        let add = Mutation::add(Add { delta, floor, ceiling: None }, is_escrow);
        batch.write(Books::key(account), add)
    })
}
