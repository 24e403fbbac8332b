//! Writes to a Tokio socket without going through Tokio.
//!
//! Tokio keeps a socket's descriptor and its readiness in two shared objects. For a connection that
//! is used a few times a second, each is a cache miss, and a write needs neither.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};

use tokio::net::tcp::OwnedWriteHalf;

use crate::MaybeTlsStream;

/// The writing half of a connection, for writes that never wait.
#[derive(Debug)]
pub struct DirectWriter {
    stream: MaybeTlsStream<OwnedWriteHalf>,
    descriptor: RawFd,
}

impl DirectWriter {
    pub fn new(stream: MaybeTlsStream<OwnedWriteHalf>) -> Self {
        Self { descriptor: stream.tcp().as_ref().as_raw_fd(), stream }
    }

    pub fn into_inner(self) -> MaybeTlsStream<OwnedWriteHalf> {
        self.stream
    }

    pub fn try_write(&self, bytes: &[u8]) -> io::Result<usize> {
        #[cfg(target_os = "linux")]
        if self.stream.session.is_none() {
            return Ok(rustix::net::send(self, bytes, rustix::net::SendFlags::NOSIGNAL)?);
        }
        self.stream.try_write(bytes)
    }
}

impl AsFd for DirectWriter {
    #[expect(unsafe_code, reason = "the safe way reads the descriptor from Tokio's shared object")]
    fn as_fd(&self) -> BorrowedFd<'_> {
        // SAFETY: the stream keeps its descriptor open for as long as `self` is borrowed.
        unsafe { BorrowedFd::borrow_raw(self.descriptor) }
    }
}
