//! `kore dev`: a real cluster on this machine, for as long as the command runs.

use std::collections::BTreeSet;
use std::fmt;
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use kore_local::{Cluster, Options};
use kore_model::limits;
use serde::Serialize;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;

use crate::discovery;
use crate::failure::{Failure, Kind};
use crate::output::{Output, columns, count, note, or_dash};

const WATCH_EVERY: Duration = Duration::from_millis(200);

const NEXT_STEPS: &str = "
Try these in another terminal. Ctrl-C here stops the cluster.

  kore table create orders
  kore stream create payments
  kore batch --put orders order/7 paid --append payments merchant/3 'order 7 is paid'
  kore table get orders order/7
  kore stream fetch payments
  kore cluster status";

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
    /// Keep the data here. A cluster found here is resumed, with the nodes and partitions that it
    /// had [default: a temporary directory, deleted at the end]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
}

impl Args {
    pub async fn run(self, output: Output) -> Result<(), Failure> {
        let options = Options {
            nodes: self.nodes.get(),
            partitions: self.partitions,
            dir: self.dir,
            ..Options::new(std::env::current_exe()?)
        };
        let mut cluster = Cluster::start(options)?;
        // Only now, or Ctrl-C could not cut short a start that hangs.
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let mut hangup = signal(SignalKind::hangup())?;
        let _advertisement = discovery::advertise(&cluster.addresses()).inspect_err(|why| {
            note(format!("Other commands will need --servers to find this cluster: {why}"));
        });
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
    pid: Option<u32>,
    dir: String,
}

impl Ready {
    fn of(cluster: &Cluster) -> Self {
        let node = |node| Node {
            node: node + 1,
            address: cluster.address(node).into(),
            pid: cluster.pid(node),
            dir: cluster.data_dir(node).display().to_string(),
        };
        Self { nodes: (0..cluster.nodes()).map(node).collect() }
    }
}

impl fmt::Display for Ready {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Kore is ready, with {}.\n", count(self.nodes.len(), "node"))?;
        let row = |Node { node, address, pid, dir }: &Node| {
            [node.to_string(), address.clone(), or_dash(*pid), dir.clone()]
        };
        columns(f, ["NODE", "ADDRESS", "PID", "DIRECTORY"], self.nodes.iter().map(row))
    }
}
