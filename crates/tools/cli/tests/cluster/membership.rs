//! Nodes that join, leave, restart and die for good, with the load running.

use kore_control::{GroupId, NodeState};
use kore_local::Options;
use kore_model::NodeId;
use tokio::task::block_in_place;

use crate::support::command::Finished;
use crate::support::load::Load;
use crate::support::{Kore, TEST_TIMEOUT, key, until};

/// Lets the load run on meanwhile.
fn run(kore: &Kore, line: &str) -> Finished {
    block_in_place(|| kore.run(line))
}

async fn until_at_rest(kore: &Kore, nodes: usize) {
    until("that many nodes hold replicas, and nothing moves", async || {
        let health = run(kore, "cluster status --json").status();
        let all = health["nodes"].as_array().unwrap().iter();
        let holders = all.filter(|node| node["replicas"].as_u64() > Some(0)).count();
        let is_moving =
            kore.client.describe().await.unwrap().groups().any(|(_, it)| !it.leaving.is_empty());
        health["healthy"] == true && holders == nodes && !is_moving
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_nodes_grow_to_six_and_shrink_to_the_other_three() {
    let mut kore = Kore::start(3).await;
    let load = Load::with_timeout(&kore, TEST_TIMEOUT).await;
    load.advance().await;
    run(&kore, "cluster remove 1").failed(4, &["2 nodes", "3 are needed", "Add a node"]);

    (0..3).for_each(|_| _ = kore.nodes.add().unwrap());
    until("the control group has five voters", async || {
        kore.client.describe().await.unwrap().control.replicas.len() == 5
    })
    .await;
    until_at_rest(&kore, 6).await;
    for node in 0..3 {
        load.advance().await;
        let removed = run(&kore, &format!("cluster remove {}", kore.nodes.address(node)));
        assert_eq!(removed.text(), format!("node {} is removed\n", node + 1));
        assert!(block_in_place(|| kore.nodes.await_end(node)).is_some());
        kore.client.describe().await.unwrap();
    }
    until_at_rest(&kore, 3).await;

    kore.nodes.restart(0).unwrap();
    assert_eq!(block_in_place(|| kore.nodes.await_end(0)).unwrap().code(), Some(1));
    let log = std::fs::read_to_string(kore.nodes.log_file(0)).unwrap();
    assert!(log.lines().last().unwrap().contains("move the directory aside"), "{log}");
    load.advance().await;
    assert_eq!(load.audit(&kore).await, 0, "errors reached callers");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rolling_restart_lets_no_error_reach_a_caller() {
    let mut kore = Kore::start(3).await;
    let load = Load::with_timeout(&kore, TEST_TIMEOUT).await;
    for node in 0..3 {
        load.advance().await;
        assert!(block_in_place(|| kore.nodes.stop(node)).unwrap().success());
        let log = std::fs::read_to_string(kore.nodes.log_file(node)).unwrap();
        assert!(log.contains("other nodes have taken the lead"), "{log}");
        load.advance().await;
        kore.nodes.restart(node).unwrap();
        kore.settle().await;
    }
    assert_eq!(load.audit(&kore).await, 0, "errors reached callers");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dead_node_is_replaced_with_no_operator_and_may_come_back() {
    let flags = vec!["--replace-after=3s".into()];
    let mut kore = Kore::start_with(Options { flags, ..Kore::options(4) }).await;
    let load = Load::start(&kore).await;
    load.advance().await;
    kore.nodes.kill(0);
    until_at_rest(&kore, 3).await;
    assert!(run(&kore, "cluster status --wait 60s").text().contains("It holds nothing"));

    // Every partition now needs its new replica.
    kore.nodes.kill(1);
    load.advance().await;
    (0..2).for_each(|node| kore.nodes.restart(node).unwrap());
    until_at_rest(&kore, 4).await;
    load.advance().await;
    load.audit(&kore).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_drained_node_holds_nothing_until_it_is_undrained() {
    let kore = Kore::start(4).await;
    let load = Load::start(&kore).await;
    load.advance().await;
    assert_eq!(run(&kore, "cluster drain 2").text(), "node 2 is drained\n");
    assert_eq!(
        kore.client.describe().await.unwrap().members[&NodeId(2)].state,
        NodeState::Draining
    );
    until_at_rest(&kore, 3).await;
    run(&kore, "cluster voters 1,2,3").failed(4, &["node 2 is silent, draining"]);
    run(&kore, "cluster drain 9").failed(4, &["no node 9"]);
    run(&kore, "cluster undrain 2").text();
    until_at_rest(&kore, 4).await;
    load.audit(&kore).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_writes_and_failover_go_on_while_the_control_group_is_down() {
    let mut kore = Kore::start(9).await;
    // These are three apart on the ring, so no two of them share a partition.
    assert!(run(&kore, "cluster voters 1,4,7").text().contains("nodes 1, 4, 7"));
    until_at_rest(&kore, 9).await;
    let load = Load::start(&kore).await;
    // A stream's first keyed event needs the control group.
    load.advance().await;
    kore.settle().await;
    let leaders = kore.client.status().await.leaders();
    let leads = |node: &usize| {
        let mut led = leaders.iter().filter(|(_, leader)| leader.0 as usize == node + 1);
        led.any(|(group, _)| *group != GroupId::Control)
    };
    let mut voters = [0, 3, 6];
    voters.sort_by_key(leads);
    assert!(leads(&voters[2]));

    voters[..2].iter().for_each(|&node| kore.nodes.kill(node));
    assert_ne!(run(&kore, "table create other --timeout 2s").code, 0);
    load.advance().await;
    kore.nodes.kill(voters[2]);
    load.advance().await;
    assert!(kore.stranger().await.get(key("total")).await.unwrap().is_some());
    assert!(!kore.client.status().await.leaders().contains_key(&GroupId::Control));
    load.audit(&kore).await;
}
