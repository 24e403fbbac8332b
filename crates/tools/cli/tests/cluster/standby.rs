//! The runbooks of a second site. `cargo xtask backups --follow` tests a switch under load, after faults.

use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime};

use kore_backup::protocol::{NodeRequest, NodeResponse, decode, encode};
use kore_client::Client;
use kore_local::Cluster;
use kore_model::{
    CutId, CutRequest, CutResponse, FenceChange, LogEnd, LogIndex, NodeId, Outcome, PromotionId,
    RaftGroupId, RestorePoint, SeriesId, Term,
};
use tempfile::NamedTempFile;

use crate::backup::{self, pay, payment};
use crate::backup_follow::{Running, Store, cause_gap, events};
use crate::support::command::{Finished, command, finish};
use crate::support::{Kore, STREAM, TABLE, committed, key, until};

fn standby(store: &Store, verb: &str, flags: &str) -> Finished {
    finish(&mut command(&format!("standby {verb} {} {flags}", store.location())))
}

/// Starts one node's standby, and waits until it has the latest cut.
async fn stand_by(store: &Store, cluster: &Cluster, node: usize) -> Running {
    let (nodes, dir) = (cluster.addresses().join(","), cluster.data_dir(node));
    let flags = format!("--nodes {nodes} --into {}={}", cluster.address(node), dir.display());
    let line = format!("standby run {} {flags} --metrics 127.0.0.1:0", store.location());
    let running = Running::start(command(&line));
    until("it has a cut", async || running.log().contains("follows the backup")).await;
    running
}

async fn catch_up(standby: &Running) {
    let since = SystemTime::now();
    until("the standby has caught up", async || {
        let waited = since.elapsed().unwrap().as_secs_f64();
        standby.metric("kore_backup_lag_seconds").await < waited
    })
    .await;
}

async fn take_over(mut machines: Vec<Running>, cluster: &mut Cluster) -> Client {
    for machine in &mut machines {
        until("it is promoted", async || machine.child.try_wait().unwrap().is_some()).await;
        assert!(machine.child.wait().unwrap().success());
    }
    backup::start(cluster);
    backup::connect(cluster).await
}

