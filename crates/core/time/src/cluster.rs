//! One node's part in cluster time, which starts from the wall clocks and then runs with the median
//! of the monotonic clocks.
//!
//! One bad NTP source can make every wall clock jump, so no vote among them is enough. They move
//! cluster time forward only in ways that add to [`crate::Leaps`], so that lifetimes need not age by it.

use std::time::Duration;

use kore_model::{ClockState, ClockStatus, Instant, TimeOrigin, Timestamp};
use serde::{Deserialize, Serialize};

use crate::bounds::{ClockBounds, ClockReading};
use crate::companions::{Companions, Pause, SavedCompanions};
use crate::heartbeat::{AGREEMENT, Estimate, Findings, Source};
use crate::lone_clock::{self, LoneDoubt};
use crate::outvoted::OutvotedClock;
use crate::rival::RivalMajority;
use crate::ties::{Middle, Ties, WallOffset};
use crate::{
    AGREEMENT_SPREAD, ClockReport, GAP_MIN, HEARING_TIME, Heard, LEAP_MIN, Leaps, LoggedTime,
    NodeTime, PAUSE_MIN, PeerClock, SLACK, TOLERANCE, TimeBounds, millis, span,
};

/// Cluster time loses a millisecond in each of these periods while the wall clocks are a little behind.
const SLEW_PERIOD: Duration = Duration::from_secs(1);
/// A slew forward would end lifetimes early. So the time is set instead, once synchronised clocks
/// have been this far ahead for [`STEP_WAIT`].
const STEP_MIN: Duration = Duration::from_millis(250);
const STEP_WAIT: Duration = Duration::from_secs(60);
/// How long a node that joined later waits to be told the time, before it goes by the wall clocks.
const NEWCOMER_WAIT: Duration = Duration::from_secs(10);
/// How long a founder waits to hear a majority of the wall clocks, before it begins the time from fewer.
const FOUNDER_WAIT: Duration = Duration::from_secs(3);
/// How long a node keeps its first time from its shards, while some neighbour has none.
const SPREAD_WAIT: Duration = Duration::from_millis(500);
/// How long a node that lacks the time waits to hear all its neighbours, before it copies it from fewer.
const COPY_WAIT: Duration = Duration::from_millis(500);
/// How long a rebooted node waits for others that know the time, before it believes a stop.
const REBOOT_WAIT: Duration = Duration::from_secs(3);

/// A machine's boot ID, and its uptime now.
type Uptime = Option<(u64, Duration)>;

/// One node's knowledge of cluster time.
#[derive(Debug, Default)]
pub struct ClusterClock {
    /// It is `None` on a disk that has never known the time.
    ours: Option<Estimate>,
    /// Our elapsed time when it last gained time that we had not measured.
    steady_since: Timestamp,
    /// When it last gained so much that this was a leap.
    leapt: Instant,
    /// Our elapsed time at the last leap of a time that we knew, which shows a pause and not a reboot.
    woke: Timestamp,
    boot: u64,
    companions: Companions,
    rival: RivalMajority,
    ties: Ties,
    outvoted: OutvotedClock,
    /// See [`Findings::relayed`].
    relayed: Timestamp,
    /// Set while the time rests on one machine, whose clock may have gone wrong while the others were off.
    lone_doubt: Option<LoneDoubt>,
    /// When the clocks were first compared, which takes a peer unless we have none.
    began: Option<Instant>,
    /// When we got a time, if this disk had never known one.
    learnt: Option<Instant>,
    slewed: Instant,
    /// Since when synchronised clocks have been a step ahead.
    led_since: Option<Instant>,
    last: Option<NodeTime>,
    reported: ClockStatus,
}

/// The cluster time that an incarnation leaves in the WAL for the next.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SavedClock {
    pub(crate) time: Estimate<TimeBounds>,
    pub(crate) steady_since: Timestamp,
    pub(crate) woke: Timestamp,
    pub(crate) uptime: Uptime,
}

/// A restore from a backup is a stop of all machines.
impl From<TimeOrigin> for SavedClock {
    fn from(TimeOrigin { epoch, skipped, leaps, reached, behind }: TimeOrigin) -> Self {
        let leaps = Leaps::of_sums(epoch, skipped, leaps);
        let elapsed = reached.moved(-leaps.set_ms);
        let time = Estimate {
            leaps,
            lead: if behind < TimeOrigin::UNSYNCHRONISED { behind } else { Duration::ZERO },
            was_synchronised: behind <= TOLERANCE,
            ..Estimate::new(TimeBounds { earliest: elapsed, latest: elapsed }, Source::Floor)
        };
        Self { time, steady_since: elapsed, woke: Timestamp::default(), uptime: None }
    }
}

impl ClusterClock {
    /// For a disk that has never known the time.
    pub fn new(uptime: Uptime) -> Self {
        Self { boot: uptime.map_or(0, |it| it.0), ..Self::default() }
    }

