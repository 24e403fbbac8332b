//! TLS 1.3 for every port, on `rustls`.
//!
//! A [`MaybeTlsStream`] is a socket that may be encrypted, and behaves alike either way. A node
//! gets its streams from its [`NodeCertificates`], and a client from a [`Connector`]. A
//! [`CertificateAuthority`] issues the certificates.
//!
//! See `journal/security.md`.

mod authority;
mod certificates;
mod connector;
mod direct_writer;
mod expiry;
mod followed_file;
mod session;
mod stream;
#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};
use std::sync::Arc;

pub use authority::CertificateAuthority;
pub use certificates::NodeCertificates;
pub use connector::Connector;
pub use direct_writer::DirectWriter;
pub use expiry::CertificateExpiry;
pub use followed_file::FollowedFile;
use rustls::RootCertStore;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
pub use stream::{ACK_PAUSE, MaybeTlsStream, delay_acks};

/// The DNS name that every node's certificate has, and that no other may have. So an authority
/// that also signs other things does not make nodes of them.
pub const NODE_NAME: &str = "node.kore.internal";
/// The file with the certificates of the trusted authorities.
pub const CA_CERTIFICATE: &str = "ca.crt";
pub const CA_KEY: &str = "ca.key";
pub const NODE_CERTIFICATE: &str = "node.crt";
pub const NODE_KEY: &str = "node.key";
/// The file with root's token. It stays with the authority, and nodes get only its hash.
pub const ROOT_TOKEN: &str = "root.token";
/// Follows the hash in a `root.hash` that must not turn root on again.
pub const ISSUED_ROOT: &str = " unless-off";

/// A file of certificates or keys that cannot be read, written or used.
#[derive(Debug, thiserror::Error)]
#[error("cannot use {}: {why}", path.display())]
pub struct Error {
    pub path: PathBuf,
    pub why: String,
}

impl Error {
    pub fn new(path: &Path, why: impl ToString) -> Self {
        // Whoever gave the token itself must not find it in a log.
        let is_token = kore_control::Token::from(&*path.to_string_lossy()).user().is_some();
        let path = if is_token { Path::new("a token in place of a file") } else { path };
        Self { path: path.into(), why: why.to_string() }
    }
}

/// AES-128 comes first because it is the fastest, and no weaker than the key exchange.
#[allow(deprecated, reason = "`ring` lacks post-quantum key exchange, but builds in seconds")]
fn provider() -> Arc<CryptoProvider> {
    let cipher_suites = vec![
        ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
        ring::cipher_suite::TLS13_AES_256_GCM_SHA384,
        ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    // P-384 takes `ring` many times as long, and `rustls` chooses it if it can. Every client of
    // TLS 1.3 must have P-256.
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() })
}

fn read(path: &Path) -> Result<Vec<u8>, Error> {
    std::fs::read(path).map_err(|error| Error::new(path, error))
}

fn parse_certificates(pem: &[u8], path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    match CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>() {
        Ok(certificates) if certificates.is_empty() => Err(Error::new(path, "no certificate")),
        parsed => parsed.map_err(|error| Error::new(path, error)),
    }
}

fn parse_roots(pem: &[u8], path: &Path) -> Result<Arc<RootCertStore>, Error> {
    let mut roots = RootCertStore::empty();
    for certificate in parse_certificates(pem, path)? {
        roots.add(certificate).map_err(|error| Error::new(path, error))?;
    }
    Ok(Arc::new(roots))
}
