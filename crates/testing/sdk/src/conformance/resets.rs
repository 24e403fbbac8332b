//! A firewall's restart resets a client's connections to all nodes. If the client returned to one node in
//! each round of refreshes, its calls would time out in a large cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use kore_sdk_tests::messages::{Found, Op};

use super::scripted::{self, NODES, ScriptedCluster};
use crate::driver::{Driver, Library};

/// Rounds are at least 20, 40, 80 and then 100 ms apart, so no more than five begin within this.
const TOGETHER: Duration = Duration::from_millis(300);
/// Each has gets waiting until their timeout.
const TRIES: usize = 6;

pub async fn run(libraries: &[Library]) -> Result<()> {
    scripted::for_each(libraries, "connections that are reset together return together", case).await
}

async fn case(cluster: &ScriptedCluster, driver: &Driver) -> Result<()> {
    let gets = || (0..NODES).filter_map(|it| cluster.keys(it).next()).map(|key| Op::Get { key });
    try_join_all(gets().map(|get| driver.ok::<Found>(get))).await?;
    cluster.dials.lock().clear();
    cluster.is_resetting.send_replace(true);
    for _ in 0..TRIES {
        try_join_all(gets().map(|get| driver.ask::<Found>(get))).await?;
        if most_dialled_together(cluster) == NODES as usize {
            break;
        }
    }
    let most = most_dialled_together(cluster);
    ensure!(most == NODES as usize, "it tried only {most} of {NODES} nodes within {TOGETHER:?}");
    cluster.is_resetting.send_replace(false);
    try_join_all(gets().map(|get| driver.ok::<Found>(get))).await.map(drop)
}

fn most_dialled_together(cluster: &ScriptedCluster) -> usize {
    let dials = cluster.dials.lock();
    let nodes = |first: usize| {
        let together = dials[first..].iter().take_while(|it| it.0 < dials[first].0 + TOGETHER);
        BTreeSet::from_iter(together.map(|it| it.1)).len()
    };
    (0..dials.len()).map(nodes).max().unwrap_or_default()
}
