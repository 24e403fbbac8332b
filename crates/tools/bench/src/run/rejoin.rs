//! Measures how a node that restarts with an empty disk catches up.

use std::fmt::{self, Display};

use kore_client::NodeStatus;
use kore_model::Instant;
use serde::Serialize;
use tokio::time::sleep;

use super::fault::{Fault, POLL};
use super::meter::Meter;
use super::testbed::Testbed;
use super::{Run, figures};
use crate::Error;
use crate::report::{Millis, or_dash};

/// Filled in as far as the rejoin got before the run ended.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Rejoin {
    /// Of the updates that ended while the node caught up.
    catch_up_p99_ms: Option<Millis>,
    /// Of checkpoints, by the node's last process.
    transferred_mb: Option<u64>,
    transfers_restarted: Option<u64>,
    /// No partition was fetched twice by that process, in whole or in part.
    one_pass: Option<bool>,
    /// From the node's start until it had all old events too.
    history_whole_s: Option<f64>,
    /// The run went on without another node after that.
    killed_another: bool,
}

impl Run<'_> {
    /// Kills and starts one end of the transfers, once the node has half of the table.
    pub(super) async fn interrupt(
        &self,
        fault: Fault,
        receiver: &str,
        testbed: &Testbed,
        meter: &mut Meter,
    ) -> Result<(), Error> {
        let victim = match fault {
            Fault::RejoinKillReceiver => receiver.to_owned(),
            Fault::RejoinKillSender => another(receiver, testbed),
            _ => return Ok(()),
        };
        let share = self.plan.preload * 3 / testbed.cluster.lock().nodes() as u64;
        let keys = |status: &NodeStatus| status.replicas.iter().map(|it| it.keys).sum::<u64>();
        let status = self.wait_for(receiver, |status| 2 * keys(status) >= share).await;
        let node = self.kill(&victim, testbed, meter).await?;
        let had = keys(&status);
        self.progress.say(format_args!("{receiver} had {had} keys of about {share}."));
        testbed.restart(node)?;
        meter.open(&victim);
        Ok(())
    }

    /// For a node that has just caught up. It is then made to stand in for another.
    pub(super) async fn complete_rejoin(
        &self,
        address: &str,
        started: Instant,
        rejoin: &mut Rejoin,
        testbed: &Testbed,
        meter: &mut Meter,
    ) -> Result<(), Error> {
        let latencies = self.load.take(|tally| &mut tally.since_fault);
        rejoin.catch_up_p99_ms = latencies.quantile_ms(0.99).map(Millis);
        let status = self.wait_for(address, |_| true).await;
        rejoin.transferred_mb = Some(status.transferred_bytes >> 20);
        rejoin.transfers_restarted = Some(status.transfers_restarted);
        rejoin.one_pass = Some(is_one_pass(&status));

        self.wait_for(address, |status| status.replicas.iter().all(|it| it.is_complete())).await;
        rejoin.history_whole_s = Some(figures::seconds(self.load.shared.clock.now() - started));
        self.kill(&another(address, testbed), testbed, meter).await?;
        rejoin.killed_another = true;
        Ok(())
    }

    pub(super) async fn kill(
        &self,
        address: &str,
        testbed: &Testbed,
        meter: &mut Meter,
    ) -> Result<usize, Error> {
        let node = testbed.cluster.lock().node_at(address).ok_or(Error::NoHotLeader)?;
        meter.close(address).await;
        testbed.cluster.lock().kill(node);
        self.progress.say(format_args!("Killed {address}."));
        Ok(node)
    }

    async fn wait_for(&self, address: &str, holds: impl Fn(&NodeStatus) -> bool) -> NodeStatus {
        loop {
            match self.client.node_status(address).await {
                Ok(status) if holds(&status) => return status,
                _ => sleep(POLL).await,
            }
        }
    }
}

pub fn is_one_pass(status: &NodeStatus) -> bool {
    let partitions = status.replicas.iter().filter_map(|replica| replica.group.data_group());
    status.transfers_finished <= partitions.count() as u64 && status.transfers_restarted == 0
}

/// The next node, which shares partitions with this one.
fn another(address: &str, testbed: &Testbed) -> String {
    let cluster = testbed.cluster.lock();
    let node = cluster.node_at(address).expect("it is one of ours");
    cluster.address((node + 1) % cluster.nodes()).into()
}

impl Display for Rejoin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [megabytes, restarted] = [self.transferred_mb, self.transfers_restarted].map(or_dash);
        let passes =
            or_dash(self.one_pass.map(|one| if one { "one pass" } else { "NOT one pass" }));
        writeln!(f, "rejoin      {megabytes} MB, {passes}: {restarted} transfer(s) started again")?;
        let (p99, history) = (or_dash(self.catch_up_p99_ms), or_dash(self.history_whole_s));
        writeln!(f, "            p99 meanwhile {p99}; history was whole after {history} s")?;
        let sequel = if self.killed_another { "then" } else { "NOT, for lack of time," };
        writeln!(f, "            another node was {sequel} killed")
    }
}
