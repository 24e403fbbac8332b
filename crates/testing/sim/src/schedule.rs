//! Simulated time, and the queue of what is due to happen.
//!
//! No two items happen at the same time, so any two have a definite order.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use kore_model::Timestamp;

/// The true time since the run began, which no simulated node knows.
pub type Time = Duration;

/// What a perfect wall clock shows.
pub fn wall_clock(time: Time) -> Timestamp {
    Timestamp(1_800_000_000_000) + time
}

/// A priority queue of items by their time. Taking an item advances the clock to it.
pub(crate) struct Schedule<T> {
    now: Time,
    /// Nanoseconds, a number that breaks ties in the order of planning, and an index of `items`.
    due: BinaryHeap<Reverse<(u64, u64, usize)>>,
    items: Vec<Option<T>>,
    free: Vec<usize>,
    planned: u64,
}

impl<T> Schedule<T> {
    pub fn new() -> Self {
        Self {
            now: Time::ZERO,
            due: BinaryHeap::new(),
            items: Vec::new(),
            free: Vec::new(),
            planned: 0,
        }
    }

    pub fn now(&self) -> Time {
        self.now
    }

    pub fn at(&mut self, time: Time, item: T) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.items.push(None);
            self.items.len() - 1
        });
        self.items[slot] = Some(item);
        self.planned += 1;
        self.due.push(Reverse((time.as_nanos() as u64, self.planned, slot)));
    }

    pub fn after(&mut self, delay: Duration, item: T) {
        self.at(self.now + delay, item);
    }

    pub fn next_due(&self) -> Time {
        self.due.peek().map_or(Time::MAX, |&Reverse((nanos, ..))| Time::from_nanos(nanos))
    }

    /// Advances the clock without taking an item, to keep up with another schedule.
    pub fn skip_to(&mut self, time: Time) {
        self.now = self.now.max(time);
    }

    /// Moves time on to the next item, and takes it.
    pub fn pop(&mut self) -> Option<T> {
        let Reverse((nanos, _, slot)) = self.due.pop()?;
        self.now = Time::from_nanos(nanos).max(self.now + Duration::from_nanos(1));
        self.free.push(slot);
        self.items[slot].take()
    }
}
