//! Bootstrap: decides from the seeds' responses which cluster a node belongs to. It does no IO. See
//! `journal/identity.md`.
//!
//! - A cluster is founded only when *every* seed has said that it has none. A silent seed may hold
//!   all the data, so an empty node waits for it rather than found a second cluster.
//! - Only the first seed founds the cluster, and only if all seeds agree on which seed is first.
//! - An empty disk cannot tell a first start from a loss, so a few lost disks must never be enough
//!   to found a second cluster. It takes [`EMPTY_NODES_MIN`] empty nodes, or all that are expected.
//!   A node that could found a cluster alone takes no second member, and does not start as
//!   one of several.
//! - A member that a seed's machine remembers must answer too, as a seed must.
//! - An empty directory may be a copy of another, with its disk ID. It then takes a new one, and never
//!   the place of a member at another address.

use std::collections::BTreeSet;

use kore_control::{ClusterMap, ClusterMember};
use thiserror::Error;

use crate::cluster::node_info::NodeInfo;
use crate::error::IdentityMismatch;

/// More disks than a cluster can lose, with three replicas or five.
pub const EMPTY_NODES_MIN: usize = 3;

/// What an empty node should do next.
#[derive(Debug, PartialEq, Eq)]
pub enum BootstrapStep<'a> {
    /// Found a new cluster with these members.
    Found(Vec<ClusterMember>),
    /// Take this map, which already has this node's disk.
    Adopt(&'a ClusterMap),
    /// Ask this cluster to admit the node.
    Join(&'a ClusterMap),
    /// Take a new disk ID, because a directory at another address has this one.
    NewDiskId,
    Wait(WaitReason),
}

/// Why an empty node can neither found a cluster nor join one yet.
#[derive(Debug, PartialEq, Eq, Error)]
pub enum WaitReason {
    #[error("no seed that answers has a cluster, and {0} is silent")]
    Silent(String),
    #[error("{0} was given other seeds than this node")]
    OtherSeeds(String),
    #[error("{0} has a copy of another seed's directory, and has yet to take a new disk ID")]
    Copy(String),
    #[error("the seeds belong to different clusters")]
    TwoClusters,
    #[error("the first seed, {0}, has yet to found the cluster")]
    Founder(String),
    #[error("{0} has yet to be asked by the other nodes of a new cluster")]
    TooFew(String),
    #[error("the member at {0} says that a cluster exists, and is now silent")]
    Invited(String),
    #[error(
        "a seed's directory belonged to a cluster with a member at {0}, which is silent; start that \
         member, or run `kore cluster init` if that cluster was deleted on purpose"
    )]
    FormerMember(String),
}

/// What an empty node has learned from others than its seeds.
#[derive(Debug, Default)]
pub struct Callers {
    /// The addresses of the empty nodes that have this one as a seed. Disks would not do, since one
    /// machine may lose several in turn.
    pub empty: BTreeSet<String>,
    /// The members of a cluster that expect this node, and what each has since answered.
    pub inviters: Vec<(String, Option<NodeInfo>)>,
    /// The members that the seeds' machines remember, and what each has answered.
    pub former: Vec<(String, Option<NodeInfo>)>,
}

/// Decides an empty node's next step. `responses` has one entry for each of `me.seeds`, and
/// `expected` is the number of nodes that a new cluster would wait for.
pub fn decide<'a>(
    me: &NodeInfo,
    expected: usize,
    responses: &'a [Option<NodeInfo>],
    callers: &'a Callers,
) -> BootstrapStep<'a> {
    let others = callers.inviters.iter().chain(&callers.former).filter_map(|(_, it)| it.as_ref());
    if responses.iter().flatten().any(|it| it.disk == me.disk && it.address != me.address) {
        return BootstrapStep::NewDiskId;
    }
    let step = choose_cluster(me, responses.iter().flatten());
    if let Some(step) = step.or_else(|| choose_cluster(me, others)) {
        return step;
    }
    if let Some((silent, _)) = callers.inviters.iter().find(|(_, response)| response.is_none()) {
        return BootstrapStep::Wait(WaitReason::Invited(silent.clone()));
    }
    if let Some((silent, _)) = callers.former.iter().find(|(_, response)| response.is_none()) {
        return BootstrapStep::Wait(WaitReason::FormerMember(silent.clone()));
    }
    let mut founders: Vec<ClusterMember> = Vec::new();
    for (seed, response) in me.seeds.iter().zip(responses) {
        let Some(response) = response else {
            return BootstrapStep::Wait(WaitReason::Silent(seed.clone()));
        };
        if response.seeds != me.seeds {
            return BootstrapStep::Wait(WaitReason::OtherSeeds(seed.clone()));
        }
        match founders.iter().find(|it| it.disk == response.disk) {
            None => founders.push(response.member()),
            // One node may be listed under two names.
            Some(same) if same.address == response.address => {}
            Some(_) => return BootstrapStep::Wait(WaitReason::Copy(seed.clone())),
        }
    }
    let seeds = founders.iter().map(|founder| &founder.address);
    let empty = BTreeSet::from_iter(seeds.chain(&callers.empty).chain([&me.address])).len();
    match founders.first() {
        Some(first) if first.disk != me.disk => {
            BootstrapStep::Wait(WaitReason::Founder(me.seeds[0].clone()))
        }
        _ if empty < expected.min(EMPTY_NODES_MIN) => {
            BootstrapStep::Wait(WaitReason::TooFew(me.address.clone()))
        }
        None => BootstrapStep::Found(vec![me.member()]),
        Some(_) => BootstrapStep::Found(founders),
    }
}

