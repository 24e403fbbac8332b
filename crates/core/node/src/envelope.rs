//! The messages between nodes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use derive_more::From;
use kore_control::{ClusterMap, GroupId};
use kore_model::{Collection, CompactionProgress, NodeId, RaftGroupId, Share, Term};
use kore_partition::codec::{Codec, Reader};
use serde::{Deserialize, Serialize};

use crate::letter::TxnMessage;
use crate::message::{self, MapChanges, MapQuestion, NodeHeartbeat, Pressure, TransferMessage};
use crate::record::LogId;
use crate::shard::{RowsAnswer, RowsQuestion};
use crate::{CheckpointCursor, Corrupt, Epoch, Stamp};

/// A message from one node to another, with the Raft group that it concerns. The driver delivers it
/// to that group's worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub(crate) group: GroupId,
    pub(crate) body: PeerMessage,
}

/// The contents of an [`Envelope`]. Variants are encoded by position, so new ones go last.
#[derive(Clone, Debug, From, Serialize, Deserialize)]
pub(crate) enum PeerMessage {
    /// A message between the replicas of a Raft group.
    #[from]
    Replica(message::Message),
    /// A two-phase commit message between the leaders of two Raft groups.
    Txn(TxnMessage),
    /// A snapshot transfer's message, between two replicas of a Raft group.
    Transfer(TransferMessage),
    /// A node's heartbeat, between system workers.
    Heartbeat(Box<NodeHeartbeat>),
    /// A newer cluster map, between system workers.
    Map(Arc<ClusterMap>),
    /// Tells the control group that the Raft group's log has the drops of these tables and streams,
    /// and the highest number of any that the Raft group knows.
    Dropped(RaftGroupId, Vec<Collection>, u32),
    /// Tells every other node that the sender is near this limit, or is no longer near any.
    PressureReport(Pressure),
    /// The failure detector's probe of a peer whose heartbeat is late.
    Ping,
    /// The answer to a `Ping`.
    Pong,
    /// Announces a busy Raft group's new leader to the nodes that have no replica of it.
    Elected {
        term: Term,
    },
    /// The changes that make a newer cluster map of the receiver's, between system workers.
    MapChanges(Box<MapChanges>),
    /// Asks the control group's leader which version of the map is current.
    MapQuestion(MapQuestion),
    /// A map of this version has every change that was acknowledged before the question.
    MapAnswer {
        question: MapQuestion,
        version: u64,
    },
    /// Passes between the event stores of two nodes, by way of their system workers.
    Compaction(Vec<CompactionProgress>),
    /// Makes a system worker's connection carry packets of full size. Only drivers send it.
    Padding(Bytes),
    /// The sender's stamp, and the last that it has heard. Only drivers send it.
    Stamp(Box<(Stamp, Option<Stamp>)>),
    /// Asks the control group's leader for its last reservation, because the Raft group has one
    /// that its leader's map lacks. It gives the highest number that the Raft group knows.
    NumberingQuestion(RaftGroupId, u32),
    /// The version of that reservation, or 0.
    NumberingAnswer(u64),
    /// Tells the control group's leader of a torn batch that the map does not know of.
    Tear(RaftGroupId, u64),
    /// Tells a node that sends batches to these overloaded groups what share they take.
    Share(Share, Vec<RaftGroupId>),
    /// Between the leaders of the Raft groups that a batch reads without their logs.
    RowsQuestion(Box<RowsQuestion>),
    RowsAnswer(Box<RowsAnswer>),
    /// Asks whether a replica has the group's data up to this entry, because the sender is to discard its own.
    AttestationQuestion(LogId),
    /// It has.
    Attestation(LogId),
    /// A follower's [`kore_model::TierChange::Recount`], for the leader of this term to propose.
    Recount(Term, Box<kore_model::TierCommand>),
}

kore_partition::codec_enums! {
    enum PeerMessage { 0 => Replica { 0: message }, 1 => Txn { 0: message } }
}

/// An encoded envelope begins with the length of its body and the number of its group, so that a
/// driver can route it undecoded. The body is a [`PeerMessage`], as postcard encodes it, unless it is a
/// [letter](crate::letter).
const HEADER_BYTES: usize = 8;
/// The number of [`PeerMessage::Replica`].
const REPLICA_TAG: u8 = 0;
const CONTROL_GROUP: u32 = u32::MAX;

