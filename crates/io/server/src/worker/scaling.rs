//! Decides how many threads run the shards, and which shard goes on which. It is a pure function of
//! the loads that it is shown.
//!
//! Each thread pays for its own wake-ups, packets and flushes, so the fewest that keep up are the
//! cheapest. Threads are added within tens of milliseconds, and taken away only after a second.
//!
//! A *load* is a share of one core's time.

use std::time::Duration;

/// How often [`Scaler::step`] is due.
pub const PERIOD: Duration = Duration::from_millis(20);
/// The weight of the latest period in a load.
pub const SMOOTHING: f64 = 0.3;
/// A thread with a higher load gets help, and one with a lower load than `LOW` may be given more.
const HIGH: f64 = 0.85;
const LOW: f64 = 0.65;
/// A load as high as this hides how much more is needed, so every busy thread is then split in two.
const SATURATED: f64 = 0.95;
/// A shard is moved only if that takes this much off the busier thread of the two.
const GAIN_MIN: f64 = 0.05;
/// Periods for which fewer threads must have sufficed, and between taking one away and the next.
const CALM_PERIODS: u32 = 50;
const SHRINK_GAP: u32 = 5;
/// If a thread is needed again within this many periods, the next wait is twice as long. So neither
/// bursts nor a core that is shared with others make the number swing.
const REGRET: u32 = 250;
const CALM_PERIODS_MAX: u32 = 1500;
/// Periods that the loads need to show what a move has done.
const SETTLING: u32 = 3;

/// A thread is falling behind once it has spent this much of its time in long rounds, over about a
/// dozen periods. It then gets help even if no core is spare, since threads are also a claim to a
/// fair share of a machine that others keep full.
const BEHIND: f64 = 0.9;
const BEHIND_SMOOTHING: f64 = 0.12;
/// What a shard costs once its thread is taken away, as a share of its load before. The rest went on
/// that thread's own rounds. Merging two threads into one has given 0.3 to 0.65.
const MERGED_COST: f64 = 0.6;
/// With no core to spare, threads are merged up to these loads.
const MEAN_WHEN_CROWDED: f64 = 0.78;
const PEAK_WHEN_CROWDED: f64 = 1.0;

/// What has happened in one period.
pub struct Sample {
    /// By thread: its load, without its waits for a core, and the share of its time in long rounds.
    pub threads: Vec<f64>,
    pub behind: Vec<f64>,
    /// The share of a thread's time that went on each shard.
    pub shards: Vec<f64>,
    pub spare_cores: usize,
    /// Some of the threads have cores of their own, and there are none for the rest.
    pub is_short_of_cores: bool,
}

/// The assignment of shards to threads, both numbered from 0. There are as many of each.
pub struct Scaler {
    min_threads: usize,
    /// By shard: its thread, and the time spent on it.
    homes: Vec<usize>,
    weights: Vec<f64>,
    /// By thread.
    loads: Vec<f64>,
    behind: Vec<f64>,
    spare_cores: usize,
    is_short_of_cores: bool,
    /// Periods in a row in which one thread fewer would have done, and how many it takes.
    calm: u32,
    calm_needed: u32,
    since_shrinking: u32,
    settling: u32,
}

impl Scaler {
    /// Each shard starts on a thread of its own.
    pub fn new(shards: usize, min_threads: usize) -> Self {
        let (homes, zeroes) = ((0..shards).collect(), vec![0.0; shards]);
        Self {
            min_threads,
            homes,
            weights: zeroes.clone(),
            behind: zeroes.clone(),
            spare_cores: shards,
            is_short_of_cores: false,
            loads: zeroes,
            calm: 0,
            calm_needed: CALM_PERIODS,
            since_shrinking: REGRET,
            settling: 0,
        }
    }

