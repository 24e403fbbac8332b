//! The receiving half of a link.
//!
//! Responses are read into a thread-local buffer, which stays in the CPU's cache. A connection
//! keeps only the start of a message that has not fully arrived.

use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use kore_tls::MaybeTlsStream;
use kore_wire::{CallResponse, framed, pb};
use prost::Message;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;

use super::{LinkOwner, LinkReport, maps};

const READ_BYTES: usize = 64 << 10;

thread_local! {
    static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES]);
}

/// Turns the bytes of one connection into reports.
pub struct ResponseReader {
    socket: MaybeTlsStream<OwnedReadHalf>,
    unfinished: Vec<u8>,
}

impl ResponseReader {
    pub fn new(socket: MaybeTlsStream<OwnedReadHalf>) -> Self {
        Self { socket, unfinished: Vec::new() }
    }

    pub fn prefetch(&self) {
        kore_model::prefetch(std::slice::from_ref::<TcpStream>(self.socket.tcp().as_ref()));
    }

    /// Reads once, and reports each whole response. The end of the connection is an error. After a
    /// read that did not fill the buffer, Tokio makes no system call until more data arrives.
    pub fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        owner: &impl LinkOwner,
    ) -> Poll<io::Result<()>> {
        BUFFER.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(buffer);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut buffer))?;
            match buffer.filled() {
                [] => return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into())),
                read if self.unfinished.is_empty() => self.unfinished = take(read, owner)?.to_vec(),
                read => {
                    self.unfinished.extend_from_slice(read);
                    let rest = take(&self.unfinished, owner)?;
                    if rest.len() < self.unfinished.len() {
                        self.unfinished = rest.to_vec();
                    } else {
                        owner.report(LinkReport::Heard);
                    }
                }
            }
            Poll::Ready(Ok(()))
        })
    }
}

/// Reports the complete responses in `bytes`, and returns the rest.
fn take<'a>(mut bytes: &'a [u8], owner: &impl LinkOwner) -> io::Result<&'a [u8]> {
    while let Some(message) = framed::take(&mut bytes)? {
        if let Some((correlation_id, response)) = framed::usual_response(message) {
            owner.report(LinkReport::Responded { correlation_id, response });
            continue;
        }
        let message = pb::CallResponse::decode(message)?;
        if let Some(has_spare) = message.has_spare_capacity {
            owner.report(LinkReport::Capacity { has_spare });
        }
        owner.report(translate(message).map_err(io::Error::other)?);
    }
    Ok(bytes)
}

fn translate(message: pb::CallResponse) -> Result<LinkReport, kore_model::Invalid> {
    Ok(match message.response {
        Some(pb::call_response::Response::Description(description)) => {
            LinkReport::Described(maps::share((*description).try_into()?))
        }
        Some(pb::call_response::Response::LeaderUpdates(updates)) if updates.encoded_len() == 0 => {
            LinkReport::Heard
        }
        Some(pb::call_response::Response::LeaderUpdates(updates)) if !updates.shares.is_empty() => {
            LinkReport::Shares(framed::shares_in(updates))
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
