//! Tells a process that its machine has been resumed from a snapshot of its memory. Only a start
//! begins probation, so such a process must start again.
//!
//! Neighbours put [`Stamp`]s on their connections, and echo the last that they heard. A driver checks
//! the echo in each handshake, before it exchanges an envelope. There are five signs:
//!
//! - The stamp is one that this process does not remember sending.
//! - Its round is later than ours. A round ends only when the peer echoes it, so a resumed machine
//!   cannot catch up, however long it is cut off and however often its process restarts.
//! - The peer has held the stamp for longer than our clock has run since we sent it.
//! - The clock has run for longer than the kernel, by the keepalives that the kernel has sent.
//! - The hypervisor has counted a resume.
//!
//! Every instant here is by the machine's monotonic clock, which all its processes share.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use kore_model::{Instant, NodeId};
use serde::{Deserialize, Serialize};

use crate::{Epoch, FlushRecord, Incarnation, WalPosition};

/// Stamps that are closer together than this have one time.
const RESOLUTION: Duration = Duration::from_millis(50);
/// At least half an hour of those times. Only its round can show that an older stamp is not ours.
const HISTORY_MAX: usize = 36_000;
/// The clock may stand still for this long, as it does in a live migration.
const LOST_TIME_MAX: Duration = Duration::from_secs(3);
/// Two clocks may also differ by one part in this many, which is ten times a poor crystal's drift.
const DRIFT: u32 = 1000;
/// A running kernel sends a keepalive each second. Its timer may be an eighth late, and follows a
/// clock that NTP may slow by a tenth.
const KEEPALIVE_PERIOD_MAX: Duration = Duration::from_millis(1250);

/// Says how far the sender's memory had got when it sent something.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// See [`StampMemory::series`].
    pub series: Incarnation,
    pub incarnation: Incarnation,
    pub round: u64,
    pub sent: Instant,
}

/// The last stamp that a node has heard from a peer, and how long ago that was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StampEcho {
    pub stamp: Stamp,
    pub age: Duration,
}

/// What a process passes on to the next, with its flush record. One that goes on by that record must
/// not have forgotten this.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StampMemory {
    /// The first of the processes that have shared it.
    pub series: Incarnation,
    pub peers: BTreeMap<NodeId, PeerStamps>,
}

/// What a node remembers of one peer. A driver saves each change before it sends another stamp.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerStamps {
    /// The last of our rounds that the peer has echoed. Our stamps have the next.
    pub echoed: Option<u64>,
    /// The peer's latest stamp, and when we heard it.
    pub heard: Option<(Stamp, Instant)>,
}

/// Why a process must start again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rollback {
    /// A peer has heard what the machine has forgotten. Its disk counts as an old copy.
    Heard,
    /// The machine has been resumed, perhaps from its latest state. That counts as a reboot.
    NewGeneration,
    /// The machine was resumed or only paused, and nothing tells which. That counts as a reboot too.
    LostTime,
}

/// The stamps that one process has sent, and the last that it has heard from each peer.
#[derive(Debug)]
pub struct RollbackDetector {
    incarnation: Incarnation,
    generation: Option<u64>,
    sent: VecDeque<Instant>,
    /// Whether `sent` has lost its oldest.
    is_trimmed: bool,
    memory: StampMemory,
    /// The kernel's count of keepalives at the last check, and when that check ended.
    keepalives: Option<(u32, Instant)>,
}

/// In a flush record, this says that the machine has gone back in time.
const PAST_ANY_LOG: WalPosition = WalPosition(u64::MAX / 2);

impl Rollback {
    /// The flush record that the process with this `epoch` must leave for the next. It leaves no
    /// [`StampMemory`], so the same echo does not stop the next too.
    pub fn flush_record(self, epoch: Epoch) -> Option<FlushRecord> {
        (self == Self::Heard).then_some(FlushRecord { epoch, flushed: Some(PAST_ANY_LOG) })
    }
}

impl FlushRecord {
    /// The epoch whose [series](crate::Epochs) the next process may continue. A machine that was resumed
    /// has none, because the one from which the snapshot was taken may still have the same record.
    pub fn series(self) -> Option<Epoch> {
        (self.flushed != Some(PAST_ANY_LOG)).then_some(self.epoch)
    }
}

impl StampMemory {
    pub fn new(series: Incarnation) -> Self {
        Self { series, peers: BTreeMap::new() }
    }
}

