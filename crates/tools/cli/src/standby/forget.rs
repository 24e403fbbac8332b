//! `kore standby forget`: lets a cluster take writes after a restart without asking about its standby.

use std::fmt;

use kore_objects::IfMissing;
use serde::Serialize;

use crate::backup::{ClientSource, Location};
use crate::connection::Connection;
use crate::failure::Failure;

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
}

impl Forget {
    pub async fn run(self) -> Result<Forgotten, Failure> {
        let (client, timeout) = (self.connection.open().await?, self.connection.timeout);
        if let Some(location) = self.location {
            Location { location }.open(IfMissing::Fail, timeout)?.set_has_standby(false).await?;
        }
        let (map, source) = (client.map(), ClientSource::new(client));
        kore_backup::forget_standby(&source, map, timeout).await?;
        Ok(Forgotten { outcome: "forgotten" })
    }
}

impl fmt::Display for Forgotten {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{}: the cluster waits for no word of a standby, but any fence stays",
            self.outcome
        )
    }
}
