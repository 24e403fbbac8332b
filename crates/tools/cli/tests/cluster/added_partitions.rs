//! Readers of a whole stream miss nothing in the partitions that it gains.

use std::time::Duration;

use futures::StreamExt;
use kore_client::{Start, StreamChange};
use kore_model::{Append, Batch, Event, Offset, Retention, StreamPartition};
use kore_wire::pb;

use crate::groups::{GROUP, poll_until_it_holds, take};
use crate::support::{Kore, STREAM, TEST_TIMEOUT, soon, until};

const GROWS: &str = "grows";

/// Adds this partition to the stream, and appends an event to it at once.
async fn add_with_event(kore: &Kore, partition: u32) {
    let change = StreamChange { partitions: Some(partition + 1), ..StreamChange::default() };
    kore.client.alter_stream(GROWS, change).await.unwrap();
    let (partition, event) = (Some(StreamPartition(partition)), Event::new("key", "value"));
    let events = vec![Append { stream: GROWS.into(), partition, event }];
    kore.client.commit(Batch { events, ..Batch::new() }).await.unwrap();
}

#[tokio::test]
async fn a_tail_of_a_whole_stream_follows_its_new_partitions() {
    let mut kore = Kore::start_with_http(3).await;
    kore.settle().await;
    kore.client.create_stream(GROWS, Some(1), Retention::default()).await.unwrap();
    let mut tail = kore.client.tail(GROWS, Start::End).await.unwrap();
    let mut lines = kore.http(1).lines("/v1/streams/grows/tail").await.unwrap();
    for partition in 1..4 {
        add_with_event(&kore, partition).await;
        let event = soon(tail.next()).await.unwrap().unwrap();
        assert_eq!((event.partition.0, event.record.offset.0), (partition, 0));
        let mut line = lines.next().await.unwrap();
        while line["type"] == "start" {
            line = lines.next().await.unwrap();
        }
        assert!(line["partition"] == partition && line["offset"] == 0, "{line}");
    }
}

/// One partition is added while the reader is away, and one after it has resumed.
#[tokio::test]
async fn an_http_tail_that_is_resumed_still_follows_new_partitions() {
    let kore = Kore::start_with_http(1).await;
    kore.client.create_stream(GROWS, Some(1), Retention::default()).await.unwrap();
    kore.client.append(GROWS, Event::new("key", "read before")).await.unwrap();
    add_with_event(&kore, 1).await;
    let mut lines = kore.http(0).lines("/v1/streams/grows/tail?partitions=0:1,*").await.unwrap();
    for partition in [1, 2] {
        let mut line = lines.next().await.unwrap();
        while line["type"] == "start" {
            line = lines.next().await.unwrap();
        }
        assert!(line["partition"] == partition && line["offset"] == 0, "{line}");
        add_with_event(&kore, partition + 1).await;
    }
}

#[tokio::test]
async fn a_group_that_began_at_the_end_reads_new_partitions_from_their_first_events() {
    let kore = Kore::start(1).await;
    kore.client.create_stream(GROWS, Some(1), Retention::default()).await.unwrap();
    let join = || kore.client.consumer(GROUP, GROWS).start(Start::End).join();
    let mut member = join().await.unwrap();
    poll_until_it_holds(&mut member, 1).await;
    add_with_event(&kore, 1).await;
    assert_eq!(soon(take(&mut member, 1)).await[0].partition, StreamPartition(1));
    member.commit_offsets().await.unwrap();
    member.leave().await.unwrap();

    // This one is added while the group has no member.
    add_with_event(&kore, 2).await;
    let mut member = join().await.unwrap();
    assert_eq!(soon(take(&mut member, 1)).await[0].partition, StreamPartition(2));
    member.commit_offsets().await.unwrap();
    until("the group has read all", async || kore.positions().await == [0, 1, 1]).await;
}

#[tokio::test]
async fn a_reset_or_a_member_of_some_partitions_makes_the_group_skip_no_new_one() {
    let kore = Kore::start(1).await;
    kore.client.create_stream(GROWS, Some(1), Retention::default()).await.unwrap();
    let member = || kore.client.consumer(GROUP, GROWS).start(Start::End);
    let reset = async |partition, offset| {
        let offsets = [(StreamPartition(partition), Offset(offset))].into();
        kore.client.set_committed_offsets(GROUP, GROWS.into(), &offsets).await.unwrap();
    };
    reset(0, 0).await;
    add_with_event(&kore, 1).await;
    add_with_event(&kore, 2).await;
    reset(2, 1).await;
    add_with_event(&kore, 3).await;
    reset(0, 0).await;
    add_with_event(&kore, 4).await;
    let mut limited = member().partitions([StreamPartition(0)]).join().await.unwrap();
    poll_until_it_holds(&mut limited, 1).await;
    limited.leave().await.unwrap();

    let mut whole = member().join().await.unwrap();
    poll_until_it_holds(&mut whole, 5).await;
    assert_eq!(kore.positions().await, [0, 0, 1, 0, 0]);
}

