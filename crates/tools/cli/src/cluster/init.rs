//! `kore cluster init`: founds a cluster on nodes that would otherwise only join one.

use std::fmt;
use std::path::Path;

use kore_server::{InitError, Initialized};
use serde::Serialize;

use crate::connection::Connection;
use crate::failure::{Failure, Kind};
use crate::output::Output;

pub const WARNING: &str = "\
Run it once, by hand, for a new cluster. In a script that runs at every start, it would found a \
second cluster if all the seeds had lost their disks.";

#[derive(Serialize)]
struct Founded {
    cluster: String,
    existed: bool,
}

pub async fn run(
    certs: Option<&Path>,
    connection: &Connection,
    output: Output,
) -> Result<(), Failure> {
    let done = kore_server::init_cluster(&connection.servers(), certs, connection.timeout).await;
    let Initialized { cluster, existed } = done.map_err(|error| match error {
        InitError::Certificates(_) => Failure::new(Kind::Failed, error).advise("Nothing was sent."),
        InitError::NotSent(_) => Failure::new(Kind::NotAttempted, error)
            .advise("Nothing was sent.")
            .advise("Name a node with --servers. Secured nodes also need --certs."),
        InitError::NotFounded(_) => Failure::new(Kind::Unknown, error)
            .advise("Every seed must be running. It is safe to repeat this."),
    })?;
    Ok(output.print(&Founded { cluster: cluster.to_string(), existed })?)
}

impl fmt::Display for Founded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.existed {
            true => writeln!(f, "cluster {} exists already, and nothing was changed", self.cluster),
            false => writeln!(f, "the nodes now have cluster {}", self.cluster),
        }
    }
}
