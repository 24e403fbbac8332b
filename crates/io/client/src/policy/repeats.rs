//! Paces the calls that an application repeats because they have just failed.
//!
//! The retry budget sees only the library's own retries. A caller with a short timeout that retries
//! at once turns an outage's backlog into many times the usual load. Every call then takes longer
//! than its timeout, and the backlog grows for good. See `journal/retry-storm.md`.
//!
//! - A *repeat* is a call with the [digest](RequestDigest) of one that has just failed. No other call ever
//!   waits here.
//! - Each copy of a repeat costs a *turn*, which comes back if the call is served. Prompt responses
//!   earn more turns, so repeats use the capacity that is spare, and stop growing once queues form.
//! - A turn also comes with time, so a client whose calls have all failed finds the cluster again.
//! - A repeat that gets no turn waits, unsent, until about its deadline. So its caller cannot spin.

use std::collections::BTreeMap;
use std::time::Duration;

use hashbrown::HashMap;
use kore_model::{Append, Instant, Key, Request};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Credit is counted in prompt responses.
const TURN: u32 = 4;
/// The most that is saved up before anything fails. All of a cluster's clients may spend it at once.
const CREDIT_MAX: u32 = 4 * TURN;
/// After this long without a copy, the next one needs no credit.
pub const PROBE_GAP: Duration = Duration::from_millis(100);
/// A response is prompt if it takes no more than this part of its call's timeout.
const PROMPT_DIVISOR: u32 = 4;
/// A failure is remembered for at least this long.
const MEMORY: Duration = Duration::from_secs(1);
const FAILURES_MAX: usize = 1 << 16;
/// A waiting repeat ends this much early if another ends then, so that many share one timer.
const DEADLINE_SLACK: Duration = Duration::from_millis(20);

/// Stands for a request's keys, and for its first event if it writes no key. It leaves out the ID, the
/// versions and the rows' values, which a caller may make anew for its retry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RequestDigest(u64);

/// A client's recent failures, and their repeats that wait for a turn.
#[derive(Debug)]
pub struct RepeatPacer<T> {
    /// How many failures of each request have yet to be repeated, and when the last one was.
    failures: HashMap<RequestDigest, (u32, Instant)>,
    failures_max: usize,
    forget_at: Instant,
    credit: u32,
    next_probe: Instant,
    /// How late the last timer was. A client that is itself busy reads responses that late too.
    own_delay: Duration,
    /// By deadline, and then by a number that is unique.
    waiting: BTreeMap<(Instant, u64), T>,
}

impl RequestDigest {
    /// Only gets and batches come in the numbers that make a storm.
    pub fn of(request: &Request) -> Option<Self> {
        let add = |digest, bytes: &[u8]| xxh3_64_with_seed(bytes, digest);
        let add_key = |digest, key: &Key| {
            let routing_key = key.routing_key.as_deref().unwrap_or_default();
            [key.table.as_bytes(), routing_key, &key.bytes].into_iter().fold(digest, add)
        };
        match request {
            Request::Get(key) => Some(Self(add_key(0, key))),
            Request::Batch(batch) => {
                let append = batch.events.first().filter(|_| batch.writes.is_empty());
                let event = append.into_iter().flat_map(|Append { stream, event, .. }| {
                    [Some(stream.as_bytes()), event.key.as_deref(), event.value.as_deref()]
                });
                Some(Self(event.flatten().fold(batch.keys().fold(1, add_key), add)))
            }
            _ => None,
        }
    }
}

impl<T> Default for RepeatPacer<T> {
    fn default() -> Self {
        Self {
            failures: HashMap::new(),
            failures_max: FAILURES_MAX,
            forget_at: Instant(0),
            credit: CREDIT_MAX,
            next_probe: Instant(0),
            own_delay: Duration::ZERO,
            waiting: BTreeMap::new(),
        }
    }
}

impl<T> RepeatPacer<T> {
    /// Remembers no more failures.
    pub fn disable(&mut self) {
        self.failures_max = 0;
    }

    pub fn note_failure(&mut self, now: Instant, request: RequestDigest) {
        if self.failures.len() < self.failures_max {
            let (count, at) = self.failures.entry(request).or_default();
            (*count, *at) = (*count + 1, now);
        }
    }

    /// Returns a new call's digest if the call is a repeat. Each failure has at most one.
    pub fn recognize(&mut self, now: Instant, request: &Request) -> Option<RequestDigest> {
        (!self.failures.is_empty()).then_some(())?;
        if now >= self.forget_at {
            self.forget_at = now + MEMORY;
            self.failures.retain(|_, &mut (_, at)| now < at + MEMORY);
            self.failures.shrink_to_fit();
        }
        let digest = RequestDigest::of(request)?;
        let (count, at) = self.failures.remove(&digest)?;
        self.failures.extend((count > 1).then(|| (digest, (count - 1, at))));
        Some(digest)
    }

    pub fn note_served(&mut self, is_repeat: bool, took: Duration, timeout: Duration) {
        let is_prompt = took.saturating_sub(self.own_delay) <= timeout / PROMPT_DIVISOR;
        let earned = u32::from(is_repeat) * TURN + u32::from(is_prompt);
        // Callers that have just been told of a failure will be back for their turns.
        self.credit = (self.credit + earned).min(CREDIT_MAX + self.failures.len() as u32 * TURN);
    }

    pub fn note_timer(&mut self, now: Instant) {
        self.own_delay = self.next_timer().map_or(Duration::ZERO, |due| now - due);
    }

    /// Returns whether a copy of a repeat may be sent now.
    pub fn take_turn(&mut self, now: Instant) -> bool {
        let has_turn = self.has_turn(now);
        if has_turn {
            (self.credit, self.next_probe) = (self.credit.saturating_sub(TURN), now + PROBE_GAP);
        }
        has_turn
    }

    pub fn hold(&mut self, deadline: Instant, number: u64, call: T) {
        self.waiting.insert((deadline, number), call);
    }

    /// Removes a call that has run out of time.
    pub fn pop_expired(&mut self, now: Instant) -> Option<T> {
        let first = self.waiting.first_entry()?;
        (first.key().0 <= now + DEADLINE_SLACK).then(|| first.remove())
    }

    /// If there is a turn, removes the call with the most time left, which is likeliest to be served.
    pub fn pop_next(&mut self, now: Instant) -> Option<T> {
        (!self.waiting.is_empty() && self.has_turn(now)).then_some(())?;
        self.waiting.pop_last().map(|(_, call)| call)
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = (u64, T)> + use<T> {
        std::mem::take(&mut self.waiting).into_iter().map(|((_, number), call)| (number, call))
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn next_timer(&self) -> Option<Instant> {
        (!self.waiting.is_empty()).then_some(())?;
        self.waiting.first_key_value().map(|(&(deadline, _), _)| deadline.min(self.next_probe))
    }

    fn has_turn(&self, now: Instant) -> bool {
        self.credit >= TURN || now >= self.next_probe
    }
}