    /// Returns each shard's thread.
    pub fn step(&mut self, sample: &Sample) -> &[usize] {
        let Sample { threads, behind, shards, .. } = sample;
        (self.spare_cores, self.is_short_of_cores) = (sample.spare_cores, sample.is_short_of_cores);
        for (smoothed, latest) in self.behind.iter_mut().zip(behind) {
            *smoothed += BEHIND_SMOOTHING * (latest.min(2.0) - *smoothed);
        }
        let pairs = self.loads.iter_mut().zip(threads).chain(self.weights.iter_mut().zip(shards));
        // A thread reports a long round all at once.
        pairs.for_each(|(smoothed, latest)| *smoothed += SMOOTHING * (latest.min(1.5) - *smoothed));
        self.settling = self.settling.saturating_sub(1);
        self.since_shrinking = self.since_shrinking.saturating_add(1);
        if self.since_shrinking.is_multiple_of(CALM_PERIODS_MAX) {
            self.calm_needed = (self.calm_needed / 2).max(CALM_PERIODS);
        }
        let is_behind = |thread: usize| self.behind[thread] > BEHIND;
        let fewer = self
            .with_one_fewer()
            .filter(|_| self.is_short_of_cores || !self.active().any(is_behind));
        let calm_needed = if self.is_short_of_cores { SHRINK_GAP } else { self.calm_needed };
        self.calm = if fewer.is_some() { self.calm + 1 } else { 0 };
        if let Some(fewer) = fewer.filter(|_| self.calm >= calm_needed) {
            (self.homes, self.loads) = fewer;
            // With little load there is no need to see how that went.
            let is_light = self.active().all(|thread| self.loads[thread] < LOW / 2.0);
            self.calm = calm_needed - if is_light { 1 } else { SHRINK_GAP };
            self.since_shrinking = 0;
        } else if self.settling == 0 && self.relieve() {
            self.settling = SETTLING;
        }
        &self.homes
    }

    pub fn threads(&self) -> usize {
        self.active().count()
    }

    /// Moves shards off the busiest threads, to new ones if need be. Returns whether it moved any.
    fn relieve(&mut self) -> bool {
        let Some(busiest) = self.busiest_shared() else { return false };
        let load = self.loads[busiest];
        if load >= LOW && self.even_out() {
            return true;
        }
        let wanted = if load > SATURATED { self.saturated() } else { usize::from(load > HIGH) };
        let is_behind = |thread| self.behind[thread] > BEHIND && self.on(thread).nth(1).is_some();
        let needs_help = !self.is_short_of_cores && self.active().any(is_behind);
        let added = wanted.min(self.spare_cores).max(needs_help.into());
        if added == 0 {
            return false;
        }
        for _ in 0..added {
            let Some(from) = self.busiest_shared() else { break };
            let to = (0..self.loads.len()).find(|&thread| self.on(thread).next().is_none());
            let to = to.expect("there is a thread for each shard");
            self.loads[to] = 0.0;
            // The lightest, so that a hot shard stays where its memory is cached.
            let shard = self.on(from).min_by(|&a, &b| self.weights[a].total_cmp(&self.weights[b]));
            self.assign(shard.expect("it has several"), to);
        }
        self.even_out();
        self.behind.fill(0.0);
        self.calm = 0;
        if std::mem::replace(&mut self.since_shrinking, REGRET) < REGRET {
            self.calm_needed = (2 * self.calm_needed).min(CALM_PERIODS_MAX);
        }
        true
    }

    /// Moves shards from the busiest thread to the idlest for as long as that helps.
    fn even_out(&mut self) -> bool {
        let mut has_moved = false;
        while let Some(from) = self.busiest_shared() {
            let to = least(self.active(), |thread| self.loads[thread]).expect("there is a thread");
            let peak = |shard| {
                let load = self.load_of(shard);
                (self.loads[from] - load).max(self.loads[to] + load)
            };
            let shard = least(self.on(from), peak).expect("it has several");
            // Small shards gain little each, so for them it is enough that the two are far apart.
            let is_uneven = self.loads[from] - self.loads[to] > 2.0 * GAIN_MIN;
            let gain = self.loads[from] - peak(shard);
            if !is_uneven || gain < GAIN_MIN.min(self.load_of(shard) / 2.0) || gain < 0.005 {
                break;
            }
            self.assign(shard, to);
            has_moved = true;
        }
        has_moved
    }

