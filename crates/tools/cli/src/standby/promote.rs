//! `kore standby promote` and `cancel`. They reach neither cluster, but only the store.

use std::fmt;
use std::time::{Duration, Instant};

use kore_backup::{ChosenCut, Promotion};
use kore_model::PromotionId;
use kore_objects::IfMissing;
use serde::Serialize;

use crate::backup::{Location, Outages};
use crate::confirm::confirm;
use crate::failure::{Failure, Kind};
use crate::output::Time;

const POLL_PERIOD: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Promote {
    #[command(flatten)]
    location: Location,
    /// Do not wait for the old cluster to stop. What it acknowledged after its last restore point is lost
    #[arg(long)]
    site_is_lost: bool,
    /// How long to wait for the old cluster to stop
    #[arg(long, value_name = "TIME", default_value = "1m", value_parser = humantime::parse_duration)]
    wait: Duration,
    /// Do not ask first
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    outages: Outages,
}

#[derive(clap::Args)]
pub struct Cancel {
    #[command(flatten)]
    location: Location,
    #[command(flatten)]
    outages: Outages,
}

/// The cut at which the standby takes over.
#[derive(Serialize)]
pub struct Kept {
    taken: Time,
    nothing_lost: bool,
}

#[derive(Serialize)]
pub struct Cancelled {
    outcome: &'static str,
}

impl Promote {
    /// It may be run again, and then goes on from where it stopped.
    pub async fn run(self) -> Result<Kept, Failure> {
        let repository = self.location.open(IfMissing::Fail, self.outages.stall_timeout)?;
        let mut id = PromotionId(rand::random());
        let newest = Time(repository.newest_cut(id).await?.taken);
        if !self.yes {
            let loss = format!(" What it has acknowledged since {newest} may be lost.");
            let loss = if self.site_is_lost { &loss } else { "" };
            let warning = format!("The old cluster will never commit again.{loss}");
            confirm("a promotion", &warning, "promote")?;
        }
        match repository.promotion().await? {
            Some(Promotion::Decided(_, cut)) => return Ok(cut.into()),
            Some(Promotion::Requested(earlier)) => id = earlier,
            // The old cluster may not have heard of that cancellation.
            Some(Promotion::Cancelled(earlier)) => {
                id = earlier.next();
                repository.set_promotion(Promotion::Requested(id)).await?;
            }
            None => repository.set_promotion(Promotion::Requested(id)).await?,
        }
        let began = Instant::now();
        loop {
            let cut = repository.newest_cut(id).await?;
            if repository.promotion().await? != Some(Promotion::Requested(id)) {
                return Err(Failure::new(Kind::Failed, "another command has ended this promotion"));
            }
            if cut.is_final || self.site_is_lost {
                repository.set_promotion(Promotion::Decided(id, cut)).await?;
                return Ok(cut.into());
            }
            if began.elapsed() > self.wait {
                let why = format!(
                    "the old cluster is not known to have stopped: its last cut is of {}",
                    Time(cut.taken)
                );
                return Err(Failure::new(Kind::Failed, why)
                    .advise(
                        "It stops as soon as `kore backup follow` reaches both it and the store, with the right admin:backup.",
                    )
                    .advise("Run this again, add --site-is-lost, or run `kore standby cancel`."));
            }
            tokio::time::sleep(POLL_PERIOD).await;
        }
    }
}

impl Cancel {
    pub async fn run(self) -> Result<Cancelled, Failure> {
        let repository = self.location.open(IfMissing::Fail, self.outages.stall_timeout)?;
        let why = match repository.promotion().await? {
            Some(Promotion::Requested(id) | Promotion::Cancelled(id)) => {
                repository.set_promotion(Promotion::Cancelled(id)).await?;
                return Ok(Cancelled { outcome: "cancelled" });
            }
            Some(Promotion::Decided(..)) => "the standby has been promoted, and may be serving",
            None => "no promotion has been asked for at that location",
        };
        Err(Failure::new(Kind::Failed, why).advise("Nothing was changed."))
    }
}

impl From<ChosenCut> for Kept {
    fn from(cut: ChosenCut) -> Self {
        Self { taken: Time(cut.taken), nothing_lost: cut.is_final }
    }
}

impl fmt::Display for Kept {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "the standby takes over at the cut of {}", self.taken)?;
        match self.nothing_lost {
            true => writeln!(f, "it has every batch that the old cluster acknowledged"),
            false => {
                writeln!(f, "it lacks the batches that the old cluster acknowledged after that")
            }
        }
    }
}

impl fmt::Display for Cancelled {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}: the old cluster commits again from its next restore point", self.outcome)
    }
}
