//! Serves `Upgrade`: a node's part in each step of `kore cluster upgrade`.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use kore_control::{ClusterVersion, DiskId};
use kore_wire::pb::upgrade_status::OtherProgram;
use kore_wire::pb::{self, UpgradeStep};
use tokio::time::timeout;

use super::Api;
use crate::os::program;
use crate::peer::handshake::{self, Hello};
use crate::shared::upgrade::{Release, Switch};

/// The cluster has begun to stop, so a member that is slower than this is left to the command.
const RELAY_TIMEOUT: Duration = Duration::from_millis(500);

impl Api {
    pub(super) async fn inspect_program(&self) -> pb::UpgradeStatus {
        let disk = self.node.view.map().members.get(&self.node.id).map_or(DiskId(0), |it| it.disk);
        // A switch must wait for the check's child, even if the caller has hung up.
        let node = self.node.clone();
        let inspection = self.runtime.spawn(async move { node.upgrade.inspect(disk).await });
        let other_program = match inspection.await.expect("a panic ends the process") {
            Ok(release) => release.map(|it| OtherProgram::Installed(it.into())),
            Err(why) => Some(OtherProgram::Problem(why)),
        };
        pb::UpgradeStatus { other_program, ..self.upgrade_status().await }
    }

    pub(super) async fn take_upgrade_step(
        &self,
        step: UpgradeStep,
        release: Release,
    ) -> Result<pb::UpgradeStatus, String> {
        let node = &self.node;
        node.upgrade.confirm(&release)?;
        let other_program = Some(OtherProgram::Installed(release.clone().into()));
        let mut status = pb::UpgradeStatus { other_program, ..self.upgrade_status().await };
        match step {
            UpgradeStep::Inspect => {}
            UpgradeStep::Prepare => {
                status.is_prepared = self.quick_start.prepare(node).map_err(|it| it.to_string())?
            }
            UpgradeStep::Restart if release.cluster_version != ClusterVersion::latest() => {
                return Err("all nodes must switch to another cluster version together".into());
            }
            UpgradeStep::Restart => node.upgrade.order(Switch::InTurn),
            UpgradeStep::Switch => {
                // The node passes the order on by itself, so that the end of the command cannot
                // leave the cluster half switched.
                let (node, switch) = (node.clone(), Switch::Together(release.cluster_version));
                self.runtime.spawn(async move {
                    let map = node.view.map();
                    let hello = Hello::Switch(map.cluster, release);
                    let peers = map.nodes().filter(|&(id, _)| id != node.id);
                    let addresses = peers.filter_map(|(id, _)| node.view.addresses.of(&map, id));
                    let tell = async |address: String| {
                        drop(handshake::dial(&node.security, &address, &hello).await)
                    };
                    _ = timeout(RELAY_TIMEOUT, join_all(addresses.map(tell))).await;
                    node.upgrade.order(switch);
                });
            }
        }
        Ok(status)
    }

    async fn upgrade_status(&self) -> pb::UpgradeStatus {
        let statuses = self.worker_statuses().await;
        let replicas = Vec::from_iter(statuses.into_iter().flat_map(|it| it.replicas));
        let pause = self.quick_start.estimate(&self.node, &replicas, self.gauges.read().memory);
        pb::UpgradeStatus {
            running: Some(Release::running().into()),
            path: program::path().display().to_string(),
            other_program: None,
            is_serving: self.node.was_ready.load(Relaxed) && self.node.is_ready(),
            is_prepared: false,
            pause_ms: pause.now.as_millis() as u64,
            prepared_pause_ms: pause.once_prepared.as_millis() as u64,
        }
    }
}

impl From<Release> for pb::Release {
    fn from(Release { name, cluster_version }: Release) -> Self {
        Self { name, cluster_version: cluster_version.0 }
    }
}

impl From<pb::Release> for Release {
    fn from(pb::Release { name, cluster_version }: pb::Release) -> Self {
        Self { name, cluster_version: ClusterVersion(cluster_version) }
    }
}
