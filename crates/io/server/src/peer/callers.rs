//! What callers have told this node while it was empty, and what it tells them. Bootstrap goes by
//! that, as well as by the seeds.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::handshake::Order;
use crate::cluster::node_info::Waiting;

/// Any one of them that answers has the map.
const MEMBERS_MAX: usize = 8;
/// An order lapses soon after the command that repeats it has ended, so that it cannot apply to a
/// later accident.
const ORDER_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct CallerLog {
    members: Mutex<VecDeque<String>>,
    order: Mutex<Option<(Order, Instant)>>,
    waiting: Mutex<Option<Waiting>>,
}

impl CallerLog {
    pub fn note_member(&self, address: String) {
        let mut members = self.members.lock();
        if !members.contains(&address) {
            members.push_front(address);
            members.truncate(MEMBERS_MAX);
        }
    }

    /// The addresses of the latest nodes that have looked for a peer here.
    pub fn members(&self) -> Vec<String> {
        self.members.lock().iter().cloned().collect()
    }

    pub fn note_order(&self, order: Order) {
        *self.order.lock() = Some((order, Instant::now()));
    }

    /// The operator's order, unless it has lapsed.
    pub fn order(&self) -> Option<Order> {
        let (order, at) = self.order.lock().clone()?;
        (at.elapsed() < ORDER_LIFETIME).then_some(order)
    }

    /// Returns whether the node had waited for something else until now.
    pub fn set_waiting(&self, waiting: Waiting) -> bool {
        let awaited = waiting.awaited;
        self.waiting.lock().replace(waiting).is_none_or(|it| it.awaited != awaited)
    }

    /// `None` until the node has first asked its seeds.
    pub fn waiting(&self) -> Option<Waiting> {
        self.waiting.lock().clone()
    }
}
