//! Decides how many threads run the shards, and which shard goes on which. It is a pure function of
//! the loads that it is given. See `journal/elastic-threads.md`.
//!
//! Each thread pays for its own wake-ups, packets and flushes, so the fewest that keep up are the
//! cheapest. Threads are added within tens of milliseconds, and removed only after a second.
//!
//! A *load* is a share of one core's time.

use std::time::Duration;

/// How often [`Scaler::step`] is due.
pub const PERIOD: Duration = Duration::from_millis(20);
/// The weight of the latest period in a load's moving average.
pub const SMOOTHING: f64 = 0.3;
/// A thread above this load is split. One below `LOW_LOAD` may be given more shards.
const HIGH_LOAD: f64 = 0.85;
const LOW_LOAD: f64 = 0.65;
/// A load as high as this hides how much more is needed, so every busy thread is then split in two.
const SATURATED: f64 = 0.95;
/// A shard is moved only if that takes this much off the busier thread of the two.
const GAIN_MIN: f64 = 0.05;
/// A thread is removed once fewer would have sufficed for this many periods. The next may go
/// `SHRINK_GAP` periods later.
const SHRINK_AFTER_PERIODS: u32 = 50;
const SHRINK_GAP: u32 = 5;
/// If a thread is needed again within this many periods, the wait before the next removal doubles.
/// So neither bursts nor a core that other programs use make the number oscillate.
const REGROWTH_PERIODS: u32 = 250;
const SHRINK_AFTER_PERIODS_MAX: u32 = 1500;
/// After a move, nothing else moves for this many periods, until the loads show its effect.
const COOLDOWN_PERIODS: u32 = 3;

/// A thread is falling behind once it has spent this share of its time in long iterations, over
/// about a dozen periods. It is then split even if no core is spare, because more threads also get
/// a larger share of a machine that other programs keep full.
const BEHIND: f64 = 0.9;
const BEHIND_SMOOTHING: f64 = 0.12;
/// What a shard costs once its thread is removed, as a share of its load before. The rest was that
/// thread's own overhead. Merging two threads into one has measured 0.3 to 0.65.
const MERGED_COST: f64 = 0.6;
/// With no core to spare, threads are merged up to these loads.
const MEAN_LOAD_WITHOUT_SPARE: f64 = 0.78;
const PEAK_LOAD_WITHOUT_SPARE: f64 = 1.0;

/// The most that one period counts of what a thread reports, and the most that is left for later ones.
const COUNTED_MAX: f64 = 1.5;
const UNCOUNTED_MAX: f64 = 50.0;

/// The measurements of one period.
pub struct LoadSample {
    /// Each thread's load, without its waits for a core. `behind` is its share of time in long
    /// iterations.
    pub threads: Vec<f64>,
    pub behind: Vec<f64>,
    /// The share of a thread's time that went on each shard.
    pub shards: Vec<f64>,
    pub spare_cores: usize,
    /// Some of the threads have cores of their own, and there are none for the rest.
    pub is_short_of_cores: bool,
    /// The node's share of the cores, if it has busy neighbours. It may have that many threads
    /// whatever is spare, and no more.
    pub share: Option<usize>,
}

/// The assignment of shards to threads, both numbered from 0. There are as many of each.
pub struct Scaler {
    min_threads: usize,
    /// Each shard's thread. `weights` is the moving average of the time spent on each shard.
    assignment: Vec<usize>,
    weights: Vec<f64>,
    /// The moving averages of each thread's load, and of its share of time in long iterations.
    loads: Vec<f64>,
    behind: Vec<f64>,
    /// What has been reported and not yet counted in `weights`, `loads` and `behind`.
    uncounted: [Vec<f64>; 3],
    spare_cores: usize,
    is_short_of_cores: bool,
    share: Option<usize>,
    /// The periods in a row in which one thread fewer would have sufficed. A thread is removed at
    /// `shrink_after`.
    surplus_periods: u32,
    shrink_after: u32,
    since_shrinking: u32,
    cooldown: u32,
}

