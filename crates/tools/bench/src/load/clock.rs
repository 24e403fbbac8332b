//! The run's clock, and a way to wait on it that is finer than Tokio's timer.
//!
//! That one rounds up to a millisecond, which would be half of the latency that is measured.
//! Spinning would take cores from the nodes. A kernel timer among the executor's sockets does
//! neither. But setting one is dear in a virtual machine, so a wait that ends before a busy executor's
//! next poll only makes sure that the poll returns.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use kore_model::Instant;
use rustix::event::{EventfdFlags, eventfd};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use rustix::time::{timerfd_create, timerfd_settime};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::executor::until_next_poll;

/// A busy executor would otherwise set its timer for nearly every update. What this adds to an
/// update's start is counted in its latency.
const SHORTEST_WAIT: Duration = Duration::from_micros(100);

/// Counts from the start of the load.
#[derive(Clone, Copy, Debug)]
pub struct Clock(std::time::Instant);

impl Clock {
    pub fn start() -> Self {
        Self(std::time::Instant::now())
    }

    pub fn restarted_at(self, zero: Instant) -> Self {
        Self(self.0 + (zero - Instant(0)))
    }

    pub fn now(self) -> Instant {
        Instant(0) + self.0.elapsed()
    }

    /// To within a millisecond or two.
    pub async fn sleep_until(self, due: Instant) {
        tokio::time::sleep(due - self.now()).await;
    }
}

/// Sleeps until a moment of the run, to within microseconds.
#[derive(Debug)]
pub struct Pacer {
    clock: Clock,
    timer: AsyncFd<OwnedFd>,
    next_poll: AsyncFd<OwnedFd>,
}

impl Pacer {
    #[expect(unsafe_code, reason = "Tokio has no safe way to watch a descriptor")]
    pub fn new(clock: Clock) -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        let next_poll = eventfd(0, EventfdFlags::NONBLOCK | EventfdFlags::CLOEXEC)?;
        // SAFETY: an `OwnedFd` keeps one descriptor open for as long as it lives.
        let watch = |fd| unsafe { AsyncFd::register_with_interest(fd, Interest::READABLE) };
        Ok(Self { clock, timer: watch(timer)?, next_poll: watch(next_poll)? })
    }

    /// Returns the time, which is never before `due`.
    pub async fn wait_until(&self, due: Instant) -> io::Result<Instant> {
        loop {
            let now = self.clock.now();
            let wait = due - now;
            if wait.is_zero() {
                return Ok(now);
            }
            if wait <= until_next_poll() {
                // Each write is an event, so the counter need never be read.
                rustix::io::write(&self.next_poll, &1_u64.to_ne_bytes())?;
                self.next_poll.readable().await?.clear_ready();
                continue;
            }
            let it_value = wait.max(SHORTEST_WAIT).try_into().map_err(io::Error::other)?;
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            // Setting the timer also clears it, so it need never be read.
            timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
            self.timer.readable().await?.clear_ready();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_pacer_wakes_again_and_again_and_never_early() {
        for period in [Duration::ZERO, Duration::from_micros(400)] {
            let executor = crate::load::Executor::open("paced", period, &[]).unwrap();
            executor.start(wake_often()).await;
        }
    }

    async fn wake_often() {
        let clock = Clock::start();
        let pacer = Pacer::new(clock).unwrap();
        for due in (0..20_000).step_by(250).map(Instant) {
            pacer.wait_until(due).await.unwrap();
            assert!(clock.now() >= due);
        }
    }
}
