//! The planner on a fleet whose replicas do as the map says, a second later.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kore_control::{
    ClusterId, ClusterMap, ClusterMember, ClusterSettings, DiskId, Footprint, GroupId,
    MetadataChange, MetadataProposal, NodeCapacity, NodeState, Placement, PlacementChange, Planner,
    ReplicaReport, ReplicaReports,
};
use kore_model::{Instant, Invalid, NodeId, NotAttempted, PartitionId, RaftGroupId, Timestamp};

const HOT: GroupId = GroupId::Data(RaftGroupId(0));

struct Fleet {
    map: ClusterMap,
    planner: Planner,
    seconds: u64,
    down: BTreeSet<NodeId>,
    /// The nodes whose replicas are not yet complete.
    slow: BTreeSet<NodeId>,
    demoted: Option<NodeId>,
    /// Requests a second, given the time.
    rate: fn(GroupId, u64) -> u64,
    served: BTreeMap<(GroupId, NodeId), u64>,
    copied: usize,
}

impl Fleet {
    fn new(nodes: u32, racks: u32) -> Self {
        Self::with_partitions(nodes, racks, ClusterSettings::default().partitions)
    }

    fn with_partitions(nodes: u32, racks: u32, partitions: u32) -> Self {
        Self::with_layout(nodes, racks, partitions, None)
    }

    /// It has as many Raft groups as a new cluster gets.
    fn with_usual_groups(nodes: u32, racks: u32) -> Self {
        Self::with_layout(nodes, racks, 512, Some(ClusterSettings::usual_raft_groups(512, nodes)))
    }

    fn with_layout(nodes: u32, racks: u32, partitions: u32, raft_groups: Option<u32>) -> Self {
        let member = |n: u32| {
            ClusterMember::new(DiskId(n.into()), format!("{n}:1"), (n * racks / nodes).to_string())
        };
        let settings = ClusterSettings {
            nodes,
            partitions,
            raft_groups,
            replace_after: Duration::from_secs(60),
            ..ClusterSettings::default()
        };
        let map = ClusterMap::bootstrap(ClusterId(1), settings, (0..nodes).map(member).collect());
        Self {
            map,
            planner: Planner::default(),
            seconds: 0,
            down: BTreeSet::new(),
            slow: BTreeSet::new(),
            demoted: None,
            rate: |_, _| 0,
            served: BTreeMap::new(),
            copied: 0,
        }
    }

    fn apply(&mut self, change: MetadataChange) -> Result<(), NotAttempted> {
        if let MetadataChange::StartMoves(moves) = &change {
            let is_new = |it: &PlacementChange, node| {
                !self.map.placement(it.group).unwrap().is_held_by(node)
            };
            let copies =
                |it: &PlacementChange| it.to.iter().filter(|&&node| is_new(it, node)).count();
            self.copied += moves.iter().map(copies).sum::<usize>();
        }
        self.map.apply(MetadataProposal::new(self.map.version, change))
    }

    fn join(&mut self, rack: &str) {
        let n = self.map.members.len() as u64;
        self.apply(MetadataChange::Join {
            disk: DiskId(n),
            address: format!("{n}:1"),
            rack: rack.into(),
        })
        .unwrap();
    }

    fn set_rack(&mut self, node: u32, rack: impl ToString) {
        self.apply(MetadataChange::SetRack { node: NodeId(node), rack: rack.to_string() }).unwrap();
    }

    fn set(&mut self, node: u32, state: NodeState) -> Result<(), NotAttempted> {
        self.apply(MetadataChange::SetNodeState { node: NodeId(node), state })
    }

    /// Returns how many changes were made.
    fn run(&mut self, seconds: u64) -> u64 {
        let before = self.map.version;
        for _ in 0..seconds {
            self.seconds += 1;
            let (now, wall) = (Instant(self.seconds * 1_000_000), Timestamp(self.seconds * 1000));
            let reports = self.reports();
            for change in self.planner.plan(now, wall, &self.map, &reports) {
                self.apply(change).unwrap();
            }
        }
        self.map.version - before
    }