    /// Goes on from the last incarnation. Unless the machine has rebooted, its uptime has measured the stop.
    pub fn restore(
        saved: SavedClock,
        companions: SavedCompanions,
        uptime: Uptime,
        now: Instant,
    ) -> Self {
        let same_boot = uptime.zip(saved.uptime).filter(|(ours, theirs)| ours.0 == theirs.0);
        let mut ours = saved.time.map(|time| ClockBounds::read(time, now, now));
        match same_boot.and_then(|(ours, theirs)| ours.1.checked_sub(theirs.1)) {
            Some(stop) => ours.elapsed = ours.elapsed.shift(millis(stop)),
            None => {
                ours.elapsed.latest = ours.elapsed.earliest;
                (ours.source, ours.stopped) =
                    (ours.source.min(Source::Floor), saved.time.elapsed.earliest);
            }
        }
        let SavedClock { steady_since, woke, .. } = saved;
        let ties = Ties::restore(companions.wall_offset);
        let companions = Companions::restore(companions, ours.agreed);
        Self { ours: Some(ours), steady_since, woke, companions, ties, ..Self::new(uptime) }
    }

    /// Call it several times a second, whether or not any peer is heard.
    pub fn tick(&mut self, now: Instant) {
        self.outvoted.tick(now);
    }

    /// Takes over what one of our logs knows of the time.
    pub fn follow_log(&mut self, LoggedTime(leaps): LoggedTime) {
        if let Some(ours) = &mut self.ours {
            ours.leaps = ours.leaps.merge(leaps);
        }
    }

    pub fn save(&self, uptime: Uptime, now: Instant) -> Option<SavedClock> {
        let time = self.ours?.map(|clock| clock.at(now));
        Some(SavedClock { time, steady_since: self.steady_since, woke: self.woke, uptime })
    }

    /// The machines that last agreed with our time.
    pub fn companions(&self) -> SavedCompanions {
        self.companions.save(self.ties.confirmed)
    }

    /// Whether the time must be saved before a lifetime begins by it. By `saved`, a pause that we have
    /// just found would count as a part of the next stop. With none, a restart would begin the time anew.
    pub fn has_outdated(&self, saved: Option<&SavedClock>) -> bool {
        let Some(saved) = saved else { return self.ours.is_some() };
        let Estimate { was_synchronised, lead, .. } = saved.time;
        let has_fallen_behind = |it: Estimate| !it.was_synchronised || it.lead > lead + LEAP_MIN;
        was_synchronised && self.ours.is_some_and(has_fallen_behind)
    }

    pub fn report(&self, wall: Timestamp, is_synchronised: bool, now: Instant) -> ClockReport {
        let time = self.ours.map(|ours| ours.map(|clock| clock.at(now)));
        let own_wall = ClockBounds::exactly(ClockReading::new(wall, now));
        let suspects_a_pause = self.outvoted.suspects_a_pause(own_wall, is_synchronised);
        let outvoted_by = self.ours.map_or(Duration::ZERO, |it| self.outvoted.lead_over(&it));
        let findings = Findings {
            offset: self.ties.confirmed,
            suspects_a_pause,
            outvoted_by,
            relayed: self.relayed,
        };
        ClockReport { wall, is_synchronised, time, woke: self.woke, boot: self.boot, findings }
    }

