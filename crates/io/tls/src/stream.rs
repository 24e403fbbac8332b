//! A socket that may be encrypted, for Tokio and for `mio`.

use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use kore_control::NodeKey;
use mio::event::Source;
use mio::{Registry, Token};
use parking_lot::Mutex;
use rustix::buffer::spare_capacity;
use rustls::pki_types::ServerName;
use rustls::server::ParsedCertificate;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

use crate::NODE_NAME;
use crate::session::{PlaintextSink, TlsSession};

/// A TCP socket, or one half of it, with or without TLS. Without TLS, each method goes straight to
/// the socket. With TLS, it differs from the socket in two ways:
///
/// - After a write that was short or would block, the next must go on with the same bytes.
/// - A read that fills its buffer may leave bytes for which no event will come. So read until a
///   read is short, and see [`Self::has_unread`] on taking over a stream.
///
/// It does not implement `AsFd`, so that nothing bypasses TLS by mistake.
#[derive(Debug)]
pub struct MaybeTlsStream<S = TcpStream> {
    socket: S,
    pub(crate) session: Option<Arc<Mutex<TlsSession>>>,
}

/// Linux holds an acknowledgement for 40 ms, so that a reply can carry it (delayed ACK). But once
/// one has had to go alone, it sends each at once until it again sees a quick reply. Whoever writes
/// after a pause this long should therefore call [`delay_acks`].
pub const ACK_PAUSE: Duration = Duration::from_millis(40);

/// Has the kernel hold acknowledgements again. It saves packets, and nothing depends on it.
pub fn delay_acks(socket: impl AsFd) {
    #[cfg(target_os = "linux")]
    let _ = rustix::net::sockopt::set_tcp_quickack(socket, false);
    #[cfg(not(target_os = "linux"))]
    drop(socket);
}

impl<S> MaybeTlsStream<S> {
    pub fn plain(socket: S) -> Self {
        Self { socket, session: None }
    }

    /// The socket, for setting options and polling readiness. Never read or write it directly.
    pub fn tcp(&self) -> &S {
        &self.socket
    }

    /// Whether a read would find something though the socket is empty.
    pub fn has_unread(&self) -> bool {
        self.session.as_ref().is_some_and(|session| !session.lock().unread().is_empty())
    }

    /// Whether the other side has presented a node's certificate. The handshake verified its chain.
    pub fn is_from_node(&self) -> bool {
        self.node_key().is_some()
    }

    /// The key of that certificate. It may have been [revoked](kore_control::NodeKeys).
    pub fn node_key(&self) -> Option<NodeKey> {
        let name = ServerName::try_from(NODE_NAME).expect("it is a DNS name");
        let session = self.session.as_ref()?.lock();
        let leaf =
            ParsedCertificate::try_from(session.connection.peer_certificates()?.first()?).ok()?;
        rustls::client::verify_server_name(&leaf, &name).ok()?;
        Some(NodeKey::of(&leaf.subject_public_key_info()))
    }
}

impl MaybeTlsStream {
    pub(crate) async fn handshake(
        mut socket: TcpStream,
        mut session: TlsSession,
    ) -> io::Result<Self> {
        poll_fn(|cx| {
            to_poll((|| {
                loop {
                    session.flush(|slices| send(&mut socket, cx, slices))?;
                    if !session.connection.is_handshaking() {
                        return Ok(());
                    }
                    let filled = session.fill(|buffer| receive(&mut socket, cx, buffer));
                    if filled.as_ref().is_err_and(|error| error.kind() == ErrorKind::InvalidData) {
                        // The alert tells the other side what was wrong.
                        _ = session.flush(|slices| send(&mut socket, cx, slices));
                    }
                    if filled? == 0 {
                        return Err(ErrorKind::UnexpectedEof.into());
                    }
                }
            })())
        })
        .await?;
        Ok(Self { socket, session: Some(Arc::new(Mutex::new(session))) })
    }

    /// Returns the next byte without consuming it, or `None` at the end of the connection.
    pub async fn peek_byte(&mut self) -> io::Result<Option<u8>> {
        let Self { socket, session: Some(session) } = self else {
            let mut first = [0];
            return Ok((self.socket.peek(&mut first).await? > 0).then_some(first[0]));
        };
        poll_fn(|cx| {
            let mut session = session.lock();
            while session.unread().is_empty() {
                if std::task::ready!(to_poll(session.fill(|it| receive(socket, cx, it))))? == 0 {
                    break;
                }
            }
            Poll::Ready(Ok(session.unread().first().copied()))
        })
        .await
    }

    pub fn try_write(&self, bytes: &[u8]) -> io::Result<usize> {
        match self.session {
            None => self.socket.try_write(bytes),
            Some(_) => self.try_write_vectored(&[IoSlice::new(bytes)]),
        }
    }

    pub fn try_write_vectored(&self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        match &self.session {
            None => self.socket.try_write_vectored(slices),
            Some(session) => session.lock().write(slices, |it| self.socket.try_write_vectored(it)),
        }
    }

    pub fn into_split(self) -> (MaybeTlsStream<OwnedReadHalf>, MaybeTlsStream<OwnedWriteHalf>) {
        let ((reader, writer), session) = (self.socket.into_split(), self.session);
        (
            MaybeTlsStream { socket: reader, session: session.clone() },
            MaybeTlsStream { socket: writer, session },
        )
    }