impl Scaler {
    /// Each shard starts on a thread of its own.
    pub fn new(shards: usize, min_threads: usize) -> Self {
        let (assignment, zeroes) = ((0..shards).collect(), vec![0.0; shards]);
        Self {
            min_threads,
            assignment,
            weights: zeroes.clone(),
            behind: zeroes.clone(),
            uncounted: [(); 3].map(|()| zeroes.clone()),
            spare_cores: shards,
            is_short_of_cores: false,
            share: None,
            loads: zeroes,
            surplus_periods: 0,
            shrink_after: SHRINK_AFTER_PERIODS,
            since_shrinking: REGROWTH_PERIODS,
            cooldown: 0,
        }
    }

    /// Takes one period's sample, and returns each shard's thread.
    pub fn step(&mut self, sample: &LoadSample) -> &[usize] {
        let LoadSample { threads, behind, shards, .. } = sample;
        (self.spare_cores, self.is_short_of_cores) = (sample.spare_cores, sample.is_short_of_cores);
        self.share = sample.share;
        if let Some(share) = self.share {
            (self.spare_cores, self.is_short_of_cores) = (share, false);
        }
        let [of_shards, of_threads, of_behind] = &mut self.uncounted;
        smooth(&mut self.weights, of_shards, shards, SMOOTHING);
        smooth(&mut self.loads, of_threads, threads, SMOOTHING);
        smooth(&mut self.behind, of_behind, behind, BEHIND_SMOOTHING);
        self.cooldown = self.cooldown.saturating_sub(1);
        self.since_shrinking = self.since_shrinking.saturating_add(1);
        if self.since_shrinking.is_multiple_of(SHRINK_AFTER_PERIODS_MAX) {
            self.shrink_after = (self.shrink_after / 2).max(SHRINK_AFTER_PERIODS);
        }
        if self.is_over_share()
            && let Some(fewer) = self.with_one_fewer()
        {
            (self.assignment, self.loads) = fewer;
            return &self.assignment;
        }
        let is_behind = |thread: usize| self.behind[thread] > BEHIND;
        let fewer = self
            .with_one_fewer()
            .filter(|_| self.is_short_of_cores || !self.active_threads().any(is_behind));
        let shrink_after = if self.is_short_of_cores { SHRINK_GAP } else { self.shrink_after };
        self.surplus_periods = if fewer.is_some() { self.surplus_periods + 1 } else { 0 };
        if let Some(fewer) = fewer.filter(|_| self.surplus_periods >= shrink_after) {
            (self.assignment, self.loads) = fewer;
            // With little load, the next thread can go without waiting to see the effect.
            let is_light = self.active_threads().all(|thread| self.loads[thread] < LOW_LOAD / 2.0);
            self.surplus_periods = shrink_after - if is_light { 1 } else { SHRINK_GAP };
            self.since_shrinking = 0;
        } else if self.cooldown == 0 && self.offload_busiest() {
            self.cooldown = COOLDOWN_PERIODS;
        }
        &self.assignment
    }

    pub fn threads(&self) -> usize {
        self.active_threads().count()
    }

    fn is_over_share(&self) -> bool {
        self.share.is_some_and(|share| self.threads() > share)
    }

    /// Moves shards off the busiest threads, to new ones if need be. Returns whether it moved any.
    fn offload_busiest(&mut self) -> bool {
        let Some(busiest) = self.busiest_shared() else { return false };
        let load = self.loads[busiest];
        if load >= LOW_LOAD && self.even_out() {
            return true;
        }
        let wanted =
            if load > SATURATED { self.saturated() } else { usize::from(load > HIGH_LOAD) };
        let is_behind =
            |thread| self.behind[thread] > BEHIND && self.shards_on(thread).nth(1).is_some();
        let needs_help = !self.is_short_of_cores && self.active_threads().any(is_behind);
        let room = self.share.map_or(usize::MAX, |share| share.saturating_sub(self.threads()));
        let added = wanted.min(self.spare_cores).max(needs_help.into()).min(room);
        if added == 0 {
            return false;
        }
        for _ in 0..added {
            let Some(from) = self.busiest_shared() else { break };
            let to = (0..self.loads.len()).find(|&thread| self.shards_on(thread).next().is_none());
            let to = to.expect("there is a thread for each shard");
            self.loads[to] = 0.0;
            // Move the lightest shard, so that a hot one stays where its memory is cached.
            let shard =
                self.shards_on(from).min_by(|&a, &b| self.weights[a].total_cmp(&self.weights[b]));
            self.assign(shard.expect("it has several"), to);
        }
        self.even_out();
        self.behind.fill(0.0);
        self.surplus_periods = 0;
        if std::mem::replace(&mut self.since_shrinking, REGROWTH_PERIODS) < REGROWTH_PERIODS {
            self.shrink_after = (2 * self.shrink_after).min(SHRINK_AFTER_PERIODS_MAX);
        }
        true
    }

