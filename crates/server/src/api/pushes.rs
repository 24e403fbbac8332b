//! Serves a tail on a framed connection, which is far cheaper than gRPC for each push and each byte.
//!
//! The connection ends when its consumer does, as the next sign of life cannot be written.

use std::io::{self, ErrorKind, IoSlice};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use kore_tls::Stream;
use kore_wire::pushes::{Frame, MAGIC};
use kore_wire::{Subscription, codec, pb};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use super::Api;
use crate::metrics::{self, Link};
use crate::security::Principal;

const OPENING_PATIENCE: Duration = Duration::from_secs(10);
/// Ten times what it takes to name 4,096 partitions.
const REQUEST_BYTES_MAX: u64 = 1 << 20;

impl Api {
    pub(super) async fn push(
        self: Arc<Self>,
        socket: Stream<mio::net::TcpStream>,
        principal: Principal,
    ) -> io::Result<()> {
        let serving = self.serve_pushes(socket.into_tokio()?, &principal);
        if principal.user().is_none() {
            return serving.await;
        }
        // A consumer that has stopped reading is cut off too.
        tokio::select! {
            served = serving => served,
            () = self.node.revocation(&principal) => Ok(()),
        }
    }

    async fn serve_pushes(
        self: &Arc<Self>,
        mut socket: Stream,
        principal: &Principal,
    ) -> io::Result<()> {
        let subscription = timeout(OPENING_PATIENCE, read_opening(&mut socket)).await??;
        let mut pushes = self.tail(principal, subscription).await;
        while let Some(push) = pushes.next().await {
            self.write(&Frame::new(push), &mut socket).await?;
        }
        Ok(())
    }

    /// Only what the kernel does not take at once counts against the backlog.
    async fn write(&self, frame: &Frame, socket: &mut Stream) -> io::Result<()> {
        metrics::sent(Link::Tail, frame.bytes());
        let mut slices = &mut frame.slices()[..];
        let written = match socket.try_write_vectored(slices) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            written => written?,
        };
        if written < frame.bytes() {
            let _held = self.backlog.hold(frame.bytes()).ok_or(ErrorKind::OutOfMemory)?;
            IoSlice::advance_slices(&mut slices, written);
            while !slices.is_empty() {
                let written = socket.write_vectored(slices).await?;
                IoSlice::advance_slices(&mut slices, written);
            }
        }
        Ok(())
    }
}

async fn read_opening(socket: &mut Stream) -> io::Result<Subscription> {
    let (mut magic, mut request) = ([0; MAGIC.len()], Vec::new());
    socket.read_exact(&mut magic).await?;
    let length = socket.read_u32().await?.into();
    if magic != MAGIC || length > REQUEST_BYTES_MAX {
        return Err(ErrorKind::InvalidData.into());
    }
    socket.take(length).read_to_end(&mut request).await?;
    let request = codec::decode::<pb::TailRequest>(request.into()).map_err(io::Error::other)?;
    request.try_into().map_err(io::Error::other)
}
