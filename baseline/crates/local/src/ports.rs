//! Finds ports that stay free while their nodes are down.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

use crate::Error;

/// Below those that the kernel hands to outgoing connections.
const PORTS: Range<u16> = 10_000..32_000;
const TRIES_MAX: usize = 1000;

/// Keeps other local clusters off a TCP port, by holding the UDP port of the same number.
#[derive(Debug)]
pub struct Reservation {
    pub address: String,
    _claim: UdpSocket,
}

pub fn reserve() -> Result<Reservation, Error> {
    let attempt = |_| {
        let port = rand::random_range(PORTS);
        let claim = UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok()?;
        TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()?;
        Some(Reservation { address: format!("127.0.0.1:{port}"), _claim: claim })
    };
    (0..TRIES_MAX).find_map(attempt).ok_or(Error::NoPort)
}
