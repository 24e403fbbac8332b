//! `kore restore`: writes the data directories of a new cluster from a backup.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use kore_backup::{Manifest, Regrouping, Repository, Restore, claim_tier, mark_restored};
use kore_control::ClusterMap;
use kore_model::NodeId;
use kore_objects::IfMissing;
use kore_objects::object_store::ObjectStore;
use kore_storage::Disk;
use serde::Serialize;

use crate::backup::{Choice, Contents, Location, Outages, read_all_in_flight, read_groups};
use crate::failure::Failure;
use crate::new_cluster::{NewCluster, give_identities, node_disks, require_empty};
use crate::output::{Output, note};

/// Write the data directories of a new cluster, of any size, from a backup
#[derive(clap::Args)]
#[command(after_help = "\
Run it on each machine with the same --nodes, and then start `kore serve` there.

Examples:
  kore restore s3://backups/kore 20270101T120000Z-5c1e \\
    --nodes 10.0.0.1:7420,10.0.0.2:7420,10.0.0.3:7420 --into 10.0.0.2:7420=/var/lib/kore
  kore restore backups --at latest --nodes 127.0.0.1:7420 --into 127.0.0.1:7420=data")]
#[command(group(clap::ArgGroup::new("cut").args(["name", "at"]).required(true).multiple(true)))]
// Clap's own line would put the group before the location, in an order that does not work.
#[command(override_usage = "kore restore [OPTIONS] <LOCATION> <NAME|--at <TIME>> \
    --nodes <HOST:PORT[@RACK],...> --into <HOST:PORT=DIR>")]
pub struct Args {
    #[command(flatten)]
    location: Location,
    #[command(flatten)]
    choice: Choice,
    #[command(flatten)]
    cluster: NewCluster,
    /// How many Raft groups hold the partitions. A new cluster has 48 [default: as in the backup]
    #[arg(long, value_name = "N")]
    raft_groups: Option<u32>,
    /// Put old events in this object store, and not on the disks. Give the same on each machine, and
    /// restore every node before you start any
    #[arg(long, value_name = "URL")]
    tier: Option<String>,
    #[command(flatten)]
    outages: Outages,
}

/// What was restored on this machine.
#[derive(Serialize)]
struct Restored {
    cluster: String,
    directories: Vec<PathBuf>,
    #[serde(flatten)]
    contents: Contents,
}

impl Args {
    pub fn run(self, output: Output) -> Result<(), Failure> {
        let runtime = tokio::runtime::Runtime::new()?;
        self.cluster.into.iter().try_for_each(|(_, dir)| require_empty(dir))?;
        let disks = self.cluster.mark_directories()?;
        let repository = self.location.open(IfMissing::Fail, self.outages.stall_timeout)?;
        let manifest = runtime.block_on(self.choice.find(&repository))?;
        let map = self.cluster.map(&manifest, self.raft_groups, self.tier.is_some())?;
        let disks = self.cluster.nodes_of(&map, &disks)?;
        let regrouping = (map.layout() != manifest.settings.layout()).then(|| {
            Regrouping::new(&manifest, read_all_in_flight(&runtime, &repository, &manifest)?)
        });
        let regrouping = regrouping.transpose()?;
        let open = |url| kore_objects::open(url, IfMissing::Fail, self.outages.stall_timeout);
        let tier = self.tier.as_deref().map(open).transpose().map_err(Failure::usage)?;
        let nodes = Vec::from_iter(disks.iter().map(|it| it.0));
        tier.iter().try_for_each(|store| runtime.block_on(claim_tier(store, &map, &nodes)))?;
        let contents =
            write(&runtime, &repository, &manifest, &map, regrouping, &disks, tier.as_deref())
                .map_err(|failure| {
                    failure.advise(
                        "No node will start from what was written. Empty it before trying again.",
                    )
                })?;
        let advice = self.cluster.how_to_start(&map, manifest.was_secured(), self.tier.as_deref());
        let other_machines = self
            .choice
            .advice(&manifest)
            .filter(|_| self.cluster.into.len() < self.cluster.nodes.len());
        let directories = self.cluster.into.into_iter().map(|(_, dir)| dir).collect();
        output.print(&Restored { cluster: map.cluster.to_string(), directories, contents })?;
        other_machines.into_iter().for_each(note);
        crate::tokens::note_restored(&map, manifest.taken);
        note(
            "A restore does not fence the original cluster. Stop that first, or both take writes.",
        );
        note(advice);
        note(
            "The nodes serve nothing until they know how long ago this backup was taken. NTP tells them, \
             if the original had it too. If `kore cluster status` says that they do not know the time, \
             check the clocks and run `kore cluster accept-clocks`.",
        );
        Ok(())
    }
}

fn write(
    runtime: &tokio::runtime::Runtime,
    repository: &Repository,
    manifest: &Manifest,
    map: &ClusterMap,
    regrouping: Option<Regrouping>,
    disks: &[(NodeId, Arc<dyn Disk>)],
    tier: Option<&dyn ObjectStore>,
) -> Result<Contents, Failure> {
    let began = Instant::now();
    let restore =
        Restore::begin(repository, manifest, map, regrouping, node_disks(disks))?.with_tier(tier);
    let write = |group| runtime.block_on(restore.write_group(group));
    let verified = read_groups("restoring", &restore.groups(), write)?;
    restore.finish()?;
    let nodes = Vec::from_iter(disks.iter().map(|it| it.0));
    tier.into_iter().try_for_each(|store| runtime.block_on(mark_restored(store, map, &nodes)))?;
    let contents = Contents::new(manifest, verified, began)?;
    give_identities(manifest, map, disks)?;
    Ok(contents)
}

impl fmt::Display for Restored {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "restored {}", self.contents)?;
        let cluster = &self.cluster;
        self.directories
            .iter()
            .try_for_each(|it| writeln!(f, "wrote {} for cluster {cluster}", it.display()))
    }
}