    fn reports(&mut self) -> ReplicaReports {
        let up = self.map.nodes().map(|(node, _)| node).filter(|node| !self.down.contains(node));
        let mut reports: ReplicaReports = up.map(|node| (node, BTreeMap::new())).collect();
        for (group, placement) in self.map.groups() {
            let mut live: Vec<_> =
                placement.holders().filter(|it| !self.down.contains(it)).collect();
            live.sort_by_key(|&node| self.demoted == Some(node));
            for &node in &live {
                let leads = node == live[0] && 2 * live.len() > placement.replicas.len();
                let requests = self.served.entry((group, node)).or_default();
                *requests += u64::from(leads) * (self.rate)(group, self.seconds);
                let report = ReplicaReport {
                    is_demoted: self.demoted == Some(node),
                    leads,
                    moves: placement.moves,
                    voters: placement.replicas.clone(),
                    incoming_voters: Vec::new(),
                    promotable_learners: Vec::new(),
                    has_learners: false,
                    is_complete: !self.slow.contains(&node),
                    requests: *requests,
                };
                reports.get_mut(&node).unwrap().insert(group, report);
            }
        }
        reports
    }

    fn held(&self, node: u32) -> usize {
        self.map.placements.iter().filter(|it| it.is_held_by(NodeId(node))).count()
    }

    fn led(&self, node: NodeId) -> usize {
        self.map.placements.iter().filter(|it| it.replicas[0] == node).count()
    }

    /// Nothing moves, racks are apart, sets are few, and the nodes that hold anything are even.
    #[track_caller]
    fn assert_settled(&mut self, racks: usize) {
        assert_eq!(self.run(30), 0);
        let mut sets = BTreeSet::new();
        for placement in &self.map.placements {
            let spread = placement.replicas.iter().map(|node| &self.map.members[node].rack);
            assert_eq!(spread.collect::<BTreeSet<_>>().len(), racks, "{placement:?}");
            assert_eq!((placement.replicas.len(), placement.leaving.len()), (3, 0));
            sets.insert(BTreeSet::from_iter(&placement.replicas));
        }
        let available = self.map.nodes().filter(|(_, member)| member.is_available());
        let held: Vec<_> = available.map(|(node, _)| self.held(node.0)).collect();
        let mean = 3 * self.map.placements.len() / held.len();
        assert!(sets.len() <= held.len());
        assert!(held.iter().all(|&it| 4 * it.abs_diff(mean) <= mean), "{held:?}");
    }
}

#[test]
fn a_new_cluster_is_placed_across_racks_and_left_alone() {
    Fleet::new(40, 1).assert_settled(1);
    Fleet::new(40, 4).assert_settled(3);
    Fleet::new(6, 2).assert_settled(2);
    let fleet = Fleet::new(40, 5);
    let racks = fleet.map.control.replicas.iter().map(|node| &fleet.map.members[node].rack);
    assert_eq!(racks.collect::<BTreeSet<_>>().len(), 5);
}

#[test]
fn replicas_move_apart_once_the_last_node_has_been_given_a_rack() {
    for (nodes, racks) in [(6, 3), (39, 3), (40, 4)] {
        let mut fleet = Fleet::new(nodes, 1);
        fleet.map.members.values_mut().for_each(|member| member.rack.clear());
        let placed = fleet.map.placements.clone();
        for node in 1..=nodes {
            fleet.run(3);
            assert_eq!(fleet.map.placements, placed, "before node {node} has a rack");
            fleet.set_rack(node, (node - 1) * racks / nodes);
        }
        fleet.run(200);
        fleet.assert_settled(3);
    }
}

#[test]
fn a_node_that_changes_its_rack_shares_no_group_with_its_new_rack() {
    let mut fleet = Fleet::new(40, 4);
    fleet.set_rack(1, 3);
    fleet.run(200);
    fleet.assert_settled(3);
    assert!(fleet.copied < 3 * fleet.map.placements.len() / 4, "{} copies", fleet.copied);
}

#[test]
fn racks_are_even_though_the_last_node_without_one_is_drained() {
    let mut fleet = Fleet::new(13, 1);
    fleet.map.members.values_mut().for_each(|member| member.rack.clear());
    (1..=12).for_each(|node| fleet.set_rack(node, (node - 1) / 4));
    fleet.set(13, NodeState::Draining).unwrap();
    fleet.run(400);
    fleet.assert_settled(3);
}

