//! Follower reads: which follower a tail uses when a leader redirects it, and how long it waits for
//! that follower.
//!
//! A follower serves only busy partitions, so it pushes often, and a short silence is reason enough
//! to go back to the leader. The partition keeps committing meanwhile, and its readers should not
//! wait for a node that it does not need. If such silences are common, the timeout grows to fit
//! them. See `journal/fan-out.md`.

use std::time::Duration;

use kore_model::{Instant, NodeId};

/// This is more than twice the longest pause between pushes on a node whose commits are fast.
const TIMEOUT_MIN: Duration = Duration::from_millis(60);
const DOUBLINGS_MAX: u32 = 3;
/// Each such period without a silence halves the timeout. A silent follower is avoided for one
/// period.
const DECAY_PERIOD: Duration = Duration::from_secs(30);

/// What one tail remembers of the followers that have served it.
#[derive(Debug, Default)]
pub struct FollowerChoice {
    last_silence: Option<Instant>,
    /// How many times the timeout had doubled at the last silence.
    doublings: u32,
    /// The follower to avoid, and until when.
    avoided: Option<(NodeId, Instant)>,
}

impl FollowerChoice {
    /// Chooses among `followers`, which are those that the client does not suspect. `preferred` is
    /// the leader's choice, which spreads readers evenly.
    pub fn choose(
        &self,
        now: Instant,
        preferred: Option<NodeId>,
        followers: &[NodeId],
    ) -> Option<NodeId> {
        let avoided = self.avoided.filter(|&(_, until)| now < until).map(|(node, _)| node);
        followers.iter().copied().min_by_key(|&it| (Some(it) == avoided, Some(it) != preferred))
    }

    /// Returns how long a follower may be silent once the reader has caught up with it.
    pub fn timeout(&self, now: Instant) -> Duration {
        TIMEOUT_MIN * (1 << self.doublings(now))
    }

    /// Records that a follower timed out. If silences are common, a follower that `had_pushed` is
    /// not avoided, because that would only overload the others.
    pub fn note_silence(&mut self, now: Instant, follower: NodeId, had_pushed: bool) {
        let is_usual = had_pushed && self.doublings(now) > 0;
        self.avoided = (!is_usual).then_some((follower, now + DECAY_PERIOD));
        self.doublings = (self.doublings(now) + 1).min(DOUBLINGS_MAX);
        self.last_silence = Some(now);
    }

    fn doublings(&self, now: Instant) -> u32 {
        let periods = |at| (now - at).div_duration_f64(DECAY_PERIOD) as u32;
        self.doublings.saturating_sub(self.last_silence.map_or(0, periods))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Instant = Instant(0);
    const A: NodeId = NodeId(1);
    const B: NodeId = NodeId(2);

    #[test]
    fn the_leaders_choice_stands_unless_that_follower_is_suspect_or_was_lately_silent() {
        let mut choice = FollowerChoice::default();
        assert_eq!(choice.choose(START, Some(B), &[A, B]), Some(B));
        assert_eq!(choice.choose(START, Some(B), &[A]), Some(A));
        choice.note_silence(START, B, true);
        assert_eq!(choice.choose(START, Some(B), &[A, B]), Some(A));
        assert_eq!(choice.choose(START, Some(B), &[B]), Some(B));
        assert_eq!(choice.choose(START + DECAY_PERIOD, Some(B), &[A, B]), Some(B));
    }

    #[test]
    fn where_silences_are_usual_only_a_follower_that_gave_nothing_is_avoided() {
        let mut choice = FollowerChoice::default();
        choice.note_silence(START, A, true);
        choice.note_silence(START, B, true);
        assert_eq!([A, B].map(|it| choice.choose(START, Some(it), &[A, B])), [A, B].map(Some));
        choice.note_silence(START, B, false);
        assert_eq!(choice.choose(START, Some(B), &[A, B]), Some(A));
    }

    #[test]
    fn the_timeout_grows_with_silences_and_shrinks_without_them() {
        let mut choice = FollowerChoice::default();
        assert_eq!(choice.timeout(START), TIMEOUT_MIN);
        (0..9).for_each(|_| choice.note_silence(START, A, true));
        let later = [0, 1, 3, 9].map(|periods| choice.timeout(START + periods * DECAY_PERIOD));
        assert_eq!(later, [8, 4, 1, 1].map(|times| times * TIMEOUT_MIN));
    }
}
