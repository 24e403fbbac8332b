//! `kore cluster recover`, on real processes.

use std::os::unix::fs::FileExt;

use kore_model::Batch;

use crate::support::load::Load;
use crate::support::{Kore, STREAM, committed, key, until};

async fn says(kore: &Kore, phrase: &str) {
    until(phrase, async || kore.run("cluster status --timeout 2s").stdout.contains(phrase)).await;
}

#[tokio::test]
async fn one_survivor_brings_the_cluster_back_and_the_lost_nodes_stay_out() {
    let mut kore = Kore::start(3).await;
    let load = Load::start(&kore).await;
    load.advance().await;
    load.audit(&kore).await;
    kore.settle().await;
    let (total, events) = (kore.value(&key("total")).await, kore.values(1).await);
    kore.nodes.wipe(1).unwrap();
    kore.nodes.kill(2);
    kore.nodes.restart(1).unwrap();
    says(&kore, "kore cluster recover").await;

    let shown = kore.run("cluster recover --timeout 2s");
    shown.failed(2, &["cannot be undone", "--yes", "Nothing was changed"]);
    assert!(shown.stdout.contains("nodes 2, 3") && shown.stdout.contains("4 groups"), "{shown:?}");
    kore.run("cluster recover 1,2 --yes --timeout 2s").failed(4, &["node 1 answers"]);
    let unnamed = kore.run("cluster recover --yes --timeout 2s");
    unnamed.failed(4, &["some groups need nodes 2, 3", "Nothing was changed"]);

    let done = kore.run("cluster recover 2,3 --yes --timeout 5s");
    assert!(done.text().contains("and the control group, which now serve"), "{done:?}");
    assert_eq!((kore.value(&key("total")).await, kore.values(1).await), (total.clone(), events));

    kore.nodes.restart(2).unwrap();
    assert!(!kore.nodes.await_end(2).unwrap().success());
    assert!(std::fs::read_to_string(kore.nodes.log_file(2)).unwrap().contains("has been removed"));
    kore.nodes.wipe(2).unwrap();
    kore.nodes.restart(2).unwrap();
    until("any node can stop again", async || {
        kore.run("cluster status --json").status()["can_stop_any_node"] == true
    })
    .await;
    kore.nodes.kill(0);
    assert_eq!(kore.value(&key("total")).await, total);
}

/// The third node has none of the writes, and each log is cut among them.
#[tokio::test]
async fn a_recovery_of_the_control_group_lists_the_tokens_that_may_have_been_revoked() {
    let mut kore = Kore::secured(3).await;
    kore.create_user("gateway", "read:cluster").await;
    kore.settle().await;
    (1..3).for_each(|node| kore.nodes.kill(node));
    says(&kore, "kore cluster recover").await;
    let done = kore.run("cluster recover 2,3 --yes --timeout 5s");
    assert!(
        done.stderr.contains("works again") && done.stderr.contains("\n  gateway "),
        "{done:?}"
    );
}

#[tokio::test]
async fn two_damaged_logs_repair_each_other() {
    let mut kore = Kore::start(3).await;
    kore.nodes.kill(2);
    for number in 0..60 {
        let batch = Batch::new().put(key(number), format!("value-{number:02}"));
        committed(kore.client.commit_outcome(batch.append(STREAM, kore.event_on(0, number))).await);
    }
    kore.nodes.kill_all();
    for (node, value) in [(0, "value-20"), (1, "value-40")] {
        let path = kore.nodes.data_dir(node).join("wal/0000000000.wal");
        // If the value lies across two blocks, the next will do.
        let (log, name) = (std::fs::read(&path).unwrap(), value.as_bytes());
        let find = |text: &[u8]| log.windows(text.len()).position(|it| it == text);
        let at = find(name).or_else(|| find(&[&name[..7], b"1"].concat())).unwrap();
        let file = std::fs::File::options().write(true).open(&path).unwrap();
        file.write_all_at(&[log[at] ^ 1], at as u64).unwrap();
    }
    (0..3).for_each(|node| kore.nodes.restart(node).unwrap());
    says(&kore, "A majority has lost data in 5 partitions").await;

    kore.run("cluster recover --yes --timeout 2s").text();
    kore.run("cluster status --wait 60s").text();
    for number in 0..60 {
        assert_eq!(kore.value(&key(number)).await.unwrap(), format!("value-{number:02}"));
    }
    assert_eq!(kore.values(0).await, Vec::from_iter((0..60).map(|it| it.to_string())));
}

#[tokio::test]
async fn a_recovery_that_was_interrupted_after_the_fence_can_be_run_again_with_addresses() {
    let mut kore = Kore::start(3).await;
    committed(kore.client.commit_outcome(Batch::new().put(key("order"), "paid")).await);
    kore.settle().await;
    let line = format!("cluster recover {},{} --yes", kore.nodes.address(1), kore.nodes.address(2));
    [1, 2].into_iter().for_each(|node| kore.nodes.kill(node));
    // With no time to wait, each run takes only a few steps.
    until("the lost nodes are fenced", async || {
        kore.run(&format!("{line} --wait 0s --timeout 2s"));
        kore.client.status().await.map.lost.len() == 2
    })
    .await;

    kore.run(&format!("{line} --timeout 2s")).text();
    assert_eq!(kore.value(&key("order")).await.unwrap(), "paid");
}

/// `trust-disk --all` asks the operator between finding the nodes and telling them.
#[tokio::test]
async fn trust_that_is_meant_for_one_node_does_not_reach_another_at_its_address() {
    let kore = Kore::start(3).await;
    let mut map = kore_control::ClusterMap::clone(&kore.client.map());
    let [meant, other] = [1, 2].map(kore_model::NodeId);
    kore.client.trust_disk_of(&map, meant).await.unwrap();
    map.members.get_mut(&meant).unwrap().address = map.members[&other].address.clone();
    assert!(kore.client.trust_disk_of(&map, meant).await.is_err());
}

#[tokio::test]
async fn a_cluster_of_two_is_healthy_again_once_its_lost_node_has_a_successor() {
    let mut kore = Kore::start(2).await;
    kore.settle().await;
    kore.nodes.wipe(1).unwrap();
    until("it has recovered", async || kore.run("cluster recover 2 --yes --timeout 5s").code == 0)
        .await;
    kore.nodes.restart(1).unwrap();
    kore.nodes.wait_ready().unwrap();
    assert!(kore.run("cluster status --wait 60s").text().contains("2 nodes"));
}

#[tokio::test]
async fn nodes_that_refuse_the_login_are_neither_missed_nor_given_up() {
    let mut kore = Kore::secured(3).await;
    kore.settle().await;
    for node in 1..3 {
        let file = kore.nodes.node_certs_dir(node).join(kore_control::ROOT_HASH_FILE);
        kore.nodes.stop(node);
        std::fs::write(file, "0".repeat(64)).unwrap();
        kore.nodes.restart(node).unwrap();
        kore.nodes.wait_ready().unwrap();
    }
    until("the status says that both run, and misses no majority", async || {
        let status = kore.run("cluster status").stdout;
        status.matches("since node 1 hears it").count() >= 2
            && !(status.contains("No majority") || status.contains("No leader"))
    })
    .await;
    let plan = kore.run("cluster recover --dry-run");
    plan.failed(4, &["some groups need nodes 2, 3"]);
    assert!(!plan.stdout.contains("To be removed"), "{plan:?}");
    kore.run("cluster recover 2,3 --yes").failed(4, &["node 2 answers"]);
}
