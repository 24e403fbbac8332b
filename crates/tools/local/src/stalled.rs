//! Clients that send most of a request, and then nothing more.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

/// For a node that takes no more bytes. The sender has then stalled as far as it can.
const IO_TIMEOUT: Duration = Duration::from_secs(5);
/// HTTP/2's defaults.
const FRAME_BYTES: usize = 16_384;
const WINDOW_BYTES: usize = 65_535;

/// A way in which a request can reach a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transport {
    Framed,
    /// The framed transport's subscriptions.
    Tail,
    Grpc,
    Kafka,
}

impl Transport {
    pub const ALL: [Self; 4] = [Self::Framed, Self::Tail, Self::Grpc, Self::Kafka];
}

/// Announces a request of `bytes`, and sends all but the last. It is no error if the node hangs up.
pub fn half_sent_request(
    transport: Transport,
    address: &str,
    bytes: usize,
) -> io::Result<TcpStream> {
    let mut socket = TcpStream::connect(address)?;
    socket.set_nodelay(true)?;
    socket.set_write_timeout(Some(IO_TIMEOUT))?;
    socket.set_read_timeout(Some(IO_TIMEOUT))?;
    let after =
        |prefix: &[u8]| [prefix, &(bytes as u32).to_be_bytes(), &vec![7; bytes - 1]].concat();
    _ = match transport {
        Transport::Framed => socket.write_all(&after(&kore_wire::framed::MAGIC)),
        Transport::Tail => socket.write_all(&after(&kore_wire::pushes::MAGIC)),
        Transport::Kafka => socket.write_all(&after(&[])),
        // The first byte says that the message is not compressed.
        Transport::Grpc => send_over_http2(&mut socket, &after(&[0])),
    };
    Ok(socket)
}

/// By hand, since a library would not leave a message unfinished and the socket to us.
fn send_over_http2(socket: &mut TcpStream, body: &[u8]) -> io::Result<()> {
    const DATA: u8 = 0;
    const HEADERS: u8 = 1;
    const SETTINGS: u8 = 4;
    const WINDOW_UPDATE: u8 = 8;
    const RESET: u8 = 3;
    const ACK: u8 = 1;
    const END_HEADERS: u8 = 4;
    const INITIAL_WINDOW_SIZE: [u8; 2] = [0, 4];
    let frame = |kind, flags, stream: u32, payload: &[u8]| {
        let length = (payload.len() as u32).to_be_bytes();
        [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
    };
    let number = |bytes: &[u8]| bytes.iter().fold(0, |sum, &byte| sum << 8 | usize::from(byte));
    let literal = |(name, value): (&str, &str)| {
        [&[0, name.len() as u8], name.as_bytes(), &[value.len() as u8], value.as_bytes()].concat()
    };
    let headers = [
        (":method", "POST"),
        (":scheme", "http"),
        (":authority", "kore"),
        (":path", "/kore.v1.Kore/Batch"),
        ("content-type", "application/grpc"),
    ];
    socket.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")?;
    socket.write_all(&frame(SETTINGS, 0, 0, &[]))?;
    socket.write_all(&frame(HEADERS, END_HEADERS, 1, &headers.map(literal).concat()))?;
    // Of the connection, and of stream 1.
    let mut windows = [WINDOW_BYTES; 2];
    for chunk in body.chunks(FRAME_BYTES) {
        while windows.iter().any(|&window| window < chunk.len()) {
            let mut head = [0; 9];
            socket.read_exact(&mut head)?;
            let mut payload = vec![0; number(&head[..3])];
            socket.read_exact(&mut payload)?;
            match head[3] {
                WINDOW_UPDATE => windows[number(&head[5..]).min(1)] += number(&payload),
                SETTINGS if head[4] != ACK => {
                    socket.write_all(&frame(SETTINGS, ACK, 0, &[]))?;
                    let size = payload.chunks(6).find(|it| it.starts_with(&INITIAL_WINDOW_SIZE));
                    windows[1] +=
                        size.map_or(0, |it| number(&it[2..]).saturating_sub(WINDOW_BYTES));
                }
                // The node has refused the request.
                HEADERS | RESET => return Ok(()),
                _ => {}
            }
        }
        socket.write_all(&frame(DATA, 0, 1, chunk))?;
        windows = windows.map(|window| window - chunk.len());
    }
    Ok(())
}
