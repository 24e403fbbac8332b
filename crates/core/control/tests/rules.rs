//! The rules of the map and of the planner, one at a time.

use std::time::Duration;

use kore_control::{
    ClusterId, ClusterMap, ClusterMember, ClusterSettings, DiskId, GroupId, MetadataChange,
    MetadataProposal, NodeState, PlacementChange, Planner, RecoveryBlocked, RecoveryPlan,
    ReplicaReport, ReplicaReports, SurvivorReport,
};
use kore_model::{
    Instant, Invalid, NodeId, NotAttempted, RaftGroupId, TableId, Term, Timestamp, TopicConfigs,
};

const P0: GroupId = GroupId::Data(RaftGroupId(0));
const REPLACE_AFTER: u64 = 60;

/// Raft group 0 is on nodes 1, 2 and 3.
fn cluster(nodes: u32) -> ClusterMap {
    let member = |n: u32| ClusterMember::new(DiskId(n.into()), format!("{n}:1"), "");
    let replace_after = Duration::from_secs(REPLACE_AFTER);
    let settings =
        ClusterSettings { nodes, partitions: nodes, replace_after, ..ClusterSettings::default() };
    ClusterMap::bootstrap(ClusterId(1), settings, (1..=nodes).map(member).collect())
}

fn apply(map: &mut ClusterMap, change: MetadataChange) -> Result<(), NotAttempted> {
    map.apply(MetadataProposal::new(map.version, change))
}

fn nodes(numbers: &[u32]) -> Vec<NodeId> {
    numbers.iter().copied().map(NodeId).collect()
}

fn start_move(map: &mut ClusterMap, to: &[u32]) {
    let after = map.placements[0].moves;
    apply(
        map,
        MetadataChange::StartMoves(vec![PlacementChange { group: P0, after, to: nodes(to) }]),
    )
    .unwrap();
}

fn set(map: &mut ClusterMap, node: u32, state: NodeState) -> Result<(), NotAttempted> {
    apply(map, MetadataChange::SetNodeState { node: NodeId(node), state })
}

fn silence(map: &mut ClusterMap, node: u32) {
    apply(map, MetadataChange::RecordLiveness(vec![(NodeId(node), Some(Timestamp(0)))])).unwrap();
}

/// Every node answers, and every replica is as the map says.
fn reports(map: &ClusterMap) -> ReplicaReports {
    let mut reports: ReplicaReports =
        map.nodes().map(|(node, _)| (node, Default::default())).collect();
    for (group, placement) in map.groups() {
        for node in placement.holders() {
            let report = ReplicaReport {
                is_demoted: false,
                leads: node == placement.replicas[0],
                moves: placement.moves,
                voters: placement.replicas.clone(),
                incoming_voters: Vec::new(),
                promotable_learners: Vec::new(),
                has_learners: false,
                is_complete: true,
                requests: 0,
            };
            reports.entry(node).or_default().insert(group, report);
        }
    }
    reports
}

fn report(reports: &mut ReplicaReports, node: u32, group: GroupId) -> &mut ReplicaReport {
    reports.get_mut(&NodeId(node)).unwrap().get_mut(&group).unwrap()
}

/// What a new planner makes of it, at this second.
fn plan(second: u64, map: &ClusterMap, reports: &ReplicaReports) -> Vec<MetadataChange> {
    Planner::default().plan(Instant(0), Timestamp(second * 1000), map, reports)
}

fn moves(second: u64, map: &ClusterMap, reports: &ReplicaReports) -> Vec<GroupId> {
    let started = plan(second, map, reports).into_iter().flat_map(|change| match change {
        MetadataChange::StartMoves(moves) => moves,
        _ => Vec::new(),
    });
    started.map(|it| it.group).collect()
}

/// Whether node 1 may drop Raft group 0, which has moved to nodes 2, 3 and 4.
fn finishes_move(tamper: impl FnOnce(&mut ReplicaReports)) -> bool {
    let mut map = cluster(5);
    start_move(&mut map, &[2, 3, 4]);
    let mut reports = reports(&map);
    tamper(&mut reports);
    plan(0, &map, &reports).contains(&MetadataChange::FinishMoves(vec![(P0, 1)]))
}

