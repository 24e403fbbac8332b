//! Everything that enters and leaves a [`super::Dispatcher`].
//!
//! A driver keeps one connection to each node. It loses nothing on it without saying so, and
//! passes on nothing more from a connection once that has failed or been hung up.

use std::time::Duration;

use kore_control::Proposal;
use kore_model::{NodeId, Request, Response, Timestamp};
use kore_wire::{Amend, Call, Description};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Task {
    Request(Request),
    Amend(Proposal),
    /// Brings the map up to date, from the control group's leader if there is one. It is answered
    /// by [`Response::Changed`].
    Refresh,
}

/// `W` is the driver's own name for somebody who waits.
#[derive(Debug)]
pub enum Input<W> {
    /// Gets exactly one [`Effect::Finish`]. `wall` dates the ID of a batch that needs one.
    Submit { waiter: W, task: Task, timeout: Duration, wall: Timestamp },
    /// For an [`Effect::Call`] or an [`Effect::Amend`].
    Answered { node: NodeId, number: u64, response: Response },
    /// For an [`Effect::Survey`].
    Described { node: NodeId, description: Description },
    /// The connection failed. What was sent on it may have arrived.
    Broken(NodeId),
    /// The connection was never made, so nothing sent on it arrived.
    Unreachable(NodeId),
    /// The time that [`super::Dispatcher::alarm`] gave has come. An early one does no harm.
    Alarm,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Effect<W> {
    Call {
        node: NodeId,
        call: Call,
    },
    Amend {
        node: NodeId,
        number: u64,
        amend: Amend,
    },
    /// Ask the node to describe the cluster.
    Survey {
        node: NodeId,
        known_version: u64,
    },
    /// Drop the connection. The next thing sent makes a new one.
    Hangup(NodeId),
    /// `attempts` is how many copies were sent.
    Finish {
        waiter: W,
        response: Response,
        attempts: u32,
    },
}

/// What a client has done since it was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// Batches that have finished, whatever their outcome.
    pub batches: u64,
    /// Copies sent of those batches.
    pub batch_attempts: u64,
    /// Gets, end offsets and amendments that have finished.
    pub others: u64,
    pub other_attempts: u64,
    pub surveys: u64,
}

impl Counts {
    pub(super) fn record(&mut self, task: &Task, attempts: u32) {
        let (calls, copies) = match task {
            Task::Request(Request::Batch(_)) => (&mut self.batches, &mut self.batch_attempts),
            Task::Request(_) | Task::Amend(_) => (&mut self.others, &mut self.other_attempts),
            Task::Refresh => return,
        };
        *calls += 1;
        *copies += u64::from(attempts);
    }
}
