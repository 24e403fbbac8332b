//! The races and the rules of consumer groups, one at a time.

use std::time::Duration;

use kore_groups::GroupCaller;
use kore_model::group::{
    ClientInfo, EventRetry, GroupError, GroupHeartbeat, GroupProtocol, GroupRequest, GroupResponse,
    GroupResult, GroupState, GroupSubscription, JoinGroup, JoinGroupResult, MemberAssignment,
    MemberIdentity, Start, StreamPartitionRef, SyncGroup,
};
use kore_model::{
    AbortReason, Append, Batch, CommittedOffset, Event, Generation, Name, Offset, OffsetCommit,
    PartitionCommit, PartitionId, RaftGroupId, RequestId, Response, StreamPartition,
};
use kore_sim::{CALL_TIMEOUT, Delivery, FOR_EVER, HostId, Judgement, STREAM, Shape, World};

mod membership;
mod start;

const GROUP: &str = "g";
const FIRST: StreamPartition = StreamPartition(0);
const SESSION: Duration = Duration::from_secs(5);

struct Story(World);

impl Story {
    fn new() -> Judgement<Self> {
        let mut world = World::new(Shape::plain(3, 3), 0)?;
        world.run_for(Duration::from_secs(2))?;
        Ok(Self(world))
    }

    fn partition(&self) -> PartitionId {
        self.0.cluster.map().catalog.partition_of_group(GROUP)
    }

    fn coordinator(&self) -> HostId {
        self.0.cluster.leaders_of(self.partition())[0]
    }

    fn send(&mut self, request: GroupRequest) -> GroupCaller {
        self.0.ask_group(self.coordinator(), GROUP.into(), request)
    }

    fn wait(&mut self, caller: GroupCaller, limit: Duration) -> Judgement<Option<GroupResult>> {
        self.0.run_until(limit, |world| world.history.groups.reply(caller).is_some())?;
        Ok(self.0.history.groups.reply(caller).cloned())
    }

    fn reply(&mut self, caller: GroupCaller) -> Judgement<GroupResult> {
        Ok(self.wait(caller, 2 * CALL_TIMEOUT)?.expect("a reply comes"))
    }

    fn ask(&mut self, request: GroupRequest) -> Judgement<GroupResult> {
        let caller = self.send(request);
        self.reply(caller)
    }

    fn committed_offset(&mut self) -> Judgement<Option<Offset>> {
        match self.ask(GroupRequest::FetchOffsets(Some(vec![partition_ref()])))? {
            Ok(GroupResponse::Offsets(committed)) => {
                Ok(committed.first().map(|(_, committed)| committed.offset))
            }
            other => panic!("{other:?}"),
        }
    }

    fn state(&mut self) -> Judgement<Result<(GroupState, u32), GroupError>> {
        Ok(self.ask(GroupRequest::Describe)?.map(|answer| match answer {
            GroupResponse::Described(it) => (it.summary.state, it.summary.members),
            other => panic!("{other:?}"),
        }))
    }

    fn joined(&mut self, caller: GroupCaller) -> Judgement<JoinGroupResult> {
        match self.reply(caller)? {
            Ok(GroupResponse::Joined(joined)) => Ok(joined),
            other => panic!("{other:?}"),
        }
    }

    /// A batch of the member `old` passes the fence, and its home does not hear so.
    fn strand_a_batch(&mut self) -> Judgement {
        assert!(self.ask(heartbeat("old"))?.is_ok());
        let home = StreamPartition((self.partition().0 + 1) % 3);
        let (coordinator, world) = (self.coordinator(), &mut self.0);
        let (from, home_group) = (world.cluster[coordinator].node(), RaftGroupId(home.0).into());
        world.cluster.network.intercept(move |packet| {
            let is_vote = Some(packet.from) == from && packet.envelope.group() == home_group;
            if is_vote && packet.envelope.commit_message().is_some() {
                Delivery::Drop
            } else {
                Delivery::Pass
            }
        });
        let label = world.history.next_id().label(0);
        let advance = PartitionCommit {
            partition: FIRST,
            generation: Generation(1),
            expected: Some(Offset(0)),
            offset: Offset(7),
        };
        let progress = OffsetCommit {
            group: GROUP.into(),
            member: "old".into(),
            stream: STREAM.into(),
            partitions: vec![advance],
        };
        let event = Event { value: Some(label.clone()), ..Event::default() };
        let events = vec![Append { stream: STREAM.into(), partition: Some(home), event }];
        let batch = Batch { events, ..Batch::new() }
            .commit_offsets(progress)
            .with_id(RequestId::undated(label, FOR_EVER));
        let operation = world.history.begin(kore_model::Request::Batch(batch));
        world.begin_call(0, operation, CALL_TIMEOUT);
        world.run_for(Duration::from_millis(50))
    }

