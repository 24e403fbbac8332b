//! A cache of each Raft group's leader, for routing two-phase commit messages.
//!
//! A wrong guess costs one hop, because a follower relays the message to its leader and the answer
//! corrects the guess. The same hop takes messages around a broken link between two leaders.

use std::time::Duration;

use hashbrown::{HashMap, HashSet};
use kore_model::hint::{cold_path, unlikely};
use kore_model::{Instant, NodeId, RaftGroupId};
use rand::seq::IndexedRandom;

use crate::context::Context;
use crate::letter::LetterSource;

/// A guess that is younger than this is kept, however many messages go unanswered.
const GUESS_LIFETIME_MIN: Duration = Duration::from_millis(100);
/// A leader that has lost its quorum finds out in about this long, and stops sending.
const LEADER_SILENCE_MAX: Duration = Duration::from_millis(500);

/// A shard's best guess at the leader of each Raft group.
#[derive(Debug, Default)]
pub(crate) struct LeaderRoutes {
    /// By the Raft group's number.
    routes: Vec<Option<Route>>,
    /// When each peer was last found to have stopped, and the latest of those times.
    down: HashMap<NodeId, Instant>,
    last_down: Option<Instant>,
    /// The Raft groups whose replicas on this node have a leader.
    led: HashSet<RaftGroupId>,
}

#[derive(Clone, Copy, Debug)]
struct Route {
    guess: NodeId,
    /// The guess before any message went unanswered.
    first_guess: NodeId,
    /// When the guess was made or last confirmed.
    since: Instant,
    /// When the leader last reached us directly.
    heard: Option<Instant>,
    /// A follower to relay through, if the leader's messages reach us only by way of others.
    detour: Option<NodeId>,
}

/// The node to send to, and another that gets a second copy.
pub(super) type Path = (Option<NodeId>, Option<NodeId>);

impl LeaderRoutes {
    pub fn new(groups: u32) -> Self {
        Self { routes: vec![None; groups as usize], ..Self::default() }
    }

    pub fn note_leaderless(&mut self, group: RaftGroupId) {
        self.led.remove(&group);
    }

    /// Whether the Raft group is known to have a leader, however far behind that may be.
    pub fn is_led(&self, group: RaftGroupId, now: Instant) -> bool {
        let heard = self.get(group).and_then(|route| route.heard);
        self.led.contains(&group) || heard.is_some_and(|heard| now - heard < LEADER_SILENCE_MAX)
    }

    pub fn note_down(&mut self, peer: NodeId, now: Instant) {
        self.down.insert(peer, now);
        self.last_down = Some(now);
    }

    #[inline]
    fn get(&self, group: RaftGroupId) -> Option<&Route> {
        self.routes.get(group.0 as usize)?.as_ref()
    }

    #[inline]
    fn set(&mut self, group: RaftGroupId, route: Route) {
        if let Some(place) = self.routes.get_mut(group.0 as usize) {
            *place = Some(route);
        }
    }
}

/// Updates the route from a letter that `sender` delivered. The sender is the leader itself,
/// or a follower that relayed it.
#[inline]
pub(super) fn confirm(source: &LetterSource, sender: NodeId, cx: &mut Context) {
    let (&LetterSource { from, origin, relayed, .. }, now) = (source, cx.now.instant);
    let mut route = Route { heard: Some(now), ..Route::new(origin, now) };
    if unlikely(relayed) {
        let known = cx.state.routes.get(from);
        (route.heard, route.detour) = known.map_or((None, None), |it| (it.heard, it.detour));
        if route.heard.is_none_or(|heard| now - heard >= GUESS_LIFETIME_MIN) {
            let replicas = cx.replicas(from.into()).iter().copied();
            let followers = replicas.filter(|&node| node != origin && node != cx.id());
            route.detour = followers.max_by_key(|&node| node == sender).or(route.detour);
        }
    }
    cx.state.routes.set(from, route);
}

/// Records that the Raft group has elected this leader.
pub(super) fn learn(group: RaftGroupId, leader: NodeId, cx: &mut Context) {
    cx.state.routes.set(group, Route::new(leader, cx.now.instant));
    // Without a replica we would never hear that it has lost its leader again.
    if cx.holds(group.into()) {
        cx.state.routes.led.insert(group);
    }
}

/// Chooses where the leader of `from` sends a letter for `to`.
#[inline(always)]
pub(super) fn choose_path(
    from: RaftGroupId,
    to: RaftGroupId,
    unanswered: bool,
    cx: &mut Context,
) -> Path {
    let routes = &cx.state.routes;
    let is_fresh = |it: &&Route| {
        cx.now.instant < it.since + GUESS_LIFETIME_MIN && routes.last_down < Some(it.since)
    };
    if to == from {
        (Some(cx.id()), None)
    } else if let Some(route) = routes.get(to).filter(is_fresh) {
        route.path(route.node_for(unanswered, cx))
    } else {
        cold_path();
        let route = reconsider(to, unanswered, cx);
        route.map_or((None, None), |route| route.path(route.node_for(unanswered, cx)))
    }
}

