//! Chooses the node for a reader that its leader would rather not serve, by the bytes that each node
//! sends. See `journal/placing-readers.md` and `journal/relays.md`.
//!
//! A node's heartbeats show a reader that has moved only after a few samples. Until then this node
//! counts the move itself, or it would send all its readers to the same node.
//!
//! Relays are filled in order, each up to the *level*: what the least loaded follower sends. A new
//! relay costs a follower one copy, as the reader would have, and so raises the level. So followers and
//! relays send about as much, and nobody needs to know what a link carries.

use std::collections::VecDeque;
use std::time::Duration;

use kore_model::{Instant, NodeId};
use kore_node::LinkReport;

/// A move counts in full at first, and not at all after this long.
const FADE_TIME: Duration = Duration::from_millis(1200);
/// A node whose link is full gives up a reader this often, even to one that sends more.
const RELIEF_PERIOD: Duration = Duration::from_millis(200);
/// Unless links are full, a relay is worth its hop only if the level is this far above the idlest node,
/// in bytes a second and in readers.
const RELAY_GAIN_MIN: u64 = 10_000_000;
const RELAY_READERS_MIN: u64 = 2;

/// Why a leader would rather that another node served a reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RedirectReason {
    Replay,
    Hot,
    Crowded,
}

/// The nodes that could serve a reader, of those that have been heard lately.
#[derive(Clone, Debug, Default)]
pub struct Candidates {
    pub followers: Vec<(NodeId, LinkReport)>,
    /// In the order of the [`crate::RelayPlan`].
    pub relays: Vec<RelayCandidate>,
}

#[derive(Clone, Copy, Debug)]
pub struct RelayCandidate {
    pub node: NodeId,
    pub link: LinkReport,
    /// The replica that feeds it.
    pub source: NodeId,
}

/// The readers that this node has lately sent away.
#[derive(Debug, Default)]
pub struct ReaderPlacement {
    moves: VecDeque<Move>,
    next_relief: Instant,
}

#[derive(Debug)]
struct Move {
    at: Instant,
    to: NodeId,
    /// The replica that must send a copy too, if the reader may be a relay's first.
    source: Option<NodeId>,
    bytes_per_second: u64,
}

impl ReaderPlacement {
    /// A leader's choice: the node for a reader of `rate` bytes a second, or `None` to keep it.
    pub fn place(
        &mut self,
        reason: RedirectReason,
        rate: u64,
        own: LinkReport,
        Candidates { followers, relays }: &Candidates,
        now: Instant,
    ) -> Option<NodeId> {
        while self.moves.front().is_some_and(|it| now - it.at >= FADE_TIME) {
            self.moves.pop_front();
        }
        let loads =
            followers.iter().map(|&(node, link)| (link.is_full, self.load(node, link, now), node));
        let best = loads.min();
        let ours =
            own.load(reason == RedirectReason::Hot).saturating_sub(self.moved(|_| true, now));
        let (are_full, level) = best.map_or((own.is_full, ours), |(full, load, _)| (full, load));
        let relay = self.relay(relays, rate, level, are_full, now);
        if let Some(RelayCandidate { node, source, .. }) =
            relay.filter(|_| reason != RedirectReason::Replay)
        {
            let source = self.moves.iter().all(|it| it.to != node).then_some(source);
            return Some(self.record(Move { at: now, to: node, source, bytes_per_second: rate }));
        }
        let (is_full, theirs, follower) = best?;
        let goes = match reason {
            RedirectReason::Replay => own.is_full || !is_full,
            // Of two full links, the one that carries far more has more to give each reader.
            _ if is_full => own.is_full && theirs > 2 * ours && self.may_relieve(now),
            // The follower must still send less than we do once the reader has moved.
            _ => theirs + 2 * rate <= ours || (own.is_full && self.may_relieve(now)),
        };
        goes.then(|| {
            self.record(Move { at: now, to: follower, source: None, bytes_per_second: rate })
        })
    }

