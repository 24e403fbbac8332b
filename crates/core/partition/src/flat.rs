//! The four commands that every batch has. They have fixed layouts, and are read in place.
//!
//! A letter between leaders holds the same bytes as the log, so a leader copies it into an entry undecoded.
//!
//! ```text
//! every command  tag | flags | home | term | sequence | [session] | [the whole term, and the high half of the sequence]
//! Prepare        arrived | length | [its high half] | [first attempt] | sub-batch
//! Decide         the same | count | voters | [tail: other results, or the reason to abort]
//! Resolve        [position] | [its high half] | [commit time] | [tail: any decision but a plain commit]
//! Forget         the length of its range
//! ```
//!
//! A flag says whether each bracketed field is there. Numbers are little-endian, and a tail is postcard after its
//! length. Every other command is postcard too, and so begins with a byte below these tags. See `journal/flat-commands.md`.

use kore_model::hint::unlikely;
use kore_model::{AbortReason, RaftGroupId, Term, Timestamp};
use serde::Serialize;
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};
use zerocopy_derive::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::{
    ApplyPosition, Attempt, CommitTime, Decision, PackedReceipt, PartResults, Participant,
    PlainWrites, Priority, SessionId,
};

const PREPARE: u8 = 0x80;
const DECIDE: u8 = 0x81;
const RESOLVE: u8 = 0x82;
const FORGET: u8 = 0x83;

/// How postcard begins a [`Decision::Commit`] that has a receipt.
const WITH_RECEIPT: [u8; 2] = [2, 1];

// The flags of any command.
const HAS_SESSION: u8 = 1;
const IS_WIDE: u8 = 2;
const HAS_TAIL: u8 = 4;
// Those of a Prepare or a Decide.
const HAS_FIRST_ATTEMPT: u8 = 8;
const IS_CHECKED: u8 = 16;
const BEGINS_TTL: u8 = 32;
const IS_LONG: u8 = 64;
// Those of a Resolve.
const HAS_POSITION: u8 = 8;
const HAS_HIGH_POSITION: u8 = 16;
const HAS_COMMIT_TIME: u8 = 32;
// Those of a voter.
const HAS_ID: u8 = 1;
const HAS_EVENTS: u8 = 2;

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Head {
    tag: u8,
    flags: u8,
    home: U16,
    term: U16,
    sequence: U32,
}

/// What an attempt has that does not fit in the head.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Wide {
    term: U64,
    high_sequence: U32,
}

/// What follows the head of a Prepare or a Decide.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Opening {
    arrived: Time,
    sub_batch_len: U16,
}

/// A whole [`Attempt`] of a fixed size.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct PackedAttempt {
    home: U16,
    term: U64,
    session: U32,
    sequence: U64,
}

/// A [`Timestamp`] in 48 bits, which last until the year 10889.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Time(U32, U16);

/// A participant that holds an intent, as a Decide names it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned,
)]
#[repr(C)]
pub struct Voter {
    group: U16,
    position: U64,
    writes: PlainWrites,
    flags: u8,
}

/// Any of the four.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchCommand<'a> {
    Prepare(PrepareCommand<'a>),
    Decide(DecideCommand<'a>),
    Resolve(ResolveCommand<'a>),
    Forget(ForgetCommand),
}

/// At a participant: lock the sub-batch, evaluate it and vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PrepareCommand<'a> {
    pub attempt: Attempt,
    pub priority: Priority,
    /// Whether a quorum has checked its entry's time. If not, a vote that would depend on that time is a conflict.
    pub is_checked: bool,
    /// Whether it puts a row with a TTL, whose lifetime then [begins](crate::CommitTime) with the vote.
    pub begins_ttl: bool,
    pub sub_batch: &'a [u8],
}

/// At home: decide the batch. This is its commit point.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DecideCommand<'a> {
    pub attempt: Attempt,
    pub priority: Priority,
    pub sub_batch: &'a [u8],
    pub voters: &'a [Voter],
    tail: &'a [u8],
}

