//! The framed pipeline: the calls and responses of gRPC's `Pipeline`, directly over TCP.
//!
//! A client first sends [`MAGIC`]. After that, each side sends messages, each preceded by its
//! length in four big-endian bytes. All messages that are ready go in one write, and none is
//! delayed to wait for others. See `journal/pipeline-transport.md`.

use std::borrow::Borrow;
use std::io;
use std::marker::PhantomData;

use bytes::{Buf, BufMut, BytesMut};
use kore_model::{Layout, PartitionId, RaftGroupId, Request, Response, Share};
use prost::Message;
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio_util::codec::{Decoder, Encoder, FramedRead, FramedWrite};

use crate::{Call, CallResponse, Leadership, MESSAGE_BYTES_MAX, emit, parse, pb};

/// Its first byte distinguishes the connection from HTTP/2 and from another node's.
pub const MAGIC: [u8; 6] = *b"\0kore1";
pub const LENGTH_BYTES: usize = 4;

/// The half of a framed connection that receives messages of type `M`.
pub type Reader<M> = FramedRead<OwnedReadHalf, FrameCodec<M>>;
/// The half of a framed connection that sends messages of type `M`.
pub type Writer<M> = FramedWrite<OwnedWriteHalf, FrameCodec<M>>;

/// Frames Protobuf messages of type `M` for `tokio_util`.
#[derive(Debug)]
pub struct FrameCodec<M>(PhantomData<fn() -> M>);

/// Frames both halves of a socket on which [`MAGIC`] has already been sent or read.
pub fn split<In: Message + Default, Out: Message>(socket: TcpStream) -> (Reader<In>, Writer<Out>) {
    let (read, write) = socket.into_split();
    (
        FramedRead::new(read, FrameCodec(PhantomData)),
        FramedWrite::new(write, FrameCodec(PhantomData)),
    )
}

pub fn put_call(call: &Call<impl Borrow<Request>>, out: &mut Vec<u8>) {
    put(out, |out| emit::call(call.correlation_id, call.options, call.request.borrow(), out));
}

pub fn put_describe(known_version: u64, out: &mut Vec<u8>) {
    let request = Some(pb::call::Request::Describe(pb::DescribeRequest { known_version }));
    put_message(&pb::Call { request, ..Default::default() }, out);
}

pub fn put_term_request(correlation_id: u64, partition: PartitionId, out: &mut Vec<u8>) {
    let request = Some(pb::call::Request::TermOfPartition(partition.0));
    put_message(&pb::Call { correlation_id, options: None, request }, out);
}

pub fn put_response(response: CallResponse, out: &mut Vec<u8>) {
    put(out, |out| emit::response(response, out));
}

/// Decodes a row or a receipt that comes with nothing but its correlation ID. For any other message
/// it returns `None`, and the caller decodes a [`pb::CallResponse`].
pub fn usual_response(message: &[u8]) -> Option<(u64, Response)> {
    parse::response(message)
}

pub fn put_leader_updates(leaders: Vec<Leadership>, layout: Layout, out: &mut Vec<u8>) {
    let leaders = Leadership::encode_all(leaders, layout);
    put_updates(pb::LeaderUpdates { leaders, ..Default::default() }, out);
}

pub fn put_hot_partitions(partitions: Vec<PartitionId>, out: &mut Vec<u8>) {
    let hot_partitions = partitions.into_iter().map(|partition| partition.0).collect();
    put_updates(pb::LeaderUpdates { hot_partitions, ..Default::default() }, out);
}

/// Puts a message that says nothing but that the connection works.
pub fn put_sign_of_life(out: &mut Vec<u8>) {
    put_updates(pb::LeaderUpdates::default(), out);
}

pub fn put_shares(shares: Vec<(RaftGroupId, Share)>, out: &mut Vec<u8>) {
    let (overloaded_groups, shares) =
        shares.into_iter().map(|(group, share)| (group.0, u32::from(share.0))).unzip();
    put_updates(pb::LeaderUpdates { overloaded_groups, shares, ..Default::default() }, out);
}

/// The shares that [`put_shares`] has put in a message.
pub fn shares_in(updates: pb::LeaderUpdates) -> Vec<(RaftGroupId, Share)> {
    let shares = updates.shares.into_iter().map(|it| it.try_into().map_or(Share::ALL, Share));
    updates.overloaded_groups.into_iter().map(RaftGroupId).zip(shares).collect()
}

fn put_updates(updates: pb::LeaderUpdates, out: &mut Vec<u8>) {
    let response = Some(pb::call_response::Response::LeaderUpdates(updates));
    put_message(&pb::CallResponse { response, ..Default::default() }, out);
}

pub fn put_message(message: &impl Message, out: &mut Vec<u8>) {
    put(out, |out| message.encode_raw(out));
}

fn put(out: &mut Vec<u8>, message: impl FnOnce(&mut Vec<u8>)) {
    out.extend([0; LENGTH_BYTES]);
    let start = out.len();
    message(out);
    let length = u32::try_from(out.len() - start).expect("a message is far below 4 GiB");
    out[start - LENGTH_BYTES..start].copy_from_slice(&length.to_be_bytes());
}

/// Removes the first message from `bytes` and returns it, if all of it has arrived.
pub fn take<'a>(bytes: &mut &'a [u8]) -> io::Result<Option<&'a [u8]>> {
    let Some((&length, mut rest)) = bytes.split_first_chunk() else { return Ok(None) };
    let length = u32::from_be_bytes(length) as usize;
    if length > MESSAGE_BYTES_MAX {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "a message is over the limit"));
    }
    Ok(rest.split_off(..length).inspect(|_| *bytes = rest))
}

impl<M: Message + Default + 'static> Decoder for FrameCodec<M> {
    type Item = M;
    type Error = io::Error;

    /// No space is reserved for a message before it arrives, so a false length allocates nothing.
    fn decode(&mut self, buffer: &mut BytesMut) -> io::Result<Option<M>> {
        let Some(length) = take(&mut &buffer[..])?.map(<[u8]>::len) else { return Ok(None) };
        buffer.advance(LENGTH_BYTES);
        crate::codec::decode(buffer.split_to(length).freeze()).map(Some).map_err(io::Error::other)
    }
}

impl<M: Message> Encoder<M> for FrameCodec<M> {
    type Error = io::Error;

    fn encode(&mut self, message: M, buffer: &mut BytesMut) -> io::Result<()> {
        let length = message.encoded_len();
        buffer.reserve(LENGTH_BYTES + length);
        buffer.put_u32(length.try_into().map_err(io::Error::other)?);
        Ok(message.encode(buffer)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_come_out_whole_however_the_bytes_arrive() {
        let calls = [0, 7, u64::MAX]
            .map(|correlation_id| pb::Call { correlation_id, ..Default::default() });
        let (mut codec, mut sent, mut buffer) =
            (FrameCodec(PhantomData), BytesMut::new(), BytesMut::new());
        for call in &calls {
            codec.encode(call.clone(), &mut sent).unwrap();
        }
        let received = sent.into_iter().filter_map(|byte| {
            buffer.put_u8(byte);
            codec.decode(&mut buffer).unwrap()
        });
        assert_eq!(received.collect::<Vec<_>>(), calls);
    }

    #[test]
    fn a_length_over_the_limit_is_an_error() {
        assert!(FrameCodec::<pb::Call>(PhantomData).decode(&mut [0xff; 4][..].into()).is_err());
    }
}
