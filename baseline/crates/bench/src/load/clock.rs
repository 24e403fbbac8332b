//! The run's clock, and a way to wait on it that is finer than Tokio's timer.
//!
//! That one rounds up to a millisecond, which would be half of the latency that is measured.
//! Spinning would take cores from the nodes. A kernel timer among the lane's sockets does neither.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use kore_model::Instant;
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use rustix::time::{timerfd_create, timerfd_settime};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// A busy lane would otherwise set its timer for nearly every update. What this adds to an
/// update's start is counted in its latency.
const SHORTEST_WAIT: Duration = Duration::from_micros(100);

/// Counts from the start of the load.
#[derive(Clone, Copy, Debug)]
pub struct Clock(std::time::Instant);

impl Clock {
    pub fn start() -> Self {
        Self(std::time::Instant::now())
    }

    pub fn now(self) -> Instant {
        Instant(0) + self.0.elapsed()
    }

    /// To within a millisecond or two.
    pub async fn sleep_until(self, due: Instant) {
        tokio::time::sleep(due - self.now()).await;
    }
}

#[derive(Debug)]
pub struct Pacer {
    clock: Clock,
    timer: AsyncFd<OwnedFd>,
}

impl Pacer {
    #[expect(unsafe_code, reason = "Tokio has no safe way to watch a descriptor")]
    pub fn new(clock: Clock) -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: an `OwnedFd` keeps one descriptor open for as long as it lives.
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Self { clock, timer })
    }

    /// Never early.
    pub async fn wait_until(&self, due: Instant) -> io::Result<()> {
        while let wait = due - self.clock.now()
            && !wait.is_zero()
        {
            let it_value = wait.max(SHORTEST_WAIT).try_into().map_err(io::Error::other)?;
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            // Setting the timer also clears it, so it need never be read.
            timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
            self.timer.readable().await?.clear_ready();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_pacer_wakes_again_and_again_and_never_early() {
        let clock = Clock::start();
        let pacer = Pacer::new(clock).unwrap();
        for due in (0..20_000).step_by(250).map(Instant) {
            pacer.wait_until(due).await.unwrap();
            assert!(clock.now() >= due);
        }
    }
}
