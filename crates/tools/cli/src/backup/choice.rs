//! The arguments that choose one cut at a location: a backup's name, or a time.

use std::time::Duration;

use kore_backup::{Manifest, Repository};
use kore_model::Timestamp;

use crate::failure::{Failure, Kind};
use crate::output::{Time, note};

/// A cut that is this much older than the time that was asked for gets a warning.
const SHORTFALL: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
#[group(id = "choice", multiple = false)]
pub struct Choice {
    /// The backup, as `kore backup list` names it
    name: Option<String>,
    /// In place of a name, the last cut by this time: `2027-01-31T09:00:00Z`, `5m` for that long ago, or `latest`
    #[arg(long, value_name = "TIME", value_parser = parse)]
    at: Option<Timestamp>,
}

impl Choice {
    /// With neither argument, it is the latest cut, unless the newest backup is one by hand. That is
    /// then chosen even if it is incomplete.
    pub async fn find(&self, repository: &Repository) -> Result<Manifest, Failure> {
        let manifest = match (&self.name, self.at) {
            (Some(name), _) => repository.manifest(name).await?,
            (None, Some(time)) => repository.at(time).await?,
            (None, None) => match repository.names().await?.pop() {
                Some(name) if Repository::is_base(&name) => {
                    repository.at(Repository::LATEST).await?
                }
                Some(name) => repository.manifest(&name).await?,
                None => {
                    return Err(Failure::new(Kind::Failed, "there is no backup at that location"));
                }
            },
        };
        repository.check_listing(&manifest).await?;
        if self.at.is_some_and(|at| at != Repository::LATEST && at - manifest.taken > SHORTFALL) {
            note(format!("warning: the last cut by that time is of {}", Time(manifest.taken)));
        }
        Ok(manifest)
    }

    /// What the other machines of a restore must be told, if their own arguments could choose another cut.
    pub fn advice(&self, manifest: &Manifest) -> Option<String> {
        self.at.map(|_| format!("Give every other machine --at {}", Time(manifest.taken)))
    }
}

fn parse(text: &str) -> Result<Timestamp, String> {
    match text {
        "latest" => Ok(Repository::LATEST),
        _ => crate::stream::parse_time(text).map_err(|why| format!("{why}, or `latest`")),
    }
}
