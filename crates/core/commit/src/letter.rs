//! A *letter* is the bytes of a [`Message`]. Those that every batch needs have fixed layouts, and a Prepare,
//! a Decide or a Resolve holds the log's command, which its receiver copies into an entry.
//!
//! ```text
//! Prepare  kind | command
//! Resolve  kind | command                     a second kind asks for an Ack
//! Decide   kind | serial | floor | partition | command
//! Vote     kind | attempt | position | writes | watermark     if its results are plain
//! Decided  kind | attempt | window | commit time and result
//! Begun    kind | attempt
//! other    kind | postcard
//! ```
//!
//! See `journal/letters.md`.

use bytes::Bytes;
use kore_model::PartitionId;
use kore_partition::codec::{Codec, Reader};
use kore_partition::{
    ApplyPosition, Attempt, CommitTime, DecideCommand, DecideResult, Decision, PackedAttempt,
    PlainWrites, PrepareCommand, Priority, ResolveCommand, SubBatch, Vote,
};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, IntoBytes, TryFromBytes};
use zerocopy_derive::{FromBytes, Immutable, IntoBytes, KnownLayout, TryFromBytes, Unaligned};

use crate::message::DecideHead;
use crate::{Message, Watermark};

/// A letter with more keys and values than this is not copied until it can be sent.
pub const LETTER_PAYLOAD_MAX: usize = 16 << 10;

/// A letter's first byte.
#[derive(Clone, Copy, PartialEq, Eq, TryFromBytes)]
#[repr(u8)]
pub(crate) enum Kind {
    Other,
    Prepare,
    Vote,
    Decide,
    Decided,
    Resolve,
    ResolveWithAck,
    Begun,
}

