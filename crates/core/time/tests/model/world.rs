//! One log with keys and request IDs, its leader, and the promises, which are judged by the true time.
//!
//! An entry commits at once if its leader reaches a follower.

use std::time::Duration;

use kore_model::{Instant, NodeId, Timestamp, Version};
use kore_time::{DeletionDelays, Leap, NodeTime, Starts, TimeBasis, TimeBounds, Timekeeper};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::faults::{CALM, Fault, Faults};
use crate::machine::{Machine, Ntp, Power};

const STEP: Duration = Duration::from_millis(50);
const LIFETIME_MAX_MS: u64 = 20_000;
/// A pause of two steps is not noticed, and each of several may add to the error.
const ERROR_MAX: Duration = Duration::from_millis(200);
/// A shorter doubt is no reason to wait, so each leap can make a key this much later.
const DOUBT_MIN: Duration = Duration::from_secs(1);
/// By then old readings have expired, and no node still waits for a silent one.
const HEARD: Duration = Duration::from_secs(5);

pub type Verdict = Result<(), String>;

/// A part of the rule that is left out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bug {
    StampsUnchecked,
    ConfirmsAtOnce,
    LeapsMoveNothing,
    IdsAgeLikeKeys,
    ShowsDoubtfulKeys,
    TrustsEveryClock,
}

/// A key, and the request ID under which it was put.
struct Lifetime {
    is_key: bool,
    version: Version,
    expires: Timestamp,
    /// A key's true end, or the measured time at which an ID may go.
    due: Duration,
    /// How much later it may be shown.
    grace: Duration,
    /// Whether it must be deleted on time, with no doubt.
    is_punctual: bool,
}

struct Leader {
    machine: usize,
    keeper: Timekeeper,
    /// When its open round began: by its own clock, and by the true and the measured time.
    round: Option<(Instant, Duration, Duration)>,
    /// Whether that round began while it had a leap to settle.
    is_settling: bool,
    has_had_round: bool,
}

pub struct World {
    pub rng: ChaCha8Rng,
    pub machines: [Machine; 3],
    pub entries: u64,
    /// When the nodes last served by one time, or a fault began or ended.
    pub apart_since: Duration,
    bug: Option<Bug>,
    /// They decide what is excused.
    pub faults: Faults,
    pub now: Duration,
    /// The time during which some machine's clocks have run.
    measured: Duration,
    story: Vec<String>,
    leader: Option<Leader>,
    led_at: Duration,
    /// A long one lets a leader wake from a pause in its own term.
    election_timeout: Duration,
    /// The percentage of steps in which a request comes.
    load: u32,
    time: TimeBounds,
    basis: TimeBasis,
    starts: Option<Starts>,
    delays: DeletionDelays,
    version: Version,
    lifetimes: Vec<Lifetime>,
}