/// At a participant: apply home's decision to the intent made at `position`. With no position, it
/// aborts any intent of an attempt that can never commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ResolveCommand<'a> {
    pub attempt: Attempt,
    pub position: Option<ApplyPosition>,
    /// The time from which the intent's TTLs count. An intent with none ignores it.
    pub committed: Option<CommitTime>,
    tail: &'a [u8],
}

/// At home: delete the records of `first` and of its session's later attempts, whose sequence numbers
/// are less than `below`. Every participant must have applied each that exists when this is applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, serde::Deserialize)]
pub struct ForgetCommand {
    pub first: Attempt,
    pub below: u64,
}

impl<'a> BatchCommand<'a> {
    /// Whether the bytes begin with one of these commands, and not with a rare one.
    #[inline(always)]
    pub fn begins(bytes: &[u8]) -> bool {
        matches!(bytes, [PREPARE..=FORGET, ..])
    }

    /// Returns the command at the start of the bytes, and what follows it. This checks neither its sub-batch nor its tail.
    #[inline(always)]
    pub fn read(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let mut fields = Fields::open(bytes)?;
        let command = match bytes[0] {
            PREPARE => Self::Prepare(fields.prepare()?),
            DECIDE => Self::Decide(fields.decide()?),
            RESOLVE => Self::Resolve(fields.resolve()?),
            FORGET => Self::Forget(fields.forget()?),
            _ => return None,
        };
        Some((command, fields.rest))
    }
}

macro_rules! reads {
    ($($command:ty: $tag:ident, $fields:ident;)*) => {$(
        impl<'a> $command {
            /// Like [`BatchCommand::read`], for this kind alone.
            #[inline(always)]
            pub fn read(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
                let mut fields = Fields::open(bytes).filter(|_| bytes[0] == $tag)?;
                Some((fields.$fields()?, fields.rest))
            }
        }
    )*};
}

reads! {
    PrepareCommand<'a>: PREPARE, prepare;
    DecideCommand<'a>: DECIDE, decide;
    ResolveCommand<'a>: RESOLVE, resolve;
    ForgetCommand: FORGET, forget;
}

impl PrepareCommand<'_> {
    #[inline(always)]
    pub fn write(&self, out: &mut Vec<u8>) {
        let flags = flag(IS_CHECKED, self.is_checked) | flag(BEGINS_TTL, self.begins_ttl);
        write_opening(PREPARE, flags, self.attempt, &self.priority, self.sub_batch, out);
    }

    /// Sets [`Self::is_checked`] in the Prepare with which these bytes begin.
    #[inline]
    pub fn mark_checked(command: &mut [u8]) {
        assert_eq!(command[0], PREPARE);
        command[1] |= IS_CHECKED;
    }
}

impl DecideCommand<'_> {
    /// `votes` has the participants' results that are not in `voters`, or else the first reason to abort.
    #[inline]
    pub fn write(
        attempt: Attempt,
        priority: &Priority,
        sub_batch: &[u8],
        voters: &[Voter],
        votes: Result<&PartResults, &AbortReason>,
        out: &mut Vec<u8>,
    ) {
        let has_tail = !votes.is_ok_and(PartResults::is_empty);
        write_opening(DECIDE, flag(HAS_TAIL, has_tail), attempt, priority, sub_batch, out);
        put(U16::new(voters.len().try_into().expect("home is no voter")), out);
        out.extend_from_slice(voters.as_bytes());
        if unlikely(has_tail) {
            write_tail(&votes, out);
        }
    }

    /// Whether every vote was for the batch, and [`Self::voters`] has all the results.
    #[inline(always)]
    pub fn is_plain(&self) -> bool {
        self.tail.is_empty()
    }

    /// The `votes` of [`Self::write`], or `None` if they are malformed.
    #[inline(always)]
    pub fn votes(&self) -> Option<Result<PartResults, AbortReason>> {
        if self.is_plain() { Some(Ok(PartResults::default())) } else { read_tail(self.tail) }
    }
}