/// The step to take if any of these nodes has a cluster.
fn choose_cluster<'a>(
    me: &NodeInfo,
    nodes: impl Iterator<Item = &'a NodeInfo> + Clone,
) -> Option<BootstrapStep<'a>> {
    let mut maps = nodes.filter_map(|node| node.map.as_ref());
    let newest = maps.clone().max_by_key(|map| map.version)?;
    Some(if maps.any(|map| map.cluster != newest.cluster) {
        BootstrapStep::Wait(WaitReason::TwoClusters)
    } else if let Some(node) = newest.node_with_disk(me.disk) {
        let is_here = newest.members[&node].address == me.address;
        if is_here { BootstrapStep::Adopt(newest) } else { BootstrapStep::NewDiskId }
    } else {
        BootstrapStep::Join(newest)
    })
}

/// Whether this node's flags would let it found a cluster with no other node. `responses` has one
/// entry for each of its seeds.
pub fn founds_alone(node: &NodeInfo, responses: &[Option<NodeInfo>]) -> bool {
    // One node may be listed under two names.
    let mut seeds = node.seeds.iter().zip(responses);
    node.expects.is_some_and(|expected| expected <= 1)
        && seeds.all(|(seed, it)| *it.as_ref().map_or(seed, |it| &it.address) == node.address)
}

/// Checks that a node which has an identity may start. Silent seeds do not stop it, and nor does a
/// minority of seeds from another cluster: one misplaced disk must not keep its neighbours down.
pub fn check(
    me: &NodeInfo,
    ours: &ClusterMap,
    responses: &[Option<NodeInfo>],
) -> Result<(), IdentityMismatch> {
    let is_me = |response: &&Option<NodeInfo>| response.as_ref().is_some_and(|a| a.disk == me.disk);
    let others = responses.len() - responses.iter().filter(is_me).count();
    for theirs in maps(responses).map(|map| map.cluster).filter(|&id| id != ours.cluster) {
        if 2 * maps(responses).filter(|map| map.cluster == theirs).count() > others {
            return Err(IdentityMismatch::OtherCluster { ours: ours.cluster, theirs });
        }
    }
    let map = newest(ours, responses);
    match map.members.iter().find(|(_, member)| member.disk == me.disk) {
        Some((&node, member)) if member.is_retired() && !map.is_replaced(node) => {
            Err(IdentityMismatch::Retired)
        }
        // At an earlier cluster version, a replaced node can come back only at its old address.
        Some((&node, member))
            if member.is_retired() && member.address != me.address && !map.may_rejoin(node) =>
        {
            Err(IdentityMismatch::OtherAddress(member.address.clone()))
        }
        _ => Ok(()),
    }
}

/// The newest map of our own cluster.
pub fn newest<'a>(ours: &'a ClusterMap, responses: &'a [Option<NodeInfo>]) -> &'a ClusterMap {
    let theirs = maps(responses).filter(|map| map.cluster == ours.cluster);
    theirs.chain([ours]).max_by_key(|map| map.version).unwrap_or(ours)
}

fn maps(responses: &[Option<NodeInfo>]) -> impl Iterator<Item = &ClusterMap> {
    responses.iter().flatten().filter_map(|response| response.map.as_ref())
}

#[cfg(test)]
mod tests {
    use kore_control::{
        ClusterId, ClusterSettings, ClusterVersion, DiskId, MetadataChange, MetadataProposal,
        NodeState,
    };
    use kore_model::NodeId;

    use super::*;

    static NO_CALLERS: Callers =
        Callers { empty: BTreeSet::new(), inviters: Vec::new(), former: Vec::new() };

