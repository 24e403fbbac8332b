//! Encodes a Fetch response. It is the only response encoded by hand, because the codec library
//! would copy every record batch.

use std::ops::Range;

use bytes::{BufMut, Bytes};
use kafka_protocol::ResponseError as Code;
use kore_model::{Name, NodeId, Offset};
use uuid::Uuid;

use crate::error::CloseReason;
use crate::metadata::broker_id;
use crate::request::RequestHead;
use crate::response::{EncodedResponse, put_compact_length};
use crate::topic_partition::Topic;

/// The first version of Fetch that has each feature.
const LOG_START_OFFSET_SINCE: i16 = 5;
const SESSIONS_SINCE: i16 = 7;
const PREFERRED_REPLICAS_SINCE: i16 = 11;
const COMPACT_ENCODING_SINCE: i16 = 12;
const TOPIC_IDS_SINCE: i16 = 13;

/// A Fetch response, before it is encoded.
pub struct FetchResponse {
    pub error: Option<Code>,
    /// The fetch session's ID, or 0 if there is none.
    pub session: i32,
    pub responses: Vec<PartitionResponse>,
}

/// One partition's part of a Fetch response.
pub struct PartitionResponse {
    pub topic_ref: TopicRef,
    pub partition: i32,
    pub error: Option<Code>,
    /// The log start offset and the high watermark, if this replica knows them.
    pub retained: Option<Range<Offset>>,
    pub preferred_replica: Option<NodeId>,
    pub batches: Vec<Bytes>,
}

/// A topic's name and ID. The request's version decides which one the response uses.
#[derive(Clone, PartialEq, Eq)]
pub struct TopicRef {
    pub name: Name,
    pub id: Uuid,
}

/// Writes the fields of a response in the encoding of one version.
struct Writer {
    response: EncodedResponse,
    version: i16,
}

impl TopicRef {
    pub fn of(topic: Topic) -> Self {
        Self { name: topic.name.clone(), id: topic.id() }
    }
}

impl PartitionResponse {
    pub fn failed(topic_ref: TopicRef, partition: i32, code: Code) -> Self {
        Self {
            topic_ref,
            partition,
            error: Some(code),
            retained: None,
            preferred_replica: None,
            batches: Vec::new(),
        }
    }
}

impl FetchResponse {
    pub fn failed(code: Code) -> Self {
        Self { error: Some(code), session: 0, responses: Vec::new() }
    }

    pub fn encode(mut self, head: &RequestHead) -> Result<EncodedResponse, CloseReason> {
        let mut writer =
            Writer { response: EncodedResponse::with_header(head)?, version: head.version };
        let out = &mut writer.response.buffer;
        out.put_i32(0); // Not throttled.
        if head.version >= SESSIONS_SINCE {
            out.put_i16(self.error.map_or(0, |code| code.code()));
            out.put_i32(self.session);
        }
        let is_same_topic =
            |a: &PartitionResponse, b: &PartitionResponse| a.topic_ref == b.topic_ref;
        writer.length(self.responses.chunk_by(is_same_topic).count());
        for responses in self.responses.chunk_by_mut(is_same_topic) {
            writer.topic_ref(&responses[0].topic_ref);
            writer.length(responses.len());
            for response in responses {
                writer.partition(response);
            }
            writer.no_tags();
        }
        writer.no_tags();
        Ok(writer.response)
    }
}

impl Writer {
    fn topic_ref(&mut self, TopicRef { name, id }: &TopicRef) {
        match self.version {
            TOPIC_IDS_SINCE.. => return self.response.buffer.put_slice(id.as_bytes()),
            COMPACT_ENCODING_SINCE => self.length(name.len()),
            _ => self.response.buffer.put_u16(name.len() as u16),
        }
        self.response.buffer.put_slice(name.as_bytes());
    }

    /// An event has an offset only once it has committed. So the last stable offset is the end, no
    /// transaction was aborted, and both isolation levels read the same.
    fn partition(&mut self, response: &mut PartitionResponse) {
        let (first, end) =
            response.retained.as_ref().map_or((-1, -1), |it| (it.start.0 as i64, it.end.0 as i64));
        let out = &mut self.response.buffer;
        out.put_i32(response.partition);
        out.put_i16(response.error.map_or(0, |code| code.code()));
        out.put_i64(end);
        out.put_i64(end);
        if self.version >= LOG_START_OFFSET_SINCE {
            out.put_i64(first);
        }
        self.length(0); // No aborted transactions.
        if self.version >= PREFERRED_REPLICAS_SINCE {
            self.response
                .buffer
                .put_i32(response.preferred_replica.map_or(-1, |node| broker_id(node).0));
        }
        self.length(response.batches.iter().map(Bytes::len).sum());
        response.batches.drain(..).for_each(|bytes| self.response.put_shared(bytes));
        self.no_tags();
    }

    /// Writes the length of an array or a string.
    fn length(&mut self, length: usize) {
        match self.version {
            COMPACT_ENCODING_SINCE.. => put_compact_length(&mut self.response.buffer, length),
            _ => self.response.buffer.put_u32(length as u32),
        }
    }

    fn no_tags(&mut self) {
        if self.version >= COMPACT_ENCODING_SINCE {
            self.response.buffer.put_u8(0);
        }
    }
}
