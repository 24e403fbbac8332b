//! `kore cluster init` and `kore cluster replace`: the two orders for which an empty node waits.

use std::fmt;
use std::path::PathBuf;

use kore_model::NodeId;
use kore_server::{Membership, OrderError};
use serde::Serialize;

use super::members::find;
use crate::connection::Connection;
use crate::failure::{CHECK_NODES, Failure, Kind};
use crate::output::Output;

pub const INIT_WARNING: &str = "\
Run it once, by hand, for a new cluster. In a script that runs at every start, it would found a \
second cluster if all the seeds had lost their disks, unless they have a --cluster-id.";

#[derive(clap::Args)]
pub struct Credentials {
    /// Any node's directory from `kore certs`, if the nodes are secured. An empty node has no users
    #[arg(long, value_name = "DIR")]
    certs: Option<PathBuf>,
}

#[derive(Serialize)]
struct Founded {
    cluster: String,
    existed: bool,
}

#[derive(Serialize)]
struct Replaced {
    address: String,
    /// The member that is there now.
    node: Option<NodeId>,
    /// Whether it was there already.
    existed: bool,
}

impl Credentials {
    pub async fn init(self, connection: &Connection, output: Output) -> Result<(), Failure> {
        let (servers, certs) = (connection.servers(), self.certs.as_deref());
        let done = kore_server::init_cluster(&servers, certs, connection.timeout).await;
        let Membership { cluster, existed, .. } = done.map_err(|error| {
            failure(error, "Every seed must be running, and --servers must name a node.")
        })?;
        Ok(output.print(&Founded { cluster: cluster.to_string(), existed })?)
    }

    pub async fn replace(
        self,
        member: String,
        connection: &Connection,
        output: Output,
    ) -> Result<(), Failure> {
        let address =
            if member.contains(':') { member } else { address_of(&member, connection).await? };
        let certs = self.certs.as_deref();
        let done = kore_server::replace_member(&address, certs, connection.timeout).await;
        let Membership { node, existed, .. } = done.map_err(|error| {
            failure(error, "A node must be running at that address, with an empty directory.")
        })?;
        Ok(output.print(&Replaced { address, node, existed })?)
    }
}

async fn address_of(member: &str, connection: &Connection) -> Result<String, Failure> {
    let map = connection.open().await?.map();
    let node = find(&map, member)?;
    let found = map.nodes().find(|&(it, _)| it == node).map(|(_, it)| it.address.clone());
    found.ok_or_else(|| {
        Failure::new(Kind::NotAttempted, format!("node {node} is not a member of the cluster"))
            .advise("Nothing was changed. It may have been replaced already.")
            .advise(CHECK_NODES)
    })
}

fn failure(error: OrderError, needs: &str) -> Failure {
    match error {
        OrderError::Certificates(_) => {
            Failure::new(Kind::Failed, error).advise("Nothing was sent.")
        }
        OrderError::NotSent(_) => Failure::new(Kind::NotAttempted, error)
            .advise("Nothing was sent.")
            .advise(needs)
            .advise("Secured nodes also need --certs."),
        OrderError::NotDone(_) => Failure::new(Kind::Unknown, error).advise(
            "It may or may not take effect. It is safe to repeat, with a longer --timeout.",
        ),
    }
}

impl fmt::Display for Founded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.existed {
            true => writeln!(f, "cluster {} exists already, and nothing was changed", self.cluster),
            false => writeln!(f, "the nodes now have cluster {}", self.cluster),
        }
    }
}

impl fmt::Display for Replaced {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (address, node) = (&self.address, crate::output::or_dash(self.node));
        match self.existed {
            true => writeln!(f, "{address} is node {node} and not empty, so nothing was changed"),
            false => writeln!(
                f,
                "{address} is now node {node}. It has caught up once `kore cluster status` is healthy"
            ),
        }
    }
}
