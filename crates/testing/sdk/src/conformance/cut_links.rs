//! Links break between the clients and nodes that still lead. Every call must get through, no tail or group
//! member may end or miss an event, and each client must return to a link that has been mended.

use std::cell::Cell;
use std::path::Path;
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use kore_client::Client;
use kore_local::{Cluster, Options, network};
use kore_model::Retention;

use super::cases::until;
use super::names::write_everywhere;
use super::relayed::ADMIN_TIMEOUT;
use super::rotation::{all_go_on, work};
use super::{ORDERS, PARTITIONS, PAYMENTS, prepare};
use crate::driver::{Access, Driver, Library};

pub async fn run(kore: &Path, libraries: &[Library]) -> Result<()> {
    let hosts = network::build(3)?;
    for secure in [true, false] {
        let options = Options { partitions: PARTITIONS, shards: Some(1), ..Options::new(kore) };
        let options = Options { has_kafka: false, secure, hosts: hosts.clone(), ..options };
        // A node that retransmits to its clients hands its leaderships to any other replicas.
        let mut cluster =
            Cluster::start(Options { flags: vec!["--replicas=1".into()], ..options })?;
        let (admin, access) =
            if secure { prepare(&cluster).await? } else { prepare_plain(&cluster).await? };
        let start_one = async |it| Driver::start(it, &access).await.map(Driver::patient);
        let start = || try_join_all(libraries.iter().map(start_one));
        let drivers = start().await?;
        let (rounds, is_over) = (vec![Cell::new(0); drivers.len()], Cell::new(false));
        let working =
            drivers.iter().zip(&rounds).map(|(it, done)| work(it, &admin, done, &is_over));
        let get_past = async |what: &str, drivers: &[Driver]| {
            let began = Instant::now();
            let writes = try_join_all(drivers.iter().map(write_everywhere));
            tokio::try_join!(writes, all_go_on(&rounds)).context(what.to_owned())?;
            println!("  all got past {what} in {:.1?}", began.elapsed());
            anyhow::Ok(())
        };
        let cutting = async {
            all_go_on(&rounds).await?;
            network::cut_clients(0)?;
            get_past("dropped packets", &drivers).await?;
            // About half of the detours go through this node.
            if secure { network::refuse_clients(1) } else { network::cut_clients(1) }?;
            get_past("a cut at a second node", &drivers).await?;
            for node in [0, 1] {
                network::heal(node)?;
            }
            for node in [0, 1] {
                await_direct_links(&drivers, cluster.address(node)).await?;
            }
            network::cut_clients(2)?;
            get_past("dropped packets at the third node", &drivers).await?;
            get_past("a link that a new client never had", &start().await?).await?;
            network::heal(2)?;
            is_over.set(true);
            anyhow::Ok(())
        };
        tokio::try_join!(try_join_all(working), cutting)
            .with_context(|| format!("while links break, with secure = {secure}"))?;
        cluster.check()?;
    }
    println!("every library goes round a broken link, and returns to it");
    Ok(())
}

async fn prepare_plain(cluster: &Cluster) -> Result<(Client, Access)> {
    let admin = Client::builder().timeout(ADMIN_TIMEOUT).connect(cluster.addresses()).await?;
    admin.create_table(ORDERS).await?;
    admin.create_stream(PAYMENTS, None, Retention::default()).await?;
    Ok((admin, Access { servers: cluster.addresses(), login: None }))
}

/// A client on a detour has one direct connection at most, which is its probe.
async fn await_direct_links(drivers: &[Driver], node: &str) -> Result<()> {
    for driver in drivers {
        let owner = format!("pid={},", driver.pid()?);
        let has_returned = async || {
            let sockets =
                Command::new("ss").args(["-Htnp", "state", "established", "dst", node]).output()?;
            ensure!(sockets.status.success(), "cannot list the sockets");
            Ok(String::from_utf8(sockets.stdout)?.matches(&owner).count() > 1)
        };
        until(&format!("{} has returned to {node}", driver.name), has_returned).await?;
    }
    Ok(())
}
