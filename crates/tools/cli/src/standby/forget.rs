//! `kore standby forget`: lets a cluster serve with no site lease.

use std::fmt;

use kore_control::SiteLeaseId;
use kore_objects::IfMissing;
use serde::Serialize;

use crate::backup::{ClientSource, Location};
use crate::connection::Connection;
use crate::failure::Failure;
use crate::output::{count, note};

#[derive(clap::Args)]
pub struct Forget {
    /// The standby's location, if it is gone for good. Otherwise `kore backup follow` reports it again
    location: Option<String>,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
pub struct Forgotten {
    outcome: &'static str,
    /// Those of other locations.
    leases_left: usize,
}

impl Forget {
    pub async fn run(self) -> Result<Forgotten, Failure> {
        let (client, timeout) = (self.connection.open().await?, self.connection.timeout);
        let mut leases = None;
        if let Some(location) = self.location {
            let mut removed = Location { location }
                .open(IfMissing::Fail, timeout)?
                .remove_standby(client.map().cluster)
                .await?;
            // An earlier release's standby has no lease on record, and any unknown ID forgets that one.
            removed.push(SiteLeaseId(0));
            leases = Some(removed);
        }
        let (map, source) = (client.map(), ClientSource::new(client));
        let leases_left =
            kore_backup::forget_standby(&source, map, leases.as_deref(), timeout).await?;
        if leases.is_none() {
            note(
                "Do not promote a standby until each `kore backup follow` has reached its store and every node again.",
            );
        }
        Ok(Forgotten { outcome: "forgotten", leases_left })
    }
}

impl fmt::Display for Forgotten {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (outcome, left) = (self.outcome, count(self.leases_left, "site lease"));
        writeln!(f, "{outcome}: the cluster now needs {left}, and any fence stays")
    }
}
