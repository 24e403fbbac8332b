//! `kore dev`: a real cluster on this machine, for as long as the command runs.

use std::collections::BTreeSet;
use std::fmt;
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use kore_client::Client;
use kore_local::{Cluster, Options};
use kore_model::limits;
use serde::Serialize;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;

use crate::cluster::clocks::accept_if_in_doubt;
use crate::discovery;
use crate::failure::{Failure, Kind};
use crate::output::{Output, columns, count, note, or_dash};

const WATCH_EVERY: Duration = Duration::from_millis(200);
/// The first node listens here, unless the port is taken.
const KAFKA_PORT: u16 = 9092;
const HTTP_PORT: u16 = 7480;

const NEXT_STEPS: &str = "
Try these in another terminal. Ctrl-C here stops the cluster.

  kore table create tickets
  kore stream create sales
  kore batch --put tickets ticket/7 sold --append sales shop/3 'ticket 7 is sold'
  kore table get tickets ticket/7
  kore stream fetch sales
  kore cluster status --wait 30s";

/// Run a local cluster of separate processes until Ctrl-C. Other commands find it by themselves
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  kore dev\n  kore dev --nodes 5 --partitions 512 --dir .kore")]
pub struct Args {
    /// How many processes to run
    #[arg(long, value_name = "N", default_value = "3")]
    nodes: NonZero<usize>,
    /// How many partitions they share
    #[arg(long, value_name = "P", default_value = "16")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(limits::PARTITIONS)))]
    partitions: u32,
    /// How many Raft groups hold the partitions [default: as `kore serve` chooses]
    #[arg(long, value_name = "G")]
    raft_groups: Option<u32>,
    /// Keep the data here. A cluster found here is resumed, with the nodes and partitions that it
    /// had [default: a temporary directory, deleted at the end]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
    /// The first node's port. The others take every second port after it, and a node whose port is
    /// in use takes a free one
    #[arg(long, default_value = "7420", value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
    /// Serve a --dir that may hold a secured cluster's data, such as any from before release 0.2.0
    #[arg(long)]
    insecure: bool,
}

impl Args {
    pub async fn run(self, output: Output) -> Result<(), Failure> {
        let (partitions, raft_groups) = (self.partitions, self.raft_groups);
        let settings =
            kore_control::ClusterSettings { partitions, raft_groups, ..Default::default() };
        settings.check().map_err(Failure::usage)?;
        let usual_port = kore_local::reserve_port(KAFKA_PORT);
        let usual_http_port = kore_local::reserve_port(HTTP_PORT);
        let options = Options {
            http_port: usual_http_port.as_ref().map(|_| HTTP_PORT),
            kafka_port: usual_port.as_ref().map(|_| KAFKA_PORT),
            first_port: Some(self.port),
            reserves_http: true,
            nodes: self.nodes.get(),
            partitions,
            raft_groups,
            dir: self.dir,
            ..Options::new(std::env::current_exe()?)
        };
        let mut cluster = Cluster::prepare(options)?;
        cluster.options_mut().flags.extend(self.insecure.then(|| "--insecure".into()));
        if cluster.nodes() == 1 {
            // A directory of an earlier release has yet to record that.
            cluster.options_mut().flags.push("--single-node".into());
        }
        (0..cluster.nodes()).try_for_each(|node| cluster.restart(node))?;
        cluster.init()?;
        wait_ready(&mut cluster)?;
        accept_if_in_doubt(&Client::connect(cluster.addresses()).await?).await;
        // Signals are caught only from here on, so that Ctrl-C can end a start that hangs.
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let mut hangup = signal(SignalKind::hangup())?;
        let _advertisement = discovery::advertise(&cluster.addresses()).inspect_err(|why| {
            note(format!("Other commands will need --servers to find this cluster: {why}"));
        });
        if !cluster.address(0).ends_with(&format!(":{}", self.port)) {
            let (port, address) = (self.port, cluster.address(0));
            note(format!("Connect to {address}: port {port} is in use, or --dir had other ports."));
        }
        output.print(&Ready::of(&cluster))?;
        note(NEXT_STEPS);
        tokio::select! {
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
            _ = hangup.recv() => Ok(()),
            () = watch(&mut cluster) => Err(Failure::new(Kind::Failed, "every node has stopped")),
        }
    }
}

/// Another program may take a usual port after it was found free, as `kore serve` does by default.
/// The first node then starts again, on a port of its own.
fn wait_ready(cluster: &mut Cluster) -> Result<(), kore_local::Error> {
    loop {
        let waited = cluster.wait_ready();
        let Err(kore_local::Error::Stopped { log, .. }) = &waited else { return waited };
        let is_taken = |port: &mut u16| log.contains(&format!("listen on 127.0.0.1:{port}:"));
        let Options { http_port, kafka_port, .. } = cluster.options_mut();
        if http_port.take_if(is_taken).or(kafka_port.take_if(is_taken)).is_none() {
            return waited;
        }
        cluster.restart(0)?;
    }
}

/// Returns when no node is left. Until then, killing one to see what happens is fair play.
async fn watch(cluster: &mut Cluster) {
    let mut running: BTreeSet<usize> = (0..cluster.nodes()).collect();
    while !running.is_empty() {
        sleep(WATCH_EVERY).await;
        running.retain(|&node| {
            let Some(status) = cluster.exit_status(node) else { return true };
            let log = cluster.log_file(node);
            note(format!("Node {} stopped ({status}). Its log is {}", node + 1, log.display()));
            false
        });
    }
}

#[derive(Serialize)]
struct Ready {
    nodes: Vec<Node>,
}

#[derive(Serialize)]
struct Node {
    node: usize,
    address: String,
    kafka: String,
    http: String,
    pid: Option<u32>,
    dir: String,
}

impl Ready {
    fn of(cluster: &Cluster) -> Self {
        let node = |node| Node {
            node: node + 1,
            address: cluster.address(node).into(),
            kafka: cluster.kafka_address(node),
            http: cluster.http_address(node).unwrap_or_default(),
            pid: cluster.pid(node),
            dir: cluster.data_dir(node).display().to_string(),
        };
        Self { nodes: (0..cluster.nodes()).map(node).collect() }
    }
}

impl fmt::Display for Ready {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Kore is ready, with {}.\n", count(self.nodes.len(), "node"))?;
        let row = |Node { node, address, kafka, http, pid, dir }: &Node| {
            [
                node.to_string(),
                address.clone(),
                kafka.clone(),
                http.clone(),
                or_dash(*pid),
                dir.clone(),
            ]
        };
        let heading = ["NODE", "ADDRESS", "KAFKA", "HTTP", "PID", "DIRECTORY"];
        columns(f, heading, self.nodes.iter().map(row))?;
        writeln!(f, "\nThe console is at http://{}", self.nodes[0].http)
    }
}
