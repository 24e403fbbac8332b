//! A request ID as a sub-batch has it.

use std::time::Duration;

use kore_model::{Catalog, CopyDate, GeneratedId, RequestId, Timestamp, limits};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, IntoBytes};
use zerocopy_derive::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::codec::{Codec, Reader};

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
    /// The size of the [`IdLifetime`] that follows. A generated ID has none, as its digest has its time.
    lifetime_bytes: u8,
}

/// A [`RequestIdPart`] in a sub-batch's bytes.
#[derive(Clone, Copy)]
pub(super) struct StoredId<'a> {
    head: &'a IdHead,
    lifetime: &'a [u8],
}

impl IdLifetime {
    #[inline(always)]
    fn of_generated(digest: [u8; 16]) -> Self {
        Self::Generated { created: GeneratedId(u128::from_be_bytes(digest)).created() }
    }

    pub fn is_chosen(self) -> bool {
        matches!(self, Self::Chosen { .. } | Self::Dated { .. } | Self::FirstSent { .. })
    }

    /// The last time at which a chosen ID may run, unless it is undated.
    pub fn end(self) -> Option<Timestamp> {
        if let Self::FirstSent { first_sent, keep } = self { Some(first_sent + keep) } else { None }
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
        out.extend_from_slice(IdHead { digest, fingerprint, lifetime_bytes: 0 }.as_bytes());
        if lifetime != IdLifetime::of_generated(digest) {
            let start = out.len();
            lifetime.write(out);
            out[start - 1] = (out.len() - start) as u8;
        }
    }
}

impl<'a> StoredId<'a> {
    /// Takes an ID from the start of the bytes.
    #[inline(always)]
    pub fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let (head, rest) = IdHead::ref_from_prefix(bytes).ok()?;
        let lifetime;
        (lifetime, *bytes) = rest.split_at_checked(head.lifetime_bytes.into())?;
        Some(Self { head, lifetime })
    }

    #[inline(always)]
    pub fn digest(self) -> &'a [u8; 16] {
        &self.head.digest
    }

    #[inline(always)]
    pub fn decode(self) -> Option<RequestIdPart> {
        #[inline(never)]
        fn decode_lifetime(bytes: &[u8]) -> Option<IdLifetime> {
            Reader(bytes).read()
        }
        let IdHead { digest, fingerprint, .. } = *self.head;
        let lifetime = match self.lifetime {
            [] => IdLifetime::of_generated(digest),
            bytes => decode_lifetime(bytes)?,
        };
        Some(RequestIdPart { digest, fingerprint, lifetime })
    }
}