    /// The homes and loads if the idlest thread's shards were dealt to the others, if they have room.
    fn with_one_fewer(&self) -> Option<(Vec<usize>, Vec<f64>)> {
        // Of threads that are about as idle, the last goes, so that the same few do the work.
        let key = |thread: usize| self.loads[thread] - thread as f64 * 1e-3;
        let retired = least(self.active(), key).filter(|_| self.threads() > self.min_threads)?;
        let (mut homes, mut loads) = (self.homes.clone(), self.loads.clone());
        let others: Vec<_> = self.active().filter(|&thread| thread != retired).collect();
        for shard in self.on(retired) {
            let to = least(others.iter().copied(), |thread| loads[thread])?;
            (homes[shard], loads[to]) = (to, loads[to] + MERGED_COST * self.load_of(shard));
            if loads[to] > if self.spare_cores == 0 { PEAK_WHEN_CROWDED } else { LOW } {
                return None;
            }
        }
        loads[retired] = 0.0;
        let mean = others.iter().map(|&thread| loads[thread]).sum::<f64>() / others.len() as f64;
        if self.spare_cores == 0 && mean > MEAN_WHEN_CROWDED {
            return None;
        }
        Some((homes, loads))
    }

    /// How many threads are busy and could be split.
    fn saturated(&self) -> usize {
        let is_shared = |&thread: &usize| self.on(thread).nth(1).is_some();
        self.active().filter(is_shared).filter(|&thread| self.loads[thread] > HIGH).count()
    }

    fn assign(&mut self, shard: usize, to: usize) {
        let load = self.load_of(shard);
        self.loads[std::mem::replace(&mut self.homes[shard], to)] -= load;
        self.loads[to] += load;
    }

    /// The shard's part of its thread's load.
    fn load_of(&self, shard: usize) -> f64 {
        let (thread, weight) = (self.homes[shard], |it: usize| self.weights[it].max(1e-6));
        self.loads[thread] * weight(shard) / self.on(thread).map(weight).sum::<f64>()
    }

    /// Among the threads that have more than one shard.
    fn busiest_shared(&self) -> Option<usize> {
        let shared = self.active().filter(|&thread| self.on(thread).nth(1).is_some());
        least(shared, |thread| -self.loads[thread])
    }

    fn active(&self) -> impl Iterator<Item = usize> {
        (0..self.loads.len()).filter(|thread| self.homes.contains(thread))
    }

    fn on(&self, thread: usize) -> impl Iterator<Item = usize> {
        (0..self.homes.len()).filter(move |&shard| self.homes[shard] == thread)
    }
}