impl ResolveCommand<'_> {
    #[inline(always)]
    pub fn write(
        attempt: Attempt,
        position: Option<ApplyPosition>,
        decision: &Decision,
        committed: Option<CommitTime>,
        out: &mut Vec<u8>,
    ) {
        let high = position.map_or(0, |it| high_half(it.0));
        let has_tail = !matches!(decision, Decision::Commit(None));
        let flags = flag(HAS_POSITION, position.is_some())
            | flag(HAS_HIGH_POSITION, high > 0)
            | flag(HAS_COMMIT_TIME, committed.is_some())
            | flag(HAS_TAIL, has_tail);
        write_head(RESOLVE, flags, attempt, out);
        if let Some(position) = position {
            put(U32::new(position.0 as u32), out);
        }
        if unlikely(high > 0) {
            put(U32::new(high), out);
        }
        if let Some(CommitTime(time)) = committed {
            put(Time::new(time), out);
        }
        match decision {
            Decision::Commit(None) => {}
            Decision::Commit(Some(receipt)) => {
                let receipt = receipt.receipt_bytes();
                put(length(WITH_RECEIPT.len() + receipt.len()), out);
                put(WITH_RECEIPT, out);
                out.extend_from_slice(receipt);
            }
            _ => write_tail(decision, out),
        }
    }

    /// Whether its decision is a commit with no receipt, for which no caller waits.
    #[inline(always)]
    pub fn is_plain(&self) -> bool {
        self.tail.is_empty()
    }

    /// Whether its decision is [`Decision::Abort`], the first variant.
    #[inline(always)]
    pub fn is_abort(&self) -> bool {
        self.tail == [0]
    }

    /// Returns `None` if it is malformed.
    #[inline(always)]
    pub fn decision(&self) -> Option<Decision> {
        if self.is_plain() {
            return Some(Decision::Commit(None));
        }
        match self.tail.strip_prefix(&WITH_RECEIPT) {
            Some(receipt) => Some(Decision::Commit(Some(PackedReceipt::checked(receipt)?))),
            None => read_tail(self.tail),
        }
    }
}

impl ForgetCommand {
    /// The command for this one record.
    pub fn only(attempt: Attempt) -> Self {
        Self { first: attempt, below: attempt.sequence.saturating_add(1) }
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        let count = self.below.saturating_sub(self.first.sequence);
        write_head(FORGET, 0, self.first, out);
        put(U32::new(count.try_into().expect("no session has so many records")), out);
    }
}

impl Voter {
    /// `writes` is empty if the participant's results are in the Decide's tail.
    #[inline(always)]
    pub fn new(participant: Participant, writes: PlainWrites) -> Self {
        let Participant { group, position, has_id, has_events } = participant;
        let flags = flag(HAS_ID, has_id) | flag(HAS_EVENTS, has_events);
        Self { group: group_field(group), position: position.0.into(), writes, flags }
    }

    #[inline(always)]
    pub fn participant(&self) -> Participant {
        Participant {
            group: RaftGroupId(self.group.get().into()),
            position: ApplyPosition(self.position.get()),
            has_id: self.flags & HAS_ID != 0,
            has_events: self.flags & HAS_EVENTS != 0,
        }
    }

    #[inline(always)]
    pub fn writes(&self) -> PlainWrites {
        self.writes
    }
}

impl PackedAttempt {
    #[inline(always)]
    pub fn new(Attempt { home, term, session, sequence }: Attempt) -> Self {
        let (term, session, sequence) = (term.0.into(), session.0.into(), sequence.into());
        Self { home: group_field(home), term, session, sequence }
    }

    #[inline(always)]
    pub fn get(&self) -> Attempt {
        Attempt {
            home: RaftGroupId(self.home.get().into()),
            term: Term(self.term.get()),
            session: SessionId(self.session.get()),
            sequence: self.sequence.get(),
        }
    }
}

