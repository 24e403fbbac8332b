//! Enforces a user's quotas of connections, requests and bytes on this node.
//!
//! A debt has no cap. Many reads may be under way when a bucket empties, and all are paid for afterwards.

use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use kore_control::Quotas;
use kore_model::{Instant, NotAttempted};

/// The size of a token bucket: a user who has been idle may use this much of its rate at once.
const BURST: Duration = Duration::from_secs(1);
/// A user is told to wait no longer than this, whatever its debt, since its quota may be raised.
const WAIT_MAX: Duration = Duration::from_secs(10);
/// However low its quota, a user may have this many copies of the map each second.
const MAPS_PER_SECOND_MIN: NonZero<u64> = NonZero::new(10).unwrap();
pub const RECONNECT_AFTER: Duration = Duration::from_secs(1);

/// What one user is using of this node, across all its connections.
#[derive(Default)]
pub struct QuotaUsage {
    connections: Arc<AtomicU64>,
    requests: TokenBucket,
    bytes: TokenBucket,
    /// Lets requests have half of the rate while reads of events keep `bytes` in debt. A tail takes each byte
    /// as it comes, so the handler of its events could otherwise neither get nor write.
    request_bytes: TokenBucket,
    /// Calls to groups wait only for this one. A consumer that is behind keeps `bytes` in debt with its reads,
    /// and would lose its partitions without ever committing.
    group_bytes: TokenBucket,
    /// Copies of the map have their own bucket, so that a user who is over its quota can still find
    /// its leaders.
    maps: TokenBucket,
    /// So do requests for a partition's term, since the gets that they confirm are counted at their
    /// leaders. A client that is refused one lets the leader confirm its get.
    terms: TokenBucket,
}

/// Counts one connection against its user's quota, until it is dropped.
pub struct ConnectionPermit(Arc<AtomicU64>);

/// A token bucket, kept as the time in nanoseconds at which it will be full again (GCRA).
#[derive(Default)]
pub struct TokenBucket(AtomicU64);

impl QuotaUsage {
    pub fn connect(&self, quotas: &Quotas) -> Result<ConnectionPermit, NotAttempted> {
        let limit = quotas.connections.map_or(u64::MAX, NonZero::get);
        let taken = self.connections.fetch_update(Relaxed, Relaxed, |n| (n < limit).then(|| n + 1));
        taken.map_err(|_| NotAttempted::Busy { retry_after: RECONNECT_AFTER })?;
        Ok(ConnectionPermit(self.connections.clone()))
    }

    /// Counts a request, or returns how long it must wait. The clock is read only if there is a
    /// quota.
    pub fn admit(
        &self,
        quotas: &Quotas,
        bytes: usize,
        now: impl Fn() -> Instant,
    ) -> Result<(), Duration> {
        let weight = if self.read_delay(quotas, &now).is_some() { 2 } else { 1 };
        self.admit_to(&self.request_bytes, quotas, weight * bytes, &now)?;
        self.add_read(quotas, bytes, now);
        Ok(())
    }

    /// The same, for a fetch of events, which waits until all earlier bytes are paid for.
    pub fn admit_fetch(
        &self,
        quotas: &Quotas,
        bytes: usize,
        now: impl FnOnce() -> Instant,
    ) -> Result<(), Duration> {
        self.admit_to(&self.bytes, quotas, bytes, now)
    }

    /// The same, for a call to a group. Its bytes count like any others, but it waits only for such calls'.
    pub fn admit_group_call(
        &self,
        quotas: &Quotas,
        bytes: usize,
        now: impl Fn() -> Instant,
    ) -> Result<(), Duration> {
        self.admit_to(&self.group_bytes, quotas, bytes, &now)?;
        if let Some(limit) = quotas.bytes_per_second {
            self.request_bytes.add(bytes, limit, now());
        }
        self.add_read(quotas, bytes, now);
        Ok(())
    }

    fn admit_to(
        &self,
        bucket: &TokenBucket,
        quotas: &Quotas,
        bytes: usize,
        now: impl FnOnce() -> Instant,
    ) -> Result<(), Duration> {
        let Quotas { requests_per_second, bytes_per_second, .. } = *quotas;
        if requests_per_second.or(bytes_per_second).is_none() {
            return Ok(());
        }
        let now = now();
        let rates = [(&self.requests, requests_per_second, 1), (bucket, bytes_per_second, bytes)];
        let rates =
            rates.into_iter().filter_map(|(rate, limit, count)| Some((rate, limit?, count)));
        if let Some(wait) = rates.clone().filter_map(|(rate, ..)| rate.wait(now)).max() {
            return Err(wait);
        }
        for (rate, limit, count) in rates {
            rate.add(count, limit, now);
        }
        Ok(())
    }

    /// Counts a copy of the cluster map, or returns how long it must wait.
    pub fn admit_map(&self, quotas: &Quotas, now: Instant) -> Result<(), Duration> {
        let Some(limit) = quotas.requests_per_second else { return Ok(()) };
        self.maps.take(limit.max(MAPS_PER_SECOND_MIN), now)
    }

