//! `kore standby run`: restores a continuous backup's latest cut, and then applies each later one.

use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use kore_backup::{ChosenCut, Error, Manifest, Progress, Promotion, Repository, Restore, Standby};
use kore_objects::IfMissing;
use serde::Serialize;
use tokio::runtime::Runtime;

use super::directory;
use super::promote::Kept;
use crate::backup::{Location, Metrics, Outages, for_each_group, read_groups};
use crate::failure::{Failure, Kind};
use crate::new_cluster::{NewCluster, give_identities, node_disks};
use crate::output::{Output, Time, note};

const POLL_PERIOD: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Run {
    #[command(flatten)]
    location: Location,
    #[command(flatten)]
    cluster: NewCluster,
    /// Serve this machine's lag at this address, to anyone
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    #[command(flatten)]
    outages: Outages,
}

#[derive(Serialize)]
struct Promoted {
    cluster: String,
    #[serde(flatten)]
    kept: Kept,
}

/// One machine's standby, from one base on.
struct Session<'a> {
    runtime: &'a Runtime,
    repository: &'a Repository,
    metrics: &'a Metrics,
    standby: Standby<'a>,
    /// The cut that every group has reached.
    at: Manifest,
}

/// Why a session ends.
enum End {
    Promoted(ChosenCut),
    NeedsBase,
}

impl Run {
    pub fn run(self, runtime: &Runtime, output: Output) -> Result<(), Failure> {
        let directories = || self.cluster.into.iter().map(|(_, dir)| dir);
        directories().try_for_each(|dir| directory::check(dir))?;
        let (disks, metrics) = (self.cluster.mark_directories()?, &Arc::<Metrics>::default());
        let repository = &self.location.open(IfMissing::Fail, self.outages.stall_timeout)?;
        if let Some(address) = self.metrics {
            runtime.block_on(metrics.clone().serve(address))?;
        }
        let mut is_first_try = true;
        loop {
            let first = runtime.block_on(first_cut(repository))?;
            let map = self.cluster.map(&first.for_standby(), None, false)?;
            let nodes = self.cluster.nodes_of(&map, &disks)?;
            if let Err(error) = runtime.block_on(repository.set_has_standby(true)) {
                note(format!(
                    "warning: the first cluster does not know of this standby, so it would take \
                     writes if it returned after a promotion: {error}"
                ));
            }
            let bare = first.for_standby();
            let begin = |from| Restore::begin(repository, from, &map, None, node_disks(&nodes));
            let may_resume = std::mem::take(&mut is_first_try)
                && directories().all(|dir| directory::is_claimed_for(dir, map.cluster));
            let mut kept = may_resume.then(|| begin(&bare).ok()).flatten().map(Standby::new);
            if let Some(standby) = &kept
                && !resume(runtime, repository, standby, &first)?
            {
                note("warning: the standby cannot go on from its files, so it begins from a base");
                kept = None;
            }
            let standby = match kept {
                Some(standby) => standby,
                None => {
                    directories().try_for_each(|dir| directory::empty_for(dir, map.cluster))?;
                    let standby = Standby::new(begin(&first)?);
                    let load = |group| runtime.block_on(standby.load(group));
                    read_groups("restoring", &standby.groups(), load)?;
                    standby
                }
            };
            note(format!("The standby is at {}, and follows the backup.", Time(first.taken)));
            let mut session = Session { runtime, repository, metrics, standby, at: first.clone() };
            let End::Promoted(cut) = session.follow()? else {
                note(
                    "warning: the restore points have a gap, so the standby begins again from a base",
                );
                continue;
            };
            let Session { standby, at, .. } = session;
            let map = self.cluster.map(&at.for_standby(), None, false)?;
            for_each_group(&standby.groups(), |group| standby.promote(group))?;
            standby.finish(&at, &map)?;
            give_identities(&at, &map, &nodes)?;
            directories().try_for_each(|dir| directory::release(dir))?;
            output.print(&Promoted { cluster: map.cluster.to_string(), kept: cut.into() })?;
            note(self.cluster.how_to_start(&map, at.was_secured(), None));
            return Ok(());
        }
    }
}