/// The subscription comes before the node's map has the partition.
#[tokio::test]
async fn a_node_waits_for_a_partition_that_a_reader_has_heard_of_first() {
    use kore_wire::{Push, ReadPosition, TailRequest, TailRole};

    let kore = Kore::start(1).await;
    kore.client.create_stream(GROWS, Some(1), Retention::default()).await.unwrap();
    let mut node = kore.plain(0).await;
    // The node waits only briefly, so on a busy machine it may take several tries.
    for partition in 1..Kore::PARTITIONS {
        let (stream, from) =
            (GROWS.into(), ReadPosition::from_first_event(partition..partition + 1));
        let request =
            TailRequest { stream, stream_id: None, from, decoded: false, role: TailRole::Leader };
        let first_push = async {
            let mut pushes = node.tail(pb::TailRequest::from(request)).await.unwrap().into_inner();
            Push::try_from(pushes.message().await.unwrap().unwrap()).unwrap()
        };
        let add = async {
            tokio::time::sleep(Duration::from_millis(50)).await;
            add_with_event(&kore, partition).await;
        };
        if tokio::join!(first_push, add).0.stops.is_empty() {
            return;
        }
    }
    panic!("the node called each new partition unknown");
}

/// The requests wait in the node's sockets while it is frozen, so they come before the new map.
#[tokio::test]
async fn a_node_that_is_behind_does_not_call_a_new_partition_unknown() {
    let mut kore = Kore::start_with_http(3).await;
    kore.client.create_stream(GROWS, Some(1), Retention::default()).await.unwrap();
    for partition in 1..Kore::PARTITIONS {
        kore.settle().await;
        let node = partition as usize % 3;
        let (http, mut plain) = (kore.http(node), kore.plain(node).await);
        kore.nodes.freeze(node);
        let change = StreamChange { partitions: Some(partition + 1), ..StreamChange::default() };
        kore.client.alter_stream(GROWS, change).await.unwrap();
        let path = format!("/v1/streams/grows/tail?partitions={partition}:0");
        let of = pb::StreamPartitionRef { stream: GROWS.into(), partition };
        let offsets =
            vec![pb::committed_offsets::Entry { partition: Some(of), ..Default::default() }];
        let request = pb::group_request::Request::ResetOffsets(pb::CommittedOffsets { offsets });
        let reset = pb::GroupRequest { group: GROUP.into(), options: None, request: Some(request) };
        let thaw = async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            kore.nodes.thaw(node);
        };
        let (tail, reset, ()) =
            tokio::join!(http.open("GET", &path, None), plain.group(reset), thaw);
        assert_ne!(tail.unwrap().status(), 404);
        let reset = format!("{:?}", reset.unwrap().into_inner());
        assert!(!reset.contains("UnknownPartition"), "{reset}");
    }
}

/// The group's partition has a majority and the control group has none, so no node can know that its
/// map is the latest.
#[tokio::test]
async fn a_coordinator_does_not_call_a_partition_unknown_on_the_word_of_its_own_map() {
    let mut kore = Kore::start(4).await;
    kore.client.create_stream(GROWS, Some(1), Retention::default()).await.unwrap();
    kore.settle().await;
    let (map, members) = (kore.client.map(), kore.client.status().await.members);
    let voters = &map.placement(kore_control::GroupId::Control).unwrap().replicas;
    let voter_outside = |group: String| {
        let replicas =
            &map.placement(map.group_of(map.catalog.partition_of_group(&group)))?.replicas;
        Some((voters.iter().position(|it| !replicas.contains(it))?, group))
    };
    let (outside, group) = (0..100).map(|n| format!("g{n}")).find_map(voter_outside).unwrap();
    let [first, second, survivor] = [0, 1, 2].map(|n| {
        let member = members.iter().find(|it| it.node == voters[(outside + n) % 3]).unwrap();
        kore.nodes.node_at(&member.address).unwrap()
    });
    let reset = async |kore: &Kore, node, partition| {
        let of = Some(pb::StreamPartitionRef { stream: GROWS.into(), partition });
        let offsets = vec![pb::committed_offsets::Entry { partition: of, ..Default::default() }];
        let request =
            Some(pb::group_request::Request::ResetOffsets(pb::CommittedOffsets { offsets }));
        let reset = pb::GroupRequest { group: group.clone(), options: None, request };
        format!("{:?}", kore.plain(node).await.group(reset).await.unwrap().into_inner())
    };
    for node in 0..4 {
        until("it knows the stream", async || reset(&kore, node, 0).await.contains("Done")).await;
    }
    kore.nodes.kill(first);
    kore.nodes.kill(second);
    until("a reset works", async || reset(&kore, survivor, 0).await.contains("Done")).await;
    let reply = reset(&kore, survivor, 1).await;
    assert!(reply.contains("Unavailable"), "{reply}");
}