    /// The first relay that has room under the level, if relays are worth their hop.
    fn relay(
        &self,
        relays: &[RelayCandidate],
        rate: u64,
        level: u64,
        are_replicas_full: bool,
        now: Instant,
    ) -> Option<RelayCandidate> {
        let with_room = relays.iter().filter(|it| !it.link.is_full);
        let mut loads = with_room.map(|it| (self.load(it.node, it.link, now), *it));
        let idlest = loads.clone().map(|(load, _)| load).min()?;
        // Loads are compared to the nearest reader.
        let (level, least) = (level + rate / 2, RELAY_READERS_MIN * rate);
        if !are_replicas_full && level < idlest + least.max(RELAY_GAIN_MIN) {
            return None;
        }
        loads.find(|&(load, _)| load + rate <= level.max(idlest + least)).map(|(_, it)| it)
    }

    fn record(&mut self, step: Move) -> NodeId {
        let to = step.to;
        self.next_relief = step.at + RELIEF_PERIOD;
        self.moves.push_back(step);
        to
    }

    /// The choice of a follower or a relay that is holding readers back: whether to return one to the
    /// leader. `others` are the nodes that could take it.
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

    fn load(&self, node: NodeId, link: LinkReport, now: Instant) -> u64 {
        link.load(false) + self.moved(|it| it.to == node || it.source == Some(node), now)
    }

    /// The bytes a second of these moves that the reports have yet to show.
    fn moved(&self, is_counted: impl Fn(&Move) -> bool, now: Instant) -> u64 {
        let left = |it: &Move| 1.0 - (now - it.at).div_duration_f64(FADE_TIME);
        let moves = self.moves.iter().filter(|it| is_counted(it));
        moves.map(|it| (it.bytes_per_second as f64 * left(it)) as u64).sum()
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
        let followers = Candidates { followers, relays: Vec::new() };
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

    /// The copies that each of two followers sends, and the readers of each relay that has any.
    fn spread(readers: usize, rate: u64, followers: LinkReport) -> ([usize; 2], Vec<usize>) {
        let relay = |nth: u32| RelayCandidate {
            node: NodeId(3 + nth),
            link: link(4, false),
            source: NodeId(1 + nth % 2),
        };
        let followers = vec![(NodeId(1), followers), (NodeId(2), followers)];
        let candidates = Candidates { followers, relays: (0..20).map(relay).collect() };
        let (mut placement, mut counts) = (ReaderPlacement::default(), [0; 23]);
        for _ in 0..readers {
            let to = placement.place(RedirectReason::Hot, rate, link(900, false), &candidates, NOW);
            counts[to.map_or(0, |it| it.0 as usize)] += 1;
        }
        let feeds = |first| counts[3..].iter().skip(first).step_by(2).filter(|&&it| it > 0).count();
        let relays = counts[3..].iter().copied().filter(|&it| it > 0).collect();
        ([counts[1] + feeds(0), counts[2] + feeds(1)], relays)
    }

    #[test]
    fn followers_and_relays_send_about_the_root_of_the_number_of_readers() {
        assert_eq!(spread(4, READER, link(4, false)), ([2, 2], vec![]));
        assert_eq!(spread(10, READER, link(4, false)), ([3, 3], vec![3, 3]));
        assert_eq!(spread(30, READER, link(4, false)), ([5, 5], vec![5, 5, 5, 5, 5, 1]));
    }

    #[test]
    fn light_readers_go_to_a_relay_only_if_the_followers_are_full() {
        assert_eq!(spread(30, 100_000, link(4, false)), ([15, 15], vec![]));
        assert_eq!(spread(30, 100_000, link(9, true)), ([1, 0], vec![30]));
    }

    #[test]
    fn replays_leave_even_an_idle_leader() {
        assert_eq!(deal(RedirectReason::Replay, link(0, false), &[link(50, false); 2]), [0, 5, 5]);
    }
}
