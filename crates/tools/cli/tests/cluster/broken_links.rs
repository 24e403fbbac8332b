//! Links that break or lose packets while the nodes at their ends run.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use kore_client::{Connector, NodeId};
use kore_local::{Options, network};
use kore_model::{Batch, Bottleneck, Event, StreamPartition};
use kore_wire::{ClusterDescription, Push, ReadPosition, Start, TailRequest, TailRole, pb};
use tonic::transport::Endpoint;

use crate::backup_follow::Store;
use crate::support::command::{command, finish};
use crate::support::{Kore, STREAM, TEST_TIMEOUT, key, noise, soon, until};

/// Returns `None` once it has run the test in a network of its own.
async fn in_own_network(test: &str, secure: bool) -> Option<Kore> {
    in_own_network_with(test, Options { secure, ..Kore::options(3) }).await
}

async fn in_own_network_with(test: &str, options: Options) -> Option<Kore> {
    if !network::is_enclosed() {
        network::run_test_enclosed(&format!("broken_links::{test}"));
        return None;
    }
    let hosts = network::build(options.nodes).unwrap();
    let mut kore = Kore::start_with(Options { hosts, ..options }).await;
    kore.settle().await;
    Some(kore)
}

/// Node 0 leads the control group and partition 0, and node 2 leads partition 2.
fn cut_link() {
    network::cut(0, 2).and_then(|()| network::cut(2, 0)).unwrap();
}

/// Sends a put for each partition to the node, as a client does that leaves the routing to it.
async fn put_everywhere(kore: &Kore, client: &kore_client::ClientBuilder, node: usize) {
    let endpoint = Endpoint::from_shared(format!("http://{}", kore.nodes.address(node))).unwrap();
    for partition in 0..Kore::PARTITIONS {
        let batch = Batch::new().put(kore.key_on(partition, "order"), "paid");
        until(&format!("node {node} has had partition {partition} commit"), async || {
            commits(client.grpc(&endpoint), batch.clone()).await
        })
        .await;
    }
}

async fn commits(mut grpc: kore_client::Grpc, batch: Batch) -> bool {
    grpc.batch(pb::BatchRequest { batch: Some(batch.into()), options: None }).await.is_ok()
}

#[tokio::test]
async fn a_node_forwards_to_a_leader_beyond_a_cut_link() {
    let test = "a_node_forwards_to_a_leader_beyond_a_cut_link";
    let Some(kore) = in_own_network(test, false).await else { return };
    put_everywhere(&kore, &kore.client.to_builder(), 2).await;
    cut_link();
    for node in [0, 2] {
        put_everywhere(&kore, &kore.client.to_builder(), node).await;
    }
}

/// A node that starts lets no user in until the control group's leader has confirmed its map.
#[tokio::test]
async fn a_secured_node_serves_its_users_beyond_a_cut_link() {
    let test = "a_secured_node_serves_its_users_beyond_a_cut_link";
    let Some(kore) = in_own_network(test, true).await else { return };
    let token = kore.create_user("shop", "read,write:table:*").await;
    let tls = Connector::trusting(kore.nodes.ca_file()).unwrap();
    let user = kore_client::Client::builder().timeout(TEST_TIMEOUT).tls(tls).token(token);
    cut_link();
    // By now the node would have stopped trusting a map that it could not confirm.
    tokio::time::sleep(Duration::from_secs(16)).await;
    put_everywhere(&kore, &user, 2).await;
}

#[tokio::test]
async fn the_status_reports_a_node_that_accepts_no_new_connection_from_its_peers() {
    let test = "the_status_reports_a_node_that_accepts_no_new_connection_from_its_peers";
    let Some(kore) = in_own_network(test, false).await else { return };
    let status = || kore.run("cluster status --json").status();
    until("it is healthy", async || status()["healthy"] == true).await;
    (0..2).try_for_each(|peer| network::block_new_connections(peer, 2)).unwrap();
    until("it reports the node", async || status()["problems"][0]["kind"] == "cut_off").await;
    let peers = kore.client.node_status(kore.nodes.address(0)).await.unwrap().silent_peers;
    assert!(peers.iter().all(|&it| it == NodeId(3)), "{peers:?}");
    network::heal(2).unwrap();
    until("it is healthy again", async || status()["healthy"] == true).await;
}