#[test]
fn a_newcomer_that_is_given_its_rack_late_moves_no_more_than_any_other() {
    let copied = |rack_at_join| {
        let mut fleet = Fleet::new(30, 3);
        (0..9).for_each(|nth| fleet.join(&(nth / 3).to_string()));
        fleet.run(200);
        fleet.copied = 0;
        fleet.join(rack_at_join);
        fleet.set_rack(40, 0);
        fleet.run(200);
        fleet.copied
    };
    assert_eq!(copied(""), copied("0"));
}

#[test]
fn one_node_grows_to_three_replicas_and_five_voters() {
    let mut fleet = Fleet::new(1, 1);
    (0..5).for_each(|_| fleet.join("0"));
    fleet.run(200);
    fleet.assert_settled(1);
    assert_eq!(fleet.map.control.replicas.len(), 5);
}

#[test]
fn a_join_moves_little_more_than_the_newcomer_needs() {
    for (racks, apart) in [(1, 1), (4, 3)] {
        let mut fleet = Fleet::new(40, racks);
        fleet.join("0");
        fleet.run(100);
        fleet.assert_settled(apart);
        println!(
            "a join in {racks} racks: {} copies, of which it has {}",
            fleet.copied,
            fleet.held(41)
        );
        assert!(fleet.copied <= 3 * fleet.held(41));
    }
}

/// Each node has 24 replicas of ten bytes, and room for two more.
#[test]
fn a_repair_gives_no_node_more_than_it_has_room_for() {
    let tight = [Footprint { memory: 400, disk: 9000 }, Footprint { memory: 9000, disk: 400 }];
    for limit in tight {
        let mut fleet = Fleet::with_partitions(4, 1, 32);
        let run = |fleet: &mut Fleet| {
            for _ in 0..200 {
                let size = Footprint { memory: 10, disk: 10 };
                let capacity = |(&node, replicas): (&NodeId, &BTreeMap<GroupId, _>)| {
                    let groups = replicas.keys().filter(|it| it.data_group().is_some());
                    let replicas: BTreeMap<_, _> = groups.map(|&it| (it, size)).collect();
                    let bytes = 60 + 10 * replicas.len() as u64;
                    let used = Footprint { memory: bytes, disk: bytes };
                    (node, NodeCapacity { limit, used, replicas })
                };
                let capacities = fleet.reports().iter().map(capacity).collect();
                fleet.planner.set_capacities(capacities);
                fleet.run(1);
                assert!((1..=5).all(|node| fleet.held(node) <= 26), "a node is past 80%");
            }
        };
        fleet.down.insert(NodeId(4));
        run(&mut fleet);
        assert_eq!(fleet.held(4), 18, "what fits is repaired");

        fleet.join("0");
        run(&mut fleet);
        assert_eq!(fleet.held(4), 0);
    }
}

#[test]
fn a_dead_node_is_replaced_in_time_and_stays_a_member() {
    for (racks, apart) in [(1, 1), (4, 3), (3, 3)] {
        let mut fleet = Fleet::new(40, racks);
        let held = fleet.held(7);
        fleet.down.insert(NodeId(7));
        fleet.run(59);
        assert_eq!(fleet.copied, 0);
        fleet.run(100);
        fleet.assert_settled(apart);
        println!("a death in {racks} racks: {} copies, for the {held} that it had", fleet.copied);
        assert_eq!((fleet.held(7), fleet.map.is_retired(NodeId(7))), (0, false));

        fleet.down.clear();
        fleet.run(100);
        fleet.assert_settled(apart);
    }
}

#[test]
fn nobody_is_replaced_with_nowhere_to_go_or_when_many_are_silent() {
    for (nodes, down) in [(3, vec![1]), (12, vec![1, 4, 7, 10])] {
        let mut fleet = Fleet::new(nodes, 1);
        fleet.down.extend(down.into_iter().map(NodeId));
        fleet.run(200);
        assert_eq!(fleet.copied, 0);
    }
}