impl PeerMessage {
    /// Appends the envelope that carries this to `group`.
    #[inline(always)]
    pub fn encode(&self, group: GroupId, out: &mut Vec<u8>) {
        let start = out.len();
        out.extend_from_slice(&[0; HEADER_BYTES]);
        self.write(out);
        let len = u32::try_from(out.len() - start - HEADER_BYTES).expect("it is far below 4 GiB");
        let group = group.data_group().map_or(CONTROL_GROUP, |it| it.0);
        let header = u64::from(group) << u32::BITS | u64::from(len);
        out[start..][..HEADER_BYTES].copy_from_slice(&header.to_le_bytes());
    }

    #[inline]
    pub fn is_unawaited(&self) -> bool {
        match self {
            PeerMessage::Replica(it) => it.is_heartbeat() || it.is_empty_append(),
            PeerMessage::Txn(it) => it.message.is_unawaited(),
            _ => false,
        }
    }
}

impl Envelope {
    /// The limit on an encoded envelope. It is well above the largest batch together with all that
    /// the batch may read.
    pub const BYTES_MAX: usize = 32 << 20;
    pub const HEADER_BYTES: usize = HEADER_BYTES;

    /// Announces the leader of a term. A driver's tests use it as an envelope with a number.
    #[doc(hidden)]
    pub fn of_election(term: Term) -> Self {
        Self { group: GroupId::Control, body: PeerMessage::Elected { term } }
    }

    /// A message between replicas, for a driver's tests.
    #[doc(hidden)]
    pub fn of_no_replica() -> Self {
        Self { group: GroupId::Control, body: message::Message::NoReplica(u64::MAX).into() }
    }

    #[doc(hidden)]
    pub fn elected_term(&self) -> Option<Term> {
        if let PeerMessage::Elected { term } = self.body { Some(term) } else { None }
    }

    pub fn of_padding(bytes: usize) -> Self {
        Self { group: GroupId::Control, body: PeerMessage::Padding(vec![0; bytes].into()) }
    }

    pub fn is_padding(&self) -> bool {
        matches!(self.body, PeerMessage::Padding(_))
    }

    pub fn of_stamp(stamp: Stamp, echo: Option<Stamp>) -> Self {
        Self { group: GroupId::Control, body: PeerMessage::Stamp((stamp, echo).into()) }
    }

    pub fn stamp(&self) -> Option<(Stamp, Option<Stamp>)> {
        if let PeerMessage::Stamp(both) = &self.body { Some(**both) } else { None }
    }

    pub fn group(&self) -> GroupId {
        self.group
    }

    pub fn is_heartbeat(&self) -> bool {
        matches!(self.body, PeerMessage::Heartbeat(_))
    }

    /// If it is a node's heartbeat, the round trip from that node to its nearest neighbour.
    pub fn heartbeat_round_trip(&self) -> Option<Duration> {
        let PeerMessage::Heartbeat(heartbeat) = &self.body else { return None };
        Some(heartbeat.speed.round_trip())
    }

    /// Whether it is a Raft group's heartbeat, or the answer to one.
    pub fn is_raft_heartbeat(&self) -> bool {
        matches!(&self.body, PeerMessage::Replica(message) if message.is_heartbeat())
    }

    /// Whether no client waits for it. A driver may hold these back for longer.
    pub fn is_unawaited(&self) -> bool {
        self.body.is_unawaited()
    }

    /// Whether it belongs to a round of ReadIndex. A leader that gets only these logs entries, but commits none.
    pub fn is_read_index(&self) -> bool {
        use crate::message::Message::{ReadIndex, ReadIndexAck};
        matches!(self.body, PeerMessage::Replica(ReadIndex(_) | ReadIndexAck(..)))
    }

    /// Whether the two are one kind of message, such as a vote. The simulator loses one kind at a time.
    pub fn is_like(&self, other: &Self) -> bool {
        match (&self.body, &other.body) {
            (PeerMessage::Replica(ours), PeerMessage::Replica(theirs)) => ours.is_like(theirs),
            (ours, theirs) => std::mem::discriminant(ours) == std::mem::discriminant(theirs),
        }
    }

    /// Whether a system worker sends it to nodes that are not its neighbours. Such an envelope may
    /// be lost or overtaken, as a shard's may, so it needs no connection of its own.
    pub fn is_broadcast(&self) -> bool {
        use PeerMessage::{Map, MapAnswer, MapChanges, MapQuestion, PressureReport};
        matches!(
            self.body,
            Map(_) | MapChanges(_) | MapQuestion(_) | MapAnswer { .. } | PressureReport(_)
        ) || matches!(self.body, PeerMessage::NumberingAnswer(_))
    }

