//! What is taken away is gone on open connections too, and no fault brings it back.

use futures::StreamExt;
use kore_client::{ClientBuilder, Consumer, ConsumerRecord, Error, Fetch, Start, UserChange};
use kore_local::Options;
use kore_model::{NodeId, Offset, StreamPartition};
use kore_wire::{framed, login, pb};
use tokio::io::AsyncWriteExt;

use super::{UNAUTHENTICATED, denied, refusal, until_closed};
use crate::support::command::finish;
use crate::support::users::grants;
use crate::support::{Kore, STREAM, TEST_TIMEOUT, key, soon, until};

const OLDEST: Start = Start::Offset(Offset(0));

async fn next_events(consumer: &mut Consumer) -> Result<Vec<ConsumerRecord>, Error> {
    loop {
        let events = soon(consumer.poll()).await?;
        if !events.is_empty() {
            return Ok(events);
        }
    }
}

#[tokio::test]
async fn a_revoked_token_loses_its_connections_tails_and_consumers_and_the_other_goes_on() {
    let kore = Kore::secured(3).await;
    let rights = "read,write:table:* read:stream:* read,write:group:*";
    let (token, (spare, _)) =
        (kore.create_user("app", rights).await, kore.client.create_token("app").await.unwrap());
    let (client, survivor) = (kore.log_in(&token).await, kore.log_in(&spare).await);
    client.put(key("k"), "before").await.unwrap();
    let mut tail = client.tail(STREAM, OLDEST).await.unwrap();
    let mut consumer = client.consumer("ledger", STREAM).start(OLDEST).join().await.unwrap();
    kore.client.append(STREAM, kore.event_on(0, "before")).await.unwrap();
    soon(tail.next()).await.unwrap().unwrap();
    assert_eq!(next_events(&mut consumer).await.unwrap().len(), 1);
    let mut idle = kore.tls(kore.nodes.address(1)).await;
    login::log_in(&mut idle, Some(&token)).await.unwrap().unwrap();
    idle.write_all(&framed::MAGIC).await.unwrap();
    let mut grpc = kore.grpc(2, &kore.settings(&token));
    let mut pipeline = grpc.pipeline(futures::stream::pending()).await.unwrap().into_inner();

    kore.revoke(&token).await;
    kore.client.append(STREAM, kore.event_on(0, "after")).await.unwrap();
    assert_eq!(refusal(soon(tail.next()).await.unwrap()), UNAUTHENTICATED);
    assert_eq!(refusal(next_events(&mut consumer).await), UNAUTHENTICATED);
    assert_eq!(until_closed(idle).await, b"");
    assert!(soon(pipeline.message()).await.is_err());
    // A call that meets the closing of its connection cannot know that it was not run.
    until("it is told why", async || {
        client.put(key("k"), "after").await.unwrap_err() == Error::NotAttempted(UNAUTHENTICATED)
    })
    .await;
    assert_eq!(survivor.get(key("k")).await.unwrap().unwrap().value, "before");
}

#[tokio::test]
async fn a_revoked_right_stops_a_tail_and_a_fetch_that_is_waiting() {
    let kore = Kore::secured(3).await;
    let token = kore.create_user("app", "read:stream:* read:table:*").await;
    let client = kore.log_in(&token).await;
    let mut tail = client.tail(STREAM, OLDEST).await.unwrap();
    kore.client.append(STREAM, kore.event_on(1, "before")).await.unwrap();
    soon(tail.next()).await.unwrap().unwrap();
    let fetch = Fetch { wait: TEST_TIMEOUT, ..Fetch::new(STREAM, StreamPartition(0), OLDEST) };
    let fetching = client.clone();
    let fetch = tokio::spawn(async move { fetching.fetch(fetch).await });
    client.fetch(Fetch::new(STREAM, StreamPartition(0), OLDEST)).await.unwrap();

    kore.alter_user("app", UserChange::Revoke(grants("read:stream:*"))).await;
    kore.client.append(STREAM, kore.event_on(0, "after")).await.unwrap();
    let denied = denied("app", "read:stream:payments");
    assert_eq!(refusal(soon(tail.next()).await.unwrap()), denied);
    assert_eq!(refusal(fetch.await.unwrap()), denied);
    client.get(key("k")).await.unwrap();
}

