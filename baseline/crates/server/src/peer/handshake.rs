//! How a connection between nodes opens: [`MAGIC`], one [`Hello`], and one [`Answer`].
//!
//! Nothing follows the answer in that direction, so the dialler never has unread bytes. A process
//! that died with some would reset the connection, and its peer could be no witness.

use std::io;
use std::time::Duration;

use kore_control::{ClusterId, DiskId, Proposal};
use kore_model::NodeId;
use kore_node::Incarnation;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, lookup_host};
use tokio::time::timeout;

use super::frame::{self, Frames, malformed};
use crate::founding::Presence;

/// No HTTP request starts with this letter. The last byte is the protocol's version.
pub const MAGIC: [u8; 5] = *b"KORE\x01";
/// For a whole handshake, connecting included.
pub const PATIENCE: Duration = Duration::from_secs(3);
const HELLO_BYTES_MAX: usize = 4 << 10;
/// An answer may hold the cluster's map.
const ANSWER_BYTES_MAX: usize = 32 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub enum Hello {
    WhoAreYou,
    /// Answered like `WhoAreYou`, once the node has tried to admit the caller.
    Admit(ClusterId, Proposal),
    /// Envelopes will follow.
    Envelopes(Sender),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sender {
    pub cluster: ClusterId,
    pub node: NodeId,
    pub incarnation: Incarnation,
    pub is_steward: bool,
    /// The disk of the node that the envelopes are for.
    pub expects: DiskId,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    Presence(Box<Presence>),
    Welcome(Incarnation),
    /// The right node, but its workers do not run yet.
    Starting(Incarnation),
    /// Another disk, which has joined no cluster.
    Blank,
    /// Another disk, which has.
    Stranger,
    /// The sender is no member any more.
    Retired,
}

/// Fails with `ConnectionRefused` only if nothing listens at any address that the name has.
pub async fn dial(address: &str, hello: &Hello) -> io::Result<(TcpStream, Answer)> {
    let handshake = async {
        let mut socket = connect(address).await?;
        socket.set_nodelay(true)?;
        // Until its owner says otherwise, closing it resets it.
        super::reset_on_close(&socket, true)?;
        send(&mut socket, &MAGIC, hello).await?;
        let answer = receive(&mut socket, ANSWER_BYTES_MAX).await?;
        Ok((socket, answer))
    };
    timeout(PATIENCE, handshake).await?
}

pub async fn hear(socket: &mut TcpStream) -> io::Result<Hello> {
    let handshake = async {
        let mut magic = [0; MAGIC.len()];
        socket.read_exact(&mut magic).await?;
        if magic != MAGIC {
            return Err(malformed("the caller speaks another protocol, or another version of it"));
        }
        receive(socket, HELLO_BYTES_MAX).await
    };
    timeout(PATIENCE, handshake).await?
}

pub async fn answer(socket: &mut TcpStream, answer: &Answer) -> io::Result<()> {
    timeout(PATIENCE, send(socket, &[], answer)).await?
}

async fn connect(address: &str) -> io::Result<TcpStream> {
    let mut failure: Option<io::Error> = None;
    for candidate in lookup_host(address).await? {
        match TcpStream::connect(candidate).await {
            Ok(socket) => return Ok(socket),
            Err(error) => {
                let telling = failure.filter(|e| e.kind() != io::ErrorKind::ConnectionRefused);
                failure = telling.or(Some(error));
            }
        }
    }
    Err(failure.unwrap_or_else(|| io::ErrorKind::NotFound.into()))
}

async fn send(socket: &mut TcpStream, prefix: &[u8], message: &impl Serialize) -> io::Result<()> {
    let body = postcard::to_stdvec(message).expect("a handshake can be encoded");
    let mut bytes = prefix.to_vec();
    frame::put(&mut bytes, |out| out.extend(body));
    socket.write_all(&bytes).await
}

/// Reads no further than the message, because the other side is waiting for us.
async fn receive<T: DeserializeOwned>(socket: &mut TcpStream, limit: usize) -> io::Result<T> {
    let mut frames = Frames::new(limit);
    while frames.fill(socket).await? {
        if let Some(body) = frames.take()? {
            return postcard::from_bytes(&body).map_err(malformed);
        }
    }
    Err(io::ErrorKind::UnexpectedEof.into())
}