    /// The commit protocol's message, if that is what this carries.
    pub fn commit_message(&self) -> Option<&kore_commit::Message> {
        match &self.body {
            PeerMessage::Txn(txn) => Some(&txn.message),
            _ => None,
        }
    }

    /// Where the snapshot chunk ends in its file, if the envelope carries one.
    pub fn snapshot_chunk_end(&self) -> Option<CheckpointCursor> {
        match &self.body {
            PeerMessage::Transfer(TransferMessage::Chunk { next, .. }) => Some(next.cursor),
            _ => None,
        }
    }

    /// Adds the epochs that this node has accepted, if the envelope is of a kind that passes them on.
    /// A driver calls it before it sends the envelope.
    pub fn set_holder_epochs(&mut self, accepted: impl Fn(NodeId) -> Option<Epoch>) {
        let holders = match &mut self.body {
            PeerMessage::Replica(message::Message::RecoveryResponse(it)) => &mut it.holders,
            PeerMessage::Replica(message::Message::Raft(it)) => &mut it.holders,
            _ => return,
        };
        holders.iter_mut().for_each(|(node, epoch)| *epoch = accepted(*node));
    }

    /// The epochs that the sender has accepted. A driver delivers the envelope only once it has saved
    /// those of its peers, or later ones. It may drop it meanwhile.
    #[inline(always)]
    pub fn holder_epochs(&self) -> impl Iterator<Item = (NodeId, Epoch)> {
        let holders = match &self.body {
            PeerMessage::Replica(message::Message::RecoveryResponse(it)) => &it.holders[..],
            PeerMessage::Replica(message::Message::Raft(it)) => &it.holders[..],
            _ => &[],
        };
        holders.iter().filter_map(|&(node, epoch)| Some((node, epoch?)))
    }

    /// Appends the encoding to `out`. Framing is up to the driver.
    pub fn encode(&self, out: &mut Vec<u8>) {
        self.body.encode(self.group, out);
    }

    pub fn decode(mut bytes: &[u8]) -> Result<Self, Corrupt> {
        Self::take(&mut bytes)
    }

    /// Decodes the first of several consecutive envelopes, and advances `bytes` past it.
    #[inline]
    pub fn take(bytes: &mut &[u8]) -> Result<Self, Corrupt> {
        let (group, encoded) = Self::take_encoded(bytes)?;
        Self::read_then(group, encoded, |envelope| envelope)
    }

    /// Decodes an envelope from [`Self::take_encoded`], and passes it on. If `then` is inlined, each of Raft's
    /// common messages goes straight to its handler, and is never moved as an enum.
    #[inline(always)]
    pub(crate) fn read_then<R>(
        group: GroupId,
        encoded: &[u8],
        mut then: impl FnMut(Self) -> R,
    ) -> Result<R, Corrupt> {
        let taken = match encoded[HEADER_BYTES..] {
            [REPLICA_TAG, ref rest @ ..] => message::Message::read_then(
                &mut Reader(rest),
                #[inline(always)]
                |message| then(Self { group, body: message.into() }),
            ),
            ref other => Reader(other).read().map(|body| then(Self { group, body })),
        };
        taken.ok_or_else(|| Corrupt::new("an envelope is malformed"))
    }

    /// Whether it passes between two replicas of a group, as entries do.
    pub fn is_between_replicas(&self) -> bool {
        matches!(self.body, PeerMessage::Replica(_))
    }

    /// The same, of an envelope from [`Self::take_encoded`].
    pub fn is_encoded_between_replicas(encoded: &[u8]) -> bool {
        encoded.get(HEADER_BYTES) == Some(&REPLICA_TAG)
    }

    /// Like [`Self::take`], but returns the envelope still encoded, with its group.
    #[inline]
    pub fn take_encoded<'a>(bytes: &mut &'a [u8]) -> Result<(GroupId, &'a [u8]), Corrupt> {
        let cut_short = || Corrupt::new("an envelope is cut short");
        let header = u64::from_le_bytes(*bytes.first_chunk().ok_or_else(cut_short)?);
        let group = match (header >> u32::BITS) as u32 {
            CONTROL_GROUP => GroupId::Control,
            group => RaftGroupId(group).into(),
        };
        Ok((group, bytes.split_off(..HEADER_BYTES + header as u32 as usize).ok_or_else(cut_short)?))
    }
}