    /// Two static Kafka members, of which the first leads and holds the partition.
    fn stable_pair(&mut self) -> Judgement<[MemberIdentity; 2]> {
        let callers = ["a", "b"].map(|instance| self.send(GroupRequest::Join(join(instance))));
        let (a, b) = (self.joined(callers[0])?, self.joined(callers[1])?);
        assert_eq!((&b.leader, a.members.len(), b.members.len()), (&a.member, 2, 0));
        let pair = [identity(&a, "a"), identity(&b, "b")];
        let follower = self.send(sync(&pair[1], None));
        assert_eq!(self.wait(follower, Duration::from_secs(1))?, None);
        assert!(self.ask(sync(&pair[0], Some(&pair[0])))?.is_ok() && self.reply(follower)?.is_ok());
        Ok(pair)
    }
}

fn partition_ref() -> StreamPartitionRef {
    StreamPartitionRef { stream: STREAM.into(), partition: FIRST }
}

fn heartbeat(member: &str) -> GroupRequest {
    heartbeat_as(member, None, Generation(0))
}

fn heartbeat_as(
    member: &str,
    instance: Option<&str>,
    known_generation: Generation,
) -> GroupRequest {
    GroupRequest::Heartbeat(GroupHeartbeat {
        member: member.into(),
        client: ClientInfo::default(),
        subscription: GroupSubscription {
            stream: STREAM.into(),
            stream_id: None,
            partitions: vec![FIRST],
        },
        session_timeout: SESSION,
        release_timeout: SESSION,
        known_generation,
        acked_generation: Generation(0),
        instance: instance.map(Into::into),
        replaces: None,
        is_rejoin: false,
        retries: Default::default(),
        start: Start::OLDEST,
        start_offsets: Default::default(),
        idle: Duration::ZERO,
    })
}

fn join(instance: &str) -> JoinGroup {
    JoinGroup {
        member: "".into(),
        instance: Some(instance.into()),
        client: ClientInfo { id: instance.into(), host: "".into() },
        session_timeout: SESSION,
        rebalance_timeout: SESSION,
        protocol_type: "consumer".into(),
        protocols: vec![GroupProtocol { name: "range".into(), metadata: "payments".into() }],
        needs_id: true,
        can_skip_assignment: true,
    }
}

fn identity(joined: &JoinGroupResult, instance: &str) -> MemberIdentity {
    let (member, generation) = (joined.member.clone(), joined.generation);
    MemberIdentity { member, instance: Some(instance.into()), generation }
}

fn sync(by: &MemberIdentity, holder: Option<&MemberIdentity>) -> GroupRequest {
    let share = |holder: &MemberIdentity| MemberAssignment {
        member: holder.member.clone(),
        assignment: vec![0].into(),
        partitions: vec![partition_ref()],
    };
    let assignments = holder.map(share).into_iter().collect();
    GroupRequest::Sync(SyncGroup {
        identity: by.clone(),
        protocol_type: None,
        protocol: None,
        assignments,
    })
}

fn commit_offset(by: Option<&MemberIdentity>, offset: u64) -> GroupRequest {
    GroupRequest::CommitOffsets {
        is_native: false,
        identity: by.cloned(),
        offsets: vec![(partition_ref(), CommittedOffset::at(Offset(offset)))],
    }
}

#[test]
fn a_new_owner_is_told_only_once_the_batch_in_flight_has_ended() -> Judgement {
    let mut story = Story::new()?;
    story.strand_a_batch()?;
    story.send(GroupRequest::Leave { member: "old".into(), instance: None });
    story.0.run_for(Duration::from_millis(10))?;
    let new_owner = story.send(heartbeat("new"));
    assert_eq!(story.wait(new_owner, Duration::from_secs(1))?, None);
    story.0.cluster.network.heal();
    assert!(story.reply(new_owner)?.is_ok());
    assert_eq!(story.committed_offset()?, Some(Offset(7)));
    story.0.recover_and_judge()
}