#[tokio::test]
async fn a_peers_stale_route_does_not_replace_the_right_one() {
    let test = "a_peers_stale_route_does_not_replace_the_right_one";
    let Some(mut kore) = in_own_network_with(test, Kore::options(5)).await else { return };
    let (mover, seed, asker) = (2, 3, 4);
    kore.run("cluster voters 1,2,3").text();
    until("the control group has moved", async || {
        let map = kore.client.describe().await.unwrap();
        !map.control.is_held_by(NodeId(4)) && !map.control.is_held_by(NodeId(5))
    })
    .await;
    kore.settle().await;
    // From now on, the map cannot change.
    [0, 1, mover, asker].into_iter().for_each(|node| kore.nodes.kill(node));
    let seeds = format!("--seeds={}", kore.nodes.address(seed));
    kore.nodes.options_mut().flags.push(seeds);
    let knows_mover = async |kore: &Kore, node| {
        let mut grpc = kore.grpc(node, &kore.client.to_builder());
        let described = grpc.describe(pb::DescribeRequest::default()).await.ok()?;
        let map = ClusterDescription::try_from(described.into_inner()).unwrap().map?;
        Some(map.members[&NodeId(3)].address == kore.nodes.address(mover))
    };
    let restart_at = |kore: &mut Kore, node, port| {
        kore.nodes.change_port(node, port);
        kore.nodes.restart(node).unwrap();
    };

    // The seed sees the node move, but not that it moves back.
    restart_at(&mut kore, mover, 7500);
    until("the seed has a route", async || knows_mover(&kore, seed).await == Some(true)).await;
    network::cut(mover, seed).unwrap();
    restart_at(&mut kore, mover, network::PORT);

    restart_at(&mut kore, asker, 7500);
    until("it has started", async || knows_mover(&kore, asker).await.is_some()).await;
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(4) {
        assert_eq!(knows_mover(&kore, asker).await, Some(true), "it took the stale route");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    assert_eq!(knows_mover(&kore, seed).await, Some(false));
}

#[tokio::test]
async fn a_node_that_loses_only_incoming_packets_gives_up_its_leaders() {
    let test = "a_node_that_loses_only_incoming_packets_gives_up_its_leaders";
    let Some(kore) = in_own_network(test, false).await else { return };
    network::lose_data(2, 10).unwrap();
    let write = async |nth| loop {
        _ = kore.client.put(key(nth), noise(100)).await;
    };
    let demoted = until("it is demoted for its loss, and leads nothing", async || {
        let status = kore.client.status().await;
        let slowness = status.members[2].status.as_ref().ok().and_then(|it| it.slowness);
        slowness.is_some_and(|it| it.bottleneck == Bottleneck::Loss)
            && status.leaders().values().all(|&leader| leader != NodeId(3))
    });
    tokio::select! {
        _ = join_all((0..64).map(write)) => unreachable!("the writers never end"),
        () = demoted => {}
    }
}

#[tokio::test]
async fn a_client_commits_at_a_leader_that_only_other_nodes_reach() {
    // With one replica, no election can move the leader to a node that the client reaches.
    let flags = vec!["--replicas=1".into()];
    let mut kore = Kore::start_with(Options { flags, ..Kore::options(3) }).await;
    kore.settle().await;
    put_everywhere(&kore, &kore.client.to_builder(), 0).await;
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut map = kore.client.describe().await.unwrap();
    let leader = Arc::make_mut(&mut map).members.get_mut(&NodeId(3)).unwrap();
    leader.address = silent.local_addr().unwrap().to_string();
    // No later map may bring the right address back.
    Arc::make_mut(&mut map).version += 1000;
    // A busy machine may make any call late, but not the first of every new client.
    until("a client has found a detour within the default timeout", async || {
        let client = kore.client.to_builder().with_map(map.clone());
        client.put(kore.key_on(0, "order"), "paid").await.unwrap();
        let hasty = client.with_timeout(Duration::from_secs(5));
        let is_in_time = hasty.put(kore.key_on(2, "order"), "paid").await.is_ok();
        client.put(kore.key_on(2, "order"), "paid").await.unwrap();
        is_in_time
    })
    .await;
}

#[tokio::test]
async fn the_status_and_backups_reach_a_node_that_only_other_nodes_reach() {
    let test = "the_status_and_backups_reach_a_node_that_only_other_nodes_reach";
    let Some(kore) = in_own_network(test, false).await else { return };
    let (store, seed) = (Store::new(), kore.nodes.address(0));
    for cut in [network::cut_clients, network::refuse_clients] {
        network::heal(2).and_then(|()| cut(2)).unwrap();
        let run = |line: &str| finish(&mut command(&format!("{line} --servers {seed}")));
        until("it is healthy", async || run("cluster status --json").status()["healthy"] == true)
            .await;
        run(&format!("backup create {}", store.location())).text();
    }
}

#[tokio::test]
async fn a_continuous_backup_leaves_connections_that_the_network_has_forgotten() {
    let test = "a_continuous_backup_leaves_connections_that_the_network_has_forgotten";
    let Some(kore) = in_own_network(test, false).await else { return };
    let store = Store::new();
    let _follower = store.follow(&kore, "");
    store.next_point().await;
    (0..3).try_for_each(network::forget_client_connections).unwrap();
    store.next_point().await;
    store.next_point().await;
}

#[tokio::test]
async fn a_tail_at_a_follower_that_has_lost_its_leader_gets_every_event() {
    let test = "a_tail_at_a_follower_that_has_lost_its_leader_gets_every_event";
    let Some(kore) = in_own_network(test, false).await else { return };
    let from = vec![ReadPosition { partition: StreamPartition(0), start: Start::OLDEST }];
    let (stream, role) = (STREAM.into(), TailRole::Any);
    let request = TailRequest { stream, stream_id: None, from, decoded: false, role };
    let pushes = kore.plain(2).await.tail(pb::TailRequest::from(request)).await;
    let (mut pushes, mut next) = (pushes.unwrap().into_inner(), 0);
    for end in [1, 2] {
        kore.client.commit(Batch::new().append(STREAM, kore.event_on(0, end))).await.unwrap();
        soon(async {
            while next < end {
                let push = Push::try_from(pushes.message().await.unwrap().unwrap()).unwrap();
                assert_eq!(push.stops, []);
                for page in push.pages {
                    assert_eq!(std::mem::replace(&mut next, page.next.0), page.first.0);
                }
            }
        })
        .await;
        cut_link();
    }
}

#[tokio::test]
async fn an_empty_node_gets_a_large_event_over_a_slow_link() {
    let test = "an_empty_node_gets_a_large_event_over_a_slow_link";
    let options = Options { flags: vec!["--log-size=1MiB".into()], ..Kore::options(3) };
    let Some(mut kore) = in_own_network_with(test, options).await else { return };
    let event = Event { value: Some(noise(3_000_000).into()), ..kore.event_on(0, "") };
    kore.client.commit(Batch::new().append(STREAM, event)).await.unwrap();
    // The log turns over, so the event must come from a peer's files.
    for _ in 0..100 {
        kore.client.put(kore.key_on(0, "filler"), noise(100_000)).await.unwrap();
    }
    kore.nodes.wipe(2).unwrap();
    network::limit_downlink(2, 4).unwrap();
    kore.nodes.restart(2).unwrap();
    let missing = async || {
        let status = kore.client.node_status(kore.nodes.address(2)).await.ok()?;
        Some(status.replicas.iter().map(|it| it.missing_events).sum::<u64>())
    };
    until("it has a hole", async || missing().await == Some(1)).await;
    until("it has the event", async || missing().await == Some(0)).await;
}