#[test]
fn no_copy_is_dropped_until_the_newcomer_has_everything() {
    let mut fleet = Fleet::new(3, 1);
    fleet.join("0");
    fleet.slow.insert(NodeId(4));
    fleet.set(1, NodeState::Removing).unwrap();
    fleet.run(50);
    assert_eq!((fleet.held(1), fleet.held(4)), (512, 32));
    fleet.slow.clear();
    fleet.run(100);
    fleet.assert_settled(1);
    assert!(fleet.map.is_retired(NodeId(1)));
}

#[test]
fn a_plan_from_an_older_placement_is_ignored() {
    let mut fleet = Fleet::new(5, 1);
    let to = |nodes: [u32; 3], after| {
        MetadataChange::StartMoves(vec![PlacementChange {
            group: HOT,
            after,
            to: nodes.map(NodeId).into(),
        }])
    };
    let finish = MetadataChange::FinishMoves(vec![(HOT, 1)]);
    for change in [to([2, 3, 4], 0), to([1, 2, 5], 0), to([3, 4, 5], 1), finish] {
        fleet.apply(change).unwrap();
    }
    assert_eq!(fleet.map.placements[0].holders().collect::<Vec<_>>(), [3, 4, 5, 2, 1].map(NodeId));
}

#[test]
fn a_node_that_cannot_be_spared_is_not_drained() {
    let too_few = Invalid::TooFewNodes { left: 2, needed: 3 };
    assert_eq!(Fleet::new(3, 1).set(1, NodeState::Draining), Err(too_few.into()));
    let mut fleet = Fleet::new(9, 1);
    fleet.down.insert(NodeId(2));
    fleet.run(5);
    let costly = Invalid::CostsMajority { partition: Some(PartitionId(0)) };
    assert_eq!(fleet.set(1, NodeState::Removing), Err(costly.into()));
    assert_eq!(fleet.set(2, NodeState::Removing), Ok(()));
}

#[test]
fn a_hot_partition_gets_its_node_to_itself_and_noise_moves_nothing() {
    let mut fleet = Fleet::new(40, 4);
    fleet.rate = |group, second| {
        let usual = if group == HOT { 75_000 } else { 340 };
        let noise = (second * 31 + group.data_group().map_or(0, |it| u64::from(it.0) * 17)) % 61;
        usual * (70 + noise) / 100
    };
    let leader = fleet.map.placements[0].replicas[0];
    println!("{} changes", fleet.run(120));
    assert_eq!((fleet.map.placements[0].replicas[0], fleet.led(leader)), (leader, 1));
    assert_eq!((fleet.run(600), fleet.copied), (0, 0));
}

#[test]
fn a_demoted_node_is_given_no_leaders_and_gets_them_back_a_few_at_a_time() {
    let mut fleet = Fleet::new(10, 1);
    fleet.rate = |group, _| if group == HOT { 60_000 } else { 300 };
    fleet.run(30);
    let slow = fleet.map.placements[0].replicas[0];
    fleet.demoted = Some(slow);
    fleet.run(15);
    let successor = fleet.map.placements[0].replicas[0];
    assert_eq!((fleet.led(slow), fleet.led(successor)), (0, 1));
    assert_eq!(fleet.run(60), 0);

    fleet.demoted = None;
    for _ in 0..60 {
        let before = fleet.led(slow);
        fleet.run(1);
        assert!(fleet.led(slow) <= before + 16);
    }
    // Like the third replica, it follows the hot Raft group, and so leads less than the rest.
    let replicas = &fleet.map.placements[0].replicas;
    let third = *replicas.iter().find(|&&it| it != slow && it != successor).unwrap();
    let led = [slow, third].map(|node| fleet.led(node));
    assert!(led[0] >= 20 && led[0].abs_diff(led[1]) <= 10, "{led:?}");
    assert_eq!((fleet.map.placements[0].replicas[0], fleet.copied), (successor, 0));
}

#[test]
fn a_demoted_node_that_follows_no_hot_partition_gets_its_whole_share_back() {
    let mut fleet = Fleet::new(10, 1);
    fleet.rate = |_, _| 300;
    fleet.run(30);
    let slow = fleet.map.placements[0].replicas[0];
    fleet.demoted = Some(slow);
    fleet.run(15);
    assert_eq!(fleet.led(slow), 0);

    fleet.demoted = None;
    for _ in 0..60 {
        let before = fleet.led(slow);
        fleet.run(1);
        assert!(fleet.led(slow) <= before + 16);
    }
    assert!(fleet.led(slow) >= 40, "{}", fleet.led(slow));
    assert_eq!(fleet.copied, 0);
}

