//! Turns periodic lists of problems into their beginnings and ends, for a log.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::Instant;

use crate::{Problem, ProblemCause};

/// Remembers the problems under way. One counts once it has been seen twice in a row, so that a
/// planned change of leader is not reported as an outage.
#[derive(Debug, Default)]
pub struct ProblemTracker {
    open: BTreeMap<ProblemCause, OpenProblem>,
}

/// The beginning or the end of a problem.
#[derive(Debug, PartialEq)]
pub enum ProblemChange {
    Began(Problem),
    /// The problem is as it was when it affected the most partitions.
    Ended {
        problem: Problem,
        lasted: Duration,
    },
}

#[derive(Debug)]
struct OpenProblem {
    widest: Problem,
    since: Instant,
    is_reported: bool,
}

impl ProblemTracker {
    /// Takes all the problems that there are now.
    pub fn observe(&mut self, problems: Vec<Problem>, now: Instant) -> Vec<ProblemChange> {
        let (mut before, mut changes) = (std::mem::take(&mut self.open), Vec::new());
        for problem in problems {
            let open = match before.remove(&problem.cause) {
                None => OpenProblem { widest: problem, since: now, is_reported: false },
                Some(OpenProblem { widest, since, is_reported }) => {
                    changes.extend((!is_reported).then(|| ProblemChange::Began(problem.clone())));
                    let widest =
                        std::cmp::max_by_key(widest, problem, |it| it.groups.partitions.len());
                    OpenProblem { widest, since, is_reported: true }
                }
            };
            self.open.insert(open.widest.cause.clone(), open);
        }
        let ended = before.into_values().filter(|open| open.is_reported);
        changes.extend(
            ended.map(|it| ProblemChange::Ended { problem: it.widest, lasted: now - it.since }),
        );
        changes
    }
}

#[cfg(test)]
mod tests {
    use kore_model::PartitionId;

    use super::*;
    use crate::AffectedGroups;

    fn no_leader(partitions: u32) -> Problem {
        let partitions = (0..partitions).map(PartitionId).collect();
        Problem {
            cause: ProblemCause::NoLeader,
            groups: AffectedGroups { control: false, partitions },
        }
    }

    #[test]
    fn a_problem_is_reported_once_at_each_end_and_a_passing_one_not_at_all() {
        let mut tracker = ProblemTracker::default();
        let seen = [1, 0, 100, 200, 512, 3, 0, 0].into_iter().zip(0..);
        let changes = seen.flat_map(|(partitions, second)| {
            let problems = Vec::from_iter((partitions > 0).then(|| no_leader(partitions)));
            tracker.observe(problems, Instant::default() + Duration::from_secs(second))
        });
        let ended =
            ProblemChange::Ended { problem: no_leader(512), lasted: Duration::from_secs(4) };
        assert_eq!(changes.collect::<Vec<_>>(), [ProblemChange::Began(no_leader(200)), ended]);
    }
}
