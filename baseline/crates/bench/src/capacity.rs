//! Carries out the search for capacity, each trial on a fresh cluster if it is a local one.

use std::time::Duration;

use crate::job::DELIVERED_WITHIN;
use crate::plan::{GiveUp, Place, Plan};
use crate::progress::note;
use crate::report::Limit;
use crate::run::{disk, run};
use crate::search::{Search, Trial};
use crate::{Error, Report};

const PROBE_WARM_UP: Duration = Duration::from_secs(2);
const PROBE_DURATION: Duration = Duration::from_secs(5);

/// Returns the report of the full run that passed, or of any trial that saw a wrong answer.
pub async fn find(full: Plan) -> Result<Report, Error> {
    let mut search = Search::default();
    let mut ran_out_of_disk = false;
    while let Some(trial) = search.next() {
        note(format_args!("== {trial}"));
        let mut report = run(&plan_of(trial, &full)).await?;
        if report.findings.violations > 0 {
            return Ok(report);
        }
        let passed = match trial {
            Trial::Probe(_) => is_promising(&report),
            Trial::Confirm(_) => report.passed,
        };
        note(format_args!("   {}: {}", if passed { "passed" } else { "failed" }, report.gist()));
        search.record(trial, passed);
        match trial {
            Trial::Confirm(_) if passed => {
                let by_disk = ran_out_of_disk || search.is_limited_by_disk();
                report.limited_by = Some(if by_disk { Limit::Disk } else { Limit::Latency });
                return Ok(report);
            }
            Trial::Confirm(_) => ran_out_of_disk = report.cut_short == Some(Limit::Disk),
            Trial::Probe(_) => {
                let cost = report.disk_bytes_per_update.filter(|_| passed);
                if let (Place::Local(local), Some(cost)) = (&full.place, cost) {
                    search.set_ceiling(disk::highest_rate(local, &full, cost)?);
                }
            }
        }
    }
    Err(Error::NoCapacity)
}

fn plan_of(trial: Trial, full: &Plan) -> Plan {
    let full = full.clone();
    match trial {
        Trial::Confirm(rate) => Plan { rate, give_up: GiveUp::Failed, ..full },
        Trial::Probe(rate) => Plan {
            rate,
            warm_up: PROBE_WARM_UP.min(full.warm_up),
            duration: PROBE_DURATION.min(full.duration),
            preload: 0,
            give_up: GiveUp::Swamped,
            ..full
        },
    }
}

/// One stall that a full run would absorb is enough to spoil a probe's 99th percentile. So a probe
/// is judged by most of its seconds, and only steers.
fn is_promising(probe: &Report) -> bool {
    let good = probe.seconds.iter().filter(|second| second.is_good()).count();
    probe.verified
        && probe.cut_short.is_none()
        && 2 * good > probe.seconds.len()
        && probe.consumer_p50_ms.is_some_and(|p50| p50.is_within(DELIVERED_WITHIN))
}
