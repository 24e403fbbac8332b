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
    /// Those of other locations, or one whose record was damaged.
    leases_left: usize,
}

impl Forget {
    pub async fn run(self) -> Result<Forgotten, Failure> {
        let (client, timeout) = (self.connection.open().await?, self.connection.timeout);
        let mut lease = None;
        if let Some(location) = self.location {
            let removed =
                Location { location }.open(IfMissing::Fail, timeout)?.remove_standby().await?;
            // An earlier release's standby has no lease on record, and any unknown ID forgets that one.
            lease = Some(removed.map_or(SiteLeaseId(0), |it| it.id));
        }
        let (map, source) = (client.map(), ClientSource::new(client));
        let leases_left = kore_backup::forget_standby(&source, map, lease, timeout).await?;
        if lease.is_none() {
            note(
                "Do not use `promote --site-is-lost` until `kore backup follow` has reached the store again.",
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