#[tokio::test]
async fn an_old_disk_does_not_bring_a_revoked_token_back() {
    let mut kore = Kore::secured(3).await;
    let (token, kept) = (kore.create_user("gone", "").await, kore.create_user("kept", "").await);
    kore.alter_user("gone", UserChange::Grant(grants("read:stream:*"))).await;
    // The node learns nothing while it is down, which is all that an old disk comes to.
    kore.nodes.stop(2).unwrap();
    kore.revoke(&token).await;
    kore.nodes.kill_all();

    // Alone, it cannot know, so it lets no user in. Root can come, to repair things.
    kore.nodes.restart(2).unwrap();
    let describe = async |kore: &Kore, settings| {
        let described = kore.grpc(2, &settings).describe(pb::DescribeRequest::default()).await;
        described.map(drop).map_err(|status| kore_wire::status::from_status(&status))
    };
    until("root is let in", async || describe(&kore, kore.client.to_builder()).await.is_ok()).await;
    let alone = describe(&kore, kore.settings(&token)).await;
    assert!(matches!(&alone, Err(Some(why)) if why.is_retryable()), "{alone:?}");

    let mut trust = kore.command(&format!("cluster trust-disk {} --yes", kore.nodes.address(2)));
    finish(trust.env("KORE_TOKEN", kept.expose())).failed(4, &["lets in only root"]);

    (0..2).for_each(|node| kore.nodes.restart(node).unwrap());
    until("it has caught up", async || {
        describe(&kore, kore.settings(&token)).await.unwrap_err() == Some(UNAUTHENTICATED)
    })
    .await;
    describe(&kore, kore.settings(&kept)).await.unwrap();
}

/// Whether the node, asked directly, serves the stream's events to this token.
async fn serves_events(kore: &Kore, node: usize, settings: &ClientBuilder) -> bool {
    let mut grpc = kore.grpc(node, settings);
    for partition in 0..Kore::PARTITIONS {
        let fetch =
            Fetch { direct: true, ..Fetch::new(STREAM, StreamPartition(partition), OLDEST) };
        if let Ok(answer) = grpc.fetch(pb::FetchRequest::from(fetch)).await
            && matches!(answer.into_inner().result, Some(pb::fetch_response::Result::Page(_)))
        {
            return true;
        }
    }
    false
}

/// Each node leads its own partitions, whatever becomes of the others.
async fn with_one_replica() -> Kore {
    let flags = vec!["--replicas=1".into()];
    Kore::start_with(Options { secure: true, flags, ..Kore::options(3) }).await
}

/// The node cannot tell whether its peers are frozen, or are revoking the token without it.
#[tokio::test]
async fn a_node_that_is_cut_off_serves_only_root() {
    let mut kore = with_one_replica().await;
    let token = kore.create_user("app", "read:stream:*").await;
    let (app, root) = (kore.settings(&token), kore.client.to_builder());
    until("the user is served", async || serves_events(&kore, 2, &app).await).await;
    let mut idle = kore.tls(kore.nodes.address(2)).await;
    login::log_in(&mut idle, Some(&token)).await.unwrap().unwrap();
    idle.write_all(&framed::MAGIC).await.unwrap();

    (0..2).for_each(|node| kore.nodes.freeze(node));
    assert_eq!(until_closed(idle).await, b"");
    assert!(!serves_events(&kore, 2, &app).await);
    kore.grpc(2, &root).describe(pb::DescribeRequest::default()).await.unwrap();

    (0..2).for_each(|node| kore.nodes.thaw(node));
    until("the user is served again", async || serves_events(&kore, 2, &app).await).await;
}

#[tokio::test]
async fn a_node_that_restarts_alone_and_leads_its_own_partitions_lets_no_user_in() {
    let mut kore = with_one_replica().await;
    let token = kore.create_user("gone", "").await;
    kore.alter_user("gone", UserChange::Grant(grants("read:stream:*"))).await;
    kore.nodes.stop(2).unwrap();
    kore.revoke(&token).await;
    kore.nodes.kill_all();
    kore.nodes.restart(2).unwrap();
    let (gone, root) = (kore.settings(&token), kore.client.to_builder());
    let describe = async |it| kore.grpc(2, it).describe(pb::DescribeRequest::default()).await;
    until("root is let in", async || describe(&root).await.is_ok()).await;
    // Each attempt waits some seconds for the node to catch up.
    for _ in 0..2 {
        describe(&gone).await.unwrap_err();
    }
}

