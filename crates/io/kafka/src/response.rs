//! A response as bytes, in pieces, so that stored record batches are sent from where they lie.

use std::io::IoSlice;

use bytes::{BufMut, Bytes, BytesMut};
use futures::FutureExt;
use kafka_protocol::messages::ResponseHeader;
use kafka_protocol::protocol::Encodable;
use kore_budget::MemoryClaim;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

use crate::error::Hangup;
use crate::frame::TRAVEL_TIME_MAX;
use crate::request::Head;

/// Less is cheaper to copy than to hand to the kernel as a piece of its own.
const SHARED_BYTES_MIN: usize = 2 << 10;

pub struct Response {
    pieces: Vec<Bytes>,
    /// The last piece.
    pub open: BytesMut,
}

impl Response {
    pub fn to(head: &Head) -> Result<Self, Hangup> {
        let mut open = BytesMut::new();
        let header = ResponseHeader::default().with_correlation_id(head.correlation);
        header.encode(&mut open, head.key.response_header_version(head.version))?;
        Ok(Self { pieces: Vec::new(), open })
    }

    pub fn new(head: &Head, body: &impl Encodable) -> Result<Self, Hangup> {
        let mut response = Self::to(head)?;
        body.encode(&mut response.open, head.version)?;
        Ok(response)
    }

    pub fn share(&mut self, bytes: Bytes) {
        if bytes.len() < SHARED_BYTES_MIN {
            self.open.put_slice(&bytes);
        } else {
            self.pieces.extend([self.open.split().freeze(), bytes]);
        }
    }

    /// All of it after its length, for a response that is known to be small.
    pub fn into_frame(mut self) -> Vec<u8> {
        self.pieces.push(self.open.freeze());
        let body = self.pieces.concat();
        [&(body.len() as u32).to_be_bytes()[..], &body].concat()
    }

    pub async fn send(
        mut self,
        socket: &mut (impl AsyncWrite + Unpin),
        claim: &mut MemoryClaim,
    ) -> Result<(), Hangup> {
        self.pieces.push(self.open.freeze());
        let len: usize = self.pieces.iter().map(Bytes::len).sum();
        let length = (len as u32).to_be_bytes();
        let pieces = self.pieces.iter().map(|piece| &piece[..]);
        let mut slices: Vec<_> =
            [&length[..]].into_iter().chain(pieces).map(IoSlice::new).collect();
        let write = async {
            let mut rest = &mut slices[..];
            while !rest.is_empty() {
                // Only what the kernel does not take at once counts against the budget.
                let written = match socket.write_vectored(rest).now_or_never() {
                    Some(written) => written?,
                    None => {
                        claim.set(len)?;
                        socket.write_vectored(rest).await?
                    }
                };
                IoSlice::advance_slices(&mut rest, written);
            }
            claim.clear();
            Ok(())
        };
        timeout(TRAVEL_TIME_MAX, write).await.map_err(|_| Hangup::Stalled)?
    }
}
