//! When a node's certificate stops being accepted, and how early to say so.

use std::time::{Duration, SystemTime};

use rustls::pki_types::CertificateDer;

const WARNING_MAX: Duration = Duration::from_secs(30 * 24 * 3600);
/// Kore's certificates are valid from long ago, so their subject has this and the Unix time of their issue.
pub(crate) const ISSUED_AT: &str = "issued at ";

/// The end of a certificate's validity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CertificateExpiry {
    pub at: SystemTime,
    /// How long before that it is near: 30 days, or a quarter of a shorter life. Tools that renew
    /// short-lived certificates usually do so with a third left.
    pub warning: Duration,
}

impl CertificateExpiry {
    pub(crate) fn of(certificate: &CertificateDer<'_>) -> Option<Self> {
        let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
        let validity = parsed.validity();
        let mut units = parsed.subject().iter_organizational_unit();
        let issued = units.find_map(|it| it.as_str().ok()?.strip_prefix(ISSUED_AT)?.parse().ok());
        let [from, until] =
            [issued.unwrap_or(validity.not_before.timestamp()), validity.not_after.timestamp()]
                .map(|it| Duration::from_secs(it.try_into().unwrap_or(0)));
        let warning = WARNING_MAX.min(until.saturating_sub(from) / 4);
        Some(Self { at: SystemTime::UNIX_EPOCH + until, warning })
    }

    /// The time that is left by this machine's clock, which TLS goes by too.
    pub fn left(self) -> Duration {
        self.at.duration_since(SystemTime::now()).unwrap_or_default()
    }

    pub fn is_near(self) -> bool {
        self.left() <= self.warning
    }
}
