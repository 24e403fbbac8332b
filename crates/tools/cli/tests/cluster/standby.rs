//! The runbooks of a second site. `cargo xtask backups --follow` tests a switch under load, after faults.

use std::fs;
use std::time::SystemTime;

use kore_backup::protocol::{NodeRequest, encode};
use kore_client::Client;
use kore_local::Cluster;
use kore_model::{
    CutId, CutRequest, FenceChange, LogEnd, LogIndex, NodeId, Outcome, PromotionId, RaftGroupId,
    RestorePoint, SeriesId, Term,
};
use tempfile::NamedTempFile;

use crate::backup::{self, pay, payment};
use crate::backup_follow::{Running, Store, cause_gap, events};
use crate::support::command::{Finished, command, finish};
use crate::support::{Kore, committed, key, until};

pub fn standby(store: &Store, verb: &str, flags: &str) -> Finished {
    finish(&mut command(&format!("standby {verb} {} {flags}", store.location())))
}

/// Starts one node's standby, and waits until it has the latest cut.
pub async fn stand_by(store: &Store, cluster: &Cluster, node: usize) -> Running {
    stand_by_with(store, cluster, node, "").await
}

pub async fn stand_by_with(store: &Store, cluster: &Cluster, node: usize, more: &str) -> Running {
    let (nodes, dir) = (cluster.addresses().join(","), cluster.data_dir(node));
    let flags = format!("--nodes {nodes} --into {}={}", cluster.address(node), dir.display());
    let line = format!("standby run {} {flags} {more} --metrics 127.0.0.1:0", store.location());
    let running = Running::start(command(&line));
    until("it has a cut", async || running.log().contains("follows the backup")).await;
    running
}

pub async fn catch_up(standby: &Running) {
    let since = SystemTime::now();
    until("the standby has caught up", async || {
        let waited = since.elapsed().unwrap().as_secs_f64();
        standby.metric("kore_backup_lag_seconds").await < waited
    })
    .await;
}

pub async fn take_over(mut machines: Vec<Running>, cluster: &mut Cluster) -> Client {
    for machine in &mut machines {
        until("it is promoted", async || machine.child.try_wait().unwrap().is_some()).await;
        assert!(machine.child.wait().unwrap().success());
    }
    backup::start(cluster);
    backup::connect(cluster).await
}

pub async fn is_fenced(client: &Client) -> bool {
    let outcome = client.commit_outcome(kore_model::Batch::new().put(key("probe"), "")).await;
    match outcome {
        Outcome::Committed(_) => false,
        Outcome::NotAttempted(why) if why.to_string().contains("standby") => true,
        other => panic!("a batch that meets the fence must be told so, and not {other:?}"),
    }
}

#[tokio::test]
async fn a_planned_switch_to_the_standby_and_back_loses_nothing() {
    let (mut kore, store) = (Kore::start(1).await, Store::new());
    let follower = store.follow(&kore, "");
    store.next_point().await;
    let mut second = Cluster::prepare(Kore::options(3)).unwrap();
    let mut machines = vec![stand_by(&store, &second, 0).await];
    pay(&kore, 0..20).await;
    drop(stand_by(&store, &second, 1).await);
    machines.push(stand_by(&store, &second, 1).await);
    kore.client.create_table("later").await.unwrap();
    let receipt = committed(kore.client.commit_outcome(payment(20)).await);
    standby(&store, "promote", "").failed(2, &["--yes"]);
    assert_eq!(standby(&store, "promote", "--yes --json").json()["nothing_lost"], true);
    standby(&store, "cancel", "").failed(1, &["has been promoted"]);
    drop(follower);
    kore.nodes.kill(0);
    kore.nodes.restart(0).unwrap();
    kore.settle().await;
    assert!(is_fenced(&kore.stranger().await).await);
    let status = kore.run("cluster status");
    assert!(status.stdout.contains("A standby is taking over"), "{}", status.stdout);

    machines.push(stand_by(&store, &second, 2).await);
    let client = take_over(machines, &mut second).await;
    assert_eq!(committed(client.commit_outcome(payment(20)).await), receipt);
    client.put(kore_model::Key::new("later", "key"), "").await.unwrap();
    assert_eq!(events(&second), 21);

    let (back, mut first) = (Store::new(), Cluster::prepare(Kore::options(1)).unwrap());
    let _follower = back.follow(&kore, &format!("--servers {}", second.address(0)));
    back.next_point().await;
    let machine = stand_by(&back, &first, 0).await;
    committed(client.commit_outcome(payment(21)).await);
    standby(&back, "promote", "--yes").text();
    let client = take_over(vec![machine], &mut first).await;
    assert!(client.get(key("order/21")).await.unwrap().is_some());
    assert_eq!(events(&first), 22);
}

#[tokio::test]
async fn a_standby_outlasts_a_gap_and_a_lost_site_which_is_fenced_when_it_returns() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    let follower = store.follow(&kore, "");
    store.next_point().await;
    let mut second = Cluster::prepare(Kore::options(1)).unwrap();
    let machine = stand_by_with(&store, &second, 0, "--lease 4s").await;
    drop(follower);
    pay(&kore, 0..10).await;
    cause_gap(&kore).await;
    let follower = store.follow(&kore, "");
    catch_up(&machine).await;
    assert!(machine.log().contains("have a gap"));
    drop(follower);
    pay(&kore, 10..15).await;

    standby(&store, "promote", "--yes --wait 1ms").failed(1, &["--site-is-lost"]);
    assert_eq!(
        standby(&store, "promote", "--yes --site-is-lost --json").json()["nothing_lost"],
        false
    );
    let _follower = store.follow(&kore, "");
    until("the old cluster is fenced", async || is_fenced(&kore.client).await).await;
    let client = take_over(vec![machine], &mut second).await;
    assert!(client.get(key("order/10")).await.unwrap().is_none());
    assert_eq!(events(&second), 10);
}

