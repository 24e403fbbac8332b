//! A client must find a cluster whose nodes have all moved, if its seed has followed them.

use std::path::Path;

use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use kore_client::Client;
use kore_local::{Cluster, Options};
use kore_sdk_tests::messages::{Found, Key, Op};

use super::cases::until;
use super::relay::Relay;
use super::relayed::ADMIN_TIMEOUT;
use crate::driver::{Access, Driver, Library};

pub async fn run(kore: &Path, libraries: &[Library]) -> Result<()> {
    let options = Options { nodes: 1, partitions: 1, shards: Some(1), ..Options::new(kore) };
    let mut cluster = Cluster::start(Options { has_kafka: false, ..options })?;
    let admin = Client::builder().timeout(ADMIN_TIMEOUT).connect(cluster.addresses()).await?;
    admin.create_table("orders").await?;
    let seed = Relay::start().await?;
    *seed.node.lock() = cluster.address(0).into();
    let access = Access { servers: vec![seed.address.clone()], login: None };
    let drivers = try_join_all(libraries.iter().map(|it| Driver::start(it, &access))).await?;

    cluster.stop(0);
    cluster.change_address(0)?;
    cluster.restart(0)?;
    *seed.node.lock() = cluster.address(0).into();
    let key = Key { table: "orders".into(), key: "7".into(), routing_key: None };
    let lost = join_all(drivers.iter().map(async |driver| {
        let reads = async || Ok(driver.ask::<Found>(Op::Get { key: key.clone() }).await?.is_ok());
        until("it reads", reads).await.err().map(|error| format!("{}: {error:#}", driver.name))
    }));
    let lost = Vec::from_iter(lost.await.into_iter().flatten());
    ensure!(lost.is_empty(), "these libraries never found the node again: {lost:?}");
    println!("every library finds nodes that have all moved");
    Ok(cluster.check()?)
}
