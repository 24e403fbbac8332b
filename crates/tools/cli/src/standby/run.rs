//! `kore standby run`: restores a continuous backup's latest cut, and then applies each later one.

use std::fmt;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use kore_backup::{
    ChosenCut, Error, Manifest, Progress, Promotion, Renewer, Repository, Restore, SiteLease,
    Standby, StandbyCursor, StandbyStep,
};
use kore_control::{ClusterMap, SiteLeaseId};
use kore_model::{NodeId, Timestamp};
use kore_objects::IfMissing;
use kore_storage::Disk;
use serde::Serialize;
use tokio::runtime::Runtime;

use super::directory;
use super::promote::Kept;
use super::renewals::Renewals;
use crate::backup::{Location, Metrics, Outages, for_each_group, read_groups};
use crate::connection::Connection;
use crate::failure::{Failure, Kind};
use crate::new_cluster::{NewCluster, give_identities, node_disks};
use crate::output::{Output, Time, note};

const POLL_PERIOD: Duration = Duration::from_millis(500);
const LEASE_LENGTHS: RangeInclusive<Duration> = Duration::from_secs(2)..=Duration::from_secs(3600);
/// How long a new standby waits for the first site to take its lease, before it warns.
const LEASE_TIMEOUT: Duration = Duration::from_secs(10);
/// After this many bases that cannot be loaded, the rest are not tried.
const UNFIT_BASES_MAX: usize = 3;

#[derive(clap::Args)]
pub struct Run {
    #[command(flatten)]
    location: Location,
    #[command(flatten)]
    cluster: NewCluster,
    /// Serve this machine's lag at this address, to anyone
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    /// How long the first site serves with no word from the store or the standby, from 2s to 1h. The
    /// location's first standby sets it [default: 60s]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    lease: Option<Duration>,
    #[command(flatten)]
    outages: Outages,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct Promoted {
    cluster: String,
    #[serde(flatten)]
    kept: Kept,
}

impl Run {
    pub fn run(mut self, runtime: &Runtime, output: Output) -> Result<(), Failure> {
        if self.lease.is_some_and(|it| !LEASE_LENGTHS.contains(&it)) {
            return Err(Failure::usage("--lease must be from 2s to 1h"));
        }
        let all = self.cluster.into.clone();
        // A supervisor runs this at each start, and so may meet directories that it has promoted.
        let served =
            Vec::from_iter(self.cluster.into.extract_if(.., |it| directory::has_identity(&it.1)));
        self.directories().try_for_each(directory::check)?;
        let disks = self.cluster.mark_directories()?;
        let repository = &self.location.open(IfMissing::Fail, self.outages.stall_timeout)?;
        let mut cursor = runtime.block_on(StandbyCursor::begin(repository, &[]))?;
        let decided = match runtime.block_on(repository.promotion())? {
            Some(Promotion::Decided(_, cut)) => Some(cut),
            Some(Promotion::Requested(_) | Promotion::Cancelled(_)) | None => None,
        };
        let map = self.map(&cursor)?;
        for (address, dir) in &served {
            let node = map.node_at(address).filter(|_| decided.is_some());
            directory::require_promoted(dir, map.cluster, node)?;
        }
        let cut = match decided.filter(|_| disks.is_empty()) {
            Some(cut) => cut,
            None => self.stand_by(runtime, repository, &mut cursor, &disks)?,
        };
        self.cluster.into = all;
        output.print(&Promoted { cluster: map.cluster.to_string(), kept: cut.into() })?;
        if !cut.is_final {
            crate::tokens::note_restored(&map, cut.taken);
        }
        note(self.cluster.how_to_start(&map, cursor.at().was_secured(), None));
        Ok(())
    }

