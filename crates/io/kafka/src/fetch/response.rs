//! A fetch's response. It alone is encoded by hand, since the codec would copy every record batch.

use std::ops::Range;

use bytes::{BufMut, Bytes};
use kafka_protocol::ResponseError as Code;
use kore_model::{Name, NodeId, Offset};
use uuid::Uuid;

use crate::error::Hangup;
use crate::metadata::broker_id;
use crate::topic_partition::Topic;
use crate::request::Head;
use crate::response::Response;

/// The versions that brought each.
const FIRST_OFFSETS: i16 = 5;
const SESSIONS: i16 = 7;
const NEARER_REPLICAS: i16 = 11;
const COMPACT_FORM: i16 = 12;
const TOPIC_IDS: i16 = 13;

pub struct Answer {
    pub error: Option<Code>,
    pub session: i32,
    pub portions: Vec<Portion>,
}

/// What is said of one partition.
pub struct Portion {
    pub title: Title,
    pub partition: i32,
    pub error: Option<Code>,
    pub kept: Option<Range<Offset>>,
    pub nearer: Option<NodeId>,
    pub batches: Vec<Bytes>,
}

/// The two ways to name a topic.
#[derive(Clone, PartialEq, Eq)]
pub struct Title {
    pub name: Name,
    pub id: Uuid,
}

struct Writer {
    response: Response,
    version: i16,
}

impl Title {
    pub fn of(topic: Topic) -> Self {
        Self { name: topic.name.clone(), id: topic.id() }
    }
}

impl Portion {
    pub fn failed(title: Title, partition: i32, code: Code) -> Self {
        Self { title, partition, error: Some(code), kept: None, nearer: None, batches: Vec::new() }
    }
}

impl Answer {
    pub fn failed(code: Code) -> Self {
        Self { error: Some(code), session: 0, portions: Vec::new() }
    }

    pub fn encode(mut self, head: &Head) -> Result<Response, Hangup> {
        let mut writer = Writer { response: Response::to(head)?, version: head.version };
        let out = &mut writer.response.open;
        out.put_i32(0); // Not throttled.
        if head.version >= SESSIONS {
            out.put_i16(self.error.map_or(0, |code| code.code()));
            out.put_i32(self.session);
        }
        let is_same_topic = |a: &Portion, b: &Portion| a.title == b.title;
        writer.length(self.portions.chunk_by(is_same_topic).count());
        for portions in self.portions.chunk_by_mut(is_same_topic) {
            writer.title(&portions[0].title);
            writer.length(portions.len());
            portions.iter_mut().for_each(|portion| writer.portion(portion));
            writer.no_tags();
        }
        writer.no_tags();
        Ok(writer.response)
    }
}

impl Writer {
    fn title(&mut self, Title { name, id }: &Title) {
        match self.version {
            TOPIC_IDS.. => return self.response.open.put_slice(id.as_bytes()),
            COMPACT_FORM => self.length(name.len()),
            _ => self.response.open.put_u16(name.len() as u16),
        }
        self.response.open.put_slice(name.as_bytes());
    }

    /// An event has an offset only once it has committed. So the last stable offset is the end, no
    /// transaction was aborted, and both isolation levels read the same.
    fn portion(&mut self, portion: &mut Portion) {
        let (first, end) =
            portion.kept.as_ref().map_or((-1, -1), |it| (it.start.0 as i64, it.end.0 as i64));
        let out = &mut self.response.open;
        out.put_i32(portion.partition);
        out.put_i16(portion.error.map_or(0, |code| code.code()));
        out.put_i64(end);
        out.put_i64(end);
        if self.version >= FIRST_OFFSETS {
            out.put_i64(first);
        }
        self.length(0);
        if self.version >= NEARER_REPLICAS {
            self.response.open.put_i32(portion.nearer.map_or(-1, |node| broker_id(node).0));
        }
        self.length(portion.batches.iter().map(Bytes::len).sum());
        portion.batches.drain(..).for_each(|bytes| self.response.share(bytes));
        self.no_tags();
    }

    fn length(&mut self, length: usize) {
        let (out, mut rest) = (&mut self.response.open, length + 1);
        if self.version < COMPACT_FORM {
            return out.put_u32(length as u32);
        }
        while rest >= 0x80 {
            out.put_u8(rest as u8 | 0x80);
            rest >>= 7;
        }
        out.put_u8(rest as u8);
    }

    fn no_tags(&mut self) {
        if self.version >= COMPACT_FORM {
            self.response.open.put_u8(0);
        }
    }
}
