//! Stands in front of a node, to play one whose map is stale, or that has stopped reading.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use kore_model::{Invalid, NotAttempted, Request, Response, StreamPartition};
use kore_wire::{Call, CallResponse, PartitionStop, PipelineRequest, Push, framed, pb};
use parking_lot::Mutex;
use prost::Message;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, copy_bidirectional};
use tokio::net::tcp::OwnedReadHalf;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;

/// How often each kind of request is refused for each partition that was added.
const REFUSALS: usize = 2;
/// While it is stalled it describes the cluster this often, or a library would close the connection.
const SIGN_OF_LIFE: Duration = Duration::from_millis(200);
const DESTINATION: u8 = 2;
const DESTINATION_BYTES: usize = 13;
const TAIL: &[u8] = b"\x01tail1";

/// A request that names a stream's partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Use {
    Tail,
    Append,
    EndOffset,
    OffsetCommit,
}

/// It seems to hear late of each partition but a stream's first.
#[derive(Default)]
pub struct Proxy {
    asked: Mutex<HashMap<(String, u32, Use), usize>>,
    /// While this is set, it reads no calls.
    pub is_stalled: watch::Sender<bool>,
    /// The timeouts of the batches that have come on a connection since it was stalled.
    pub late_timeouts: Mutex<Vec<Duration>>,
}

impl Proxy {
    pub fn listen() -> Result<TcpListener> {
        let socket = TcpSocket::new_v4()?;
        // What the kernel holds has left the library's queue.
        socket.set_recv_buffer_size(128 << 10)?;
        socket.bind(([127, 0, 0, 1], 0).into())?;
        Ok(socket.listen(1024)?)
    }

    pub async fn run(self: Arc<Self>, listener: TcpListener, node: String) {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(self.clone().serve(client, node.clone()));
        }
    }

    pub fn has_refused(&self, stream: &str, partition: u32, kind: Use) -> bool {
        self.asked.lock().contains_key(&(stream.into(), partition, kind))
    }

    async fn serve(self: Arc<Self>, mut client: TcpStream, node: String) -> Result<()> {
        let mut node = TcpStream::connect(node).await?;
        client.set_nodelay(true).and(node.set_nodelay(true))?;
        let opening = read_opening(&mut client).await?;
        node.write_all(&opening).await?;
        if opening.ends_with(&framed::MAGIC) {
            self.pipeline(client, node).await
        } else if opening.ends_with(TAIL) {
            self.tail(client, node).await
        } else {
            Ok(copy_bidirectional(&mut client, &mut node).await.map(drop)?)
        }
    }

    async fn pipeline(&self, client: TcpStream, node: TcpStream) -> Result<()> {
        let ((mut calls, client), (mut responses, mut node)) =
            (client.into_split(), node.into_split());
        let client = tokio::sync::Mutex::new(client);
        let (mut is_stalled, mut has_stalled) = (self.is_stalled.subscribe(), false);
        let is_older_than_stall = !*is_stalled.borrow();
        let up = async {
            loop {
                let frame = read_frame(&mut calls).await?;
                has_stalled |= is_older_than_stall && *is_stalled.borrow();
                while tokio::time::timeout(SIGN_OF_LIFE, is_stalled.wait_for(|it| !it))
                    .await
                    .is_err()
                {
                    let mut describe = Vec::new();
                    framed::put_describe(0, &mut describe);
                    node.write_all(&describe).await?;
                }
                let call = pb::Call::decode(frame.slice(framed::LENGTH_BYTES..))?;
                if let PipelineRequest::Call(Call { correlation_id, options, request }) =
                    call.into()
                {
                    if has_stalled && matches!(request, Request::Batch(_)) {
                        self.late_timeouts.lock().push(options.timeout);
                    }
                    if let Some(why) = self.refuse_call(&request) {
                        let (response, mut out) = (Response::NotAttempted(why), Vec::new());
                        let response =
                            CallResponse { correlation_id, generated_id: None, response };
                        framed::put_response(response, &mut out);
                        client.lock().await.write_all(&out).await?;
                        continue;
                    }
                }
                node.write_all(&frame).await?;
            }
        };
        let down = async {
            loop {
                let frame = read_frame(&mut responses).await?;
                client.lock().await.write_all(&frame).await?;
            }
        };
        tokio::select! { ended = up => ended, ended = down => ended }
    }

    async fn tail(&self, client: TcpStream, mut node: TcpStream) -> Result<()> {
        let (mut from_client, mut client) = client.into_split();
        let frame = read_frame(&mut from_client).await?;
        let mut request = pb::TailRequest::decode(frame.slice(framed::LENGTH_BYTES..))?;
        let (mut stops, mut out) = (Vec::new(), Vec::new());
        request.from.retain(|it| {
            let refusal = self.refuse(&request.stream, it.partition, Use::Tail);
            let stop = refusal.map(|why| PartitionStop::new(StreamPartition(it.partition), why));
            stop.map(|stop| stops.push(stop)).is_none()
        });
        if !stops.is_empty() {
            framed::put_message(&pb::Push::from(Push { stops, ..Push::default() }), &mut out);
            client.write_all(&std::mem::take(&mut out)).await?;
        }
        if !request.from.is_empty() {
            framed::put_message(&request, &mut out);
            node.write_all(&out).await?;
        }
        tokio::select! {
            _ = copy(&mut node, &mut client) => {}
            _ = from_client.read_u8() => {}
        }
        Ok(())
    }

    fn refuse_call(&self, request: &Request) -> Option<NotAttempted> {
        match request {
            Request::EndOffset { stream, partition } => {
                self.refuse(stream, partition.0, Use::EndOffset)
            }
            Request::Batch(batch) => {
                let appends = batch
                    .events
                    .iter()
                    .filter_map(|it| Some((&it.stream, it.partition?, Use::Append)));
                let commits = batch.offset_commits.iter().flat_map(|commit| {
                    commit
                        .partitions
                        .iter()
                        .map(|it| (&commit.stream, it.partition, Use::OffsetCommit))
                });
                appends
                    .chain(commits)
                    .find_map(|(stream, it, kind)| self.refuse(stream, it.0, kind))
            }
            _ => None,
        }
    }

    fn refuse(&self, stream: &str, partition: u32, kind: Use) -> Option<NotAttempted> {
        let mut asked = self.asked.lock();
        let times = asked.entry((stream.into(), partition, kind)).or_default();
        *times += 1;
        let unknown = Invalid::UnknownPartition { partition, count: partition };
        (partition > 0 && *times <= REFUSALS).then(|| unknown.into())
    }
}

/// Returns the destination, if there is one, and the bytes that name the protocol.
pub async fn read_opening(client: &mut TcpStream) -> Result<Vec<u8>> {
    let mut opening = vec![client.read_u8().await?];
    let before = if opening[0] == DESTINATION { DESTINATION_BYTES } else { 0 };
    opening.resize(before + framed::MAGIC.len(), 0);
    client.read_exact(&mut opening[1..]).await?;
    Ok(opening)
}

/// Returns a frame with its length.
async fn read_frame(socket: &mut OwnedReadHalf) -> Result<Bytes> {
    let length = socket.read_u32().await?;
    let mut frame = length.to_be_bytes().to_vec();
    frame.resize(framed::LENGTH_BYTES + length as usize, 0);
    socket.read_exact(&mut frame[framed::LENGTH_BYTES..]).await?;
    Ok(frame.into())
}
