//! Where clients' jobs wait while the shard is [throttled](super::throttle). Nothing has been done
//! for them yet, so waiting costs only their memory, and refusing them wastes nothing.
//!
//! Each partition has a line for reads and one for batches, and the lines take turns. So a hot
//! partition waits behind itself. And clients that read before they write are held up at the read,
//! since only those who got past it come back with a batch.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use kore_model::{Instant, PartitionId};
use kore_partition::rare;

use super::tenure::BUSY;
use super::throttle::Throttle;
use crate::Caller;
use crate::job::Work;
use crate::turn::Turn;

/// The backlog from a failover is gone within this long. What lasts longer is overload.
const BACKLOG_LASTS: Duration = Duration::from_secs(3);
/// The longest wait under overload. It is short of the silence at which a client doubts a node.
const OVERLOAD_WAIT: Duration = Duration::from_millis(100);
/// No disk takes this long over one sync, so any more is spent in a queue.
const SYNC_MAX: Duration = Duration::from_millis(100);
/// About a second of the hottest partition that we expect. Half of it is taken for overload.
const BYTES_MAX: usize = 64 << 20;

#[derive(Debug, Default)]
pub(super) struct Lobby {
    throttle: Throttle,
    /// None is empty.
    lines: BTreeMap<Line, VecDeque<Visitor>>,
    last_served: Line,
    bytes: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Line {
    partition: PartitionId,
    is_read: bool,
}

#[derive(Debug)]
pub(super) struct Visitor {
    pub caller: Caller,
    pub work: Work,
    pub arrived: Instant,
    pub deadline: Instant,
}

impl Lobby {
    /// Gives the visitor back if it may start at once.
    pub fn enter(&mut self, to: PartitionId, visitor: Visitor, turn: &mut Turn) -> Option<Visitor> {
        let now = turn.now.instant;
        let for_disk = turn.node.wal.backlog(now).saturating_sub(SYNC_MAX);
        self.throttle.note_arrival(for_disk.max(now - visitor.arrived));
        if self.lines.is_empty() && self.throttle.may_start(now) {
            return Some(visitor);
        }
        if self.bytes >= BYTES_MAX {
            turn.refuse(visitor.caller, BUSY);
            return None;
        }
        rare!("a job waited in the lobby");
        self.bytes += visitor.work.bytes();
        let line = Line { partition: to, is_read: matches!(visitor.work, Work::Read(_)) };
        self.lines.entry(line).or_default().push_back(visitor);
        None
    }

    /// The next visitor whose turn has come.
    pub fn call_next(&mut self, now: Instant) -> Option<(PartitionId, Visitor)> {
        let mut after = self.lines.range((Excluded(self.last_served), Unbounded));
        let (&line, _) = after.next().or(self.lines.first_key_value())?;
        self.throttle.may_start(now).then_some(())?;
        let visitors = self.lines.get_mut(&line)?;
        let visitor = visitors.pop_front()?;
        if visitors.is_empty() {
            self.lines.remove(&line);
        }
        (self.last_served, self.bytes) = (line, self.bytes - visitor.work.bytes());
        Some((line.partition, visitor))
    }

    /// Refuses those who have waited too long.
    pub fn tick(&mut self, turn: &mut Turn) {
        let now = turn.now.instant;
        self.throttle.adjust(now, turn.node.config.jobs_per_second_min.into());
        let is_overloaded =
            self.throttle.engaged_for(now) > BACKLOG_LASTS || self.bytes > BYTES_MAX / 2;
        self.lines.retain(|_, visitors| {
            visitors.retain(|visitor| {
                let stays = now < visitor.deadline
                    && !(is_overloaded && now - visitor.arrived > OVERLOAD_WAIT);
                if !stays {
                    rare!("a job was turned out of the lobby");
                    self.bytes -= visitor.work.bytes();
                    turn.refuse(visitor.caller, BUSY);
                }
                stays
            });
            !visitors.is_empty()
        });
    }
}