fn least(items: impl Iterator<Item = usize>, key: impl Fn(usize) -> f64) -> Option<usize> {
    items.map(|item| (key(item), item)).min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, item)| item)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a thread pays for its rounds, whatever they carry.
    const OVERHEAD: f64 = 0.05;
    const SECOND: u32 = 50;

    /// Offers each shard its load for so many periods. Returns how many moves there were.
    fn run(scaler: &mut Scaler, offered: &[f64], periods: u32) -> usize {
        run_with(offered.len(), scaler, offered, periods)
    }

    fn run_with(spare: usize, scaler: &mut Scaler, offered: &[f64], periods: u32) -> usize {
        let mut moves = 0;
        for _ in 0..periods {
            let homes = scaler.homes.clone();
            let wanted = wanted(scaler, offered);
            let threads: Vec<_> = wanted.iter().map(|load| load.min(1.0)).collect();
            let behind = wanted.iter().map(|&load| f64::from(load > 1.0)).collect();
            let served = |(load, &home): (&f64, &usize)| load / wanted[home].max(1.0);
            let shards: Vec<_> = offered.iter().zip(&homes).map(served).collect();
            let now = scaler.step(&Sample {
                threads,
                behind,
                shards,
                spare_cores: spare,
                is_short_of_cores: false,
            });
            moves += now.iter().zip(&homes).filter(|(now, before)| now != before).count();
        }
        moves
    }

    /// By thread.
    fn wanted(scaler: &Scaler, offered: &[f64]) -> Vec<f64> {
        let of = |thread| scaler.on(thread).map(|it| offered[it]).reduce(|a, b| a + b);
        (0..offered.len()).map(|thread| of(thread).map_or(0.0, |it| it + OVERHEAD)).collect()
    }

    fn idle(shards: usize) -> Scaler {
        let mut scaler = Scaler::new(shards, 1);
        run(&mut scaler, &vec![0.001; shards], 10 * SECOND);
        scaler
    }

    #[test]
    fn an_idle_node_keeps_as_few_threads_as_it_may() {
        assert_eq!([1, 3, 28].map(|shards| idle(shards).threads()), [1; 3]);
        let mut scaler = Scaler::new(7, 4);
        run(&mut scaler, &[0.0; 7], 3 * SECOND);
        assert_eq!(scaler.threads(), 4);
    }

    #[test]
    fn a_sudden_load_gets_enough_threads_in_a_moment_and_then_nothing_moves() {
        for total in [0.3, 0.9, 1.5, 3.0, 6.0, 12.0] {
            let (mut scaler, offered) = (idle(28), [total / 28.0; 28]);
            run(&mut scaler, &offered, SECOND / 2);
            assert!(wanted(&scaler, &offered).iter().all(|&it| it < 1.0), "behind at {total}");
            run(&mut scaler, &offered, 5 * SECOND);
            assert!(scaler.threads() as f64 <= (total * 2.4).ceil(), "too many at {total}");
            assert_eq!(run(&mut scaler, &offered, 10 * SECOND), 0, "restless at {total}");
        }
    }

    #[test]
    fn a_hot_shard_gets_a_thread_to_itself_and_the_rest_share_one() {
        let (mut scaler, mut offered) = (idle(7), [0.08; 7]);
        offered[3] = 0.9;
        run(&mut scaler, &offered, 5 * SECOND);
        assert_eq!(scaler.on(scaler.homes[3]).count(), 1);
        assert_eq!(scaler.threads(), 2);
    }

    #[test]
    fn a_burst_every_few_seconds_comes_to_find_its_threads_waiting() {
        let mut scaler = idle(7);
        let mut cycle =
            || run(&mut scaler, &[0.02; 7], 3 * SECOND) + run(&mut scaler, &[0.3; 7], SECOND);
        let moves: Vec<_> = (0..6).map(|_| cycle()).collect();
        assert!(moves[0] > 0 && moves[3..] == [0; 3], "{moves:?}");
    }

    #[test]
    fn with_no_core_to_spare_only_a_thread_that_stays_behind_gets_help() {
        let mut scaler = idle(7);
        run_with(0, &mut scaler, &[0.13; 7], 5 * SECOND);
        run_with(0, &mut scaler, &[0.3; 7], SECOND / 10);
        assert_eq!(scaler.threads(), 1);
        run_with(0, &mut scaler, &[0.3; 7], 3 * SECOND);
        assert!(wanted(&scaler, &[0.3; 7]).iter().all(|&it| it <= 1.0));
    }

    #[test]
    fn threads_that_find_no_core_are_soon_merged() {
        let mut scaler = Scaler::new(19, 1);
        for _ in 0..2 * SECOND {
            let threads = wanted(&scaler, &[0.2; 19]);
            let (behind, shards) = (vec![1.0; 19], vec![0.2; 19]);
            scaler.step(&Sample {
                threads,
                behind,
                shards,
                spare_cores: 0,
                is_short_of_cores: true,
            });
        }
        assert!((5..=6).contains(&scaler.threads()), "{}", scaler.threads());
    }

    #[test]
    fn threads_outlast_the_gaps_between_bursts() {
        let mut scaler = idle(7);
        run(&mut scaler, &[0.3; 7], SECOND);
        let threads = scaler.threads();
        for _ in 0..20 {
            run(&mut scaler, &[0.02; 7], SECOND * 9 / 10);
            assert!(scaler.threads() >= threads);
            run(&mut scaler, &[0.3; 7], SECOND / 10);
        }
    }
}
