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
    ApplyPosition, Attempt, CommitTime, DecideCommand, Decision, PackedAttempt, PlainWrites,
    PrepareCommand, Priority, ResolveCommand, SubBatch, SubBatchRef, Vote,
};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, IntoBytes};
use zerocopy_derive::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::message::DecideHead;
use crate::{Message, Watermark};

/// A letter with more keys and values than this is not copied until it can be sent.
pub const LETTER_PAYLOAD_MAX: usize = 16 << 10;

const OTHER: u8 = 0;
const PREPARE: u8 = 1;
const VOTE: u8 = 2;
const DECIDE: u8 = 3;
const DECIDED: u8 = 4;
const RESOLVE: u8 = 5;
const RESOLVE_WITH_ACK: u8 = 6;
const BEGUN: u8 = 7;

/// A vote for a batch, whose results are plain.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub(crate) struct PlainVote {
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

/// A letter that has been opened. A command comes with its bytes.
pub(crate) enum Letter<'a> {
    Prepare(PrepareCommand<'a>, &'a [u8]),
    Decide(DecideHead, DecideCommand<'a>, &'a [u8]),
    Resolve { command: ResolveCommand<'a>, bytes: &'a [u8], wants_ack: bool },
    Vote(&'a PlainVote),
    Other(Message),
}

impl<'a> Letter<'a> {
    /// Returns `None` if the letter is malformed. This does not look into a command's sub-batch or tail.
    #[inline(always)]
    pub fn open(letter: &'a [u8]) -> Option<Self> {
        let (&kind, bytes) = letter.split_first()?;
        Some(match kind {
            PREPARE => Self::Prepare(whole(PrepareCommand::read(bytes))?, bytes),
            VOTE => Self::Vote(PlainVote::ref_from_bytes(letter).ok()?),
            RESOLVE | RESOLVE_WITH_ACK => {
                let command = whole(ResolveCommand::read(bytes))?;
                Self::Resolve { command, bytes, wants_ack: kind == RESOLVE_WITH_ACK }
            }
            DECIDE => {
                let (fields, bytes) = DecideFields::ref_from_prefix(letter).ok()?;
                let (serial, floor) = (fields.serial.get(), fields.floor.get());
                let partition = PartitionId(fields.partition.get());
                let command = whole(DecideCommand::read(bytes))?;
                Self::Decide(DecideHead { serial, floor, partition }, command, bytes)
            }
            DECIDED => {
                let (fields, rest) = DecidedFields::ref_from_prefix(letter).ok()?;
                let (attempt, window) = (fields.attempt.get(), fields.window.get());
                let (committed, result) = Reader(rest).read()?;
                Self::Other(Message::Decided { attempt, result, window, committed })
            }
            BEGUN => {
                let attempt = PackedAttempt::ref_from_bytes(bytes).ok()?.get();
                Self::Other(Message::Begun { attempt })
            }
            OTHER => Self::Other(read_other(bytes)?),
            _ => return None,
        })
    }
}

impl PlainVote {
    #[inline(always)]
    pub fn get(&self) -> (Attempt, Vote, Watermark) {
        let position = ApplyPosition(self.position.get());
        let (leader_id, lowest_open) =
            (self.leader_id.get(), ApplyPosition(self.lowest_open.get()));
        let vote = Vote::Yes { position, results: self.writes.results(position) };
        (self.attempt.get(), vote, Watermark { leader_id, lowest_open })
    }
}

