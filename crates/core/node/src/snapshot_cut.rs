//! Takes snapshots of some tables on all Raft groups, as of one instant. It only says which steps
//! to send, so the server and the simulator run the same rounds. See `journal/table-snapshots.md`.
//!
//! 1. Every leader says that it is not resting. A pause that one refuses makes the others rest, so
//!    without this round, two nodes that both try could keep some leader resting for ever.
//! 2. Every leader pauses its proposals, and says where its log ends.
//! 3. Once all have, each logs a Take if its log still ends there, and goes on. Every entry before a
//!    Take was proposed before the instant between the rounds, and every entry that had committed by
//!    then is before a Take. So the cut has every cause of each effect that it has.
//! 4. A batch is in the snapshot if its home had committed it at the cut. Each group that then
//!    held undecided intents is told which of them those are.

use std::collections::BTreeSet;
use std::time::Duration;

use kore_model::{
    Layout, Name, RaftGroupId, Scan, ScanDetail, SnapshotAnswer, SnapshotId, SnapshotReport,
    SnapshotRequest, SnapshotStep,
};

/// The bounds on how long a leader waits for the second round. It goes on as soon as that comes.
const PAUSE_MIN: Duration = Duration::from_millis(100);
pub(crate) const PAUSE_MAX: Duration = Duration::from_secs(2);
/// How long a round may take if no leader waits for its end. It allows for an election.
const ROUND_TIMEOUT: Duration = Duration::from_secs(3);

/// One try at taking snapshots, with the round that is to be sent next.
#[derive(Debug)]
pub struct SnapshotCut {
    id: SnapshotId,
    tables: Vec<(Name, Duration)>,
    stage: Stage,
    round: Vec<SnapshotRequest>,
    /// The longest rest that any leader has asked for.
    rest: Duration,
}

#[derive(Clone, Copy, Debug)]
enum Stage {
    /// A Resume that ends no pause only asks how long the leader will rest.
    Asking(Duration),
    Pausing(Duration),
    Taking,
    Settling,
    Resuming,
}

/// What follows a round.
#[derive(Debug)]
pub enum CutProgress {
    Next(SnapshotCut),
    /// The try is over. Some leader would refuse another before `rest` has passed.
    Ended {
        snapshot: Option<SnapshotId>,
        rest: Duration,
    },
}

/// How long writers run undisturbed after readers have held them up for this long. Short pauses
/// take at most 2% of the time. Long ones, such as those across regions, take at most 20%.
pub(crate) fn rest_after(pause: Duration) -> Duration {
    (50 * pause).min(Duration::from_secs(2)).max(4 * pause)
}

impl SnapshotCut {
    /// A reader sends this to every Raft group first, and asks for a cut only once all have
    /// answered. So no writer is paused for a cut that a dead group would spoil. It also waits
    /// until the rows that had expired are deleted, so that the snapshot has none of those.
    pub fn probe(table: Name, group: RaftGroupId) -> Scan {
        let partition = group.first_partition();
        Scan { partition, ..Scan::new(table).with_detail(ScanDetail::Count).live() }
    }

    /// `tables` come with their leases. `round_trip` is about how long it takes to hear from every
    /// leader.
    pub fn new(
        id: SnapshotId,
        tables: Vec<(Name, Duration)>,
        layout: Layout,
        round_trip: Duration,
    ) -> Self {
        let pause = (4 * round_trip).clamp(PAUSE_MIN, PAUSE_MAX);
        let stage = Stage::Asking(pause);
        let cut = Self { id, tables, stage, round: Vec::new(), rest: Duration::ZERO };
        cut.then(stage, layout.groups().map(|it| (it, SnapshotStep::Resume)))
    }

    /// The steps to send now, all at once.
    pub fn round(&self) -> &[SnapshotRequest] {
        &self.round
    }

    /// How long to wait for their answers.
    pub fn timeout(&self) -> Duration {
        match self.stage {
            Stage::Asking(pause) | Stage::Pausing(pause) => pause / 2,
            Stage::Resuming => PAUSE_MIN,
            Stage::Taking | Stage::Settling => ROUND_TIMEOUT,
        }
    }

    /// Takes the answers, in the order of [`Self::round`]. `None` is a step that got none.
    pub fn advance(mut self, answers: &[Option<SnapshotAnswer>]) -> CutProgress {
        use SnapshotAnswer::{Done, Paused, Refused, Taken};
        assert_eq!(answers.len(), self.round.len(), "each step has an answer, or none");
        for answer in answers.iter().flatten() {
            if let Refused { rest } | Taken(SnapshotReport { rest, .. }) = answer {
                self.rest = self.rest.max(*rest);
            }
        }
        let groups: Vec<_> = self.round.iter().map(|request| request.group).collect();
        match self.stage {
            Stage::Asking(pause) if self.rest.is_zero() && answers.iter().all(Option::is_some) => {
                let steps = groups.into_iter().map(|it| (it, SnapshotStep::Pause(pause)));
                CutProgress::Next(self.then(Stage::Pausing(pause), steps))
            }
            Stage::Pausing(_) => {
                let takes = answers.iter().map(|answer| match answer {
                    &Some(Paused(after)) => {
                        Some(SnapshotStep::Take { after, tables: self.tables.clone() })
                    }
                    _ => None,
                });
                let (stage, steps) = match takes.collect() {
                    Some(takes) => (Stage::Taking, takes),
                    None => (Stage::Resuming, vec![SnapshotStep::Resume; answers.len()]),
                };
                CutProgress::Next(self.then(stage, groups.into_iter().zip(steps)))
            }
            Stage::Taking => {
                let reports = answers.iter().map(|answer| match answer {
                    Some(Taken(report)) => Some(report),
                    _ => None,
                });
                match reports.collect::<Option<Vec<_>>>() {
                    Some(reports) => {
                        CutProgress::Next(self.then(Stage::Settling, settle(groups, &reports)))
                    }
                    None => self.end(false),
                }
            }
            Stage::Settling => self.end(answers.iter().all(|answer| *answer == Some(Done))),
            Stage::Asking(_) | Stage::Resuming => self.end(false),
        }
    }

    fn then(
        self,
        stage: Stage,
        steps: impl IntoIterator<Item = (RaftGroupId, SnapshotStep)>,
    ) -> Self {
        let request = |(group, step)| SnapshotRequest { group, id: self.id, step };
        Self { stage, round: steps.into_iter().map(request).collect(), ..self }
    }

    fn end(self, is_taken: bool) -> CutProgress {
        CutProgress::Ended { snapshot: is_taken.then_some(self.id), rest: self.rest }
    }
}

/// Home keeps a batch's record until every participant has applied it. So an intent that was
/// undecided at the cut, and that no record then named, had not committed.
fn settle(
    groups: Vec<RaftGroupId>,
    reports: &[&SnapshotReport],
) -> Vec<(RaftGroupId, SnapshotStep)> {
    let recorded: BTreeSet<_> = reports.iter().flat_map(|report| &report.committed).collect();
    let unsettled = groups.into_iter().zip(reports).filter(|(_, it)| !it.undecided.is_empty());
    let steps = unsettled.map(|(group, report)| {
        let undecided = report.undecided.iter().copied();
        let committed = undecided.filter(|&it| recorded.contains(&(group, it))).collect();
        (group, SnapshotStep::Settle { committed })
    });
    steps.collect()
}
