//! Times the partitions in which a group lags and does not move.
//!
//! A group's total lag cannot show one such partition, because the others make that rise and fall.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use kore_model::{Name, StreamPartition};
use kore_wire::Start;

/// One measurement of a group in one partition.
pub struct PartitionLag {
    pub partition: StreamPartition,
    pub position: Start,
    /// `None` if the partition did not answer.
    pub events: Option<u64>,
}

/// The partitions that lagged at their last measurement, in order, by group and stream.
#[derive(Default)]
pub struct Stalls(BTreeMap<(Name, Name), Vec<Stall>>);

struct Stall {
    partition: StreamPartition,
    position: Start,
    since: Instant,
}

impl Stalls {
    /// Takes a measurement, in the order of the partitions. Returns the longest stall.
    pub fn note(
        &mut self,
        group: &Name,
        stream: &Name,
        lags: &[PartitionLag],
        now: Instant,
    ) -> Duration {
        let stalls = self.0.entry((group.clone(), stream.clone())).or_default();
        let stall = |&PartitionLag { partition, position, events }| {
            let last = stalls.binary_search_by_key(&partition, |it| it.partition).ok();
            let last = last.map(|at| &stalls[at]).filter(|it| it.position == position);
            let since = match events {
                Some(0) => None,
                Some(_) => Some(last.map_or(now, |it| it.since)),
                None => last.map(|it| it.since),
            };
            Some(Stall { partition, position, since: since? })
        };
        *stalls = lags.iter().filter_map(stall).collect();
        stalls.iter().map(|it| now - it.since).max().unwrap_or_default()
    }

    /// Forgets the groups that have been deleted, or have another coordinator.
    pub fn keep_only<'a>(&mut self, groups: impl Iterator<Item = &'a Name>) {
        let groups = BTreeSet::from_iter(groups);
        self.0.retain(|(group, _), _| groups.contains(group));
    }
}

#[cfg(test)]
mod tests {
    use kore_model::Offset;

    use super::*;

    #[test]
    fn a_stall_lasts_until_its_own_partition_moves_or_catches_up() {
        let (mut stalls, name, began) = (Stalls::default(), Name::from("ledger"), Instant::now());
        let mut note = |second, lags: [(u64, Option<u64>); 2]| {
            let lags = (0..).map(StreamPartition).zip(lags).map(|(partition, (at, events))| {
                PartitionLag { partition, position: Start::Offset(Offset(at)), events }
            });
            let now = began + Duration::from_secs(second);
            stalls.note(&name, &name, &Vec::from_iter(lags), now).as_secs()
        };
        assert_eq!(note(0, [(5, Some(0)), (0, Some(90))]), 0);
        assert_eq!(note(10, [(5, Some(1)), (50, Some(40))]), 0);
        assert_eq!(note(20, [(5, Some(1)), (80, Some(10))]), 10);
        assert_eq!(note(30, [(5, None), (90, Some(0))]), 20);
        assert_eq!(note(40, [(5, Some(2)), (90, None)]), 30);
        assert_eq!(note(50, [(6, Some(1)), (90, None)]), 0);
    }
}
