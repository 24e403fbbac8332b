//! Decides, from what the seeds say, which cluster a node belongs to.
//!
//! - A cluster is founded only when *every* seed has said that it has none. A silent seed may
//!   hold all the data, so an empty disk waits for it rather than found a second cluster.
//! - Only the first seed founds, and only if all seeds agree on who that is.

use std::collections::HashSet;

use kore_control::{ClusterId, ClusterMap, DiskId};
use serde::{Deserialize, Serialize};
use thiserror::Error;

/// What a node says when asked who it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Presence {
    pub disk: DiskId,
    pub address: String,
    pub seeds: Vec<String>,
    /// `None` while the node is blank.
    pub map: Option<ClusterMap>,
}

/// What a blank node should do next.
#[derive(Debug, PartialEq, Eq)]
pub enum Step<'a> {
    Found(Vec<(DiskId, String)>),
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
            founders.push((answer.disk, answer.address.clone()));
        }
    }
    match founders.first() {
        None => Step::Found(vec![(me.disk, me.address.clone())]),
        Some((disk, _)) if *disk == me.disk => Step::Found(founders),
        Some(_) => Step::Wait(Obstacle::Founder(me.seeds[0].clone())),
    }
}

/// Why a node that has an identity must not start.
#[derive(Debug, PartialEq, Eq, Error)]
pub enum Misfit {
    #[error("it belongs to cluster {ours}, and the seeds to cluster {theirs}")]
    OtherCluster { ours: ClusterId, theirs: ClusterId },
    #[error("an empty disk has joined in its place; empty it, and it will join as a new node")]
    Retired,
    #[error("it belongs to the node at {0}; start it with that address")]
    OtherAddress(String),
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
    let known = maps(answers).chain([ours]).filter(|map| map.cluster == ours.cluster);
    for member in known.flat_map(|map| map.members.values()).filter(|m| m.disk == me.disk) {
        if member.retired {
            return Err(Misfit::Retired);
        } else if member.address != me.address {
            return Err(Misfit::OtherAddress(member.address.clone()));
        }
    }
    Ok(())
}

fn maps(answers: &[Option<Presence>]) -> impl Iterator<Item = &ClusterMap> {
    answers.iter().flatten().filter_map(|answer| answer.map.as_ref())
}

#[cfg(test)]
mod tests {
    use kore_control::{Amendment, Proposal, Settings};

    use super::*;

    /// The blank node with this disk, at seed `a`, `b` or `c`.
    fn blank(disk: u64, address: &str) -> Presence {
        let seeds = ["a", "b", "c"].map(String::from).into();
        Presence { disk: DiskId(disk), address: address.into(), seeds, map: None }
    }

    fn member(disk: u64, address: &str, map: &ClusterMap) -> Option<Presence> {
        Some(Presence { map: Some(map.clone()), ..blank(disk, address) })
    }

    fn all_blank() -> [Option<Presence>; 3] {
        [blank(1, "a"), blank(2, "b"), blank(3, "c")].map(Some)
    }

    fn founders() -> Vec<(DiskId, String)> {
        all_blank().into_iter().flatten().map(|seed| (seed.disk, seed.address)).collect()
    }

    fn cluster(id: u64) -> ClusterMap {
        ClusterMap::found(ClusterId(id), Settings::default(), founders())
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
        assert_eq!(decide(&me, &[]), Step::Found(vec![(DiskId(1), "a".into())]));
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
    fn a_disk_that_was_replaced_or_moved_stops() {
        let mut newer = cluster(7);
        let amendment = Amendment::Join { disk: DiskId(9), address: "c".into() };
        newer.amend(Proposal { token: 1, amendment }).unwrap();
        let answers = [member(1, "a", &newer), None, None];
        assert_eq!(check(&blank(3, "c"), &cluster(7), &answers), Err(Misfit::Retired));
        let moved = check(&blank(2, "z"), &cluster(7), &answers);
        assert_eq!(moved, Err(Misfit::OtherAddress("b".into())));
    }
}
