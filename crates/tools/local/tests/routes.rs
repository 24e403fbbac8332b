//! Once routes are corrected, no new connection goes astray.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::Command;
use std::time::Duration;

use kore_local::network;
use socket2::{Domain, Socket, Type};

/// Dials the first node, always from the same port.
fn dial(timeout: Duration) -> io::Result<TcpStream> {
    let address = |text: &str| text.parse::<SocketAddr>().unwrap().into();
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address("10.74.20.254:20000"))?;
    socket.connect_timeout(&address("10.74.20.1:7420"), timeout)?;
    Ok(socket.into())
}

#[test]
fn a_port_whose_connection_went_astray_and_was_reset_does_not_go_astray_again() {
    if !network::is_enclosed() {
        match network::enclosure() {
            Some(mut this_test) => assert!(this_test.status().unwrap().success()),
            None => kore_local::skip_test_without("namespaces or tools"),
        }
        return;
    }
    if !network::can_misdirect() {
        return kore_local::skip_test_without("a kernel that translates addresses");
    }
    let script = "ip link set lo up; ip address add 10.74.20.254/24 dev lo";
    assert!(Command::new("sh").args(["-ec", script]).status().unwrap().success());
    let second_node = TcpListener::bind("10.74.20.2:7420").unwrap();

    network::misdirect(None, 0, 1).unwrap();
    let mut astray = dial(Duration::from_secs(60)).unwrap();
    astray.write_all(b"meant for the first node").unwrap();
    // A close with bytes unread is a reset. That is how a node turns away another's client.
    second_node.accept().unwrap().0.read_exact(&mut [0]).unwrap();
    assert_eq!(astray.read(&mut [0]).unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    drop(astray);

    network::correct_routes(None).unwrap();
    assert!(dial(Duration::from_millis(300)).is_err(), "it reached the second node");
}
