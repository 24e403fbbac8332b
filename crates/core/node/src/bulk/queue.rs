//! Gives the senders of bulk bytes their turns, in the order in which they asked.
//!
//! A turn is a place in a count of bytes, and not a lock. So a sender that stalls or goes away
//! delays nobody, and a change of the rate applies to those who are already waiting.

use std::time::Duration;

use kore_model::Instant;

/// Rate that went unused for this long may be used at once. It makes up for coarse timers.
const BURST: Duration = Duration::from_millis(5);
/// Nobody waits longer than this, which is within the shortest timeout of a read from a peer.
const WAIT_MAX: Duration = Duration::from_millis(500);
/// Senders' shares are sized so that each has a turn in about this time.
const ROUND: Duration = Duration::from_millis(40);
const SHARE_BYTES_MIN: usize = 16 << 10;

/// A token bucket. It holds no data: each sender keeps its own bytes while it waits.
#[derive(Debug, Default)]
pub struct BulkQueue {
    bytes_per_second: Option<f64>,
    /// Running totals of the bytes that have asked for a turn, and of those that the rate has allowed.
    asked: f64,
    allowed: f64,
    allowed_at: Instant,
}

/// One sender's place in a [`BulkQueue`].
#[derive(Clone, Copy, Debug)]
pub struct Turn {
    after: f64,
    deadline: Instant,
}

impl BulkQueue {
    pub fn set_limit(&mut self, bytes_per_second: Option<u64>, now: Instant) {
        self.advance(now);
        self.bytes_per_second = bytes_per_second.map(|it| it as f64);
    }

    /// Counts the bytes against the rate, and returns when they may be sent.
    pub fn ask(&mut self, bytes: usize, now: Instant) -> Turn {
        let turn = Turn { after: self.asked, deadline: now + WAIT_MAX };
        // Bytes that will leave at their deadline add no debt, or it would grow without end.
        if self.wait(turn, now) < WAIT_MAX {
            self.asked += bytes as f64;
        }
        turn
    }

    /// How much longer the sender must wait, at the present rate.
    pub fn wait(&mut self, turn: Turn, now: Instant) -> Duration {
        self.advance(now);
        let Some(rate) = self.bytes_per_second else { return Duration::ZERO };
        let wait = Duration::from_secs_f64((turn.after - self.allowed).max(0.0) / rate);
        wait.min(turn.deadline - now)
    }

    /// How many bytes a sender should take for one turn, while so many others wait.
    pub fn share(&self, waiting: usize) -> usize {
        let share = |_| SHARE_BYTES_MIN.max(self.bytes_in(ROUND) as usize / (waiting + 1));
        self.bytes_per_second.map_or(usize::MAX, share)
    }

    fn advance(&mut self, now: Instant) {
        let span = now - self.allowed_at;
        self.allowed_at = self.allowed_at.max(now);
        self.allowed = match self.bytes_per_second {
            Some(_) => (self.allowed + self.bytes_in(span)).min(self.asked + self.bytes_in(BURST)),
            None => self.asked,
        };
    }

    fn bytes_in(&self, span: Duration) -> f64 {
        self.bytes_per_second.unwrap_or(0.0) * span.as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Instant = Instant(0);

    fn queue_of(bytes_per_second: u64) -> BulkQueue {
        let mut queue = BulkQueue::default();
        queue.set_limit(Some(bytes_per_second), START);
        queue
    }

    #[test]
    fn turns_come_in_order_at_the_present_rate() {
        let mut queue = queue_of(1_000_000);
        let turns = [0; 3].map(|_| queue.ask(100_000, START));
        for (limit, millis) in
            [(Some(1_000_000), [0, 100, 200]), (Some(2_000_000), [0, 50, 100]), (None, [0; 3])]
        {
            queue.set_limit(limit, START);
            assert_eq!(turns.map(|it| queue.wait(it, START).as_millis()), millis);
        }
    }

    #[test]
    fn a_cut_keeps_nobody_waiting_past_half_a_second() {
        let mut queue = queue_of(1_000_000);
        let [_, turn] = [0; 2].map(|_| queue.ask(100_000, START));
        queue.set_limit(Some(1000), START);
        assert_eq!(queue.wait(turn, START), WAIT_MAX);
    }

    #[test]
    fn nobody_waits_for_over_half_a_second_and_a_crowd_leaves_no_debt() {
        let mut queue = queue_of(1_000_000);
        let turns = Vec::from_iter((0..1000).map(|_| queue.ask(100_000, START)));
        assert!(turns.iter().all(|&it| queue.wait(it, START + WAIT_MAX).is_zero()));
        let later = START + 2 * WAIT_MAX;
        let turn = queue.ask(1, later);
        assert!(queue.wait(turn, later).is_zero());
    }
}
