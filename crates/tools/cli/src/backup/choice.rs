//! The arguments that choose one cut at a location: a backup's name, or a time.

use std::time::Duration;

use kore_backup::{Error, Manifest, Repository};
use kore_model::Timestamp;

use crate::failure::{Failure, Kind};
use crate::output::{Time, note};

/// A cut that is this much older than the time that was asked for gets a warning.
const SHORTFALL: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Choice {
    /// The backup, as `kore backup list` names it
    name: Option<String>,
    /// The last cut by this time: `2027-01-31T09:00:00Z`, `5m` for that long ago, or `latest`. A name then says which base to begin from
    #[arg(long, value_name = "TIME", value_parser = parse)]
    at: Option<Timestamp>,
}

impl Choice {
    /// With neither argument, it is the latest cut, unless the newest backup is one by hand. That is
    /// then chosen even if it is incomplete. No damage is passed over, unless a time is given.
    pub async fn find(&self, repository: &Repository) -> Result<Manifest, Failure> {
        let manifest = match (&self.name, self.at) {
            (Some(name), None) => whole(repository, name).await?,
            (Some(name), Some(time)) => {
                repository.extend(whole(repository, name).await?, time).await?
            }
            (None, Some(time)) => repository.at(time).await?,
            (None, None) => {
                let none = || Failure::new(Kind::Failed, "there is no backup at that location");
                let mut names = repository.names().await?;
                loop {
                    let name = names.pop().ok_or_else(none)?;
                    match whole(repository, &name).await {
                        Err(Error::Incomplete(_))
                            if Repository::is_base(&name) && !names.is_empty() => {}
                        found => break repository.extend(found?, Repository::LATEST).await?,
                    }
                }
            }
        };
        if self.at.is_some_and(|at| at != Repository::LATEST && at - manifest.taken > SHORTFALL) {
            note(format!("warning: the last cut by that time is of {}", Time(manifest.taken)));
        }
        Ok(manifest)
    }

    /// What the other machines of a restore must be told, if their own arguments could choose another cut.
    pub fn advice(&self, manifest: &Manifest) -> Option<String> {
        self.at.map(|_| {
            format!("Give every other machine {} --at {}", manifest.name, Time(manifest.taken))
        })
    }
}

async fn whole(repository: &Repository, name: &str) -> Result<Manifest, Error> {
    let manifest = repository.manifest(name).await?;
    repository.check_listing(&manifest).await.map(|()| manifest)
}

fn parse(text: &str) -> Result<Timestamp, String> {
    match text {
        "latest" => Ok(Repository::LATEST),
        _ => crate::stream::parse_time(text).map_err(|why| format!("{why}, or `latest`")),
    }
}
