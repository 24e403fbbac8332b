//! Lets a client reach a node through another, which copies the bytes.
//!
//! The client sends a [`Request`] to that other node, after its login. The node connects to the member,
//! and [responds](crate::login::respond) as it does to a login. The client then opens a second
//! connection, sends its [`Nonce::claim`] in the clear, and goes on as if it had reached the member. So
//! TLS runs from end to end, and never inside TLS. See `journal/client-detours.md`.

use std::io::{self, ErrorKind};

use kore_model::NodeId;
use tokio::io::{AsyncRead, AsyncReadExt};

/// Its first byte distinguishes it from every other protocol on the port.
pub const MAGIC: [u8; 8] = *b"\x04detour1";
/// The first byte of a claim. It comes ahead of TLS, whose first byte is another.
pub const CLAIM: u8 = 5;
/// What a node sends to the member ahead of the client's bytes, so that the member does not count
/// the connection among that node's own.
pub const MARK: u8 = 6;

/// Random bits that pair a client's two connections. They serve once.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Nonce(pub u128);

/// Asks a node to connect to a member.
pub struct Request {
    pub to: NodeId,
    pub nonce: Nonce,
}

impl Request {
    pub fn to_bytes(&self) -> Vec<u8> {
        [&MAGIC[..], &self.to.0.to_be_bytes(), &self.nonce.0.to_be_bytes()].concat()
    }

    pub async fn read(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        if socket.read_u64().await?.to_be_bytes() != MAGIC {
            return Err(ErrorKind::InvalidData.into());
        }
        Ok(Self { to: NodeId(socket.read_u32().await?), nonce: Nonce(socket.read_u128().await?) })
    }
}

impl Nonce {
    pub fn claim(self) -> Vec<u8> {
        [&[CLAIM][..], &self.0.to_be_bytes()].concat()
    }

    /// Reads a claim whose first byte has been peeked at, and no bytes beyond it.
    pub async fn read_claim(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        socket.read_u8().await?;
        socket.read_u128().await.map(Self)
    }
}
