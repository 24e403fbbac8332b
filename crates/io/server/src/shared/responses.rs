//! Routes a worker's response back to the connection or task that waits for it.

use std::sync::Arc;

use kore_model::Response;
use kore_wire::{CallResponse, pb};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::client_connection::ConnectionId;
use super::inbox::Inbox;
use super::node::Node;
use super::response_queue::GrpcResponseQueue;

/// Who waits for a job's response: one call of a pipeline, or a task.
pub enum ReplyTo {
    Pipeline { sink: ResponseSink, correlation_id: u64 },
    Task(oneshot::Sender<Response>),
}

/// Where a pipeline's responses go: to a framed connection through its worker's inbox, or to a gRPC
/// stream.
pub enum ResponseSink {
    Framed(&'static Inbox, ConnectionId),
    Grpc(Arc<GrpcResponseQueue>),
}

/// A response that has yet to be encoded. Until then it is small, or shares its values with the
/// table.
pub enum PendingResponse {
    Call(CallResponse),
    /// A response whose values are copies. The permit counts them until its connection has taken
    /// it.
    Copied(Box<(CallResponse, OwnedSemaphorePermit)>),
    Description {
        correlation_id: u64,
        known_version: u64,
    },
    /// A response with no form in the model's [`Response`]. A large one has a permit, as in
    /// [`Self::Copied`].
    Message(Box<(pb::CallResponse, Option<OwnedSemaphorePermit>)>),
}

/// The responses of one thread's iteration, gathered so that each destination is woken once.
#[derive(Default)]
pub struct ResponseBatch {
    /// Indexed by the worker that serves the connection.
    for_workers: Vec<Option<ForWorker>>,
    for_tasks: Vec<(ReplyTo, Response)>,
}

type ForWorker = (&'static Inbox, Vec<(ConnectionId, PendingResponse)>);

impl ReplyTo {
    pub fn deliver(self, response: Response) {
        match self {
            Self::Pipeline { sink, correlation_id } => {
                sink.deliver(PendingResponse::new(correlation_id, response))
            }
            Self::Task(sender) => _ = sender.send(response),
        }
    }
}

impl ResponseSink {
    pub fn deliver(&self, pending: PendingResponse) {
        match self {
            Self::Framed(inbox, connection) => inbox.post_responses([(*connection, pending)]),
            Self::Grpc(responses) => responses.push(pending),
        }
    }
}

impl PendingResponse {
    pub fn new(correlation_id: u64, response: Response) -> Self {
        Self::Call(CallResponse { correlation_id, generated_id: None, response })
    }

    pub fn without_permit(self) -> Self {
        match self {
            Self::Copied(copied) => Self::Call(copied.0),
            Self::Message(message) => Self::Message(Box::new((message.0, None))),
            other => other,
        }
    }

    pub fn into_proto(self, node: &Node) -> pb::CallResponse {
        match self {
            Self::Call(call) => call.into(),
            Self::Copied(copied) => copied.0.into(),
            Self::Message(message) => message.0,
            Self::Description { correlation_id, known_version } => {
                let description = Box::new(node.describe(known_version));
                let response = Some(pb::call_response::Response::Description(description));
                pb::CallResponse { correlation_id, response, ..Default::default() }
            }
        }
    }
}

impl ResponseBatch {
    pub fn put(&mut self, to: ReplyTo, response: Response) {
        let ReplyTo::Pipeline { sink: ResponseSink::Framed(inbox, connection), correlation_id } =
            to
        else {
            return self.for_tasks.push((to, response));
        };
        if self.for_workers.len() <= inbox.worker.0 {
            self.for_workers.resize_with(inbox.worker.0 + 1, || None);
        }
        let (_, responses) = self.for_workers[inbox.worker.0].get_or_insert((inbox, Vec::new()));
        responses.push((connection, PendingResponse::new(correlation_id, response)));
    }

    pub fn send(&mut self, clients: &tokio::runtime::Handle) {
        for (inbox, responses) in self.for_workers.iter_mut().flatten() {
            if !responses.is_empty() {
                inbox.post_responses(responses.drain(..));
            }
        }
        if !self.for_tasks.is_empty() {
            // One task wakes all the others, because that is far cheaper from inside their runtime.
            let replies = std::mem::take(&mut self.for_tasks).into_iter();
            clients.spawn(async { replies.for_each(|(to, response)| to.deliver(response)) });
        }
    }
}
