//! Model clients against one group, with lost messages, crashes and failovers in a random order.
//!
//! A failover reloads the group from its last saved row, so a change that is not marked is lost.

use kore_control::{
    ClusterId, ClusterMap, ClusterMember, ClusterSettings, DiskId, MetadataChange,
    MetadataProposal, StreamChange,
};
use kore_model::group::{GroupRequest, GroupResponse, GroupResult, SessionTiming, StreamPattern};
use kore_model::{CommittedOffset, Retention};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::GroupCaller;
use crate::context::Changes;
use crate::group::{Group, Members};
use crate::streams::StreamPartitionId;

const STREAMS: [&str; 3] = ["orders", "orders-dead", "refunds"];
const SESSION: Duration = Duration::from_secs(3);

/// A group, its saved row and its cluster's map.
struct Coordinator {
    group: Group,
    row: Vec<u8>,
    map: ClusterMap,
    rng: ChaCha8Rng,
}

/// A consumer, which acts on its assignment some time after it is told.
#[derive(Clone, Default)]
struct Client {
    id: Name,
    instance: Option<Name>,
    streams: BTreeSet<Name>,
    regex: Name,
    assignor: Option<Assignor>,
    epoch: MemberEpoch,
    told: PartitionSet,
    using: PartitionSet,
    /// Whether its next heartbeat has every field.
    sends_all: bool,
    /// Whether it has acted on an assignment, and has yet to say so.
    owes_report: bool,
}

impl Coordinator {
    fn new(seed: u64) -> Self {
        let founders = vec![ClusterMember::new(DiskId(1), "host:1", "")];
        let settings = ClusterSettings { partitions: 16, replicas: 1, ..Default::default() };
        let (map, group) =
            (ClusterMap::bootstrap(ClusterId(1), settings, founders), Group::default());
        let mut this =
            Self { row: group.encode(), group, map, rng: ChaCha8Rng::seed_from_u64(seed) };
        STREAMS.into_iter().for_each(|name| this.create(name, 4));
        this
    }

    fn alter(&mut self, change: MetadataChange) {
        _ = self.map.apply(MetadataProposal::new(self.rng.random(), change));
    }

    fn create(&mut self, name: &str, partitions: u32) {
        let (name, partitions, retention) = (name.into(), Some(partitions), Retention::default());
        self.alter(MetadataChange::CreateStream { name, partitions, retention });
    }

    fn change_a_stream(&mut self) {
        let name = Name::from(STREAMS[self.rng.random_range(0..STREAMS.len())]);
        let partitions = self.rng.random_range(1..9);
        if !self.map.catalog.streams.contains_key(&name) {
            self.map.dropping.clear();
            self.create(&name, partitions);
        } else if self.rng.random() {
            self.alter(MetadataChange::DropStream { name });
        } else {
            let change = StreamChange { partitions: Some(partitions), ..Default::default() };
            self.alter(MetadataChange::AlterStream { name, change });
        }
    }

    fn act<T>(&mut self, act: impl FnOnce(&mut Members, &mut GroupContext) -> T) -> (T, Changes) {
        let Group { metadata, members, .. } = &mut self.group;
        let dropped = metadata.streams.take_dropped(&self.map);
        let (map, rng) = (&self.map, &mut self.rng);
        let mut cx =
            GroupContext { map, rng, metadata, may_grow: true, changes: Changes::default() };
        cx.delete_offsets_of(&dropped);
        let (result, changes) = (act(members, &mut cx), cx.changes);
        if changes.is_changed {
            self.row = self.group.encode();
        }
        (result, changes)
    }

    fn ask(&mut self, mut request: GroupRequest) -> GroupResult {
        let (result, changes) =
            self.act(|it, cx| it.handle_request(GroupCaller(0), request.clone(), cx));
        if let (Err(GroupError::Unmatched(patterns)), GroupRequest::IncrementalHeartbeat(beat)) =
            (&result, &mut request)
        {
            beat.matches = PatternSearch::new(patterns.clone()).finish(&self.map);
            return self.ask(request);
        }
        result.and_then(|()| changes.replies[0].1.clone())
    }

