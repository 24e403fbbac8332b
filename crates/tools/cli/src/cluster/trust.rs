//! `kore cluster trust-disk`: an operator's word that disks are not old copies.

use std::fmt;

use futures::future::join_all;
use kore_client::{ClusterStatus, Error, MemberStatus};
use kore_health::is_lone_voter_in_doubt;
use serde::Serialize;

use crate::confirm::confirm;
use crate::connection::Connection;
use crate::failure::{CHECK_NODES, Failure, Kind};
use crate::output::{Output, note};

pub const WARNING: &str = "\
If the disk is an old copy, such as a restored backup or a rolled-back snapshot, trusting it can \
lose acknowledged writes for good: a node that returns with them will discard them. Starting the \
nodes that it waits for is always safe.";
const ALWAYS_WARNING: &str = "\
If a node's disk is ever rolled back to a snapshot or cloned, Kore may then not notice. That can lose \
acknowledged writes, and leave replicas that differ.";

#[derive(clap::Args)]
pub struct Trust {
    #[command(flatten)]
    scope: Scope,
    /// You are sure that each disk is the one that its node last wrote to
    #[arg(long)]
    yes: bool,
    /// For a disk that has come from another machine: no other copy of it runs or will ever be started
    #[arg(long, conflicts_with = "always")]
    original_is_gone: bool,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Scope {
    /// One node, as `kore cluster status` gives it
    #[arg(value_name = "HOST:PORT")]
    address: Option<String>,
    /// Every node that is waiting now
    #[arg(long)]
    all: bool,
    /// Every disk from now on, so that any majority serves after a restart. It is off by default
    #[arg(long, value_name = "on|off", hide_possible_values = true)]
    #[arg(value_parser = clap::builder::BoolishValueParser::new())]
    always: Option<bool>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Trusted {
    One { trusted: String },
    All { trusted: Vec<String> },
    Always { always: bool },
}

impl Trust {
    pub async fn run(self, connection: &Connection, output: Output) -> Result<(), Failure> {
        let ask =
            |action, warning| if self.yes { Ok(()) } else { confirm(action, warning, "trust") };
        let trusted = match self.scope {
            Scope { address: Some(ref address), .. } => {
                ask("trusting a disk", WARNING)?;
                let client = connection.open_at(vec![address.clone()]).await?;
                let told = match self.original_is_gone {
                    true => client.trust_moved_disk(address).await,
                    false => client.trust_disk(address).await,
                };
                told.map_err(failure)?;
                Trusted::One { trusted: address.clone() }
            }
            Scope { always: Some(always), .. } => {
                if always {
                    ask("trusting all disks", ALWAYS_WARNING)?;
                }
                let client = connection.open().await?;
                let told = client.always_trust_disks(always).await;
                told.map_err(if always { failure } else { failure_to_distrust })?;
                Trusted::Always { always }
            }
            Scope { .. } => {
                let client = connection.open().await?;
                let status = super::status(&client).await?;
                let waiting = waiting_nodes(&status);
                if !waiting.is_empty() {
                    ask("trusting these disks", WARNING)?;
                }
                let tell = async |it: &&MemberStatus| match self.original_is_gone {
                    true => client.trust_moved_disk_of(&status.map, it.node).await,
                    false => client.trust_disk_of(&status.map, it.node).await,
                };
                let told = join_all(waiting.iter().map(tell)).await;
                told.into_iter().collect::<Result<(), _>>().map_err(failure)?;
                Trusted::All { trusted: waiting.iter().map(|it| it.address.clone()).collect() }
            }
        };
        output.print(&trusted)?;
        if matches!(&trusted, Trusted::One { .. })
            || matches!(&trusted, Trusted::All { trusted } if !trusted.is_empty())
        {
            note(super::torn::ADVICE);
        }
        Ok(())
    }
}

fn failure_to_distrust(error: Error) -> Failure {
    let Error::Unreachable { why, .. } = error else { return failure(error) };
    Failure::new(Kind::Unknown, why)
        .advise("Restore no disk from a snapshot until this command succeeds.")
        .advise("Start or remove the nodes that it names, and repeat it.")
}

/// The nodes that wait for a peer.
fn waiting_nodes(cluster: &ClusterStatus) -> Vec<&MemberStatus> {
    let mut waiting = Vec::new();
    for member @ MemberStatus { node, address, status, .. } in &cluster.members {
        let replicas = status.iter().flat_map(|status| &status.replicas);
        let is_alone = |it| is_lone_voter_in_doubt(&cluster.map, *node, it);
        let replicas =
            Vec::from_iter(replicas.filter(|it| !it.waiting_for.is_empty() || is_alone(it)));
        if !replicas.is_empty() {
            note(format!("Node {node} at {address} waits, in {} of its groups.", replicas.len()));
            waiting.push(member);
        }
    }
    waiting
}

fn failure(error: Error) -> Failure {
    match error {
        Error::NotAttempted(_) => error.into(),
        _ => Failure::new(Kind::Unknown, error)
            .advise("It may or may not have taken effect. It is safe to repeat.")
            .advise(CHECK_NODES),
    }
}

impl fmt::Display for Trusted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut line = |address: &String| writeln!(f, "the node at {address} now trusts its disk");
        match self {
            Self::One { trusted } => line(trusted),
            Self::All { trusted } if trusted.is_empty() => writeln!(f, "no node is waiting"),
            Self::All { trusted } => trusted.iter().try_for_each(line),
            Self::Always { always: true } => writeln!(f, "a restarted node now trusts its disk"),
            Self::Always { always: false } => {
                writeln!(f, "a restarted node now waits unless it can rule out an old disk")
            }
        }
    }
}
