//! Bounds the answers that have been encoded, and that their clients have yet to take.
//!
//! HTTP/2 holds one for each stream, and a client may open any number of streams and read none.
//! So does each framed connection. While the node's backlog is full, a large answer ends its stream
//! or its connection. Small ones are not counted, so stalled consumers cost no writer its answers.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use http_body::{Body as _, Frame};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tonic::Status;
use tonic::body::Body;

/// A thousand of a subscription's largest pushes.
const BYTES_MAX: usize = 512 << 20;
/// Twice what gRPC gathers of a pipeline's answers before it sends them.
pub const SMALL_BYTES: usize = 64 << 10;

type Polled = Poll<Option<Result<Frame<Bytes>, Status>>>;

#[derive(Clone)]
pub struct Backlog(Arc<Semaphore>);

/// Room in the backlog, for as long as it is kept.
pub struct Held(Option<OwnedSemaphorePermit>);

struct Metered {
    backlog: Backlog,
    first: Polled,
    /// `None` once it has been cut off.
    rest: Option<Body>,
}

/// Counts against the backlog until the connection drops it.
struct Counted {
    bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl Backlog {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(BYTES_MAX)))
    }

    pub fn meter(&self, body: Body) -> Body {
        let mut body = Metered { backlog: self.clone(), first: Poll::Pending, rest: Some(body) };
        // At once, or an answer could wait uncounted for a client that grants no window.
        body.first = body.poll_rest(&mut Context::from_waker(Waker::noop()));
        Body::new(body)
    }

    /// Counts the bytes for as long as they are kept. `None` if the backlog is full.
    pub fn count(&self, bytes: Bytes) -> Option<Bytes> {
        Some(match self.hold(bytes.len())?.0 {
            Some(_permit) => Bytes::from_owner(Counted { bytes, _permit }),
            None => bytes,
        })
    }

    /// Likewise, for bytes that are in several pieces.
    pub fn hold(&self, bytes: usize) -> Option<Held> {
        let permit =
            (bytes > SMALL_BYTES).then(|| self.0.clone().try_acquire_many_owned(bytes as u32));
        permit.transpose().ok().map(Held)
    }
}

impl Metered {
    fn poll_rest(&mut self, cx: &mut Context<'_>) -> Polled {
        let Some(rest) = &mut self.rest else { return Poll::Ready(None) };
        Pin::new(rest).poll_frame(cx).map_ok(|frame| match frame.into_data() {
            Ok(bytes) => self.backlog.count(bytes).map_or_else(|| self.cut_off(), Frame::data),
            Err(trailers) => trailers,
        })
    }

    fn cut_off(&mut self) -> Frame<Bytes> {
        self.rest = None;
        let status = Status::resource_exhausted("clients have too many answers yet to read");
        let mut trailers = Default::default();
        status.add_header(&mut trailers).expect("it is plain text");
        Frame::trailers(trailers)
    }
}

impl http_body::Body for Metered {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Polled {
        match std::mem::replace(&mut self.first, Poll::Pending) {
            Poll::Pending => self.poll_rest(cx),
            first => first,
        }
    }

    fn is_end_stream(&self) -> bool {
        let is_spent = matches!(self.first, Poll::Pending | Poll::Ready(None));
        is_spent && self.rest.as_ref().is_none_or(Body::is_end_stream)
    }
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