#[test]
fn a_static_member_takes_over_from_its_predecessor_at_once_even_after_a_failover() -> Judgement {
    let mut story = Story::new()?;
    assert!(story.ask(heartbeat_as("old", Some("a"), Generation(0)))?.is_ok());
    story.strand_a_batch()?;
    assert!(story.ask(heartbeat("bystander"))?.is_ok());
    let successor = story.send(heartbeat_as("new", Some("a"), Generation(0)));
    assert_eq!(story.wait(successor, Duration::from_millis(500))?, None);
    story.0.cluster.network.heal();
    let owns_it = |reply| matches!(reply, Ok(GroupResponse::Assigned(it)) if it.partitions.contains_key(&FIRST));
    assert!(owns_it(story.reply(successor)?));
    assert_eq!(story.committed_offset()?, Some(Offset(7)));

    let coordinator = story.coordinator();
    story.0.cluster.pause(coordinator);
    story.0.run_for(Duration::from_secs(2))?;
    story.0.cluster.resume(coordinator);
    story.0.run_for(Duration::from_secs(1))?;
    assert!(owns_it(story.ask(heartbeat_as("new", Some("a"), Generation(1)))?));
    let zombie = heartbeat_as("old", Some("a"), Generation(1));
    assert_eq!(story.ask(zombie)?, Err(GroupError::InstanceReplaced));
    assert!(owns_it(story.ask(heartbeat_as("newer", Some("a"), Generation(0)))?));
    story.0.recover_and_judge()
}

#[test]
fn a_deposed_coordinator_neither_commits_nor_fetches_offsets() -> Judgement {
    let mut story = Story::new()?;
    assert_eq!(story.committed_offset()?, None);
    let old = story.coordinator();
    story.0.cluster.pause(old);
    story.0.run_for(Duration::from_secs(3))?;
    let [holder, _] = story.stable_pair()?;
    assert_eq!(story.ask(commit_offset(Some(&holder), 7))?, Ok(GroupResponse::Done));

    let stale = [GroupRequest::FetchOffsets(None), commit_offset(None, 1)]
        .map(|it| story.0.ask_group(old, GROUP.into(), it));
    story.0.cluster.resume(old);
    assert!(story.reply(stale[0])?.is_err() && story.reply(stale[1])?.is_err());
    story.0.run_for(Duration::from_secs(2))?;
    assert_eq!(story.committed_offset()?, Some(Offset(7)));
    story.0.recover_and_judge()
}

#[test]
fn kafka_members_outlive_their_coordinator_with_no_rebalance() -> Judgement {
    let mut story = Story::new()?;
    let [holder, other] = story.stable_pair()?;
    story.0.cluster.cut_power(story.coordinator());
    story.0.run_for(Duration::from_secs(3))?;
    assert_eq!(story.ask(GroupRequest::ClassicHeartbeat(other))?, Ok(GroupResponse::Done));
    assert_eq!(story.ask(commit_offset(Some(&holder), 7))?, Ok(GroupResponse::Done));
    assert_eq!(story.ask(heartbeat("native"))?, Err(GroupError::Incompatible));
    assert_eq!(story.ask(commit_offset(None, 0))?, Err(GroupError::NotEmpty));
    story.0.recover_and_judge()
}

#[test]
fn a_static_member_comes_back_unnoticed_and_its_old_self_is_shut_out() -> Judgement {
    let mut story = Story::new()?;
    let [old, other] = story.stable_pair()?;
    let caller = story.send(GroupRequest::Join(join("a")));
    let back = story.joined(caller)?;
    assert!(back.skip_assignment && back.generation == old.generation);
    let synced = story.ask(sync(&identity(&back, "a"), None))?;
    assert!(matches!(synced, Ok(GroupResponse::Synced(it)) if it.assignment == vec![0]));
    assert_eq!(story.ask(GroupRequest::ClassicHeartbeat(other))?, Ok(GroupResponse::Done));
    assert_eq!(story.ask(commit_offset(Some(&old), 7))?, Err(GroupError::InstanceReplaced));
    story.0.recover_and_judge()
}