#[test]
fn a_move_is_finished_only_when_every_replica_needs_nobody_else() {
    assert!(finishes_move(|_| {}));
    assert!(!finishes_move(|it| report(it, 4, P0).is_complete = false));
    assert!(!finishes_move(|it| report(it, 4, P0).moves = 0));
    assert!(!finishes_move(|it| report(it, 4, P0).voters = nodes(&[1, 2, 3])));
    assert!(!finishes_move(|it| report(it, 4, P0).has_learners = true));
    assert!(!finishes_move(|it| report(it, 2, P0).leads = false));
    assert!(!finishes_move(|it| _ = it.remove(&NodeId(4))));
}

#[test]
fn a_group_with_no_leader_is_not_moved() {
    let mut map = cluster(6);
    set(&mut map, 2, NodeState::Draining).unwrap();
    for group in [P0, GroupId::Control] {
        let mut reports = reports(&map);
        assert!(moves(0, &map, &reports).contains(&group));
        report(&mut reports, 1, group).leads = false;
        assert!(!moves(0, &map, &reports).contains(&group));
    }
}

#[test]
fn no_partition_is_moved_to_fewer_replicas() {
    let mut map = cluster(3);
    silence(&mut map, 3);
    let mut reports = reports(&map);
    reports.remove(&NodeId(3));
    assert_eq!(moves(REPLACE_AFTER, &map, &reports), []);
}

#[test]
fn a_new_planner_counts_a_silence_from_the_time_in_the_map() {
    let mut map = cluster(6);
    silence(&mut map, 3);
    let mut reports = reports(&map);
    reports.remove(&NodeId(3));
    assert_eq!(moves(REPLACE_AFTER - 1, &map, &reports), []);
    assert!(moves(REPLACE_AFTER, &map, &reports).contains(&P0));
}

#[test]
fn nothing_is_rebalanced_while_a_holder_does_not_answer() {
    let mut map = cluster(9);
    start_move(&mut map, &[1, 3, 5]);
    apply(&mut map, MetadataChange::FinishMoves(vec![(P0, 1)])).unwrap();
    let mut reports = reports(&map);
    assert_eq!(moves(0, &map, &reports), [P0]);
    reports.remove(&NodeId(8));
    assert_eq!(moves(0, &map, &reports), []);
}

/// No order of the ring keeps the large rack's nodes apart.
#[test]
fn a_partition_spans_racks_of_unequal_size() {
    let racks = (1..).zip(["a", "a", "a", "a", "b", "c"]);
    let members =
        racks.map(|(n, rack)| ClusterMember::new(DiskId(n), format!("{n}:1"), rack)).collect();
    let map = ClusterMap::bootstrap(ClusterId(1), ClusterSettings::default(), members);
    for placement in &map.placements {
        assert!(nodes(&[5, 6]).iter().all(|it| placement.replicas.contains(it)), "{placement:?}");
    }
}

#[test]
fn a_quick_restart_leaves_the_map_alone() {
    let map = cluster(3);
    let mut reports = reports(&map);
    reports.remove(&NodeId(3));
    assert_eq!(plan(0, &map, &reports), []);
}

#[test]
fn voters_that_an_operator_chose_are_left_alone() {
    let mut map = cluster(6);
    apply(&mut map, MetadataChange::ChooseVoters(nodes(&[1, 2, 3]))).unwrap();
    let arrived = MetadataChange::FinishMoves(vec![(GroupId::Control, map.control.moves)]);
    apply(&mut map, arrived).unwrap();
    assert_eq!(moves(0, &map, &reports(&map)), []);
    apply(&mut map, MetadataChange::ChooseVoters(Vec::new())).unwrap();
    assert_eq!(moves(0, &map, &reports(&map)), [GroupId::Control]);
}