    /// Returns cluster time, once it has been known. A node `may_begin` it from the wall clocks if it was
    /// there when the partitions were placed, and has lost nothing since.
    pub fn update(&mut self, heard: &Heard, may_begin: impl FnOnce() -> bool) -> Option<NodeTime> {
        let (now, walls) = (heard.now, heard.walls());
        let waited = now - *self.began.get_or_insert(now);
        let before = match self.ours {
            Some(ours) => ours,
            None if heard.times().any(|it| it.source > Source::Guess) => {
                Estimate::new(walls, Source::Guess)
            }
            // Fewer clocks cannot show that the time is synchronised, so a stop would be in doubt.
            None if (heard.majority_walls().is_some() || waited >= FOUNDER_WAIT) && may_begin() => {
                Estimate::new(walls, Source::Own)
            }
            None if waited >= NEWCOMER_WAIT => Estimate::new(walls, Source::Guess),
            None => return None,
        };
        // The first time that we hear may be one side of a tie, which our copy would decide.
        let has_heard_all = heard.peers.len() + 1 >= heard.voters;
        if before.source < Source::Copy && !has_heard_all && waited < COPY_WAIT {
            return None;
        }
        self.ties.rival = self.rival.time();
        let mut ours = vote(before, heard, &mut self.ties);
        self.outvoted.review(&before, self.ties.confirmed, &mut ours, heard);
        let is_tied = self.ties.undecided.is_some();
        let pause = match before.source {
            Source::Own => self.companions.judge(&before, &ours, heard),
            Source::Floor => self.companions.judge_after_reboot(&before, &ours, heard),
            Source::Guess | Source::Copy => Pause::Accounted,
        };
        match pause {
            Pause::Accounted => {}
            Pause::Unknown => return self.last.map(|last| NodeTime { is_apart: true, ..last }),
            Pause::Shared(leap) => ours.leaps.disputed = before.leaps.disputed + leap,
        }
        if heard.peers.len() + 1 >= heard.nodes || waited >= REBOOT_WAIT {
            believe_stop(&mut ours, heard);
        }
        if self.ours.is_none() {
            (self.steady_since, self.learnt) = (ours.elapsed.earliest.at(now), Some(now));
        } else if ours.elapsed.earliest - before.elapsed.latest > LEAP_MIN {
            (self.steady_since, self.leapt) = (ours.elapsed.earliest.at(now), now);
            if before.source >= Source::Copy {
                self.woke = self.steady_since;
            }
        } else if ours.elapsed.earliest - before.elapsed.latest > PAUSE_MIN
            && heard.since() >= self.leapt
        {
            self.steady_since = ours.elapsed.earliest.at(now);
        }
        // Readings from before a pause of our machine lack it, as our time did.
        let are_fresh = heard.since() >= self.leapt;
        let has_just_woken =
            !are_fresh && self.woke == self.steady_since && self.lone_doubt.is_none();
        self.lone_doubt = lone_clock::judge(&ours, self.ties.confirmed, heard)
            .filter(|_| ours.source >= Source::Copy && !has_just_woken);
        // No vote ends before an agreed time, so one that may have jumped could never be taken back.
        let agreed = match self.lone_doubt {
            Some(LoneDoubt::MayHaveJumped(_)) => None,
            _ => note_agreement(&mut ours, heard, self.leapt, &mut self.companions),
        };
        self.outvoted.note_agreement(agreed);
        self.relayed = relayed_agreement(&ours, heard);
        // Our wall clock was not paused with the peer that we copied.
        let is_borne_out =
            ours.source == Source::Copy && heard.own_wall().distance(ours.date()) <= GAP_MIN;
        if ours.source != Source::Floor
            && (agreed.is_some() && self.lone_doubt.is_none() || is_borne_out)
        {
            (ours.source, self.lone_doubt) = (Source::Own, None);
        }
        if are_fresh && ours.source == Source::Own {
            self.rival.note(&ours, heard);
        }
        if ours.agreed > before.agreed {
            self.rival.overrule(&mut ours);
        }
        let offset = (ours.source != Source::Floor)
            .then(|| self.follow_walls(&mut ours, heard, are_fresh && !is_tied));
        self.ties.note_offset(offset.flatten(), agreed, now);
        let may_lack_a_pause = self.outvoted.suspects_a_pause(heard.own_wall(), heard.wall.1)
            || heard.peers.iter().any(|it| it.findings.suspects_a_pause);
        // The pause would count as a part of the next stop.
        ours.was_synchronised &= !may_lack_a_pause;
        if ours.leaps.total_ms() != before.leaps.total_ms() {
            ours.leaps.until = ours.leaps.until.max(ours.date().earliest.at(now));
        }
        self.ours = Some(ours);
        // A replica that gets the time only after a lifetime has begun cannot say that it has measured it.
        let is_spreading = self.learnt.is_some_and(|at| now - at < SPREAD_WAIT);
        if is_spreading && self.last.is_none() && heard.times().count() + 1 < heard.voters {
            return None;
        }
        let is_in_doubt = self.is_in_doubt();
        if is_in_doubt && self.last.is_none() {
            return None;
        }
        let own_wall = heard.own_wall().earliest;
        let jumped = |last: NodeTime| {
            if last.shows_a_pause(heard.wall, now) { Some(now) } else { last.jumped }
        };
        // A peer that has yet to get the time casts no vote, so it overrules no follower.
        let has_voted = heard.voters == 1 || heard.times().any(|it| it.source >= Source::Copy);
        let voted_before = self.last.map_or(Instant(0), |it| it.voted_since);
        self.last = Some(NodeTime {
            ours,
            walls,
            is_in_doubt,
            may_lack_a_pause,
            steady_since: self.steady_since,
            woke: self.woke,
            is_apart: self.companions.are_partial(),
            heard_since: heard.since(),
            voted_since: if has_voted { heard.since() } else { voted_before },
            own_wall,
            is_synchronised: heard.wall.1,
            jumped: self.last.and_then(jumped),
        });
        self.last
    }

    /// Whether our time may lack a stop of all machines, or is one side of a tie.
    fn is_in_doubt(&self) -> bool {
        self.lone_doubt.is_some()
            || self.ties.undecided.is_some()
            || self.ours.is_some_and(|it| it.source == Source::Floor)
    }