    /// Moves shards from the busiest thread to the idlest for as long as that helps.
    fn even_out(&mut self) -> bool {
        let mut has_moved = false;
        while let Some(from) = self.busiest_shared() {
            let to = min_by_key(self.active_threads(), |thread| self.loads[thread])
                .expect("there is a thread");
            let peak = |shard| {
                let load = self.load_of(shard);
                (self.loads[from] - load).max(self.loads[to] + load)
            };
            let shard = min_by_key(self.shards_on(from), peak).expect("it has several");
            // Small shards gain little each, so they move whenever the two loads are far apart.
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

    /// The assignment and loads that would result from dividing the idlest thread's shards among
    /// the others. `None` if they have no room.
    fn with_one_fewer(&self) -> Option<(Vec<usize>, Vec<f64>)> {
        // Among threads that are about as idle, remove the last, so that the same few do the work.
        let key = |thread: usize| self.loads[thread] - thread as f64 * 1e-3;
        let retired =
            min_by_key(self.active_threads(), key).filter(|_| self.threads() > self.min_threads)?;
        let (mut assignment, mut loads) = (self.assignment.clone(), self.loads.clone());
        let others: Vec<_> = self.active_threads().filter(|&thread| thread != retired).collect();
        for shard in self.shards_on(retired) {
            let to = min_by_key(others.iter().copied(), |thread| loads[thread])?;
            (assignment[shard], loads[to]) = (to, loads[to] + MERGED_COST * self.load_of(shard));
            let peak = if self.spare_cores == 0 { PEAK_LOAD_WITHOUT_SPARE } else { LOW_LOAD };
            if loads[to] > peak && !self.is_over_share() {
                return None;
            }
        }
        loads[retired] = 0.0;
        let mean = others.iter().map(|&thread| loads[thread]).sum::<f64>() / others.len() as f64;
        if self.spare_cores == 0 && mean > MEAN_LOAD_WITHOUT_SPARE {
            return None;
        }
        Some((assignment, loads))
    }

    /// How many threads are busy and could be split.
    fn saturated(&self) -> usize {
        let is_shared = |&thread: &usize| self.shards_on(thread).nth(1).is_some();
        self.active_threads()
            .filter(is_shared)
            .filter(|&thread| self.loads[thread] > HIGH_LOAD)
            .count()
    }

    fn assign(&mut self, shard: usize, to: usize) {
        let load = self.load_of(shard);
        self.loads[std::mem::replace(&mut self.assignment[shard], to)] -= load;
        self.loads[to] += load;
    }

    /// The shard's part of its thread's load.
    fn load_of(&self, shard: usize) -> f64 {
        let (thread, weight) = (self.assignment[shard], |it: usize| self.weights[it].max(1e-6));
        self.loads[thread] * weight(shard) / self.shards_on(thread).map(weight).sum::<f64>()
    }

    /// The busiest of the threads that have more than one shard.
    fn busiest_shared(&self) -> Option<usize> {
        let shared =
            self.active_threads().filter(|&thread| self.shards_on(thread).nth(1).is_some());
        min_by_key(shared, |thread| -self.loads[thread])
    }

    fn active_threads(&self) -> impl Iterator<Item = usize> {
        (0..self.loads.len()).filter(|thread| self.assignment.contains(thread))
    }

    fn shards_on(&self, thread: usize) -> impl Iterator<Item = usize> {
        (0..self.assignment.len()).filter(move |&shard| self.assignment[shard] == thread)
    }
}

/// Moves each average towards its latest report.
///
/// A thread reports an iteration of its event loop when that ends, however many periods it took.
/// The excess counts in the next periods. If it were dropped, a thread would look idler the further
/// it fell behind, and would never get help.
fn smooth(averages: &mut [f64], uncounted: &mut [f64], reports: &[f64], weight: f64) {
    for ((average, uncounted), report) in averages.iter_mut().zip(uncounted).zip(reports) {
        let counted = (*uncounted + report).min(COUNTED_MAX);
        *uncounted = (*uncounted + report - counted).min(UNCOUNTED_MAX);
        *average += weight * (counted - *average);
    }
}

fn min_by_key(items: impl Iterator<Item = usize>, key: impl Fn(usize) -> f64) -> Option<usize> {
    items.map(|item| (key(item), item)).min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, item)| item)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a thread pays for its iterations, whatever they carry.
    const OVERHEAD: f64 = 0.05;
    const SECOND: u32 = 50;

