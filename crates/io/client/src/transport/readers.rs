//! Reads many links in one task.
//!
//! A process with thousands of clients finds each of them out of the CPU's cache. A response leads
//! from its link to the client, to the call, and then to the caller's task, and each step would wait
//! for memory in turn. So the links that are ready are served together: each step is prefetched for all
//! of them before the next, and their waits overlap. See `journal/responses-together.md`.
//!
//! - A thread has one such task for each runtime in which it opens links. The task ends with its last
//!   link.
//! - A link reads a bounded amount in each turn, so none can starve the others.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::slice::from_ref;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use kore_model::prefetch;
use kore_tls::MaybeTlsStream;
use parking_lot::Mutex;
use tokio::net::tcp::OwnedReadHalf;
use tokio::runtime::{self, Handle};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender, WeakUnboundedSender};

use super::responses::ResponseReader;
use super::{LinkOwner, LinkReport};
use crate::policy::PrefetchDepth;

/// What is prefetched for more links would leave the nearest cache before it is used.
const LINKS_AT_ONCE: usize = 32;

/// Only a link's one waker adds the link to the queue, so the links bound the queue's length.
type Queued = Arc<dyn ReadyLink>;

thread_local! {
    static TASKS: RefCell<Vec<(runtime::Id, WeakUnboundedSender<Queued>)>> =
        const { RefCell::new(Vec::new()) };
}

/// Reports each of a link's responses until the connection ends or a message is invalid, and then
/// reports the link as broken. Dropping it closes the socket's reading half.
pub struct Reading(Queued);

struct LinkReader<O> {
    owner: O,
    ready: UnboundedSender<Queued>,
    /// `None` once it is closed. That ends the cycle through the socket's waker.
    responses: Mutex<Option<ResponseReader>>,
}

/// A [`LinkReader`] of any owner.
trait ReadyLink: Send + Sync {
    fn prefetch(&self, depth: PrefetchDepth);
    fn read(self: Arc<Self>);
    fn close(&self);
}

impl Reading {
    pub fn start(socket: MaybeTlsStream<OwnedReadHalf>, owner: impl LinkOwner) -> Self {
        let responses = Mutex::new(Some(ResponseReader::new(socket)));
        let link = Arc::new(LinkReader { owner, ready: queue_of_this_thread(), responses });
        link.wake_by_ref();
        Self(link)
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl<O: LinkOwner> Wake for LinkReader<O> {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        prefetch(from_ref(&**self));
        self.owner.prefetch(PrefetchDepth::Client);
        let _runtime_may_have_ended = self.ready.send(self.clone());
    }
}

impl<O: LinkOwner> ReadyLink for LinkReader<O> {
    fn prefetch(&self, depth: PrefetchDepth) {
        if depth == PrefetchDepth::Calls {
            self.responses.lock().iter().for_each(ResponseReader::prefetch);
        }
        self.owner.prefetch(depth);
    }

    fn read(self: Arc<Self>) {
        let (mut responses, waker) = (self.responses.lock(), Waker::from(self.clone()));
        let Some(reader) = &mut *responses else { return };
        // The second read normally makes no system call, and only leaves the waker with the socket.
        for _ in 0..2 {
            match reader.poll_read(&mut Context::from_waker(&waker), &self.owner) {
                Poll::Pending => return,
                Poll::Ready(Ok(())) => {}
                Poll::Ready(Err(_)) => {
                    *responses = None;
                    return self.owner.report(LinkReport::Broken);
                }
            }
        }
        waker.wake();
    }

