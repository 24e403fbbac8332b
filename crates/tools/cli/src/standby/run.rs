//! `kore standby run`: restores a continuous backup's latest cut, and then applies each later one.

use std::fmt;
use std::net::SocketAddr;
use std::ops::{ControlFlow, RangeInclusive};
use std::path::{Path, PathBuf};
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

use super::directory::{self, PromotionRecord};
use super::memory::RenewalFiles;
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
    #[arg(long, value_name = "TIME", value_parser = kore_wire::json::duration::parse)]
    lease: Option<Duration>,
    #[command(flatten)]
    outages: Outages,
    #[command(flatten)]
    connection: Connection,
}

/// What a machine has found in the store, before it copies anything.
struct Prepared {
    repository: Repository,
    cursor: StandbyCursor,
    map: ClusterMap,
    /// The decided cut if the directories are promoted already, and otherwise their nodes and tokens.
    work: ControlFlow<ChosenCut, Vec<(NodeId, String)>>,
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
        if self.cluster.into.is_empty()
            && let Some(record) = self.find_record(&served)?
        {
            return Ok(output.print(&Promoted {
                cluster: record.cluster.to_string(),
                kept: record.cut.into(),
            })?);
        }
        self.directories().try_for_each(directory::check)?;
        let disks = self.cluster.mark_directories()?;
        let metrics = &Arc::<Metrics>::default();
        if let Some(address) = self.metrics.filter(|_| !disks.is_empty()) {
            runtime.block_on(metrics.clone().serve(address))?;
        }
        let renewals = |store| Renewals {
            renewer: Renewer::new(Box::new(RenewalFiles::of(self.directories()))),
            store,
            connection: &self.connection,
            metrics,
            last_note: Default::default(),
        };
        let resumed = renewals(None);
        let is_renewing = resumed.renewer.is_renewing();
        let Prepared { repository, mut cursor, map, work } = resumed.run_during(runtime, || {
            if is_renewing {
                let repository =
                    self.location.open(IfMissing::Ignore, self.outages.stall_timeout)?;
                runtime.block_on(await_store(&repository, "this machine has restarted"));
            }
            self.prepare(runtime, &served, &disks)
        })?;
        let cut = match work {
            ControlFlow::Break(cut) => cut,
            ControlFlow::Continue(tokens) => {
                let files = RenewalFiles::of(self.directories());
                let cut =
                    renewals(Some((&repository, &map, &tokens))).run_during(runtime, || {
                        runtime.block_on(await_lease(&repository));
                        self.copy(runtime, &repository, metrics, &mut cursor, &disks).inspect_err(
                            |_| runtime.block_on(await_store(&repository, "the copy has failed")),
                        )
                    })?;
                files.discard().map(|()| cut)?
            }
        };
        self.cluster.into = all;
        let record =
            PromotionRecord { flags: self.cluster.identifying_flags(), cluster: map.cluster, cut };
        self.directories().try_for_each(|it| directory::record_promotion(it, &record))?;
        output.print(&Promoted { cluster: map.cluster.to_string(), kept: cut.into() })?;
        if !cut.is_final {
            crate::tokens::note_restored(&map, cut.taken);
        }
        note(self.cluster.how_to_start(&map, cursor.at().was_secured(), None));
        Ok(())
    }

    /// The promotion that all these directories have had with our flags, if they have.
    fn find_record(
        &self,
        served: &[(String, PathBuf)],
    ) -> Result<Option<PromotionRecord>, Failure> {
        let mut found = None;
        for (address, dir) in served {
            let record = directory::recorded_promotion(dir)
                .filter(|it| it.flags == self.cluster.identifying_flags());
            let Some(record) = record else { return Ok(None) };
            directory::require_promoted(dir, found.get_or_insert(record).cluster, Some(address))?;
        }
        Ok(found)
    }

    /// Checks the directories that have `served`, and empties the others for a standby of this location.
    fn prepare(
        &self,
        runtime: &Runtime,
        served: &[(String, PathBuf)],
        disks: &[Arc<dyn Disk>],
    ) -> Result<Prepared, Failure> {
        let repository = self.location.open(IfMissing::Fail, self.outages.stall_timeout)?;
        let cursor = runtime.block_on(StandbyCursor::begin(&repository, &[]))?;
        let decided = match runtime.block_on(repository.promotion())? {
            Some(Promotion::Decided(_, cut)) => Some(cut),
            Some(Promotion::Requested(_) | Promotion::Cancelled(_)) | None => None,
        };
        let map = self.map(&cursor)?;
        for (address, dir) in served {
            let address = decided.and(map.node_at(address)).map(|_| address.as_str());
            directory::require_promoted(dir, map.cluster, address)?;
        }
        if let Some(cut) = decided.filter(|_| disks.is_empty()) {
            return Ok(Prepared { repository, cursor, map, work: ControlFlow::Break(cut) });
        }
        runtime.block_on(repository.check_conditional_writes())?;
        let tokens = self.empty_directories(runtime, &repository, &map, disks)?;
        runtime.block_on(self.add_standby(&repository))?;
        Ok(Prepared { repository, cursor, map, work: ControlFlow::Continue(tokens) })
    }

    async fn add_standby(&self, repository: &Repository) -> Result<(), Failure> {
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
        Ok(())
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

    /// Keeps the directories at the latest cut, and promotes them.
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
                        "warning: the restore points have a gap, or lost events have returned, so the standby begins again from a base",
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
async fn await_lease(repository: &Repository) {
    let began = Instant::now();
    while !matches!(repository.obeyed_lease().await, Ok(Some(_)))
        && !matches!(repository.promotion().await, Ok(Some(it)) if it.ends_lease())
    {
        if began.elapsed() > LEASE_TIMEOUT {
            return note(
                "warning: some node of the first site has yet to take its lease, and `promote --site-is-lost` needs all to. \
                 A node takes it once `kore backup follow` reaches it, with the right admin:backup.",
            );
        }
        tokio::time::sleep(POLL_PERIOD / 5).await;
    }
}

/// Lets the renewals go on while the store is away.
async fn await_store(repository: &Repository, cause: &str) {
    let is_away =
        async || matches!(repository.promotion().await, Err(Error::Store(_) | Error::Vanished(_)));
    if is_away().await {
        note(format!("warning: {cause}, and this renews the lease until the store is back"));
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
