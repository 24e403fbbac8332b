//! The calling side of `kore cluster init`, which lets nodes that run with `--join-only` found a
//! cluster. The order is kept nowhere, so nothing is left that could found a second one later.

use std::path::Path;
use std::time::{Duration, Instant};

use kore_control::ClusterId;
use kore_tls::NodeCertificates;
use tokio::time::sleep;

use crate::peer::handshake::{Hello, HelloResponse, dial_with};

const PERIOD: Duration = Duration::from_millis(100);

/// The cluster that the nodes have after [`init_cluster`].
#[derive(Debug)]
pub struct Initialized {
    pub cluster: ClusterId,
    /// Whether they had it before any order was sent.
    pub existed: bool,
}

/// Why [`init_cluster`] knows of no cluster.
#[derive(Debug, thiserror::Error)]
pub enum InitError {
    #[error(transparent)]
    Certificates(#[from] kore_tls::Error),
    #[error("cannot reach a node: {0}")]
    NotSent(String),
    /// The order was sent, and may yet take effect.
    #[error("no cluster has been founded so far: {0}")]
    NotFounded(String),
}

/// Orders the first seed of these nodes to found a cluster, unless they have one. A secured node
/// takes that only from the holder of a node's certificate, which is in `certs`.
pub async fn init_cluster(
    servers: &[String],
    certs: Option<&Path>,
    timeout: Duration,
) -> Result<Initialized, InitError> {
    let connector = certs.map(NodeCertificates::load).transpose()?;
    let connector = connector.map(|it| it.connector()).unwrap_or_default();
    let deadline = Instant::now() + timeout;
    let (mut first_seed, mut why) = (None, String::new());
    for server in servers.iter().cycle() {
        let (address, hello) = match &first_seed {
            None => (server, Hello::GetNodeInfo),
            Some(seed) => (seed, Hello::Init),
        };
        match dial_with(&connector, address, &hello).await.map(|(_, response)| response) {
            Ok(HelloResponse::NodeInfo(info)) => match info.map {
                Some(map) => {
                    return Ok(Initialized { cluster: map.cluster, existed: first_seed.is_none() });
                }
                None => first_seed = Some(info.seeds.first().unwrap_or(server).clone()),
            },
            Ok(HelloResponse::NotFounded(Some(reason))) => why = reason,
            Ok(_) => why = format!("{address} has yet to hear from its seeds"),
            Err(error) => why = format!("{address}: {error}"),
        }
        if Instant::now() > deadline {
            break;
        }
        sleep(PERIOD).await;
    }
    Err(if first_seed.is_some() { InitError::NotFounded(why) } else { InitError::NotSent(why) })
}
