//! Counts gRPC connections against the node's memory budgets.
//!
//! HTTP/2 lets a client open many streams, send half a message on each, and read no response.
//! `tonic` would buffer all of that forever. So this layer assembles each request under a
//! [`MemoryClaim`], claims each response until the socket has taken it, and makes an evicted
//! connection's socket fail. See `journal/client-memory.md`.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

use bytes::Bytes;
use futures::future::BoxFuture;
use http_body::{Body as _, Frame};
use kore_budget::{BudgetExceeded, ClientMemory, Evictor, MemoryClaim};
use kore_wire::MESSAGE_BYTES_MAX;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::{Extensions, Request, Response};
use tonic::transport::server::Connected;
use tower::Service;

/// Each gRPC message begins with a compression flag and a four-byte length.
const PREFIX_BYTES: usize = 5;
/// About how much memory the gRPC library keeps for a stream that waits for its client.
const STREAM_BYTES: usize = 16 << 10;

type Polled = Poll<Option<Result<Frame<Bytes>, Status>>>;

/// A socket that fails once its connection has been evicted.
pub struct EvictableSocket<S> {
    socket: S,
    evictor: Evictor,
}

/// Wraps the bodies of each request that comes on an [`EvictableSocket`], and of its response.
#[derive(Clone)]
pub struct MeteredService<S> {
    pub inner: S,
    pub memory: ClientMemory,
}

/// A request's body, which passes on only whole messages.
struct RequestBody {
    inner: Body,
    /// Bytes that have arrived and have yet to be examined.
    unread: Bytes,
    /// The start of a message whose end has yet to arrive.
    partial: Vec<u8>,
    /// The size of the largest message that was assembled. The library's buffer stays that large
    /// for as long as the stream lasts.
    largest: usize,
    claim: MemoryClaim,
}

/// A response's body, whose frames count against the budget until they have been sent.
struct ResponseBody {
    /// This claim stays empty. Each frame gets its own claim on the same budget and connection.
    claim: MemoryClaim,
    /// The first frame, which is polled early: see [`Self::meter`].
    first: Polled,
    /// The rest of the body, or `None` once the budget has cut it off.
    rest: Option<Body>,
}

impl<S> EvictableSocket<S> {
    pub fn new(socket: S) -> Self {
        Self { socket, evictor: Evictor::default() }
    }

    fn unless_evicted(&mut self, cx: &Context<'_>) -> io::Result<Pin<&mut S>>
    where
        S: Unpin,
    {
        match self.evictor.poll_evicted(cx) {
            Poll::Ready(why) => Err(why.into()),
            Poll::Pending => Ok(Pin::new(&mut self.socket)),
        }
    }
}

impl<S: Connected> Connected for EvictableSocket<S> {
    /// [`MeteredService`] adds these to the extensions of each request.
    type ConnectInfo = Extensions;

    fn connect_info(&self) -> Extensions {
        let mut extensions = Extensions::new();
        extensions.insert(self.socket.connect_info());
        extensions.insert(self.evictor.clone());
        extensions
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for EvictableSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.unless_evicted(cx)?.poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for EvictableSocket<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.unless_evicted(cx)?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.unless_evicted(cx)?.poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.unless_evicted(cx)?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.unless_evicted(cx)?.poll_shutdown(cx)
    }
}

impl<S> Service<Request<Body>> for MeteredService<S>
where
    S: Service<Request<Body>, Response = Response<Body>, Future: Send + 'static>,
{
    type Response = Response<Body>;
    type Error = S::Error;
    type Future = BoxFuture<'static, Result<Response<Body>, S::Error>>;

    fn poll_ready(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), S::Error>> {
        self.inner.poll_ready(cx)
    }

    fn call(&mut self, mut request: Request<Body>) -> Self::Future {
        let extensions = request.extensions_mut();
        let of_socket = extensions.remove::<Extensions>().expect("every socket is evictable");
        extensions.extend(of_socket);
        let evictor = extensions.get().expect("the socket has put it there");
        let (claim, response_claim) =
            (self.memory.requests.claim(evictor), self.memory.responses.claim(evictor));
        let response =
            self.inner.call(request.map(|inner| Body::new(RequestBody::new(inner, claim))));
        Box::pin(async move {
            Ok(response.await?.map(|body| ResponseBody::meter(body, response_claim)))
        })
    }
}

impl RequestBody {
    fn new(inner: Body, claim: MemoryClaim) -> Self {
        Self { inner, unread: Bytes::new(), partial: Vec::new(), largest: 0, claim }
    }