impl World {
    pub fn new(seed: u64, bug: Option<Bug>) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let ntp = if seed.is_multiple_of(3) { Ntp::Absent } else { Ntp::Honest };
        Self {
            machines: [1000, 2000, 3000].map(|boot| Machine::new(ntp, boot)),
            entries: 0,
            apart_since: Duration::ZERO,
            bug,
            faults: Faults::Any,
            now: Duration::ZERO,
            measured: Duration::ZERO,
            story: vec![format!("{ntp:?}")],
            leader: None,
            led_at: Duration::ZERO,
            election_timeout: Duration::from_millis(if rng.random() { 500 } else { 5000 }),
            load: [2, 20, 100][rng.random_range(0..3)],
            time: TimeBounds::default(),
            basis: TimeBasis::default(),
            starts: None,
            delays: DeletionDelays::default(),
            version: Version(0),
            lifetimes: Vec::new(),
            rng,
        }
    }

    pub fn begin(&mut self, faults: Faults) -> Verdict {
        self.faults = faults;
        if faults == Faults::AnyWithLies || self.bug == Some(Bug::TrustsEveryClock) {
            self.machines.iter_mut().for_each(|it| it.ntp = Ntp::Lying);
        }
        self.run_for(CALM)
    }

    pub fn run(mut self, faults: Faults) -> Verdict {
        self.begin(faults)?;
        let count = if faults.are_survived_exactly() { 3 } else { 14 };
        (0..count).try_for_each(|_| self.inflict(faults))?;
        self.finish()
    }

    /// Plays these faults. Each strikes some machines, and is followed by so many milliseconds.
    pub fn play(mut self, faults: Faults, story: &[(Fault, &[usize], u64)]) -> Verdict {
        self.begin(faults)?;
        self.go_on(story)?;
        self.finish()
    }

    pub fn go_on(&mut self, story: &[(Fault, &[usize], u64)]) -> Verdict {
        story.iter().try_for_each(|&(fault, machines, then_ms)| {
            machines.iter().for_each(|&machine| self.apply(fault, machine));
            self.run_for(Duration::from_millis(then_ms))
        })
    }

    /// The present keys that have this long to live must be deleted on time.
    pub fn require_punctual_keys(&mut self, left: Duration) {
        self.lifetimes
            .iter_mut()
            .for_each(|it| it.is_punctual = it.is_key && it.due > self.now + left);
    }

    pub fn finish(mut self) -> Verdict {
        self.heal()?;
        let is_exact = self.faults.are_survived_exactly();
        if is_exact {
            self.require_service()?;
        }
        self.end_a_doubt()?;
        self.load = 0;
        self.run_for(Duration::from_millis(LIFETIME_MAX_MS) + CALM)?;
        // Only a pause that the majority did not see can set the time back, and so keep them longer.
        self.require(self.lifetimes.is_empty() || !is_exact, || "a lifetime never ended".into())
    }

    /// The operator's part, once every fault is over.
    pub fn end_a_doubt(&mut self) -> Verdict {
        let Some(machine) = self.machines.iter_mut().find(|it| !it.knows_time()) else {
            return Ok(());
        };
        machine.accept_clocks(self.faults != Faults::Stops, self.now);
        self.note("the clocks are accepted".into());
        self.run_for(Duration::from_secs(1))
    }

    pub fn note(&mut self, what: String) {
        self.story.push(format!("{:.2} {what}", self.now.as_secs_f64()));
    }

    pub fn run_for(&mut self, span: Duration) -> Verdict {
        (0..span.as_millis() / STEP.as_millis()).try_for_each(|_| self.step())
    }

    /// The leader acts first, so that it may have woken and heard nobody.
    fn step(&mut self) -> Verdict {
        self.now += STEP;
        if self.machines.iter().any(|it| matches!(it.power, Power::Running | Power::Idle)) {
            self.measured += STEP;
        }
        self.machines.iter_mut().for_each(|it| it.pass(STEP));
        self.elect();
        if let Some(mut leader) = self.leader.take() {
            self.lead(&mut leader)?;
            self.leader = Some(leader);
        }
        for from in 0..3 {
            if self.machines[from].power == Power::Running && self.rng.random() {
                let report = self.machines[from].heartbeat(self.now);
                let is_cut = self.machines[from].is_isolated;
                for (to, machine) in self.machines.iter_mut().enumerate() {
                    if to != from && !is_cut && !machine.is_isolated {
                        machine.hear(from, report);
                    }
                }
            }
        }
        let running = self.machines.iter_mut().filter(|it| it.power == Power::Running);
        running.for_each(|it| it.update(self.now));
        self.compare_times()
    }

    /// Nodes that have heard each other for a while serve by one time, or else do not serve.
    fn compare_times(&mut self) -> Verdict {
        let dates = self.machines.iter().filter(|it| !it.is_isolated).filter_map(Machine::date);
        let apart = dates.clone().max().zip(dates.min()).map_or(Duration::ZERO, |it| it.0 - it.1);
        if apart <= ERROR_MAX {
            self.apart_since = self.now;
        }
        self.require(self.now < self.apart_since + HEARD, || {
            format!("nodes serve by times that are {apart:?} apart")
        })
    }

    /// With NTP, the nodes that run need no operator.
    pub fn require_service(&self) -> Verdict {
        let waits = |it: &Machine| it.ntp != Ntp::Absent && it.is_reachable() && !it.knows_time();
        self.require(!self.machines.iter().any(waits), || "a doubt never ended".into())
    }

    fn reached_by(&self, from: usize) -> Vec<usize> {
        let is_linked = |&to: &usize| {
            to != from && [from, to].iter().all(|&it| self.machines[it].is_reachable())
        };
        (0..3).filter(is_linked).collect()
    }

    fn elect(&mut self) {
        let is_lost = |it: &mut Leader| {
            let machine = &self.machines[it.machine];
            machine.time.is_none() || matches!(machine.power, Power::Off | Power::Idle)
        };
        self.leader.take_if(is_lost);
        let (machine, is_planned) = (self.rng.random_range(0..3), self.rng.random_ratio(1, 200));
        let Machine { entries, time, .. } = self.machines[machine];
        if (is_planned || self.leader.is_none() || self.now - self.led_at > self.election_timeout)
            && (entries == self.entries && time.is_some() && !self.reached_by(machine).is_empty())
        {
            let keeper = Timekeeper::new(self.basis);
            let (round, is_settling, has_had_round) = Default::default();
            self.leader = Some(Leader { machine, keeper, round, is_settling, has_had_round });
            self.led_at = self.now;
            self.note(format!("{machine} leads"));
        }
    }

    fn lead(&mut self, leader: &mut Leader) -> Verdict {
        if self.reached_by(leader.machine).is_empty() {
            return Ok(());
        }
        self.led_at = self.now;
        self.replicate(leader.machine);
        let machine = &mut self.machines[leader.machine];
        let (node, now) = (machine.time.expect("a leader knows the time"), machine.instant());
        let is_settled = leader.keeper.is_settled(&node);
        // A sweep needs a round too, since a stamp goes little further than the last.
        let is_due = self.lifetimes.iter().any(|it| it.expires <= node.at(now).earliest);
        if leader.round.is_none()
            && (!is_settled || is_due || self.rng.random_ratio(self.load, 100))
        {
            machine.checkers.begin_round(!std::mem::replace(&mut leader.has_had_round, true));
            (leader.round, leader.is_settling) =
                (Some((now, self.now, self.measured)), !is_settled);
        }
        let is_unchecked = is_settled && self.bug == Some(Bug::StampsUnchecked);
        if let Some((began, asked, measured)) = leader.round
            && (is_unchecked || self.is_answered(leader.machine, &node, began))
        {
            leader.round = None;
            if let Some(time) =
                leader.keeper.stamp(&self.machines[leader.machine].checkers, &node, now)
            {
                self.read(time.earliest, asked)?;
                if !is_due || self.rng.random_ratio(self.load, 100) {
                    self.put(time, asked, measured);
                }
            } else if leader.is_settling && !node.is_in_doubt() {
                let checkers = &self.machines[leader.machine].checkers;
                let leap = leader.keeper.settle(self.time, self.starts, checkers, &node, now);
                leap.into_iter().for_each(|leap| self.leap(leap));
            }
        }
        if let Some(time) = leader.keeper.stamp(&self.machines[leader.machine].checkers, &node, now)
        {
            self.confirm(leader, &node, time);
            self.sweep(time)?;
        }
        self.replicate(leader.machine);
        Ok(())
    }

    fn replicate(&mut self, leader: usize) {
        for index in self.reached_by(leader).into_iter().chain([leader]) {
            let machine = &mut self.machines[index];
            if std::mem::replace(&mut machine.entries, self.entries) < self.entries {
                machine.checkers.note_command(machine.instant());
            }
        }
    }

    /// Asks a follower, as a round of ReadIndex does.
    fn is_answered(&mut self, leader: usize, node: &NodeTime, began: Instant) -> bool {
        let followers = self.reached_by(leader);
        let from = followers[self.rng.random_range(0..followers.len())];
        let (follower, then) = (&self.machines[from], self.machines[from].instant());
        let (theirs, age) =
            (follower.time.map(|it| it.for_leader(then)), follower.checkers.log_age(then));
        let machine = &mut self.machines[leader];
        let (now, wall) = (machine.instant(), (machine.wall(self.now), machine.is_synchronised()));
        machine.checkers.note_log_age(age, now);
        let counts = !node.may_be_wrong(theirs, began, now)
            && !node.may_have_woken(began, wall, now)
            && !machine.checkers.must_await(theirs, node, began);
        if counts {
            machine.checkers.note_answer(NodeId(from as u32), theirs, node, began, now);
            machine.checkers.end_round();
        }
        counts
    }

    fn log(&mut self, time: TimeBounds) {
        let earliest = time.earliest.max(self.time.earliest);
        self.time = TimeBounds { earliest, latest: time.latest.max(earliest) };
        self.entries += 1;
    }

    fn read(&self, now: Timestamp, asked: Duration) -> Verdict {
        let is_shown = |it: &&Lifetime| match self.bug {
            Some(Bug::ShowsDoubtfulKeys) => it.expires > now,
            _ => it.expires > self.basis.latest_for(it.version, now),
        };
        let shown = self.lifetimes.iter().filter(|it| it.is_key).filter(is_shown);
        let late =
            shown.map(|it| asked.saturating_sub(it.due + it.grace)).max().unwrap_or_default();
        // A pause of a majority, or clocks that hide a stop, can make it late.
        let is_excused = !self.faults.are_survived_exactly();
        self.require(late <= ERROR_MAX || is_excused, || {
            format!("a key was shown late, by {late:?}")
        })
    }

    fn put(&mut self, time: TimeBounds, asked: Duration, measured: Duration) {
        self.log(time);
        self.starts.as_mut().expect("a leap comes first").note(&self.basis, self.time.earliest);
        // As in a partition, a new row's version is in no class of doubt.
        self.version.0 += 4;
        let span = Duration::from_millis(self.rng.random_range(1..LIFETIME_MAX_MS));
        let (version, expires, grace) = (self.version, self.time.latest + span, self.now - asked);
        for (is_key, began) in [(true, asked), (false, measured)] {
            self.lifetimes.push(Lifetime {
                is_key,
                version,
                expires,
                due: began + span,
                grace,
                is_punctual: false,
            });
        }
    }

    fn leap(&mut self, leap: Leap) {
        self.log(leap.time);
        let starts = self.starts.get_or_insert(Starts::new(self.version));
        let moves = leap.apply(&mut self.basis, starts, self.version);
        if moves.set_ms < 0 {
            self.time = leap.time;
        }
        for it in self.lifetimes.iter_mut().filter(|_| self.bug != Some(Bug::LeapsMoveNothing)) {
            let is_key = it.is_key || self.bug == Some(Bug::IdsAgeLikeKeys);
            let by_ms = if is_key { moves.of_row(it.version) } else { moves.irreplaceable_ms };
            (it.expires, it.grace) = (it.expires.moved(by_ms), it.grace + DOUBT_MIN);
        }
        self.delays.leap(&moves, self.lifetimes.iter().map(|it| (it.expires, it.version)));
        self.note(format!("leap of {} ms", moves.irreplaceable_ms));
    }

    fn confirm(&mut self, leader: &mut Leader, node: &NodeTime, time: TimeBounds) {
        let (date, now) = (self.time.earliest, self.machines[leader.machine].instant());
        let applied =
            self.starts.and_then(|it| it.to_confirm(&self.basis, self.version, date, date));
        let at_once = applied.filter(|_| self.bug == Some(Bug::ConfirmsAtOnce));
        if let Some(confirm) = at_once.or_else(|| leader.keeper.confirm(applied, node, now)) {
            self.log(time);
            self.starts.iter_mut().for_each(|it| it.confirm(confirm));
        }
    }

    fn sweep(&mut self, time: TimeBounds) -> Verdict {
        let end = |it: &Lifetime| match it.is_key {
            true => self.delays.end_of(it.expires, it.version),
            false => it.expires,
        };
        let ended: Vec<_> = self.lifetimes.extract_if(.., |it| end(it) <= time.earliest).collect();
        self.delays.forget_ended(time.earliest);
        if !ended.is_empty() {
            self.log(time);
        }
        ended.iter().try_for_each(|it| {
            let (what, now) =
                if it.is_key { ("a key", self.now) } else { ("an ID", self.measured) };
            let (early, is_excused) =
                (it.due.saturating_sub(now), it.is_key && self.faults == Faults::AnyWithLies);
            self.require(early <= ERROR_MAX || is_excused, || {
                format!("{what} ended early, by {early:?}")
            })?;
            let late = now.saturating_sub(it.due);
            self.require(late <= DOUBT_MIN || !it.is_punctual, || {
                format!("a key was deleted late, by {late:?}")
            })
        })
    }

    fn require(&self, holds: bool, why: impl FnOnce() -> String) -> Verdict {
        let story = || self.story.join(", ");
        if holds {
            Ok(())
        } else {
            Err(format!("{}, at {:?}, after: {}", why(), self.now, story()))
        }
    }
}
