//! Decides, from what the seeds say, which cluster a node belongs to.
//!
//! - A cluster is founded only when *every* seed has said that it has none. A silent seed may
//!   hold all the data, so an empty disk waits for it rather than found a second cluster.
//! - Only the first seed founds, and only if all seeds agree on who that is.

use std::collections::HashSet;

use kore_control::{ClusterMap, ClusterMember};
use thiserror::Error;

use crate::cluster::node_info::Presence;
use crate::error::Misfit;

/// What a blank node should do next.
#[derive(Debug, PartialEq, Eq)]
pub enum Step<'a> {
    Found(Vec<ClusterMember>),
    /// This disk is in the map.
    Adopt(&'a ClusterMap),
    Join(&'a ClusterMap),
    Wait(Obstacle),
}

#[derive(Debug, PartialEq, Eq, Error)]
pub enum Obstacle {
    #[error("no seed that answers has a cluster, and {0} is silent")]
    Silent(String),
    #[error("{0} was given other seeds than this node")]
    OtherSeeds(String),
    #[error("the seeds belong to different clusters")]
    TwoClusters,
    #[error("the first seed, {0}, has yet to found the cluster")]
    Founder(String),
}

/// `answers` has one entry for each of `me.seeds`.
pub fn decide<'a>(me: &Presence, answers: &'a [Option<Presence>]) -> Step<'a> {
    if let Some(newest) = maps(answers).max_by_key(|map| map.version) {
        return if maps(answers).any(|map| map.cluster != newest.cluster) {
            Step::Wait(Obstacle::TwoClusters)
        } else if newest.node_with_disk(me.disk).is_some() {
            Step::Adopt(newest)
        } else {
            Step::Join(newest)
        };
    }
    let mut founders = Vec::new();
    let mut disks = HashSet::new();
    for (seed, answer) in me.seeds.iter().zip(answers) {
        let Some(answer) = answer else { return Step::Wait(Obstacle::Silent(seed.clone())) };
        if answer.seeds != me.seeds {
            return Step::Wait(Obstacle::OtherSeeds(seed.clone()));
        }
        // One node may be listed under two names.
        if disks.insert(answer.disk) {
            founders.push(answer.member());
        }
    }
    match founders.first() {
        None => Step::Found(vec![me.member()]),
        Some(first) if first.disk == me.disk => Step::Found(founders),
        Some(_) => Step::Wait(Obstacle::Founder(me.seeds[0].clone())),
    }
}

/// Silent seeds are no obstacle here, and nor is a minority of strangers: one misplaced disk must
/// not keep its neighbours down.
pub fn check(me: &Presence, ours: &ClusterMap, answers: &[Option<Presence>]) -> Result<(), Misfit> {
    let is_me = |answer: &&Option<Presence>| answer.as_ref().is_some_and(|a| a.disk == me.disk);
    let others = answers.len() - answers.iter().filter(is_me).count();
    for theirs in maps(answers).map(|map| map.cluster).filter(|&id| id != ours.cluster) {
        if 2 * maps(answers).filter(|map| map.cluster == theirs).count() > others {
            return Err(Misfit::OtherCluster { ours: ours.cluster, theirs });
        }
    }
    let map = newest(ours, answers);
    match map.members.iter().find(|(_, member)| member.disk == me.disk) {
        Some((&node, member)) if member.is_retired() && !map.is_replaced(node) => {
            Err(Misfit::Retired)
        }
        Some((_, member)) if member.address != me.address => {
            Err(Misfit::OtherAddress(member.address.clone()))
        }
        _ => Ok(()),
    }
}

/// The newest map of our own cluster.
pub fn newest<'a>(ours: &'a ClusterMap, answers: &'a [Option<Presence>]) -> &'a ClusterMap {
    let theirs = maps(answers).filter(|map| map.cluster == ours.cluster);
    theirs.chain([ours]).max_by_key(|map| map.version).unwrap_or(ours)
}

fn maps(answers: &[Option<Presence>]) -> impl Iterator<Item = &ClusterMap> {
    answers.iter().flatten().filter_map(|answer| answer.map.as_ref())
}

#[cfg(test)]
mod tests {
    use kore_control::{
        ClusterId, DiskId, MetadataChange, MetadataProposal, ClusterSettings, NodeState,
    };
    use kore_model::NodeId;

    use super::*;

