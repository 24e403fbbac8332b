//! Chooses the replica for a reader that [may be redirected](super::follower_reads), by the bytes that
//! each replica's node sends. It does no IO. See `journal/placing-readers.md`.
//!
//! A node's heartbeats show a reader that has moved only after a few samples. Until then this node
//! counts the move itself, or it would send all its readers to the same replica.

use std::collections::VecDeque;
use std::time::Duration;

use kore_model::{Instant, NodeId};
use kore_node::LinkReport;

use super::follower_reads::RedirectReason;

/// A move counts in full at first, and not at all after this long.
const FADE_TIME: Duration = Duration::from_millis(1200);
/// A node whose link is full gives up a reader this often, even to one that sends more.
const RELIEF_PERIOD: Duration = Duration::from_millis(200);

/// The readers that this node has lately sent away.
#[derive(Debug, Default)]
pub struct ReaderPlacement {
    /// When each left, for which follower, and its bytes a second.
    moves: VecDeque<(Instant, NodeId, u64)>,
    next_relief: Instant,
}

impl ReaderPlacement {
    /// A leader's choice: the follower for a reader of `rate` bytes a second, or `None` to keep it.
    pub fn place(
        &mut self,
        reason: RedirectReason,
        rate: u64,
        own: LinkReport,
        followers: &[(NodeId, LinkReport)],
        now: Instant,
    ) -> Option<NodeId> {
        while self.moves.front().is_some_and(|&(at, ..)| now - at >= FADE_TIME) {
            self.moves.pop_front();
        }
        let loads = followers.iter().map(|&(node, link)| {
            (link.is_full, link.load(false) + self.moved(|to| to == node, now), node)
        });
        let (is_full, theirs, follower) = loads.min()?;
        let ours =
            own.load(reason == RedirectReason::Hot).saturating_sub(self.moved(|_| true, now));
        let goes = match reason {
            RedirectReason::Replay => own.is_full || !is_full,
            // Of two full links, the one that carries far more has more to give each reader.
            _ if is_full => own.is_full && theirs > 2 * ours && self.may_relieve(now),
            // The follower must still send less than we do once the reader has moved.
            _ => theirs + 2 * rate <= ours || (own.is_full && self.may_relieve(now)),
        };
        goes.then(|| {
            self.moves.push_back((now, follower, rate));
            self.next_relief = now + RELIEF_PERIOD;
            follower
        })
    }

    /// The choice of a follower that is holding readers back: whether to return one to the leader.
    pub fn gives_up_reader(&mut self, others: &[(NodeId, LinkReport)], now: Instant) -> bool {
        let gives = others.iter().any(|(_, link)| !link.is_full) && self.may_relieve(now);
        if gives {
            self.next_relief = now + RELIEF_PERIOD;
        }
        gives
    }

    fn may_relieve(&self, now: Instant) -> bool {
        now >= self.next_relief
    }

    /// The bytes a second that have gone to these followers, and that the reports have yet to show.
    fn moved(&self, is_counted: impl Fn(NodeId) -> bool, now: Instant) -> u64 {
        let moves = self.moves.iter().filter(|&&(_, to, _)| is_counted(to));
        let left = |at: Instant| 1.0 - (now - at).div_duration_f64(FADE_TIME);
        moves.map(|&(at, _, rate)| (rate as f64 * left(at)) as u64).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Instant = Instant(1);
    const READER: u64 = 7_000_000;

    fn link(megabytes: u32, is_full: bool) -> LinkReport {
        LinkReport { sent_kb_per_second: 1000 * megabytes, is_full }
    }

    /// How many of ten readers stay, and how many go to each follower.
    fn deal(reason: RedirectReason, own: LinkReport, followers: &[LinkReport]) -> Vec<usize> {
        let mut counts = vec![0; followers.len() + 1];
        let followers = Vec::from_iter((1..).map(NodeId).zip(followers.iter().copied()));
        let mut placement = ReaderPlacement::default();
        for _ in 0..10 {
            counts[placement
                .place(reason, READER, own, &followers, NOW)
                .map_or(0, |it| it.0 as usize)] += 1;
        }
        counts
    }

    #[test]
    fn readers_are_dealt_so_that_the_replicas_send_about_as_much() {
        let (leader, idle) = (link(84, false), link(0, false));
        assert_eq!(deal(RedirectReason::Hot, leader, &[idle, idle]), [0, 5, 5]);
        assert_eq!(deal(RedirectReason::Crowded, leader, &[idle, idle]), [2, 4, 4]);
        assert_eq!(deal(RedirectReason::Hot, leader, &[idle, link(28, false)]), [2, 6, 2]);
    }

    #[test]
    fn a_leader_with_one_follower_left_keeps_its_share_of_a_hot_partitions_readers() {
        assert_eq!(deal(RedirectReason::Hot, link(77, false), &[link(5, false)]), [4, 6]);
    }

    #[test]
    fn a_full_link_gives_up_one_reader_at_a_time_and_only_to_a_better_one() {
        assert_eq!(deal(RedirectReason::Hot, link(84, true), &[link(10, true)]), [10, 0]);
        assert_eq!(deal(RedirectReason::Hot, link(10, true), &[link(50, false)]), [9, 1]);
        assert_eq!(deal(RedirectReason::Hot, link(10, true), &[link(50, true)]), [9, 1]);
        let mut placement = ReaderPlacement::default();
        let mut gives = |is_full| placement.gives_up_reader(&[(NodeId(1), link(9, is_full))], NOW);
        assert_eq!([true, false, false].map(&mut gives), [false, true, false]);
    }

    #[test]
    fn replays_leave_even_an_idle_leader() {
        assert_eq!(deal(RedirectReason::Replay, link(0, false), &[link(50, false); 2]), [0, 5, 5]);
    }
}
