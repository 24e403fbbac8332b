//! The identity of the caller who sent a request.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use kore_budget::FairPermit;
use kore_control::{NodeKey, ROOT, TokenHash};
use kore_model::{Invalid, Name, NotAttempted};
use serde::Serialize;

use super::quota::{ConnectionPermit, QuotaUsage};
use crate::os::pauses::Waking;

/// An authenticated caller. It holds no rights, because those are looked up for each request.
#[derive(Clone)]
pub struct Principal(pub(super) Option<Arc<Login>>, Option<Waking>);

/// The protocol by which a caller came, for the audit log.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Protocol {
    Framed,
    Grpc,
    Kafka,
    Http,
    Peer,
    /// The handshake failed, so the protocol is not known.
    Tls,
}

/// One successful authentication.
pub(super) struct Login {
    pub identity: CallerIdentity,
    pub from: SocketAddr,
    pub protocol: Protocol,
    /// Set once this login has been counted against its user's quota of connections.
    pub connection: OnceLock<ConnectionPermit>,
    /// Set if this login has a socket of its own, once that has been counted.
    pub socket: OnceLock<FairPermit>,
}

pub(super) enum CallerIdentity {
    Node(NodeKey),
    Root(TokenHash),
    User { name: Name, token: TokenHash, usage: Arc<QuotaUsage> },
}

impl Principal {
    /// The refusal of a call. A framed connection whose token has been revoked is about to be closed.
    /// Its client may have a new token, so it is told to retry, and the next login has the last word.
    pub fn refusal(&self, why: Invalid) -> NotAttempted {
        match (why, self.0.as_deref()) {
            (Invalid::Unauthenticated, Some(Login { protocol: Protocol::Framed, .. })) => {
                NotAttempted::Unavailable { partition: None }
            }
            (why, _) => why.into(),
        }
    }

    /// Passes every check. It stands for any caller of a node without security, and for this node
    /// itself when it runs a request that is its own or that it has already checked.
    pub const UNCHECKED: Self = Self(None, None);

    pub(super) fn new(identity: CallerIdentity, from: SocketAddr, protocol: Protocol) -> Self {
        let (connection, socket) = Default::default();
        Self(Some(Arc::new(Login { identity, from, protocol, connection, socket })), None)
    }

    /// The same caller, on a connection that was accepted then.
    pub fn connected_in(self, waking: Waking) -> Self {
        Self(self.0, Some(waking))
    }

    /// Fails if its requests may have waited through a long pause of this node.
    pub fn check_connection(&self) -> std::io::Result<()> {
        self.1.map_or(Ok(()), Waking::check)
    }

    /// A caller that has shown a node's certificate.
    pub fn node(key: NodeKey, from: SocketAddr, protocol: Protocol) -> Self {
        Self::new(CallerIdentity::Node(key), from, protocol)
    }

    /// The user's name. It is `None` for a node, and for [`Self::UNCHECKED`].
    pub fn user(&self) -> Option<&str> {
        Some(self.0.as_ref()?.identity.user()?.0)
    }

    /// Whose share of a pool its requests count against. All that other nodes forward is one share.
    pub fn share(&self) -> Option<&str> {
        self.0.as_ref().map(|_| self.user().unwrap_or("(node)"))
    }
}

impl CallerIdentity {
    pub fn user(&self) -> Option<(&str, &TokenHash)> {
        match self {
            Self::Node(_) => None,
            Self::Root(token) => Some((ROOT, token)),
            Self::User { name, token, .. } => Some((name, token)),
        }
    }
}
