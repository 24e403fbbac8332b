//! A node's certificate, its key and the authorities that it trusts, as they are on disk now.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arc_swap::ArcSwap;
use kore_control::{NodeKey, NodeKeys};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig, ServerConnection};
use tokio::net::TcpStream;

use crate::session::TlsSession;
use crate::{
    CA_CERTIFICATE, CertificateExpiry, Connector, Error, MaybeTlsStream, NODE_CERTIFICATE,
    NODE_KEY, NODE_NAME, connector, parse_certificates, parse_roots, provider, read,
};

/// What a node needs for both sides of TLS. A reload applies to later handshakes only.
pub struct NodeCertificates {
    dir: PathBuf,
    loaded: ArcSwap<Loaded>,
    client: Arc<ArcSwap<ClientConfig>>,
    node_keys: Arc<ArcSwap<NodeKeys>>,
}

/// One consistent set of certificate files, and the TLS configurations made from it.
struct Loaded {
    files: Files,
    expiry: CertificateExpiry,
    chain: Vec<CertificateDer<'static>>,
    server: Arc<ServerConfig>,
    /// Like `server`, but it negotiates HTTP/2 by ALPN, which gRPC's clients require.
    grpc_server: Arc<ServerConfig>,
    client: Arc<ClientConfig>,
}

#[derive(PartialEq)]
struct Files {
    authorities: Vec<u8>,
    certificate: Vec<u8>,
    key: Vec<u8>,
}

impl NodeCertificates {
    pub fn load(dir: &Path) -> Result<Self, Error> {
        let loaded = Loaded::new(dir, Files::read(dir)?)?;
        let client = Arc::new(ArcSwap::new(loaded.client.clone()));
        let loaded = ArcSwap::from_pointee(loaded);
        Ok(Self { dir: dir.into(), loaded, client, node_keys: Arc::default() })
    }

    /// From now on, this node's connectors refuse a server whose key these revoke.
    pub fn set_node_keys(&self, keys: NodeKeys) {
        self.node_keys.store(Arc::new(keys));
    }

    /// Returns whether the files have changed. On an error the earlier ones stay in use, so the
    /// files can be replaced one at a time.
    pub fn reload(&self) -> Result<bool, Error> {
        let files = Files::read(&self.dir)?;
        if files == self.loaded.load().files {
            return Ok(false);
        }
        let loaded = Loaded::new(&self.dir, files)?;
        self.client.store(loaded.client.clone());
        self.loaded.store(Arc::new(loaded));
        Ok(true)
    }

    /// The first expiry of this node's certificate, its intermediates and its authority.
    pub fn expiry(&self) -> CertificateExpiry {
        self.loaded.load().expiry
    }

    /// The key of this node's certificate, as of the last reload.
    pub fn key(&self) -> NodeKey {
        let loaded = self.loaded.load();
        let leaf = ParsedCertificate::try_from(&loaded.chain[0]).expect("it has been verified");
        NodeKey::of(&leaf.subject_public_key_info())
    }

    /// Returns a connector that presents this node's certificate, and follows reloads.
    pub fn connector(&self) -> Connector {
        Connector::of_node(self.client.clone(), self.node_keys.clone())
    }

    /// Runs the server's side of the handshake. A client certificate is optional. See
    /// [`MaybeTlsStream::is_from_node`].
    pub async fn accept(&self, socket: TcpStream, serves_grpc: bool) -> io::Result<MaybeTlsStream> {
        let loaded = self.loaded.load_full();
        let config = if serves_grpc { &loaded.grpc_server } else { &loaded.server };
        let connection = ServerConnection::new(config.clone());
        MaybeTlsStream::handshake(socket, TlsSession::new(connection.map_err(io::Error::other)?))
            .await
    }
}

impl Files {
    fn read(dir: &Path) -> Result<Self, Error> {
        Ok(Self {
            authorities: read(&dir.join(CA_CERTIFICATE))?,
            certificate: read(&dir.join(NODE_CERTIFICATE))?,
            key: read(&dir.join(NODE_KEY))?,
        })
    }
}

impl Loaded {
    fn new(dir: &Path, files: Files) -> Result<Self, Error> {
        let (ca_path, key_path) = (dir.join(CA_CERTIFICATE), dir.join(NODE_KEY));
        let roots = parse_roots(&files.authorities, &ca_path)?;
        let chain = parse_certificates(&files.certificate, &dir.join(NODE_CERTIFICATE))?;
        let key = PrivateKeyDer::from_pem_slice(&files.key);
        let key = key.map_err(|error| Error::new(&key_path, error))?;

        let client_verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider());
        let client_verifier = client_verifier.allow_unauthenticated().build();
        let mut server = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .expect("the cipher suites are those of TLS 1.3")
            .with_client_cert_verifier(
                client_verifier.map_err(|error| Error::new(&ca_path, error))?,
            )
            .with_single_cert(chain.clone(), key.clone_key())
            .map_err(|error| Error::new(&key_path, error))?;
        // A peer that died with an unread ticket would reset its connection, and only an orderly
        // close tells us at once that it has died. Connections last long, so resuming them would
        // save little.
        server.send_tls13_tickets = 0;
        let mut grpc_server = server.clone();
        grpc_server.alpn_protocols = vec![b"h2".to_vec()];
        let (server, grpc_server) = (Arc::new(server), Arc::new(grpc_server));
        let client = connector::builder(roots.clone()).with_client_auth_cert(chain.clone(), key);
        let client = connector::finish(client.map_err(|error| Error::new(&key_path, error))?);

        let unusable = |why: String| Error::new(&dir.join(NODE_CERTIFICATE), why);
        verify(&chain, roots).map_err(|error| unusable(error.to_string()))?;
        // Nodes ignore an authority's own dates, but OpenSSL's and Go's clients do not.
        let authorities = parse_certificates(&files.authorities, &ca_path)?;
        let signers = authorities.iter().filter(|&authority| {
            let mut alone = RootCertStore::empty();
            alone.add(authority.clone()).is_ok() && verify(&chain, Arc::new(alone)).is_ok()
        });
        let authority = signers.filter_map(CertificateExpiry::of).max();
        let expiry = chain.iter().filter_map(CertificateExpiry::of).chain(authority).min();
        let expiry = expiry.ok_or_else(|| unusable("its dates cannot be read".into()))?;
        Ok(Self { files, expiry, chain, server, grpc_server, client })
    }
}

/// Verifies a node's certificate as a peer would, both as a server's and as a client's.
fn verify(
    chain: &[CertificateDer<'static>],
    roots: Arc<RootCertStore>,
) -> Result<(), Box<dyn std::error::Error>> {
    let (leaf, rest, now) = (&chain[0], &chain[1..], UnixTime::now());
    let name = ServerName::try_from(NODE_NAME)?;
    WebPkiServerVerifier::builder_with_provider(roots.clone(), provider())
        .build()?
        .verify_server_cert(leaf, rest, &name, &[], now)?;
    WebPkiClientVerifier::builder_with_provider(roots, provider())
        .build()?
        .verify_client_cert(leaf, rest, now)?;
    Ok(())
}