/// A vote for a batch, whose results are plain.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct PlainVote {
    kind: u8,
    attempt: PackedAttempt,
    position: U64,
    writes: PlainWrites,
    leader_id: U64,
    lowest_open: U64,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct DecideFields {
    kind: u8,
    serial: U64,
    floor: U64,
    partition: U32,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct DecidedFields {
    kind: u8,
    attempt: PackedAttempt,
    window: U32,
}

impl Kind {
    #[inline(always)]
    pub fn of(letter: &[u8]) -> Option<Self> {
        Self::try_read_from_bytes(letter.get(..1)?).ok()
    }
}

// Each of these opens a letter of its kind, unless that is malformed. None looks into a sub-batch or a command's tail,
// which the leader checks before it logs them.

/// The command, and its bytes.
#[inline(always)]
pub(crate) fn open_prepare(letter: &[u8]) -> Option<(PrepareCommand<'_>, &[u8])> {
    whole(&letter[1..], PrepareCommand::read)
}

#[inline(always)]
pub(crate) fn open_resolve(letter: &[u8]) -> Option<(ResolveCommand<'_>, &[u8])> {
    whole(&letter[1..], ResolveCommand::read)
}

#[inline(always)]
pub(crate) fn open_decide(letter: &[u8]) -> Option<(DecideHead, DecideCommand<'_>, &[u8])> {
    let (fields, bytes) = DecideFields::ref_from_prefix(letter).ok()?;
    let (serial, floor) = (fields.serial.get(), fields.floor.get());
    let partition = PartitionId(fields.partition.get());
    let (command, bytes) = whole(bytes, DecideCommand::read)?;
    Some((DecideHead { serial, floor, partition }, command, bytes))
}

#[inline(always)]
pub(crate) fn open_vote(letter: &[u8]) -> Option<(Attempt, Vote, Watermark)> {
    let vote = PlainVote::ref_from_bytes(letter).ok()?;
    let position = ApplyPosition(vote.position.get());
    let (leader_id, lowest_open) = (vote.leader_id.get(), ApplyPosition(vote.lowest_open.get()));
    let yes = Vote::Yes { position, results: vote.writes.results(position) };
    Some((vote.attempt.get(), yes, Watermark { leader_id, lowest_open }))
}

/// The attempt, the window, the commit time and the result.
#[inline(always)]
pub(crate) fn open_decided(
    letter: &[u8],
) -> Option<(Attempt, u32, Option<CommitTime>, DecideResult)> {
    let (fields, rest) = DecidedFields::ref_from_prefix(letter).ok()?;
    let mut rest = Reader(rest);
    Some((fields.attempt.get(), fields.window.get(), rest.read()?, rest.read()?))
}

#[inline(always)]
pub(crate) fn open_begun(letter: &[u8]) -> Option<Attempt> {
    Some(PackedAttempt::ref_from_bytes(&letter[1..]).ok()?.get())
}

pub(crate) fn open_other(letter: &[u8]) -> Option<Message> {
    postcard::from_bytes(&letter[1..]).ok().filter(|message| {
        use Message::{Begun, Decide, Decided, Prepare, Resolve};
        !matches!(
            message,
            Prepare { .. } | Decide { .. } | Decided { .. } | Resolve { .. } | Begun { .. }
        )
    })
}

impl Message {
    /// Appends its letter.
    pub fn write(&self, out: &mut Vec<u8>) {
        match *self {
            Self::Prepare { attempt, priority, ref sub_batch } => {
                let begins_ttl = sub_batch.open().begins_ttl();
                write_prepare(attempt, priority, sub_batch.bytes(), begins_ttl, out);
            }
            Self::Vote { attempt, vote: Vote::Yes { position, ref results }, watermark } => {
                match results.as_plain(position) {
                    Some(writes) => write_plain_vote(attempt, position, writes, watermark, out),
                    None => self.write_other(out),
                }
            }
            Self::Resolve { attempt, position, ref decision, committed, wants_ack } => {
                write_resolve(attempt, position, decision, committed, wants_ack, out);
            }
            Self::Decide { head, ref command, .. } => {
                head.write(out);
                out.extend_from_slice(command);
            }
            Self::Decided { attempt, ref result, window, committed } => {
                write_decided(attempt, window, committed, result, out);
            }
            Self::Begun { attempt } => {
                out.push(Kind::Begun as u8);
                out.extend_from_slice(PackedAttempt::new(attempt).as_bytes());
            }
            _ => self.write_other(out),
        }
    }

    #[inline(never)]
    fn write_other(&self, out: &mut Vec<u8>) {
        out.push(Kind::Other as u8);
        kore_partition::codec::write_derived(self, out);
    }

    /// Its letter.
    pub fn letter(&self) -> Vec<u8> {
        crate::host::written(&|out| self.write(out))
    }

    /// A copy of the letter's message, unless it is malformed.
    pub fn read(letter: &[u8]) -> Option<Self> {
        Some(match Kind::of(letter)? {
            Kind::Prepare => {
                let (PrepareCommand { attempt, priority, sub_batch, .. }, _) =
                    open_prepare(letter)?;
                let sub_batch = SubBatch::checked(Bytes::copy_from_slice(sub_batch))?;
                Self::Prepare { attempt, priority, sub_batch }
            }
            Kind::Vote => {
                let (attempt, vote, watermark) = open_vote(letter)?;
                Self::Vote { attempt, vote, watermark }
            }
            Kind::Decide => {
                let (head, command, bytes) = open_decide(letter)?;
                Self::Decide { attempt: command.attempt, head, command: bytes.to_vec() }
            }
            Kind::Decided => {
                let (attempt, window, committed, result) = open_decided(letter)?;
                Self::Decided { attempt, result, window, committed }
            }
            kind @ (Kind::Resolve | Kind::ResolveWithAck) => {
                let (command, _) = open_resolve(letter)?;
                let ResolveCommand { attempt, position, committed, .. } = command;
                let (decision, wants_ack) = (command.decision()?, kind == Kind::ResolveWithAck);
                Self::Resolve { attempt, position, decision, committed, wants_ack }
            }
            Kind::Begun => Self::Begun { attempt: open_begun(letter)? },
            Kind::Other => open_other(letter)?,
        })
    }

    #[inline]
    pub fn is_prepare(letter: &[u8]) -> bool {
        Kind::of(letter) == Some(Kind::Prepare)
    }
}

impl DecideHead {
    /// Begins the letter, which the command completes.
    #[inline]
    pub(crate) fn write(self, out: &mut Vec<u8>) {
        let (serial, floor) = (self.serial.into(), self.floor.into());
        let fields = DecideFields {
            kind: Kind::Decide as u8,
            serial,
            floor,
            partition: self.partition.0.into(),
        };
        out.extend_from_slice(fields.as_bytes());
    }
}

#[inline(always)]
pub(crate) fn write_prepare(
    attempt: Attempt,
    priority: Priority,
    sub_batch: &[u8],
    begins_ttl: bool,
    out: &mut Vec<u8>,
) {
    out.push(Kind::Prepare as u8);
    PrepareCommand { attempt, priority, is_checked: false, begins_ttl, sub_batch }.write(out);
}

#[inline(always)]
pub(crate) fn write_resolve(
    attempt: Attempt,
    position: Option<ApplyPosition>,
    decision: &Decision,
    committed: Option<CommitTime>,
    wants_ack: bool,
    out: &mut Vec<u8>,
) {
    out.push(if wants_ack { Kind::ResolveWithAck } else { Kind::Resolve } as u8);
    ResolveCommand::write(attempt, position, decision, committed, out);
}

#[inline]
pub(crate) fn write_plain_vote(
    attempt: Attempt,
    position: ApplyPosition,
    writes: PlainWrites,
    Watermark { leader_id, lowest_open }: Watermark,
    out: &mut Vec<u8>,
) {
    let (kind, attempt, position) =
        (Kind::Vote as u8, PackedAttempt::new(attempt), position.0.into());
    let (leader_id, lowest_open) = (leader_id.into(), lowest_open.0.into());
    let vote = PlainVote { kind, attempt, position, writes, leader_id, lowest_open };
    out.extend_from_slice(vote.as_bytes());
}

#[inline]
pub(crate) fn write_decided(
    attempt: Attempt,
    window: u32,
    committed: Option<CommitTime>,
    result: &DecideResult,
    out: &mut Vec<u8>,
) {
    let (kind, attempt) = (Kind::Decided as u8, PackedAttempt::new(attempt));
    out.extend_from_slice(DecidedFields { kind, attempt, window: window.into() }.as_bytes());
    committed.write(out);
    result.write(out);
}

/// The command that takes up all these bytes, with them.
#[inline(always)]
fn whole<'a, T>(
    bytes: &'a [u8],
    read: impl FnOnce(&'a [u8]) -> Option<(T, &'a [u8])>,
) -> Option<(T, &'a [u8])> {
    let (command, []) = read(bytes)? else { return None };
    Some((command, bytes))
}