#[test]
fn a_member_commits_offsets_while_others_join_and_not_after() -> Judgement {
    let mut story = Story::new()?;
    let [holder, other] = story.stable_pair()?;
    story.ask(GroupRequest::Leave { member: "".into(), instance: other.instance })?.unwrap();
    assert_eq!(
        story.ask(GroupRequest::ClassicHeartbeat(holder.clone()))?,
        Err(GroupError::Rebalancing)
    );
    assert_eq!(story.ask(commit_offset(Some(&holder), 7))?, Ok(GroupResponse::Done));
    let caller =
        story.send(GroupRequest::Join(JoinGroup { member: holder.member.clone(), ..join("a") }));
    let next = identity(&story.joined(caller)?, "a");
    assert_eq!(story.ask(commit_offset(Some(&holder), 8))?, Err(GroupError::StaleGeneration));
    assert_eq!(story.ask(commit_offset(Some(&next), 8))?, Err(GroupError::Rebalancing));
    assert_eq!(story.state()?, Ok((GroupState::Assigning, 1)));
    story.0.recover_and_judge()
}

#[test]
fn a_group_left_with_no_members_stays_only_if_it_has_a_committed_offset() -> Judgement {
    for (commits, expected_state) in
        [(false, Err(GroupError::UnknownGroup)), (true, Ok((GroupState::Empty, 0)))]
    {
        let mut story = Story::new()?;
        let [holder, _] = story.stable_pair()?;
        if commits {
            story.ask(commit_offset(Some(&holder), 0))?.unwrap();
        }
        story.0.run_for(Duration::from_secs(70))?;
        assert_eq!(story.state()?, expected_state);
    }
    Ok(())
}

#[test]
fn a_group_that_waits_for_a_stuck_batch_holds_up_no_other() -> Judgement {
    let mut story = Story::new()?;
    story.strand_a_batch()?;
    story.send(GroupRequest::Leave { member: "old".into(), instance: None });
    let (coordinator, catalog) = (story.coordinator(), story.0.cluster.map().catalog.clone());
    let is_beside = |it: &Name| catalog.partition_of_group(it) == catalog.partition_of_group(GROUP);
    let neighbour = (0..).map(|n| Name::from(format!("neighbour {n}"))).find(is_beside).unwrap();
    let mut ask = |request, then| {
        let caller = story.0.ask_group(coordinator, neighbour.clone(), request);
        let reply = story.wait(caller, Duration::from_millis(100));
        story.0.run_for(then).and(reply)
    };
    assert!(matches!(ask(heartbeat("silent"), SESSION + Duration::from_secs(1))?, Some(Ok(_))));
    assert_eq!(ask(commit_offset(None, 0), Duration::ZERO)?, Some(Ok(GroupResponse::Done)));
    story.0.recover_and_judge()
}

#[test]
fn a_kafka_member_commits_offsets_in_a_batch_for_as_long_as_it_owns_the_partition() -> Judgement {
    let mut story = Story::new()?;
    let [holder, other] = story.stable_pair()?;
    let commit = |story: &mut Story, by: &MemberIdentity, to| {
        let partitions = vec![PartitionCommit {
            partition: FIRST,
            generation: by.generation,
            expected: None,
            offset: Offset(to),
        }];
        let progress = OffsetCommit {
            group: GROUP.into(),
            member: by.member.clone(),
            stream: STREAM.into(),
            partitions,
        };
        let id = RequestId::undated(to.to_string().into(), FOR_EVER);
        story.0.call(
            kore_model::Request::Batch(Batch::new().commit_offsets(progress).with_id(id)),
            CALL_TIMEOUT,
        )
    };
    let fenced = Response::Final(Err(AbortReason::Fenced { index: 0 }));
    assert!(matches!(commit(&mut story, &holder, 1)?, Response::Final(Ok(_))));
    assert_eq!(commit(&mut story, &other, 2)?, fenced);
    story.ask(GroupRequest::Leave { member: holder.member.clone(), instance: None })?.unwrap();
    assert_eq!(commit(&mut story, &holder, 3)?, fenced);
    assert_eq!(story.committed_offset()?, Some(Offset(1)));
    story.0.recover_and_judge()
}

#[test]
fn a_kafka_member_commits_no_partition_that_was_given_to_another() -> Judgement {
    let mut story = Story::new()?;
    let [holder, other] = story.stable_pair()?;
    story.ask(commit_offset(Some(&holder), 3))?.unwrap();
    assert_eq!(story.ask(commit_offset(Some(&other), 9))?, Err(GroupError::Rebalancing));
    story.ask(GroupRequest::Leave { member: "".into(), instance: holder.instance })?.unwrap();
    assert_eq!(story.ask(commit_offset(Some(&other), 9))?, Err(GroupError::Rebalancing));
    assert_eq!(story.committed_offset()?, Some(Offset(3)));
    Ok(())
}