impl RollbackDetector {
    /// `generation` is the hypervisor's count of resumes, if it offers one.
    pub fn new(incarnation: Incarnation, generation: Option<u64>, memory: StampMemory) -> Self {
        let sent = VecDeque::new();
        Self { incarnation, generation, sent, is_trimmed: false, memory, keepalives: None }
    }

    pub fn memory(&self) -> &StampMemory {
        &self.memory
    }

    pub fn stamp_for(&mut self, peer: NodeId, now: Instant) -> Stamp {
        let sent = self.sent.back().copied().filter(|&last| now - last < RESOLUTION);
        self.sent.extend(sent.is_none().then_some(now));
        if self.sent.len() > HISTORY_MAX {
            self.sent.pop_front();
            self.is_trimmed = true;
        }
        Stamp {
            series: self.memory.series,
            incarnation: self.incarnation,
            round: self.of(peer).echoed.map_or(0, |it| it.saturating_add(1)),
            sent: sent.unwrap_or(now),
        }
    }

    pub fn echo_for(&self, peer: NodeId, now: Instant) -> Option<StampEcho> {
        self.of(peer).heard.map(|(stamp, heard)| StampEcho { stamp, age: now - heard })
    }

    /// Takes a peer's `stamp`, and its `echo` of ours, which must have passed [`Self::check`]. Returns
    /// what is to be saved, if that has changed.
    pub fn hear(
        &mut self,
        peer: NodeId,
        stamp: Stamp,
        echo: Option<Stamp>,
        now: Instant,
    ) -> Option<PeerStamps> {
        let echoed = echo.filter(|it| it.series == self.memory.series).map(|it| it.round);
        let known = self.memory.peers.entry(peer).or_default();
        let before = *known;
        known.echoed = known.echoed.max(echoed);
        let is_later = |last: Stamp| {
            last.series != stamp.series || (last.round, last.sent) < (stamp.round, stamp.sent)
        };
        if known.heard.is_none_or(|(last, _)| is_later(last)) {
            known.heard = Some((stamp, now));
        }
        (*known != before).then_some(*known)
    }

    /// Whether a peer's `echo` is of a stamp that this machine has forgotten.
    pub fn check(&self, peer: NodeId, echo: Stamp) -> Option<Rollback> {
        let is_unsent = match self.sent.binary_search(&echo.sent) {
            Ok(_) => false,
            Err(place) => echo.incarnation == self.incarnation && !(place == 0 && self.is_trimmed),
        };
        let is_ahead = echo.series == self.memory.series
            && self.of(peer).echoed.is_some_and(|it| echo.round > it.saturating_add(1));
        (is_unsent || is_ahead).then_some(Rollback::Heard)
    }

    /// The check of a new connection. A pause that the connections have survived was no resume.
    pub fn check_handshake(&self, peer: NodeId, echo: StampEcho, now: Instant) -> Option<Rollback> {
        let lost = echo.age.saturating_sub(now - echo.stamp.sent);
        let has_lost_time =
            echo.stamp.series == self.memory.series && lost > LOST_TIME_MAX + echo.age / DRIFT;
        self.check(peer, echo.stamp).or(has_lost_time.then_some(Rollback::LostTime))
    }

    /// Whether the hypervisor's `generation` now shows a resume.
    pub fn check_generation(&self, generation: Option<u64>) -> Option<Rollback> {
        let has_changed = self.generation.zip(generation).is_some_and(|(then, now)| then != now);
        has_changed.then_some(Rollback::NewGeneration)
    }

    /// Whether the machine has stood still while its clock ran. The `count` was read at some time
    /// `during` that range, which a pause of the process may have made long.
    ///
    /// Only the time since the last check counts. A resume moves the clock in one leap, and a count
    /// that stops while we run on shows only that the kernel's timer is stuck.
    pub fn check_keepalives(&mut self, count: u32, during: Range<Instant>) -> Option<Rollback> {
        let (then, seen) = self.keepalives.replace((count, during.end))?;
        let ran = KEEPALIVE_PERIOD_MAX * count.wrapping_sub(then) + KEEPALIVE_PERIOD_MAX;
        let has_stood_still = during.start > seen + ran + LOST_TIME_MAX;
        // A node that has never had a peer has no write to undo on another.
        (has_stood_still && !self.memory.peers.is_empty()).then_some(Rollback::LostTime)
    }

