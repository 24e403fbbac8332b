//! The receiving half of a link.
//!
//! Responses are read into a thread-local buffer, which stays in the CPU's cache. A connection
//! keeps only the start of a message that has not fully arrived.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use kore_tls::MaybeTlsStream;
use kore_wire::{CallResponse, framed, pb};
use prost::Message;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::tcp::OwnedReadHalf;

use super::{LinkOwner, LinkReport, maps};

const READ_BYTES: usize = 64 << 10;

thread_local! {
    static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES]);
    static REPORTS: Cell<Vec<LinkReport>> = const { Cell::new(Vec::new()) };
}

struct ResponseReader<R> {
    socket: MaybeTlsStream<OwnedReadHalf>,
    unfinished: Vec<u8>,
    owner: R,
}

/// Reports each response until the connection ends or a message is invalid, and then reports the
/// link as broken.
pub async fn read(socket: MaybeTlsStream<OwnedReadHalf>, owner: impl LinkOwner) {
    let mut responses = ResponseReader { socket, unfinished: Vec::new(), owner };
    poll_fn(|context| {
        responses.owner.expect_report();
        while ready!(BUFFER.with_borrow_mut(|it| responses.poll_read(context, it))).is_ok() {}
        Poll::Ready(())
    })
    .await;
    responses.owner.report(LinkReport::Broken);
}

impl<R: LinkOwner> ResponseReader<R> {
    /// Reads once. After a read that did not fill the buffer, Tokio makes no system call until more
    /// data arrives.
    fn poll_read(&mut self, context: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<()>> {
        let mut buffer = ReadBuf::new(buffer);
        ready!(Pin::new(&mut self.socket).poll_read(context, &mut buffer))?;
        match buffer.filled() {
            [] => return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into())),
            read if self.unfinished.is_empty() => self.unfinished = self.take(read)?.to_vec(),
            read => {
                self.unfinished.extend_from_slice(read);
                let rest = self.take(&self.unfinished)?;
                if rest.len() < self.unfinished.len() {
                    self.unfinished = rest.to_vec();
                }
            }
        }
        Poll::Ready(Ok(()))
    }

    /// Reports the complete responses in `bytes`, and returns the rest.
    fn take<'a>(&self, bytes: &'a [u8]) -> io::Result<&'a [u8]> {
        let mut reports = REPORTS.take();
        let rest = decode(bytes, &mut reports);
        if !reports.is_empty() {
            self.owner.report_all(reports.drain(..));
        }
        REPORTS.set(reports);
        rest
    }
}

fn decode<'a>(mut bytes: &'a [u8], reports: &mut Vec<LinkReport>) -> io::Result<&'a [u8]> {
    while let Some(message) = framed::take(&mut bytes)? {
        let message = pb::CallResponse::decode(message)?;
        if let Some(has_spare) = message.has_spare_capacity {
            reports.push(LinkReport::Capacity { has_spare });
        }
        reports.push(translate(message).map_err(io::Error::other)?);
    }
    Ok(bytes)
}

fn translate(message: pb::CallResponse) -> Result<LinkReport, kore_model::Invalid> {
    Ok(match message.response {
        Some(pb::call_response::Response::Description(description)) => {
            LinkReport::Described(maps::share((*description).try_into()?))
        }
        Some(pb::call_response::Response::LeaderUpdates(updates)) if updates.leaders.is_empty() => {
            LinkReport::HotPartitions(
                updates.hot_partitions.into_iter().map(kore_model::PartitionId).collect(),
            )
        }
        Some(pb::call_response::Response::LeaderUpdates(updates)) => {
            LinkReport::LeaderUpdates(kore_wire::Leadership::decode_all(updates.leaders))
        }
        _ => {
            let CallResponse { correlation_id, response, .. } = message.try_into()?;
            LinkReport::Responded { correlation_id, response }
        }
    })
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::SinkExt;
    use kore_model::{Response, Row, Version};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    fn response(correlation_id: u64) -> Response {
        let value = vec![correlation_id as u8; correlation_id.pow(3) as usize].into();
        Response::Row(Some(Row { value, version: Version(correlation_id), expires: None }))
    }

    #[tokio::test]
    async fn responses_of_any_size_come_out_whole_and_then_the_end() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (_, mut far) = framed::split::<pb::Call, _>(listener.accept().await.unwrap().0);
        let ((reading, _writing), (report, reports)) =
            (MaybeTlsStream::plain(near).into_split(), mpsc::channel());
        let responding = async move {
            for correlation_id in 0..70 {
                let message = CallResponse {
                    correlation_id,
                    generated_id: None,
                    response: response(correlation_id),
                };
                far.send(pb::CallResponse::from(message)).await.unwrap();
            }
        };
        tokio::join!(responding, read(reading, move |it| report.send(it).unwrap()));

        for due in 0..70 {
            let Ok(LinkReport::Responded { correlation_id, response: found }) = reports.recv()
            else {
                panic!()
            };
            assert!(correlation_id == due && found == response(due));
        }
        assert!(matches!(reports.recv(), Ok(LinkReport::Broken)));
    }
}