#[test]
fn a_kafka_member_commits_its_own_partition_beside_one_that_is_refused() -> Judgement {
    let mut story = Story::new()?;
    let [holder, other] = story.stable_pair()?;
    story.ask(commit_offset(Some(&holder), 3))?.unwrap();
    let own = StreamPartitionRef { partition: StreamPartition(1), ..partition_ref() };
    let at = |offset| CommittedOffset::at(Offset(offset));
    let offsets = vec![(partition_ref(), at(9)), (own.clone(), at(5))];
    assert_eq!(
        story.ask(GroupRequest::CommitOffsets {
            is_native: false,
            identity: Some(other),
            offsets
        })?,
        Ok(GroupResponse::CommittedExcept(vec![partition_ref()], GroupError::Rebalancing))
    );
    assert_eq!(
        story.ask(GroupRequest::FetchOffsets(None))?,
        Ok(GroupResponse::Offsets(vec![(partition_ref(), at(3)), (own, at(5))]))
    );
    Ok(())
}

#[test]
fn a_cooperative_member_commits_a_partition_that_it_is_releasing() -> Judgement {
    let mut story = Story::new()?;
    let [holder, other] = story.stable_pair()?;
    let rejoin = |it: &MemberIdentity| {
        let instance = it.instance.as_ref().unwrap();
        GroupRequest::Join(JoinGroup { member: it.member.clone(), ..join(instance) })
    };
    let first = story.send(rejoin(&holder));
    story.0.run_for(Duration::from_millis(100))?;
    story.ask(rejoin(&other))?.unwrap();
    let holder = identity(&story.joined(first)?, "a");
    story.ask(sync(&holder, None))?.unwrap();
    assert_eq!(story.ask(commit_offset(Some(&holder), 3))?, Ok(GroupResponse::Done));
    story.ask(GroupRequest::Leave { member: "".into(), instance: other.instance })?.unwrap();
    assert_eq!(story.ask(commit_offset(Some(&holder), 4))?, Ok(GroupResponse::Done));
    Ok(())
}

/// Only a Kafka group's offsets expire.
#[test]
fn a_native_group_becomes_a_kafka_group_only_by_admitting_a_member() -> Judgement {
    let mut story = Story::new()?;
    story.ask(heartbeat("native"))?.unwrap();
    story.ask(GroupRequest::Leave { member: "native".into(), instance: None })?.unwrap();
    let protocol_type = |story: &mut Story| -> Judgement<_> {
        let Ok(GroupResponse::Described(it)) = story.ask(GroupRequest::Describe)? else { panic!() };
        Ok(it.summary.protocol_type)
    };
    let (native, dynamic) = (protocol_type(&mut story)?, JoinGroup { instance: None, ..join("a") });
    let forgotten = JoinGroup { member: "from-long-ago".into(), ..dynamic.clone() };
    assert_eq!(story.ask(GroupRequest::Join(forgotten))?, Err(GroupError::UnknownMember));
    assert_eq!(protocol_type(&mut story)?, native);

    assert!(matches!(story.ask(GroupRequest::Join(dynamic))?, Ok(GroupResponse::Joined(_))));
    assert_eq!(protocol_type(&mut story)?, "consumer");
    Ok(())
}

#[test]
fn a_group_shows_only_what_its_members_last_said_of_their_own_partitions() -> Judgement {
    let mut story = Story::new()?;
    let Ok(GroupResponse::Assigned(known)) = story.ask(heartbeat("a"))? else { panic!() };
    let retry = |error: &str| EventRetry { offset: Offset(5), attempts: 2, error: error.into() };
    let mut report = |partitions: &[StreamPartition]| -> Judgement<_> {
        let GroupRequest::Heartbeat(mut beat) = heartbeat_as("a", None, known.generation) else {
            panic!()
        };
        beat.retries = partitions.iter().map(|&it| (it, retry(&"é".repeat(1000)))).collect();
        story.ask(GroupRequest::Heartbeat(beat))?.unwrap();
        let Ok(GroupResponse::Described(it)) = story.ask(GroupRequest::Describe)? else { panic!() };
        Ok(it.members[0].retries.clone())
    };
    assert_eq!(report(&[FIRST, StreamPartition(999)])?, [(FIRST, retry(&"é".repeat(128)))].into());
    assert_eq!(report(&[])?, [].into());
    Ok(())
}
