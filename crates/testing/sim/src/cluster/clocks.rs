//! The machines' clocks, and what is true of the time whatever they show.
//!
//! A paused machine's clocks stand still. Kore must make up for that, unless a second machine is
//! paused or rebooted before the first has caught up, or its partitions have no other replica. Only
//! then does the pause excuse any lateness. Nothing excuses an event that ages too fast.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use kore_model::{EventAges, Instant, PartitionId, Timestamp};
use tracing::info;

use super::{Cluster, HostId, Observation};
use crate::oracle::SKEW;
use crate::{Time, wall_clock};

/// A sound clock is right to within this many milliseconds.
pub const SOUND_ERROR_MS: i64 = 5;
/// A slew changes a clock's rate by one part in this many, which is the most that the kernel's NTP does.
const SLEW_RATIO: u32 = 2000;
/// So a clock falls up to 8 ms behind, and catches up again.
const SLEW_LENGTH: Duration = Duration::from_secs(16);
/// A node whose time is this close has made up for its pauses.
const CAUGHT_UP: Duration = Duration::from_millis(150);
/// A machine that has booted cannot say what it checked before. The lifetimes from then are confirmed
/// within this time.
pub(crate) const REJOINING: Duration = Duration::from_secs(4);

/// A machine's pauses.
#[derive(Debug, Default)]
pub(super) struct Pauses {
    /// How long its clocks have stood still, before the present pause.
    pub total: Duration,
    since: Option<Time>,
    /// What its clocks have gained by running fast.
    gained: Duration,
    /// Its node may then say a wrong time, until it hears another.
    pub has_jumped: bool,
    /// Those that its node has yet to make up for.
    unfound: Vec<Range<Time>>,
    is_excused: bool,
    /// When it last woke, or started a process.
    returned: Option<Time>,
    /// Whether more than a minority has been away, at some time in its present absence.
    was_one_of_many: bool,
}

/// The true times against which the nodes' are checked.
#[derive(Debug, Default)]
pub(super) struct TrueTimes {
    excused_pauses: Vec<Range<Time>>,
    /// How long no machine has had power, and since when none has.
    unmeasured: Duration,
    all_off_since: Option<Time>,
    /// For each date that events have, the measured time at which the last was first published.
    commits: BTreeMap<PartitionId, BTreeMap<Timestamp, Time>>,
}

impl Cluster {
    /// Pauses the host's virtual machine, so that its clocks stop too, until it is resumed or stopped.
    pub fn pause_machine(&mut self, host: HostId) {
        if self[host].process().is_some() && self[host].pauses.since.is_none() {
            info!("{host}'s clocks stand still");
            self.pause(host);
            self[host].pauses.since = Some(self.now());
            self.excuse_pauses(None);
        }
    }

    pub(super) fn restart_clocks(&mut self, host: HostId) {
        let now = self.now();
        let Some(since) = self[host].pauses.since.take() else { return };
        self[host].pauses.total += now - since;
        self[host].pauses.unfound.push(since..now);
        self[host].clock_error_ms -= (now - since).as_millis() as i64;
        self.note_return(host, true);
        self.excuse_pauses(None);
    }

    /// A host has started or woken. While the others run on, they measure the time that it lacks.
    pub(super) fn note_return(&mut self, host: HostId, may_lack_time: bool) {
        let now = self.now();
        self[host].pauses.returned = Some(now);
        let is_away = |&it: &HostId| {
            let is_back = self[it].process().is_some() && self[it].pauses.since.is_none();
            let is_founder = it.0 < self.shape.initial_nodes as usize;
            let is_away = |at| !is_back || now <= at + REJOINING;
            self[it].pauses.returned.map_or(is_founder && !is_back, is_away)
        };
        let away: Vec<_> = self.hosts().filter(is_away).collect();
        if 2 * away.len() >= self.shape.replicas() as usize {
            for it in away {
                let is_out = self[it].process().is_none() || self[it].pauses.since.is_some();
                self[it].pauses.was_one_of_many |= is_out || it == host;
            }
        }
        if std::mem::take(&mut self[host].pauses.was_one_of_many) && may_lack_time {
            self.last_gap = now;
        }
    }

    /// The monotonic clock that the host's processes share.
    pub(super) fn uptime(&self, host: HostId) -> Instant {
        Instant(0) + (self.clock_time(host) - self[host].pauses.total) + self[host].pauses.gained
    }

    /// Puts the host's clocks forward, the monotonic one too, as if they had run fast.
    pub fn gain_a_millisecond(&mut self, host: HostId) {
        self[host].pauses.gained += Duration::from_millis(1);
        self[host].clock_error_ms += 1;
    }

    /// Puts only the host's monotonic clock forward.
    pub fn jump_uptime(&mut self, host: HostId, by: Duration) {
        self[host].pauses.gained += by;
        self[host].pauses.has_jumped = true;
    }