    /// Offers each shard its load for so many periods. Returns how many moves there were.
    fn run(scaler: &mut Scaler, offered: &[f64], periods: u32) -> usize {
        run_with(offered.len(), scaler, offered, periods)
    }

    fn run_with(spare: usize, scaler: &mut Scaler, offered: &[f64], periods: u32) -> usize {
        let mut moves = 0;
        for _ in 0..periods {
            let assignment = scaler.assignment.clone();
            let wanted = wanted(scaler, offered);
            let threads: Vec<_> = wanted.iter().map(|load| load.min(1.0)).collect();
            let behind = wanted.iter().map(|&load| f64::from(load > 1.0)).collect();
            let served =
                |(load, &assigned_thread): (&f64, &usize)| load / wanted[assigned_thread].max(1.0);
            let shards: Vec<_> = offered.iter().zip(&assignment).map(served).collect();
            let now = scaler.step(&LoadSample {
                threads,
                behind,
                shards,
                spare_cores: spare,
                is_short_of_cores: false,
                share: None,
            });
            moves += now.iter().zip(&assignment).filter(|(now, before)| now != before).count();
        }
        moves
    }

    /// The load that is offered to each thread.
    fn wanted(scaler: &Scaler, offered: &[f64]) -> Vec<f64> {
        let of = |thread| scaler.shards_on(thread).map(|it| offered[it]).reduce(|a, b| a + b);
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
        assert_eq!(scaler.shards_on(scaler.assignment[3]).count(), 1);
        assert_eq!(scaler.threads(), 2);
    }

    #[test]
    fn threads_are_kept_for_a_burst_that_comes_every_few_seconds() {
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
    fn a_thread_whose_iterations_last_many_periods_gets_help() {
        for spare_cores in [0, 2] {
            let mut scaler = idle(7);
            let home = scaler.assignment[0];
            for period in 1..=SECOND {
                let reported = if period % 12 == 0 { 12.0 } else { 0.0 };
                let mut threads = vec![0.0; 7];
                threads[home] = reported;
                let (behind, shards) = (threads.clone(), vec![reported / 7.0; 7]);
                let is_short_of_cores = false;
                scaler.step(&LoadSample {
                    threads,
                    behind,
                    shards,
                    spare_cores,
                    is_short_of_cores,
                    share: None,
                });
            }
            assert!(scaler.threads() > 1, "with {spare_cores} spare cores");
        }
    }

    #[test]
    fn threads_that_find_no_core_are_soon_merged() {
        let mut scaler = Scaler::new(19, 1);
        for _ in 0..2 * SECOND {
            let threads = wanted(&scaler, &[0.2; 19]);
            let (behind, shards) = (vec![1.0; 19], vec![0.2; 19]);
            scaler.step(&LoadSample {
                threads,
                behind,
                shards,
                spare_cores: 0,
                is_short_of_cores: true,
                share: None,
            });
        }
        assert!((5..=6).contains(&scaler.threads()), "{}", scaler.threads());
    }

    #[test]
    fn a_node_with_busy_neighbours_gets_its_share_of_threads_and_no_more() {
        for mut scaler in [idle(20), Scaler::new(20, 1)] {
            for _ in 0..SECOND / 2 {
                let threads = wanted(&scaler, &[0.4; 20]).iter().map(|it| it.min(1.0)).collect();
                scaler.step(&LoadSample {
                    threads,
                    behind: vec![1.0; 20],
                    shards: vec![0.4; 20],
                    spare_cores: 0,
                    is_short_of_cores: true,
                    share: Some(6),
                });
            }
            assert_eq!(scaler.threads(), 6);
        }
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
