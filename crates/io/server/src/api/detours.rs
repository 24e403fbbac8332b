//! Copies the bytes between a client and a member that the client cannot reach.
//!
//! The member gets a plain connection, on which the client runs TLS and logs in as usual. So this node
//! lends the client nothing but its route. It connects only for a caller that has logged in, and only to a
//! member's address. It marks each connection, or any user could crowd out this node's own logins there.
//! See [`kore_wire::detour`] and `journal/client-detours.md`.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use kore_budget::{ClientMemory, FairPermit, FairPool};
use kore_client::Resolved;
use kore_model::{Invalid, NodeId, NotAttempted};
use kore_tls::MaybeTlsStream;
use kore_wire::detour::{MARK, Nonce, Request};
use kore_wire::login;
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncWriteExt, copy};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

use crate::os::pauses::Waking;
use crate::os::sockets::DescriptorLimit;
use crate::security::Principal;
use crate::shared::inbox::BUSY;
use crate::shared::node::Node;

/// For each of the request, the connection to the member, and the claim.
const STEP_TIMEOUT: Duration = Duration::from_secs(3);
/// A buffer of 8 KiB for each direction, and the task.
const DETOUR_BYTES: usize = 20 << 10;
const DETOURS_MIN: usize = 64;
const DETOURS_MAX: usize = 4096;
/// How many connections to one member may be opening. Each counts as this node's own until its mark arrives.
const UNMARKED_MAX: usize = 32;
/// The kernel's buffer for each direction of the link to the member. It would otherwise grow to
/// megabytes while either end stalls.
const SOCKET_BYTES: usize = 128 << 10;
const UNREACHABLE: NotAttempted = NotAttempted::Unavailable { partition: None };

/// The detours that go through this node.
pub struct ClientDetours {
    node: Arc<Node>,
    slots: FairPool,
    unmarked: Mutex<HashMap<NodeId, Arc<Semaphore>>>,
    /// Each has a slot.
    unclaimed: Mutex<HashMap<Nonce, oneshot::Sender<std::net::TcpStream>>>,
}

impl ClientDetours {
    pub fn new(node: Arc<Node>, memory: &ClientMemory) -> Arc<Self> {
        let bytes = memory.pool_bytes(DETOURS_MIN * DETOUR_BYTES, DETOURS_MAX * DETOUR_BYTES);
        // Each has two sockets, so half of the clients' stay for other connections.
        let slots = (bytes / DETOUR_BYTES).min(DescriptorLimit::of_process().for_clients() / 4);
        let (unmarked, unclaimed) = Default::default();
        Arc::new(Self { node, slots: FairPool::new(slots), unmarked, unclaimed })
    }

    /// Answers a request, and copies bytes until either end closes or the caller's token is revoked.
    /// The caller's connection stays counted against its user for that long.
    pub async fn serve(
        self: Arc<Self>,
        caller: MaybeTlsStream<mio::net::TcpStream>,
        principal: Principal,
        waking: Waking,
    ) -> io::Result<()> {
        let mut caller = caller.into_tokio()?;
        let Request { to, nonce } = timeout(STEP_TIMEOUT, Request::read(&mut caller)).await??;
        let (mut member, _slot) = match self.connect(to, &principal).await {
            Ok(connected) => connected,
            Err(why) => return login::respond(&mut caller, Some(why)).await,
        };
        let Some(mut client) = self.await_claim(nonce, caller).await? else { return Ok(()) };
        // The member's own audit log has this node's address and this port for the client's.
        let from = member.local_addr()?;
        self.node.auth.audit_allowed(&principal, format_args!("detour to node {to} from {from}"));
        let ((mut calls, mut to_client), (mut responses, mut to_member)) =
            (client.split(), member.split());
        tokio::select! {
            biased;
            () = self.node.auth.revocation(&principal) => Ok(()),
            copied = copy(&mut responses, &mut to_client) => copied.map(drop),
            copied = waking.run(copy(&mut calls, &mut to_member)) => copied?.map(drop),
        }
    }

    /// Hands a connection to the detour that it claims. Without one, it is closed.
    pub fn claim(&self, nonce: Nonce, socket: TcpStream) -> io::Result<()> {
        let detour = self.unclaimed.lock().remove(&nonce);
        if let Some(detour) = detour
            && DescriptorLimit::of_process().admits_client(&socket)?
        {
            _ = detour.send(socket.into_std()?);
        }
        Ok(())
    }

    async fn connect(
        &self,
        to: NodeId,
        principal: &Principal,
    ) -> Result<(TcpStream, FairPermit), NotAttempted> {
        let map = self.node.view.map();
        let is_other_member = to != self.node.id && map.nodes().any(|(id, _)| id == to);
        let address = self.node.view.addresses.of(&map, to).filter(|_| is_other_member);
        let address =
            address.ok_or_else(|| Invalid::Malformed(format!("node {to} is no other member")))?;
        self.node.auth.charge(principal, 0)?;
        let slot = self.slots.take(principal.share(), 1).ok_or(BUSY)?;
        let new_limit = || Semaphore::new(UNMARKED_MAX).into();
        let unmarked = self.unmarked.lock().entry(to).or_insert_with(new_limit).clone();
        let connecting = async {
            let _turn = unmarked.acquire().await;
            let mut socket = Resolved::of(&address).await?.connect(STEP_TIMEOUT).await?;
            socket.write_all(&[MARK]).await?;
            SockRef::from(&socket).set_recv_buffer_size(SOCKET_BYTES)?;
            SockRef::from(&socket).set_send_buffer_size(SOCKET_BYTES)?;
            let is_admitted = DescriptorLimit::of_process().admits_client(&socket)?;
            // The client's own socket ends here, so it cannot tell that this one has died.
            kore_client::fail_when_silent(&socket, false)?;
            io::Result::Ok((is_admitted, socket))
        };
        match timeout(STEP_TIMEOUT, connecting).await {
            Ok(Ok((true, socket))) => Ok((socket, slot)),
            Ok(Ok((false, _))) => Err(BUSY),
            _ => Err(UNREACHABLE),
        }
    }

    /// Tells the caller to claim its detour, and returns the connection that does.
    async fn await_claim(
        &self,
        nonce: Nonce,
        mut caller: MaybeTlsStream,
    ) -> io::Result<Option<TcpStream>> {
        let (sender, claimed) = oneshot::channel();
        match self.unclaimed.lock().entry(nonce) {
            Entry::Occupied(_) => return Ok(None),
            Entry::Vacant(entry) => _ = entry.insert(sender),
        }
        let claimed = async {
            login::respond(&mut caller, None).await.ok()?;
            claimed.await.ok()
        };
        let claimed = timeout(STEP_TIMEOUT, claimed).await.ok().flatten();
        if claimed.is_none() {
            self.unclaimed.lock().remove(&nonce);
        }
        claimed.map(TcpStream::from_std).transpose()
    }
}