/// Chooses where to resend an Inquire, which may rightly get no answer. It tries a random
/// replica, so as to find a new leader in the end. It leaves the route alone, so that other
/// messages still go to a leader that is healthy.
pub(super) fn choose_for_inquire(to: RaftGroupId, cx: &mut Context) -> Path {
    let Some(route) = reconsider(to, false, cx) else { return (None, None) };
    if cx.now.instant - route.since < GUESS_LIFETIME_MIN {
        return route.path(route.guess);
    }
    let replicas = cx.state.map.placement(to.into()).map_or(&[][..], |it| &it.replicas);
    replicas.choose(&mut cx.state.rng).map_or((None, route.detour), |&node| route.path(node))
}

/// Returns the guessed leader.
pub(super) fn guess(to: RaftGroupId, cx: &mut Context) -> Option<NodeId> {
    reconsider(to, false, cx).map(|route| route.guess)
}

/// Moves the guess on to the next replica that is not down, if the last message went unanswered, or if the
/// node is down or no longer holds the Raft group.
#[inline(never)]
fn reconsider(to: RaftGroupId, unanswered: bool, cx: &mut Context) -> Option<Route> {
    let (now, map, routes) = (cx.now.instant, &cx.state.map, &cx.state.routes);
    let mut route = match routes.get(to) {
        Some(&known) => known,
        None => Route::new(map.likely_leader(to.into())?, now),
    };
    let Route { guess, since, .. } = &mut route;
    let has_died = routes.down.get(guess).is_some_and(|down| down >= since);
    let is_doubtful = || {
        // In a large cluster, only the map tells us of most nodes that are down.
        let is_silent = map.is_large() && map.is_silent(*guess);
        unanswered || is_silent || !cx.is_holder(*guess, to.into())
    };
    if has_died || (now - *since >= GUESS_LIFETIME_MIN && is_doubtful()) {
        let replicas = cx.replicas(to.into());
        let next = replicas.iter().position(|node| node == guess).map_or(0, |at| at + 1);
        let turns = replicas.iter().cycle().skip(next).take(replicas.len());
        let node = turns.copied().min_by_key(|&node| cx.is_down(node)).expect("it has a replica");
        (*guess, *since) = (node, now);
        if !cx.is_holder(route.first_guess, to.into()) {
            route.first_guess = node;
        }
    }
    cx.state.routes.set(to, route);
    Some(route)
}

impl Route {
    fn new(guess: NodeId, now: Instant) -> Self {
        Self { guess, first_guess: guess, since: now, heard: None, detour: None }
    }

    /// While a leader may only have stalled, resends alone try the other replicas. One of those may have
    /// just died, and a Decide that is lost there is not resent.
    #[inline(always)]
    fn node_for(&self, is_resend: bool, cx: &Context) -> NodeId {
        let may_still_lead = |heard| {
            cx.now.instant - heard < LEADER_SILENCE_MAX
                && cx.state.routes.down.get(&self.first_guess).is_none_or(|&down| down < heard)
        };
        if unlikely(self.guess != self.first_guess)
            && !is_resend
            && self.heard.is_some_and(may_still_lead)
        {
            self.first_guess
        } else {
            self.guess
        }
    }

    #[inline(always)]
    fn path(&self, node: NodeId) -> Path {
        (Some(node), self.detour.filter(|&detour| detour != node))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::WorkerId;
    use crate::fixture::{NOW, worker_state};

    const OURS: RaftGroupId = RaftGroupId(1);
    const THEIRS: RaftGroupId = RaftGroupId(0);

    /// Has the group's first replica lead it and be heard, and returns all three.
    fn hear_leader(cx: &mut Context) -> [NodeId; 3] {
        let replicas: [_; 3] = cx.replicas(THEIRS.into()).try_into().unwrap();
        let route = Route { heard: Some(NOW.instant), ..Route::new(replicas[0], NOW.instant) };
        cx.state.routes.set(THEIRS, route);
        replicas
    }

    fn send_after(silence: Duration, is_resend: bool, cx: &mut Context) -> NodeId {
        cx.now.instant = NOW.instant + silence;
        choose_path(OURS, THEIRS, is_resend, cx).0.unwrap()
    }

    #[test]
    fn a_resend_passes_over_a_follower_that_is_down() {
        let state = &mut worker_state(WorkerId(1));
        let cx = &mut Context { now: NOW, state, effects: &mut Vec::new() };
        let [_, dead, other] = hear_leader(cx);
        cx.state.health.silent_peers = [dead].into();
        assert_eq!(send_after(GUESS_LIFETIME_MIN, true, cx), other);
    }

    #[test]
    fn only_resends_leave_a_stalled_leader_until_it_is_down_or_long_silent() {
        for (is_down, silence) in [(true, GUESS_LIFETIME_MIN), (false, LEADER_SILENCE_MAX)] {
            let state = &mut worker_state(WorkerId(1));
            let cx = &mut Context { now: NOW, state, effects: &mut Vec::new() };
            let [leader, follower, _] = hear_leader(cx);
            assert_eq!(send_after(GUESS_LIFETIME_MIN, true, cx), follower);
            assert_eq!(send_after(GUESS_LIFETIME_MIN, false, cx), leader);
            if is_down {
                cx.state.routes.note_down(leader, cx.now.instant);
            }
            assert_eq!(send_after(silence, false, cx), follower);
        }
    }
}