impl Session<'_> {
    fn follow(&mut self) -> Result<End, Failure> {
        let mut last_warning = String::new();
        loop {
            self.metrics.note(Progress::Restorable { taken: self.at.taken });
            match self.step() {
                Ok(Some(end)) => return Ok(end),
                Ok(None) => {}
                Err(error @ (Error::Store(_) | Error::Damaged { .. })) => {
                    if std::mem::replace(&mut last_warning, error.to_string()) != last_warning {
                        note(format!("warning: {error}"));
                    }
                    std::thread::sleep(POLL_PERIOD);
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    fn step(&mut self) -> Result<Option<End>, Error> {
        let Self { runtime, repository, .. } = *self;
        // The promotion must be read after this, or we could pass the cut that it chooses.
        let newest = runtime.block_on(repository.newest_time_after(self.at.taken))?;
        let (until, is_decided) = match runtime.block_on(repository.promotion())? {
            Some(Promotion::Decided(_, cut)) if cut.is_that_of(&self.at) => {
                return Ok(Some(End::Promoted(cut)));
            }
            Some(Promotion::Decided(_, cut)) => (Some(cut.taken), true),
            Some(Promotion::Requested(_)) => (None, false),
            Some(Promotion::Cancelled(_)) | None => (newest, false),
        };
        let has_advanced = match until.map(|time| self.advance(time)) {
            Some(Ok(true)) => return Ok(None),
            Some(stuck @ (Ok(false) | Err(Error::Damaged { .. }))) => {
                let base = runtime.block_on(repository.newest_base())?;
                if is_decided || base.is_some_and(|it| it.replaces(&self.at, stuck.is_err())) {
                    return Ok(Some(End::NeedsBase));
                }
                stuck
            }
            other => other.unwrap_or(Ok(false)),
        };
        std::thread::sleep(POLL_PERIOD);
        has_advanced.map(|_| None)
    }

    /// Returns whether our series has any further point by that time.
    fn advance(&mut self, until: kore_model::Timestamp) -> Result<bool, Error> {
        let Self { runtime, repository, standby, .. } = self;
        let Some(next) = runtime.block_on(repository.step(&self.at, until))? else {
            return Ok(false);
        };
        for_each_group(&standby.groups(), |group| runtime.block_on(standby.advance(group, &next)))?;
        standby.expire(&next)?;
        self.at = next;
        Ok(true)
    }
}

/// Takes an earlier process's files to the cut `to`, and returns whether they lead there.
fn resume(
    runtime: &Runtime,
    repository: &Repository,
    standby: &Standby,
    to: &Manifest,
) -> Result<bool, Error> {
    let groups = standby.groups();
    let saved = for_each_group(&groups, |group| standby.reload(group).ok_or(()));
    let Some(oldest) = saved.into_iter().flatten().min() else { return Ok(false) };
    let catch_up = || {
        let from = runtime.block_on(repository.at(oldest))?;
        if let Some(next) = runtime.block_on(repository.step(&from, to.taken))? {
            for_each_group(&groups, |group| runtime.block_on(standby.advance(group, &next)))?;
        }
        standby.expire(to)
    };
    match catch_up() {
        Err(Error::NothingSoOld | Error::Damaged { .. }) => Ok(false),
        other => other.map(|()| standby.is_whole_at(to)),
    }
}

/// The cut to begin from: the promotion's if there is one, and otherwise the latest.
async fn first_cut(repository: &Repository) -> Result<Manifest, Failure> {
    repository.newest_base().await?.ok_or(Error::NotFollowed)?;
    let mut manifest = repository.at(Repository::LATEST).await;
    if let Some(Promotion::Decided(_, cut)) = repository.promotion().await? {
        manifest = repository.at(cut.taken).await;
        if manifest.as_ref().is_ok_and(|it| !cut.is_that_of(it)) {
            return Err(Failure::new(
                Kind::Failed,
                "the promotion's cut is no longer in the backup",
            ));
        }
    }
    let manifest = manifest?;
    repository.check_listing(&manifest).await?;
    Ok(manifest)
}

impl fmt::Display for Promoted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}this machine is ready to serve cluster {}", self.kept, self.cluster)
    }
}
