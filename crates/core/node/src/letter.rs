//! The envelope of a two-phase commit message. Its header has a fixed layout, so that a shard can give
//! the [letter](kore_commit::Message::write) to a leader in place. See `journal/letters.md`.

use kore_commit::Message;
use kore_model::{NodeId, RaftGroupId};
use kore_partition::codec::{Codec, Reader};
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, IntoBytes};
use zerocopy_derive::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::Envelope;

/// The number of [`crate::envelope::PeerMessage::Txn`].
const TAG: u8 = 1;

/// Where a letter is from, which is what is needed to route its answer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LetterSource {
    pub from: RaftGroupId,
    /// The node that first sent the letter, which leads `from`.
    pub origin: NodeId,
    /// Whether a follower has passed the letter on to its leader. That happens at most once.
    pub relayed: bool,
    /// The origin's [`kore_control::ClusterMap::settled_reservation`]. A Raft group that lacks it may have other
    /// tables and streams under the letter's numbers.
    pub reservation: u64,
}

/// A letter that is kept, or that is too large to copy until it can be sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TxnMessage {
    pub source: LetterSource,
    pub message: Message,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct SourceFields {
    from: U32,
    origin: U32,
    relayed: u8,
    reservation: U64,
}

/// All that an envelope has before its letter.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Header {
    len: U32,
    to: U32,
    tag: u8,
    source: SourceFields,
}

impl LetterSource {
    /// Appends the envelope of a letter, which `write` appends.
    #[inline(always)]
    pub fn enclose(self, to: RaftGroupId, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
        let header = Header { len: U32::ZERO, to: to.0.into(), tag: TAG, source: self.into() };
        let start = out.len();
        out.extend_from_slice(header.as_bytes());
        write(out);
        let len = (out.len() - start - Envelope::HEADER_BYTES) as u32;
        out[start..][..size_of::<U32>()].copy_from_slice(&len.to_le_bytes());
    }

    /// The source and the letter of an encoded envelope, if that is what it has.
    #[inline(always)]
    pub fn open(envelope: &[u8]) -> Option<(Self, &[u8])> {
        let (header, letter) = Header::ref_from_prefix(envelope).ok()?;
        (header.tag == TAG).then(|| (Self::from(&header.source), letter))
    }
}

impl From<LetterSource> for SourceFields {
    #[inline(always)]
    fn from(LetterSource { from, origin, relayed, reservation }: LetterSource) -> Self {
        let (from, origin) = (from.0.into(), origin.0.into());
        Self { from, origin, relayed: relayed.into(), reservation: reservation.into() }
    }
}

impl From<&SourceFields> for LetterSource {
    #[inline(always)]
    fn from(fields: &SourceFields) -> Self {
        let (from, origin) = (RaftGroupId(fields.from.get()), NodeId(fields.origin.get()));
        Self { from, origin, relayed: fields.relayed != 0, reservation: fields.reservation.get() }
    }
}

/// Unlike other types, it is not in postcard's encoding, and it takes all the bytes that are left.
impl Codec<'_> for TxnMessage {
    #[inline(never)]
    fn read(from: &mut Reader) -> Option<Self> {
        let (source, letter) = SourceFields::ref_from_prefix(std::mem::take(&mut from.0)).ok()?;
        Some(Self { source: source.into(), message: Message::read(letter)? })
    }

    #[inline(never)]
    fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(SourceFields::from(self.source).as_bytes());
        self.message.write(out);
    }
}