#[test]
fn the_voters_are_three_or_five_distinct_nodes_that_answer() {
    let mut map = cluster(6);
    silence(&mut map, 6);
    for voters in [&[1, 2][..], &[1, 2, 2], &[1, 2, 6]] {
        assert!(
            apply(&mut map, MetadataChange::ChooseVoters(nodes(voters))).is_err(),
            "{voters:?}"
        );
    }
}

#[test]
fn no_replica_is_moved_to_a_silent_node() {
    let mut map = cluster(5);
    silence(&mut map, 4);
    start_move(&mut map, &[2, 3, 4]);
    assert_eq!(map.placements[0].replicas, nodes(&[1, 2, 3]));
}

#[test]
fn a_change_of_leader_is_not_counted_as_a_move() {
    let mut map = cluster(5);
    start_move(&mut map, &[3, 2, 1]);
    assert_eq!((map.placements[0].moves, &map.placements[0].replicas), (0, &nodes(&[3, 2, 1])));
}

#[test]
fn a_node_that_holds_a_replica_is_not_retired() {
    let mut map = cluster(6);
    set(&mut map, 1, NodeState::Removing).unwrap();
    assert!(set(&mut map, 1, NodeState::Retired).is_err());
    let is_retirement = |it: &MetadataChange| matches!(it, MetadataChange::SetNodeState { .. });
    assert!(!plan(0, &map, &reports(&map)).iter().any(is_retirement));
}

#[test]
fn a_join_that_is_sent_again_admits_nobody() {
    let mut map = cluster(3);
    let join = MetadataChange::Join { disk: DiskId(9), address: "9:1".into(), rack: "".into() };
    (0..2).for_each(|_| apply(&mut map, join.clone()).unwrap());
    assert_eq!(map.members.len(), 4);
}

#[test]
fn a_name_is_taken_once_and_its_number_never_again() {
    let mut map = cluster(3);
    let create = MetadataChange::CreateTable { name: "t".into() };
    apply(&mut map, create.clone()).unwrap();
    assert_eq!(apply(&mut map, create), Err(Invalid::AlreadyExists("t".into()).into()));
    apply(&mut map, MetadataChange::DropTable { name: "t".into() }).unwrap();
    apply(&mut map, MetadataChange::CreateTable { name: "u".into() }).unwrap();
    assert_eq!(map.catalog.tables["u"].0, 2);
}

#[test]
fn only_a_newer_map_is_restored() {
    let (old, mut new) = (cluster(3), cluster(3));
    apply(&mut new, MetadataChange::CreateTable { name: "t".into() }).unwrap();
    for (mut map, other) in [(old.clone(), new.clone()), (new.clone(), old)] {
        apply(&mut map, MetadataChange::Restore(other.into())).unwrap();
        assert_eq!(map, new);
    }
}

#[test]
fn maps_reach_the_nodes_beside_one_on_the_ring() {
    let mut map = cluster(9);
    map.placements.truncate(1);
    assert!(map.neighbours(NodeId(8)).is_superset(&nodes(&[1, 7, 9]).into_iter().collect()));
}

#[test]
fn a_node_that_moves_displaces_another_and_leaves_the_first_map_as_it_was() {
    let founders = (1..=3).map(|it| ClusterMember::new(DiskId(it), format!("host{it}"), ""));
    let first = ClusterMap::bootstrap(ClusterId(1), ClusterSettings::default(), founders.collect());
    let mut map = first.clone();
    let set =
        |node, to: &str| MetadataChange::SetAddress { node: NodeId(node), address: to.into() };
    apply(&mut map, set(1, "host2")).unwrap();
    assert_eq!([map.node_at("host2"), map.node_at("")], [Some(NodeId(1)), None]);
    apply(&mut map, set(2, "host1")).unwrap();
    assert_eq!(map.node_at("host1"), Some(NodeId(2)));
    assert!(apply(&mut map, set(3, "")).is_err());
    apply(&mut map, MetadataChange::SetRack { node: NodeId(1), rack: "z".into() }).unwrap();
    assert_eq!(map.first(), first);
}