    /// Keeps a known time near the wall clocks, and notes what they would show of a later stop.
    /// Returns their offset, if a majority of them has shown it.
    fn follow_walls(
        &mut self,
        ours: &mut Estimate,
        heard: &Heard,
        are_fresh: bool,
    ) -> Option<WallOffset> {
        let (now, date, walls) = (heard.now, ours.date(), heard.walls());
        // Wide bounds may reach the wall clocks though the time lacks a pause. Narrowed to those, it
        // would gain the pause with no leap. So the lead stands as far as the readings allow.
        let lead = ours.lead.min(walls.earliest - date.earliest);
        let lead = if lead > LEAP_MIN { lead } else { Duration::ZERO };
        if date.distance(walls).is_zero() {
            let walls = walls.shift(-millis(lead));
            ours.elapsed = date.clamp(walls, Duration::ZERO).shift(-ours.leaps.set_ms);
        } else if (1..=millis(TOLERANCE)).contains(&date.ahead_of(walls))
            && now - self.slewed >= SLEW_PERIOD
        {
            (ours.elapsed, self.slewed) = (ours.elapsed.shift(-1), now);
        }
        let synchronised = heard.agreed_walls(true).filter(|it| it.distance(date) <= TOLERANCE);
        let is_vote_sound = ours.source == Source::Own && are_fresh;
        let is_unclear = heard.may_agree_on(date.shift(millis(ours.lead)));
        let walls = synchronised.or(heard.majority_walls().filter(|_| !is_unclear));
        if let Some(walls) = walls.filter(|_| is_vote_sound) {
            (ours.lead, ours.was_synchronised) =
                (lead.max(walls.earliest - date.latest), synchronised.is_some());
        } else {
            // Machines may stop one by one, or just after one has copied the time of a woken peer. Our own
            // wall clock must then show that the time has fallen no further behind.
            let ahead = heard.own_wall().ahead_of(date.shift(millis(ours.lead)));
            ours.was_synchronised &= heard.wall.1 && ahead.abs() <= millis(GAP_MIN);
            ours.lead += if ours.was_synchronised { span(ahead) } else { Duration::ZERO };
        }
        let is_led = is_vote_sound && synchronised.is_some() && ours.lead >= STEP_MIN;
        self.led_since =
            self.led_since.or(Some(now)).filter(|_| is_led && self.lone_doubt.is_none());
        // All nodes take the step, so it would put a peer whose time is later ahead of the wall clocks.
        let is_latest =
            !heard.times().any(|it| it.elapsed.earliest - ours.elapsed.latest > LEAP_MIN);
        if self.led_since.take_if(|since| is_latest && now - *since >= STEP_WAIT).is_some() {
            ours.leaps.set_ms += millis(std::mem::take(&mut ours.lead));
        }
        walls.filter(|_| is_vote_sound).map(|it| WallOffset::measure(ours, it))
    }

    /// Sets cluster time to the wall clocks, however far that is, for an operator who asked at
    /// `asked`. Returns whether most of them have been read since and agree, or `None` while we wait.
    pub fn accept(
        &mut self,
        heard: Option<Heard>,
        after_pause: bool,
        asked: Instant,
        now: Instant,
    ) -> Option<bool> {
        let after_pause = after_pause || self.lone_doubt.is_some() || self.ties.undecided.is_some();
        let refusal = (now - asked >= HEARING_TIME).then_some(false);
        let (Some(mut heard), Some(ours)) = (heard, &mut self.ours) else { return refusal };
        heard.peers.retain(|peer| peer.after >= asked);
        let Some(walls) = heard.agreed_walls(false) else { return refusal };
        let before_a_jump = match self.lone_doubt {
            Some(LoneDoubt::MayHaveJumped(shown)) => Some(shown),
            Some(LoneDoubt::MayLackAStop) | None => None,
        };
        if let Some(slower) = self.ties.undecided.take().or(before_a_jump) {
            // The faster clock may have jumped. If it has not, the wall clocks show the other's pause.
            ours.elapsed = slower;
        } else if refusal.is_none()
            // If we have just woken, the vote has yet to make up for our pause.
            && heard.times().any(|it| it.elapsed.earliest - ours.elapsed.latest > GAP_MIN)
        {
            return None;
        }
        ours.leaps.until = ours.leaps.until.max(ours.date().earliest.max(walls.earliest).at(now));
        if after_pause || ours.source == Source::Floor {
            let lead = if after_pause { Duration::ZERO } else { ours.lead };
            let passed = walls.earliest.shift(-millis(lead)) - ours.date().latest;
            // Nobody knows when a pause of all machines was, so no part of it has surely aged a key.
            *(if after_pause { &mut ours.leaps.disputed } else { &mut ours.leaps.believed }) +=
                passed;
            (ours.elapsed, ours.source) = (ours.elapsed.shift(millis(passed)), Source::Own);
            self.steady_since = ours.elapsed.earliest.at(now);
        }
        // Setting the time moves every lifetime, which the error of a reading is not worth.
        if ours.date().distance(walls) > LEAP_MIN {
            // The earlier bounds lack only a heartbeat's transit. By a later one, which may be a whole period
            // ahead, each node would then follow the wall clocks to an elapsed time of its own.
            ours.leaps.set_ms = walls.earliest.ahead_of(ours.elapsed.earliest);
        }
        (ours.leaps.epoch, ours.lead) = (ours.leaps.epoch + 1, Duration::ZERO);
        Some(true)
    }

    /// How the wall clocks compare with cluster time. The figures change only by a second or more,
    /// so that jitter does not look like a new problem.
    pub fn status(&mut self, heard: Option<&Heard>) -> ClockStatus {
        let new = self.compare(heard);
        let old = self.reported;
        let moved = old.own_ahead_ms.abs_diff(new.own_ahead_ms);
        if old.state != new.state
            || moved.max(old.median_ahead_ms.abs_diff(new.median_ahead_ms)) >= 1000
        {
            self.reported = new;
        }
        self.reported
    }

