//! A pipeline on a connection of its own, without gRPC.

use std::io;
use std::sync::Arc;
use std::task::Poll;

use futures::{SinkExt, TryStreamExt, poll};
use kore_wire::framed::{self, MAGIC};
use prost::Message;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

use super::Api;
use super::backlog::SMALL_BYTES;
use super::pipeline::Pipeline;

pub(super) async fn serve(api: Arc<Api>, socket: std::net::TcpStream) -> io::Result<()> {
    let mut socket = TcpStream::from_std(socket)?;
    let mut magic = [0; MAGIC.len()];
    socket.read_exact(&mut magic).await?;
    if magic != MAGIC {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let (calls, mut writer) = framed::split(socket);
    let (backlog, mut answers) = (api.backlog.clone(), Pipeline::new(api, calls));
    loop {
        let next = match poll!(answers.try_next()) {
            Poll::Ready(next) => next,
            Poll::Pending => {
                writer.flush().await?;
                answers.try_next().await
            }
        };
        let Some(answer) = next? else { return writer.close().await };
        let bytes = answer.encoded_len();
        if bytes <= SMALL_BYTES {
            writer.feed(answer).await?;
        } else {
            let _held = backlog.hold(bytes).ok_or(io::ErrorKind::QuotaExceeded)?;
            writer.send(answer).await?;
            // Or an idle connection would keep room for the largest answer that it ever had.
            *writer.write_buffer_mut() = Default::default();
        }
    }
}
