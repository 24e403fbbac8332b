//! How a thread waits for the sockets and the inboxes of all the workers that it runs.
//!
//! Each worker has an epoll instance of its own, which the thread's instance watches. So a worker
//! can take thousands of connections to another thread in two system calls.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use kore_node::WorkerId;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use rustix::event::{PollFd, PollFlags};

use super::clock;

const WAKER: Token = Token(usize::MAX);
const EVENTS_MAX: usize = 1024;

/// One thread's epoll instance.
pub struct Poller {
    poll: Poll,
    events: Events,
    wakeup: &'static Wakeup,
}

/// Wakes a thread from [`Poller::wait`]. It makes no system call unless the thread sleeps there.
#[repr(align(128))]
pub struct Wakeup {
    is_asleep: AtomicBool,
    waker: Waker,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let wakeup = Wakeup { is_asleep: false.into(), waker: Waker::new(poll.registry(), WAKER)? };
        let wakeup = Box::leak(Box::new(wakeup));
        Ok(Self { poll, events: Events::with_capacity(EVENTS_MAX), wakeup })
    }

    pub fn wakeup(&self) -> &'static Wakeup {
        self.wakeup
    }

    pub fn watch(&self, mut epoll: SourceFd, worker: WorkerId) -> io::Result<()> {
        self.poll.registry().register(&mut epoll, Token(worker.0), Interest::READABLE)
    }

    pub fn unwatch(&self, mut epoll: SourceFd) {
        self.poll.registry().deregister(&mut epoll).expect("it was watched");
    }

    /// Returns the workers whose sockets have events. If there are none and the thread does not
    /// `has_work`, it sleeps until a wake-up or the earlier of two deadlines: `until`, to the
    /// millisecond, and `due`, to within [`clock::TIMER_SLACK`].
    ///
    /// No wake-up is lost. A producer sets its flag and then reads `is_asleep`, while this sets
    /// `is_asleep` and then reads the flags. With `SeqCst` on both sides, one of the two sees the
    /// other.
    pub fn wait(
        &mut self,
        until: Option<Instant>,
        due: Option<Instant>,
        has_work: impl Fn() -> bool,
    ) -> impl Iterator<Item = WorkerId> {
        let may_sleep = !has_work() && {
            self.wakeup.is_asleep.store(true, SeqCst);
            !has_work()
        };
        let left = until.into_iter().chain(due).min().map(|until| until - Instant::now());
        let mut timeout = if may_sleep { left } else { Some(Duration::ZERO) };
        if let Some(left) = timeout.filter(|left| due.is_some() && !left.is_zero()) {
            // `epoll_wait` rounds up to a millisecond, so wait for its descriptor instead.
            let span = left.saturating_sub(clock::TIMER_SLACK).try_into().ok();
            let epoll = &mut [PollFd::new(self.poll.registry(), PollFlags::IN)];
            _ = rustix::event::poll(epoll, span.as_ref());
            timeout = Some(Duration::ZERO);
        }
        if let Err(error) = self.poll.poll(&mut self.events, timeout) {
            assert_eq!(error.kind(), io::ErrorKind::Interrupted, "cannot poll: {error}");
        }
        self.wakeup.is_asleep.store(false, SeqCst);
        self.events.iter().filter(|it| it.token() != WAKER).map(|it| WorkerId(it.token().0))
    }
}

impl Wakeup {
    pub fn wake(&self) {
        if self.is_asleep.load(SeqCst) && self.is_asleep.swap(false, SeqCst) {
            self.waker.wake().expect("the poll is never closed");
        }
    }
}
