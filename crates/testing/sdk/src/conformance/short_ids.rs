//! A batch whose leader freezes is applied at most once, though its chosen ID ends before the failover.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use kore_client::Client;
use kore_local::Cluster;
use kore_sdk_tests::messages::{Batch, FailureKind, Found, Id, Key, Op, Receipt, Write};

use super::faults::await_recovery;
use super::{ORDERS, PARTITIONS};
use crate::driver::Driver;

const ROUTING_KEY: &str = "short-ids";
/// A leader may change by itself just before it is frozen. No copy is then left on it, and the
/// batch rightly commits.
const ROUNDS_MAX: usize = 5;

/// Each library sends a batch to a frozen leader, and must call it unknown when another is elected.
pub async fn run(cluster: &mut Cluster, admin: &Client, drivers: &[Driver]) -> Result<()> {
    let partition = kore_model::Catalog::new(PARTITIONS).partition_of_key(ROUTING_KEY.as_bytes());
    let mut left: BTreeSet<_> = drivers.iter().map(|it| &it.name).collect();
    for round in 0..ROUNDS_MAX {
        let status = await_recovery(admin).await?;
        let leader = status.leaders().get(&status.map.group_of(partition)).copied();
        let Some(leader) = status.members.iter().find(|it| Some(it.node) == leader) else {
            continue;
        };
        let node = cluster.node_at(&leader.address).context("the leader is not one of ours")?;
        // A get has each library find the leader, and connect to it.
        try_join_all(drivers.iter().map(|it| it.ask::<Found>(Op::Get { key: key(it, round) })))
            .await?;
        cluster.freeze(node);
        let replies =
            try_join_all(drivers.iter().map(|it| it.ask::<Receipt>(add(it, round)))).await;
        cluster.thaw(node);
        for (driver, reply) in drivers.iter().zip(replies?) {
            let Found { row } = driver.ok(Op::Get { key: key(driver, round) }).await?;
            ensure!(row.is_none_or(|it| it.value == "1"), "{} paid twice", driver.name);
            if reply.is_err_and(|failure| failure.kind == FailureKind::Unknown) {
                left.remove(&driver.name);
            }
        }
        if left.is_empty() {
            break;
        }
    }
    ensure!(left.is_empty(), "{left:?} ran a batch after its ID's time");
    Ok(())
}

fn key(driver: &Driver, round: usize) -> Key {
    let key = format!("{}/{round}", driver.name);
    Key { table: ORDERS.into(), key, routing_key: Some(ROUTING_KEY.into()) }
}

fn add(driver: &Driver, round: usize) -> Op {
    let key = key(driver, round);
    let id = Some(Id::Chosen {
        chosen: key.key.clone(),
        keep_ms: 100,
        first_sent_ms: Some(super::now_ms()),
    });
    let writes = vec![Write::Add { key, delta: 1, floor: None, ceiling: None }];
    Op::Commit { batch: Batch { id, writes, ..Batch::default() }, reader: None }
}
