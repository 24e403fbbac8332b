//! The order of the fields, and the numbers of the common variants, of each type that has a [`Codec`].

use kore_model::{
    AbortReason, EventLogId, EventOffset, FinalOutcome, NodeId, Offset, PartitionId, RaftGroupId,
    Receipt, Row, StreamId, StreamPartition, TableId, Term, Timestamp, Version, WriteResult,
};

use crate::checkpoint::Item;
use crate::part::ExpectRef;
use crate::results::PartResult;
use crate::table::RowRef;
use crate::{
    Ack, ApplyPosition, Attempt, CommitTime, Decide, DecideResult, Decision, IdLifetime, KeyRef,
    PartResults, Participant, Priority, RequestIdPart, SessionId, Vote,
};

crate::codec_structs! {
    struct ApplyPosition { 0 }
    struct CommitTime { 0 }
    struct NodeId { 0 }
    struct Offset { 0 }
    struct PartitionId { 0 }
    struct RaftGroupId { 0 }
    struct SessionId { 0 }
    struct StreamId { 0 }
    struct StreamPartition { 0 }
    struct TableId { 0 }
    struct Term { 0 }
    struct Timestamp { 0 }
    struct Version { 0 }
    struct kore_model::Add { delta, floor, ceiling }
    struct Attempt { home, term, session, sequence }
    struct EventLogId { stream, partition }
    struct EventOffset { partition, offset }
    struct kore_time::FollowerTime { elapsed, steady_since, woke, is_apart, disputed, is_in_doubt }
    struct KeyRef<'a> { table, bytes }
    struct Participant { group, position, has_id, has_events }
    struct Priority { arrived, first }
    struct Receipt { reads, writes, events }
    struct RequestIdPart { digest, fingerprint, lifetime }
    struct RowRef<'a> { key, version, expires, value }
    struct Decide { attempt, priority, sub_batch, votes, participants }
}

crate::codec_enums! {
    enum Ack { 1 => Resolved {} }
    enum DecideResult { 0 => Final { 0: outcome } }
    enum Decision { 0 => Abort {}, 2 => Commit { 0: receipt } }
    enum ExpectRef<'a> { 0 => Absent {}, 1 => Present {}, 2 => Version { 0: version } }
    enum FinalOutcome { 0 => Ok { 0: receipt } }
    enum IdLifetime { 0 => Generated { created } }
    enum Item<'a> { 0 => Row { 0: table, 1: row }, 1 => Tombstone { 0: table, 1: key } }
    enum PartResult { 1 => Write { 0: written }, 2 => Event { 0: offset } }
    enum Result<PartResults, AbortReason> { 0 => Ok { 0: results } }
    enum Vote { 0 => Yes { position, results } }
    enum WriteResult { 0 => Version { 0: version }, 2 => Added {} }
}

crate::codec_derived!(PartResults, Row, &'a str);
