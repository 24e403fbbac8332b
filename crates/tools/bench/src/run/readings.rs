//! The measurements that only a finished run has. Costs are those of the measured span.

use std::time::Duration;

use kore_model::Instant;
use serde::{Deserialize, Serialize};

use super::fault::Strike;
use super::fault_impact::Trace;
use super::fault_watcher::{FaultWatcher, Outage};
use super::file_writes::FileWrites;
use super::{Meter, Run, Testbed, own_cpu};
use crate::Error;
use crate::load::{Attempts, Shared};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Readings {
    pub generator_cpu: Option<Duration>,
    pub attempts: Attempts,
    pub traces: Vec<Trace>,
    /// The rest are the first generator's alone.
    pub server_cpu: Option<Duration>,
    pub peak_rss_bytes: Option<u64>,
    pub disk_bytes: Option<u64>,
    pub device_bytes: Option<u64>,
    pub file_writes: Option<FileWrites>,
    /// All the new data since the nodes started.
    pub covered_bytes: Option<u64>,
    pub elections: Option<u64>,
    pub outages: Vec<Outage>,
    /// A local cluster has one generator, so this never travels.
    #[serde(skip)]
    pub strike: Option<Strike>,
}

impl Readings {
    pub fn absorb(&mut self, other: &Self) {
        self.generator_cpu = self.generator_cpu.zip(other.generator_cpu).map(|(a, b)| a + b);
        self.attempts = self.attempts + other.attempts;
        self.traces.iter_mut().zip(&other.traces).for_each(|(ours, theirs)| ours.absorb(theirs));
    }
}

impl Run<'_> {
    /// Only the first generator has a meter.
    pub(super) async fn measure(&self, meter: Option<Meter>) -> Result<Readings, Error> {
        let Shared { clock, measured, .. } = &*self.load.shared;
        let cluster = async {
            let Some(meter) = meter else { return Ok(Readings::default()) };
            self.measure_cluster(meter).await
        };
        let own = async {
            clock.sleep_until(measured.start).await;
            let (attempts, cpu) = (self.load.attempts(), own_cpu());
            clock.sleep_until(measured.end).await;
            Ok((self.load.attempts() - attempts, Some(own_cpu() - cpu)))
        };
        let traces = async {
            Ok(if self.plan.expects_faults { self.keep_traces().await } else { Vec::new() })
        };
        let ((attempts, generator_cpu), cluster, traces) = tokio::try_join!(own, cluster, traces)?;
        Ok(Readings { generator_cpu, attempts, traces, ..cluster })
    }

    /// Takes readings at both ends of the measured span, and causes the fault in between.
    async fn measure_cluster(&self, mut meter: Meter) -> Result<Readings, Error> {
        let shared @ Shared { clock, measured, .. } = &*self.load.shared;
        let disk_used = || self.testbed.map(Testbed::disk_used);
        let written = || self.testbed.and_then(Testbed::device_written);
        // A fault may restart a node, and its counts with it.
        let file_writes =
            async || self.testbed.filter(|_| self.plan.fault.is_none())?.file_writes().await;
        let mut fault_watcher = FaultWatcher::new(self.client, shared, self.progress);
        let mut wait_until = async |due: Instant, meter: &mut Meter| {
            tokio::select! {
                () = clock.sleep_until(due) => {}
                never = fault_watcher.watch(meter), if self.plan.expects_faults => never,
            }
        };
        wait_until(measured.start, &mut meter).await;
        let first_written = written();
        let (first, first_writes) = tokio::join!(meter.read(), file_writes());
        let disk = disk_used();
        let strike = match self.plan.fault.zip(self.testbed) {
            Some((fault, testbed)) => Some(self.strike(fault, testbed, &mut meter).await?),
            None => None,
        };
        wait_until(measured.end, &mut meter).await;
        let last_written = written();
        let (last, last_writes) = tokio::join!(meter.read(), file_writes());
        Ok(Readings {
            covered_bytes: last_writes.as_ref().map(|it| it.allocated.values().sum()),
            file_writes: first_writes.zip(last_writes).and_then(|(a, b)| b.since(&a)),
            device_bytes: first_written.zip(last_written).and_then(|(a, b)| b.checked_sub(a)),
            server_cpu: first.zip(last).map(|(first, last)| last.cpu - first.cpu),
            peak_rss_bytes: last.map(|last| last.peak_rss_bytes),
            disk_bytes: disk.zip(disk_used()).map(|(first, last)| last.saturating_sub(first)),
            elections: first.zip(last).map(|(first, last)| last.elections - first.elections),
            outages: fault_watcher.outages,
            strike,
            ..Readings::default()
        })
    }
}
