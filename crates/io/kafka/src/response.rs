//! An encoded response, kept in parts so that stored record batches are sent without being copied.

use std::io::IoSlice;

use bytes::{BufMut, Bytes, BytesMut};
use futures::FutureExt;
use kafka_protocol::messages::ResponseHeader;
use kafka_protocol::protocol::Encodable;
use kore_budget::MemoryClaim;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

use crate::error::CloseReason;
use crate::frame::TRANSFER_TIMEOUT;
use crate::request::RequestHead;

/// Fewer bytes are cheaper to copy than to pass to the kernel as a separate part.
const SHARED_BYTES_MIN: usize = 2 << 10;

/// A response that is being built claims memory in steps of this size, so a smaller one claims none.
pub const UNCOUNTED_BYTES: usize = 16 << 10;

/// The bytes of one response, without its length prefix.
pub struct EncodedResponse {
    parts: Vec<Bytes>,
    /// The last part, to which the encoder appends.
    pub buffer: BytesMut,
}

impl EncodedResponse {
    pub fn with_header(head: &RequestHead) -> Result<Self, CloseReason> {
        let mut buffer = BytesMut::new();
        let header = ResponseHeader::default().with_correlation_id(head.correlation);
        header.encode(&mut buffer, head.key.response_header_version(head.version))?;
        Ok(Self { parts: Vec::new(), buffer })
    }

    pub fn new(head: &RequestHead, body: &impl Encodable) -> Result<Self, CloseReason> {
        let mut response = Self::with_header(head)?;
        body.encode(&mut response.buffer, head.version)?;
        Ok(response)
    }

    /// Appends bytes, without copying them unless they are few.
    pub fn put_shared(&mut self, bytes: Bytes) {
        if bytes.len() < SHARED_BYTES_MIN {
            self.buffer.put_slice(&bytes);
        } else {
            self.parts.extend([self.buffer.split().freeze(), bytes]);
        }
    }

    /// Copies the length prefix and the response into one buffer. It is for responses that are
    /// known to be small.
    pub fn into_frame(mut self) -> Vec<u8> {
        self.parts.push(self.buffer.freeze());
        let body = self.parts.concat();
        [&(body.len() as u32).to_be_bytes()[..], &body].concat()
    }

    pub async fn send(
        mut self,
        socket: &mut (impl AsyncWrite + Unpin),
        claim: &mut MemoryClaim,
    ) -> Result<(), CloseReason> {
        self.parts.push(self.buffer.freeze());
        let len: usize = self.parts.iter().map(Bytes::len).sum();
        let length = (len as u32).to_be_bytes();
        let parts = self.parts.iter().map(|part| &part[..]);
        send_parts([&length[..]].into_iter().chain(parts), socket, claim).await
    }
}

/// Sends all of the parts, or fails if the client stalls.
pub async fn send_parts<'a>(
    parts: impl IntoIterator<Item = &'a [u8]>,
    socket: &mut (impl AsyncWrite + Unpin),
    claim: &mut MemoryClaim,
) -> Result<(), CloseReason> {
    let mut slices: Vec<_> = parts.into_iter().map(IoSlice::new).collect();
    let len = slices.iter().map(|slice| slice.len()).sum();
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
    timeout(TRANSFER_TIMEOUT, write).await.map_err(|_| CloseReason::Stalled)?
}

/// Writes the length of an array or a string in the compact encoding: a varint of the length plus one.
pub fn put_compact_length(out: &mut BytesMut, length: usize) {
    let mut rest = length + 1;
    while rest >= 0x80 {
        out.put_u8(rest as u8 | 0x80);
        rest >>= 7;
    }
    out.put_u8(rest as u8);
}
