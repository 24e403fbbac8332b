//! `kore cluster status` is the gate for a rolling restart, and a node logs its outages.

use std::fs::read_to_string;
use std::time::Duration;

use kore_local::Options;

use crate::support::{Kore, until};

#[tokio::test]
async fn an_outage_fails_the_status_and_is_logged_once_at_each_end() {
    let mut kore = Kore::start_with(Options { partitions: 64, ..Kore::options(3) }).await;
    assert_eq!(kore.run("cluster status --wait 60s --json").status()["can_stop_any_node"], true);
    let log = kore.nodes.log_file(0);
    let count = |phrase: &str| read_to_string(&log).unwrap().matches(phrase).count();
    let (began, ended) = ("problem began: No majority in", "problem ended: No majority in");
    until("the start is over", async || count("problem began") == count("problem ended")).await;
    let earlier = count(began);

    [1, 2].into_iter().for_each(|node| kore.nodes.freeze(node));
    until("the outage is logged", async || count(began) > earlier).await;
    assert!(count("Requests there wait for the return of nodes 2, 3.") > 0);
    let status = format!("cluster status --servers {}", kore.nodes.address(0));
    kore.run(&status).failed(1, &["not healthy", "No majority in 64 partitions"]);
    assert_eq!(count(began), earlier + 1);

    [1, 2].into_iter().for_each(|node| kore.nodes.thaw(node));
    kore.run("cluster status --wait 60s").text();
    until("its end is logged", async || count(ended) == count(began)).await;
}

#[tokio::test]
async fn a_lone_node_is_healthy_and_says_that_it_cannot_be_stopped() {
    let kore = Kore::start(1).await;
    let status = kore.run("cluster status --wait 60s --json").status();
    assert_eq!((&status["healthy"], &status["can_stop_any_node"]), (&true.into(), &false.into()));
    assert_eq!(status["problems"][0]["kind"], "no_redundancy");
}

#[tokio::test]
async fn a_small_rack_is_named_but_is_no_fault() {
    let own_flags = ["a", "b", "c", "c"].map(|rack| vec![format!("--rack={rack}")]).into();
    let kore = Kore::start_with(Options { own_flags, ..Kore::options(4) }).await;
    until("the status names the rack", async || {
        let status = kore.run("cluster status --wait 60s").text().to_owned();
        status.contains("Rack a is small") && !status.contains("Rack c")
    })
    .await;
}

#[tokio::test]
async fn a_node_that_answers_from_a_hung_disk_is_not_healthy() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    kore.nodes.kill(2);
    kore.nodes.options_mut().fsync_delay = Some(Duration::from_secs(3600));
    kore.nodes.restart(2).unwrap();
    let log = kore.nodes.log_file(2);
    until("it is named, in the status and in its log", async || {
        let status = kore.run("cluster status --json").status();
        assert_eq!(status["healthy"], false);
        status["problems"].as_array().unwrap().iter().any(|it| it["kind"] == "disk_hung")
            && read_to_string(&log).unwrap().contains("problem began: Node 3's disk has not")
    })
    .await;
}

#[tokio::test]
async fn a_node_with_a_slow_disk_is_named_and_leads_nothing_until_it_is_well() {
    let dir = tempfile::tempdir().unwrap();
    let delay = dir.path().join("delay");
    let own_flags = vec![vec![format!("--fsync-delay-file={}", delay.display())], vec![], vec![]];
    let mut kore =
        Kore::start_with(Options { own_flags, partitions: 12, ..Kore::options(3) }).await;
    kore.settle().await;
    let led = async || {
        let leaders = kore.client.status().await.leaders();
        leaders.values().filter(|leader| leader.0 == 1).count()
    };

    std::fs::write(&delay, "700ms").unwrap();
    until("it is named, in the status and in its log, and leads nothing", async || {
        let status = kore.run("cluster status --json").status();
        let is_named = |it: &serde_json::Value| it["node"] == 1 && it["bottleneck"] == "disk";
        status["problems"].as_array().unwrap().iter().any(is_named)
            && read_to_string(kore.nodes.log_file(0)).unwrap().contains("Node 1 is slow: ")
            && led().await == 0
    })
    .await;

    std::fs::remove_file(&delay).unwrap();
    until("it leads again", async || led().await > 0).await;
}