    fn fail_over(&mut self) {
        self.group = Group::decode(&self.row);
    }

    fn wait(&mut self, span: Duration) {
        for _ in 0..span.as_millis() / TICK.as_millis() {
            self.act(Members::tick);
        }
    }

    fn member(&self, id: &Name) -> Option<&Member> {
        let Members::Incremental(incremental) = &self.group.members else { return None };
        incremental.members.get(id)
    }

    fn owner(&self, partition: StreamPartitionId) -> Option<Name> {
        let mut owners = self.group.owners().filter(|it| it.stream_partition == partition);
        let owner = owners.next().map(|it| it.member.clone());
        assert!(owners.next().is_none(), "{partition:?} has two owners");
        owner
    }

    /// Heartbeats and acts for all the clients until the group has had time to settle.
    fn settle(&mut self, clients: &mut [Client]) {
        for _ in 0..6 {
            for client in &mut *clients {
                _ = client.beat(self);
                client.apply();
            }
        }
    }
}

impl Client {
    fn new(id: &str, stream: &str) -> Self {
        Self { id: id.into(), streams: [stream.into()].into(), sends_all: true, ..Self::default() }
    }

    fn heartbeat(&self) -> GroupRequest {
        let all = self.sends_all;
        GroupRequest::IncrementalHeartbeat(Box::new(IncrementalHeartbeat {
            member: self.id.clone(),
            epoch: self.epoch,
            instance: self.instance.clone(),
            timing: SessionTiming { session_timeout: SESSION, heartbeat_interval: TICK },
            rebalance_timeout: all.then_some(2 * SESSION),
            streams: all.then(|| self.streams.clone()),
            pattern: all.then(|| StreamPattern { regex: self.regex.clone(), user: None }),
            assignor: self.assignor.filter(|_| all),
            // A partition that it has been given counts at once, since it may start on it any time.
            owned: (all || self.owes_report).then(|| &self.using | &self.told),
            ..IncrementalHeartbeat::default()
        }))
    }

    fn beat(&mut self, coordinator: &mut Coordinator) -> Result<(), GroupError> {
        let result = coordinator.ask(self.heartbeat());
        (self.sends_all, self.owes_report) = (result.is_err(), false);
        if let Ok(GroupResponse::Reconciled(HeartbeatResult { epoch, assignment, .. })) = &result {
            self.epoch = MemberEpoch::At(*epoch);
            self.owes_report = assignment.is_some() && assignment.as_ref() == Some(&self.using);
            self.told = assignment.clone().unwrap_or(self.told.clone());
        } else {
            self.start_over();
        }
        result.map(drop)
    }

    fn apply(&mut self) {
        self.owes_report |= self.using != self.told;
        self.using = self.told.clone();
    }

    fn start_over(&mut self) {
        (self.told, self.using) = Default::default();
        (self.epoch, self.sends_all) = (MemberEpoch::Join, true);
    }

    fn leave(&mut self, coordinator: &mut Coordinator, how: MemberEpoch) {
        self.epoch = how;
        _ = self.beat(coordinator);
    }

    fn commit(
        &self,
        coordinator: &mut Coordinator,
        partition: StreamPartitionId,
    ) -> Option<Result<(), GroupError>> {
        let MemberEpoch::At(generation) = self.epoch else { return None };
        let mut streams = coordinator.map.catalog.streams.iter();
        let stream = streams.find(|(_, it)| it.id == partition.0)?.0.clone();
        let (member, instance) = (self.id.clone(), self.instance.clone());
        let partition = StreamPartitionRef { stream, partition: partition.1 };
        let identity = Some(MemberIdentity { member, instance, generation });
        let offsets = vec![(partition, CommittedOffset::default())];
        Some(
            coordinator
                .ask(GroupRequest::CommitOffsets { is_native: false, identity, offsets })
                .map(drop),
        )
    }
}

