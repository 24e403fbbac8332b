//! Where clients' jobs wait when there are more than one turn should start.
//!
//! A turn does all that its peers ask, since that work is half done, and starts only so many jobs.
//! So however much is offered, turns stay short and what has begun gets finished. Nothing has been
//! done for the jobs that wait here, and refusing them wastes nothing.
//!
//! - Each partition has a line for reads and one for batches, and the lines take turns. So a hot
//!   partition waits behind itself. And clients that read before they write are held up at the
//!   read, since only those who got past it come back with a batch.
//! - A burst, or the backlog from a stall or a failover, is left to drain. Only a crowd that stays
//!   is refused.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;
use std::time::Duration;

use kore_model::{Instant, PartitionId};
use kore_partition::rare;

use super::tenure::BUSY;
use crate::Caller;
use crate::job::JobBody;
use crate::context::Context;

/// A job that has waited this long is part of a crowd. It is well short of the silence at which a
/// client doubts a node.
const LONG_WAIT: Duration = Duration::from_millis(100);
/// A crowd that lasts longer is no backlog, but overload.
const BACKLOG_LASTS: Duration = Duration::from_secs(3);
/// A crowd that is back within this long never left.
const LULL: Duration = Duration::from_secs(1);
/// No disk takes this long over one sync. It has a queue, and batches had better wait here.
const SYNC_MAX: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub(super) struct Lobby {
    /// None is empty.
    lines: BTreeMap<Line, VecDeque<(Instant, Visitor)>>,
    last_served: Line,
    bytes: usize,
    /// In this turn.
    started: usize,
    /// From when the present crowd was first seen to when it was last.
    crowd: Option<Range<Instant>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Line {
    partition: PartitionId,
    is_read: bool,
}

#[derive(Debug)]
pub(super) struct Visitor {
    pub caller: Caller,
    pub work: JobBody,
    pub deadline: Instant,
}

impl Lobby {
    /// Gives the visitor back if it may start at once.
    pub fn enter(
        &mut self,
        to: PartitionId,
        visitor: Visitor,
        cx: &mut Context,
    ) -> Option<Visitor> {
        let line = Line {
            partition: to,
            is_read: matches!(visitor.work, JobBody::Read(_) | JobBody::UnconfirmedRead(_)),
        };
        if self.lines.is_empty() && self.has_room(cx) && line.can_move(cx) {
            self.started += 1;
            return Some(visitor);
        }
        // A quarter is kept for those who have nobody ahead of them.
        let most = cx.state.config.queued_bytes;
        let room = if self.lines.contains_key(&line) { most / 4 * 3 } else { most };
        if self.bytes < room {
            rare!("a job waited in the lobby");
            self.bytes += visitor.work.bytes();
            self.lines.entry(line).or_default().push_back((cx.now.instant, visitor));
        } else {
            cx.refuse(visitor.caller, BUSY);
        }
        None
    }

    /// The next visitor that may start. Call it at the end of each turn, until there is none.
    pub fn call_next(&mut self, cx: &Context) -> Option<(PartitionId, Visitor)> {
        let Some(line) = self.next_line(cx) else {
            self.started = 0;
            return None;
        };
        let visitors = self.lines.get_mut(&line).expect("it was just found");
        let (_, visitor) = visitors.pop_front().expect("no line is empty");
        if visitors.is_empty() {
            self.lines.remove(&line);
        }
        (self.last_served, self.started) = (line, self.started + 1);
        self.bytes -= visitor.work.bytes();
        Some((line.partition, visitor))
    }

    /// Refuses those who are out of time, and under overload those who have waited long.
    pub fn tick(&mut self, cx: &mut Context) {
        let now = cx.now.instant;
        let has_waited = |since: Instant| now - since > LONG_WAIT;
        self.crowd.take_if(|crowd| now - crowd.end > LULL);
        if self.lines.values().any(|visitors| has_waited(visitors[0].0)) {
            self.crowd.get_or_insert(now..now).end = now;
        }
        let is_overloaded =
            self.crowd.as_ref().is_some_and(|crowd| crowd.end - crowd.start > BACKLOG_LASTS);
        self.lines.retain(|_, visitors| {
            visitors.retain(|&(since, ref visitor)| {
                let must_go = now >= visitor.deadline || (is_overloaded && has_waited(since));
                if must_go {
                    rare!("a job was turned out of the lobby");
                    self.bytes -= visitor.work.bytes();
                    cx.refuse(visitor.caller, BUSY);
                }
                !must_go
            });
            !visitors.is_empty()
        });
    }

    fn next_line(&self, cx: &Context) -> Option<Line> {
        self.has_room(cx).then_some(())?;
        let after = self.lines.range((Excluded(self.last_served), Unbounded));
        let lines = after.chain(self.lines.range(..=self.last_served));
        lines.map(|(&line, _)| line).find(|line| line.can_move(cx))
    }

    fn has_room(&self, cx: &Context) -> bool {
        self.started < cx.state.config.jobs_per_iteration
    }
}

impl Line {
    fn can_move(self, cx: &Context) -> bool {
        self.is_read || cx.state.wal.backlog(cx.now.instant) <= SYNC_MAX
    }
}
