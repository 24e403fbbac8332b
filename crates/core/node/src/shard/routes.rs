//! A cache of each Raft group's leader, for routing two-phase commit messages.
//!
//! A wrong guess costs one hop, because a follower relays the message to its leader and the answer
//! corrects the guess. The same hop takes messages around a broken link between two leaders.

use std::time::Duration;

use hashbrown::hash_map::Entry;
use hashbrown::{HashMap, HashSet};
use kore_commit::Message;
use kore_model::{Instant, NodeId, RaftGroupId};
use rand::seq::IndexedRandom;

use crate::context::Context;
use crate::envelope::{PeerMessage, TxnMessage};

/// A guess that is younger than this is kept, however many messages go unanswered.
const GUESS_LIFETIME_MIN: Duration = Duration::from_millis(100);
/// A leader that has lost its quorum finds out in about this long, and stops sending.
const LEADER_SILENCE_MAX: Duration = Duration::from_millis(500);

/// A shard's best guess at the leader of each Raft group.
#[derive(Debug, Default)]
pub(super) struct LeaderRoutes {
    routes: HashMap<RaftGroupId, Route>,
    /// When each peer was last found to have stopped.
    down: HashMap<NodeId, Instant>,
    /// The Raft groups whose replicas on this node have a leader.
    led: HashSet<RaftGroupId>,
}

#[derive(Clone, Copy, Debug)]
struct Route {
    guess: NodeId,
    /// When the guess was made or last confirmed.
    since: Instant,
    /// When the leader last reached us directly.
    heard: Option<Instant>,
    /// A follower to relay through, if the leader's messages reach us only by way of others.
    detour: Option<NodeId>,
}

impl LeaderRoutes {
    /// Updates the route from a message that `sender` delivered. The sender is the leader itself,
    /// or a follower that relayed it.
    pub fn confirm(&mut self, txn: &TxnMessage, sender: NodeId, cx: &Context) {
        let (&TxnMessage { from, origin, relayed, .. }, now) = (txn, cx.now.instant);
        let route = self.routes.entry(from).or_insert(Route::new(origin, now));
        (route.guess, route.since) = (origin, now);
        if !relayed {
            (route.heard, route.detour) = (Some(now), None);
        } else if route.heard.is_none_or(|heard| now - heard >= GUESS_LIFETIME_MIN) {
            let replicas = cx.replicas(from.into()).iter().copied();
            let followers = replicas.filter(|&node| node != origin && node != cx.id());
            route.detour = followers.max_by_key(|&node| node == sender).or(route.detour);
        }
    }

    /// Records that the Raft group has elected this leader.
    pub fn learn(&mut self, group: RaftGroupId, leader: NodeId, cx: &Context) {
        self.routes.insert(group, Route::new(leader, cx.now.instant));
        // Without a replica we would never hear that it has lost its leader again.
        if cx.holds(group.into()) {
            self.led.insert(group);
        }
    }

    pub fn note_leaderless(&mut self, group: RaftGroupId) {
        self.led.remove(&group);
    }

    /// Whether the Raft group is known to have a leader, however far behind that may be.
    pub fn is_led(&self, group: RaftGroupId, now: Instant) -> bool {
        let heard = self.routes.get(&group).and_then(|route| route.heard);
        self.led.contains(&group) || heard.is_some_and(|heard| now - heard < LEADER_SILENCE_MAX)
    }

    pub fn note_down(&mut self, peer: NodeId, now: Instant) {
        self.down.insert(peer, now);
    }

    /// Chooses where to resend an Inquire, which may rightly get no answer. It tries a random
    /// replica, so as to find a new leader in the end. It leaves the route alone, so that other
    /// messages still go to a leader that is healthy.
    fn choose_for_inquire(&mut self, to: RaftGroupId, cx: &mut Context) -> Option<NodeId> {
        let guess = self.choose(to, false, cx)?;
        if cx.now.instant - self.routes[&to].since < GUESS_LIFETIME_MIN {
            return Some(guess);
        }
        let replicas = &cx.state.map.placement(to.into())?.replicas;
        replicas.choose(&mut cx.state.rng).copied()
    }

    /// Returns the guessed leader. The guess first moves on to the next replica if the last message
    /// went unanswered, or if the node is down or no longer holds the Raft group.
    pub fn choose(&mut self, to: RaftGroupId, unanswered: bool, cx: &Context) -> Option<NodeId> {
        self.route(to, unanswered, cx).map(|route| route.guess)
    }

    /// Sends the message to the group's leader, and a second copy by any detour.
    #[inline]
    pub fn send(&mut self, to: RaftGroupId, txn: TxnMessage, is_resend: bool, cx: &mut Context) {
        let detour = |routes: &Self| routes.routes.get(&to)?.detour;
        let (node, detour) = match txn.message {
            _ if to == txn.from => (Some(cx.id()), detour(self)),
            Message::Inquire { .. } if is_resend => (self.choose_for_inquire(to, cx), detour(self)),
            _ => {
                self.route(to, is_resend, cx).map_or((None, None), |it| (Some(it.guess), it.detour))
            }
        };
        let body = PeerMessage::Txn(txn);
        if let Some(detour) = detour.filter(|&detour| Some(detour) != node) {
            cx.send_copy(detour, to.into(), &body);
        }
        if let Some(node) = node {
            cx.send(node, to.into(), body);
        }
    }

    fn route(&mut self, to: RaftGroupId, unanswered: bool, cx: &Context) -> Option<&Route> {
        let (now, replicas) = (cx.now.instant, || cx.replicas(to.into()));
        let route = match self.routes.entry(to) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(unknown) => {
                unknown.insert(Route::new(cx.state.map.likely_leader(to.into())?, now))
            }
        };
        let Route { guess, since, .. } = route;
        let has_died = self.down.get(guess).is_some_and(|down| down >= since);
        let is_doubtful = || {
            // In a large cluster, only the map tells us of most nodes that are down.
            let map = &cx.state.map;
            let is_silent = map.is_large() && map.is_silent(*guess);
            unanswered || is_silent || !cx.is_holder(*guess, to.into())
        };
        if has_died || (now - *since >= GUESS_LIFETIME_MIN && is_doubtful()) {
            let next = replicas().iter().position(|node| node == guess).map_or(0, |at| at + 1);
            (*guess, *since) = (replicas()[next % replicas().len()], now);
        }
        Some(route)
    }
}

impl Route {
    fn new(guess: NodeId, now: Instant) -> Self {
        Self { guess, since: now, heard: None, detour: None }
    }
}