/// The control group's leader is cut off. A new client asks it first, and it knows of no other.
#[tokio::test]
async fn a_client_that_first_meets_a_stale_node_misses_no_partition() {
    use kore_client::{Client, Fetch};
    use kore_control::GroupId;
    use kore_local::network;

    if !network::is_enclosed() {
        let name = "added_partitions::a_client_that_first_meets_a_stale_node_misses_no_partition";
        return network::run_test_enclosed(name);
    }
    let hosts = network::build(3).unwrap();
    let mut kore = Kore::start_with(kore_local::Options { hosts, ..Kore::options(3) }).await;
    kore.client.create_stream(GROWS, Some(1), Retention::default()).await.unwrap();
    kore.settle().await;
    let map = kore.client.describe().await.unwrap();
    let address = map.members[&map.likely_leader(GroupId::Control).unwrap()].address.clone();
    let stale = kore.nodes.node_at(&address).unwrap();
    network::isolate(stale, 3).unwrap();
    add_with_event(&kore, 1).await;
    kore.client.create_table("new").await.unwrap();
    until("it knows no leader", async || {
        let replicas = kore.client.node_status(&address).await.unwrap().replicas;
        replicas.iter().any(|it| it.group == GroupId::Control && it.leader.is_none())
    })
    .await;

    let connect = async || Client::builder().timeout(TEST_TIMEOUT).connect([&address]).await;
    let offsets = connect().await.unwrap().reset_group(GROUP, GROWS, Start::End).await.unwrap();
    assert_eq!(offsets.get(&StreamPartition(1)), Some(&Offset(1)));
    let fetch = Fetch::new(GROWS, StreamPartition(1), Start::OLDEST);
    assert_eq!(connect().await.unwrap().fetch(fetch.clone()).await.unwrap().end, Offset(1));
    assert_eq!(connect().await.unwrap().streams().await.unwrap()[GROWS].partitions, 2);
    assert!(connect().await.unwrap().tables().await.unwrap().contains(&"new".into()));

    // Now the stale replica is the only one that answers.
    (0..3).filter(|&node| node != stale).for_each(|node| kore.nodes.kill(node));
    let error = kore.client.with_timeout(Duration::from_secs(2)).fetch(fetch).await.unwrap_err();
    assert!(error.is_retryable(), "{error}");
}

#[tokio::test]
async fn a_replay_leaves_the_letters_of_a_new_partition_for_the_next() {
    let kore = Kore::start(1).await;
    kore.client.create_stream(GROWS, Some(1), Retention::default()).await.unwrap();
    let letter = kore_client::DeadLetter {
        stream: "original".into(),
        partition: StreamPartition(0),
        offset: Offset(0),
        group: GROUP.into(),
        attempts: 1,
        error: String::new(),
        event: Some(Event::new("key", "value")),
    };
    let append = async |partition, count| {
        let partition = Some(StreamPartition(partition));
        let events =
            vec![Append { stream: GROWS.into(), partition, event: letter.encode() }; count];
        kore.client.commit(Batch { events, ..Batch::new() }).await.unwrap();
    };
    for _ in 0..5 {
        append(0, 1000).await;
    }
    let replay = || kore.client.replay_dead_letters(GROUP.into(), GROWS.into(), STREAM.into());
    // The first replay stands still from its first commit until it has been given the new partition.
    let mut first = std::pin::pin!(replay());
    while kore.client.committed_offsets(GROUP).await.unwrap().is_empty() {
        assert!(futures::poll!(&mut first).is_pending());
    }
    let change = StreamChange { partitions: Some(2), ..StreamChange::default() };
    kore.client.alter_stream(GROWS, change).await.unwrap();
    append(1, 1).await;
    until("it has both partitions", async || {
        let members = kore.client.describe_group(GROUP).await.unwrap().description.members;
        members.iter().any(|it| it.partitions.len() == 2)
    })
    .await;
    assert_eq!((soon(first).await, soon(replay()).await), (Ok(5000), Ok(1)));
}

/// Each node leads its own partitions, whatever becomes of the control group.
async fn with_one_replica() -> Kore {
    let flags = vec!["--replicas=1".into()];
    Kore::start_with(kore_local::Options { reserves_http: true, flags, ..Kore::options(3) }).await
}

