//! All that a cluster held at one moment, and the check that a later release finds it.

use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::kafka::{Group, Producer};
use crate::report::Report;
use crate::shell::{Shell, until};
use crate::transfers::Transfers;

/// The table of the timers that have yet to fire, and its change stream.
pub const TIMERS: &str = "timers";
pub const TIMER_CHANGES: &str = "timer-changes";

#[derive(Serialize, Deserialize)]
pub struct Contents {
    pub(crate) report: Report,
    pub(crate) producers: Vec<Producer>,
    pub(crate) groups: Vec<Group>,
    pub(crate) transfers: Transfers,
    /// The keys in [`TIMERS`]. Each had a few seconds left.
    pub(crate) timers: Vec<String>,
}

impl Contents {
    /// Checks all that can be read without a write. `now` is the date by the nodes' clocks.
    pub fn check_reads(&self, shell: &Shell, now: SystemTime) -> Result<()> {
        self.report.check(shell, now)?;
        self.groups.iter().try_for_each(|group| group.check(shell))
    }

    /// Checks that every TTL ends when it did, as it must unless the time has been set.
    pub fn check_expiries(&self, shell: &Shell) -> Result<()> {
        self.report.check_exactly(shell)
    }

    /// Checks that what was under way ends rightly. This changes nothing that is in the report.
    pub fn check_unfinished(&self, shell: &Shell) -> Result<()> {
        self.check_timers(shell)?;
        self.transfers.check(shell).context("the batches that were in flight")
    }

    /// This appends to a stream that is in the report, so it comes last.
    pub fn check_producers(&self, shell: &Shell) -> Result<()> {
        self.producers.iter().try_for_each(|producer| producer.check(shell))
    }

    fn check_timers(&self, shell: &Shell) -> Result<()> {
        let changes = || shell.read(&format!("stream fetch {TIMER_CHANGES}"));
        until("every timer has fired", || Ok(changes()?.len() >= 2 * self.timers.len()))?;
        let changes = changes()?;
        for timer in &self.timers {
            let own = changes.iter().filter(|event| event["key"] == **timer);
            let kinds = Vec::from_iter(own.map(|event| &event["headers"][0]["value"]));
            ensure!(kinds == ["put", "expire"], "timer {timer} has the changes {kinds:?}");
        }
        let left = shell.read(&format!("table count {TIMERS}"))?;
        ensure!(left[0]["rows"] == 0, "some timers are left: {left:?}");
        Ok(())
    }
}