#[test]
fn room_is_soon_made_for_a_hot_partition_on_its_replicas_and_again_after_a_failover() {
    let mut fleet = Fleet::new(40, 1);
    fleet.rate = |group, _| if group == HOT { 75_000 } else { 4_000 };
    let replicas = fleet.map.placements[0].replicas.clone();
    fleet.run(6);
    assert!(fleet.led(replicas[0]) <= 6, "{}", fleet.led(replicas[0]));
    fleet.run(30);
    let led: Vec<_> = replicas.iter().map(|&node| fleet.led(node)).collect();
    assert!(led[0] <= 2 && led[1] < 13 && led[2] < 13, "{led:?}");

    fleet.down.insert(replicas[0]);
    fleet.run(10);
    let successor = fleet.map.placements[0].replicas[0];
    assert!(successor != replicas[0] && fleet.led(successor) <= 5, "{}", fleet.led(successor));
    fleet.down.clear();
    fleet.run(60);
    assert_eq!((fleet.map.placements[0].replicas[0], fleet.run(60)), (successor, 0));
}

/// Twenty racks, of which the first is nodes 1 to 50.
fn thousand() -> Fleet {
    Fleet::with_partitions(1000, 20, 4096)
}

fn moving(fleet: &Fleet) -> Vec<&Placement> {
    fleet.map.placements.iter().filter(|it| !it.leaving.is_empty()).collect()
}

#[test]
fn a_thousand_nodes_start_even_and_have_few_neighbours() {
    for partitions in [4096, 100] {
        let mut fleet = Fleet::with_partitions(1000, 20, partitions);
        assert_eq!(fleet.run(6), 0);
        let mut heard = BTreeMap::<NodeId, usize>::new();
        for (node, _) in fleet.map.nodes() {
            fleet
                .map
                .neighbours(node)
                .into_iter()
                .for_each(|it| *heard.entry(it).or_default() += 1);
        }
        assert!(heard.values().all(|&senders| senders <= 8), "{heard:?}");
    }
}

#[test]
fn a_map_is_relayed_to_a_thousand_nodes_in_four_hops_round_the_silent_ones() {
    let mut fleet = thousand();
    fleet.down.extend((2..=50).map(NodeId));
    fleet.run(5);
    let (leader, map) = (NodeId(700), &fleet.map);
    let mut reached = BTreeSet::from([leader]);
    for _ in 0..4 {
        let next = reached.iter().flat_map(|&node| map.relay_targets(node, node == leader));
        reached.extend(next.collect::<Vec<_>>());
    }
    assert!(reached.len() == 951 && reached.is_disjoint(&fleet.down));
}

#[test]
fn repair_is_paced_and_takes_the_partitions_with_fewest_copies_first() {
    let mut fleet = thousand();
    fleet.map.settings.replace_after = Duration::from_secs(5);
    fleet.down.extend((951..=1000).map(NodeId));
    fleet.run(5);
    // The Raft groups of these nodes have all three copies, and must wait.
    (451..=500).for_each(|node| fleet.set(node, NodeState::Draining).unwrap());
    fleet.run(1);
    assert_eq!(moving(&fleet).len(), 256);
    let has_lost_a_copy = |it: &&Placement| it.leaving.iter().any(|node| fleet.down.contains(node));
    assert!(moving(&fleet).iter().all(has_lost_a_copy));
    for _ in 0..12 {
        fleet.run(1);
        assert!(moving(&fleet).len() <= 256);
    }
    assert!((451..=500).chain(951..=1000).all(|node| fleet.held(node) == 0));
}

#[test]
fn the_last_nodes_back_from_a_long_network_partition_are_not_replaced() {
    let mut fleet = Fleet::new(40, 8);
    fleet.down.extend((26..=40).map(NodeId));
    fleet.run(100);
    fleet.down.retain(|node| node.0 > 35);
    fleet.run(55);
    assert_eq!(fleet.copied, 0);
    // If they stay away for the whole wait, they are dead after all.
    fleet.run(30);
    assert!((36..=40).all(|node| fleet.held(node) == 0));
}

