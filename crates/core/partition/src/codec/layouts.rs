//! The order of the fields, and the numbers of the common variants, of each type that has a [`super::Codec`].

use kore_model::{
    EventOffset, FinalOutcome, NodeId, Offset, PartitionId, RaftGroupId, Receipt, Row, StreamId,
    StreamPartition, TableId, Term, Timestamp, Version, WriteResult,
};

use crate::checkpoint::Item;
use crate::part::ExpectRef;
use crate::table::RowRef;
use crate::{CommitTime, DecideResult, IdLifetime};

crate::codec_structs! {
    struct CommitTime { 0 }
    struct NodeId { 0 }
    struct Offset { 0 }
    struct PartitionId { 0 }
    struct RaftGroupId { 0 }
    struct StreamId { 0 }
    struct StreamPartition { 0 }
    struct TableId { 0 }
    struct Term { 0 }
    struct Timestamp { 0 }
    struct Version { 0 }
    struct kore_model::Add { delta, floor, ceiling }
    struct EventOffset { partition, offset }
    struct kore_time::FollowerTime { elapsed, steady_since, woke, is_apart, disputed, is_in_doubt }
    struct Receipt { reads, writes, events }
    struct RowRef<'a> { key, version, expires, value }
}

crate::codec_enums! {
    enum DecideResult { 0 => Final { 0: outcome } }
    enum ExpectRef<'a> { 0 => Absent {}, 1 => Present {}, 2 => Version { 0: version } }
    enum FinalOutcome { 0 => Ok { 0: receipt } }
    enum IdLifetime { 0 => Generated { created } }
    enum Item<'a> { 0 => Row { 0: table, 1: row }, 1 => Tombstone { 0: table, 1: key } }
    enum WriteResult { 0 => Version { 0: version }, 2 => Added {} }
}

crate::codec_derived!(Row, &'a str);
