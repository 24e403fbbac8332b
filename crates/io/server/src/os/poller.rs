//! How a thread waits for the sockets and the inboxes of its workers.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use mio::{Events, Poll, Registry, Token, Waker};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags};

use super::clock;

/// No connection has this token, so the waker's events are ignored.
const WAKER: Token = Token(usize::MAX);

/// One worker's epoll instance. One thread waits on it, and any other can wake that thread.
pub struct Poller {
    pub registry: Registry,
    poll: Mutex<Poll>,
    waker: Waker,
    is_asleep: AtomicBool,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let (registry, waker) = (poll.registry().try_clone()?, Waker::new(poll.registry(), WAKER)?);
        Ok(Self { registry, poll: poll.into(), waker, is_asleep: false.into() })
    }

    /// Collects the sockets' events, without waiting.
    pub fn poll(&self, events: &mut Events) {
        self.poll_for(Duration::ZERO, events);
    }

    /// It makes no system call unless the thread sleeps in [`wait`].
    pub fn wake(&self) {
        if self.is_asleep.load(SeqCst) && self.is_asleep.swap(false, SeqCst) {
            self.wake_now();
        }
    }

    /// Ends the thread's wait, or else its next one.
    pub fn wake_now(&self) {
        self.waker.wake().expect("the poll is never closed");
    }

    fn poll_for(&self, timeout: Duration, events: &mut Events) {
        if let Err(error) = self.poll.lock().poll(events, Some(timeout)) {
            assert_eq!(error.kind(), io::ErrorKind::Interrupted, "cannot poll: {error}");
        }
    }
}

/// When a wait must end.
pub struct Deadlines {
    /// To the millisecond.
    pub rough: Instant,
    /// To within [`clock::TIMER_SLACK`].
    pub exact: Option<Instant>,
}

/// Collects the events of each poller. If there are none and the thread does not `has_work`, it sleeps
/// until a wake-up or a deadline.
///
/// No wake-up is lost. A producer sets its flag and then reads `is_asleep`, while this sets
/// `is_asleep` and then reads the flags. With `SeqCst` on both sides, one of the two sees the other.
pub fn wait(
    pollers: &[&Poller],
    events: &mut [Events],
    Deadlines { rough, exact }: Deadlines,
    has_work: impl Fn() -> bool,
) {
    pollers.iter().for_each(|it| it.is_asleep.store(true, SeqCst));
    let until = exact.map_or(rough, |exact| rough.min(exact - clock::TIMER_SLACK));
    let timeout = if has_work() { Duration::ZERO } else { until - Instant::now() };
    if let ([poller], None) = (pollers, exact) {
        poller.poll_for(timeout, &mut events[0]);
    } else {
        let mut epolls: Vec<_> =
            pollers.iter().map(|it| PollFd::new(&it.registry, PollFlags::IN)).collect();
        _ = rustix::event::poll(&mut epolls, timeout.try_into().ok().as_ref());
        for ((poller, events), epoll) in pollers.iter().zip(events).zip(epolls) {
            if epoll.revents().is_empty() { events.clear() } else { poller.poll(events) }
        }
    }
    pollers.iter().for_each(|it| it.is_asleep.store(false, SeqCst));
}
