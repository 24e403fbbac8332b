//! Bootstrap: decides from the seeds' responses which cluster a node belongs to. It does no IO. See
//! `journal/identity.md`.
//!
//! - An empty directory cannot tell a first start from a lost disk or a late volume. So it founds a
//!   cluster, or takes a member's place, only on an operator's [`Order`]. See
//!   `journal/member-is-its-disk.md`.
//! - Even then, a cluster is founded only when *every* seed has said that it has none, and no member
//!   that has looked for a peer here answers. A silent seed may hold all the data.
//! - Only the first seed founds the cluster, and only if all seeds agree on which seed is first.
//! - An empty directory may be a copy of another, with its disk ID. It then takes a new one, and never
//!   the place of a member at another address.

use kore_control::{ClusterMap, ClusterMember};
use kore_model::NodeId;
use thiserror::Error;

use crate::cluster::node_info::NodeInfo;
use crate::error::IdentityMismatch;
use crate::peer::handshake::Order;

/// What an empty node should do next.
#[derive(Debug, PartialEq, Eq)]
pub enum BootstrapStep<'a> {
    /// Found a new cluster with these members.
    Found(Vec<ClusterMember>),
    /// Take this map, which already has this node's disk.
    Adopt(&'a ClusterMap),
    /// Ask this cluster to admit the node, in the place of any member that has its address.
    Join(&'a ClusterMap),
    /// Take a new disk ID, because a directory at another address has this one.
    NewDiskId,
    /// With the cluster that it has found, if any.
    Wait(WaitReason, Option<&'a ClusterMap>),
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
    #[error(
        "this directory is empty, and no seed has a cluster. If a volume is only late, mount it. If \
         this is the first start of a new cluster, run `kore cluster init`"
    )]
    NoOrderToFound,
    #[error(
        "this directory is empty, and no seed has a cluster. The node has a --cluster-id, so it founds \
         none. Mount the seeds' volumes, or restore a backup"
    )]
    HasClusterId,
    #[error(
        "this directory is empty, and node {0} has its address. If that node's volume is only late, \
         mount it. If its disk is gone, run `kore cluster replace {0}`"
    )]
    NoOrderToReplace(NodeId),
    #[error("the order is for {0}, and this node advertises another address")]
    OtherAddress(String),
    #[error(
        "the cluster is a single node, and takes no other. To grow it, take a backup, and restore \
         that on more nodes"
    )]
    SingleNode,
}

/// Decides an empty node's next step. `responses` has one entry for each of `me.seeds`. `callers` are
/// the answers of the nodes that have looked for a peer here.
pub fn decide<'a>(
    me: &NodeInfo,
    responses: &'a [Option<NodeInfo>],
    callers: &'a [Option<NodeInfo>],
    order: Option<&Order>,
) -> BootstrapStep<'a> {
    if responses.iter().flatten().any(|it| it.disk == me.disk && it.address != me.address) {
        return BootstrapStep::NewDiskId;
    }
    // Stale DNS may lead the member of any cluster here.
    let expects_us = |it: &&NodeInfo| it.map.iter().any(|map| map.node_at(&me.address).is_some());
    let step = choose_cluster(me, responses.iter().flatten(), order)
        .or_else(|| choose_cluster(me, callers.iter().flatten().filter(expects_us), order));
    step.unwrap_or_else(|| match (founders(me, responses), order) {
        (Ok(founders), Some(Order::Init)) => BootstrapStep::Found(founders),
        (Ok(_), _) | (Err(WaitReason::Founder(_)), None) => {
            BootstrapStep::Wait(WaitReason::NoOrderToFound, None)
        }
        (Err(reason), _) => BootstrapStep::Wait(reason, None),
    })
}

/// The members of the cluster that this node could found, given that no seed has one.
fn founders(
    me: &NodeInfo,
    responses: &[Option<NodeInfo>],
) -> Result<Vec<ClusterMember>, WaitReason> {
    let mut founders: Vec<ClusterMember> = Vec::new();
    for (seed, response) in me.seeds.iter().zip(responses) {
        let response = response.as_ref().ok_or_else(|| WaitReason::Silent(seed.clone()))?;
        if response.seeds != me.seeds {
            return Err(WaitReason::OtherSeeds(seed.clone()));
        }
        match founders.iter().find(|it| it.disk == response.disk) {
            None => founders.push(response.member()),
            // One node may be listed under two names.
            Some(same) if same.address == response.address => {}
            Some(_) => return Err(WaitReason::Copy(seed.clone())),
        }
    }
    match founders.first() {
        Some(first) if first.disk != me.disk => Err(WaitReason::Founder(me.seeds[0].clone())),
        Some(_) => Ok(founders),
        None => Ok(vec![me.member()]),
    }
}

