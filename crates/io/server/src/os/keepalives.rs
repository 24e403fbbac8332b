//! Counts the seconds for which the kernel has run, whether or not this process has.
//!
//! The kernel sends a keepalive a second on an idle loopback connection, and does not make up for those
//! that it missed while its machine stood still.

use std::io;
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};

const PERIOD: Duration = Duration::from_secs(1);
/// The most that Linux allows.
const RETRIES: u32 = 127;
const ESTABLISHED: u8 = 1;
/// The place of `tcpi_segs_out` in `struct tcp_info`. It counts what a packet filter drops too.
const SENT_AT: usize = 136;

pub struct Keepalives {
    sender: TcpStream,
    _receiver: TcpStream,
    /// The count before the first keepalive.
    handshake_segments: u32,
}

impl Keepalives {
    pub fn start() -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let sender = TcpStream::connect_timeout(&listener.local_addr()?, PERIOD)?;
        // A packet filter may have sent the connection elsewhere, and then it never arrives.
        SockRef::from(&listener).set_read_timeout(Some(PERIOD))?;
        let (_receiver, _) = listener.accept()?;
        let handshake_segments = segments_sent(&sender).ok_or(io::ErrorKind::Unsupported)?;
        let keepalive = TcpKeepalive::new().with_time(PERIOD).with_interval(PERIOD);
        SockRef::from(&sender).set_tcp_keepalive(&keepalive.with_retries(RETRIES))?;
        Ok(Self { sender, _receiver, handshake_segments })
    }

    /// `None` once the connection has ended, and until the kernel has shown that it counts them.
    pub fn count(&self) -> Option<u32> {
        segments_sent(&self.sender).filter(|&it| it > self.handshake_segments)
    }
}

#[expect(unsafe_code, reason = "no library that we use wraps this call")]
fn segments_sent(socket: &TcpStream) -> Option<u32> {
    let mut info = [0_u8; SENT_AT + 4];
    let (descriptor, mut len) = (socket.as_raw_fd(), info.len() as libc::socklen_t);
    let to = info.as_mut_ptr().cast();
    // SAFETY: the kernel writes at most `len` bytes, and the descriptor is open while borrowed.
    let result =
        unsafe { libc::getsockopt(descriptor, libc::SOL_TCP, libc::TCP_INFO, to, &mut len) };
    let is_valid = result == 0 && len as usize == info.len() && info[0] == ESTABLISHED;
    info.last_chunk().copied().map(u32::from_ne_bytes).filter(|_| is_valid)
}
