//! Finds what each node runs and has installed, and decides from that alone what is left to do.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, stream};
use kore_client::{Client, Error};
use kore_control::{ClusterMap, ClusterVersion};
use kore_model::NodeId;
use kore_server::Release;
use kore_tls::Connector;
use kore_wire::pb::upgrade_status::OtherProgram;
use kore_wire::pb::{UpgradeRequest, UpgradeStatus};

use crate::failure::{Failure, Kind};

/// A thousand would pass the usual limit on open files.
pub const ASKED_AT_ONCE: usize = 256;

/// What one member is found to be doing.
enum Found {
    Answering(UpgradeStatus),
    /// Its process has this cluster version, and takes no requests yet.
    Starting(ClusterVersion),
    Silent(Error),
}

/// All the members' answers.
pub struct Survey(BTreeMap<NodeId, Found>);

/// What an upgrade has yet to do.
pub struct Remainder {
    pub release: Release,
    /// The nodes that have it installed, and run another program.
    pub nodes: Vec<NodeId>,
    /// Whether those have a lower cluster version.
    pub raises_version: bool,
    /// Whether other nodes have the higher one already, so that the cluster cannot get healthy first.
    pub has_begun: bool,
    /// The estimate of the slowest.
    pub pause: Duration,
}

/// Why an upgrade cannot go on.
pub enum Obstacle {
    /// Time may remove it.
    Passing(String),
    Lasting(Failure),
}

impl Survey {
    pub async fn take(
        client: &Client,
        connector: &Connector,
        map: &ClusterMap,
    ) -> Result<Self, Failure> {
        let ask = async |(node, address): (NodeId, &String)| {
            let found = match client.upgrade_step(map, node, UpgradeRequest::default()).await {
                Ok(status) => Found::Answering(status),
                Err(Error::NotAttempted(why)) if !why.is_retryable() => return Err(why),
                Err(error) => match kore_server::version_at(connector, address).await {
                    Some(version) => Found::Starting(version),
                    None => Found::Silent(error),
                },
            };
            Ok((node, found))
        };
        let members = map.nodes().map(|(node, member)| (node, &member.address));
        let all: Vec<_> = stream::iter(members).map(ask).buffered(ASKED_AT_ONCE).collect().await;
        let all = all.into_iter().collect::<Result<_, _>>();
        all.map(Self).map_err(|why| Failure::not_attempted(&why, "Nothing more was switched."))
    }

    /// Returns `None` once every node serves with the program that it has installed.
    pub fn remainder(&self) -> Result<Option<Remainder>, Obstacle> {
        let mut pending = BTreeMap::new();
        for (node, status) in self.answers() {
            match &status.other_program {
                None => {}
                Some(OtherProgram::Installed(it)) => _ = pending.insert(node, (it, status)),
                Some(OtherProgram::Problem(why)) => {
                    let path = &status.path;
                    return Err(lasting(format!("node {node} cannot run {path}: {why}")));
                }
            }
        }
        let Some((first, &(wanted, _))) = pending.first_key_value() else {
            let idle = self.answers().find(|(_, status)| !status.is_serving);
            let idle = idle.map(|(node, _)| format!("node {node} has yet to serve"));
            return self.absent(None).or(idle).map_or(Ok(None), |it| Err(Obstacle::Passing(it)));
        };
        let release = Release::from(wanted.clone());
        for (node, status) in self.answers() {
            let has = pending.get(&node).map(|it| it.0).or(status.running.as_ref());
            if has != Some(wanted) {
                let (path, has) = (&status.path, has.cloned().unwrap_or_default().into());
                let [has, release] = [&has, &release].map(describe);
                return Err(lasting(format!(
                    "node {node} has {has} at {path}, and node {first} has {release}"
                )));
            }
        }
        let version = release.cluster_version;
        let is_lower =
            |it: &UpgradeStatus| it.running.iter().all(|it| it.cluster_version < version.0);
        let raises_version = pending.values().any(|it| is_lower(it.1));
        if let Some(why) = self.absent(raises_version.then_some(version)) {
            return Err(Obstacle::Passing(why));
        }
        let pause = pending.values().map(|it| it.1.prepared_pause_ms).max().unwrap_or(0);
        Ok(Some(Remainder {
            release,
            raises_version,
            has_begun: raises_version && pending.len() < self.0.len(),
            nodes: pending.into_keys().collect(),
            pause: Duration::from_millis(pause),
        }))
    }

    fn answers(&self) -> impl Iterator<Item = (NodeId, &UpgradeStatus)> {
        self.0.iter().filter_map(|(&node, found)| match found {
            Found::Answering(status) => Some((node, status)),
            _ => None,
        })
    }

    /// Names a node that takes no requests, unless it has the `awaited` version. It then waits for us.
    fn absent(&self, awaited: Option<ClusterVersion>) -> Option<String> {
        self.0.iter().find_map(|(node, found)| match found {
            Found::Answering(_) => None,
            Found::Starting(version) if Some(*version) == awaited => None,
            Found::Starting(version) => {
                Some(format!("node {node} is starting, with cluster version {version}"))
            }
            Found::Silent(error) => Some(format!("node {node} does not answer: {error}")),
        })
    }
}

pub fn describe(Release { name, cluster_version }: &Release) -> String {
    format!("{name} (cluster version {cluster_version})")
}

fn lasting(why: String) -> Obstacle {
    let advice = "Install the same release on every node, and run this again.";
    Obstacle::Lasting(Failure::new(Kind::NotAttempted, why).advise(advice))
}
