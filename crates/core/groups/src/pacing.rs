//! Bounds the rows that a node's coordinators have in flight.
//!
//! A small request or a tick can call for a row for each of a group's 32,768 partitions, and thousands of
//! groups can do so at once. Such work starts only while there is room, and otherwise stays due.

use crate::limits::ROW_BYTES;

/// The limit on the rows' keys. On its way through a commit, a row takes about ten times as much.
const BYTES_MAX: usize = 2 << 20;

/// The rows of the batches that are running.
#[derive(Debug, Default)]
pub struct RowsInFlight {
    bytes: usize,
}

/// What one tick may start of the work that no client waits for. It leaves half of the room to requests.
pub struct TickRoom(usize);

pub fn bytes_of_rows(group: &str, rows: usize) -> usize {
    rows * (2 * ROW_BYTES + group.len())
}

impl RowsInFlight {
    pub fn begin(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    pub fn end(&mut self, bytes: usize) {
        self.bytes -= bytes;
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= BYTES_MAX
    }

    pub fn room_for_tick(&self) -> TickRoom {
        TickRoom((BYTES_MAX / 2).saturating_sub(self.bytes))
    }
}

impl TickRoom {
    pub fn is_left(&self) -> bool {
        self.0 > 0
    }

    pub fn spend(&mut self, group: &str, rows: usize) {
        self.0 = self.0.saturating_sub(bytes_of_rows(group, rows));
    }
}
