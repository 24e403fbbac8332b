//! The calling side of `kore cluster init` and `kore cluster replace`, and of the questions that a
//! node answers before it serves.
//!
//! An order is kept nowhere, and lapses when the command ends. So nothing is left that could found a
//! second cluster, or replace a member, after a later accident. A secured node takes an order only
//! from the holder of a node's certificate, because it has no users yet.

use std::path::Path;
use std::time::{Duration, Instant};

use kore_control::{ClusterId, ClusterVersion};
use kore_model::NodeId;
use kore_tls::{Connector, NodeCertificates};
use tokio::time::{sleep, timeout};

use crate::cluster::node_info::{Awaited, NodeInfo, Waiting};
use crate::peer::handshake::{Hello, HelloResponse, Order, ask_awaited, ask_version, dial_with};

const PERIOD: Duration = Duration::from_millis(50);
/// The answer only improves a message, so a frozen node must not hold that up for long.
const QUESTION_TIMEOUT: Duration = Duration::from_secs(1);

/// What a node belongs to after an order.
#[derive(Debug)]
pub struct Membership {
    pub cluster: ClusterId,
    /// `None` if the node has found the cluster, and is still empty.
    pub node: Option<NodeId>,
    /// Whether that was so without the order.
    pub existed: bool,
}

/// Why an order is not known to have been carried out.
#[derive(Debug, thiserror::Error)]
pub enum OrderError {
    #[error(transparent)]
    Certificates(#[from] kore_tls::Error),
    #[error("cannot reach a node: {0}")]
    NotSent(String),
    /// The order was sent, and may yet take effect.
    #[error("the node still waits: {0}")]
    NotDone(String),
}

/// Orders the first seed of these nodes to found a cluster, unless they have one.
pub async fn init_cluster(
    servers: &[String],
    certs: Option<&Path>,
    timeout: Duration,
) -> Result<Membership, OrderError> {
    let mut orders = Orders::new(certs, timeout)?;
    let mut first_seed = None;
    for server in servers.iter().cycle() {
        let response = match &first_seed {
            None => orders.send(server, Hello::GetNodeInfo).await,
            Some(seed) => orders.send(String::as_str(seed), Hello::Order(Order::Init)).await,
        };
        match response {
            Some(HelloResponse::NodeInfo(info)) => match orders.membership(&info) {
                Some(membership) => {
                    orders.await_start(servers).await;
                    return Ok(membership);
                }
                None => first_seed = Some(info.seeds.first().unwrap_or(server).clone()),
            },
            Some(HelloResponse::Waiting(Some(Waiting { cluster: Some(cluster), .. }))) => {
                return Ok(Membership { cluster, node: None, existed: true });
            }
            _ => {}
        }
        orders.pause().await?;
    }
    Err(OrderError::NotSent("none was named".into()))
}

/// Orders the empty node at this address to take the place of the member that has the address.
pub async fn replace_member(
    address: &str,
    certs: Option<&Path>,
    timeout: Duration,
) -> Result<Membership, OrderError> {
    let mut orders = Orders::new(certs, timeout)?;
    loop {
        let order = Hello::Order(Order::Replace { address: address.into() });
        if let Some(HelloResponse::NodeInfo(info)) = orders.send(address, order).await
            && let Some(membership) = orders.membership(&info)
        {
            orders.await_start(&[address.into()]).await;
            return Ok(membership);
        }
        orders.pause().await?;
    }
}

/// What the node at this address waits for, if it answers and is empty.
pub async fn awaited_at(connector: &Connector, address: &str) -> Option<Awaited> {
    timeout(QUESTION_TIMEOUT, ask_awaited(connector, address)).await.ok()?.ok()?
}

/// The cluster version of the member's process at this address, if it answers. It need not serve.
pub async fn version_at(connector: &Connector, address: &str) -> Option<ClusterVersion> {
    timeout(QUESTION_TIMEOUT, ask_version(connector, address)).await.ok()?.ok()?
}

/// The attempts of one command.
struct Orders {
    connector: Connector,
    deadline: Instant,
    /// Whether an empty node has taken the order.
    was_taken: bool,
    /// Why the last attempt came to nothing.
    why: String,
}

impl Orders {
    fn new(certs: Option<&Path>, timeout: Duration) -> Result<Self, OrderError> {
        let certificates = certs.map(NodeCertificates::load).transpose()?;
        let connector = certificates.map(|it| it.connector()).unwrap_or_default();
        let why = "the order has yet to reach the first seed".into();
        Ok(Self { connector, deadline: Instant::now() + timeout, was_taken: false, why })
    }

    async fn send(&mut self, address: &str, hello: Hello) -> Option<HelloResponse> {
        let answer = dial_with(&self.connector, address, &hello).await;
        let (_, response) =
            answer.map_err(|error| self.why = format!("{address}: {error}")).ok()?;
        if let HelloResponse::Waiting(waiting) = &response {
            let is_starting = || format!("{address} has yet to hear from its seeds");
            self.why = waiting.as_ref().map_or_else(is_starting, |it| it.why.clone());
            self.was_taken = true;
        }
        Some(response)
    }

    fn membership(&self, info: &NodeInfo) -> Option<Membership> {
        let map = info.map.as_ref()?;
        let node = map.node_with_disk(info.disk);
        Some(Membership { cluster: map.cluster, node, existed: !self.was_taken })
    }

    /// Waits until one of these nodes takes clients, or the time is up, so that a script's next
    /// command finds the cluster.
    async fn await_start(&mut self, addresses: &[String]) {
        for address in addresses.iter().cycle() {
            if let Some(HelloResponse::NodeInfo(it)) = self.send(address, Hello::GetNodeInfo).await
                && let Some(HelloResponse::Epoch(_)) =
                    self.send(address, Hello::GetEpoch(it.disk)).await
            {
                return;
            }
            if !self.was_taken || self.pause().await.is_err() {
                return;
            }
        }
    }

    /// Fails once the time is up.
    async fn pause(&self) -> Result<(), OrderError> {
        if Instant::now() > self.deadline {
            let error = if self.was_taken { OrderError::NotDone } else { OrderError::NotSent };
            return Err(error(self.why.clone()));
        }
        sleep(PERIOD).await;
        Ok(())
    }
}