    /// Takes whole messages from the start of the unread bytes. If it returns `None`, all of those
    /// bytes are now in `partial`.
    fn take_messages(&mut self) -> Result<Option<Bytes>, BudgetExceeded> {
        if self.partial.is_empty() {
            let mut end = 0;
            while let Some(len) =
                whole_len(&self.unread[end..]).filter(|len| end + len <= self.unread.len())
            {
                end += len;
            }
            if end > 0 {
                return Ok(Some(self.unread.split_to(end)));
            }
        }
        while !self.unread.is_empty() {
            let whole = whole_len(&self.partial).unwrap_or(PREFIX_BYTES);
            let more = self.unread.split_to(self.unread.len().min(whole - self.partial.len()));
            let len = self.partial.len() + more.len();
            let capacity = self.partial.capacity().max(whole.min(len.next_power_of_two()));
            self.claim.set_receiving(STREAM_BYTES + self.largest + capacity, len)?;
            self.partial.reserve_exact(capacity - self.partial.len());
            self.partial.extend_from_slice(&more);
            if whole_len(&self.partial) == Some(len) {
                self.largest = self.largest.max(len);
                self.claim.set(STREAM_BYTES + self.largest)?;
                return Ok(Some(std::mem::take(&mut self.partial).into()));
            }
        }
        Ok(None)
    }
}

/// Returns the length of the first message, with its prefix. A message that is over the limit is
/// passed on as a bare prefix, which the library then refuses.
fn whole_len(bytes: &[u8]) -> Option<usize> {
    let &[_, length @ ..] = bytes.first_chunk::<PREFIX_BYTES>()?;
    let length = u32::from_be_bytes(length) as usize;
    Some(PREFIX_BYTES + if length <= MESSAGE_BYTES_MAX { length } else { 0 })
}

impl http_body::Body for RequestBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Polled {
        loop {
            if let Some(messages) = self.take_messages().map_err(exhausted)? {
                return Poll::Ready(Some(Ok(Frame::data(messages))));
            }
            let polled = Pin::new(&mut self.inner).poll_frame(cx);
            if polled.is_pending() && self.claim.bytes() == 0 {
                self.claim.set(STREAM_BYTES).map_err(exhausted)?;
            }
            match ready!(polled).transpose()?.map(Frame::into_data) {
                Some(Ok(bytes)) => self.unread = bytes,
                _ if !self.partial.is_empty() => {
                    return Poll::Ready(Some(Err(Status::internal(
                        "the request ends in the middle of a message",
                    ))));
                }
                end => return Poll::Ready(end.and_then(Result::err).map(Ok)),
            }
        }
    }
}

fn exhausted(why: BudgetExceeded) -> Status {
    Status::resource_exhausted(why.to_string())
}

impl ResponseBody {
    fn meter(body: Body, claim: MemoryClaim) -> Body {
        let mut body = Self { claim, first: Poll::Pending, rest: Some(body) };
        // Poll at once, or a response could wait uncounted for a client that grants no flow-control
        // window.
        body.first = body.poll_rest(&mut Context::from_waker(Waker::noop()));
        Body::new(body)
    }

    fn poll_rest(&mut self, cx: &mut Context<'_>) -> Polled {
        let Some(rest) = &mut self.rest else { return Poll::Ready(None) };
        Pin::new(rest).poll_frame(cx).map_ok(|frame| match frame.into_data() {
            Ok(bytes) => self.claim.track(bytes).map_or_else(|why| self.cut_off(why), Frame::data),
            Err(trailers) => trailers,
        })
    }

    fn cut_off(&mut self, why: BudgetExceeded) -> Frame<Bytes> {
        self.rest = None;
        let mut trailers = Default::default();
        exhausted(why).add_header(&mut trailers).expect("it is plain text");
        Frame::trailers(trailers)
    }
}

impl http_body::Body for ResponseBody {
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

#[cfg(test)]
mod tests {
    use kore_budget::MemoryBudget;

    use super::*;

    #[test]
    fn messages_are_passed_on_whole_however_the_bytes_arrive() {
        let message = |len: u32| [&[0][..], &len.to_be_bytes(), &vec![7; len as usize]].concat();
        let sent = [0, 1, 300, 0, 40].map(message).concat();
        for chunk_bytes in 1..=sent.len() {
            let claim = MemoryBudget::new(1 << 20).claim(&Evictor::default());
            let (mut body, mut passed) = (RequestBody::new(Body::empty(), claim), Vec::new());
            for chunk in sent.chunks(chunk_bytes) {
                body.unread = Bytes::copy_from_slice(chunk);
                while let Some(messages) = body.take_messages().unwrap() {
                    passed.extend_from_slice(&messages);
                    assert!([5, 11, 316, 321, 366].contains(&passed.len()));
                }
            }
            assert_eq!(passed, sent);
        }
    }
}
