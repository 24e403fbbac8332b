//! Makes a cluster's certificate authority, and its nodes' certificates.

use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use kore_control::{ROOT, ROOT_HASH_FILE, Token};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, PublicKeyData,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use time::OffsetDateTime;

use crate::expiry::ISSUED_AT;
use crate::{
    CA_CERTIFICATE, CA_KEY, Error, ISSUED_ROOT, NODE_CERTIFICATE, NODE_KEY, NODE_NAME, ROOT_TOKEN,
    read,
};

const CA_LIFETIME: Duration = Duration::from_secs(20 * 365 * 24 * 3600);
const PUBLIC: u32 = 0o644;
const PRIVATE: u32 = 0o600;

/// A certificate authority whose certificate and key are in a directory.
pub struct CertificateAuthority {
    dir: PathBuf,
    /// The contents of `ca.crt`, which lists two authorities during a rotation.
    certificates: String,
    issuer: Issuer<'static, KeyPair>,
}

impl CertificateAuthority {
    /// Creates an authority and root's token in `dir`. Fails if the directory already has an
    /// authority.
    pub fn create(dir: &Path) -> Result<Self, Error> {
        let key_path = dir.join(CA_KEY);
        if key_path.exists() || dir.join(CA_CERTIFICATE).exists() {
            return Err(Error::new(dir, "it holds an authority already"));
        }
        let failed = |error| Error::new(&key_path, error);
        let mut params =
            params("Kore cluster authority", Vec::new(), CA_LIFETIME).map_err(failed)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let key = new_key().map_err(failed)?;
        let certificate = params.self_signed(&key).map_err(failed)?;
        write(&key_path, &key.serialize_pem(), PRIVATE)?;
        write(&dir.join(CA_CERTIFICATE), &certificate.pem(), PUBLIC)?;
        let authority = Self::open(dir)?;
        authority.new_root_token().and(Ok(authority))
    }

    /// Replaces root's token in this directory. Nodes take it once they are given the new hash.
    pub fn new_root_token(&self) -> Result<(), Error> {
        let token = Token::new(ROOT, rand::random());
        write(&self.dir.join(ROOT_TOKEN), &format!("{}\n", token.expose()), PRIVATE)?;
        write(&self.dir.join(ROOT_HASH_FILE), &format!("{}\n", token.hash().to_hex()), PUBLIC)
    }

    /// Copies the hash of root's token to a node's directory, if the authority's directory has it.
    pub fn copy_root_hash(&self, dir: &Path) -> Result<(), Error> {
        self.write_root_hash(dir, "")
    }

    fn write_root_hash(&self, dir: &Path, suffix: &str) -> Result<(), Error> {
        match std::fs::read_to_string(self.dir.join(ROOT_HASH_FILE)) {
            Ok(hash) => {
                write(&dir.join(ROOT_HASH_FILE), &format!("{}{suffix}\n", hash.trim()), PUBLIC)
            }
            Err(_) => Ok(()),
        }
    }

    /// Opens an existing authority. The first certificate in `ca.crt` must belong to its key.
    pub fn open(dir: &Path) -> Result<Self, Error> {
        let (path, key_path) = (dir.join(CA_CERTIFICATE), dir.join(CA_KEY));
        let text = |path| read(path).map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
        let certificates = text(&path)?;
        let key = KeyPair::from_pem(&text(&key_path)?);
        let key = key.map_err(|error| Error::new(&key_path, error))?;
        let first = CertificateDer::from_pem_slice(certificates.as_bytes());
        let first = first.map_err(|error| Error::new(&path, error))?;
        let (_, first) = x509_parser::parse_x509_certificate(&first)
            .map_err(|error| Error::new(&path, error))?;
        if first.public_key().subject_public_key.data != key.der_bytes() {
            return Err(Error::new(&path, "its first authority is not that of ca.key"));
        }
        let issuer = Issuer::from_ca_cert_pem(&certificates, key);
        let issuer = issuer.map_err(|error| Error::new(&path, error))?;
        Ok(Self { dir: dir.into(), certificates, issuer })
    }

    /// Fills `dir` for a node that clients reach by any of `hosts`, which are DNS names or IP
    /// addresses. A certificate that is there already is replaced.
    pub fn issue_node(
        &self,
        dir: &Path,
        hosts: &[String],
        lifetime: Duration,
    ) -> Result<(), Error> {
        self.issue(dir, node_names(hosts), lifetime)?;
        self.copy_root_hash(dir)
    }

    /// The same for a cluster that may have turned root off. Root's hash then does not turn it on again.
    pub fn issue_later_node(
        &self,
        dir: &Path,
        hosts: &[String],
        lifetime: Duration,
    ) -> Result<(), Error> {
        self.issue(dir, node_names(hosts), lifetime)?;
        self.write_root_hash(dir, ISSUED_ROOT)
    }

    pub(crate) fn issue(
        &self,
        dir: &Path,
        names: Vec<String>,
        lifetime: Duration,
    ) -> Result<(), Error> {
        let failed = |error| Error::new(&self.dir, error);
        let mut params = params("Kore node", names, lifetime).map_err(failed)?;
        let issued = format!("{ISSUED_AT}{}", OffsetDateTime::now_utc().unix_timestamp());
        params.distinguished_name.push(DnType::OrganizationalUnitName, issued);
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = new_key().map_err(failed)?;
        let certificate = params.signed_by(&key, &self.issuer).map_err(failed)?;
        write(&dir.join(CA_CERTIFICATE), &self.certificates, PUBLIC)?;
        write(&dir.join(NODE_KEY), &key.serialize_pem(), PRIVATE)?;
        write(&dir.join(NODE_CERTIFICATE), &certificate.pem(), PUBLIC)
    }
}

fn node_names(hosts: &[String]) -> Vec<String> {
    hosts.iter().cloned().chain([NODE_NAME.to_owned()]).collect()
}

/// Generates a P-256 key, which is as strong as the key exchange. `ring` has fast code for this
/// curve, and none for P-384.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

/// The certificate is valid from long ago, so that a clock that is behind cannot refuse it.
pub(crate) fn params(
    subject: &str,
    names: Vec<String>,
    lifetime: Duration,
) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, subject);
    params.not_after = OffsetDateTime::now_utc() + lifetime.min(CA_LIFETIME);
    Ok(params)
}

/// Replaces the file atomically, so that a node that is reloading never reads half of it.
fn write(path: &Path, text: &str, mode: u32) -> Result<(), Error> {
    let write = || {
        path.parent().map(std::fs::create_dir_all).transpose()?;
        let fresh = path.with_extension("new");
        _ = std::fs::remove_file(&fresh);
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(&fresh)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        std::fs::rename(&fresh, path)
    };
    write().map_err(|error| Error::new(path, error))
}
