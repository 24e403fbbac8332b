//! Shares the TLS handshake threads fairly between source addresses (stochastic fair queueing).
//!
//! Replaying a `ClientHello` costs its sender nothing, and costs the node a key exchange and a
//! signature. In a single queue, thousands of those would delay a peer's handshake beyond its
//! timeout. See `journal/runs/review-of-security.md`.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::pin::pin;
use std::task::Poll;

use tokio::sync::Semaphore;

use super::pending_logins::{Way, source};

/// Addresses are hashed to this many queues, with a random key that an attacker cannot know.
const QUEUES: usize = 1024;
/// How many handshakes of one queue may be running, or ready to run, at once.
const POLLS_MAX: usize = 4;

/// A queue of handshakes for each source address, and another for the detours through it. The
/// runtime sees only the first few of each.
pub struct HandshakeQueue {
    queues: Vec<Semaphore>,
    hasher: RandomState,
}

impl HandshakeQueue {
    pub fn new() -> Self {
        let queues = (0..QUEUES).map(|_| Semaphore::new(POLLS_MAX)).collect();
        Self { queues, hasher: RandomState::new() }
    }

    /// Runs `work`, and holds a permit only during each poll. So a caller that is slow to send
    /// delays nobody.
    pub async fn run<T>(&self, from: IpAddr, way: Way, work: impl Future<Output = T>) -> T {
        let (queue, mut work) = (self.queue(from, way), pin!(work));
        loop {
            let permit = queue.acquire().await;
            // Yield, or the permit would be released before another task could find it taken.
            tokio::task::yield_now().await;
            if let Poll::Ready(done) = futures::poll!(&mut work) {
                return done;
            }
            drop(permit);
            futures::pending!();
        }
    }

    fn queue(&self, from: IpAddr, way: Way) -> &Semaphore {
        &self.queues[self.hasher.hash_one((source(from), way)) as usize % QUEUES]
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[tokio::test]
    async fn floods_and_stalled_callers_hold_up_no_other_address() {
        let (fair, done) = (Arc::new(HandshakeQueue::new()), Arc::new(AtomicUsize::new(0)));
        let mut hosts = (1..=255).map(|host| IpAddr::from([10, 0, 0, host]));
        let attacker = hosts.next().unwrap();
        let queue = |from| fair.queue(from, Way::Direct);
        let peer = hosts.find(|&it| !std::ptr::eq(queue(it), queue(attacker))).unwrap();
        let spawn = |from, is_stalled| {
            let (fair, done) = (fair.clone(), done.clone());
            let work = async move {
                if is_stalled {
                    std::future::pending::<()>().await;
                }
                done.fetch_add(1, Relaxed)
            };
            tokio::spawn(async move { fair.run(from, Way::Direct, work).await })
        };
        let _stalled: Vec<_> = (0..2 * POLLS_MAX).map(|_| spawn(peer, true)).collect();
        let flood: Vec<_> = (0..2000).map(|_| spawn(attacker, false)).collect();
        let ahead = spawn(peer, false).await.unwrap();
        assert!(ahead < 200, "{ahead} went first");
        futures::future::try_join_all(flood).await.unwrap();
    }

    #[test]
    fn detours_do_not_queue_with_the_node_that_they_go_through() {
        let fair = HandshakeQueue::new();
        let hosts = (1..=255).map(|host| IpAddr::from([10, 0, 0, host]));
        let is_shared =
            |&it: &IpAddr| std::ptr::eq(fair.queue(it, Way::Direct), fair.queue(it, Way::Detour));
        // Any two meet in one queue of 1,024.
        assert!(hosts.filter(is_shared).count() < 50);
    }
}
