//! Spreads the sending of a new map over a shard's iterations. A map can have a megabyte, and thousands of
//! clients ask for it together.
//!
//! - A connection has at most one place in the queue. Its further requests are held back by its own socket.
//! - A client that has closed its side has probably given up and asked again, so it goes last.

use std::collections::{HashSet, VecDeque};

use crate::shared::client_connection::ConnectionId;
use crate::shared::responses::PendingResponse;

/// What one iteration sends, which takes about a millisecond.
const ITERATION_BYTES: usize = 1 << 20;

type Addressed = (ConnectionId, PendingResponse);

#[derive(Default)]
pub(super) struct MapQueue {
    waiting: VecDeque<Addressed>,
    abandoned: VecDeque<Addressed>,
    connections: HashSet<ConnectionId>,
}

impl MapQueue {
    pub fn is_empty(&self) -> bool {
        self.connections.is_empty()
    }

    /// Takes the descriptions that would have the map of this version.
    pub fn hold(&mut self, responses: &mut Vec<Addressed>, version: u64) {
        let has_map = |(id, response): &mut Addressed| {
            matches!(*response, PendingResponse::Description { known_version, .. } if known_version < version)
                && self.connections.insert(*id)
        };
        self.waiting.extend(responses.extract_if(.., has_map));
    }

    /// Gives back as many as one iteration may send.
    pub fn release(
        &mut self,
        responses: &mut Vec<Addressed>,
        map_bytes: usize,
        is_open: impl Fn(ConnectionId) -> bool,
    ) {
        for _ in 0..ITERATION_BYTES.div_ceil(map_bytes) {
            let closed = self.waiting.iter().take_while(|(id, _)| !is_open(*id)).count();
            self.abandoned.extend(self.waiting.drain(..closed));
            let Some(next) = self.waiting.pop_front().or_else(|| self.abandoned.pop_front()) else {
                return;
            };
            self.connections.remove(&next.0);
            responses.push(next);
        }
    }
}

#[cfg(test)]
mod tests {
    use slotmap::SlotMap;

    use super::*;

    #[test]
    fn each_iteration_sends_a_few_maps_and_those_of_closed_connections_go_last() {
        let mut all = SlotMap::<ConnectionId, ()>::with_key();
        let ids = [(); 5].map(|()| all.insert(()));
        let ask = |(id, known_version)| {
            (id, PendingResponse::Description { correlation_id: 0, known_version })
        };
        let mut responses = Vec::from_iter(ids.into_iter().zip([6, 6, 6, 6, 7]).map(ask));
        let mut queue = MapQueue::default();
        queue.hold(&mut responses, 7);
        for expected in [vec![4, 1, 2], vec![3, 0]] {
            queue.release(&mut responses, ITERATION_BYTES / 2, |id| id != ids[0]);
            assert!(responses.drain(..).map(|it| it.0).eq(expected.into_iter().map(|it| ids[it])));
        }
        assert!(queue.is_empty());
    }
}
