//! `kore standby run`: restores a continuous backup's latest cut, and then applies each later one.

use std::fmt;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use kore_backup::{
    ChosenCut, Error, Manifest, Progress, Promotion, Repository, Restore, Standby, StandbyCursor,
    StandbyStep,
};
use kore_control::ClusterMap;
use kore_model::{NodeId, Timestamp};
use kore_objects::IfMissing;
use kore_storage::Disk;
use serde::Serialize;
use tokio::runtime::Runtime;

use super::directory;
use super::promote::Kept;
use crate::backup::{Location, Metrics, Outages, for_each_group, read_groups};
use crate::failure::Failure;
use crate::new_cluster::{NewCluster, give_identities, node_disks};
use crate::output::{Output, Time, note};

const POLL_PERIOD: Duration = Duration::from_millis(500);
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
    #[command(flatten)]
    outages: Outages,
}

#[derive(Serialize)]
struct Promoted {
    cluster: String,
    #[serde(flatten)]
    kept: Kept,
}

impl Run {
    pub fn run(mut self, runtime: &Runtime, output: Output) -> Result<(), Failure> {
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
        let (metrics, mut unfit) = (&Arc::<Metrics>::default(), Vec::new());
        if let Some(address) = self.metrics {
            runtime.block_on(metrics.clone().serve(address))?;
        }
        runtime.block_on(repository.check_conditional_writes())?;
        runtime.block_on(repository.set_has_standby(true))?;
        loop {
            let (first, map) = (cursor.at().clone(), self.map(cursor)?);
            let (nodes, mut tokens) = (self.cluster.nodes_of(&map, disks)?, Vec::new());
            for (dir, &(node, _)) in self.directories().zip(&nodes) {
                let token = directory::empty_for(dir, map.cluster)?;
                runtime.block_on(repository.check_node(map.cluster, node, &token))?;
                tokens.push((node, token));
            }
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
