//! `kore cluster`.

pub mod clocks;
mod forget;
mod health;
mod members;
mod orders;
mod recover;
mod recovery_report;
mod torn;
mod trust;
mod upgrade;
mod version;

use std::time::Duration;

use kore_client::{Client, ClusterStatus};
use kore_control::NodeState;

use self::members::Target;
use crate::connection::Connection;
use crate::failure::{Failure, is_denied};
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Found a new cluster on empty nodes, which wait for this
    #[command(after_help = format!(
        "Warning: {}\n\nExample:\n  kore cluster init --servers 10.0.0.1:7420 --certs certs/10.0.0.1",
        orders::INIT_WARNING
    ))]
    Init(orders::Credentials),
    /// Give a member's place to the empty directory that runs at its address
    ///
    /// The member is retired for good, so use it only if its disk is gone. It waits until every group
    /// of that member has a majority without it.
    #[command(after_help = "Examples:\n  kore cluster replace 2\n  \
        kore cluster replace 10.0.0.2:7420 --certs certs/10.0.0.2")]
    Replace {
        /// Its number or its address, as `kore cluster status` gives them
        node: String,
        #[command(flatten)]
        credentials: orders::Credentials,
    },
    /// Show the nodes, and what is unhealthy and why
    ///
    /// The exit code is 0 only if the cluster is healthy: every partition can commit, and any one
    /// node can be stopped now.
    #[command(after_help = "Examples:\n  kore cluster status\n  kore cluster status --wait 5m")]
    Status {
        /// Keep asking until the cluster is healthy, for at most this long
        #[arg(long, value_name = "DURATION", value_parser = kore_wire::json::duration::parse)]
        wait: Option<Duration>,
        /// List every node and problem, even of a cluster of over 64 nodes
        #[arg(long)]
        all: bool,
        /// Nodes or racks that you know to be down. Succeed if all else is healthy
        #[arg(long, value_name = "NODE|RACK", value_delimiter = ',')]
        except: Vec<String>,
    },
    /// Move all of a node's replicas to other nodes, and give it no more
    #[command(after_help = "Example:\n  kore cluster drain 4")]
    Drain(Target),
    /// Take back a drain, or a removal that has not finished
    #[command(after_help = "Example:\n  kore cluster undrain 4")]
    Undrain(Target),
    /// Drain a node, live or dead, and then retire it for good
    #[command(after_help = "Example:\n  kore cluster remove 10.0.0.4:7420")]
    Remove(Target),
    /// Show the control group's voters, or choose them
    #[command(after_help = "Example:\n  kore cluster voters 1,4,7")]
    Voters {
        /// Three or five, by number or address
        #[arg(value_name = "NODE,...", value_delimiter = ',')]
        nodes: Vec<String>,
        /// Let the cluster choose them again
        #[arg(long, conflicts_with = "nodes")]
        auto: bool,
    },
    /// Confirm that the nodes' wall clocks are right, and set cluster time to them
    #[command(after_help = format!(
        "Warning: {}\n\nExample:\n  kore cluster accept-clocks --yes", clocks::WARNING
    ))]
    AcceptClocks {
        /// You have checked the clocks. Without this, it only shows how far off they are
        #[arg(long)]
        yes: bool,
        /// They are ahead because all machines were paused. No key is then found after its TTL
        #[arg(long)]
        after_pause: bool,
    },
    /// Free the memory that chosen request IDs hold, before their time
    #[command(after_help = format!(
        "Warning: {}\n\nExample:\n  kore cluster forget values --kept-longer-than 30d --yes",
        forget::WARNING
    ))]
    Forget(forget::Order),
    /// Declare that disks are not old copies, so that restarted nodes stop waiting for their peers
    #[command(after_help = format!(
        "Warning: {}\n\nExamples:\n  kore cluster trust-disk --all\n  \
         kore cluster trust-disk 10.0.0.2:7420 --yes\n  kore cluster trust-disk --always on",
        trust::WARNING
    ))]
    TrustDisk(trust::Trust),
    /// Rebuild the groups whose majority is gone for good, from their best surviving replicas
    #[command(after_help = format!(
        "Warning: {}\n\nExamples:\n  kore cluster recover --dry-run\n  kore cluster recover 2,3",
        recover::WARNING
    ))]
    Recover(recover::Recover),
    /// Declare that the torn batches have been dealt with, so that the cluster is healthy again
    #[command(after_help = format!(
        "Warning: {}\n\nExample:\n  kore cluster clear-torn-batches --yes", torn::WARNING
    ))]
    ClearTornBatches {
        /// You have checked the data of the batches that the nodes' logs name
        #[arg(long)]
        yes: bool,
    },
    /// Show the cluster version, and the versions that each node can follow
    #[command(after_help = "Example:\n  kore cluster version")]
    Version,
    /// Switch all nodes to the program that has been installed at their own paths
    ///
    /// If any node is not ready, nothing switches. Nodes restart in turn if the cluster version stays
    /// the same. Otherwise they switch together, and requests pause. It is safe to repeat.
    #[command(
        after_help = "Examples:\n  kore cluster upgrade --dry-run\n  kore cluster upgrade --yes"
    )]
    Upgrade(upgrade::Upgrade),
}

impl Verb {
    pub async fn run(self, connection: &Connection, output: Output) -> Result<(), Failure> {
        match self {
            Self::Init(credentials) => credentials.init(connection, output).await,
            Self::Replace { node, credentials } => {
                credentials.replace(node, connection, output).await
            }
            Self::Status { wait, all, except } => {
                health::show(connection, wait.unwrap_or_default(), all, &except, output).await
            }
            Self::Drain(node) => {
                node.set_state(NodeState::Draining, &connection.open().await?, output).await
            }
            Self::Undrain(node) => {
                node.set_state(NodeState::Active, &connection.open().await?, output).await
            }
            Self::Remove(node) => {
                node.set_state(NodeState::Removing, &connection.open().await?, output).await
            }
            Self::Voters { nodes, auto } => {
                let choice = (auto || !nodes.is_empty()).then_some(nodes);
                members::voters(choice, &connection.open().await?, output).await
            }
            Self::AcceptClocks { yes, after_pause } => {
                clocks::accept(yes, after_pause, &connection.open().await?, output).await
            }
            Self::Forget(order) => order.run(&connection.open().await?, output).await,
            Self::Recover(recover) => recover.run(&connection.open().await?, output).await,
            Self::ClearTornBatches { yes } => torn::clear(yes, connection, output).await,
            Self::Version => version::show(&connection.open().await?, output).await,
            Self::Upgrade(upgrade) => upgrade.run(connection, output).await,
            Self::TrustDisk(trust) => trust.run(connection, output).await,
        }
    }
}

/// Fails if a node denies the user its status, because that node would be taken for one that is down.
async fn status(client: &Client) -> Result<ClusterStatus, Failure> {
    let status = client.status().await;
    match status.members.iter().filter_map(|it| it.status.as_ref().err()).find(|it| is_denied(it)) {
        Some(denial) => Err(denial.clone().into()),
        None => Ok(status),
    }
}