    fn close(&self) {
        *self.responses.lock() = None;
    }
}

fn queue_of_this_thread() -> UnboundedSender<Queued> {
    let runtime = Handle::current().id();
    TASKS.with_borrow_mut(|tasks| {
        tasks.retain(|(_, queue)| queue.upgrade().is_some_and(|it| !it.is_closed()));
        let running = tasks.iter().find(|(id, _)| *id == runtime);
        running.and_then(|(_, queue)| queue.upgrade()).unwrap_or_else(|| {
            let (queue, ready) = mpsc::unbounded_channel();
            tasks.push((runtime, queue.downgrade()));
            tokio::spawn(serve(ready));
            queue
        })
    })
}

async fn serve(mut ready: UnboundedReceiver<Queued>) {
    let mut links = Vec::with_capacity(LINKS_AT_ONCE);
    while ready.recv_many(&mut links, LINKS_AT_ONCE).await > 0 {
        for depth in [PrefetchDepth::Calls, PrefetchDepth::Callers] {
            links.iter().for_each(|link| link.prefetch(depth));
        }
        for link in links.drain(..) {
            // These arrive during the system call.
            link.prefetch(PrefetchDepth::BatchParts);
            // One client's panic must not stop the others.
            if catch_unwind(AssertUnwindSafe(|| link.clone().read())).is_err() {
                link.close();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::SinkExt;
    use kore_model::{Response, Row, Version};
    use kore_wire::{CallResponse, framed, pb};
    use tokio::io::AsyncReadExt;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    fn response(correlation_id: u64) -> Response {
        let value = vec![correlation_id as u8; correlation_id.pow(3) as usize].into();
        Response::Row(Some(Row { value, version: Version(correlation_id), expires: None }))
    }

    async fn respond(far: TcpStream, correlation_ids: impl Iterator<Item = u64>) {
        let (_, mut far) = framed::split::<pb::Call, _>(far);
        for correlation_id in correlation_ids {
            let response = response(correlation_id);
            let message = CallResponse { correlation_id, generated_id: None, response };
            far.send(pb::CallResponse::from(message)).await.unwrap();
        }
    }

    /// Returns the node's end too.
    async fn connect(owner: impl LinkOwner) -> (Reading, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (reading, writing) = near.into_split();
        writing.forget();
        (Reading::start(MaybeTlsStream::plain(reading), owner), listener.accept().await.unwrap().0)
    }

    async fn expect_all_responses_and_then_the_end(count: u64) {
        let (report, mut reports) = mpsc::unbounded_channel();
        let (_reading, far) = connect(move |it| match it {
            LinkReport::Heard => {}
            whole => report.send(whole).unwrap(),
        })
        .await;
        tokio::spawn(respond(far, 0..count));
        for due in 0..count {
            let Some(LinkReport::Responded { correlation_id, response: found }) =
                reports.recv().await
            else {
                panic!()
            };
            assert!(correlation_id == due && found == response(due));
        }
        assert!(matches!(reports.recv().await, Some(LinkReport::Broken)));
    }

    #[tokio::test]
    async fn responses_of_any_size_come_out_whole_and_then_the_end() {
        expect_all_responses_and_then_the_end(70).await;
    }

    #[tokio::test]
    async fn hundreds_of_links_that_are_ready_at_once_all_get_their_responses() {
        futures::future::join_all((0..200).map(|_| expect_all_responses_and_then_the_end(10)))
            .await;
    }

    #[tokio::test]
    async fn a_link_whose_owner_panics_stops_no_other() {
        let (report, mut reports) = mpsc::unbounded_channel();
        let (_other, other_far) = connect(move |it| report.send(it).unwrap()).await;
        let (_reading, mut far) = connect(|_| panic!("on purpose")).await;
        tokio::io::AsyncWriteExt::shutdown(&mut far).await.unwrap();
        assert_eq!(far.read(&mut [0]).await.unwrap(), 0);
        respond(other_far, 0..1).await;
        assert!(matches!(reports.recv().await, Some(LinkReport::Responded { .. })));
    }

    #[tokio::test]
    async fn dropping_a_reading_closes_its_socket() {
        let (reading, mut far) = connect(|_| {}).await;
        tokio::task::yield_now().await;
        drop(reading);
        assert_eq!(far.read(&mut [0]).await.unwrap(), 0);
    }

    #[test]
    fn a_link_is_read_while_another_runtime_of_its_thread_is_idle() {
        let new = || runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (idle, busy) = (new(), new());
        let _open = idle.block_on(connect(|_| {}));
        busy.block_on(expect_all_responses_and_then_the_end(3));
    }
}
