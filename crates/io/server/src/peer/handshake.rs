//! The handshake of a connection between nodes: one [`Hello`] and one [`HelloResponse`], each after
//! [`magic`].
//!
//! On a system worker's connection the accepting side sends nothing after its response, so the
//! dialer never has unread bytes. A process that died with some would reset the connection, and its
//! peer would be slower to elect other leaders.

use std::io;
use std::time::Duration;

use kore_client::Resolved;
use kore_control::{ClusterId, ClusterVersion, DiskId, GroupId, MetadataProposal};
use kore_model::{LogIndex, NodeId, Term};
use kore_node::{Epoch, StampEcho};
use kore_tls::{Connector, MaybeTlsStream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::cluster::node_info::{Awaited, NodeInfo, Waiting};
use crate::security::Security;
use crate::shared::peer_connection::PeerLane;
use crate::shared::peer_frames::{self, FrameReader, malformed};
use crate::shared::upgrade::Release;

/// The version of the peer protocol is this much above the cluster version. It rises with that, so no
/// node is ever sent a record that it cannot read.
const VERSION_OFFSET: u8 = 2;
/// Opens a connection on which anybody may ask what an empty node waits for. It needs no node's
/// certificate and no login, since such a node has no users.
pub const AWAITED_QUESTION: u8 = b'?';
/// The time allowed for a whole handshake, connecting included.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// The largest hello is a proposal to replace a node, which lists the cluster's members.
const HELLO_BYTES_MAX: usize = 16 << 10;
/// A response may hold the cluster's map.
const RESPONSE_BYTES_MAX: usize = 32 << 20;

/// The dialer's first message, which says what the connection is for.
#[derive(Debug, Serialize, Deserialize)]
pub enum Hello {
    GetNodeInfo,
    /// Asks the node to admit the caller to the cluster. Once it has tried, it answers as to
    /// `GetNodeInfo`, but with a map only if it has admitted a node.
    Admit(ClusterId, MetadataProposal),
    /// Opens a connection on which envelopes will follow.
    Envelopes(DialerInfo),
    /// Asks which process of the node with this disk is at the address.
    GetEpoch(DiskId),
    /// A node that has a cluster answers as to `GetNodeInfo`.
    Order(Order),
    /// Asks the node to connect to this member, and to copy all that follows in both directions.
    Relay(ClusterId, NodeId),
    /// Asks what the running node with this disk could restore a peer from.
    GetCopies(DiskId),
    /// Passes on an operator's order that all nodes switch to this release. It gets no response.
    Switch(ClusterId, Release),
}

/// An operator's order to an empty node. It lapses unless it is repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Found a cluster.
    Init,
    /// Take the place of the member at this address. Stale DNS may lead it to another node, which
    /// does not obey.
    Replace { address: String },
}

/// Which process is dialling, and what it knows of the node that it means to reach.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DialerInfo {
    pub cluster: ClusterId,
    pub node: NodeId,
    pub epoch: Epoch,
    pub purpose: ConnectionPurpose,
    /// The disk of the node that the envelopes are for.
    pub expected_disk: DiskId,
    /// The latest epoch of that node that the dialer has accepted.
    pub accepted: Option<Epoch>,
    /// The epoch that it accepted before that one.
    pub accepted_before: Option<Epoch>,
    /// The last stamp that it heard from that node.
    pub echo: Option<StampEcho>,
    /// Where the dialer listens, which the map may not have yet.
    pub address: String,
}

/// Whose envelopes a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ConnectionPurpose {
    /// The dialler's system worker.
    System,
    /// The shards of both nodes.
    Shards(PeerLane),
}

/// The accepting node's response to a [`Hello`]. Envelopes follow only after `Accepted`.
#[derive(Debug, Serialize, Deserialize)]
pub enum HelloResponse {
    NodeInfo(Box<NodeInfo>),
    Accepted {
        epoch: Epoch,
        /// The last process of the dialer's node that was accepted before this one.
        accepted_before: Option<Epoch>,
        /// The last stamp that was heard from the dialer's node.
        echo: Option<StampEcho>,
    },
    /// This is the expected node, but its workers do not run yet.
    Starting,
    /// This node has another disk than expected, and is no member of any cluster.
    Empty,
    /// This node has another disk than expected, and is a member of some cluster.
    OtherNode,
    /// The dialer is no longer a member.
    Retired,
    /// The response to `GetEpoch`.
    Epoch(Epoch),
    /// A later process of the dialer's node has been accepted.
    Fenced(Epoch),
    /// Another process of the dialer's node answers at its address.
    Duplicate,
    /// The response to `Relay`, once the connection leads to the member.
    Relaying,
    /// The response to any hello, if the dialer's certificate is of a node that was removed.
    Revoked,
    /// An empty node's response to `Order`.
    Waiting(Option<Waiting>),
    /// The response to `GetCopies`.
    Copies(Vec<GroupCopy>),
}

/// A replica whose state and log together have every entry up to its last.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GroupCopy {
    pub group: GroupId,
    pub last_entry: (Term, LogIndex),
    pub is_leader: bool,
    /// Whether it has yet to backfill some events.
    pub lacks_events: bool,
}

/// The error for a peer that speaks this version of the protocol.
#[derive(Debug, thiserror::Error)]
#[error(
    "the other node speaks version {0} of the peer protocol, and this one only version {ours}; \
     run the same release of Kore on both",
    ours = version()
)]
struct OtherVersion(u8);

fn version() -> u8 {
    ClusterVersion::latest().0 as u8 + VERSION_OFFSET
}