fn random_client(slot: usize, rng: &mut ChaCha8Rng) -> Client {
    let mut client = Client::new(&format!("{:x}", rng.random::<u64>()), STREAMS[0]);
    client.instance = (slot < 2).then(|| format!("instance{slot}").into());
    resubscribe(&mut client, rng);
    client
}

fn resubscribe(client: &mut Client, rng: &mut ChaCha8Rng) {
    client.streams = STREAMS.into_iter().filter(|_| rng.random()).map(Name::from).collect();
    client.regex = if rng.random_bool(0.3) { "orders.*".into() } else { Name::default() };
    client.assignor = Assignor::ALL.into_iter().choose(rng).filter(|_| rng.random());
    client.sends_all = true;
}

fn run(seed: u64) {
    let (rng, mut coordinator) = (&mut ChaCha8Rng::seed_from_u64(seed), Coordinator::new(seed));
    let coordinator = &mut coordinator;
    let mut clients: Vec<_> = (0..5).map(|slot| random_client(slot, rng)).collect();
    // What clients believed at some earlier time. Their commits may arrive late.
    let mut pasts: Vec<Client> = Vec::new();
    for _ in 0..400 {
        let slot = rng.random_range(0..clients.len());
        let client = &mut clients[slot];
        match rng.random_range(0..100) {
            0..35 => {
                let result = client.beat(coordinator);
                assert_ne!(result, Err(GroupError::MemberFenced), "it has only lost messages");
            }
            35..55 => client.apply(),
            55..65 => {
                _ = coordinator.ask(client.heartbeat());
                client.sends_all = true;
            }
            65..73 => coordinator.wait(TICK * rng.random_range(1..10)),
            73..79 => coordinator.fail_over(),
            79..82 => resubscribe(client, rng),
            82..84 => coordinator.change_a_stream(),
            84..86 => *client = random_client(slot, rng),
            86..89 => {
                let how = if rng.random() { MemberEpoch::Leave } else { MemberEpoch::LeaveForNow };
                client.leave(coordinator, how);
                *client = Client { id: random_client(slot, rng).id, ..client.clone() };
            }
            _ => pasts.push(client.clone()),
        }
        check(coordinator, &clients, pasts.iter().choose(rng), rng);
    }
    for _ in 0..3 * SESSION.as_secs() {
        coordinator.wait(Duration::from_secs(1));
        coordinator.settle(&mut clients);
    }
    assert_eq!(coordinator.group.summary().state, GroupState::Stable);
    for (name, stream) in &coordinator.map.catalog.streams {
        let wants = |it: &&Client| {
            it.streams.contains(name) || (!it.regex.is_empty() && name.starts_with("orders"))
        };
        let of_stream = |it: &Client| it.using.iter().filter(|it| it.0 == stream.id).count() as u32;
        let used: u32 = clients.iter().filter(wants).map(of_stream).sum();
        assert_eq!(used, if clients.iter().any(|it| wants(&it)) { stream.partitions } else { 0 });
    }
}

fn check(
    coordinator: &mut Coordinator,
    clients: &[Client],
    past: Option<&Client>,
    rng: &mut ChaCha8Rng,
) {
    for client in clients {
        if coordinator.member(&client.id).is_none() {
            continue;
        }
        for &partition in client.using.union(&client.told) {
            let Some(committed) = client.commit(coordinator, partition) else { continue };
            assert_eq!(coordinator.owner(partition).as_ref(), Some(&client.id));
            assert_eq!(committed, Ok(()), "an owner can always commit");
        }
    }
    // A client may also retry a late commit with its present epoch.
    let Some(mut past) = past.cloned() else { return };
    let present = clients.iter().find(|it| it.id == past.id).filter(|_| rng.random());
    past.epoch = present.map_or(past.epoch, |it| it.epoch);
    for &partition in &past.using {
        if past.commit(coordinator, partition) == Some(Ok(())) {
            assert!(coordinator.owner(partition).is_none_or(|owner| owner == past.id));
        }
    }
}