    /// As by default, it expects as many nodes as it has seeds.
    fn decide<'a>(me: &NodeInfo, responses: &'a [Option<NodeInfo>]) -> BootstrapStep<'a> {
        super::decide(me, me.seeds.len(), responses, &NO_CALLERS)
    }

    /// The empty node with this disk, at seed `a`, `b` or `c`.
    fn empty(disk: u64, address: &str) -> NodeInfo {
        let seeds = ["a", "b", "c"].map(String::from).into();
        NodeInfo {
            disk: DiskId(disk),
            address: address.into(),
            rack: "".into(),
            seeds,
            map: None,
            routes: Vec::new(),
            max_version: ClusterVersion::LATEST,
            expects: Some(3),
            former: None,
            founded_on_order: false,
        }
    }

    fn member(disk: u64, address: &str, map: &ClusterMap) -> Option<NodeInfo> {
        Some(NodeInfo { map: Some(map.clone()), ..empty(disk, address) })
    }

    fn all_empty() -> [Option<NodeInfo>; 3] {
        [empty(1, "a"), empty(2, "b"), empty(3, "c")].map(Some)
    }

    fn founders() -> Vec<ClusterMember> {
        all_empty().into_iter().flatten().map(|seed| seed.member()).collect()
    }

    fn cluster(id: u64) -> ClusterMap {
        ClusterMap::bootstrap(ClusterId(id), ClusterSettings::default(), founders())
    }

    #[test]
    fn the_first_seed_founds_and_the_others_adopt() {
        assert_eq!(decide(&empty(1, "a"), &all_empty()), BootstrapStep::Found(founders()));
        assert_eq!(
            decide(&empty(2, "b"), &all_empty()),
            BootstrapStep::Wait(WaitReason::Founder("a".into()))
        );
        let responses = [member(1, "a", &cluster(7)), None, None];
        assert_eq!(decide(&empty(2, "b"), &responses), BootstrapStep::Adopt(&cluster(7)));
    }

    #[test]
    fn a_copy_of_an_empty_directory_takes_the_place_of_no_other_node() {
        let copies = [empty(1, "a"), empty(2, "b"), empty(2, "c")].map(Some);
        assert_eq!(decide(&empty(2, "b"), &copies), BootstrapStep::NewDiskId);
        let wait = BootstrapStep::Wait(WaitReason::Copy("c".into()));
        assert_eq!(decide(&empty(1, "a"), &copies), wait);
        let original_is_down = [member(1, "a", &cluster(7)), None, None];
        assert_eq!(decide(&empty(2, "d"), &original_is_down), BootstrapStep::NewDiskId);
    }

    #[test]
    fn no_seeds_make_a_cluster_of_one() {
        let me = NodeInfo { seeds: Vec::new(), ..empty(1, "a") };
        assert_eq!(decide(&me, &[]), BootstrapStep::Found(vec![me.member()]));
    }

    #[test]
    fn an_emptied_first_seed_never_founds_a_second_cluster() {
        let me = empty(9, "a");
        let mut responses = [Some(me.clone()), Some(empty(8, "b")), None];
        assert_eq!(decide(&me, &responses), BootstrapStep::Wait(WaitReason::Silent("c".into())));
        responses[2] = member(3, "c", &cluster(7));
        assert_eq!(decide(&me, &responses), BootstrapStep::Join(&cluster(7)));
    }

    #[test]
    fn a_lone_seed_that_expects_other_nodes_founds_nothing_until_they_ask() {
        let me = NodeInfo { seeds: vec!["a".into()], ..empty(1, "a") };
        let (responses, mut callers) = ([Some(me.clone())], Callers::default());
        for address in ["a", "b", "b", "c"] {
            let step = super::decide(&me, 5, &responses, &callers);
            assert_eq!(step, BootstrapStep::Wait(WaitReason::TooFew("a".into())));
            callers.empty.insert(address.into());
        }
        let step = super::decide(&me, 5, &responses, &callers);
        assert_eq!(step, BootstrapStep::Found(vec![me.member()]));
    }

    #[test]
    fn a_node_founds_alone_if_it_expects_no_other_and_has_no_other_seed() {
        // The node is at `a`, and `alias` leads to it too.
        let is_alone = |seeds: &[&str], expects| {
            let seeds = Vec::from_iter(seeds.iter().map(|it| it.to_string()));
            let answer = |seed: &String| (seed == "alias").then(|| empty(1, "a"));
            let responses = Vec::from_iter(seeds.iter().map(answer));
            founds_alone(&NodeInfo { seeds, expects, ..empty(1, "a") }, &responses)
        };
        for seeds in [&[][..], &["a"], &["alias", "a"]] {
            assert!(
                is_alone(seeds, Some(1)) && !is_alone(seeds, Some(2)) && !is_alone(seeds, None)
            );
        }
        for seeds in [&["b"][..], &["a", "b"], &["alias", "b"]] {
            assert!(!is_alone(seeds, Some(1)));
        }
    }

    #[test]
    fn a_remembered_member_must_answer_before_the_seeds_found_a_cluster() {
        let (me, seeds) = (empty(9, "a"), [empty(9, "a"), empty(8, "b"), empty(7, "c")].map(Some));
        let mut callers = Callers { former: vec![("d".into(), None)], ..Callers::default() };
        let step = super::decide(&me, 3, &seeds, &callers);
        assert_eq!(step, BootstrapStep::Wait(WaitReason::FormerMember("d".into())));
        callers.former[0].1 = member(4, "d", &cluster(7));
        assert_eq!(super::decide(&me, 3, &seeds, &callers), BootstrapStep::Join(&cluster(7)));
        callers.former[0].1 = Some(empty(6, "d"));
        assert!(matches!(super::decide(&me, 3, &seeds, &callers), BootstrapStep::Found(_)));
    }

    #[test]
    fn emptied_seeds_that_were_invited_found_nothing() {
        let (me, seeds) = (empty(9, "a"), [empty(9, "a"), empty(8, "b"), empty(7, "c")].map(Some));
        let mut callers = Callers { inviters: vec![("d".into(), None)], ..Callers::default() };
        let step = super::decide(&me, 3, &seeds, &callers);
        assert_eq!(step, BootstrapStep::Wait(WaitReason::Invited("d".into())));
        callers.inviters[0].1 = member(4, "d", &cluster(7));
        assert_eq!(super::decide(&me, 3, &seeds, &callers), BootstrapStep::Join(&cluster(7)));
    }

    #[test]
    fn seeds_that_disagree_on_who_is_first_found_nothing() {
        let mut responses = all_empty();
        responses[1].as_mut().unwrap().seeds.reverse();
        assert_eq!(
            decide(&empty(1, "a"), &responses),
            BootstrapStep::Wait(WaitReason::OtherSeeds("b".into()))
        );
    }

    #[test]
    fn an_empty_node_does_not_pick_between_two_clusters() {
        let responses = [member(1, "a", &cluster(7)), member(2, "b", &cluster(8)), None];
        assert_eq!(
            decide(&empty(9, "c"), &responses),
            BootstrapStep::Wait(WaitReason::TwoClusters)
        );
    }

    #[test]
    fn a_node_of_another_cluster_stops_and_its_neighbours_do_not() {
        let (usual, other) = (cluster(7), cluster(8));
        let mut responses =
            [member(1, "a", &usual), member(2, "b", &usual), member(3, "c", &other)];
        let mismatch = IdentityMismatch::OtherCluster { ours: ClusterId(8), theirs: ClusterId(7) };
        assert_eq!(check(&empty(3, "c"), &other, &responses), Err(mismatch));
        responses[1] = None;
        assert_eq!(check(&empty(1, "a"), &usual, &responses), Ok(()));
    }

    #[test]
    fn a_disk_that_was_replaced_may_start() {
        let mut newer = cluster(7);
        let (address, rack, members) = ("c".into(), "".into(), newer.ring.clone());
        let change = MetadataChange::Replace { disk: DiskId(9), address, rack, members };
        newer.apply(MetadataProposal { token: 1, change }).unwrap();
        let responses = [member(1, "a", &newer), None, None];
        assert_eq!(check(&empty(3, "c"), &cluster(7), &responses), Ok(()));
    }

    #[test]
    fn a_disk_that_was_replaced_starts_only_at_its_old_address_before_version_3() {
        let mut newer = cluster(7).founded_at(ClusterVersion(2));
        let (address, rack, members) = ("c".into(), "".into(), newer.ring.clone());
        let change = MetadataChange::Replace { disk: DiskId(9), address, rack, members };
        newer.apply(MetadataProposal { token: 1, change }).unwrap();
        let moved = check(&empty(3, "z"), &cluster(7), &[member(1, "a", &newer), None, None]);
        assert_eq!(moved, Err(IdentityMismatch::OtherAddress("c".into())));
    }

    #[test]
    fn a_disk_that_was_removed_stops_and_one_that_has_moved_starts() {
        let mut newer = cluster(7);
        newer.version += 1;
        newer.members.get_mut(&NodeId(3)).unwrap().state = NodeState::Retired;
        let responses = [member(1, "a", &newer), None, None];
        assert_eq!(check(&empty(3, "c"), &cluster(7), &responses), Err(IdentityMismatch::Retired));
        assert_eq!(check(&empty(2, "z"), &cluster(7), &responses), Ok(()));
    }
}