impl Time {
    #[inline(always)]
    fn new(time: Timestamp) -> Self {
        let millis = time.0.min((1 << 48) - 1);
        Self(U32::new(millis as u32), U16::new(high_half(millis) as u16))
    }

    #[inline(always)]
    fn get(&self) -> Timestamp {
        Timestamp(join(self.0, u32::from(self.1.get()).into()))
    }
}

/// A command whose head has been read.
struct Fields<'a> {
    flags: u8,
    attempt: Attempt,
    rest: &'a [u8],
}

impl<'a> Fields<'a> {
    #[inline(always)]
    fn open(bytes: &'a [u8]) -> Option<Self> {
        let (head, rest) = Head::ref_from_prefix(bytes).ok()?;
        let attempt = Attempt {
            home: RaftGroupId(head.home.get().into()),
            term: Term(head.term.get().into()),
            session: SessionId::HOME,
            sequence: head.sequence.get().into(),
        };
        let mut fields = Self { flags: head.flags, attempt, rest };
        if fields.has(HAS_SESSION) {
            fields.attempt.session = SessionId(fields.take::<U32>()?.get());
        }
        if unlikely(fields.has(IS_WIDE)) {
            let Wide { term, high_sequence } = fields.take()?;
            fields.attempt.term = Term(term.get());
            fields.attempt.sequence = join(head.sequence, *high_sequence);
        }
        Some(fields)
    }

    #[inline(always)]
    fn prepare(&mut self) -> Option<PrepareCommand<'a>> {
        let (priority, sub_batch) = self.opening()?;
        let (is_checked, begins_ttl) = (self.has(IS_CHECKED), self.has(BEGINS_TTL));
        Some(PrepareCommand { attempt: self.attempt, priority, is_checked, begins_ttl, sub_batch })
    }

    #[inline(always)]
    fn decide(&mut self) -> Option<DecideCommand<'a>> {
        let (priority, sub_batch) = self.opening()?;
        let (count, voters) = (self.take::<U16>()?.get().into(), self.rest);
        let (voters, rest) = <[Voter]>::ref_from_prefix_with_elems(voters, count).ok()?;
        self.rest = rest;
        let tail = self.tail()?;
        Some(DecideCommand { attempt: self.attempt, priority, sub_batch, voters, tail })
    }

    #[inline(always)]
    fn resolve(&mut self) -> Option<ResolveCommand<'a>> {
        let (mut position, mut committed) = (None, None);
        if self.has(HAS_POSITION) {
            let low = *self.take()?;
            let high = if self.has(HAS_HIGH_POSITION) { *self.take()? } else { U32::ZERO };
            position = Some(ApplyPosition(join(low, high)));
        }
        if self.has(HAS_COMMIT_TIME) {
            committed = Some(CommitTime(self.take::<Time>()?.get()));
        }
        Some(ResolveCommand { attempt: self.attempt, position, committed, tail: self.tail()? })
    }

    #[inline(always)]
    fn forget(&mut self) -> Option<ForgetCommand> {
        let below = self.attempt.sequence.saturating_add(self.take::<U32>()?.get().into());
        Some(ForgetCommand { first: self.attempt, below })
    }

    #[inline(always)]
    fn opening(&mut self) -> Option<(Priority, &'a [u8])> {
        let Opening { arrived, sub_batch_len } = self.take()?;
        let (mut first, mut len) = (self.attempt, u32::from(sub_batch_len.get()));
        if unlikely(self.has(IS_LONG)) {
            len |= u32::from(self.take::<U16>()?.get()) << 16;
        }
        if unlikely(self.has(HAS_FIRST_ATTEMPT)) {
            first = self.take::<PackedAttempt>()?.get();
        }
        Some((Priority { arrived: arrived.get(), first }, self.bytes(len.into())?))
    }

    #[inline(always)]
    fn tail(&mut self) -> Option<&'a [u8]> {
        if !self.has(HAS_TAIL) {
            return Some(&[]);
        }
        let len = *self.take()?;
        self.bytes(len).filter(|tail| !tail.is_empty())
    }

    #[inline(always)]
    fn has(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    #[inline(always)]
    fn take<T: FromBytes + KnownLayout + Immutable>(&mut self) -> Option<&'a T> {
        let field;
        (field, self.rest) = T::ref_from_prefix(self.rest).ok()?;
        Some(field)
    }

    #[inline(always)]
    fn bytes(&mut self, len: U32) -> Option<&'a [u8]> {
        let bytes;
        (bytes, self.rest) = self.rest.split_at_checked(len.get() as usize)?;
        Some(bytes)
    }
}