#[tokio::test]
async fn a_cluster_commits_again_once_its_standbys_promotion_is_cancelled() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    standby(&store, "promote", "--yes").failed(1, &["no continuous backup"]);
    let follower = store.follow(&kore, "");
    store.next_point().await;
    drop(follower);
    standby(&store, "promote", "--yes --wait 1ms").failed(1, &["kore standby cancel"]);
    let _follower = store.follow(&kore, "");
    until("it is fenced", async || is_fenced(&kore.client).await).await;
    standby(&store, "cancel", "").text();
    until("it commits again", async || !is_fenced(&kore.client).await).await;
    store.next_point().await;
    pay(&kore, 0..10).await;
}

/// Asks for a promotion while no follower runs, so that it stays undecided.
fn request_promotion(store: &Store) {
    standby(store, "promote", "--yes --wait 1ms").failed(1, &["kore standby cancel"]);
}

/// Fences the cluster for an undecided promotion, and leaves no follower running.
pub async fn fence(kore: &Kore, store: &Store) {
    let follower = store.follow(kore, "");
    store.next_point().await;
    drop(follower);
    request_promotion(store);
    let _follower = store.follow(kore, "");
    until("it is fenced", async || is_fenced(&kore.client).await).await;
    store.next_point().await;
}

#[tokio::test]
async fn a_fenced_cluster_answers_the_retry_of_a_committed_batch_with_its_receipt() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    let receipt = committed(kore.client.commit_outcome(payment(0)).await);
    fence(&kore, &store).await;
    assert_eq!(committed(kore.stranger().await.commit_outcome(payment(0)).await), receipt);
}

#[tokio::test]
async fn a_fence_is_lifted_though_the_follower_missed_the_cancellation_of_its_own_promotion() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    fence(&kore, &store).await;
    standby(&store, "cancel", "").text();
    request_promotion(&store);
    standby(&store, "cancel", "").text();
    let _follower = store.follow(&kore, "");
    store.next_point().await;
    assert!(!is_fenced(&kore.client).await);
}

#[tokio::test]
async fn a_follower_that_may_only_read_goes_on_at_a_promotion_and_fences_nothing() {
    let (kore, store) = (Kore::secured(1).await, Store::new());
    let follow_with = async |right: &str| {
        let login = NamedTempFile::new().unwrap();
        let token = kore.create_user(right, &format!("{right}:backup")).await;
        fs::write(&login, token.expose()).unwrap();
        (store.follow(&kore, &format!("--token-file {}", login.path().display())), login)
    };
    let reader = follow_with("read").await;
    store.next_point().await;
    request_promotion(&store);
    for _ in 0..2 {
        store.next_point().await;
    }
    assert!(!is_fenced(&kore.client).await);
    assert!(reader.0.log().contains("needs the right admin:backup"));
    drop(reader);

    let _admin = follow_with("admin").await;
    assert_eq!(standby(&store, "promote", "--yes --json").json()["nothing_lost"], true);
    assert!(is_fenced(&kore.client).await);
}

#[tokio::test]
async fn a_node_refuses_a_restore_point_with_a_fence_from_a_user_who_may_only_read() {
    let kore = Kore::secured(1).await;
    let client = kore.log_in(&kore.create_user("archive", "read:backup").await).await;
    let node = client.backup_connection(&client.map(), NodeId(1)).await.unwrap();
    let (id, after) = (CutId(1), LogEnd { term: Term(0), index: LogIndex(0) });
    let promotion = PromotionId(1);
    for fence in [None, Some(FenceChange::Raise(promotion)), Some(FenceChange::Lift(promotion))] {
        let point = RestorePoint { series: SeriesId(1), id, stored: id, fence };
        let steps = NodeRequest::Steps(vec![(RaftGroupId(0), CutRequest::Mark { point, after })]);
        let refusal = node.call(encode(&steps)).await.err().map(|it| it.to_string());
        assert_eq!(refusal.map(|it| it.contains("admin:backup")), fence.map(|_| true));
    }
}

#[tokio::test]
async fn a_standby_deletes_nothing_that_it_did_not_write() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    let _follower = store.follow(&kore, "");
    store.next_point().await;
    let second = Cluster::prepare(Kore::options(1)).unwrap();
    drop(stand_by(&store, &second, 0).await);
    standby(&store, "promote", "--yes").text();
    let (address, dir) = (second.address(0), second.data_dir(0));
    let flags = format!("--nodes {address} --into {address}={}", dir.display());

    standby(&store, "run", &format!("{flags} --label other")).failed(1, &["Nothing was deleted"]);
    fs::write(dir.join("notes"), "").unwrap();
    standby(&store, "run", &flags).failed(1, &["it has notes"]);
    fs::remove_file(dir.join("notes")).unwrap();
    // What is left looks like the work of an unfinished `kore restore`.
    fs::remove_file(dir.join("standby")).unwrap();
    standby(&store, "run", &flags).failed(1, &["is not empty"]);
    assert!(dir.join("checkpoints").exists());
}

#[tokio::test]
#[should_panic(expected = "known issue 2111")]
async fn a_writer_to_the_store_who_has_no_token_cannot_fence_a_secured_cluster() {
    let (kore, store) = (Kore::secured(1).await, Store::new());
    let _follower = store.follow(&kore, "");
    store.next_point().await;
    standby(&store, "promote", "--yes");
    assert!(!is_fenced(&kore.client).await, "known issue 2111: it is fenced");
}