impl Message {
    /// Appends its letter.
    pub fn write(&self, out: &mut Vec<u8>) {
        match *self {
            Self::Prepare { attempt, priority, ref sub_batch } => {
                write_prepare(attempt, priority, &sub_batch.open(), out);
            }
            Self::Vote { attempt, vote: Vote::Yes { position, ref results }, watermark } => {
                let Some(writes) = results.as_plain(position) else { return self.write_other(out) };
                let (attempt, position) = (PackedAttempt::new(attempt), position.0.into());
                let (leader_id, lowest_open) =
                    (watermark.leader_id.into(), watermark.lowest_open.0.into());
                let vote =
                    PlainVote { kind: VOTE, attempt, position, writes, leader_id, lowest_open };
                out.extend_from_slice(vote.as_bytes());
            }
            Self::Resolve { attempt, position, ref decision, committed, wants_ack } => {
                write_resolve(attempt, position, decision, committed, wants_ack, out);
            }
            Self::Decide { head, ref command, .. } => {
                head.write(out);
                out.extend_from_slice(command);
            }
            Self::Decided { attempt, ref result, window, committed } => {
                let (attempt, window) = (PackedAttempt::new(attempt), window.into());
                out.extend_from_slice(DecidedFields { kind: DECIDED, attempt, window }.as_bytes());
                committed.write(out);
                result.write(out);
            }
            Self::Begun { attempt } => {
                out.push(BEGUN);
                out.extend_from_slice(PackedAttempt::new(attempt).as_bytes());
            }
            _ => self.write_other(out),
        }
    }

    #[inline(never)]
    fn write_other(&self, out: &mut Vec<u8>) {
        out.push(OTHER);
        kore_partition::codec::write_derived(self, out);
    }

    /// Its letter.
    pub fn letter(&self) -> Vec<u8> {
        crate::host::written(&|out| self.write(out))
    }

    /// A copy of the letter's message, unless it is malformed.
    pub fn read(letter: &[u8]) -> Option<Self> {
        Some(match Letter::open(letter)? {
            Letter::Prepare(PrepareCommand { attempt, priority, sub_batch, .. }, _) => {
                let sub_batch = SubBatch::checked(Bytes::copy_from_slice(sub_batch))?;
                Self::Prepare { attempt, priority, sub_batch }
            }
            Letter::Decide(head, command, bytes) => {
                Self::Decide { attempt: command.attempt, head, command: bytes.to_vec() }
            }
            Letter::Resolve { command, wants_ack, .. } => {
                let ResolveCommand { attempt, position, committed, .. } = command;
                let decision = command.decision()?;
                Self::Resolve { attempt, position, decision, committed, wants_ack }
            }
            Letter::Vote(vote) => {
                let (attempt, vote, watermark) = vote.get();
                Self::Vote { attempt, vote, watermark }
            }
            Letter::Other(message) => message,
        })
    }

    #[inline]
    pub fn is_prepare(letter: &[u8]) -> bool {
        letter.first() == Some(&PREPARE)
    }
}

impl DecideHead {
    /// Begins the letter, which the command completes.
    #[inline]
    pub(crate) fn write(self, out: &mut Vec<u8>) {
        let (serial, floor) = (self.serial.into(), self.floor.into());
        let fields =
            DecideFields { kind: DECIDE, serial, floor, partition: self.partition.0.into() };
        out.extend_from_slice(fields.as_bytes());
    }
}

#[inline]
pub(crate) fn write_prepare(
    attempt: Attempt,
    priority: Priority,
    sub_batch: &SubBatchRef,
    out: &mut Vec<u8>,
) {
    let (begins_ttl, sub_batch) = (sub_batch.begins_ttl(), sub_batch.as_bytes());
    out.push(PREPARE);
    PrepareCommand { attempt, priority, is_checked: false, begins_ttl, sub_batch }.write(out);
}

#[inline]
pub(crate) fn write_resolve(
    attempt: Attempt,
    position: Option<ApplyPosition>,
    decision: &Decision,
    committed: Option<CommitTime>,
    wants_ack: bool,
    out: &mut Vec<u8>,
) {
    out.push(if wants_ack { RESOLVE_WITH_ACK } else { RESOLVE });
    ResolveCommand::write(attempt, position, decision, committed, out);
}

/// The letter's command, which must be the last thing in it.
#[inline(always)]
fn whole<T>(read: Option<(T, &[u8])>) -> Option<T> {
    read.and_then(|(command, rest)| rest.is_empty().then_some(command))
}

#[inline(never)]
fn read_other(bytes: &[u8]) -> Option<Message> {
    let holds_command = |it: &Message| {
        matches!(it, Message::Prepare { .. } | Message::Decide { .. } | Message::Resolve { .. })
    };
    postcard::from_bytes(bytes).ok().filter(|it| !holds_command(it))
}