    /// Keeps the directories at the latest cut, and promotes them.
    fn stand_by(
        &self,
        runtime: &Runtime,
        repository: &Repository,
        cursor: &mut StandbyCursor,
        disks: &[Arc<dyn Disk>],
    ) -> Result<ChosenCut, Failure> {
        let metrics = &Arc::<Metrics>::default();
        if let Some(address) = self.metrics {
            runtime.block_on(metrics.clone().serve(address))?;
        }
        runtime.block_on(repository.check_conditional_writes())?;
        let map = self.map(cursor)?;
        let tokens = self.empty_directories(runtime, repository, &map, disks)?;
        let lease = runtime.block_on(self.add_standby(repository))?;
        let renewals = Renewals {
            renewer: Renewer::new(repository.clone(), &map, &tokens),
            repository,
            connection: &self.connection,
            metrics,
            lease: lease.into(),
            last_note: Default::default(),
        };
        // The renewals have a thread of their own, since loading a base takes far longer than a lease.
        std::thread::scope(|scope| {
            let (_is_running, has_ended) = tokio::sync::oneshot::channel::<()>();
            scope.spawn(move || {
                runtime.block_on(async {
                    tokio::select! { _ = renewals.run() => {}, _ = has_ended => {} }
                })
            });
            runtime.block_on(await_lease(repository, lease));
            self.copy(runtime, repository, metrics, cursor, disks)
                .inspect_err(|_| runtime.block_on(await_store(repository)))
        })
    }

    async fn add_standby(&self, repository: &Repository) -> Result<SiteLease, Failure> {
        let length = self.lease.unwrap_or(SiteLease::DEFAULT_LENGTH);
        let lease =
            repository.add_standby(SiteLease { id: SiteLeaseId(rand::random()), length }).await?;
        if self.lease.is_some_and(|it| it != lease.length) {
            let why = format!(
                "that location has a lease of {}",
                humantime::format_duration(lease.length)
            );
            return Err(Failure::new(Kind::Failed, why).advise(
                "Leave out --lease. To change it, first run `kore standby forget LOCATION`.",
            ));
        }
        Ok(lease)
    }

    /// Returns each directory's node and token.
    fn empty_directories(
        &self,
        runtime: &Runtime,
        repository: &Repository,
        map: &ClusterMap,
        disks: &[Arc<dyn Disk>],
    ) -> Result<Vec<(NodeId, String)>, Failure> {
        let mut tokens = Vec::new();
        for (dir, (node, _)) in self.directories().zip(self.cluster.nodes_of(map, disks)?) {
            let token = directory::empty_for(dir, map.cluster)?;
            runtime.block_on(repository.check_node(map.cluster, node, &token))?;
            tokens.push((node, token));
        }
        Ok(tokens)
    }

    fn copy(
        &self,
        runtime: &Runtime,
        repository: &Repository,
        metrics: &Metrics,
        cursor: &mut StandbyCursor,
        disks: &[Arc<dyn Disk>],
    ) -> Result<ChosenCut, Failure> {
        let mut unfit = Vec::new();
        loop {
            let (first, map) = (cursor.at().clone(), self.map(cursor)?);
            let nodes = self.cluster.nodes_of(&map, disks)?;
            let tokens = self.empty_directories(runtime, repository, &map, disks)?;
            let standby =
                Standby::new(Restore::begin(repository, &first, &map, None, node_disks(&nodes))?);
            match read_groups("restoring", &standby.groups(), |it| {
                runtime.block_on(standby.load(it))
            }) {
                // An earlier base may not have that object, but needs the same entries.
                Err(ref error @ Error::Damaged { ref backup, .. })
                    if first.name == **backup && unfit.len() < UNFIT_BASES_MAX =>
                {
                    note(format!("warning: {error}"));
                    unfit.push(first.name.clone());
                }
                loaded => {
                    loaded?;
                    note(format!(
                        "The standby is at {}, and follows the backup.",
                        Time(first.taken)
                    ));
                    let ids = Vec::from_iter(nodes.iter().map(|it| it.0));
                    if let Some(cut) =
                        follow(runtime, repository, metrics, &standby, (&map, &ids), cursor)?
                    {
                        let map = self.map(cursor)?;
                        for_each_group(&standby.groups(), |group| standby.promote(group))?;
                        standby.finish(cursor.at(), &map)?;
                        for (node, token) in tokens {
                            runtime.block_on(repository.claim_node(map.cluster, node, &token))?;
                        }
                        give_identities(cursor.at(), &map, &nodes)?;
                        self.directories().try_for_each(directory::release)?;
                        return Ok(cut);
                    }
                    note(
                        "warning: the restore points have a gap, so the standby begins again from a base",
                    );
                }
            }
            *cursor = runtime.block_on(StandbyCursor::begin(repository, &unfit))?;
        }
    }

