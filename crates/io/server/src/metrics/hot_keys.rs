//! Estimates which keys the most requests name, from a sample.
//!
//! Each thread samples about 200 requests a second however many it sees, and weighs each sample by
//! the requests that it stands for. Any other request costs it one increment and one comparison.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use kore_model::{Append, Instant, Key, Name, Request};
use parking_lot::Mutex;

use super::{Counter, all_threads, local};
use crate::os::clock;

const SAMPLE_EVERY: Duration = Duration::from_millis(5);
/// Bounds how long a thread takes to notice that its traffic has fallen.
const MEAN_GAP_MAX: u64 = 256;
const SAMPLES_MAX: usize = 512;
/// How many of a batch's keys are sampled. A wider batch is judged by its first keys.
const KEYS_PER_SAMPLE_MAX: usize = 8;
/// Longer keys are truncated to this.
const KEY_BYTES_MAX: usize = 128;
const WINDOW: Duration = Duration::from_secs(5);
/// A key is reported only if it is in this many samples. Fewer could be chance.
const OCCURRENCES_MIN: u64 = 3;

/// One thread's recent samples.
#[derive(Default)]
pub struct KeySampler {
    since_sample: Counter,
    gap: Counter,
    samples: Mutex<VecDeque<Sample>>,
}

struct Sample {
    at: Instant,
    weight: u64,
    keys: Vec<SampledKey>,
}

/// A key of a table, or an event's key in a stream.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SampledKey {
    pub is_event: bool,
    pub name: Name,
    pub key: Vec<u8>,
    pub routing_key: Option<Vec<u8>>,
}

pub fn observe(request: &Request) {
    local(|it| it.keys.observe(request, clock::instant));
}

/// The keys with the most requests a second, hottest first.
pub fn hottest(count: usize) -> Vec<(SampledKey, f64)> {
    estimate(all_threads().into_iter().map(|thread| &thread.keys), clock::instant(), count)
}

fn estimate<'a>(
    samplers: impl Iterator<Item = &'a KeySampler>,
    now: Instant,
    count: usize,
) -> Vec<(SampledKey, f64)> {
    let mut seen = HashMap::<SampledKey, (u64, f64)>::new();
    for sampler in samplers {
        let samples = sampler.samples.lock();
        let is_full = samples.len() == SAMPLES_MAX;
        let span = if is_full { (now - samples[0].at).clamp(SAMPLE_EVERY, WINDOW) } else { WINDOW };
        for sample in samples.iter().filter(|sample| now - sample.at <= span) {
            for key in &sample.keys {
                let (occurrences, rate) = seen.entry(key.clone()).or_default();
                *occurrences += 1;
                *rate += sample.weight as f64 / span.as_secs_f64();
            }
        }
    }
    let frequent = seen.into_iter().filter(|(_, (occurrences, _))| *occurrences >= OCCURRENCES_MIN);
    let mut rates: Vec<_> = frequent.map(|(key, (_, rate))| (key, rate)).collect();
    rates.sort_by(|a, b| b.1.total_cmp(&a.1));
    rates.truncate(count);
    rates
}

impl KeySampler {
    #[inline]
    fn observe(&self, request: &Request, now: impl FnOnce() -> Instant) {
        self.since_sample.add(1);
        if self.since_sample.get() >= self.gap.get() {
            self.sample(request, now());
        }
    }

    #[cold]
    fn sample(&self, request: &Request, now: Instant) {
        // A worker never waits for a reader of the samples. It samples the next request instead.
        let Some(mut samples) = self.samples.try_lock() else { return };
        let weight = self.since_sample.get();
        self.since_sample.set(0);
        // Requests come in bursts, so the rate is taken over several samples.
        let (mut requests, mut since) = (0, now);
        let mut later = weight;
        for earlier in samples.iter().rev().take(8) {
            (requests, since, later) = (requests + later, earlier.at, earlier.weight);
        }
        let per_period = requests as f64 / (now - since).div_duration_f64(SAMPLE_EVERY);
        // The gap is random. Otherwise a periodic workload could always be sampled at the same
        // point.
        self.gap.set(rand::random_range(1..2 * (per_period as u64).clamp(1, MEAN_GAP_MAX)));
        if samples.len() == SAMPLES_MAX {
            samples.pop_front();
        }
        samples.push_back(Sample { at: now, weight, keys: keys_of(request) });
    }
}

/// Whether a sampled key may be only the beginning of the real one.
pub fn may_be_cut(key: &[u8]) -> bool {
    key.len() == KEY_BYTES_MAX
}

fn keys_of(request: &Request) -> Vec<SampledKey> {
    let cut = |key: &[u8]| key[..key.len().min(KEY_BYTES_MAX)].to_vec();
    let row = |key: &Key| SampledKey {
        is_event: false,
        name: key.table.clone(),
        key: cut(&key.bytes),
        routing_key: key.routing_key.as_deref().map(cut),
    };
    let event = |append: &Append| {
        let (name, key) = (append.stream.clone(), cut(append.event.key.as_ref()?));
        Some(SampledKey { is_event: true, name, key, routing_key: None })
    };
    let batch = match request {
        Request::Batch(batch) => batch,
        Request::Get(key) => return vec![row(key)],
        Request::EndOffset { .. }
        | Request::Inspect(_)
        | Request::Cancel(_)
        | Request::Scan(_)
        | Request::Transaction(_)
        | Request::Snapshot(_) => {
            return Vec::new();
        }
    };
    let events = batch.events.iter().take(KEYS_PER_SAMPLE_MAX).filter_map(event);
    let mut keys: Vec<_> = batch.keys().take(KEYS_PER_SAMPLE_MAX).map(row).chain(events).collect();
    keys.sort_unstable();
    keys.dedup();
    keys
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_with_a_third_of_the_traffic_is_found_and_later_forgotten() {
        let (sampler, mut now) = (KeySampler::default(), Instant(0));
        // 10,000 requests a second, for ten seconds.
        for nth in 0..100_000 {
            now = now + Duration::from_micros(100);
            let key = if nth % 3 == 0 { "hot".into() } else { nth.to_string() };
            sampler.observe(&Request::Get(Key::new("orders", key)), || now);
        }
        let found = estimate([&sampler].into_iter(), now, 10);
        let [(key, rate)] = &found[..] else { panic!("{found:?}") };
        assert_eq!(key.key, b"hot");
        assert!((1500.0..5500.0).contains(rate), "{rate}");
        assert!(estimate([&sampler].into_iter(), now + 2 * WINDOW, 10).is_empty());
    }
}
