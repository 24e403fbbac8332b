//! Finds ports that stay free while their nodes are down.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;

use socket2::{Domain, Socket, Type};

use crate::Error;

/// Below those that the kernel hands to outgoing connections.
const PORTS: Range<u16> = 10_000..32_000;
const TRIES_MAX: usize = 1000;

/// Keeps other local clusters off an even TCP port and the next, which is for Kafka, by holding the
/// UDP port of the same number.
#[derive(Debug)]
pub struct Reservation {
    pub address: String,
    _claim: UdpSocket,
}

pub fn reserve() -> Result<Reservation, Error> {
    let attempt = |_| reserve_pair(rand::random_range(PORTS) & !1);
    (0..TRIES_MAX).find_map(attempt).ok_or(Error::NoPort)
}

pub fn reserve_pair(port: u16) -> Option<Reservation> {
    reserve_port(port).filter(|_| port.checked_add(1).is_some_and(is_free))
}

pub fn reserve_port(port: u16) -> Option<Reservation> {
    let claim = UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok()?;
    is_free(port).then(|| Reservation { address: format!("127.0.0.1:{port}"), _claim: claim })
}

/// Without listening. A child that another thread forks just then has the socket too, until it
/// starts its program, and a listener would keep the node off its port meanwhile.
fn is_free(port: u16) -> bool {
    let bind = |socket: Socket| {
        socket.set_reuse_address(true)?;
        socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, port)).into())
    };
    Socket::new(Domain::IPV4, Type::STREAM, None).and_then(bind).is_ok()
}
