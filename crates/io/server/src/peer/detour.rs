//! Takes this node's forwarded requests round a broken link, through a third node.
//!
//! The third node only copies bytes, so every kind of request gets through, and nothing is forwarded
//! twice. It connects directly, so a detour has one hop.
//!
//! A connection never waits for a detour to be found. When one fails, a search begins in the
//! background, and a later connection uses what it finds. So a node that has died is reported as
//! quickly as ever. See `journal/broken-links.md`.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, select_ok};
use kore_client::{Connecting, Detour};
use kore_control::{ClusterId, NodeKey};
use kore_model::NodeId;
use kore_tls::MaybeTlsStream;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::io::copy_bidirectional;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, timeout};
use tracing::info;

use super::handshake::{self, HANDSHAKE_TIMEOUT, Hello, HelloResponse};
use crate::os::sockets::DescriptorLimit;
use crate::shared::node::Node;

/// A direct connection gets this long before a known detour is tried as well. It is well within the
/// time after which a client gives a silent node up.
const HEAD_START: Duration = Duration::from_millis(50);
/// The shortest time between two searches for one node, which may simply be down.
const SEARCH_PERIOD: Duration = Duration::from_millis(500);
const RELAYS_PER_SEARCH: usize = 3;

/// The detours that this node knows.
#[derive(Clone)]
pub struct Detours {
    node: Arc<Node>,
    routes: Arc<Mutex<BTreeMap<NodeId, Route>>>,
}

#[derive(Default)]
struct Route {
    relay: Option<NodeId>,
    searched: Option<Instant>,
}

/// Begins a search when it is dropped, because a caller that gives a connection up just drops it.
struct SearchUnlessConnected(Option<(Detours, NodeId)>);

impl Detours {
    pub fn new(node: Arc<Node>) -> Self {
        Self { node, routes: Arc::default() }
    }

    async fn direct_or_relayed(
        &self,
        to: NodeId,
        direct: Connecting,
    ) -> io::Result<MaybeTlsStream> {
        let Some(relay) = self.routes.lock().get(&to).and_then(|it| it.relay) else {
            return direct.await;
        };
        let direct = direct.map(|socket| socket.inspect(|_| _ = self.routes.lock().remove(&to)));
        let relayed = sleep(HEAD_START).then(|()| self.through(relay, to));
        let ways: [BoxFuture<_>; 2] = [direct.boxed(), relayed.boxed()];
        Ok(select_ok(ways).await?.0)
    }

    async fn through(&self, relay: NodeId, to: NodeId) -> io::Result<MaybeTlsStream> {
        let hello = Hello::Relay(self.node.view.map().cluster, to);
        let address = address_of(relay, &self.node)?;
        match handshake::dial(&self.node.security, &address, &hello).await? {
            (socket, HelloResponse::Relaying) => Ok(socket),
            _ => Err(io::ErrorKind::HostUnreachable.into()),
        }
    }

    fn begin_search(self, to: NodeId) {
        let mut routes = self.routes.lock();
        let route = routes.entry(to).or_default();
        route.relay = None;
        if route.searched.is_none_or(|at| at.elapsed() >= SEARCH_PERIOD)
            && let Ok(runtime) = Handle::try_current()
        {
            route.searched = Some(Instant::now());
            runtime.spawn(self.clone().search(to));
        }
    }

    async fn search(self, to: NodeId) {
        let map = self.node.view.map();
        let others = map.nodes().map(|(id, _)| id).filter(|&id| id != to && id != self.node.id);
        let heard = others.filter(|&id| !map.is_large() || !map.is_silent(id));
        let relays = heard.choose_multiple(&mut rand::rng(), RELAYS_PER_SEARCH);
        let attempt = |relay| self.through(relay, to).map(move |it| it.map(|_| relay)).boxed();
        if !relays.is_empty()
            && let Ok((relay, _)) = select_ok(relays.into_iter().map(attempt)).await
        {
            info!(peer = %to, %relay, "could not connect to a peer, and found a way through another");
            self.routes.lock().entry(to).or_default().relay = Some(relay);
        }
    }
}

impl Detour for Detours {
    fn connect(&self, to: NodeId, direct: Connecting) -> Connecting {
        let detours = self.clone();
        Box::pin(async move {
            let mut search = SearchUnlessConnected(Some((detours.clone(), to)));
            detours.direct_or_relayed(to, direct).await.inspect(|_| search.0 = None)
        })
    }
}

impl Drop for SearchUnlessConnected {
    fn drop(&mut self) {
        if let Some((detours, to)) = self.0.take() {
            detours.begin_search(to);
        }
    }
}

/// Answers [`Hello::Relay`], and copies bytes until either end closes. The caller has shown a node's
/// certificate, so it gains no right by this node's. But each end sees only this node's key, so the
/// copying also ends when the key of either is revoked.
pub async fn relay(
    mut caller: MaybeTlsStream,
    cluster: ClusterId,
    to: NodeId,
    node: &Node,
) -> io::Result<()> {
    if cluster != node.view.map().cluster {
        return handshake::respond(&mut caller, &HelloResponse::OtherNode).await;
    }
    let (connector, address) = (node.security.connector(), address_of(to, node)?);
    let mut onward = timeout(HANDSHAKE_TIMEOUT, handshake::open(&connector, &address)).await??;
    let descriptors = DescriptorLimit::of_process();
    if descriptors.admits_client(caller.tcp())? && descriptors.admits_client(onward.tcp())? {
        handshake::respond(&mut caller, &HelloResponse::Relaying).await?;
        let keys = [caller.node_key(), onward.node_key()];
        tokio::select! {
            biased;
            () = until_any_is_revoked(keys, node) => {}
            copied = copy_bidirectional(&mut caller, &mut onward) => copied.map(drop)?,
        }
    }
    Ok(())
}

async fn until_any_is_revoked(keys: [Option<NodeKey>; 2], node: &Node) {
    let mut map = node.view.map();
    while !keys.iter().flatten().any(|&key| map.node_keys.is_revoked(key)) {
        map = node.view.map_after(map.version).await;
    }
}

fn address_of(peer: NodeId, node: &Node) -> io::Result<String> {
    let address = node.view.addresses.of(&node.view.map(), peer);
    address.ok_or_else(|| io::ErrorKind::NotFound.into())
}
