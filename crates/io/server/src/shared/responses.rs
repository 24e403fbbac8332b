//! The way back from a worker to whoever waits for its response.

use std::sync::Arc;

use kore_model::Response;
use kore_wire::{CallResponse, pb};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::client_connection::ConnectionId;
use super::inbox::Inbox;
use super::node::Node;
use super::response_queue::Dues;

pub enum ReplyTo {
    Pipeline { outlet: Outlet, number: u64 },
    Task(oneshot::Sender<Response>),
}

/// Where a pipeline's answers go.
pub enum Outlet {
    Front(&'static Inbox, ConnectionId),
    Stream(Arc<Dues>),
}

/// An answer that has yet to be encoded. Until then it is small, or shares its values.
pub enum Due {
    Answer(CallResponse),
    /// One with values of its own, which count against the node until its connection has it.
    Copied(Box<(CallResponse, OwnedSemaphorePermit)>),
    Description {
        number: u64,
        known_version: u64,
    },
}

/// The replies of one worker's round.
#[derive(Default)]
pub struct Replies {
    /// By the worker whose thread has the connection.
    for_fronts: Vec<Option<ForFront>>,
    for_tasks: Vec<(ReplyTo, Response)>,
}

type ForFront = (&'static Inbox, Vec<(ConnectionId, Due)>);

impl ReplyTo {
    pub fn deliver(self, response: Response) {
        match self {
            Self::Pipeline { outlet, number } => outlet.deliver(Due::of(number, response)),
            Self::Task(sender) => _ = sender.send(response),
        }
    }
}

impl Outlet {
    pub fn deliver(&self, due: Due) {
        match self {
            Self::Front(inbox, connection) => inbox.post_dues([(*connection, due)]),
            Self::Stream(dues) => dues.push(due),
        }
    }
}

impl Due {
    pub fn of(number: u64, response: Response) -> Self {
        Self::Answer(CallResponse { correlation_id: number, generated_id: None, response })
    }

    pub fn without_permit(self) -> Self {
        match self {
            Self::Copied(copied) => Self::Answer(copied.0),
            other => other,
        }
    }

    pub fn into_answer(self, node: &Node) -> pb::CallResponse {
        match self {
            Self::Answer(answer) => answer.into(),
            Self::Copied(copied) => copied.0.into(),
            Self::Description { number, known_version } => {
                let description = Box::new(node.describe(known_version).into());
                let response = Some(pb::call_response::Response::Description(description));
                pb::CallResponse { correlation_id: number, response, ..Default::default() }
            }
        }
    }
}

impl Replies {
    pub fn put(&mut self, to: ReplyTo, response: Response) {
        let ReplyTo::Pipeline { outlet: Outlet::Front(inbox, connection), number } = to else {
            return self.for_tasks.push((to, response));
        };
        if self.for_fronts.len() <= inbox.worker.0 {
            self.for_fronts.resize_with(inbox.worker.0 + 1, || None);
        }
        let (_, dues) = self.for_fronts[inbox.worker.0].get_or_insert((inbox, Vec::new()));
        dues.push((connection, Due::of(number, response)));
    }

    pub fn send(&mut self, clients: &tokio::runtime::Handle) {
        for (inbox, dues) in self.for_fronts.iter_mut().flatten() {
            if !dues.is_empty() {
                inbox.post_dues(dues.drain(..));
            }
        }
        if !self.for_tasks.is_empty() {
            // One task wakes all the others, which is far cheaper from inside their runtime.
            let replies = std::mem::take(&mut self.for_tasks).into_iter();
            clients.spawn(async { replies.for_each(|(to, response)| to.deliver(response)) });
        }
    }
}
