//! How a worker's thread waits for its sockets and its inbox.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use mio::{Events, Poll, Registry, Token, Waker};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags};

use super::clock;

/// No connection has this token, so the waker's events are ignored.
const WAKER: Token = Token(usize::MAX);

/// One worker's epoll instance. Its own thread waits on it, and any other can wake that thread.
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

    /// Collects the sockets' events. If there are none and the worker does not `has_work`, it sleeps
    /// until a wake-up or the earlier of two deadlines: `until`, to the millisecond, and `due`, to
    /// within [`clock::TIMER_SLACK`].
    ///
    /// No wake-up is lost. A producer sets its flag and then reads `is_asleep`, while this sets
    /// `is_asleep` and then reads the flags. With `SeqCst` on both sides, one of the two sees the
    /// other.
    pub fn wait(
        &self,
        events: &mut Events,
        until: Instant,
        due: Option<Instant>,
        has_work: impl Fn() -> bool,
    ) {
        self.is_asleep.store(true, SeqCst);
        match due.filter(|&due| due < until) {
            _ if has_work() => self.poll(events),
            None => self.poll_for(until - Instant::now(), events),
            Some(due) => {
                // `epoll_wait` rounds up to a millisecond, so wait for its descriptor instead.
                let span = (due - Instant::now()).saturating_sub(clock::TIMER_SLACK);
                let epoll = &mut [PollFd::new(&self.registry, PollFlags::IN)];
                _ = rustix::event::poll(epoll, span.try_into().ok().as_ref());
                self.poll(events);
            }
        }
        self.is_asleep.store(false, SeqCst);
    }

    /// Whether the thread sleeps in [`Self::wait`], and nobody has woken it yet.
    pub fn is_asleep(&self) -> bool {
        self.is_asleep.load(SeqCst)
    }

    /// It makes no system call unless the thread is asleep.
    pub fn wake(&self) {
        if self.is_asleep() && self.is_asleep.swap(false, SeqCst) {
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
