//! A request ID as a sub-batch has it.

use std::time::Duration;

use kore_model::{Catalog, CopyDate, GeneratedId, RequestId, Timestamp, limits};
use serde::{Deserialize, Serialize};
use zerocopy::byteorder::little_endian::{U32, U64};
use zerocopy::{FromBytes, IntoBytes};
use zerocopy_derive::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

/// A batch's request ID, which the batch locks and writes like any key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestIdPart {
    #[serde(with = "serde_bytes")]
    pub digest: [u8; 16],
    /// A hash of the batch's contents, which distinguishes a retry from a reuse of the ID.
    #[serde(with = "serde_bytes")]
    pub fingerprint: [u8; 8],
    pub lifetime: IdLifetime,
}

/// How long a request ID is remembered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum IdLifetime {
    /// The client library generated the ID. It is remembered for the cluster's ID window.
    Generated { created: Timestamp },
    /// An undated chosen ID. It is remembered for `keep` from when it is stored, and is then new again.
    Chosen { keep: Duration },
    /// A generated ID whose creation time is in the future. It gets its stored outcome if there is
    /// one, and its batch never runs.
    Lookup { created: Timestamp },
    /// What earlier releases logged for a chosen ID, in a copy that said when it was sent. The copy ran
    /// only for `keep` from then, and never after [`limits::COPY_DELAY`].
    Dated { keep: Duration, date: CopyDate },
    /// A chosen ID. It is remembered until `first_sent + keep`, and is then too old.
    FirstSent { first_sent: Timestamp, keep: Duration },
}

#[derive(FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned)]
#[repr(C)]
struct IdHead {
    digest: [u8; 16],
    fingerprint: [u8; 8],
    /// Whether a [`StoredLifetime`] follows. A generated ID has none, as its digest has its time.
    has_lifetime: u8,
}

/// An [`IdLifetime`]. The fields that its variant lacks are 0.
#[derive(FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned)]
#[repr(C)]
struct StoredLifetime {
    variant: u8,
    time: U64,
    keep_seconds: U64,
    keep_nanos: U32,
}

/// A [`RequestIdPart`] in a sub-batch's bytes.
#[derive(Clone, Copy)]
pub(super) struct StoredId<'a> {
    head: &'a IdHead,
    lifetime: Option<&'a StoredLifetime>,
}

impl IdLifetime {
    #[inline(always)]
    fn of_generated(digest: [u8; 16]) -> Self {
        Self::Generated { created: GeneratedId(u128::from_be_bytes(digest)).created() }
    }

    pub fn is_chosen(self) -> bool {
        matches!(self, Self::Chosen { .. } | Self::Dated { .. } | Self::FirstSent { .. })
    }

    /// A dated ID's first send and time to keep.
    pub fn dates(self) -> Option<(Timestamp, Duration)> {
        if let Self::FirstSent { first_sent, keep } = self {
            Some((first_sent, keep))
        } else {
            None
        }
    }

    /// Whether a first send is so far ahead of the log's time that it must be a mistake.
    pub(crate) fn is_from_future(self, now: Timestamp) -> bool {
        matches!(self, Self::FirstSent { first_sent, .. } if first_sent > now + limits::FIRST_SEND_AHEAD_MAX)
    }
}

impl RequestIdPart {
    /// The fingerprint of a cancellation, which no batch has. It matches every fingerprint: a
    /// cancellation gets any batch's stored outcome, and any batch gets a stored cancellation.
    pub(crate) const CANCELLATION: [u8; 8] = [0xff; 8];

    pub fn new(catalog: &Catalog, id: &RequestId, fingerprint: [u8; 8]) -> Self {
        let lifetime = match *id {
            RequestId::Generated(id) => IdLifetime::Generated { created: id.created() },
            RequestId::Chosen { first_sent: Some(first_sent), keep, .. } => {
                IdLifetime::FirstSent { first_sent, keep }
            }
            RequestId::Chosen { first_sent: None, keep, .. } => IdLifetime::Chosen { keep },
        };
        Self { digest: catalog.digest_of(id).to_be_bytes(), fingerprint, lifetime }
    }

    /// The ID as a cancellation has it. An inspection uses it too, to match any batch.
    pub fn cancellation(catalog: &Catalog, id: &RequestId) -> Self {
        Self::new(catalog, id, Self::CANCELLATION)
    }

    /// Whether the sub-batch only aborts this ID, unless it has an outcome already.
    pub fn is_cancellation(&self) -> bool {
        self.fingerprint == Self::CANCELLATION
    }

    #[inline]
    pub(super) fn store(&self, out: &mut Vec<u8>) {
        let Self { digest, fingerprint, lifetime } = *self;
        let has_lifetime = lifetime != IdLifetime::of_generated(digest);
        let head = IdHead { digest, fingerprint, has_lifetime: has_lifetime.into() };
        out.extend_from_slice(head.as_bytes());
        if has_lifetime {
            out.extend_from_slice(StoredLifetime::new(lifetime).as_bytes());
        }
    }
}

impl<'a> StoredId<'a> {
    /// Takes an ID from the start of the bytes.
    #[inline(always)]
    pub fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let (head, mut lifetime);
        ((head, *bytes), lifetime) = (IdHead::ref_from_prefix(bytes).ok()?, None);
        if head.has_lifetime != 0 {
            let (stored, rest) = StoredLifetime::ref_from_prefix(bytes).ok()?;
            (lifetime, *bytes) = (Some(stored), rest);
        }
        Some(Self { head, lifetime })
    }

    #[inline(always)]
    pub fn digest(self) -> &'a [u8; 16] {
        &self.head.digest
    }

    #[inline(always)]
    pub fn is_generated(self) -> bool {
        self.lifetime.is_none()
    }

    #[inline(always)]
    pub fn decode(self) -> Option<RequestIdPart> {
        let IdHead { digest, fingerprint, .. } = *self.head;
        let lifetime = match self.lifetime {
            None => IdLifetime::of_generated(digest),
            Some(stored) => stored.decode()?,
        };
        Some(RequestIdPart { digest, fingerprint, lifetime })
    }
}

impl StoredLifetime {
    fn new(lifetime: IdLifetime) -> Self {
        let (variant, time, keep) = match lifetime {
            IdLifetime::Generated { created } => (0, created.0, Duration::ZERO),
            IdLifetime::Chosen { keep } => (1, 0, keep),
            IdLifetime::Lookup { created } => (2, created.0, Duration::ZERO),
            IdLifetime::Dated { keep, date } => (3, date.0, keep),
            IdLifetime::FirstSent { first_sent, keep } => (4, first_sent.0, keep),
        };
        let (keep_seconds, keep_nanos) = (keep.as_secs().into(), keep.subsec_nanos().into());
        Self { variant, time: time.into(), keep_seconds, keep_nanos }
    }

    #[inline]
    fn decode(&self) -> Option<IdLifetime> {
        let nanos = Some(self.keep_nanos.get()).filter(|&it| it < 1_000_000_000)?;
        let (time, keep) = (self.time.get(), Duration::new(self.keep_seconds.get(), nanos));
        Some(match self.variant {
            0 => IdLifetime::Generated { created: Timestamp(time) },
            1 => IdLifetime::Chosen { keep },
            2 => IdLifetime::Lookup { created: Timestamp(time) },
            3 => IdLifetime::Dated { keep, date: CopyDate(time) },
            4 => IdLifetime::FirstSent { first_sent: Timestamp(time), keep },
            _ => return None,
        })
    }
}