/// The only node that is up has missed a new partition, and cannot find that out.
#[tokio::test]
async fn nothing_is_counted_or_listed_by_a_map_that_may_be_stale() {
    let mut kore = with_one_replica().await;
    kore.client.create_stream(GROWS, Some(1), Retention::default()).await.unwrap();
    kore.settle().await;
    kore.nodes.stop(2).unwrap();
    let change = StreamChange { partitions: Some(2), ..StreamChange::default() };
    kore.client.with_timeout(TEST_TIMEOUT).alter_stream(GROWS, change).await.unwrap();
    kore.nodes.kill_all();
    kore.nodes.restart(2).unwrap();
    let builder = || kore_client::Client::builder().timeout(Duration::from_secs(1));
    let connect = async || builder().connect([kore.nodes.address(2)]).await;
    until("it is up", async || connect().await.is_ok()).await;

    let (client, http) = (soon(connect()).await.unwrap(), kore.http(2));
    let (streams, tables) = tokio::join!(http.get("/v1/streams"), http.get("/v1/tables"));
    let (streams, tables) = (streams.json(503), tables.json(503));
    assert!(streams["retryable"] == true && tables["retryable"] == true, "{streams} {tables}");
    let since = Start::Time(kore_model::Timestamp(1));
    for result in [
        client.stream(&GROWS.into()).await.map(drop),
        client.streams().await.map(drop),
        client.tables().await.map(drop),
        client.users().await.map(drop),
        client.tail(GROWS, since).await.map(drop),
    ] {
        assert!(result.unwrap_err().is_retryable());
    }
    for line in ["stream list", "table list"] {
        kore.run(&format!("{line} --timeout=1s")).failed(4, &[]);
    }
}

#[tokio::test]
async fn only_a_reader_that_must_know_every_partition_needs_the_control_group() {
    let mut kore = with_one_replica().await;
    kore.settle().await;
    let map = kore.client.describe().await.unwrap();
    let is_on_last = |partition| {
        let replicas = &map.placement(map.group_of(partition)).unwrap().replicas;
        map.members[&replicas[0]].address == kore.nodes.address(2)
    };
    // Streams begin on different partitions, and so do groups.
    let mut names = (0..100).map(|n| format!("name-{n}"));
    let stream = loop {
        let name = names.next().unwrap();
        kore.client.create_stream(&*name, Some(1), Retention::default()).await.unwrap();
        if is_on_last(kore.client.stream(&name.as_str().into()).await.unwrap().first) {
            break name;
        }
    };
    let group = names.find(|it| is_on_last(map.catalog.partition_of_key(it.as_bytes()))).unwrap();
    kore.client.append(&*stream, Event::new("key", "paid")).await.unwrap();
    (0..2).for_each(|node| kore.nodes.kill(node));

    assert!(kore.run(&format!("stream fetch {stream} --partition 0")).text().contains("paid"));
    assert!(kore.run(&format!("stream tail {stream} --partition 0 --from 0 --limit 1")).code == 0);
    let mut tail = kore.client.tail(&*stream, Start::OLDEST).await.unwrap();
    assert_eq!(soon(tail.next()).await.unwrap().unwrap().record.offset, Offset(0));
    let (http, path) = (kore.http(2), format!("/v1/streams/{stream}/tail"));
    for query in ["partitions=0", "partitions=*", "from=oldest"] {
        let mut lines = http.lines(&format!("{path}?{query}")).await.unwrap();
        assert_eq!(lines.next().await.unwrap()["type"], "start");
    }

    let hasty = kore.client.with_timeout(Duration::from_secs(1));
    assert!(hasty.reset_group(&*group, &*stream, Start::End).await.unwrap_err().is_retryable());
    kore.run(&format!("stream fetch {stream} --timeout=1s")).failed(4, &[]);
    assert_eq!(http.lines(&path).await.map(drop).ok(), None);
}

#[tokio::test]
async fn a_member_that_lists_its_partitions_is_not_given_an_added_one() {
    let kore = Kore::start(1).await;
    kore.client.create_stream(GROWS, Some(1), Retention::default()).await.unwrap();
    let member = || kore.client.consumer(GROUP, GROWS);
    let _whole = member().join().await.unwrap();
    let mut listed = member().partitions([StreamPartition(0)]).join().await.unwrap();
    add_with_event(&kore, 1).await;
    let error = loop {
        match soon(listed.poll()).await {
            Ok(_) => assert_eq!(listed.partitions(), []),
            Err(error) => break error,
        }
    };
    assert_eq!(error, kore_client::GroupError::Incompatible.into());
}