/// Every version opens with these five bytes and a frame. No HTTP request starts with a `K`.
pub fn magic() -> [u8; 5] {
    [b'K', b'O', b'R', b'E', version()]
}

/// The cluster version of the member's process at the address, even if that has yet to serve. It is
/// `None` for an empty node of this release.
pub async fn ask_version(
    connector: &Connector,
    address: &str,
) -> io::Result<Option<ClusterVersion>> {
    match ask_awaited(connector, address).await {
        Ok(awaited) => Ok(awaited.is_none().then(ClusterVersion::latest)),
        Err(error) => {
            let OtherVersion(theirs) = error.downcast()?;
            Ok(Some(ClusterVersion(theirs.saturating_sub(VERSION_OFFSET).into())))
        }
    }
}

/// What a node that waits for an upgrade finds at an address.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Occupant {
    Itself,
    EarlierRelease,
    /// A node of this release or a later one has answered, or the connection was refused.
    NoEarlierRelease,
    Unknown,
}

pub async fn find_occupant(security: &Security, address: &str, own: DiskId) -> Occupant {
    match dial(security, address, &Hello::GetNodeInfo).await {
        Ok((_, HelloResponse::NodeInfo(info))) if info.disk == own => Occupant::Itself,
        Ok(_) => Occupant::NoEarlierRelease,
        Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {
            Occupant::NoEarlierRelease
        }
        Err(error) => match error.downcast() {
            Ok(OtherVersion(theirs)) if theirs < version() => Occupant::EarlierRelease,
            Ok(_) => Occupant::NoEarlierRelease,
            Err(_) => Occupant::Unknown,
        },
    }
}

/// Connects, sends `hello` and reads the response. It fails with `ConnectionRefused` only if
/// nothing listens at any address that the name resolves to.
pub async fn dial(
    security: &Security,
    address: &str,
    hello: &Hello,
) -> io::Result<(MaybeTlsStream, HelloResponse)> {
    dial_with(&security.connector(), address, hello).await
}

/// Like [`dial`], for a process that is no node.
pub async fn dial_with(
    connector: &Connector,
    address: &str,
    hello: &Hello,
) -> io::Result<(MaybeTlsStream, HelloResponse)> {
    // A silent name server makes a first look-up take longer than the handshake may.
    let resolved = Resolved::of(address).await?;
    let handshake = async {
        let socket = resolved.connect(HANDSHAKE_TIMEOUT).await?;
        let mut socket = connector.handshake(socket, address).await?;
        // Closing the socket resets it, until the caller decides otherwise.
        super::reset_on_close(&socket, true)?;
        send(&mut socket, hello).await?;
        let response = receive(&mut socket, RESPONSE_BYTES_MAX).await?;
        Ok((socket, response))
    };
    timeout(HANDSHAKE_TIMEOUT, handshake).await?
}

/// Connects, and completes TLS.
pub async fn open(connector: &Connector, address: &str) -> io::Result<MaybeTlsStream> {
    let socket = Resolved::of(address).await?.connect(HANDSHAKE_TIMEOUT).await?;
    connector.handshake(socket, address).await
}

/// Returns `None` if the node is a member, or has only just started.
pub async fn ask_awaited(connector: &Connector, address: &str) -> io::Result<Option<Awaited>> {
    let mut socket = open(connector, address).await?;
    socket.write_all(&[AWAITED_QUESTION]).await?;
    receive(&mut socket, HELLO_BYTES_MAX).await
}

pub async fn answer_awaited(socket: &mut MaybeTlsStream, it: Option<Awaited>) -> io::Result<()> {
    // Closing with the question unread would reset the connection.
    socket.read_u8().await?;
    timeout(HANDSHAKE_TIMEOUT, send(socket, &it)).await?
}

pub async fn read_hello(socket: &mut MaybeTlsStream) -> io::Result<Hello> {
    let handshake = async {
        let hello = receive(socket, HELLO_BYTES_MAX).await;
        if hello.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::InvalidData) {
            // Send our magic anyway, so that a caller of another version can report ours.
            _ = send(socket, &()).await;
        }
        hello
    };
    timeout(HANDSHAKE_TIMEOUT, handshake).await?
}

pub async fn respond(socket: &mut MaybeTlsStream, response: &HelloResponse) -> io::Result<()> {
    timeout(HANDSHAKE_TIMEOUT, send(socket, response)).await?
}

async fn send(socket: &mut MaybeTlsStream, message: &impl Serialize) -> io::Result<()> {
    let body = postcard::to_stdvec(message).expect("a handshake can be encoded");
    let mut bytes = magic().to_vec();
    peer_frames::put(&mut bytes, |out| out.extend(body));
    socket.write_all(&bytes).await
}

/// Reads no further than the message, because envelopes may follow it.
async fn receive<T: DeserializeOwned>(socket: &mut MaybeTlsStream, limit: usize) -> io::Result<T> {
    let mut magic = [0; 5];
    socket.read_exact(&mut magic).await?;
    let [b'K', b'O', b'R', b'E', theirs] = magic else {
        return Err(malformed("the other side is not a Kore node"));
    };
    let mut frames = FrameReader::new(limit);
    while frames.fill(&mut socket.take(frames.missing() as u64)).await? {
        if let Some(body) = frames.take()? {
            if theirs != version() {
                return Err(io::Error::new(io::ErrorKind::InvalidData, OtherVersion(theirs)));
            }
            return postcard::from_bytes(body).map_err(malformed);
        }
    }
    Err(io::ErrorKind::UnexpectedEof.into())
}
