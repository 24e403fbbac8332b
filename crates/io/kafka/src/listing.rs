//! Sends a response that lists topics, one part at a time.
//!
//! Ten thousand topics of 512 partitions make a response of 200 MiB, and several times that before it
//! is encoded. So no such response is ever whole in memory. Its topics are described twice: once to
//! find its length, which comes first, and once to send them.
//!
//! Groups and transactions may change between two looks. So each of those is encoded as soon as it has been
//! read, and the response claims memory as it grows.

use std::pin::pin;

use bytes::{BufMut, BytesMut};
use futures::{Stream, StreamExt};
use kafka_protocol::protocol::Encodable;
use kore_budget::MemoryClaim;
use tokio::io::AsyncWrite;
use tokio::task::yield_now;

use crate::error::CloseReason;
use crate::request::RequestHead;
use crate::response::{EncodedResponse, UNCOUNTED_BYTES, put_compact_length, send_parts};

/// A part ends with the topic that takes it past this size. Other tasks get a turn after each.
const PART_BYTES: usize = 256 << 10;

/// Where the response to one request goes.
pub struct ListingWriter<'a, W> {
    pub head: &'a RequestHead,
    pub socket: &'a mut W,
    pub claim: &'a mut MemoryClaim,
}

impl<W: AsyncWrite + Unpin> ListingWriter<'_, W> {
    pub async fn send_whole(self, response: impl Encodable) -> Result<(), CloseReason> {
        let encoded = EncodedResponse::new(self.head, &response)?;
        drop(response);
        encoded.send(self.socket, self.claim).await
    }

    /// Sends `response` with all the `items`, once it has them.
    pub async fn gather<T: Encodable + Default, R: Encodable>(
        self,
        items: impl Stream<Item = T>,
        response: impl Fn(Vec<T>) -> R,
    ) -> Result<(), CloseReason> {
        let Self { head, socket, claim } = self;
        let (mut items, mut count, mut encoded) = (pin!(items), 0, BytesMut::new());
        while let Some(item) = items.next().await {
            let size = encoded.len() + item.compute_size(head.version)?;
            if size > claim.bytes() + UNCOUNTED_BYTES {
                claim.set(size)?;
            }
            item.encode(&mut encoded, head.version)?;
            count += 1;
        }
        let (before, after) = around_topics(head, count, response)?;
        let length = ((before.len() + encoded.len() + after.len()) as u32).to_be_bytes();
        send_parts([&length[..], &before[..], &encoded[..], &after[..]], socket, claim).await
    }

    /// Sends `response` with all the `topics`, which must have the same sizes each time.
    pub async fn send<T: Encodable + Default, R: Encodable>(
        self,
        topics: impl Iterator<Item = T> + Clone,
        response: impl Fn(Vec<T>) -> R,
    ) -> Result<(), CloseReason> {
        let Self { head, socket, claim } = self;
        let (mut count, mut topic_bytes) = (0, 0);
        for size in topics.clone().map(|topic| topic.compute_size(head.version)) {
            let before = topic_bytes;
            (count, topic_bytes) = (count + 1, before + size?);
            if before / PART_BYTES != topic_bytes / PART_BYTES {
                yield_now().await;
            }
        }
        let (before, after) = around_topics(head, count, response)?;
        let length = i32::try_from(before.len() + topic_bytes + after.len());
        let mut part = BytesMut::new();
        part.put_i32(length.map_err(|_| CloseReason::ResponseTooLarge)?);
        part.put(before);
        for topic in topics {
            topic.encode(&mut part, head.version)?;
            if part.len() >= PART_BYTES {
                send_parts([&part[..]], socket, claim).await?;
                part.clear();
                yield_now().await;
            }
        }
        send_parts([&part[..], &after[..]], socket, claim).await
    }
}

/// The bytes that come before `count` topics, and after them.
fn around_topics<T: Default, R: Encodable>(
    head: &RequestHead,
    count: usize,
    response: impl Fn(Vec<T>) -> R,
) -> Result<(BytesMut, BytesMut), CloseReason> {
    let encode = |topics| EncodedResponse::new(head, &response(topics)).map(|it| it.buffer);
    let (mut before, with_one) = (encode(Vec::new())?, encode(vec![T::default()])?);
    // In either encoding, the two first differ in the last byte of the number of topics.
    let last = before.iter().zip(&with_one).take_while(|(none, one)| none == one).count();
    let after = before.split_off(last + 1);
    if head.key.response_header_version(head.version) > 0 {
        before.truncate(last);
        put_compact_length(&mut before, count);
    } else {
        before.truncate(last + 1 - size_of::<u32>());
        before.put_u32(count as u32);
    }
    Ok((before, after))
}