    fn compare(&self, heard: Option<&Heard>) -> ClockStatus {
        self.ours.zip(heard).map_or_else(ClockStatus::default, |(ours, heard)| {
            let (date, walls) = (ours.date(), heard.walls());
            let awaits_ntp = ours.source == Source::Floor && ours.was_synchronised;
            let state = match self.is_in_doubt() {
                true if date.earliest - walls.latest > TOLERANCE => ClockState::Behind,
                // NTP will end the doubt with no operator.
                true if awaits_ntp => ClockState::Behind,
                true => ClockState::Unconfirmed,
                false if date.distance(walls) <= TOLERANCE => ClockState::Following,
                false => ClockState::Holding,
            };
            let own_ahead_ms = heard.own_wall().ahead_of(date);
            ClockStatus { state, own_ahead_ms, median_ahead_ms: walls.ahead_of(date) }
        })
    }
}

/// Corrects our estimate by the peers'. Our monotonic clock stands still while our machine is paused.
fn vote(before: Estimate, heard: &Heard, ties: &mut Ties) -> Estimate {
    let all = heard.times().chain([before]);
    let leaps = all.clone().fold(before.leaps, |sum, it| sum.merge(it.leaps));
    let floor =
        all.clone().filter(|it| it.source == Source::Floor).max_by_key(|it| it.elapsed.earliest);
    let best = all.clone().map(|it| it.source).fold(Source::Guess, Ord::max);
    let is_settled = all.clone().filter(|it| it.source == Source::Own).count() >= heard.majority();
    let newest = all
        .clone()
        .max_by_key(|it| (it.leaps.epoch, it.source > Source::Guess, it.elapsed.earliest))
        .unwrap_or(before);
    // A time that is behind a lower bound is that of a paused machine, which has not measured the stop.
    // One that is behind a later epoch lacks a pause or a stop that an operator has named.
    let is_known = |it: &Estimate| {
        let is_behind = |other: Estimate| other.elapsed.earliest - it.elapsed.latest > GAP_MIN;
        (it.source >= Source::Copy || best == Source::Guess)
            && (is_settled || !floor.is_some_and(is_behind))
            && (it.leaps.epoch == newest.leaps.epoch || !is_behind(newest))
    };
    let voters = all.clone().filter(is_known);
    let middle_of = |source| {
        let clocks =
            Vec::from_iter(voters.clone().filter(|it| it.source >= source).map(|it| it.elapsed));
        let faster = ClockBounds::ranked(clocks.clone(), clocks.len() / 2 + 1)?;
        Some(Middle {
            slower: ClockBounds::ranked(clocks.clone(), clocks.len().div_ceil(2))?,
            faster,
        })
    };
    // A copy is no second clock. It outvotes nothing later, and breaks no tie.
    let middle = middle_of(Source::Guess).map(|of_all| match middle_of(Source::Own) {
        Some(own) => Middle { faster: own.faster.later(of_all.faster), ..own },
        None => of_all,
    });
    // A node may have few neighbours, and most of them may have been paused with it. They would keep their
    // time for ever, so no vote may end before a time that another majority has already agreed on.
    let has_outrun = |it: &Estimate, voted: ClockBounds| {
        let reached = it.agreed.min(it.elapsed.earliest.at(heard.now));
        it.source == Source::Own && is_known(it) && reached - voted.latest.at(heard.now) > LEAP_MIN
    };
    let outrun = |voted| {
        // That majority may be further away, behind nodes whose own votes are tied.
        let relayed =
            |peer: &PeerClock| Some(Estimate { agreed: peer.findings.relayed, ..peer.time? });
        let relayed = heard.peers.iter().filter_map(relayed);
        let ahead = all.clone().chain(relayed).filter(|it| has_outrun(it, voted));
        ahead.map(|it| it.elapsed).fold(voted, ClockBounds::later)
    };
    let accepted =
        voters.clone().any(|it| it.leaps.epoch < newest.leaps.epoch).then_some(newest.elapsed);
    ties.undecided = None;
    let voted = middle.map(|Middle { slower, faster }| {
        let middle = Middle { slower: outrun(slower), faster: outrun(faster) };
        // In an undecided tie, each side keeps its time.
        let both = ClockBounds { latest: middle.faster.latest, ..middle.slower };
        ties.decide(middle, accepted, &before, heard).unwrap_or(if is_known(&before) {
            both
        } else {
            middle.slower
        })
    });
    let mut ours = match (voted, floor) {
        (Some(voted), _) if is_known(&before) => {
            Estimate { elapsed: before.elapsed.clamp(voted, SLACK), ..before }
        }
        // A new node has no record of its own of how the wall clocks stand.
        (Some(elapsed), _) if before.source == Source::Guess => {
            Estimate { elapsed, source: Source::Copy, ..newest }
        }
        (Some(elapsed), _) => Estimate { elapsed, source: Source::Copy, ..before },
        // Rounding can add a millisecond to a reading, so two nodes that took every higher floor
        // would push each other ahead of the true time.
        (None, Some(floor))
            if before.source != Source::Floor
                || floor.elapsed.earliest - before.elapsed.earliest > SLACK =>
        {
            Estimate {
                elapsed: ClockBounds::exactly(floor.elapsed.earliest),
                agreed: floor.agreed.max(before.agreed),
                ..floor
            }
        }
        (None, _) => before,
    };
    ours.leaps = leaps;
    // The accepted date was set by that time, so a later one would pass the wall clocks. A wider gap is a pause.
    if let Some(accepted) = accepted.filter(|it| ours.elapsed.earliest - it.latest <= GAP_MIN) {
        ours.elapsed.earliest = ours.elapsed.earliest.min(accepted.earliest);
    }
    // A majority has confirmed lifetimes by our old time. They began by a time that was behind, unless
    // a clock that overrules it was part of that majority.
    let was_in_majority = |it: &Estimate| it.agreed + AGREEMENT_SPREAD >= before.agreed;
    let trusted = heard.times().filter(was_in_majority).map(|it| it.elapsed.latest);
    let leap = ours.elapsed.earliest - trusted.fold(before.elapsed.latest, Ord::max);
    // A stop that a peer has believed is in the sums already. Twice, it would set the stopwatch back.
    let leap = leap.saturating_sub(leaps.believed - before.leaps.believed);
    if leap > PAUSE_MIN && has_followed_walls_into_a_stop(&before, heard) {
        // We lacked no pause when all machines stopped, so the wall clocks can show that this is the stop.
        let walls = heard
            .agreed_walls(true)
            .map(|it| WallOffset::of(&Estimate { leaps, ..before }).time_of(it));
        if walls.is_some_and(|it| ours.elapsed.earliest - it.latest <= LEAP_MIN) {
            ours.leaps.believed += leap;
        } else if ours.source == Source::Floor {
            ours = Estimate { leaps, ..before };
        } else {
            ours.leaps.disputed = leaps.disputed.max(before.leaps.disputed + leap);
        }
    } else if leap > PAUSE_MIN {
        ours.leaps.disputed = leaps.disputed.max(before.leaps.disputed + leap);
    }
    if ours.source == Source::Floor {
        // Lifetimes may have begun by the time of any node that a majority has not outlived, so each
        // must show that it followed synchronised clocks.
        let agreed = all.clone().map(|it| it.agreed).max().unwrap_or_default();
        let end = |it: &Estimate| match it.source {
            Source::Floor => it.stopped,
            _ => it.elapsed.earliest.at(heard.now),
        };
        for last in
            all.filter(|it| it.source > Source::Guess && end(it) + AGREEMENT_SPREAD >= agreed)
        {
            ours.was_synchronised &= last.was_synchronised;
            (ours.lead, ours.stopped) = (ours.lead.max(last.lead), ours.stopped.max(last.stopped));
        }
    }
    ours
}

