//! What applying a command has to tell. Every replica publishes; only the leader acts on the rest.

use kore_model::{Event, Offset, Rejection, StreamId, Timestamp, Verdict};
use serde::{Deserialize, Serialize};

use crate::{Attempt, Position, Repeat, Results};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    /// Of a Prepare. With no vote it is queued for locks, and votes when it gets them.
    Prepared {
        attempt: Attempt,
        vote: Option<Vote>,
    },
    /// Of a Decide or a Complete.
    Ruled {
        attempt: Attempt,
        ruling: Ruling,
    },
    /// Of a Resolve. Nobody waits to hear of an abort.
    Resolved {
        attempt: Attempt,
        ack: Option<Ack>,
    },
    Published {
        stream: StreamId,
        offset: Offset,
        time: Timestamp,
        event: Event,
    },
    Unpublished {
        stream: StreamId,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Vote {
    /// The intent at `position` holds the share, and nothing can now stop it from applying.
    Yes { position: Position, results: Results },
    /// If the share has the request ID, the intent at `position` holds it for the rejection.
    No { position: Option<Position>, rejection: Rejection },
    /// The request ID settles the matter, whatever the other votes say.
    Repeat(Repeat),
    /// An older batch is in the way. This says nothing of the conditions: that batch may abort.
    Conflict,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ruling {
    /// Final. There is a record if any participant must be told.
    Verdict(Verdict),
    /// Committed, with a record, but events away from home need offsets before the reply.
    Placing,
    /// The command did nothing, as the request ID settles the matter.
    Repeat(Repeat),
    /// The command did nothing, as an older batch is in the way.
    Conflict,
    /// The command did nothing but take a place in the queue behind younger batches.
    Queued,
    /// The queue has cleared, and the locks are reserved. Propose the command again.
    Reserved,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ack {
    /// The share's events have these offsets.
    Placed(Results),
    /// The intent is gone for good.
    Settled,
}