    fn directories(&self) -> impl Iterator<Item = &Path> {
        self.cluster.into.iter().map(|(_, dir)| dir.as_path())
    }

    fn map(&self, cursor: &StandbyCursor) -> Result<ClusterMap, Failure> {
        self.cluster.map(&cursor.at().for_standby(), None, false)
    }
}

/// Warns unless the first site soon serves only under the lease, or is being replaced.
async fn await_lease(repository: &Repository, lease: SiteLease) {
    let began = Instant::now();
    while !matches!(repository.leased_site(lease).await, Ok(Some(_)))
        && !matches!(repository.promotion().await, Ok(Some(it)) if it.ends_lease())
    {
        if began.elapsed() > LEASE_TIMEOUT {
            return note(
                "warning: the first site has yet to take its lease, and `promote --site-is-lost` needs that. \
                 It takes it once `kore backup follow` reaches every node, with the right admin:backup.",
            );
        }
        tokio::time::sleep(POLL_PERIOD / 5).await;
    }
}

/// A run that has failed renews on while the store is away, because the next could not start.
async fn await_store(repository: &Repository) {
    let is_away =
        async || matches!(repository.promotion().await, Err(Error::Store(_) | Error::Vanished(_)));
    if is_away().await {
        note("warning: the copy has failed, and this renews the lease until the store is back");
        while is_away().await {
            tokio::time::sleep(POLL_PERIOD).await;
        }
    }
}

/// Returns the promotion's cut once every group is there, or `None` if the standby needs a new base.
fn follow(
    runtime: &Runtime,
    repository: &Repository,
    metrics: &Metrics,
    standby: &Standby,
    nodes: (&ClusterMap, &[NodeId]),
    cursor: &mut StandbyCursor,
) -> Result<Option<ChosenCut>, Error> {
    let apply = async |next: &Manifest| {
        for_each_group(&standby.groups(), |group| runtime.block_on(standby.advance(group, next)))?;
        standby.expire(next)
    };
    let mut last_warning = String::new();
    loop {
        let taken = cursor.at().taken;
        let age = (UNIX_EPOCH + (taken - Timestamp(0))).elapsed().unwrap_or_default();
        metrics.note(Progress::Restorable { taken, age });
        match runtime.block_on(cursor.step(repository, nodes, apply)) {
            Ok(StandbyStep::Advanced) => continue,
            Ok(StandbyStep::Idle) => {}
            Ok(StandbyStep::NeedsBase) => return Ok(None),
            Ok(StandbyStep::Promoted(cut)) => return Ok(Some(cut)),
            Err(
                error @ (Error::Store(_)
                | Error::Vanished(_)
                | Error::Damaged { .. }
                | Error::RecordDamaged(_)),
            ) => {
                if std::mem::replace(&mut last_warning, error.to_string()) != last_warning {
                    note(format!("warning: {error}"));
                }
            }
            Err(error) => return Err(error),
        }
        std::thread::sleep(POLL_PERIOD);
    }
}

impl fmt::Display for Promoted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}this machine is ready to serve cluster {}", self.kept, self.cluster)
    }
}