#[test]
fn the_settings_of_all_topics_together_are_bounded() {
    let mut map = cluster(3);
    let configs: TopicConfigs = (0..200).map(|n| (format!("{n:02x}").into(), "1".into())).collect();
    let create = |n: usize, configs: &TopicConfigs| MetadataChange::CreateTopic {
        name: format!("s{n}").into(),
        partitions: Some(1),
        retention: Default::default(),
        configs: configs.clone(),
    };
    let refused = (0..2000).find(|&n| apply(&mut map, create(n, &configs)).is_err()).unwrap();
    assert!(refused > 1000 && map.catalog.streams.len() == refused);
    apply(&mut map, create(refused, &TopicConfigs::new())).unwrap();
    apply(&mut map, MetadataChange::DropStream { name: "s0".into() }).unwrap();
    apply(&mut map, create(refused + 1, &configs)).unwrap();
}

#[test]
fn a_partition_that_lost_every_replica_is_not_given_to_a_dead_member() {
    for dead in 4..=7 {
        let mut map = cluster(7);
        silence(&mut map, dead);
        apply(&mut map, MetadataChange::DeclareLost(nodes(&[1, 2, 3]))).unwrap();
        assert_ne!(map.placements[0].replicas, nodes(&[dead]));
    }
}

/// The control group has kept its majority, and has yet to record that one more member is silent.
#[test]
fn a_recovery_gives_no_partition_to_a_member_that_has_only_just_died() {
    let (mut map, lost) = (cluster(7), nodes(&[7]));
    map.placements[0].replicas = lost.clone();
    let mut fenced = map.clone();
    apply(&mut fenced, MetadataChange::DeclareLost(lost.clone())).unwrap();
    let spare = fenced.placements[0].replicas[0];
    let answering = (1..7).map(NodeId).filter(|&node| node != spare);
    let report = |node| {
        let held = map.groups().filter(|(_, placement)| placement.is_held_by(node));
        let serving = held.map(|(group, placement)| {
            let report = SurvivorReport {
                term: Term(1),
                leader: None,
                voters: placement.replicas.clone(),
                is_serving: true,
                is_restoring: false,
                is_on_probation: false,
                is_waiting: false,
                recovery: Default::default(),
            };
            (group, report)
        });
        (node, serving.collect())
    };
    let (reports, lost) = (answering.map(report).collect(), lost.into_iter().collect());
    let plan = RecoveryPlan::new(&map, &reports, &lost);
    assert_eq!(plan, Err(RecoveryBlocked::SilentSpare { node: spare, group: P0 }));

    silence(&mut map, spare.0);
    assert!(RecoveryPlan::new(&map, &reports, &lost).is_ok());
}

#[test]
fn a_voter_is_removed_although_the_only_spare_is_dead() {
    let mut map = cluster(6);
    set(&mut map, 5, NodeState::Removing).unwrap();
    silence(&mut map, 6);
    let mut reports = reports(&map);
    reports.remove(&NodeId(6));
    assert!(moves(0, &map, &reports).contains(&GroupId::Control));
}

/// The survivor lacks old events of 40 Raft groups, so no replica of those can ever be complete.
#[test]
fn partitions_that_can_never_be_complete_do_not_keep_others_at_one_replica() {
    let mut map = cluster(3);
    map.placements = vec![map.placements[0].clone(); 64];
    for placement in &mut map.placements[40..] {
        placement.replicas.truncate(1);
    }
    let mut reports = reports(&map);
    for (node, partition) in (1..=3).flat_map(|node| (0..40).map(move |it| (node, it))) {
        report(&mut reports, node, RaftGroupId(partition).into()).is_complete = false;
    }
    assert_eq!(moves(0, &map, &reports).len(), 24);
}

