//! Carries out the search for capacity, each trial on a fresh cluster if it is a local one.
//!
//! The generators of a team all get the same reports, and so all make the same trials.

use std::time::Duration;

use crate::job::{ACKNOWLEDGED_WITHIN, DELIVERED_WITHIN};
use crate::plan::{GiveUp, Place, Plan};
use crate::report::Limit;
use crate::run::run;
use crate::search::{Search, Trial};
use crate::team::Team;
use crate::{Error, Report};
use kore_progress::note;

const PROBE_WARM_UP: Duration = Duration::from_secs(2);
const PROBE_DURATION: Duration = Duration::from_secs(5);

/// Returns the report of the fastest full run that passed, or of any trial that saw a wrong answer.
pub async fn find(mut full: Plan, team: &mut Team) -> Result<Report, Error> {
    let mut search = Search::default();
    let (mut best, mut limit) = (None, Limit::Latency);
    while let Some(trial) = search.next() {
        note(format_args!("== {trial}"));
        let report = run(&plan_of(trial, &full), team).await?;
        full.is_preloaded |= matches!((trial, &full.place), (Trial::Confirm(_), Place::Servers(_)));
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
            Trial::Confirm(_) if passed => best = Some(report),
            Trial::Confirm(_) => limit = report.cut_short.unwrap_or(Limit::Latency),
            Trial::Probe(_) => {}
        }
    }
    Ok(Report { limited_by: Some(limit), ..best.ok_or(Error::NoCapacity)? })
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
/// is judged by most of its seconds or by a median with room to spare, and only steers.
fn is_promising(probe: &Report) -> bool {
    let good = probe.seconds.iter().filter(|second| second.is_good()).count();
    let has_room = probe.p50_ms.is_some_and(|p50| p50.is_within(ACKNOWLEDGED_WITHIN / 2));
    probe.verified
        && probe.cut_short.is_none()
        && (has_room || 2 * good > probe.seconds.len())
        && probe.consumer_p50_ms.is_some_and(|p50| p50.is_within(DELIVERED_WITHIN))
}