    fn of(&self, peer: NodeId) -> PeerStamps {
        self.memory.peers.get(&peer).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: NodeId = NodeId(1);
    const C: NodeId = NodeId(3);

    fn at(seconds: u64) -> Instant {
        Instant(0) + Duration::from_secs(seconds)
    }

    fn first(incarnation: u64) -> RollbackDetector {
        let incarnation = Incarnation(incarnation);
        RollbackDetector::new(incarnation, None, StampMemory::new(incarnation))
    }

    fn converse(a: &mut RollbackDetector, c: &mut RollbackDetector, now: Instant) {
        c.hear(A, a.stamp_for(C, now), a.echo_for(C, now).map(|it| it.stamp), now);
        a.hear(C, c.stamp_for(A, now), c.echo_for(A, now).map(|it| it.stamp), now);
    }

    #[test]
    fn a_stamp_that_this_process_never_sent_shows_a_rollback() {
        let mut a = first(1);
        let stamp = a.stamp_for(C, at(0));
        (1..=HISTORY_MAX as u64 + 2).for_each(|n| _ = a.stamp_for(C, at(10 * n)));
        let check = |incarnation, sent| {
            a.check(C, Stamp { incarnation: Incarnation(incarnation), sent: at(sent), ..stamp })
        };
        assert_eq!([check(1, 10), check(1, 50), check(2, 55)], [None; 3]);
        assert_eq!([check(1, 55), check(1, 1 << 40)], [Some(Rollback::Heard); 2]);
    }

    #[test]
    fn a_resumed_machine_does_not_catch_up_however_long_it_is_cut_off() {
        let [mut paused, mut resumed] = [0, 2].map(|forgotten| {
            let (mut a, mut twin, mut c) = (first(1), first(1), first(3));
            converse(&mut twin, &mut first(3), at(1));
            (1..=1 + forgotten).for_each(|n| converse(&mut a, &mut c, at(n)));
            (twin, c)
        });
        let end = 10 + 2 * HISTORY_MAX as u64;
        let check = |(a, c): &mut (RollbackDetector, RollbackDetector)| {
            (10..end).for_each(|n| _ = a.stamp_for(C, at(n)));
            a.check_handshake(C, c.echo_for(A, at(end)).unwrap(), at(end))
        };
        assert_eq!([check(&mut paused), check(&mut resumed)], [None, Some(Rollback::Heard)]);
    }

    #[test]
    fn drift_a_short_pause_and_another_boots_stamp_are_not_lost_time() {
        let (mut a, mut c, week) = (first(1), first(3), 7 * 24 * 3600);
        converse(&mut a, &mut c, at(1));
        let check = |a: &RollbackDetector, theirs, ours| {
            a.check_handshake(C, c.echo_for(A, at(theirs)).unwrap(), at(ours))
        };
        assert_eq!([check(&a, 4, 1), check(&a, week, week - 600), check(&a, 1, week)], [None; 3]);
        assert_eq!([check(&a, 5, 1), check(&first(2), 5, 1)], [Some(Rollback::LostTime), None]);
    }

    #[test]
    fn a_clock_that_has_run_without_the_kernel_is_lost_time() {
        let check = |count, during: Range<u64>| {
            let mut a = first(1);
            converse(&mut a, &mut first(3), at(1));
            a.check_keepalives(5, at(1)..at(1));
            a.check_keepalives(count, at(during.start)..at(during.end))
        };
        assert_eq!([check(6, 6..6), check(595, 601..601), check(5, 1..600)], [None; 3]);
        assert_eq!([check(6, 7..7), check(5, 6..6)], [Some(Rollback::LostTime); 2]);
    }

    #[test]
    fn a_count_that_stops_or_wraps_or_is_slow_is_no_sign() {
        let mut a = first(1);
        converse(&mut a, &mut first(3), at(1));
        let mut check = |count, time| a.check_keepalives(count, at(time)..at(time));
        assert_eq!((1..100).find_map(|time| check(u32::MAX - 5, time)), None);
        assert_eq!(check(14, 120), None);
        // The process is paused for a day, and NTP slows the kernel's timers meanwhile.
        assert_eq!(check(14 + 72_000, 120 + 86_400), None);
    }

    #[test]
    fn a_process_that_has_lost_a_peers_round_takes_it_from_the_peer() {
        let (mut a, mut c) = (first(1), first(3));
        (1..10).for_each(|n| converse(&mut a, &mut c, at(n)));
        let mut a = RollbackDetector::new(Incarnation(2), None, StampMemory::new(Incarnation(1)));
        for now in (10..20).map(at) {
            assert_eq!(a.check_handshake(C, c.echo_for(A, now).unwrap(), now), None);
            converse(&mut a, &mut c, now);
        }
        assert_eq!(c.echo_for(A, at(20)).unwrap().stamp.incarnation, Incarnation(2));
    }
}