#[test]
fn nobody_is_replaced_in_a_network_partition_that_the_map_shows_only_part_of() {
    let mut fleet = Fleet::new(40, 8);
    fleet.down.extend((36..=40).map(NodeId));
    fleet.run(59);
    fleet.down.extend((21..=25).chain(6..=10).map(NodeId));
    fleet.run(30);
    assert_eq!(fleet.copied, 0);
}

#[test]
fn the_map_bounds_the_moves_of_a_planner_that_has_not_seen_the_last_ones() {
    let mut fleet = Fleet::new(4, 1);
    for partitions in [0..200, 200..400] {
        let to_spare = |partition: u32| {
            let from = &fleet.map.placements[partition as usize].replicas;
            let spare = (1..=4).map(NodeId).find(|node| !from.contains(node)).unwrap();
            let to = vec![from[0], from[1], spare];
            PlacementChange { group: RaftGroupId(partition).into(), after: 0, to }
        };
        let moves = partitions.map(to_spare).collect();
        fleet.apply(MetadataChange::StartMoves(moves)).unwrap();
    }
    assert_eq!(moving(&fleet).len(), 256);
}

/// The fewest and the most groups that any available node leads.
fn range_of_leaders(fleet: &Fleet) -> (usize, usize) {
    let available = fleet.map.nodes().filter(|(_, member)| member.is_available());
    let led: BTreeSet<_> = available.map(|(node, _)| fleet.led(node)).collect();
    (*led.first().unwrap(), *led.last().unwrap())
}

#[test]
fn three_nodes_grow_to_forty_that_all_lead_whether_they_join_together_or_in_turn() {
    for (racks, seconds_apart) in [(1, 0), (1, 5), (3, 0), (3, 5)] {
        let mut fleet = Fleet::with_usual_groups(3, racks);
        for node in 3..40 {
            fleet.join(&(node % racks).to_string());
            fleet.run(seconds_apart);
        }
        fleet.run(30);
        assert_eq!((fleet.run(60), range_of_leaders(&fleet)), (0, (1, 2)));
        assert!((1..=40).all(|node| (2..=5).contains(&fleet.held(node))));
    }
}

#[test]
fn the_leaders_that_leave_a_hot_groups_nodes_go_to_one_node_each() {
    let mut fleet = Fleet::with_usual_groups(40, 1);
    fleet.rate = |group, second| {
        let noise = (second * 31 + group.data_group().map_or(0, |it| u64::from(it.0) * 17)) % 21;
        (if group == HOT { 75_000 } else { 7_000 }) * (90 + noise) / 100
    };
    fleet.run(15);
    let led = fleet.map.placements[0].holders().map(|node| fleet.led(node));
    assert!(led.sum::<usize>() <= 3);
    assert_eq!((range_of_leaders(&fleet).1, fleet.run(600), fleet.copied), (4, 0, 0));
}

#[test]
fn many_newcomers_fetch_few_large_groups_at_once_from_any_node() {
    let mut fleet = Fleet::with_usual_groups(3, 1);
    (3..40).for_each(|_| fleet.join("0"));
    let [size, limit] = [800 << 20, 1 << 40].map(|bytes| Footprint { memory: bytes, disk: bytes });
    for _ in 0..200 {
        let capacity = |(&node, replicas): (&NodeId, &BTreeMap<GroupId, _>)| {
            let replicas = replicas.keys().map(|&it| (it, size)).collect();
            (node, NodeCapacity { limit, used: Footprint::default(), replicas })
        };
        let (capacities, copied) = (fleet.reports().iter().map(capacity).collect(), fleet.copied);
        fleet.planner.set_capacities(capacities);
        let senders = fleet.map.holders().len();
        fleet.run(1);
        assert!(fleet.copied - copied <= 2 * senders);
        assert!(moving(&fleet).iter().filter(|it| it.is_held_by(NodeId(1))).count() <= 3);
    }
    assert_eq!((fleet.run(60), range_of_leaders(&fleet)), (0, (1, 2)));
}
