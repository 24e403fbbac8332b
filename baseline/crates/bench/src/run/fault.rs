//! Harm done to a local cluster under load.

use std::time::Duration;

use kore_control::GroupId;
use kore_model::Instant;
use serde::Serialize;

use super::Run;
use super::meter::Meter;
use super::testbed::Testbed;
use crate::Error;
use crate::job::Merchant;
use crate::load::Shared;

/// Retries are counted for this long after a fault.
const AFTERMATH: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// kill -9 the node that leads the hot merchant's partition, for good
    KillHotLeader,
    /// SIGSTOP that node for good, so that its connections stay open and silent
    FreezeHotLeader,
}

#[derive(Clone, Copy, Debug)]
pub struct Strike {
    pub at: Instant,
    pub attempts_per_commit: Option<f64>,
}

impl Run<'_> {
    pub(super) async fn strike(
        &self,
        fault: Fault,
        testbed: &Testbed,
        meter: &mut Meter,
    ) -> Result<Strike, Error> {
        let Shared { clock, measured, payloads, pauses, struck, .. } = &*self.load.shared;
        clock.sleep_until(measured.start + self.plan.duration / 3).await;
        let status = self.client.status().await;
        let leaders = status.leaders();
        let hot = payloads.catalog.partition_of_key(Merchant::HOT.name().as_bytes());
        let victim = *leaders.get(&GroupId::Partition(hot)).ok_or(Error::NoHotLeader)?;
        let address = &status.map.members.get(&victim).ok_or(Error::NoHotLeader)?.address;
        let node = testbed.cluster.lock().node_at(address).ok_or(Error::NoHotLeader)?;
        meter.close(address).await;

        let led = leaders.iter().filter(|&(_, &leader)| leader == victim);
        let led = struck.get_or_init(|| led.filter_map(|(group, _)| group.partition()).collect());
        pauses.iter().for_each(|pauses| _ = pauses.take_longest());
        let (before, at) = (self.load.attempts(), clock.now());
        let done = match fault {
            Fault::KillHotLeader => {
                testbed.cluster.lock().kill(node);
                "Killed"
            }
            Fault::FreezeHotLeader => {
                testbed.cluster.lock().freeze(node);
                "Froze"
            }
        };
        let count = led.len();
        self.progress.say(format_args!(
            "{done} node {victim}, which led {count} partitions, the hot one among them."
        ));
        clock.sleep_until(measured.end.min(at + AFTERMATH)).await;
        Ok(Strike { at, attempts_per_commit: self.load.attempts().per_commit_since(before) })
    }
}
