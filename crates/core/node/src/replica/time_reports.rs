//! What the answers to a leader's ReadIndex rounds have shown of its followers' clocks.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{Instant, NodeId, Term, Timestamp};

use crate::system::{ClockReading, FollowerTime, LEAP_MIN_MS, NodeClocks, Pause};

/// The followers that have checked this replica's time, and the leaders that came before it.
#[derive(Debug)]
pub(crate) struct TimeReports {
    followers: BTreeMap<NodeId, Report>,
    /// When the last round began whose quorum did not agree with our time.
    overruled: Option<Instant>,
    /// The last term in which we knew of a leader, and when we last did.
    led: Option<(Term, Instant)>,
    /// The same instant for the term before that.
    led_before: Option<Instant>,
    /// At this instant, every command in our log was at least this old.
    log_age: (Instant, Duration),
    /// The clock epoch and the time of the follower that said so.
    aged_at: Option<(u64, ClockReading)>,
}

/// The last answer of a follower that counted towards a quorum.
#[derive(Clone, Copy, Debug)]
struct Report {
    asked: Instant,
    watched_since: Timestamp,
    pause: Option<Pause>,
}

impl TimeReports {
    pub(super) fn new(now: Instant) -> Self {
        let (followers, log_age) = (BTreeMap::new(), (now, Duration::ZERO));
        Self { followers, overruled: None, led: None, led_before: None, log_age, aged_at: None }
    }

    /// Our log has got a command, or a snapshot.
    pub(super) fn note_command(&mut self, now: Instant) {
        (self.log_age, self.aged_at) = ((now, Duration::ZERO), None);
    }

    /// A follower has had the same commands as we have for this long.
    pub(super) fn note_log_age(&mut self, age: Duration, time: Option<FollowerTime>, now: Instant) {
        if age >= self.log_age(now) {
            self.log_age = (now, age);
            self.aged_at = time.map(|time| (time.epoch, ClockReading::new(time.reached, now)));
        }
    }

    /// The log's age by our own time, which may still lack a part of a pause that a follower has counted.
    pub fn log_age_by(&self, epoch: u64, ours: ClockReading, now: Instant) -> Duration {
        let theirs = self.aged_at.filter(|(it, _)| *it == epoch);
        let behind = theirs.map(|(_, time)| time - ours);
        self.log_age(now).saturating_sub(behind.unwrap_or_default())
    }

    /// How long ago the log's last command was made, at least. No clock of a leader counts for it,
    /// and a pause of a follower only makes it less.
    pub fn log_age(&self, now: Instant) -> Duration {
        self.log_age.1.saturating_add(now - self.log_age.0)
    }

    pub(super) fn note_answer(
        &mut self,
        follower: NodeId,
        time: Option<FollowerTime>,
        clocks: &NodeClocks,
        asked: Instant,
        now: Instant,
    ) {
        let limit = clocks.cluster.latest.at(now).moved(LEAP_MIN_MS);
        // A follower that woke to a new clock epoch does not know of its pause.
        if time.is_none_or(|time| time.reached > limit || time.epoch != clocks.epoch) {
            self.overruled = Some(asked);
        }
        if let Some(time) = time {
            let (watched_since, pause) = (time.watched_since, clocks.pause_of(&time, asked, now));
            self.followers.insert(follower, Report { asked, watched_since, pause });
        }
    }

    pub(super) fn note_leader(&mut self, term: Term, now: Instant) {
        if let Some((_, heard)) = self.led.replace((term, now)).filter(|(it, _)| *it != term) {
            self.led_before = Some(heard);
        }
    }

    /// When a leader of an earlier term was last known to be running.
    pub fn leader_before(&self, term: Term) -> Option<Instant> {
        self.led.filter(|(it, _)| *it != term).map(|(_, heard)| heard).or(self.led_before)
    }

    /// The last pauses of the followers that have answered since `asked`.
    pub fn pauses(&self, asked: Instant) -> impl Iterator<Item = Pause> {
        self.followers.values().filter(move |it| it.asked >= asked).filter_map(|it| it.pause)
    }

    /// Whether every round since `began`, when our time was `time`, had the right time. That is so if
    /// each follower that took part has said since `asked` that it was not paused.
    pub fn were_right_since(&self, began: Instant, time: Timestamp, asked: Instant) -> bool {
        let was_awake = |it: &Report| {
            it.asked >= asked
                && it.watched_since <= time
                && it.pause.is_none_or(|it| it.found < time)
        };
        let mut followers = self.followers.values().filter(|it| it.asked >= began).peekable();
        self.overruled.is_none_or(|overruled| overruled < began)
            && followers.peek().is_some()
            && followers.all(was_awake)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Now;

    const NOW: Now =
        Now { instant: Instant(1_000_000), wall: Timestamp(1_000_000), is_synchronised: false };

    /// The follower may have woken to that epoch, and would then not know of its pause.
    #[test]
    fn a_follower_in_another_epoch_confirms_no_time() {
        let (ours, now) = (NodeClocks::at(NOW), NOW.instant);
        let confirms = |epoch| {
            let mut reports = TimeReports::new(now);
            let theirs = NodeClocks { epoch, ..ours }.follower_time(now);
            reports.note_answer(NodeId(2), Some(theirs), &ours, now, now);
            reports.were_right_since(now, NOW.wall, now)
        };
        assert_eq!([0, 1].map(confirms), [true, false]);
    }

    /// The follower has counted 30 s since the last command. Our time still lacks 20 s of that pause.
    #[test]
    fn the_logs_age_leaves_out_what_our_time_lacks() {
        let (theirs, now) = (NodeClocks::at(NOW), NOW.instant);
        let mut reports = TimeReports::new(now);
        reports.note_log_age(Duration::from_secs(30), Some(theirs.follower_time(now)), now);
        let ours = ClockReading::new(NOW.wall.moved(-20_000), now);
        assert_eq!(reports.log_age_by(0, ours, now), Duration::from_secs(10));
    }
}
