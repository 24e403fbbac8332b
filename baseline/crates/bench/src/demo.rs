//! `kore demo`: the benchmark at a gentle pace, with a failure, told in words.

use std::fmt::{self, Display};
use std::time::Duration;

use serde::Serialize;

use crate::plan::{GiveUp, Local, Place, Plan, cores};
use crate::progress::note;
use crate::report::or_dash;
use crate::run::{Fault, run};
use crate::{Error, Report};

const RATE_PER_CORE: u64 = 250;
const RATE_MAX: u64 = 5000;

/// Run payments through three nodes, kill the busiest, and verify that nothing went wrong
#[derive(Clone, Debug, clap::Args)]
#[command(after_help = "Example:\n  kore demo")]
pub struct Demo {
    /// How long the payments run
    #[arg(long, default_value = "15s", value_parser = humantime::parse_duration)]
    duration: Duration,
}

#[derive(Clone, Debug, Serialize)]
#[serde(transparent)]
pub struct Story {
    pub report: Report,
}

impl Demo {
    pub async fn run(self) -> Result<Story, Error> {
        let rate = (RATE_PER_CORE * cores() as u64).min(RATE_MAX);
        note(format_args!(
            "Kore will take {rate} order updates a second. Each is one atomic batch across\n\
             partitions: it claims an idempotency key, sets the order's status, adds to the\n\
             merchant's balance and publishes an event. Part-way through, a node is killed.\n"
        ));
        let parent = std::env::temp_dir();
        let local = Local { nodes: 3, partitions: 64, fsync_delay: None, shards: None, parent };
        let plan = Plan {
            place: Place::Local(local),
            rate,
            warm_up: Duration::from_secs(1),
            duration: self.duration,
            clients: 100,
            threads: None,
            groups: 2,
            preload: 0,
            uniform: false,
            hot_balance: true,
            event_bytes: 300,
            seed: rand::random::<u32>().into(),
            fault: Some(Fault::KillHotLeader),
            plant: None,
            give_up: GiveUp::Never,
        };
        Ok(Story { report: run(&plan).await? })
    }
}

impl Display for Story {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let report @ Report { updates, failed, .. } = &self.report;
        let (median, pause) = (or_dash(report.p50_ms), or_dash(report.write_pause_ms));
        writeln!(f, "\n{updates} updates ran, in a median of {median} each.")?;
        writeln!(
            f,
            "When the node died, writes paused for {pause}; {failed} were refused or timed out.\n"
        )?;
        if !report.verified {
            return report.write_findings(f);
        }
        f.write_str(
            "Every answer was verified:
  ✓ each acknowledged update has its status and exactly one event
  ✓ no rejected update has either
  ✓ batches that were sent twice were applied once
  ✓ offsets have no gaps, and each order's events are in order
  ✓ each merchant's balance is the sum of its payments

The cluster and its data are gone. `kore dev` starts one to keep.
",
        )
    }
}