    /// The true time at which the host's clocks last moved, less what a slew has taken off them.
    pub(super) fn clock_time(&self, host: HostId) -> Time {
        let time = self[host].pauses.since.unwrap_or(self.now());
        // Each machine's slews have a length of their own, so the clocks drift apart.
        let length = SLEW_LENGTH / (1 + host.0 as u32 % 4);
        let phase = Duration::from_micros((time.as_micros() % (2 * length).as_micros()) as u64);
        let lag = phase.min(2 * length - phase) / SLEW_RATIO;
        time - lag * u32::from(self.shape.slews)
    }

    /// A host has started with no clock that ran on, or none has power any more.
    pub(super) fn note_power(&mut self, started: Option<HostId>) {
        let (now, is_all_off) = (self.now(), !self.hosts.iter().any(|it| it.has_power()));
        let TrueTimes { unmeasured, all_off_since, .. } = &mut self.true_times;
        *unmeasured += all_off_since.take().map_or(Duration::ZERO, |since| now - since);
        *all_off_since = is_all_off.then_some(now);
        if started.is_some() {
            self.excuse_pauses(started);
            // Kore assumes that synchronised clocks are right at the end of a stop.
            self.liars.drain(..).for_each(|liar| self.hosts[liar.0].admits_clock_errors = true);
        }
    }

    /// The host's kernel calls its clock synchronised however wrong it is, until any machine boots.
    pub(crate) fn lie_until_a_boot(&mut self, host: HostId) {
        self[host].admits_clock_errors = false;
        self.liars.push(host);
    }

    fn excuse_pauses(&mut self, started: Option<HostId>) {
        let is_behind = |it: &Pauses| it.since.is_some() || !it.unfound.is_empty();
        let is_alone = self.shape.replicas() == 1;
        let behind = self.hosts.iter().filter(|it| is_behind(&it.pauses)).count();
        for (index, host) in self.hosts.iter_mut().enumerate() {
            let pauses = &mut host.pauses;
            if pauses.is_excused
                || is_alone
                || behind > 1
                || started.is_some_and(|it| it.0 != index)
            {
                self.true_times.excused_pauses.append(&mut pauses.unfound);
                pauses.is_excused = pauses.since.is_some();
            }
        }
        self.observations.push_back(Observation::Unseen(self.true_times.unseen()));
    }

    /// The first member that says that it serves nothing for want of the time. The status lists no removed node.
    pub(crate) fn host_in_doubt(&self) -> Option<HostId> {
        self.hosts().find(|&host| {
            let member = self[host].process().filter(|it| !self.map.is_retired(it.node));
            member.is_some_and(|it| it.clocks.state.is_in_doubt())
        })
    }

    /// What an operator does about that, who has checked the wall clocks, and knows of any pause.
    pub(crate) fn end_a_doubt(&mut self) {
        let Some(host) = self.host_in_doubt() else { return };
        info!("the operator accepts the clocks at {host}");
        let was_paused = self.hosts.iter().any(|it| !it.pauses.total.is_zero());
        self.last_gap = self.now();
        self.ask_to_accept_clocks(host, was_paused, false);
    }

    /// Checks what a node says of the time: no event has aged by more than has been measured since.
    pub(super) fn check_time(&mut self, host: HostId, date: Timestamp, age: Option<Timestamp>) {
        if self[host].pauses.has_jumped {
            return;
        }
        let truth = wall_clock(self.now());
        assert!(date <= truth + SKEW, "{host} says that {date} has come, at {truth}");
        if date + self.true_times.unseen() + CAUGHT_UP >= truth {
            self[host].pauses.unfound.clear();
        }
        let Some((age, process)) = age.zip(self[host].process()) else { return };
        let measured = self.now() - self.true_times.unmeasured;
        for (partition, ages) in process.event_ages.iter().filter(|_| !self.has_lost_writes) {
            for (&date, &at) in self.true_times.commits.get(partition).into_iter().flatten() {
                let most = measured - at + SKEW;
                let is_right = !is_older(ages, date, most, age);
                assert!(
                    is_right,
                    "{host} takes {partition}'s event of {date} for over {most:?} old at {age}: {ages:?}"
                );
            }
        }
    }

    /// An event with this date has been published for the first time.
    pub(crate) fn note_commit(&mut self, partition: PartitionId, date: Timestamp) {
        let measured = self.now() - self.true_times.unmeasured;
        self.true_times.commits.entry(partition).or_default().insert(date, measured);
    }
}

impl TrueTimes {
    /// How long some machine has been in a pause that excuses lateness.
    fn unseen(&self) -> Duration {
        let mut pauses = self.excused_pauses.clone();
        pauses.sort_unstable_by_key(|it| it.start);
        let add = |(sum, end): (Duration, Time), it: &Range<Time>| {
            (sum + it.end.saturating_sub(it.start.max(end)), end.max(it.end))
        };
        pauses.iter().fold(Default::default(), add).0
    }
}

fn is_older(ages: &EventAges, date: Timestamp, than: Duration, now: Timestamp) -> bool {
    date < ages.date_at(now.moved(-(than.as_millis() as i64)))
}
