//! Serves a tail on a framed connection, which costs far less than gRPC for each push and each
//! byte.
//!
//! The socket is not read after the request. If the consumer has gone, the next keep-alive fails to
//! be written, and that ends the connection.

use std::io::{self, ErrorKind, IoSlice};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use kore_budget::{Evictor, MemoryClaim};
use kore_tls::MaybeTlsStream;
use kore_wire::pushes::{MAGIC, PushFrame};
use kore_wire::{TailRequest, codec, pb};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use super::Fanout;
use crate::metrics::{self, SocketKind};
use crate::security::Principal;

/// How long the client may take to send its request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The limit is ten times the size of a request that names 4,096 partitions.
const REQUEST_BYTES_MAX: u64 = 1 << 20;

impl Fanout {
    /// Serves one connection until its tail ends, it is evicted, or its token is revoked.
    pub async fn serve_framed_tail(
        self: Arc<Self>,
        socket: MaybeTlsStream<mio::net::TcpStream>,
        principal: Principal,
    ) -> io::Result<()> {
        let (socket, evictor) = (socket.into_tokio()?, Evictor::default());
        let serving = async {
            tokio::select! {
                biased;
                why = evictor.evicted() => Err(why.into()),
                served = self.serve_pushes(socket, &principal, &evictor) => served,
            }
        };
        if principal.user().is_none() {
            return serving.await;
        }
        // Watch for revocation here too, because a consumer that has stopped reading never reaches
        // the check that is made for each push.
        tokio::select! {
            served = serving => served,
            () = self.node.auth.revocation(&principal) => Ok(()),
        }
    }

    async fn serve_pushes(
        self: &Arc<Self>,
        mut socket: MaybeTlsStream,
        principal: &Principal,
        evictor: &Evictor,
    ) -> io::Result<()> {
        let request = read_request(&mut socket, self.memory.requests.claim(evictor));
        let subscription = timeout(REQUEST_TIMEOUT, request).await??;
        let mut pushes = self.tail(principal, subscription).await;
        while let Some(push) = pushes.next().await {
            self.write(&PushFrame::new(push), &mut socket, evictor).await?;
        }
        Ok(())
    }

    /// Writes one push. It counts against the memory budget only if the kernel does not take all of
    /// it at once.
    async fn write(
        &self,
        frame: &PushFrame,
        socket: &mut MaybeTlsStream,
        evictor: &Evictor,
    ) -> io::Result<()> {
        metrics::sent(SocketKind::Tail, frame.bytes());
        let mut slices = &mut frame.slices()[..];
        let written = match socket.try_write_vectored(slices) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            written => written?,
        };
        if written < frame.bytes() {
            let mut claim = self.memory.responses.claim(evictor);
            IoSlice::advance_slices(&mut slices, written);
            while !slices.is_empty() {
                claim.set(frame.bytes())?;
                let written = socket.write_vectored(slices).await?;
                IoSlice::advance_slices(&mut slices, written);
            }
        }
        Ok(())
    }
}

/// Reads the magic bytes and the request. The buffer grows only as bytes arrive, so a false length
/// allocates little.
async fn read_request(
    socket: &mut MaybeTlsStream,
    mut claim: MemoryClaim,
) -> io::Result<TailRequest> {
    let (mut magic, mut request) = ([0; MAGIC.len()], Vec::new());
    socket.read_exact(&mut magic).await?;
    let length: u64 = socket.read_u32().await?.into();
    if magic != MAGIC || length > REQUEST_BYTES_MAX {
        return Err(ErrorKind::InvalidData.into());
    }
    while request.len() < length as usize {
        let capacity = request.capacity().max((length as usize).min(2 * request.len() + 1024));
        claim.set_receiving(capacity, request.len())?;
        request.reserve_exact(capacity - request.len());
        if (&mut *socket).take(length - request.len() as u64).read_buf(&mut request).await? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
    }
    let request = codec::decode::<pb::TailRequest>(request.into()).map_err(io::Error::other)?;
    request.try_into().map_err(io::Error::other)
}