#[test]
fn a_partition_has_one_user_who_alone_commits_and_every_group_settles() {
    for seed in 0..200 {
        assert!(std::panic::catch_unwind(|| run(seed)).is_ok(), "seed {seed}");
    }
}

fn pair() -> (Coordinator, [Client; 2]) {
    let mut coordinator = Coordinator::new(0);
    let mut clients = ["a", "b"].map(|id| Client::new(id, "orders"));
    clients[0].instance = Some("first".into());
    coordinator.settle(&mut clients);
    (coordinator, clients)
}

#[test]
fn a_static_member_that_restarts_gets_its_partitions_back_and_fences_its_old_process() {
    let (mut coordinator, [mut old, other]) = pair();
    let (mut zombie, mut new) = (old.clone(), Client { id: "c".into(), ..old.clone() });
    new.start_over();
    assert_eq!(new.beat(&mut coordinator), Err(GroupError::InstanceInUse));

    old.leave(&mut coordinator, MemberEpoch::LeaveForNow);
    coordinator.fail_over();
    new.beat(&mut coordinator).unwrap();
    assert_eq!(new.told, zombie.using);
    assert_eq!(coordinator.member(&other.id).unwrap().target, other.using);
    let commit = zombie.commit(&mut coordinator, *zombie.using.first().unwrap());
    assert_eq!(commit, Some(Err(GroupError::InstanceReplaced)));
    assert_eq!(zombie.beat(&mut coordinator), Err(GroupError::InstanceReplaced));
}

#[test]
fn a_member_that_never_releases_is_removed_after_its_rebalance_timeout() {
    let (mut coordinator, [mut stuck, mut other]) = pair();
    other.leave(&mut coordinator, MemberEpoch::Leave);
    coordinator.settle(std::slice::from_mut(&mut stuck));
    for _ in 0..2 * SESSION.as_secs() {
        other.beat(&mut coordinator).unwrap();
        stuck.beat(&mut coordinator).unwrap();
        assert!(other.told.is_empty());
        coordinator.wait(Duration::from_secs(1));
    }
    coordinator.wait(TICK);
    assert_eq!(stuck.beat(&mut coordinator), Err(GroupError::UnknownMember));
    other.beat(&mut coordinator).unwrap();
    assert_eq!(other.told.len(), 4);
}

#[test]
fn a_member_with_an_epoch_from_the_future_or_the_distant_past_is_fenced() {
    let (mut coordinator, [first, _]) = pair();
    for epoch in [0, 99] {
        let mut client = Client { epoch: MemberEpoch::At(Generation(epoch)), ..first.clone() };
        assert_eq!(client.beat(&mut coordinator), Err(GroupError::MemberFenced));
    }
}

#[test]
fn a_coordinator_with_an_older_map_revokes_nothing() {
    let (mut coordinator, mut clients) = pair();
    let older = coordinator.map.clone();
    coordinator.create("new", 2);
    (clients[1].streams, clients[1].sends_all) = (["new".into()].into(), true);
    coordinator.settle(&mut clients);
    coordinator.map = older;
    coordinator.fail_over();
    coordinator.settle(&mut clients);
    assert_eq!(clients.map(|it| it.using.len()), [4, 2]);
}

#[test]
fn a_group_follows_a_restored_map_whose_versions_began_again() {
    for behind in [0, 2] {
        let (mut coordinator, mut clients) = pair();
        let change = StreamChange { partitions: Some(6), ..StreamChange::default() };
        coordinator.alter(MetadataChange::AlterStream { name: "orders".into(), change });
        coordinator.map.version -= 1 + behind;
        coordinator.fail_over();
        (clients[1].streams, clients[1].sends_all) = (["refunds".into()].into(), true);
        coordinator.settle(&mut clients);
        assert_eq!(clients.map(|it| it.using.len()), [6, 4]);
    }
}

