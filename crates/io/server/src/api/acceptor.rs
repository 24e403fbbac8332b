//! Logs a client's connection in, and hands it to whatever serves its protocol.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;

use kore_tls::MaybeTlsStream;
use kore_wire::{detour, framed, login, pushes};

use super::ClientAcceptor;
use crate::os::pauses::Waking;
use crate::security::{PendingLogin, Principal, Protocol};
use crate::shared::client_connection::ClientConnection;
use crate::shared::inbox::InboxMessage;

/// A connection that is on its way to the gRPC server's runtime, with whether its descriptor is one of
/// those that clients may have.
pub(super) type AcceptedSocket =
    (MaybeTlsStream<mio::net::TcpStream>, (SocketAddr, Waking), PendingLogin, bool);

/// The first bytes of the protocols that log in once for a whole connection.
const FRAMED: [u8; 3] = [framed::MAGIC[0], pushes::MAGIC[0], detour::MAGIC[0]];

impl ClientAcceptor {
    /// Logs the connection in, and picks its protocol by `first_byte`, which the listener has
    /// peeked at but not consumed. A gRPC connection logs in later, with each request. Unless the
    /// node `has_room` for a client, only a gRPC connection stays, because it may be an operator's.
    pub async fn admit(
        &self,
        mut socket: MaybeTlsStream,
        mut first_byte: u8,
        from: SocketAddr,
        mut pending: PendingLogin,
        has_room: bool,
        waking: Waking,
    ) -> io::Result<()> {
        if !has_room && (first_byte == login::MAGIC[0] || FRAMED.contains(&first_byte)) {
            return Ok(());
        }
        let node = &self.api.node;
        let mut principal = (!node.security.is_on()).then_some(Principal::UNCHECKED);
        if principal.is_none() && first_byte == login::MAGIC[0] {
            let logged_in = pending.run(self.log_in(&mut socket, from)).await;
            let (user, next) = logged_in.ok_or(ErrorKind::TimedOut)??;
            (principal, first_byte) = (Some(user), next);
        }
        if !FRAMED.contains(&first_byte) {
            _ = self.grpc.send((socket.into_mio()?, (from, waking), pending, has_room)).await;
            return Ok(());
        }
        let Some(principal) = principal.map(|it| it.connected_in(waking)) else {
            node.security.audit_refusal(from, Protocol::Framed, "the caller did not log in");
            return Err(ErrorKind::PermissionDenied.into());
        };
        if first_byte == framed::MAGIC[0] {
            let (shards, elections_sent) = (node.shards(), node.view.elections());
            let shard = &shards[self.admitted.fetch_add(1, Relaxed) % shards.len()];
            shard.post_message(InboxMessage::Client(ClientConnection::new(
                socket.into_mio()?,
                principal,
                elections_sent,
                &self.api.memory,
            )));
        } else if first_byte == detour::MAGIC[0] {
            self.api.runtime.spawn(self.detours.clone().serve(
                socket.into_mio()?,
                principal,
                waking,
            ));
        } else {
            self.api
                .runtime
                .spawn(self.api.fanout.clone().serve_framed_tail(socket.into_mio()?, principal));
        }
        Ok(())
    }

    /// Runs the framed protocols' login. Also returns the first byte that follows it.
    async fn log_in(
        &self,
        socket: &mut MaybeTlsStream,
        from: SocketAddr,
    ) -> io::Result<(Principal, u8)> {
        let (node, token) = (&self.api.node, login::read_token(socket).await?);
        let principal = match (token, socket.node_key()) {
            (None, Some(key)) => Ok(Principal::node(key, from, Protocol::Framed)),
            (token, _) => node.auth.authenticate(token.as_deref(), from, Protocol::Framed).await,
        };
        let principal = principal.and_then(|it| node.auth.count_connection(&it).and(Ok(it)));
        login::respond(socket, principal.as_ref().err().cloned()).await?;
        let principal = principal.map_err(io::Error::other)?;
        Ok((principal, socket.peek_byte().await?.ok_or(ErrorKind::UnexpectedEof)?))
    }
}
