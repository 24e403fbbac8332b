//! A leader that has not heard of a drop goes on serving the table. So nobody is told of the drop
//! until that can no longer happen, and such a leader denies no name that has been made again.

use std::time::Duration;

use kore_commit::Message;
use kore_control::{GroupId, MetadataChange};
use kore_model::group::{GroupRequest, GroupResponse, GroupResult, StreamPartitionRef};
use kore_model::{
    Batch, Catalog, CommittedOffset, Key, NotAttempted, Offset, PartitionId, RaftGroupId, Request,
    RequestId, Response, Retention, Scan, StreamPartition,
};
use kore_sim::{CALL_TIMEOUT, Delivery, FOR_EVER, HostId, Judgement, Shape, TABLE, World};

const P0: PartitionId = PartitionId(0);
const P1: PartitionId = PartitionId(1);

#[test]
fn a_drop_is_acknowledged_only_once_no_partition_serves_the_table() -> Judgement {
    let mut world = World::new(Shape { initial_nodes: 3, ..Shape::plain(4, 4) }, 0)?;
    assert!(is_done(
        world.alter_cluster(MetadataChange::CreateTable { name: "t".into() }, CALL_TIMEOUT)?
    ));
    world.run_for(Duration::from_secs(2))?;
    let deaf = world.cluster.leaders(RaftGroupId(3).into())[0];
    let node = world.cluster[deaf].node();
    world.cluster.network.intercept(move |packet| {
        let is_news = packet.envelope.group() == GroupId::Control && Some(packet.to) == node;
        if is_news { Delivery::Drop } else { Delivery::Pass }
    });

    let drop = MetadataChange::DropTable { name: "t".into() };
    assert!(!is_done(world.alter_cluster(drop, Duration::from_secs(2))?));
    world.cluster.network.heal();
    assert!(is_done(
        world.alter_cluster(MetadataChange::CreateTable { name: "t".into() }, CALL_TIMEOUT)?
    ));
    world.recover_and_judge()
}

/// The batch has voted on the table, and that vote is slow to reach its home.
#[test]
fn no_batch_commits_to_a_table_after_its_drop_is_acknowledged() -> Judgement {
    let mut world = with_a_table(2)?;
    world.cluster.network.intercept(|packet| match packet.envelope.commit_message() {
        Some(Message::Vote { .. }) => Delivery::Hold,
        _ => Delivery::Pass,
    });
    let batch = Batch::new().put(key(TABLE, P0), "paid").put(key("t", P1), "paid");
    let batch = Batch { home: Some(P0), ..batch.with_id(RequestId::undated("a".into(), FOR_EVER)) };
    let operation = world.history.begin(Request::Batch(batch));
    world.send_copy(world.cluster.leaders_of(P0)[0], operation, CALL_TIMEOUT);
    world.expect("the batch has voted", |world| !world.cluster.network.held.is_empty())?;

    let drop = MetadataChange::DropTable { name: "t".into() };
    let is_acknowledged = is_done(world.alter_cluster(drop, Duration::from_millis(400))?);
    assert_eq!(world.call(Request::Get(key(TABLE, P0)), CALL_TIMEOUT)?, Response::Row(None));
    world.cluster.network.heal();
    for vote in std::mem::take(&mut world.cluster.network.held) {
        world.cluster.deliver(vote);
    }
    world.expect("the batch ends", |world| !world.is_under_way(operation))?;
    assert!(matches!(world.history.last_answer(operation), Some(Response::Final(Ok(_)))));
    assert!(!is_acknowledged, "the batch committed after the drop was acknowledged");
    assert!(is_done(world.alter_cluster(create(), CALL_TIMEOUT)?));
    world.recover_and_judge()
}

#[test]
fn a_leader_with_an_old_map_aborts_no_batch_for_a_table_that_has_been_made_again() -> Judgement {
    let (mut world, leader) = with_a_leader_that_missed_the_remaking()?;
    let batch = Batch::new().put(key("t", P0), "paid");
    let batch = Batch { home: Some(P0), ..batch.with_id(RequestId::undated("a".into(), FOR_EVER)) };
    let operation = world.history.begin(Request::Batch(batch));
    world.send_copy(leader, operation, CALL_TIMEOUT);
    world.expect("the leader answers", |world| !world.is_under_way(operation))?;

    world.cluster.network.heal();
    let retry = world.begin_call(0, operation, CALL_TIMEOUT);
    let response = world.finish(retry)?;
    assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
    world.recover_and_judge()
}

#[test]
fn a_leader_with_an_old_map_tells_no_reader_that_a_remade_table_is_unknown() -> Judgement {
    let (mut world, leader) = with_a_leader_that_missed_the_remaking()?;
    for read in [Request::Get(key("t", P0)), Request::Scan(Scan::new("t").into())] {
        let response = world.ask(leader, read, CALL_TIMEOUT)?;
        let is_busy = matches!(response, Some(Response::NotAttempted(NotAttempted::Busy { .. })));
        assert!(is_busy, "{response:?}");
    }
    world.recover_and_judge()
}

