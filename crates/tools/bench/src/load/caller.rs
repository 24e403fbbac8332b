//! How the application calls its client: once, or impatiently.

use std::time::Duration;

use kore_client::Client;
use kore_model::{Instant, Outcome, UnknownOutcome};

/// An impatient caller goes on for as long as a patient one's single call may take.
const GIVE_UP_AFTER: Duration = Duration::from_secs(5);

/// The timeout and the retries of the calls that are timed. Checks are always patient.
#[derive(Clone, Copy, Debug)]
pub enum Caller {
    /// It makes each call once, with the library's default timeout.
    Patient,
    /// It gives each call this long, and repeats one that fails at once, with no backoff.
    Impatient(Duration),
}

impl Caller {
    /// Returns a handle to the same client, with this caller's timeout.
    pub fn handle(self, client: &Client) -> Client {
        match self {
            Self::Patient => client.clone(),
            Self::Impatient(timeout) => client.with_timeout(timeout),
        }
    }

    /// Whether it repeats a failed call of an update that was meant to start at `intended`.
    pub fn repeats(self, intended: Instant, now: Instant) -> bool {
        matches!(self, Self::Impatient(_)) && now < intended + GIVE_UP_AFTER
    }
}

/// Whether sending the batch again could get a final outcome.
pub fn is_open(outcome: &Outcome) -> bool {
    match outcome {
        Outcome::NotAttempted(refusal) => refusal.is_retryable(),
        Outcome::Unknown(why) => *why != UnknownOutcome::TooOld,
        Outcome::Committed(_) | Outcome::Aborted(_) => false,
    }
}
