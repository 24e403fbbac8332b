//! Paces the old entries that a leader sends to a follower that is catching up. Only speed depends
//! on this, never safety.
//!
//! The library would send a returning follower all that it lacks at once. When a whole node
//! returned, that kept healthy leaders from their clients for half a second. So storage withholds
//! old entries from the library, and the leader supplies them one message at a time, as its
//! worker's budget allows.
//!
//! See `journal/catch-up.md`.

use std::time::Duration;

use super::RaftGroup;
use crate::context::{Context, Interval};

/// An entry is old once it has been applied for one to two of these periods. That is long enough
/// for a follower with a slow disk to be sent its entries without pacing.
const SAMPLE_PERIOD: Duration = Duration::from_millis(200);
/// Old entries are sent in messages of about this size, or larger for a hot Raft group.
pub(super) const MESSAGE_BYTES: usize = 128 << 10;
const MESSAGE_BYTES_MAX: usize = 1 << 20;
/// How many messages of entries from the WAL may be in flight to one follower.
const READS_MIN: usize = 2;
const READS_MAX: usize = 8;
/// All groups' backlogs are in one WAL, so this bounds their windows together to a part of its size.
const BACKLOG_PER_WINDOW: usize = 32;

/// One replica's applied and last indexes at the last two samples, oldest first.
#[derive(Debug, Default)]
pub(super) struct LogSamples {
    applied: [u64; 2],
    last: [u64; 2],
    /// The bytes that it proposed between those samples, and since.
    proposed: [usize; 2],
    samples: Interval,
}

/// How much of the WAL may be in flight to one follower.
pub(super) struct ReadWindow {
    pub message_bytes: usize,
    pub messages: usize,
}

impl LogSamples {
    pub fn note_proposed(&mut self, bytes: usize) {
        self.proposed[1] += bytes;
    }

    /// The window for a follower that lacks about `backlog_bytes` of the WAL.
    ///
    /// It is small for most groups, so that hundreds can catch up together without flooding the
    /// follower's node. It holds two periods of the group's writes, or a follower with a long round
    /// trip would never gain on a hot group. A follower that a commit waits for gets the largest.
    pub fn read_window(&self, backlog_bytes: usize, is_awaited: bool) -> ReadWindow {
        let bytes = match is_awaited {
            true => backlog_bytes,
            false => (2 * self.proposed[0]).max(backlog_bytes / BACKLOG_PER_WINDOW),
        };
        let message_bytes = (bytes / READS_MAX).clamp(MESSAGE_BYTES, MESSAGE_BYTES_MAX);
        ReadWindow { message_bytes, messages: (bytes / message_bytes).clamp(READS_MIN, READS_MAX) }
    }
}

impl RaftGroup {
    /// Must be called every Raft tick.
    pub(super) fn withhold_old_entries(&mut self, cx: &Context) {
        let (applied, last, log) =
            (self.applied(), self.last_log_id().index, &mut self.log_samples);
        if log.samples.is_due(cx.now.instant, SAMPLE_PERIOD) {
            (log.applied, log.last) = ([log.applied[1], applied], [log.last[1], last]);
            log.proposed = [log.proposed[1], 0];
        }
        self.raft.mut_store().withheld_through = self.log_samples.applied[0];
    }

    /// Whether more old entries may be sent now. They always may if commits are waiting for a
    /// follower.
    pub(super) fn may_send_old_entries(&self, cx: &mut Context) -> bool {
        self.are_commits_waiting() || cx.state.catch_up.has_room(&cx.state.config, cx.now.instant)
    }

    /// Whether all that was in the log at the last sample has been applied.
    pub fn is_applying_promptly(&self) -> bool {
        self.applied() >= self.log_samples.last[1].min(self.last_log_id().index)
    }

    pub(super) fn are_commits_waiting(&self) -> bool {
        self.raft.raft_log.committed < self.log_samples.last[0].min(self.last_log_id().index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn window_bytes(proposed: usize, backlog: usize) -> usize {
        let samples = LogSamples { proposed: [proposed, 0], ..LogSamples::default() };
        let ReadWindow { message_bytes, messages } = samples.read_window(backlog, false);
        message_bytes * messages
    }

    #[test]
    fn the_window_grows_only_for_a_high_rate_of_writes_or_a_large_backlog() {
        assert_eq!(window_bytes(50 << 10, 4 << 20), 256 << 10);
        assert_eq!(window_bytes(2 << 20, 0), 4 << 20);
        assert_eq!(window_bytes(0, 64 << 20), 2 << 20);
        assert_eq!(window_bytes(1 << 30, 1 << 30), 8 << 20);
    }

    #[test]
    fn a_backlog_that_a_commit_waits_for_gets_the_largest_window() {
        let window = LogSamples::default().read_window(16 << 20, true);
        assert_eq!(window.message_bytes * window.messages, 8 << 20);
    }
}
