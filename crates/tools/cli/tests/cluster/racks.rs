//! A member's rack can change at a restart.

use std::collections::BTreeSet;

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