/// The step to take if any of these nodes has a cluster.
fn choose_cluster<'a>(
    me: &NodeInfo,
    mut nodes: impl Iterator<Item = &'a NodeInfo> + Clone,
    order: Option<&Order>,
) -> Option<BootstrapStep<'a>> {
    let mut maps = nodes.clone().filter_map(|node| node.map.as_ref());
    let newest = maps.clone().max_by_key(|map| map.version)?;
    let wait = |reason| BootstrapStep::Wait(reason, Some(newest));
    Some(if maps.any(|map| map.cluster != newest.cluster) {
        wait(WaitReason::TwoClusters)
    } else if let Some(node) = newest.node_with_disk(me.disk) {
        let is_here = newest.members[&node].address == me.address;
        if is_here { BootstrapStep::Adopt(newest) } else { BootstrapStep::NewDiskId }
    } else if nodes.any(|it| it.is_single_node) {
        wait(WaitReason::SingleNode)
    } else {
        match (newest.node_at(&me.address), order) {
            (None, _) => BootstrapStep::Join(newest),
            (Some(_), Some(Order::Replace { address })) if *address == me.address => {
                BootstrapStep::Join(newest)
            }
            (Some(_), Some(Order::Replace { address })) => {
                wait(WaitReason::OtherAddress(address.clone()))
            }
            (Some(member), _) => wait(WaitReason::NoOrderToReplace(member)),
        }
    })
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
    // Earlier releases let a replaced node come back, and a seed that is still replaying its log shows
    // an old map. So such a node stops only once it has its own latest map to compare.
    let is_removed = |node| map.is_retired(node) && !map.is_replaced(node);
    if map.node_with_disk(me.disk).is_some_and(is_removed) {
        return Err(IdentityMismatch::Retired);
    }
    Ok(())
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
        ClusterId, ClusterSettings, DiskId, MetadataChange, MetadataProposal, NodeState,
    };

    use super::*;

    /// The operator has run `kore cluster init`.
    fn decide<'a>(me: &NodeInfo, responses: &'a [Option<NodeInfo>]) -> BootstrapStep<'a> {
        super::decide(me, responses, &[], Some(&Order::Init))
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
            is_single_node: false,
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
            BootstrapStep::Wait(WaitReason::Founder("a".into()), None)
        );
        let responses = [member(1, "a", &cluster(7)), None, None];
        assert_eq!(decide(&empty(2, "b"), &responses), BootstrapStep::Adopt(&cluster(7)));
    }

    #[test]
    fn a_copy_of_an_empty_directory_takes_the_place_of_no_other_node() {
        let copies = [empty(1, "a"), empty(2, "b"), empty(2, "c")].map(Some);
        assert_eq!(decide(&empty(2, "b"), &copies), BootstrapStep::NewDiskId);
        let wait = BootstrapStep::Wait(WaitReason::Copy("c".into()), None);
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
        assert_eq!(
            decide(&me, &responses),
            BootstrapStep::Wait(WaitReason::Silent("c".into()), None)
        );
        responses[2] = member(3, "c", &cluster(7));
        let wait = WaitReason::NoOrderToReplace(NodeId(1));
        assert_eq!(decide(&me, &responses), BootstrapStep::Wait(wait, Some(&cluster(7))));
    }

    #[test]
    fn empty_seeds_found_nothing_without_the_order() {
        let (seeds, replace) = (all_empty(), Order::Replace { address: "a".into() });
        for order in [None, Some(&replace)] {
            let step = super::decide(&empty(1, "a"), &seeds, &[], order);
            assert_eq!(step, BootstrapStep::Wait(WaitReason::NoOrderToFound, None));
        }
    }

    #[test]
    fn an_empty_directory_replaces_a_member_only_on_an_order_for_its_own_address() {
        let (map, seeds) = (cluster(7), [member(1, "a", &cluster(7)), None, None]);
        let step = |me, address: Option<&str>| {
            let order = address.map(|it| Order::Replace { address: it.into() });
            super::decide(&empty(9, me), &seeds, &[], order.as_ref())
        };
        let wait = |reason| BootstrapStep::Wait(reason, Some(&map));
        assert_eq!(step("b", None), wait(WaitReason::NoOrderToReplace(NodeId(2))));
        assert_eq!(step("b", Some("c")), wait(WaitReason::OtherAddress("c".into())));
        assert_eq!(step("b", Some("b")), BootstrapStep::Join(&map));
        assert_eq!(step("d", None), BootstrapStep::Join(&map));
    }

    #[test]
    fn emptied_seeds_disobey_the_order_to_found_while_a_member_expects_them() {
        let (me, seeds) = (empty(9, "a"), [empty(9, "a"), empty(8, "b"), empty(7, "c")].map(Some));
        let (mut map, order) = (cluster(7), Some(&Order::Init));
        let wait = BootstrapStep::Wait(WaitReason::NoOrderToReplace(NodeId(1)), Some(&map));
        assert_eq!(super::decide(&me, &seeds, &[member(4, "d", &map)], order), wait);

        map.members.get_mut(&NodeId(1)).unwrap().address = "elsewhere".into();
        let strangers = [member(4, "d", &map), None];
        assert!(matches!(super::decide(&me, &seeds, &strangers, order), BootstrapStep::Found(_)));
    }

    #[test]
    fn seeds_that_disagree_on_who_is_first_found_nothing() {
        let mut responses = all_empty();
        responses[1].as_mut().unwrap().seeds.reverse();
        assert_eq!(
            decide(&empty(1, "a"), &responses),
            BootstrapStep::Wait(WaitReason::OtherSeeds("b".into()), None)
        );
    }

    #[test]
    fn an_empty_node_does_not_pick_between_two_clusters() {
        let responses = [member(1, "a", &cluster(7)), member(2, "b", &cluster(8)), None];
        assert_eq!(
            decide(&empty(9, "c"), &responses),
            BootstrapStep::Wait(WaitReason::TwoClusters, Some(&cluster(8)))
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
    fn a_disk_that_a_seed_shows_as_replaced_may_replay_its_log() {
        let mut newer = cluster(7);
        let (address, rack, members) = ("c".into(), "".into(), newer.ring.clone());
        let change = MetadataChange::Replace { disk: DiskId(9), address, rack, members };
        newer.apply(MetadataProposal::new(1, change)).unwrap();
        let responses = [member(1, "a", &newer), None, None];
        assert_eq!(check(&empty(3, "c"), &cluster(7), &responses), Ok(()));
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