#[tokio::test]
async fn a_node_that_refuses_the_caller_has_not_confirmed_its_change() {
    let kore = Kore::secured(3).await;
    let root = kore.client.to_builder();
    kore.create_user("app", "").await;
    kore.alter_user("app", UserChange::Grant(grants("read:stream:*"))).await;
    std::fs::remove_file(kore.nodes.node_certs_dir(2).join("root.hash")).unwrap();
    until("root is refused there", async || {
        kore.grpc(2, &root).describe(pb::DescribeRequest::default()).await.is_err()
    })
    .await;
    let altered = kore.client.alter_user("app", UserChange::Drop).await.unwrap();
    assert!(altered.unconfirmed.contains(&NodeId(3)), "{altered:?}");
}

/// Otherwise one greedy user at the control group's leader would lock out all users everywhere.
#[tokio::test]
async fn a_node_confirms_its_users_though_its_peers_have_no_room_for_a_client() {
    let mut kore = Kore::secured(3).await;
    let token = kore.create_user("app", "").await;
    let map = kore.client.map();
    let index = |nth: usize| kore.nodes.node_at(&map.members[&map.control.replicas[nth]].address);
    let [first, second, last] = [0, 1, 2].map(|nth| index(nth).unwrap());
    let unlimited = kore.nodes.options_mut().binary.clone();
    // Clients get only the first 76% of the descriptors.
    kore.limit_descriptors(2000, 1530);
    for node in [first, second, last] {
        if node == last {
            kore.nodes.options_mut().binary = unlimited.clone();
        }
        kore.nodes.kill(node);
        kore.nodes.restart(node).unwrap();
        kore.nodes.wait_ready().unwrap();
    }

    let root = kore.client.to_builder();
    let partition = Some(pb::StreamPartitionRef { stream: STREAM.into(), partition: 0 });
    let end = pb::EndOffsetRequest { partition, ..Default::default() };
    let refusal = kore.grpc(first, &root).end_offset(end).await.unwrap_err();
    assert_eq!(refusal.code(), tonic::Code::ResourceExhausted);
    let app = kore.settings(&token);
    until("the user is let in", async || {
        kore.grpc(last, &app).describe(pb::DescribeRequest::default()).await.is_ok()
    })
    .await;
}

#[tokio::test]
async fn a_fetch_and_a_group_call_that_cross_the_rotation_of_their_token_are_retried() {
    let kore = Kore::secured(1).await;
    let old = kore.create_user("app", "read:stream:* read:group:*").await;
    let (new, _) = kore.client.create_token("app").await.unwrap();
    kore.revoke(&old).await;
    let file = kore.nodes.dir().join("app.token");
    std::fs::write(&file, new.expose()).unwrap();
    let settings = kore.settings(&new).with_files(None, Some(file.clone())).unwrap();
    let client = settings.connect(kore.nodes.addresses()).await.unwrap();
    let fetch = || client.fetch(Fetch::new(STREAM, StreamPartition(0), OLDEST));
    fetch().await.unwrap();

    // A node holds a request with an unknown token for half a second, in case the token is new.
    std::fs::write(&file, old.expose()).unwrap();
    let rotate = async {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        std::fs::write(&file, new.expose()).unwrap();
    };
    let group = "ledger".into();
    let offsets =
        client.call_group(&group, kore_wire::NativeGroupRequest::FetchOffsets(Vec::new()));
    let ((), page, offsets) = tokio::join!(biased; rotate, fetch(), offsets);
    assert!(page.is_ok() && offsets.is_ok(), "{page:?}, {offsets:?}");

    std::fs::write(&file, old.expose()).unwrap();
    assert_eq!(refusal(fetch().await), UNAUTHENTICATED);
}

#[tokio::test]
async fn a_node_without_a_quorum_tells_its_monitor_so_and_nothing_else() {
    let options = kore_local::Options { secure: true, reserves_http: true, ..Kore::options(3) };
    let mut kore = Kore::start_with(options).await;
    let (monitor, app) = (
        kore.create_user("monitor", "read:cluster").await,
        kore.create_user("app", "read:table:*").await,
    );
    let http = kore.http(0);
    let [monitor, app] =
        [monitor, app].map(|it| http.with("authorization", &format!("Bearer {}", it.expose())));
    assert!(monitor.get("/metrics").await.text.contains("kore_keys"));
    kore.nodes.kill(1);
    kore.nodes.kill(2);
    until("it serves no user", async || app.get("/metrics").await.status == 503).await;
    let metrics = monitor.get("/metrics").await;
    assert!(metrics.status == 200 && !metrics.text.contains("kore_keys"), "{}", metrics.text);
    assert!(monitor.metric(r#"kore_raft_groups{state="leaderless"}"#).await > 0.0);
    assert_eq!(monitor.get("/readyz").await.status, 503);
}
