//! Everything that enters and leaves a [`super::Dispatcher`].
//!
//! A driver keeps one connection to each node. It loses nothing on it without saying so, and
//! passes on nothing more from a connection once that has failed or been hung up.

use std::sync::Arc;
use std::time::Duration;

use kore_control::MetadataProposal;
use kore_model::{NodeId, PartitionId, NotAttempted, Request, Response, Timestamp};
use kore_wire::{AlterCluster, Call, ClusterDescription, Leadership};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClientTask {
    Request(Arc<Request>),
    AlterCluster(MetadataProposal),
    /// Brings the map up to date, from the control group's leader if there is one. It is answered
    /// by [`Response::Changed`].
    Refresh,
}

impl From<Request> for ClientTask {
    fn from(request: Request) -> Self {
        Self::Request(Arc::new(request))
    }
}

/// `W` is the driver's own name for somebody who waits.
#[derive(Debug)]
pub enum Input<W> {
    /// Gets exactly one [`Effect::Finish`]. `wall_time` dates the ID of a batch that needs one.
    Submit { waiter: W, task: ClientTask, timeout: Duration, wall_time: Timestamp },
    /// For an [`Effect::Call`], an [`Effect::AskTerm`] or an [`Effect::AlterCluster`].
    Responded { node: NodeId, correlation_id: u64, response: Response },
    /// For an [`Effect::RefreshMetadata`].
    Described { node: NodeId, description: ClusterDescription },
    /// Elections that the node has lately heard of. Nobody asked.
    LeaderUpdates { node: NodeId, leaders: Vec<Leadership> },
    /// Partitions that a node says are hot.
    HotPartitions(Vec<PartitionId>),
    /// Whether the node invites gets that their clients confirm. Nobody asked.
    Capacity { node: NodeId, has_spare: bool },
    /// The connection failed. What was sent on it may have arrived.
    Broken(NodeId),
    /// The connection was never made, so nothing sent on it arrived.
    Unreachable(NodeId),
    /// The node did not let this client log in, so nothing sent on the connection arrived.
    LoginRefused { node: NodeId, why: NotAttempted },
    /// The time that [`super::Dispatcher::timer`] gave has come. An early one does no harm.
    Timer,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Effect<W> {
    Call {
        node: NodeId,
        call: Call<Arc<Request>>,
    },
    /// Ask a follower for its term. `correlation_id` is that of the get that its answer is to confirm.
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
    /// Drop the connection. The next thing sent makes a new one.
    Disconnect(NodeId),
    /// `attempts` is how many copies were sent.
    Finish {
        waiter: W,
        response: Response,
        attempts: u32,
    },
}

/// What a client has done since it was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClientStats {
    /// Batches that have finished, whatever their outcome.
    pub batches: u64,
    /// Copies sent of those batches.
    pub batch_attempts: u64,
    /// Gets, end offsets and amendments that have finished.
    pub others: u64,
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
