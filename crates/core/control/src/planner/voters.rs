//! Keeps the control group at five voters, or three in a small cluster, in as many racks as
//! possible. Voters that an operator chose are changed only when one is dead or draining.

use kore_model::NodeId;

use super::view::PlannerView;
use crate::{GroupId, NodeState, PlacementChange};

pub(super) fn plan(view: &PlannerView) -> Option<PlacementChange> {
    let (map, group) = (view.map, GroupId::Control);
    let present = &map.control.replicas;
    let mut to = present.clone();
    to.retain(|&node| !view.must_be_vacated(node));
    let is_forced = to.len() < present.len();
    let is_free = !map.voters_are_chosen && view.all_holders_answer() && view.is_stable(group);
    if !(is_forced && view.has_leader(group) || is_free) {
        return None;
    }

    let active = map.nodes().filter(|(_, member)| member.state == NodeState::Active).count();
    // A voter that an operator has told to leave must not wait for a dead member to take its place.
    let is_sent_away = present.iter().any(|node| map.members[node].state != NodeState::Active);
    let spares = view.available.iter().filter(|node| !present.contains(node)).count();
    let size = match present.len() {
        size @ 4.. if is_sent_away && to.len() + spares < size => 3,
        5 if active < 5 => 3,
        _ if is_free && view.available.len() >= 5 => 5,
        _ if is_free && view.available.len() >= 3 => present.len().max(3),
        // A lone voter would need an operator after a reboot.
        1 if is_free && view.available.len() == 2 => 2,
        size => size,
    };
    let is_silent = |node: NodeId| !view.available.contains(&node);
    let most_dispensable = |voters: &[NodeId]| {
        let nth = 0..voters.len();
        nth.max_by_key(|&nth| (is_silent(voters[nth]), map.rack_mates(voters[nth], voters)))
    };
    let best_spare = |voters: &[NodeId]| {
        let spare = view.available.iter().copied().filter(|node| !voters.contains(node));
        spare.min_by_key(|&node| map.rack_mates(node, voters))
    };
    while to.len() > size {
        to.remove(most_dispensable(&to)?);
    }
    while to.len() < size {
        to.push(best_spare(&to)?);
    }
    if is_free && map.control.is_on(&to) {
        let crowded = to.remove(most_dispensable(&to)?);
        let is_better = |&node: &NodeId| map.rack_mates(node, &to) < map.rack_mates(crowded, &to);
        to.push(best_spare(&to).filter(is_better)?);
    }
    Some(PlacementChange { group, after: map.control.moves, to })
}