#[inline(always)]
fn write_head(tag: u8, flags: u8, attempt: Attempt, out: &mut Vec<u8>) {
    let Attempt { home, term: Term(term), session, sequence } = attempt;
    let is_wide = term > u16::MAX.into() || high_half(sequence) > 0;
    let flags = flags | flag(HAS_SESSION, attempt.is_remote()) | flag(IS_WIDE, is_wide);
    let (low_term, low_sequence) = (U16::new(term as u16), U32::new(sequence as u32));
    put(Head { tag, flags, home: group_field(home), term: low_term, sequence: low_sequence }, out);
    if attempt.is_remote() {
        put(U32::new(session.0), out);
    }
    if unlikely(is_wide) {
        put(Wide { term: term.into(), high_sequence: high_half(sequence).into() }, out);
    }
}

#[inline(always)]
fn write_opening(
    tag: u8,
    flags: u8,
    attempt: Attempt,
    &Priority { arrived, first }: &Priority,
    sub_batch: &[u8],
    out: &mut Vec<u8>,
) {
    let len = length(sub_batch.len()).get();
    let is_long = len > u16::MAX.into();
    write_head(
        tag,
        flags | flag(HAS_FIRST_ATTEMPT, first != attempt) | flag(IS_LONG, is_long),
        attempt,
        out,
    );
    put(Opening { arrived: Time::new(arrived), sub_batch_len: U16::new(len as u16) }, out);
    if unlikely(is_long) {
        put(U16::new((len >> 16) as u16), out);
    }
    if unlikely(first != attempt) {
        put(PackedAttempt::new(first), out);
    }
    out.extend_from_slice(sub_batch);
}

#[inline(never)]
fn write_tail(tail: &impl Serialize, out: &mut Vec<u8>) {
    put(U32::ZERO, out);
    let start = out.len();
    crate::encode(tail, out);
    let len = length(out.len() - start);
    out[start - size_of::<U32>()..start].copy_from_slice(len.as_bytes());
}

#[inline(never)]
fn read_tail<'a, T: serde::Deserialize<'a>>(tail: &'a [u8]) -> Option<T> {
    postcard::from_bytes(tail).ok()
}

#[inline(always)]
fn put(field: impl IntoBytes + Immutable, out: &mut Vec<u8>) {
    out.extend_from_slice(field.as_bytes());
}

#[inline(always)]
fn flag(flag: u8, is_set: bool) -> u8 {
    if is_set { flag } else { 0 }
}

#[inline(always)]
fn group_field(group: RaftGroupId) -> U16 {
    U16::new(group.0.try_into().expect("there are no more groups than partitions"))
}

#[inline(always)]
fn length(len: usize) -> U32 {
    U32::new(len.try_into().expect("a batch is far smaller"))
}

#[inline(always)]
fn high_half(number: u64) -> u32 {
    (number >> 32) as u32
}

#[inline(always)]
fn join(low: U32, high: U32) -> u64 {
    u64::from(high.get()) << 32 | u64::from(low.get())
}

#[cfg(test)]
mod tests {
    use kore_model::{Receipt, Version, WriteResult};
    use proptest::prelude::*;

    use super::*;