/// Whether our time was by synchronised clocks when we stopped, and no machine that we hear has run on since.
fn has_followed_walls_into_a_stop(before: &Estimate, heard: &Heard) -> bool {
    let has_stopped =
        |it: Estimate| it.source <= Source::Floor || it.stopped + AGREEMENT_SPREAD >= before.agreed;
    before.source == Source::Floor && before.was_synchronised && heard.times().all(has_stopped)
}

/// Takes the length of a stop from the wall clocks, if a majority was synchronised at both its ends.
fn believe_stop(ours: &mut Estimate, heard: &Heard) {
    let Some(walls) = heard.agreed_walls(true).filter(|_| ours.was_synchronised) else { return };
    let time = walls.shift(-millis(ours.lead) - ours.leaps.set_ms);
    let stop = time.latest - ours.elapsed.earliest;
    let originals = heard.times().filter(|it| it.source == Source::Own).count();
    match ours.source {
        Source::Floor if ours.elapsed.earliest - time.latest <= AGREEMENT => {
            ours.leaps.believed += stop
        }
        // The only machine that did not reboot was paused. Lifetimes may have begun by its time since.
        Source::Copy if originals <= 1 && time.earliest - ours.elapsed.latest > GAP_MIN => {
            ours.leaps.disputed += stop
        }
        _ => return,
    }
    (ours.elapsed, ours.source) = (time.later(ours.elapsed), Source::Own);
}

/// The latest elapsed time at which a peer that has our time knows that some majority had it.
fn relayed_agreement(ours: &Estimate, heard: &Heard) -> Timestamp {
    let of = |peer: &PeerClock| {
        let agrees = |it: &Estimate| {
            it.source == Source::Own && it.elapsed.distance(ours.elapsed) <= PAUSE_MIN
        };
        Some(peer.time.filter(agrees)?.agreed.max(peer.findings.relayed))
    };
    heard.peers.iter().filter_map(of).max().unwrap_or_default()
}

