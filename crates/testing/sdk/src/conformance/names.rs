//! Nodes go by names. Silent name servers and dead addresses may stop no client and no node.

use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;
use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use kore_local::{Cluster, Host, Options, network};
use kore_sdk_tests::messages::{Batch, Event, Op, Receipt};
use kore_tls::CertificateAuthority;

use super::cases::until;
use super::name_servers::NameServers;
use super::rotation::{TokenFile, restart};
use super::{PARTITIONS, PAYMENTS, prepare};
use crate::driver::{Driver, Library};

const SEED: &str = "kore.example.test";
const DROPS: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 7);
const REFUSES: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 8);
/// It accepts connections and says nothing, as a frozen node does.
const FROZEN: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 9);

pub async fn run(kore: &Path, libraries: &[Library]) -> Result<()> {
    ensure!(network::is_enclosed(), "the machine's own network is not ours to change");
    let rules = format!(
        "ip link set lo up && nft 'add table ip dead; \
         add chain ip dead in {{ type filter hook input priority 0; }}; add rule ip dead in ip daddr {DROPS} drop'"
    );
    ensure!(Command::new("sh").args(["-c", &rules]).status()?.success(), "cannot drop packets");
    let (dir, _frozen) = (tempfile::tempdir()?, TcpListener::bind((FROZEN, network::PORT))?);
    let names = NameServers::start(dir.path())?;
    let nodes = [1, 2, 3].map(|n| (format!("kore-{n}.example.test"), Ipv4Addr::new(127, 0, 1, n)));
    names.table.lock().extend(nodes.clone().map(|(name, ip)| (name, vec![ip])));
    let all = [FROZEN, DROPS, REFUSES].into_iter().chain(nodes.iter().map(|it| it.1));
    names.table.lock().insert(SEED.into(), all.collect());

    let address = |name: &str| format!("{name}:{}", network::PORT);
    let hosts = nodes.iter().map(|(name, _)| Host { address: address(name), prefix: Vec::new() });
    let options = Options { partitions: PARTITIONS, shards: Some(1), ..Options::new(kore) };
    let options = Options { has_kafka: false, secure: true, hosts: hosts.collect(), ..options };
    let own_flags = nodes.iter().map(|(name, _)| vec![format!("--advertise={}", address(name))]);
    let mut cluster = Cluster::start(Options { own_flags: own_flags.collect(), ..options })?;
    let (admin, mut access) = prepare(&cluster).await?;
    let mut token = TokenFile::create(&cluster, &mut access)?;
    let authority = CertificateAuthority::open(&cluster.certs_dir())?;
    for (node, (name, _)) in nodes.iter().enumerate() {
        let hosts = [name.clone(), SEED.into()];
        authority.issue_node(&cluster.node_certs_dir(node), &hosts, Duration::MAX)?;
    }
    access.servers = vec![address(SEED)];

    names.silent.store(1, Relaxed);
    for node in [0, 1] {
        cluster = restart(cluster, node).await?;
        let is_healthy = async || Ok(admin.status().await.health().can_stop_any_node());
        until("a node has returned beside a silent name server", is_healthy).await?;
    }
    for (name, ip) in nodes {
        names.table.lock().insert(name, vec![DROPS, REFUSES, ip]);
    }
    let start = try_join_all(libraries.iter().map(|it| Driver::start(it, &access)));
    let drivers = start.await.context("beside a silent name server")?;
    let each_writes = || try_join_all(drivers.iter().map(write_everywhere));
    each_writes().await.context("the first calls, beside a silent name server")?;

    names.silent.store(2, Relaxed);
    token.rotate(&admin).await?;
    each_writes().await.context("new connections, with no name server")?;
    println!("every library gets past silent name servers and dead addresses");
    Ok(cluster.check()?)
}

pub async fn write_everywhere(driver: &Driver) -> Result<Vec<Receipt>> {
    let write = |partition| {
        let event =
            Event { stream: PAYMENTS.into(), partition: Some(partition), ..Event::default() };
        driver.ok(Op::Commit {
            batch: Batch { events: vec![event], ..Batch::default() },
            reader: None,
        })
    };
    try_join_all((0..PARTITIONS).map(write)).await
}