/// A consumer that started there would skip the new stream's first events.
#[test]
fn a_leader_with_an_old_map_gives_no_group_its_offset_in_a_dropped_stream() -> Judgement {
    let (mut world, leader) = with_a_coordinator_that_missed_the_remaking()?;
    let stale = ask_group(&mut world, leader, GroupRequest::FetchOffsets(None))?;
    assert_eq!(stale, Err(NotAttempted::Unavailable { partition: Some(P0) }.into()));
    assert_eq!(offsets_once_it_has_the_map(&mut world, leader)?, []);
    Ok(())
}

#[test]
fn a_leader_with_an_old_map_acknowledges_no_offset_in_a_dropped_stream() -> Judgement {
    let (mut world, leader) = with_a_coordinator_that_missed_the_remaking()?;
    let is_acknowledged = ask_group(&mut world, leader, commit(2))?.is_ok();
    let kept = offsets_once_it_has_the_map(&mut world, leader)?;
    assert_eq!(kept, Vec::from_iter(is_acknowledged.then_some(Offset(2))));
    assert!(ask_group(&mut world, leader, commit(3))?.is_ok());
    assert_eq!(offsets_once_it_has_the_map(&mut world, leader)?, [Offset(3)]);
    Ok(())
}

fn with_a_coordinator_that_missed_the_remaking() -> Judgement<(World, HostId)> {
    let mut world = with_a_table(1)?;
    let (name, retention) = ("s".into(), Retention::default());
    let create = MetadataChange::CreateStream { name, partitions: None, retention };
    assert!(is_done(world.alter_cluster(create.clone(), CALL_TIMEOUT)?));
    world.run_for(Duration::from_secs(1))?;
    let coordinator = world.cluster.leaders_of(P0)[0];
    assert!(ask_group(&mut world, coordinator, commit(7))?.is_ok());
    remake_unheard(world, MetadataChange::DropStream { name: "s".into() }, create)
}

fn commit(offset: u64) -> GroupRequest {
    let first = StreamPartitionRef { stream: "s".into(), partition: StreamPartition(0) };
    let offsets = vec![(first, CommittedOffset::at(Offset(offset)))];
    GroupRequest::CommitOffsets { is_native: false, identity: None, offsets }
}

fn offsets_once_it_has_the_map(world: &mut World, coordinator: HostId) -> Judgement<Vec<Offset>> {
    world.cluster.network.heal();
    world.run_for(Duration::from_secs(5))?;
    match ask_group(world, coordinator, GroupRequest::FetchOffsets(None))? {
        Ok(GroupResponse::Offsets(all)) => Ok(all.iter().map(|(_, it)| it.offset).collect()),
        other => panic!("{other:?}"),
    }
}

fn ask_group(world: &mut World, host: HostId, request: GroupRequest) -> Judgement<GroupResult> {
    let caller = world.ask_group(host, "g".into(), request);
    world.expect("it replies", |world| world.history.groups.reply(caller).is_some())?;
    Ok(world.history.groups.reply(caller).cloned().expect("it has replied"))
}

fn with_a_leader_that_missed_the_remaking() -> Judgement<(World, HostId)> {
    remake_unheard(with_a_table(1)?, MetadataChange::DropTable { name: "t".into() }, create())
}

/// Returns a leader that has applied the drop as a follower, but whose map is from before that.
fn remake_unheard(
    mut world: World,
    drop: MetadataChange,
    create: MetadataChange,
) -> Judgement<(World, HostId)> {
    let deaf = world.cluster.leaders_of(P0)[0];
    let node = world.cluster[deaf].node();
    world.cluster.pause(deaf);
    world.cluster.network.intercept(move |packet| {
        let is_news = packet.envelope.group() == GroupId::Control
            && !packet.envelope.is_heartbeat()
            && Some(packet.to) == node;
        if is_news { Delivery::Drop } else { Delivery::Pass }
    });
    world.run_for(Duration::from_secs(3))?;
    assert!(is_done(world.alter_cluster(drop, CALL_TIMEOUT)?));
    assert!(is_done(world.alter_cluster(create, CALL_TIMEOUT)?));
    world.cluster.resume(deaf);
    world.run_for(Duration::from_secs(1))?;
    let leads = |cluster: &kore_sim::Cluster| cluster.leaders_of(P0) == [deaf];
    world.wait_until("it leads again", Duration::from_secs(60), leads)?;
    Ok((world, deaf))
}

fn with_a_table(partitions: u32) -> Judgement<World> {
    let mut world = World::new(Shape::plain(3, partitions), 0)?;
    assert!(is_done(world.alter_cluster(create(), CALL_TIMEOUT)?));
    world.run_for(Duration::from_secs(10))?;
    Ok(world)
}

fn create() -> MetadataChange {
    MetadataChange::CreateTable { name: "t".into() }
}

/// A key that is on the partition, whether there are two or only one.
fn key(table: &str, partition: PartitionId) -> Key {
    let mut keys = (0..).map(|n| Key::new(table, format!("{n}")));
    keys.find(|key| Catalog::new(2).partition_of_row(key) == partition).expect("some key fits")
}

fn is_done(response: Response) -> bool {
    matches!(response, Response::Changed { .. })
}