/// Notes how lately a majority has had our time, and returns when that was. Copies and floors count
/// only if every voter has it, because one that is silent may have run through a pause or a stop of
/// the rest. A heartbeat from before we `leapt` may have been sent in the middle of our pause.
fn note_agreement(
    ours: &mut Estimate,
    heard: &Heard,
    leapt: Instant,
    companions: &mut Companions,
) -> Option<Instant> {
    let agrees = |it: Estimate| it.elapsed.distance(ours.elapsed) <= PAUSE_MIN;
    let agreeing = heard.peers.iter().filter(|it| it.after >= leapt && it.time.is_some_and(agrees));
    let last_agreed = |count: usize, source| {
        let peers = agreeing.clone().filter(|it| it.time.is_some_and(|it| it.source >= source));
        let own = (ours.source >= source).then_some(heard.now);
        let mut instants: Vec<_> = peers.map(|peer| peer.after).chain(own).collect();
        instants.sort_unstable();
        instants.len().checked_sub(count).map(|at| instants[at])
    };
    let voters = heard.voters.max(heard.peers.len() + 1);
    let at = last_agreed(heard.majority(), Source::Own).max(last_agreed(voters, Source::Guess));
    ours.agreed = ours.agreed.max(at.map(|at| ours.elapsed.earliest.at(at)).unwrap_or_default());
    companions.note(ours, agreeing, heard);
    at
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Timestamp = Timestamp(1 << 40);
    const PAUSE: Duration = Duration::from_secs(30);

    fn time(at: Timestamp, source: Source) -> Estimate {
        let now = Instant::default();
        Estimate::new(ClockBounds::read(TimeBounds { earliest: at, latest: at }, now, now), source)
    }

    /// What a node of three hears, if every wall clock is synchronised and shows `wall`.
    fn hear(wall: Timestamp, times: &[Option<Estimate>]) -> Heard {
        let now = Instant::default();
        let peers = (1..).zip(times).map(|(boot, time)| {
            let (time, woke) = (time.map(|it| it.map(|clock| clock.at(now))), Timestamp(0));
            let report = ClockReport {
                wall,
                is_synchronised: true,
                time,
                woke,
                boot,
                findings: Findings::default(),
            };
            report.read(now, Duration::ZERO, now)
        });
        Heard { now, wall: (wall, true), peers: peers.collect(), voters: 3, nodes: 3 }
    }

    /// A slow heartbeat has left our bounds wide, and a peer's time is at the later one.
    #[test]
    fn accepting_the_clocks_by_wide_bounds_puts_no_peer_ahead_of_them() {
        let (theirs, wall) = (time(START, Source::Own), START + GAP_MIN);
        let elapsed =
            ClockBounds { earliest: theirs.elapsed.earliest.shift(-500), ..theirs.elapsed };
        let knowing = |ours| ClusterClock { ours: Some(ours), ..ClusterClock::default() };
        let (mut clock, heard) = (knowing(Estimate { elapsed, ..theirs }), hear(wall, &[None]));
        assert_eq!(clock.accept(Some(heard.clone()), false, heard.now, heard.now), Some(true));
        let told = knowing(theirs).update(&hear(wall, &[clock.ours, Some(theirs)]), || true);
        assert_eq!(told.unwrap().at(heard.now).earliest, wall);
    }

    /// The peer has believed a stop for itself, and found it a little longer.
    #[test]
    fn accepting_the_clocks_puts_no_peer_with_a_later_time_ahead_of_them() {
        let (wall, later) = (START + GAP_MIN, time(START + 2 * LEAP_MIN, Source::Own));
        let knowing = |ours| ClusterClock { ours: Some(ours), ..ClusterClock::default() };
        let (mut clock, heard) = (knowing(time(START, Source::Own)), hear(wall, &[None]));
        assert_eq!(clock.accept(Some(heard.clone()), false, heard.now, heard.now), Some(true));
        let told = knowing(later).update(&hear(wall, &[clock.ours, Some(later)]), || true);
        assert_eq!(told.unwrap().at(heard.now).earliest, wall);
    }

    #[test]
    fn a_first_time_is_withheld_briefly_while_a_neighbour_has_none() {
        let (mut clock, known) = (ClusterClock::new(None), Some(time(START, Source::Own)));
        let heard = hear(START, &[known, None]);
        assert!(clock.update(&heard, || true).is_none());
        let (now, wall) = (heard.now + SPREAD_WAIT, (START + SPREAD_WAIT, true));
        assert!(clock.update(&Heard { now, wall, ..heard }, || true).is_some());
        assert!(ClusterClock::new(None).update(&hear(START, &[known, known]), || true).is_some());
    }

    /// The third node stopped just before our pause, so its last reading looks fresh and lacks the pause too.
    #[test]
    fn a_stopped_peers_last_reading_does_not_make_ntp_choose_a_paused_clock() {
        let (mut clock, known) = (ClusterClock::new(None), Some(time(START, Source::Own)));
        let before = hear(START, &[known, known]);
        clock.update(&before, || true).unwrap();
        clock.update(&before, || true).unwrap();
        let mut wake = |since: Duration, stopped: &[PeerClock]| {
            let (now, wall) = (before.now + since, START + PAUSE + since);
            let time = Some(time(wall, Source::Own).map(|it| it.at(before.now)));
            let (woke, boot) = (Timestamp(0), 1);
            let running = ClockReport {
                wall,
                is_synchronised: true,
                time,
                woke,
                boot,
                findings: Findings::default(),
            };
            let peers = [&[running.read(now, Duration::ZERO, now)], stopped].concat();
            let heard = Heard { now, wall: (wall, true), peers, ..before.clone() };
            wall - clock.update(&heard, || true).unwrap().at(now).latest
        };
        assert_eq!(wake(Duration::from_millis(100), &before.peers[1..]), PAUSE);
        assert_eq!(wake(Duration::from_secs(2), &before.peers[1..]), PAUSE);
        assert!(wake(Duration::from_secs(3), &[]) <= SLACK);
    }

    /// The other running node's report, which it made at `made` after `after`, and which we read at `now`.
    fn running(made: Timestamp, after: Instant, now: Instant) -> PeerClock {
        let time = Some(time(made, Source::Own).map(|it| it.at(Instant::default())));
        ClockReport {
            wall: made,
            is_synchronised: true,
            time,
            woke: Timestamp(0),
            boot: 1,
            findings: Findings::default(),
        }
        .read(after, now - after, now)
    }

    /// Its last heartbeat before a cut has waited in our socket since the middle of our pause.
    #[test]
    fn the_rest_of_a_short_pause_is_not_taken_for_a_lead() {
        let (mut clock, known) = (ClusterClock::new(None), Some(time(START, Source::Own)));
        let before = hear(START, &[known, known]);
        let (began, half, tick) = (before.now, GAP_MIN * 2 / 5, LEAP_MIN);
        let mut lag = |since: Duration, pause: Duration, peer: Option<PeerClock>| {
            let (now, wall) = (began + since, START + pause + since);
            let peers = vec![peer.unwrap_or(running(wall, now, now))];
            let time = clock.update(&Heard { now, wall: (wall, true), peers, ..before }, || true);
            time.filter(|it| !it.is_in_doubt()).map(|it| wall - it.at(now).latest)
        };
        (0..40).for_each(|nth| _ = lag(nth * tick, Duration::ZERO, None));
        let stale = running(START + 40 * tick + half, began + 39 * tick, began + 40 * tick);
        lag(40 * tick, 2 * half, Some(stale));
        assert!(lag(41 * tick, 2 * half, None).is_some_and(|it| it <= SLACK));
    }

    /// We and one peer lack a pause. The other has the true time, or lacks it too.
    #[test]
    fn no_step_to_the_wall_clocks_puts_a_peer_ahead_of_them() {
        let lag = 2 * GAP_MIN;
        for (third, has_stepped) in [(START + lag, false), (START, true)] {
            let mut clock =
                ClusterClock { ours: Some(time(START, Source::Own)), ..ClusterClock::default() };
            for since in (0..2 * STEP_WAIT.as_secs()).map(Duration::from_secs) {
                let (now, wall) = (Instant::default() + since, START + lag + since);
                let peer = |at: Timestamp| {
                    let time = Some(time(at, Source::Own).map(|it| it.at(now)));
                    let (woke, boot) = (Timestamp(0), 1);
                    let report = ClockReport {
                        wall,
                        is_synchronised: true,
                        time,
                        woke,
                        boot,
                        findings: Findings::default(),
                    };
                    report.read(now, Duration::ZERO, now)
                };
                let peers = vec![peer(START), peer(third)];
                clock.update(&Heard { now, peers, ..hear(wall, &[]) }, || true);
            }
            assert_eq!(clock.ours.unwrap().leaps.set_ms > 0, has_stepped);
        }
    }

    #[test]
    fn a_first_time_must_be_saved_before_a_lifetime_begins() {
        let (mut clock, heard) = (ClusterClock::new(None), hear(START, &[None, None]));
        assert!(!clock.has_outdated(None));
        clock.update(&heard, || true);
        assert!(clock.has_outdated(None));
        assert!(!clock.has_outdated(clock.save(None, heard.now).as_ref()));
    }

    #[test]
    fn a_leap_is_disputed_only_if_the_clock_that_overrules_us_was_outside_our_majority() {
        let ours = Estimate { agreed: START, ..time(START, Source::Own) };
        for (agreed, disputed) in [(START, Duration::ZERO), (START.moved(-5000), PAUSE - SLACK)] {
            let theirs = Estimate { agreed, ..time(START + PAUSE, Source::Own) };
            assert_eq!(
                vote(ours, &hear(START + PAUSE, &[Some(theirs)]), &mut Ties::default())
                    .leaps
                    .disputed,
                disputed
            );
        }
    }

    #[test]
    fn synchronised_clocks_correct_a_copied_time_only_if_a_single_machine_has_measured_it() {
        for (third, gained) in [(Source::Copy, PAUSE), (Source::Own, Duration::ZERO)] {
            let mut ours = Estimate { was_synchronised: true, ..time(START, Source::Copy) };
            let heard = hear(START + PAUSE, &[Source::Own, third].map(|it| Some(time(START, it))));
            believe_stop(&mut ours, &heard);
            assert_eq!(ours.elapsed.earliest.at(heard.now), START + gained);
            assert_eq!(ours.leaps.disputed, gained);
        }
    }

    #[test]
    fn a_stop_began_with_synchronised_clocks_only_if_every_recent_floor_says_so() {
        let floor = |stopped, was_synchronised| Estimate {
            stopped,
            was_synchronised,
            ..time(stopped, Source::Floor)
        };
        for theirs in [false, true] {
            let heard = hear(START + PAUSE, &[Some(floor(START.moved(-100), theirs))]);
            assert_eq!(
                vote(floor(START, true), &heard, &mut Ties::default()).was_synchronised,
                theirs
            );
        }
    }
}