async fn is_fenced(client: &Client) -> bool {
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
    let machine = stand_by(&store, &second, 0).await;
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
async fn fence(kore: &Kore, store: &Store) {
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
async fn a_fenced_cluster_changes_no_table_stream_or_user_until_the_fence_is_lifted() {
    let (kore, store) = (Kore::secured(3).await, Store::new());
    fence(&kore, &store).await;
    let changes = [
        "table create later".to_owned(),
        "table create ordered --ordered".into(),
        "stream create later".into(),
        format!("stream alter {STREAM} --quota 1GiB"),
        format!("stream drop {STREAM} --yes"),
        format!("table drop {TABLE} --yes"),
        "user create later".into(),
    ];
    for change in &changes {
        assert!(kore.run(change).stderr.contains("its standby is taking over"), "{change}");
    }
    standby(&store, "cancel", "").text();
    let _follower = store.follow(&kore, "");
    until("it commits again", async || !is_fenced(&kore.client).await).await;
    changes.iter().for_each(|change| _ = kore.run(change).text());
}

#[tokio::test]
async fn a_fenced_cluster_says_why_it_lists_and_describes_no_group() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    fence(&kore, &store).await;
    for line in ["group list", "group describe ledger"] {
        assert!(kore.run(line).stderr.contains("its standby is taking over"), "{line}");
    }
}

#[tokio::test]
async fn a_user_who_may_only_read_a_backup_soon_gets_no_more_pauses_while_an_admin_does() {
    let kore = Kore::secured(1).await;
    let pause = async |client: &Client| {
        let node = client.backup_connection(&client.map(), NodeId(1)).await.unwrap();
        let steps = NodeRequest::Steps(vec![(RaftGroupId(0), CutRequest::Pause(Duration::MAX))]);
        match decode(&node.call(encode(&steps)).await.unwrap()) {
            Some(NodeResponse::Steps(mut answers)) => answers.remove(0),
            other => panic!("steps got {other:?}"),
        }
    };
    let reader = kore.log_in(&kore.create_user("archive", "read:backup").await).await;
    until("its ration is spent", async || pause(&reader).await == CutResponse::Rationed).await;
    assert_ne!(pause(&kore.client).await, CutResponse::Rationed);
}

/// Leaves a cluster that knows of its standby, with no follower running.
async fn announce_standby(kore: &Kore, store: &Store) {
    let _follower = store.follow(kore, "");
    store.next_point().await;
    stand_by(store, &Cluster::prepare(Kore::options(1)).unwrap(), 0).await;
    for _ in 0..2 {
        store.next_point().await;
    }
}

fn restart_all(kore: &mut Kore, nodes: usize) {
    (0..nodes).for_each(|node| kore.nodes.kill(node));
    (0..nodes).for_each(|node| kore.nodes.restart(node).unwrap());
}

#[tokio::test]
async fn a_lost_site_that_returns_without_its_follower_takes_no_write() {
    let (mut kore, store) = (Kore::start(3).await, Store::new());
    announce_standby(&kore, &store).await;
    standby(&store, "promote", "--yes --site-is-lost").text();
    restart_all(&mut kore, 3);
    assert!(is_fenced(&kore.client).await);
    assert!(kore.run("table create later").stderr.contains("kore standby forget"));
    assert!(kore.run("cluster status").stdout.contains("kore standby forget"));

    let _follower = store.follow(&kore, "");
    store.next_point().await;
    kore.run("standby forget").text();
    assert!(is_fenced(&kore.client).await);
}

#[tokio::test]
async fn a_cluster_whose_standby_was_not_promoted_needs_its_follower_only_after_all_nodes_restart()
{
    let (mut kore, store) = (Kore::secured(3).await, Store::new());
    announce_standby(&kore, &store).await;
    let has_passed = async |kore: &Kore, node: usize| {
        let ask = async || {
            let (map, node) = (kore.client.map(), NodeId(node as u32 + 1));
            let node = kore.client.backup_connection(&map, node).await.ok()?;
            decode(&node.call(encode(&NodeRequest::HasPassedCheck)).await.ok()?)
        };
        until("it takes writes", async || matches!(ask().await, Some(NodeResponse::Done))).await;
    };
    for node in 0..3 {
        kore.nodes.kill(node);
        kore.nodes.restart(node).unwrap();
        has_passed(&kore, node).await;
        kore.settle().await;
    }
    pay(&kore, 0..10).await;

    for (has_follower, payments) in [(true, 10..20), (false, 20..30)] {
        restart_all(&mut kore, 3);
        kore.client.get(key("probe")).await.unwrap();
        let _follower = has_follower.then(|| store.follow(&kore, ""));
        if !has_follower {
            kore.run(&format!("standby forget {}", store.location())).text();
        }
        for node in 0..3 {
            has_passed(&kore, node).await;
        }
        pay(&kore, payments).await;
    }
}

/// Overwrites the bases' objects, so that whoever copies one fails.
fn spoil_bases(dir: &Path) {
    for path in fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()) {
        match path.file_name().unwrap().to_str().unwrap() {
            "log" | "manifest" => {}
            _ if path.is_dir() => spoil_bases(&path),
            _ => fs::write(&path, vec![0; fs::read(&path).unwrap().len()]).unwrap(),
        }
    }
}

#[tokio::test]
async fn a_standby_that_was_killed_reads_no_base_again_unless_its_files_lack_events() {
    for has_lost_events in [false, true] {
        let (kore, store) = (Kore::start(1).await, Store::new());
        pay(&kore, 0..10).await;
        let _follower = store.follow(&kore, "");
        store.next_point().await;
        let mut second = Cluster::prepare(Kore::options(1)).unwrap();
        let machine = stand_by(&store, &second, 0).await;
        pay(&kore, 10..20).await;
        catch_up(&machine).await;
        drop(machine);
        pay(&kore, 20..30).await;
        match has_lost_events {
            true => fs::remove_dir_all(second.data_dir(0).join("events")).unwrap(),
            false => spoil_bases(store.location().as_ref()),
        }

        let machine = stand_by(&store, &second, 0).await;
        assert_eq!(machine.log().contains("begins from a base"), has_lost_events);
        let receipt = committed(kore.client.commit_outcome(payment(30)).await);
        standby(&store, "promote", "--yes").text();
        let client = take_over(vec![machine], &mut second).await;
        assert_eq!(committed(client.commit_outcome(payment(30)).await), receipt);
        for order in 0..=30 {
            assert!(client.get(key(format!("order/{order}"))).await.unwrap().is_some());
        }
        assert_eq!(events(&second), 31);
    }
}