/// The first of the two is lost, and the second goes on from the same map ten seconds later.
#[test]
fn two_epochs_that_follow_one_map_give_out_different_table_numbers() {
    assert_ne!(first_table_of_epoch(1_800_000_000, 0), first_table_of_epoch(1_800_000_010, 0));
}

/// Both skip as many numbers, but a Raft group has logged the reservation of the first.
#[test]
fn two_epochs_that_are_18_hours_apart_give_out_different_table_numbers() {
    let lost = first_table_of_epoch(1_800_000_000, 0);
    let kept = first_table_of_epoch(1_800_000_000 + 65_536, lost.0 - 1);
    assert!(kept.0 >= lost.0 + 10_000, "the lost epoch may have made 10,000 tables");
}

/// An ID beyond the last would be taken for that of a table with a change stream, or of Kore's own.
#[test]
fn a_skip_never_passes_the_last_table_number() {
    let mut map = cluster(3);
    map.last_name_id = (1 << 29) - 5;
    map.skip_to_version(1_800_000_000 << 20);
    assert!(map.last_name_id < 1 << 29 && map.dropping.is_empty());
}

/// `highest` is the highest number that the Raft groups know.
fn first_table_of_epoch(epoch: u64, highest: u32) -> TableId {
    let mut map = cluster(3);
    map.skip_to_version(epoch << 20);
    let create = MetadataChange::CreateTable { name: "orders".into() };
    for _round in 0..2 {
        assert!(matches!(apply(&mut map, create.clone()), Err(NotAttempted::Busy { .. })));
        let change = map.change_after_drop(map.pending_drops().next().unwrap(), highest);
        apply(&mut map, change).unwrap();
    }
    apply(&mut map, create).unwrap();
    map.catalog.tables["orders"]
}

#[test]
fn an_upgrade_assumes_nothing_of_where_an_earlier_release_put_keys() {
    let mut map = cluster(3);
    map.cluster_version = kore_control::ClusterVersion(6);
    map.target_cluster_version = map.cluster_version;
    let hashed = |map: &mut ClusterMap, name: &str| {
        let retention = Default::default();
        apply(map, MetadataChange::CreateStream { name: name.into(), partitions: None, retention })
            .unwrap();
        let id = map.catalog.streams[name].id;
        kore_model::KeyClaim::native().store_in(map.catalog.topic_configs.get_mut(&id).unwrap());
        id
    };
    let old = hashed(&mut map, "old");
    apply(&mut map, MetadataChange::Upgrade(kore_control::ClusterVersion::latest())).unwrap();
    let new = hashed(&mut map, "new");
    assert_eq!([old, new].map(|it| map.catalog.knows_places_of(it, b"key")), [false, true]);
}

#[test]
fn a_replacement_inherits_only_a_drain_that_has_replicas_left() {
    for (has_ended, expected) in [(false, NodeState::Draining), (true, NodeState::Active)] {
        let (mut map, node) = (cluster(4), NodeId(2));
        apply(&mut map, MetadataChange::SetNodeState { node, state: NodeState::Draining }).unwrap();
        for placement in map.placements.iter_mut().chain([&mut map.control]).filter(|_| has_ended) {
            placement.replicas = [1, 3, 4].map(NodeId).into();
        }
        let (address, members) = (map.members[&node].address.clone(), map.ring.clone());
        let replace =
            MetadataChange::Replace { disk: DiskId(9), address, rack: "".into(), members };
        apply(&mut map, replace).unwrap();
        assert_eq!(map.members[&NodeId(5)].state, expected);
    }
}

#[test]
fn a_removal_goes_on_when_the_nodes_disk_is_replaced() {
    let mut map = cluster(4);
    let (node, state) = (NodeId(2), NodeState::Removing);
    apply(&mut map, MetadataChange::SetNodeState { node, state }).unwrap();
    let (address, members) = (map.members[&node].address.clone(), map.ring.clone());
    let replace = MetadataChange::Replace { disk: DiskId(9), address, rack: "".into(), members };
    apply(&mut map, replace).unwrap();
    assert_eq!(map.members[&NodeId(5)].state, state);
}
