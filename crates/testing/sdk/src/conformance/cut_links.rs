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

const CUTS: [&str; 4] = [
    "dropped packets",
    "a cut at a second node",
    "dropped packets at the third node",
    "a link that a new client never had",
];
/// A busy machine may make any call late, so each library must be in time once in this many tries.
const TRIES: usize = 6;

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
        let get_past = async |what: &'static str, drivers: &[Driver]| {
            let (began, repeats) =
                (Instant::now(), Vec::from_iter(drivers.iter().map(Driver::repeats)));
            let writes = try_join_all(drivers.iter().map(write_everywhere));
            tokio::try_join!(writes, all_go_on(&rounds)).context(what.to_owned())?;
            println!("  all got past {what} in {:.1?}", began.elapsed());
            let punctual =
                drivers.iter().zip(repeats).filter(|(it, before)| it.repeats() == *before);
            anyhow::Ok(Vec::from_iter(punctual.map(|(it, _)| (it.name.clone(), what))))
        };
        // Returns each library and cut after which every call ended within its timeout.
        let cut_all = async || {
            network::cut_clients(0)?;
            let mut punctual = get_past(CUTS[0], &drivers).await?;
            // About half of the detours go through this node.
            if secure { network::refuse_clients(1) } else { network::cut_clients(1) }?;
            punctual.extend(get_past(CUTS[1], &drivers).await?);
            for node in [0, 1] {
                network::heal(node)?;
            }
            for node in [0, 1] {
                await_direct_links(&drivers, cluster.address(node)).await?;
            }
            network::cut_clients(2)?;
            punctual.extend(get_past(CUTS[2], &drivers).await?);
            punctual.extend(get_past(CUTS[3], &start().await?).await?);
            network::heal(2)?;
            anyhow::Ok(punctual)
        };
        let cutting = async {
            all_go_on(&rounds).await?;
            let pairs = libraries.iter().flat_map(|it| CUTS.map(|cut| (it.name.clone(), cut)));
            let mut late = Vec::from_iter(pairs);
            for _ in 0..TRIES {
                let punctual = cut_all().await?;
                late.retain(|it| !punctual.contains(it));
                if late.is_empty() {
                    break;
                }
                await_direct_links(&drivers, cluster.address(2)).await?;
            }
            is_over.set(true);
            ensure!(late.is_empty(), "calls ran out of time in each of {TRIES} tries: {late:?}");
            Ok(())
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
