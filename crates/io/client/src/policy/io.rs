//! The inputs and effects of a [`super::Dispatcher`].
//!
//! The driver keeps one connection to each node. It must report any loss on a connection, and must
//! deliver nothing more from a connection once that has failed or been closed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kore_control::{GroupId, MetadataProposal};
use kore_model::{
    NodeId, NotAttempted, PartitionId, RaftGroupId, Request, Response, Share, Timestamp,
};
use kore_wire::{AlterCluster, Call, ClusterDescription, Leadership};

/// What a caller asks the dispatcher to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClientTask {
    Request(Arc<Request>),
    AlterCluster(MetadataProposal),
    /// Updates the map, from the control group's leader if there is one. The response is
    /// [`Response::Changed`].
    Refresh,
}

impl ClientTask {
    /// Whether it is a batch for which the dispatcher will generate a request ID.
    pub fn lacks_id(&self) -> bool {
        matches!(self, Self::Request(request)
            if matches!(&**request, Request::Batch(it) if it.id.is_none() && !it.is_read_only()))
    }
}

impl From<Request> for ClientTask {
    fn from(request: Request) -> Self {
        Self::Request(Arc::new(request))
    }
}

/// An event for the dispatcher. `W` is the driver's handle for a waiting caller.
#[derive(Debug)]
pub enum Input<W> {
    /// A new call, which gets exactly one [`Effect::Finish`]. `wall_time` is read only if the task
    /// [lacks an ID](ClientTask::lacks_id).
    Submit { waiter: W, task: ClientTask, timeout: Duration, wall_time: Timestamp },
    /// The response to an [`Effect::Call`], an [`Effect::AskTerm`] or an [`Effect::AlterCluster`].
    Responded { node: NodeId, correlation_id: u64, response: Response },
    /// The response to an [`Effect::RefreshMetadata`].
    Described { node: NodeId, description: ClusterDescription },
    /// Leader changes that the node sent without being asked.
    LeaderUpdates { node: NodeId, leaders: Vec<Leadership> },
    /// Partitions that a node reports as hot.
    HotPartitions(Vec<PartitionId>),
    /// The shares of requests that overloaded groups take.
    Shares(Vec<(RaftGroupId, Share)>),
    /// Whether the node has the capacity for gets that the client confirms.
    Capacity { node: NodeId, has_spare: bool },
    /// A large call or response is on its way, and has made progress.
    Heard(NodeId),
    /// The connection failed. What was sent on it may have arrived.
    Broken(NodeId),
    /// The connection was never made, so nothing sent on it arrived.
    Unreachable(NodeId),
    /// The node did not let this client log in, so nothing sent on the connection arrived.
    LoginRefused { node: NodeId, why: NotAttempted },
    /// The requests for these groups are to end now, as they would at their deadlines.
    Expire(Arc<BTreeSet<GroupId>>),
    /// The time from [`super::Dispatcher::next_timer`] has come. An early timer does no harm.
    Timer,
}

/// Something that the driver must do.
#[derive(Debug, PartialEq, Eq)]
pub enum Effect<W> {
    Call {
        node: NodeId,
        call: Call<Arc<Request>>,
    },
    /// Ask a follower for its term. The correlation ID is that of the get to be confirmed.
    AskTerm {
        node: NodeId,
        correlation_id: u64,
        partition: PartitionId,
    },
    AlterCluster {
        node: NodeId,
        correlation_id: u64,
        request: AlterCluster,
    },
    /// Ask the node to describe the cluster.
    RefreshMetadata {
        node: NodeId,
        known_version: u64,
    },
    /// Close the connection. The next message to the node opens a new one.
    Disconnect(NodeId),
    /// Give the caller its response.
    Finish {
        waiter: W,
        response: Response,
    },
}

/// What a response will need, in the order in which each part holds the addresses of the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PrefetchDepth {
    Client,
    Calls,
    /// Each call's request and waiter.
    Callers,
    BatchParts,
}

/// Counts of what a client has done since it was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClientStats {
    /// Batches that have finished, whatever their outcome.
    pub batches: u64,
    /// Copies sent of those batches.
    pub batch_attempts: u64,
    /// Gets, end offsets and metadata changes that have finished.
    pub others: u64,
    /// Copies sent of those requests.
    pub other_attempts: u64,
    pub metadata_refreshes: u64,
}

impl ClientStats {
    pub(super) fn record(&mut self, task: &ClientTask, attempts: u32) {
        let (calls, copies) = match task {
            ClientTask::Request(request) if matches!(**request, Request::Batch(_)) => {
                (&mut self.batches, &mut self.batch_attempts)
            }
            ClientTask::Request(_) | ClientTask::AlterCluster(_) => {
                (&mut self.others, &mut self.other_attempts)
            }
            ClientTask::Refresh => return,
        };
        *calls += 1;
        *copies += u64::from(attempts);
    }
}
