//! `kore standby promote` and `cancel`. They reach neither cluster, but only the store.

use std::fmt;
use std::mem::discriminant;
use std::time::{Duration, Instant};

use kore_backup::{ChosenCut, Error, LeaseWait, OnDamage, Promoter};
use kore_model::PromotionId;
use kore_objects::IfMissing;
use serde::Serialize;

use crate::backup::{Location, Outages};
use crate::confirm::confirm;
use crate::failure::{Failure, Kind};
use crate::output::{Time, note};

const POLL_PERIOD: Duration = Duration::from_millis(250);
/// How long a lost site's promotion waits for the standby's machines to say how far they are.
const STANDBY_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Promote {
    #[command(flatten)]
    location: Location,
    /// Wait only for the old cluster's lease to end. What it acknowledged after its last restore point is lost
    #[arg(long)]
    site_is_lost: bool,
    /// Like --site-is-lost, but wait for nothing, on your word that no old node runs or will be started
    #[arg(long)]
    site_is_stopped: bool,
    /// Give your word that no standby at another location has been promoted, or will be
    #[arg(long)]
    no_other_promoted: bool,
    /// What to do if the backup is damaged before its newest cut
    #[arg(long, value_enum, value_name = "WHAT", default_value = "refuse")]
    on_damage: IfDamaged,
    /// How long to wait for the old cluster to stop, besides the length of its lease
    #[arg(long, value_name = "TIME", default_value = "1m", value_parser = kore_wire::json::duration::parse)]
    wait: Duration,
    /// Ignore each `cancel` up to this step. If the store is so slow that this is needed, an error gives the number
    #[arg(long, value_name = "NUMBER")]
    after_step: Option<u32>,
    /// Do not ask first
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    outages: Outages,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum IfDamaged {
    /// Fail, and choose no cut
    Refuse,
    /// With --site-is-lost, choose the last sound cut, and lose what came after it
    FallBack,
    /// Check nothing. Only machines that have passed any damage can be promoted
    Ignore,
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
    pub async fn run(mut self) -> Result<Kept, Failure> {
        self.site_is_lost |= self.site_is_stopped;
        let started = Instant::now();
        let repository = self.location.open(IfMissing::Fail, self.outages.stall_timeout)?;
        let id = PromotionId(rand::random());
        let on_damage = match self.on_damage {
            IfDamaged::Refuse => OnDamage::Refuse,
            IfDamaged::FallBack => OnDamage::FallBack,
            IfDamaged::Ignore => OnDamage::Ignore,
        };
        let mut promoter = Promoter::new(repository, id, self.site_is_lost, on_damage)
            .with_site_stopped(self.site_is_stopped)
            .with_others_unpromoted(self.no_other_promoted);
        promoter.begin(self.after_step, || started.elapsed()).await?;
        let newest = match promoter.newest_cut().await {
            Err(Error::Damaged { .. }) => "its last sound cut".to_owned(),
            newest => Time(newest?.taken).to_string(),
        };
        if !self.yes {
            let loss = format!(" What it has acknowledged since {newest} may be lost.");
            let loss = if self.site_is_lost { &loss } else { "" };
            let warning = format!("The old cluster will never serve again.{loss}");
            confirm("a promotion", &warning, "promote")?;
        }
        promoter.request().await.map_err(|error| self.explain(error))?;
        let began = Instant::now();
        while began.elapsed() < STANDBY_TIMEOUT && promoter.awaits_standby().await.unwrap_or(true) {
            tokio::time::sleep(POLL_PERIOD).await;
        }
        let (now, mut said) = (|| kore_model::Instant::default() + began.elapsed(), None);
        loop {
            let step = async {
                let lease = match self.site_is_lost {
                    true => Some(promoter.await_lease(now).await?),
                    false => None,
                };
                Ok((lease, promoter.try_to_decide().await?))
            };
            let (lease, cut) = match step.await {
                Ok((_, Ok(decided))) => {
                    note(revoked_tokens(decided));
                    return Ok(decided.into());
                }
                Ok((lease, Err(newest))) => (lease, newest),
                Err(error @ Error::PromotionEnded) => return Err(error.into()),
                Err(error) => {
                    let advice = "The request stays. Run this again, or run `kore standby cancel`.";
                    return Err(self.explain(error).advise(advice));
                }
            };
            if let Some(lease) =
                lease.filter(|it| said.replace(discriminant(it)) != Some(discriminant(it)))
            {
                note(describe(lease));
            }
            if began.elapsed() > self.wait && !matches!(lease, Some(LeaseWait::Left(_))) {
                let why = format!(
                    "the old cluster is not known to have stopped: its last cut is of {}",
                    Time(cut.taken)
                );
                return Err(Failure::new(Kind::Failed, why)
                    .advise(
                        "It stops as soon as `kore backup follow` reaches both it and the store, with the right admin:backup.",
                    )
                    .advise(match lease {
                        None => "Run this again, add --site-is-lost, or run `kore standby cancel`.",
                        Some(_) => "Run this again, stop its nodes for good and add --site-is-stopped, or run `kore standby cancel`.",
                    }));
            }
            tokio::time::sleep(POLL_PERIOD).await;
        }
    }

    fn explain(&self, error: Error) -> Failure {
        let Error::Damaged { .. } = error else { return error.into() };
        let other = match self.site_is_lost {
            true => "Otherwise --on-damage fall-back gives up the batches after the damage.",
            false => {
                "Otherwise wait for a new base. If an object of a base is damaged, delete it first."
            }
        };
        Failure::new(Kind::Failed, error)
            .advise("No cut was chosen. If every standby machine has a small lag, add --on-damage ignore.")
            .advise(other)
    }
}

fn revoked_tokens(cut: ChosenCut) -> String {
    match cut.is_final {
        true => "Every token that the old cluster revoked stays revoked.".into(),
        false => format!(
            "A token that was revoked after {} works again on the standby, and Kore cannot tell which were. \
             `kore standby run` lists the tokens that work.",
            Time(cut.taken)
        ),
    }
}

fn describe(lease: LeaseWait) -> String {
    match lease {
        LeaseWait::NoLease => {
            "The old cluster is not known to need a site lease, so this waits for its fence. \
            If you have stopped its nodes for good, use --site-is-stopped."
                .into()
        }
        LeaseWait::Renewed => {
            "Waiting for a machine of the standby to stop renewing the old cluster's lease. \
            `kore standby run` must be running on one, with its old directory."
                .into()
        }
        LeaseWait::Left(left) => {
            format!("The old cluster's lease ends within {:.0} s.", left.as_secs_f64().ceil())
        }
    }
}

impl Cancel {
    pub async fn run(self) -> Result<Cancelled, Failure> {
        let repository = self.location.open(IfMissing::Fail, self.outages.stall_timeout)?;
        repository.cancel_promotion(PromotionId(rand::random()), tokio::time::sleep).await?;
        Ok(Cancelled { outcome: "cancelled" })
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
        writeln!(
            f,
            "{}: the old cluster commits again once `kore backup follow` has read that",
            self.outcome
        )
    }
}