    /// Some need their high halves, and some do not.
    fn any_number() -> impl Strategy<Value = u64> {
        (any::<u64>(), 0..64u32).prop_map(|(bits, shift)| bits >> shift)
    }

    fn any_attempt() -> impl Strategy<Value = Attempt> {
        let session = prop_oneof![Just(0), any::<u32>()].prop_map(SessionId);
        (any::<u16>(), any_number(), session, any_number()).prop_map(
            |(home, term, session, sequence)| Attempt {
                home: RaftGroupId(home.into()),
                term: Term(term),
                session,
                sequence,
            },
        )
    }

    /// Reads the one command in the bytes, and checks that no shorter prefix of them is a command.
    fn read_whole(bytes: &[u8]) -> BatchCommand<'_> {
        assert!((0..bytes.len()).all(|len| BatchCommand::read(&bytes[..len]).is_none()));
        let (command, rest) = BatchCommand::read(bytes).unwrap();
        assert!(rest.is_empty() && BatchCommand::begins(bytes));
        command
    }

    proptest! {
        #[test]
        fn each_command_is_read_as_it_was_written_and_never_from_a_part_of_it(
            (attempt, first) in (any_attempt(), prop::option::of(any_attempt())),
            (time, position) in (0..1u64 << 48, prop::option::of(any_number())),
            [one, other] in any::<[bool; 2]>(),
            sub_batch in prop_oneof![9 => 0..9usize, 1 => 65_534..65_538usize].prop_map(|len| vec![7; len]),
        ) {
            let priority = Priority { arrived: Timestamp(time), first: first.unwrap_or(attempt) };
            let (position, sub_batch) = (position.map(ApplyPosition), &sub_batch[..]);
            let [prepared, decided, resolved, forgotten] = &mut <[Vec<u8>; 4]>::default();

            let prepare =
                PrepareCommand { attempt, priority, is_checked: one, begins_ttl: other, sub_batch };
            prepare.write(prepared);
            prop_assert_eq!(read_whole(prepared), BatchCommand::Prepare(prepare));
            PrepareCommand::mark_checked(prepared);
            let checked = PrepareCommand { is_checked: true, ..prepare };
            prop_assert_eq!(read_whole(prepared), BatchCommand::Prepare(checked));

            let participant = position.map(|position| {
                Participant { group: attempt.home, position, has_id: one, has_events: other }
            });
            let voters = Vec::from_iter(participant.map(|it| Voter::new(it, Default::default())));
            let votes = if one { Ok(PartResults::default()) } else { Err(AbortReason::Dropped) };
            DecideCommand::write(attempt, &priority, sub_batch, &voters, votes.as_ref(), decided);
            let BatchCommand::Decide(read) = read_whole(decided) else { panic!("another kind") };
            prop_assert_eq!((read.attempt, read.priority, read.sub_batch), (attempt, priority, sub_batch));
            prop_assert!(read.voters.iter().map(Voter::participant).eq(participant));
            prop_assert_eq!(read.votes(), Some(votes));

            let receipt = Receipt { writes: vec![WriteResult::Version(Version(time))], ..Receipt::default() };
            let receipt = first.map(|_| PackedReceipt::from(&receipt));
            let decision = if one { Decision::Commit(receipt) } else { Decision::Abort };
            let committed = other.then_some(CommitTime(Timestamp(time)));
            ResolveCommand::write(attempt, position, &decision, committed, resolved);
            let BatchCommand::Resolve(read) = read_whole(resolved) else { panic!("another kind") };
            prop_assert_eq!((read.attempt, read.position, read.committed), (attempt, position, committed));
            prop_assert!(read.is_plain() || read.tail == postcard::to_stdvec(&decision).unwrap());
            prop_assert_eq!(read.decision(), Some(decision));

            let forget = ForgetCommand { first: attempt, below: attempt.sequence.saturating_add(time >> 16) };
            forget.write(forgotten);
            prop_assert_eq!(read_whole(forgotten), BatchCommand::Forget(forget));
        }
    }
}