#[test]
fn a_pattern_matches_whole_names() {
    for (regex, partitions) in [("orders", Some(4)), ("o.*|refund", Some(8)), ("a)|(b", None)] {
        let mut client = Client { regex: regex.into(), ..Client::new("a", "none") };
        let joined = client.beat(&mut Coordinator::new(0));
        assert_eq!(joined.ok().map(|()| client.told.len()), partitions);
    }
}

#[test]
fn a_stream_that_is_created_while_a_pattern_is_matched_is_assigned_too() {
    let (mut coordinator, client) = (Coordinator::new(0), Client::new("a", "none"));
    let mut client = Client { regex: "new".into(), ..client };
    let GroupRequest::IncrementalHeartbeat(mut beat) = client.heartbeat() else { unreachable!() };
    beat.matches =
        PatternSearch::new(Vec::from_iter(beat.pattern.clone())).finish(&coordinator.map);
    coordinator.create("new", 2);
    coordinator.ask(GroupRequest::IncrementalHeartbeat(beat)).unwrap();
    coordinator.settle(std::slice::from_mut(&mut client));
    assert_eq!(client.using.len(), 2);
}

#[test]
fn a_late_heartbeat_releases_no_partition_that_its_member_got_afterwards() {
    let (mut coordinator, mut first) = (Coordinator::new(0), Client::new("a", "orders"));
    coordinator.settle(std::slice::from_mut(&mut first));
    let mut second = Client::new("b", "orders");
    second.beat(&mut coordinator).unwrap();
    let late = Client { sends_all: true, ..second.clone() }.heartbeat();
    let mut pair = [first, second];
    coordinator.settle(&mut pair);
    let mut later = ["c", "d"].map(|id| Client::new(id, "orders"));
    later.iter_mut().for_each(|it| it.beat(&mut coordinator).unwrap());
    pair[1].beat(&mut coordinator).unwrap();
    coordinator.ask(late).unwrap();
    for it in &mut later {
        it.beat(&mut coordinator).unwrap();
        assert!(it.told.is_disjoint(&pair[1].using));
    }
}

#[test]
fn a_member_that_never_heard_of_its_partitions_releases_them_though_its_list_has_not_changed() {
    let (mut coordinator, mut first) = (Coordinator::new(0), Client::new("a", "refunds"));
    coordinator.settle(std::slice::from_mut(&mut first));
    let streams = ["orders".into(), "refunds".into()].into();
    coordinator.ask(Client { streams, sends_all: true, ..first.clone() }.heartbeat()).unwrap();
    first.sends_all = true;
    first.beat(&mut coordinator).unwrap();
    first.owes_report = false;
    first.sends_all = coordinator.ask(first.heartbeat()).is_err();
    first.beat(&mut coordinator).unwrap();
    let mut second = Client::new("b", "orders");
    second.beat(&mut coordinator).unwrap();
    assert_eq!(second.told.len(), 4);
}

#[test]
fn a_position_in_a_dropped_stream_is_not_committed_to_a_new_one_of_its_name() {
    let mut coordinator = Coordinator::new(0);
    let mut clients = [Client::new("a", STREAMS[0])];
    coordinator.settle(&mut clients);
    coordinator.alter(MetadataChange::DropStream { name: STREAMS[0].into() });
    coordinator.map.dropping.clear();
    coordinator.create(STREAMS[0], 4);
    let new = (coordinator.map.catalog.streams[STREAMS[0]].id, kore_model::StreamPartition(0));
    assert_eq!(clients[0].commit(&mut coordinator, new), Some(Err(GroupError::StaleMemberEpoch)));
    coordinator.settle(&mut clients);
    assert_eq!(clients[0].commit(&mut coordinator, new), Some(Ok(())));
}