    /// Counts a request for a partition's term, or returns how long it must wait.
    pub fn admit_term(
        &self,
        quotas: &Quotas,
        now: impl FnOnce() -> Instant,
    ) -> Result<(), Duration> {
        let Some(limit) = quotas.requests_per_second else { return Ok(()) };
        self.terms.take(limit, now())
    }

    /// Counts bytes that have already been read.
    pub fn add_read(&self, quotas: &Quotas, bytes: usize, now: impl FnOnce() -> Instant) {
        if let Some(limit) = quotas.bytes_per_second {
            self.bytes.add(bytes, limit, now());
        }
    }

    /// How long a read must wait before it asks again.
    pub fn read_delay(&self, quotas: &Quotas, now: impl FnOnce() -> Instant) -> Option<Duration> {
        quotas.bytes_per_second.and_then(|_| self.bytes.wait(now()))
    }

    /// Forgives the debts, so that a quota that was far too low has no effect once it is raised.
    pub fn forgive(&self) {
        self.requests.0.store(0, Relaxed);
        self.bytes.0.store(0, Relaxed);
        self.request_bytes.0.store(0, Relaxed);
        self.group_bytes.0.store(0, Relaxed);
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        let counted = self.0.fetch_sub(1, Relaxed);
        assert!(counted > 0, "a connection must be counted until its permit is dropped");
    }
}

impl TokenBucket {
    /// Returns how long to wait if the bucket is empty. Otherwise any request may pass, even one
    /// larger than the bucket, which puts the user in debt.
    pub fn wait(&self, now: Instant) -> Option<Duration> {
        let debt = Duration::from_nanos(self.0.load(Relaxed)).checked_sub(now - Instant(0) + BURST);
        debt.map(|debt| debt.clamp(Duration::from_millis(1), WAIT_MAX))
    }

    /// Takes one token, or returns how long to wait for it.
    fn take(&self, per_second: NonZero<u64>, now: Instant) -> Result<(), Duration> {
        self.wait(now).map_or(Ok(()), Err)?;
        self.add(1, per_second, now);
        Ok(())
    }

    /// Takes `count` tokens from a bucket that refills at `per_second`.
    pub fn add(&self, count: usize, per_second: NonZero<u64>, now: Instant) {
        let now = (now - Instant(0)).as_nanos() as u64;
        let cost = (count as u64).saturating_mul(1_000_000_000) / per_second;
        let add = |full: u64| Some(full.max(now).saturating_add(cost));
        _ = self.0.fetch_update(Relaxed, Relaxed, add);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_user_gets_one_burst_and_then_its_rate() {
        let quotas = Quotas { requests_per_second: NonZero::new(100), ..Quotas::default() };
        let usage = QuotaUsage::default();
        let admitted = |millis: u64| {
            let now = Instant(0) + Duration::from_millis(millis);
            (0..1000).filter(|_| usage.admit(&quotas, 1, || now).is_ok()).count()
        };
        assert_eq!([5000, 5000, 5500, 60_000].map(admitted), [100, 0, 50, 100]);
    }

    #[test]
    fn a_large_request_passes_and_is_paid_for_afterwards() {
        let quotas = Quotas { bytes_per_second: NonZero::new(1000), ..Quotas::default() };
        let (usage, now) = (QuotaUsage::default(), || Instant(0));
        assert_eq!(usage.admit(&quotas, 4000, now), Ok(()));
        assert_eq!(usage.admit(&quotas, 1, now), Err(Duration::from_secs(3)));
        usage.add_read(&quotas, 1000, now);
        assert_eq!(usage.read_delay(&quotas, now), Some(Duration::from_secs(4)));
    }

    #[test]
    fn a_tail_and_a_writer_share_their_users_rate() {
        let quotas = Quotas { bytes_per_second: NonZero::new(1000), ..Quotas::default() };
        let (usage, mut read, mut written) = (QuotaUsage::default(), 0, 0);
        for step in 0..100_000 {
            let now = || Instant(0) + Duration::from_millis(10 * step);
            if usage.read_delay(&quotas, now).is_none() {
                usage.add_read(&quotas, 5000, now);
                read += 5000;
            }
            written += usage.admit(&quotas, 100, now).map_or(0, |()| 100);
        }
        assert!(
            [read, written].iter().all(|it| (490_000..510_000).contains(it)),
            "{read} and {written}"
        );
    }

    #[test]
    fn reads_that_end_together_are_all_paid_for() {
        let quotas = Quotas { bytes_per_second: NonZero::new(1000), ..Quotas::default() };
        let usage = QuotaUsage::default();
        (0..100).for_each(|_| usage.add_read(&quotas, 9000, || Instant(0)));
        let may_read = |seconds| {
            usage.admit_fetch(&quotas, 0, || Instant(0) + Duration::from_secs(seconds)).is_ok()
        };
        assert_eq!([61, 898, 900].map(may_read), [false, false, true]);
    }
}
