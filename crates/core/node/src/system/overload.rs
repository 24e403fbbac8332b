//! Chooses the leaders that a node sheds when its own work fills its link. Only speed depends on
//! this, never safety.
//!
//! Such a node is not at fault, and all its leaders together would fill the next node's link in turn.
//! So it hands over one group at a time, the coldest first, and keeps the hottest.
//!
//! See `journal/spreading-leaders.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{Instant, RaftGroupId};

use crate::WorkerId;
use crate::local_message::LedGroup;

/// The time between two transfers, in which the first shows its effect on the queue.
const SHED_PERIOD: Duration = Duration::from_millis(500);
/// For this long after its link was last full, the node is given no leaders.
const RECOVERY: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(super) struct LeaderShedder {
    led: BTreeMap<WorkerId, Vec<LedGroup>>,
    next_shed: Instant,
    overloaded_until: Instant,
}

impl LeaderShedder {
    pub fn note_led(&mut self, shard: WorkerId, groups: Vec<LedGroup>) {
        self.led.insert(shard, groups);
    }

    pub fn is_overloaded(&self, now: Instant) -> bool {
        now < self.overloaded_until
    }

    /// The group to hand over now, and its shard.
    pub fn choose(&mut self, must_shed: bool, now: Instant) -> Option<(WorkerId, RaftGroupId)> {
        if !must_shed {
            return None;
        } else if !self.is_overloaded(now) {
            // The shards list their groups only from now on.
            self.next_shed = now + SHED_PERIOD;
        }
        self.overloaded_until = now + RECOVERY;
        if now < self.next_shed {
            return None;
        }
        let led = self.led.iter().flat_map(|(&shard, led)| led.iter().map(move |&it| (it, shard)));
        let hottest = led.clone().max()?;
        let (coldest, shard) = led.filter(|it| it.0.has_transferee && *it != hottest).min()?;
        self.led.entry(shard).or_default().retain(|it| *it != coldest);
        self.next_shed = now + SHED_PERIOD;
        Some((shard, coldest.group))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_coldest_groups_go_one_at_a_time_and_the_hottest_stays() {
        let led = |group, load, has_transferee| LedGroup {
            load,
            group: RaftGroupId(group),
            has_transferee,
        };
        let mut shedder = LeaderShedder::default();
        shedder.note_led(WorkerId(1), vec![led(0, 900, true), led(1, 20, true)]);
        shedder.note_led(WorkerId(2), vec![led(2, 10, true), led(3, 5, false)]);
        let shed = (0..30).filter_map(|tenths| {
            let now = Instant::default() + tenths * Duration::from_millis(100);
            Some((tenths, shedder.choose(true, now)?.1.0))
        });
        assert_eq!(Vec::from_iter(shed), [(5, 2), (10, 1)]);
    }
}
