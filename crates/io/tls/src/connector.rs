//! The client's side of TLS.

use std::io;
use std::path::Path;
use std::sync::Arc;

use arc_swap::ArcSwap;
use kore_control::NodeKeys;
use rustls::client::{Resumption, WantsClientCert};
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection, ConfigBuilder, RootCertStore};
use tokio::net::TcpStream;

use crate::session::TlsSession;
use crate::{Error, FollowedFile, MaybeTlsStream, NODE_NAME, parse_roots, provider};

/// Opens connections to nodes. The default one uses no TLS.
#[derive(Clone, Debug, Default)]
pub struct Connector(Option<Side>);

#[derive(Clone, Debug)]
enum Side {
    /// A client has no list of revoked keys, and checks the host name that it dialled.
    Client(Arc<FollowedFile<Arc<ClientConfig>>>),
    /// A node checks that the server is a node whose key is not revoked.
    Node(Arc<ArcSwap<ClientConfig>>, Arc<ArcSwap<NodeKeys>>),
}

impl Connector {
    /// Returns a client's connector, which trusts the authorities in a PEM file. It reads the file
    /// again for each connection.
    pub fn trusting(path: impl AsRef<Path>) -> Result<Self, Error> {
        let file = FollowedFile::open(path.as_ref(), |pem, path| {
            Ok(finish(builder(parse_roots(pem, path)?).with_no_client_auth()))
        })?;
        Ok(Self(Some(Side::Client(Arc::new(file)))))
    }

    pub(crate) fn of_node(
        config: Arc<ArcSwap<ClientConfig>>,
        keys: Arc<ArcSwap<NodeKeys>>,
    ) -> Self {
        Self(Some(Side::Node(config, keys)))
    }

    pub fn is_tls(&self) -> bool {
        self.0.is_some()
    }

    /// Runs the TLS handshake, if TLS is on, over a socket that is connected to `address`, which is
    /// a `host:port`.
    pub async fn handshake(&self, socket: TcpStream, address: &str) -> io::Result<MaybeTlsStream> {
        let Some(side) = &self.0 else { return Ok(MaybeTlsStream::plain(socket)) };
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
        let (config, name) = match side {
            Side::Client(file) => (file.current(), host.trim_matches(['[', ']'])),
            Side::Node(config, _) => (config.load_full(), NODE_NAME),
        };
        let name = ServerName::try_from(name.to_owned()).map_err(io::Error::other)?;
        let connection = ClientConnection::new(config, name);
        let session = TlsSession::new(connection.map_err(io::Error::other)?);
        let stream = MaybeTlsStream::handshake(socket, session).await?;
        if let Side::Node(_, keys) = side
            && stream.node_key().is_some_and(|key| keys.load().is_revoked(key))
        {
            return Err(io::Error::other("a removed node's certificate answers at that address"));
        }
        Ok(stream)
    }
}

pub(crate) fn builder(roots: Arc<RootCertStore>) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    ClientConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()
        .expect("the cipher suites are those of TLS 1.3")
        .with_root_certificates(roots)
}

pub fn finish(mut config: ClientConfig) -> Arc<ClientConfig> {
    config.resumption = Resumption::disabled();
    Arc::new(config)
}
