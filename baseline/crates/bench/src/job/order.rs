//! An order's life.
//!
//! An order is a token: it is either waiting in one queue or held by one update. So nothing else
//! writes its status, and its holder knows the one right answer to every question about it.

use std::collections::VecDeque;
use std::time::Duration;

use kore_model::{Instant, Offset};
use rand::Rng;

use super::Merchant;
use crate::verify::Stored;

pub const STATES: u8 = 4;
/// From one state's answer to the next state's start.
const DWELL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub struct Order {
    pub number: u64,
    pub merchant: Merchant,
    /// The state that its next update enters, counted from 0.
    pub state: u8,
    pub status: Option<Stored>,
    /// Of its latest event.
    pub offset: Option<Offset>,
}

impl Order {
    /// Orders made in a run's first second begin part-way through life. Otherwise all would march
    /// in step for ever: a second of nothing but first states, then one of second states.
    pub fn new(merchant: Merchant, now: Instant, rng: &mut impl Rng) -> Self {
        let state = if now < Instant(0) + DWELL { rng.random_range(0..STATES) } else { 0 };
        Self { number: rng.random(), merchant, state, status: None, offset: None }
    }

    pub fn is_finished(&self) -> bool {
        self.state == STATES
    }
}

/// Orders between two states, oldest first. A new order is made only when none here is ready, so
/// they number about a second's worth of updates.
#[derive(Debug, Default)]
pub struct Waiting(VecDeque<(Instant, Order)>);

impl Waiting {
    pub fn push(&mut self, now: Instant, order: Order) {
        self.0.push_back((now + DWELL, order));
    }

    pub fn pop_ready(&mut self, now: Instant) -> Option<Order> {
        self.0.front().filter(|(ready, _)| *ready <= now)?;
        self.pop()
    }

    pub fn pop(&mut self) -> Option<Order> {
        self.0.pop_front().map(|(_, order)| order)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    #[test]
    fn every_second_has_an_even_mix_of_states() {
        let (mut waiting, mut rng) = (Waiting::default(), SmallRng::seed_from_u64(1));
        let mut by_second = [[0; STATES as usize]; 10];
        for now in (0..10_000_000).step_by(100).map(Instant) {
            let ready = waiting.pop_ready(now);
            let mut order = ready.unwrap_or_else(|| Order::new(Merchant::HOT, now, &mut rng));
            by_second[now.0 as usize / 1_000_000][usize::from(order.state)] += 1;
            order.state += 1;
            if !order.is_finished() {
                waiting.push(now, order);
            }
        }
        assert!(by_second.as_flattened().iter().all(|count| (2300..2700).contains(count)));
    }
}