    /// Detaches the socket from its Tokio runtime, to move it to a `mio` event loop or to another
    /// runtime.
    pub fn into_mio(self) -> io::Result<MaybeTlsStream<mio::net::TcpStream>> {
        let socket = mio::net::TcpStream::from_std(self.socket.into_std()?);
        Ok(MaybeTlsStream { socket, session: self.session })
    }
}

impl MaybeTlsStream<mio::net::TcpStream> {
    /// Registers the socket with the current Tokio runtime.
    pub fn into_tokio(self) -> io::Result<MaybeTlsStream> {
        Ok(MaybeTlsStream {
            socket: TcpStream::from_std(self.socket.into())?,
            session: self.session,
        })
    }

    /// Reads into the spare capacity of `buffer`.
    pub fn read_spare(&self, buffer: &mut Vec<u8>) -> io::Result<usize> {
        let Some(session) = &self.session else {
            return Ok(rustix::io::read(self.socket.as_fd(), spare_capacity(buffer))?);
        };
        let room = buffer.capacity() - buffer.len();
        let output = PlaintextSink { room, put: |bytes: &[u8]| buffer.extend_from_slice(bytes) };
        session.lock().read(output, |it| (&self.socket).read(it))
    }

    pub fn try_write(&self, bytes: &[u8]) -> io::Result<usize> {
        let Some(session) = &self.session else { return (&self.socket).write(bytes) };
        session.lock().write(&[IoSlice::new(bytes)], |it| (&self.socket).write_vectored(it))
    }
}

impl MaybeTlsStream<OwnedWriteHalf> {
    pub fn try_write(&self, bytes: &[u8]) -> io::Result<usize> {
        let Some(session) = &self.session else { return self.socket.try_write(bytes) };
        session.lock().write(&[IoSlice::new(bytes)], |it| self.socket.try_write_vectored(it))
    }
}

impl<S: Read> Read for MaybeTlsStream<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(session) = &self.session else { return self.socket.read(buffer) };
        let mut buffer = ReadBuf::new(buffer);
        let output =
            PlaintextSink { room: buffer.remaining(), put: |it: &[u8]| buffer.put_slice(it) };
        session.lock().read(output, |it| self.socket.read(it))
    }
}

impl<S: Write> Write for MaybeTlsStream<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self.session {
            None => self.socket.write(bytes),
            Some(_) => self.write_vectored(&[IoSlice::new(bytes)]),
        }
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        let Some(session) = &self.session else { return self.socket.write_vectored(slices) };
        session.lock().write(slices, |it| self.socket.write_vectored(it))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for MaybeTlsStream<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, session } = self.get_mut();
        let Some(session) = session else { return Pin::new(socket).poll_read(cx, buffer) };
        let before = buffer.filled().len();
        let output =
            PlaintextSink { room: buffer.remaining(), put: |it: &[u8]| buffer.put_slice(it) };
        let read = session.lock().read(output, |it| receive(socket, cx, it));
        // A read that fails must have read nothing.
        to_poll(read.map(drop).inspect_err(|_| buffer.set_filled(before)))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for MaybeTlsStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        match self.session {
            None => Pin::new(&mut self.socket).poll_write(cx, bytes),
            Some(_) => self.poll_write_vectored(cx, &[IoSlice::new(bytes)]),
        }
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { socket, session } = self.get_mut();
        let Some(session) = session else {
            return Pin::new(socket).poll_write_vectored(cx, slices);
        };
        to_poll(session.lock().write(slices, |it| send(socket, cx, it)))
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    /// Sends `close_notify` if the socket has room for it.
    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { socket, session } = self.get_mut();
        if let Some(session) = session {
            let mut session = session.lock();
            session.connection.send_close_notify();
            _ = session.flush(|it| send(socket, cx, it));
        }
        Pin::new(socket).poll_shutdown(cx)
    }
}

impl<S: Source> Source for MaybeTlsStream<S> {
    fn register(&mut self, with: &Registry, token: Token, of: mio::Interest) -> io::Result<()> {
        self.socket.register(with, token, of)
    }

    fn reregister(&mut self, with: &Registry, token: Token, of: mio::Interest) -> io::Result<()> {
        self.socket.reregister(with, token, of)
    }

    fn deregister(&mut self, with: &Registry) -> io::Result<()> {
        self.socket.deregister(with)
    }
}

fn receive(
    socket: &mut (impl AsyncRead + Unpin),
    cx: &mut Context<'_>,
    buffer: &mut [u8],
) -> io::Result<usize> {
    let mut buffer = ReadBuf::new(buffer);
    from_poll(Pin::new(socket).poll_read(cx, &mut buffer)).map(|()| buffer.filled().len())
}

fn send(
    socket: &mut (impl AsyncWrite + Unpin),
    cx: &mut Context<'_>,
    slices: &[IoSlice<'_>],
) -> io::Result<usize> {
    from_poll(Pin::new(socket).poll_write_vectored(cx, slices))
}

fn from_poll<T>(poll: Poll<io::Result<T>>) -> io::Result<T> {
    match poll {
        Poll::Ready(result) => result,
        Poll::Pending => Err(ErrorKind::WouldBlock.into()),
    }
}

/// A session would block only when its socket has, so the task will be woken.
fn to_poll<T>(result: io::Result<T>) -> Poll<io::Result<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Poll::Pending,
        result => Poll::Ready(result),
    }
}
