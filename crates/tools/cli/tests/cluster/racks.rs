//! A member's rack can change at a restart, and the status and the probes say when a stop is safe.

use std::collections::BTreeSet;
use std::fs;

use kore_local::{Cluster, Options};
use kore_stored::{ChangedRacks, Shell};

use crate::stored_data::{archive, start_old, unpack_for};
use crate::support::load::Load;
use crate::support::{Kore, until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn racks_that_are_given_at_restarts_move_replicas_apart_under_load() {
    let mut kore = Kore::start(4).await;
    let load = Load::start(&kore).await;
    let racks = ["a", "b", "c", "c"];
    kore.nodes.options_mut().own_flags = racks.map(|rack| vec![format!("--rack={rack}")]).into();
    let says_so =
        |kore: &Kore| kore.run("cluster status").stdout.contains("Only some nodes have a rack");
    for node in 0..racks.len() {
        kore.nodes.stop(node);
        kore.nodes.restart(node).unwrap();
        kore.nodes.wait_ready().unwrap();
        until("the status says whether any lacks a rack", async || says_so(&kore) == (node < 3))
            .await;
    }
    let are_apart = async |kore: &Kore| {
        let Ok(map) = kore.client.describe().await else { return false };
        map.placements.iter().all(|placement| {
            let racks = BTreeSet::from_iter(placement.holders().map(|it| &*map.members[&it].rack));
            racks == ["a", "b", "c"].into() && placement.leaving.is_empty()
        })
    };
    until("each group has a replica in each rack", async || are_apart(&kore).await).await;

    // A node that is started with no rack keeps its own.
    kore.nodes.options_mut().own_flags.clear();
    kore.nodes.stop(0);
    kore.nodes.restart(0).unwrap();
    kore.settle().await;
    assert!(are_apart(&kore).await);

    [2, 3].into_iter().for_each(|node| kore.nodes.kill(node));
    load.advance().await;
    load.audit(&kore).await;
}

#[tokio::test]
async fn the_status_names_a_rack_whose_loss_would_stop_partitions() {
    let own_flags = ["a", "a", "b"].map(|rack| vec![format!("--rack={rack}")]).into();
    let mut kore = Kore::start_with(Options { own_flags, ..Kore::options(3) }).await;
    let status = kore.run("cluster status --wait 60s");
    assert!(status.text().contains("The loss of rack a would stop 5 partitions"), "{status:?}");
    assert!(status.text().contains("and the control group") && !status.text().contains("rack b"));

    kore.nodes.options_mut().own_flags[1] = vec!["--rack=c".into()];
    kore.nodes.restart(1).unwrap();
    let is_spread = async || !kore.run("cluster status --wait 60s").text().contains("The loss of");
    until("no rack is named", is_spread).await;
}

#[tokio::test]
async fn a_node_is_strictly_ready_only_while_another_may_stop() {
    let mut kore = Kore::start_with_http(3).await;
    let (first, last) = (kore.http(0), kore.http(2));
    until("it is ready", async || first.get("/readyz/strict").await.status == 200).await;

    // A rebooted node cannot end its probation, because it does not hear the second.
    kore.nodes.forget_flush_record(2);
    kore.nodes.kill(2);
    kore.nodes.freeze(1);
    kore.nodes.restart(2).unwrap();
    for http in [&first, &last] {
        let is_refused = async || {
            http.send("GET", "/readyz/strict", None).await.is_ok_and(|it| it.status == 503)
        };
        until("it is not ready", is_refused).await;
    }
    kore.nodes.thaw(1);
    for http in [&first, &last] {
        until("it is ready", async || http.get("/readyz/strict").await.status == 200).await;
    }
}

/// Each of the moves needs voters that replay the control group's log from its start.
fn move_voters_away_and_back(shell: &Shell) {
    for voters in ["4,5,6", "1,2,3", "2,4,6"] {
        shell.read(&format!("cluster voters {voters}")).unwrap();
        shell.read(&format!("table create after-{}", voters.replace(',', "-"))).unwrap();
        shell.run("cluster status --wait 60s").unwrap();
    }
}

fn assert_all_had_one_map(nodes: &Cluster) {
    for log in (0..nodes.nodes()).map(|node| fs::read_to_string(nodes.log_file(node)).unwrap()) {
        assert!(!log.contains("another map") && !log.contains("control group lost"), "{log}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_voters_after_a_change_of_racks_lose_nothing() {
    let mut kore = Kore::start(6).await;
    let load = Load::start(&kore).await;
    let racks = ["d", "e", "f", "a", "b", "c"];
    kore.nodes.options_mut().own_flags = racks.map(|rack| vec![format!("--rack={rack}")]).into();
    for node in 0..racks.len() {
        kore.nodes.stop(node);
        kore.nodes.restart(node).unwrap();
        kore.settle().await;
    }
    move_voters_away_and_back(&Shell::of(&mut kore.nodes));
    assert_all_had_one_map(&kore.nodes);
    load.audit(&kore).await;
}

#[tokio::test]
async fn directories_whose_racks_an_earlier_release_changed_take_new_voters() {
    let _room = Kore::room().await;
    let (mut nodes, stored): (_, ChangedRacks) =
        unpack_for(&archive("changed-racks/42b4994d"), Kore::options(ChangedRacks::NODES));
    nodes.options_mut().partitions = ChangedRacks::PARTITIONS;
    start_old(&mut nodes);
    let shell = Shell::of(&mut nodes);
    move_voters_away_and_back(&shell);
    stored.check(&shell).unwrap();

    // An empty directory has no map from before the change, and a restart replays the log again.
    nodes.wipe(1).unwrap();
    nodes.restart(1).unwrap();
    nodes.wait_ready().unwrap();
    shell.run("cluster status --wait 60s").unwrap();
    nodes.kill_all();
    start_old(&mut nodes);
    shell.read("table create last").unwrap();
    stored.check(&shell).unwrap();
    assert_all_had_one_map(&nodes);
}
