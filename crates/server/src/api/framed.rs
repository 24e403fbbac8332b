//! A pipeline on a connection of its own, without gRPC.

use std::io;
use std::sync::Arc;

use futures::StreamExt;
use kore_wire::framed::{self, MAGIC};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

use super::Api;
use super::pipeline::Pipeline;

pub(super) async fn serve(api: Arc<Api>, socket: std::net::TcpStream) -> io::Result<()> {
    let mut socket = TcpStream::from_std(socket)?;
    let mut magic = [0; MAGIC.len()];
    socket.read_exact(&mut magic).await?;
    if magic != MAGIC {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let (calls, answers) = framed::split(socket);
    Pipeline::new(api, calls).forward(answers).await
}
