//! Notices that this process has been paused for long, so that nothing runs that waited through it.
//!
//! A request's timeout counts from when it is read. One that lay in a socket during a pause may have been
//! retried elsewhere, and its undated ID forgotten since. So a client's connection ends at such a pause,
//! unread, and so does one that was waiting to be accepted.

use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::task::Poll;
use std::time::Duration;

use kore_model::{Instant, limits};
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use super::{clock, sockets};

/// A node may hold a request for this long in any case.
const LONG_PAUSE: Duration = limits::TIMEOUT;
/// How often the process notes that it is running.
const NOTE_PERIOD: Duration = Duration::from_secs(1);

static LAST_RUNNING: AtomicU64 = AtomicU64::new(0);
static LAST_WAKING: AtomicU64 = AtomicU64::new(0);

/// Names the time between two long pauses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Waking(u64);

impl Waking {
    /// Whichever thread runs first after a pause notices it here, so no other has to be quicker.
    pub fn latest() -> Self {
        let (last, now) = (Instant(LAST_RUNNING.load(SeqCst)), clock::now().instant);
        if last != Instant(0) && now - last > LONG_PAUSE {
            LAST_WAKING.fetch_max(last.0, SeqCst);
        }
        if last == Instant(0) || now - last >= NOTE_PERIOD {
            LAST_RUNNING.fetch_max(now.0, SeqCst);
        }
        Self(LAST_WAKING.load(SeqCst))
    }

    /// Fails if there has been a long pause since.
    pub fn check(self) -> io::Result<()> {
        match self == Self::latest() {
            true => Ok(()),
            false => Err(io::Error::other("the connection is from before a long pause")),
        }
    }

    /// Serves a connection until the next long pause.
    pub async fn run<T>(self, serving: impl Future<Output = T>) -> io::Result<T> {
        let mut serving = pin!(serving);
        poll_fn(|cx| match self.check() {
            Ok(()) => serving.as_mut().poll(cx).map(Ok),
            Err(error) => Poll::Ready(Err(error)),
        })
        .await
    }
}

/// A port that accepts no connection from before a long pause.
pub struct WakefulListener {
    listener: TcpListener,
    /// No waiting connection is from before this.
    waking: Waking,
}

impl WakefulListener {
    pub fn new(listener: TcpListener) -> Self {
        Self { listener, waking: Waking::latest() }
    }

    /// Waiting here is also what shows that an idle process is running.
    pub async fn accept(&mut self) -> (TcpStream, SocketAddr, Waking) {
        loop {
            let accepted = timeout(NOTE_PERIOD, sockets::accept_next(&self.listener)).await;
            let waking = Waking::latest();
            if waking != self.waking {
                // Tokio may not know yet that any is waiting.
                let drained = std::iter::repeat_with(|| SockRef::from(&self.listener).accept())
                    .filter_map(Result::err)
                    .find(|error| error.kind() != io::ErrorKind::ConnectionAborted);
                if drained.is_some_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
                    self.waking = waking;
                }
            } else if let Ok((socket, from)) = accepted {
                return (socket, from, waking);
            }
        }
    }
}