    /// The blank node with this disk, at seed `a`, `b` or `c`.
    fn blank(disk: u64, address: &str) -> Presence {
        let seeds = ["a", "b", "c"].map(String::from).into();
        Presence { disk: DiskId(disk), address: address.into(), rack: "".into(), seeds, map: None }
    }

    fn member(disk: u64, address: &str, map: &ClusterMap) -> Option<Presence> {
        Some(Presence { map: Some(map.clone()), ..blank(disk, address) })
    }

    fn all_blank() -> [Option<Presence>; 3] {
        [blank(1, "a"), blank(2, "b"), blank(3, "c")].map(Some)
    }

    fn founders() -> Vec<ClusterMember> {
        all_blank().into_iter().flatten().map(|seed| seed.member()).collect()
    }

    fn cluster(id: u64) -> ClusterMap {
        ClusterMap::bootstrap(ClusterId(id), ClusterSettings::default(), founders())
    }

    #[test]
    fn the_first_seed_founds_and_the_others_adopt() {
        assert_eq!(decide(&blank(1, "a"), &all_blank()), Step::Found(founders()));
        assert_eq!(decide(&blank(2, "b"), &all_blank()), Step::Wait(Obstacle::Founder("a".into())));
        let answers = [member(1, "a", &cluster(7)), None, None];
        assert_eq!(decide(&blank(2, "b"), &answers), Step::Adopt(&cluster(7)));
    }

    #[test]
    fn no_seeds_make_a_cluster_of_one() {
        let me = Presence { seeds: Vec::new(), ..blank(1, "a") };
        assert_eq!(decide(&me, &[]), Step::Found(vec![me.member()]));
    }

    #[test]
    fn an_emptied_first_seed_never_founds_a_second_cluster() {
        let me = blank(9, "a");
        let mut answers = [Some(me.clone()), Some(blank(8, "b")), None];
        assert_eq!(decide(&me, &answers), Step::Wait(Obstacle::Silent("c".into())));
        answers[2] = member(3, "c", &cluster(7));
        assert_eq!(decide(&me, &answers), Step::Join(&cluster(7)));
    }

    #[test]
    fn seeds_that_disagree_on_who_is_first_found_nothing() {
        let mut answers = all_blank();
        answers[1].as_mut().unwrap().seeds.reverse();
        assert_eq!(decide(&blank(1, "a"), &answers), Step::Wait(Obstacle::OtherSeeds("b".into())));
    }

    #[test]
    fn a_blank_node_does_not_pick_between_two_clusters() {
        let answers = [member(1, "a", &cluster(7)), member(2, "b", &cluster(8)), None];
        assert_eq!(decide(&blank(9, "c"), &answers), Step::Wait(Obstacle::TwoClusters));
    }

    #[test]
    fn the_stranger_stops_and_its_neighbours_do_not() {
        let (usual, strange) = (cluster(7), cluster(8));
        let mut answers =
            [member(1, "a", &usual), member(2, "b", &usual), member(3, "c", &strange)];
        let misfit = Misfit::OtherCluster { ours: ClusterId(8), theirs: ClusterId(7) };
        assert_eq!(check(&blank(3, "c"), &strange, &answers), Err(misfit));
        answers[1] = None;
        assert_eq!(check(&blank(1, "a"), &usual, &answers), Ok(()));
    }

    #[test]
    fn a_disk_that_was_replaced_may_start() {
        let mut newer = cluster(7);
        let (address, rack, members) = ("c".into(), "".into(), newer.ring.clone());
        let change = MetadataChange::Replace { disk: DiskId(9), address, rack, members };
        newer.apply(MetadataProposal { token: 1, change }).unwrap();
        let answers = [member(1, "a", &newer), None, None];
        assert_eq!(check(&blank(3, "c"), &cluster(7), &answers), Ok(()));
    }

    #[test]
    fn a_disk_that_was_removed_or_moved_stops() {
        let mut newer = cluster(7);
        newer.version += 1;
        newer.members.get_mut(&NodeId(3)).unwrap().state = NodeState::Retired;
        let answers = [member(1, "a", &newer), None, None];
        assert_eq!(check(&blank(3, "c"), &cluster(7), &answers), Err(Misfit::Retired));
        let moved = check(&blank(2, "z"), &cluster(7), &answers);
        assert_eq!(moved, Err(Misfit::OtherAddress("b".into())));
    }
}
