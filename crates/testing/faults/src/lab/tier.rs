//! The object store of a run with `--tier`, and a reader that keeps replaying from it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use kore_local::{Options, network};
use kore_s3::{S3Server, StoreCondition};
use rand::seq::IteratorRandom;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::{Lab, say};
use crate::clients::Clients;
use crate::node::Node;
use crate::{audit, wait};

/// A replay from a node that has gone away is given up after this long.
const REPLAY_TIMEOUT: Duration = Duration::from_secs(5);

/// The store, and the reader's task.
pub struct LabTier {
    s3: S3Server,
    condition: StoreCondition,
    replays: JoinSet<()>,
}

impl LabTier {
    /// Starts the store, and has the nodes keep only seconds of events on their disks.
    pub fn start(options: &mut Options) -> Result<Self> {
        let s3 = S3Server::start()?;
        // The last namespace is a clone's.
        for node in (0..=options.nodes).filter(|_| network::is_enclosed()) {
            s3.serve(network::listen_in(node, s3.address())?)?;
        }
        options.env.extend(s3.variables());
        options.flags.push(format!("--tier={}", s3.url("tier")));
        options.flags.extend(["--tier-after=8s", "--tier-object-size=32KiB"].map(String::from));
        Ok(Self { s3, condition: StoreCondition::Well, replays: JoinSet::new() })
    }

    /// Confirms as an operator would that the disks which were put back are the cluster's own.
    fn confirm_places(&self) -> Result<()> {
        for root in std::fs::read_dir(self.s3.bucket_directory().join("tier"))? {
            for place in std::fs::read_dir(root?.path().join("places")).into_iter().flatten() {
                std::fs::remove_file(place?.path())?;
            }
        }
        Ok(())
    }

    pub fn start_replays(&mut self, clients: Arc<Clients>) {
        self.replays.spawn(replay_for_ever(clients));
    }
}

impl Lab {
    pub fn set_store(&mut self, condition: StoreCondition) {
        if let Some(tier) = self.tier.as_mut().filter(|it| it.condition != condition) {
            tier.condition = condition;
            tier.s3.set_condition(condition);
            say!(self, "  the store is {condition:?}");
        }
    }

    /// With the load over, waits until every event is in the store. The audit then reads from there.
    pub async fn expect_all_tiered(&mut self) -> Result<()> {
        let Some(tier) = &mut self.tier else { return Ok(()) };
        tier.replays.abort_all();
        let totals = wait::until("every event is in the tier", || async {
            let statuses = try_join_all(self.load.clients.nodes.iter().map(Node::status)).await?;
            let tiers: Vec<_> = statuses.into_iter().filter_map(|status| status.tier).collect();
            if tiers
                .iter()
                .any(|it| it.failure.as_deref() == Some(kore_wire::TierStatus::UNCONFIRMED))
            {
                tier.confirm_places()?;
            }
            ensure!(
                tiers.iter().all(|it| it.pending_bytes == 0 && it.failure.is_none()),
                "{tiers:?}"
            );
            let sum = |of: fn(&kore_wire::TierStatus) -> u64| tiers.iter().map(of).sum::<u64>();
            ensure!(sum(|it| it.objects) > 0, "it has no object");
            Ok([sum(|it| it.objects), sum(|it| it.stored_bytes), sum(|it| it.read_bytes)])
        });
        let [objects, stored, read] = totals.await?;
        say!(self, "the tier has {objects} objects of {stored} bytes, and has served {read}");
        Ok(())
    }
}

/// Replays one stream partition after another from offset 0, each from one node's own replica. The
/// checker judges what it gets. It rests for longer as the streams grow, to bound the history.
async fn replay_for_ever(clients: Arc<Clients>) {
    for round in 0.. {
        let node = clients.nodes.iter().choose(&mut rand::rng());
        let log = audit::logs(&clients).choose(&mut rand::rng()).expect("there are streams");
        let (reader, began) = (format!("replay {round} under faults"), Instant::now());
        _ = timeout(REPLAY_TIMEOUT, audit::replay(&clients, node, log, &reader)).await;
        sleep((10 * began.elapsed()).clamp(Duration::from_millis(200), REPLAY_TIMEOUT / 2)).await;
    }
}
