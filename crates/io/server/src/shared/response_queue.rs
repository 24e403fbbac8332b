//! The responses that one pipeline's client has yet to take. They count against the node's memory
//! budget. See `journal/client-memory.md`.

use std::collections::VecDeque;
use std::task::Waker;

use futures::task::AtomicWaker;
use kore_budget::{BudgetExceeded, ClientMemory, Evictor, MemoryClaim, PROGRESS_BYTES};
use kore_model::{AbortReason, FinalOutcome, FoundState, Response};
use kore_wire::pb;
use parking_lot::Mutex;
use prost::Message;

use super::inbox::BUSY;
use super::responses::PendingResponse;

/// Beyond this many queued bytes, a response with a large copied value is replaced by `BUSY`. The
/// client can ask again, and keeps its connection.
const COPIES_BYTES_MAX: usize = 8 << 20;
/// About the size of a term report with its lists of nodes, for a group of five.
const TERM_REPORT_BYTES: usize = 192;

/// Responses in the order in which they are to be sent.
pub struct ResponseQueue {
    /// Each response, with the bytes that it counts for.
    responses: VecDeque<(PendingResponse, usize)>,
    bytes: usize,
    claim: MemoryClaim,
}

/// The [`ResponseQueue`] of a gRPC pipeline. Any thread pushes to it, and the stream's task pops.
pub struct GrpcResponseQueue {
    queue: Mutex<ResponseQueue>,
    evictor: Evictor,
    waker: AtomicWaker,
}

impl GrpcResponseQueue {
    pub fn new(memory: &ClientMemory, evictor: Evictor) -> Self {
        let queue = ResponseQueue::new(memory.responses.claim(&evictor)).into();
        Self { queue, evictor, waker: AtomicWaker::new() }
    }

    /// Takes the next response, and has `waker` woken when another arrives.
    pub fn pop(&self, waker: &Waker) -> Option<PendingResponse> {
        self.waker.register(waker);
        self.queue.lock().pop()
    }

    pub fn push(&self, pending: PendingResponse) {
        if self.evictor.is_evicted() || self.queue.lock().push(pending).is_err() {
            return self.evictor.evict();
        }
        self.waker.wake();
    }
}

impl ResponseQueue {
    pub fn new(claim: MemoryClaim) -> Self {
        Self { responses: VecDeque::new(), bytes: 0, claim }
    }

    pub fn is_empty(&self) -> bool {
        self.responses.is_empty()
    }

    pub fn push(&mut self, pending: PendingResponse) -> Result<(), BudgetExceeded> {
        let (mut pending, mut copied) = (pending.without_permit(), 0);
        if let PendingResponse::Call(call) = &mut pending {
            copied = copied_bytes(&call.response);
            let is_row = matches!(
                call.response,
                Response::Row(_) | Response::Unconfirmed(_) | Response::Scanned(_)
            );
            if is_row && copied > PROGRESS_BYTES && self.bytes > COPIES_BYTES_MAX {
                (call.response, copied) = (Response::NotAttempted(BUSY), 0);
            }
        } else if let PendingResponse::Message(message) = &pending {
            copied = message_bytes(&message.0);
        }
        // The entry counts twice, because the queue grows by doubling.
        let bytes = 2 * size_of::<PendingResponse>() + copied;
        self.responses.push_back((pending, bytes));
        self.bytes += bytes;
        self.update_claim()
    }

    pub fn pop(&mut self) -> Option<PendingResponse> {
        let (pending, bytes) = self.responses.pop_front()?;
        self.bytes -= bytes;
        // A claim that shrinks fails only for a connection that has been told to close.
        _ = self.update_claim();
        if self.responses.is_empty()
            && self.responses.capacity() * size_of::<PendingResponse>() > PROGRESS_BYTES
        {
            self.responses = VecDeque::new();
        }
        Some(pending)
    }

    /// Updates the claim in coarse steps, so that a client that keeps up never takes the budget's
    /// lock.
    fn update_claim(&mut self) -> Result<(), BudgetExceeded> {
        let bytes = self.bytes / PROGRESS_BYTES * PROGRESS_BYTES;
        if bytes == self.claim.bytes() { Ok(()) } else { self.claim.set(bytes) }
    }
}

/// About the memory that a message takes before it is encoded. Its lists have short elements, which
/// are several times larger in memory than on the wire.
pub fn message_bytes(message: &pb::CallResponse) -> usize {
    size_of_val(message) + 4 * message.encoded_len()
}

/// The memory that dropping the response would free. A row that is shared with the table counts for
/// none.
pub fn copied_bytes(response: &Response) -> usize {
    match response {
        Response::Row(Some(row)) if row.value.is_unique() => row.value.len(),
        Response::Unconfirmed(read) => {
            let copy = read.row.as_ref().filter(|row| row.value.is_unique());
            size_of_val(&**read) + TERM_REPORT_BYTES + copy.map_or(0, |row| row.value.len())
        }
        Response::Term(_) => TERM_REPORT_BYTES,
        Response::Scanned(page) => {
            let bytes: usize = page.rows.iter().map(|it| it.key.len() + it.row.value.len()).sum();
            bytes + size_of_val(&*page.rows) + page.cursor.len()
        }
        Response::Final(outcome) | Response::Replayed(outcome) => outcome_bytes(outcome),
        _ => 0,
    }
}

fn outcome_bytes(outcome: &FinalOutcome) -> usize {
    match outcome {
        Ok(receipt) => {
            let values: usize = receipt.reads.iter().flatten().map(|row| row.value.len()).sum();
            values
                + size_of_val(&*receipt.reads)
                + size_of_val(&*receipt.writes)
                + size_of_val(&*receipt.events)
        }
        Err(AbortReason::ConditionFailed {
            found: FoundState::Present { value: Some(value), .. },
            ..
        }) => value.len(),
        _ => 0,
    }
}
