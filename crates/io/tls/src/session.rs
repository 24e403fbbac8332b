//! The TLS state of one connection, with no socket of its own.
//!
//! It keeps the three properties of a non-blocking TCP socket on which Kore's event loops rely:
//!
//! - A short read means that the socket is empty.
//! - Bytes count as written only once the kernel has all their ciphertext. So there is nothing to
//!   flush, and a process that is killed loses nothing that it was told was written.
//! - The connection may end without `close_notify`, which a killed process cannot send. That is an
//!   orderly end between records, and an error inside one.

use std::cell::Cell;
use std::io::{self, BufRead, ErrorKind, IoSlice, Write};

use rustls::Connection;

/// A record starts with its type, a version and two bytes of length.
const HEADER_BYTES: usize = 5;
/// The largest body of a record, by RFC 8446.
const RECORD_BYTES_MAX: usize = (1 << 14) + 256;
/// The most that one system call reads.
const READ_BYTES: usize = 64 << 10;
/// The most that is encrypted before the socket has been asked to take any of it.
const WRITE_BYTES: usize = 64 << 10;

thread_local! {
    /// The buffer for reading ciphertext. A buffer per connection would be out of the CPU cache
    /// whenever it was needed.
    static CIPHERTEXT: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Encrypts and decrypts one connection's bytes. The caller passes in the socket's operations as
/// closures.
#[derive(Debug)]
pub struct TlsSession {
    pub connection: Connection,
    /// The start of a record whose end has yet to come.
    partial: Vec<u8>,
    /// Plaintext for which the reader had no room, and how much of it has been read since.
    unread: Vec<u8>,
    unread_start: usize,
    /// Whether `close_notify` has come.
    is_closed: bool,
    /// Plaintext that has been encrypted, and that the writer has yet to be told is written.
    unreported: usize,
}

/// Where a read puts its plaintext.
pub struct PlaintextSink<F> {
    pub room: usize,
    pub put: F,
}

impl<F: FnMut(&[u8])> PlaintextSink<F> {
    /// Passes on as many bytes as there is room for, and returns how many.
    fn push(&mut self, bytes: &[u8]) -> usize {
        let len = bytes.len().min(self.room);
        (self.put)(&bytes[..len]);
        self.room -= len;
        len
    }
}

impl TlsSession {
    pub fn new(connection: impl Into<Connection>) -> Self {
        let mut connection = connection.into();
        connection.set_buffer_limit(None);
        Self {
            connection,
            partial: Vec::new(),
            unread: Vec::new(),
            unread_start: 0,
            is_closed: false,
            unreported: 0,
        }
    }

    /// Plaintext that can be read though the socket is empty.
    pub fn unread(&self) -> &[u8] {
        &self.unread[self.unread_start..]
    }

    /// Fills `output`, unless `receive` runs out first.
    pub fn read(
        &mut self,
        mut output: PlaintextSink<impl FnMut(&[u8])>,
        mut receive: impl FnMut(&mut [u8]) -> io::Result<usize>,
    ) -> io::Result<usize> {
        let room = output.room;
        self.unread_start += output.push(self.unread());
        if self.unread().is_empty() {
            (self.unread, self.unread_start) = (Vec::new(), 0);
        }
        while output.room > 0 && !self.is_closed {
            let received = self.receive(&mut output, &mut receive);
            let has_some = output.room < room;
            match received {
                Ok(0) if has_some || self.partial.is_empty() => break,
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(len) if has_some && len < READ_BYTES => break,
                Ok(_) => {}
                Err(error) if has_some && error.kind() == ErrorKind::WouldBlock => break,
                // Report the error even if some plaintext was read. The kernel reports a reset only
                // once, and the next read would look like an orderly end.
                Err(error) => return Err(error),
            }
        }
        Ok(room - output.room)
    }

    /// Reads the socket once, and keeps any plaintext. Returns 0 at the end of the connection.
    pub fn fill(
        &mut self,
        receive: impl FnOnce(&mut [u8]) -> io::Result<usize>,
    ) -> io::Result<usize> {
        if self.is_closed {
            return Ok(0);
        }
        self.receive(&mut PlaintextSink { room: 0, put: |_: &[u8]| {} }, receive)
    }

    fn receive(
        &mut self,
        output: &mut PlaintextSink<impl FnMut(&[u8])>,
        receive: impl FnOnce(&mut [u8]) -> io::Result<usize>,
    ) -> io::Result<usize> {
        let mut buffer = CIPHERTEXT.take();
        buffer.resize(READ_BYTES, 0);
        let received =
            receive(&mut buffer).and_then(|len| self.decrypt(&buffer[..len], output).and(Ok(len)));
        CIPHERTEXT.set(buffer);
        received
    }

    /// Gives `rustls` whole records only, as it does not say whether it holds part of one.
    fn decrypt(
        &mut self,
        mut bytes: &[u8],
        output: &mut PlaintextSink<impl FnMut(&[u8])>,
    ) -> io::Result<()> {
        while !self.partial.is_empty() && !bytes.is_empty() {
            let wanted = record_len(&self.partial)?.unwrap_or(HEADER_BYTES) - self.partial.len();
            let more;
            (more, bytes) = bytes.split_at(wanted.min(bytes.len()));
            self.partial.extend_from_slice(more);
            if record_len(&self.partial)? == Some(self.partial.len()) {
                let record = std::mem::take(&mut self.partial);
                self.decrypt_record(&record, output)?;
            }
        }
        while let Some(record) = record_len(bytes)?.and_then(|len| bytes.split_off(..len)) {
            self.decrypt_record(record, output)?;
        }
        self.partial.extend_from_slice(bytes);
        Ok(())
    }

    fn decrypt_record(
        &mut self,
        mut record: &[u8],
        output: &mut PlaintextSink<impl FnMut(&[u8])>,
    ) -> io::Result<()> {
        while !record.is_empty() && self.connection.read_tls(&mut record)? > 0 {}
        let state = self.connection.process_new_packets();
        let state = state.map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
        self.is_closed |= state.peer_has_closed();
        let (mut left, mut reader) = (state.plaintext_bytes_to_read(), self.connection.reader());
        while left > 0 {
            let plaintext = reader.fill_buf()?;
            let len = plaintext.len();
            self.unread.extend_from_slice(&plaintext[output.push(plaintext)..]);
            reader.consume(len);
            left -= len;
        }
        Ok(())
    }

    /// Writes all of `slices`, unless the socket fills. The caller must go on with the bytes that
    /// follow those counted, and no others: some of them may have been encrypted already.
    pub fn write(
        &mut self,
        slices: &[IoSlice<'_>],
        mut send: impl FnMut(&[IoSlice<'_>]) -> io::Result<usize>,
    ) -> io::Result<usize> {
        let (total, mut written) = (slices.iter().map(|slice| slice.len()).sum(), 0);
        while written < total {
            if self.unreported == 0 {
                self.unreported = match slices {
                    _ if written == 0 && total <= WRITE_BYTES => {
                        self.connection.writer().write_vectored(slices)?
                    }
                    _ => self.connection.writer().write_vectored(&window(slices, written))?,
                };
                if self.unreported == 0 {
                    return Err(ErrorKind::WriteZero.into());
                }
            }
            match self.flush(&mut send) {
                Err(error) if written > 0 && error.kind() == ErrorKind::WouldBlock => break,
                flushed => flushed?,
            }
            let reported = self.unreported.min(total - written);
            self.unreported -= reported;
            written += reported;
        }
        Ok(written)
    }

    /// Sends all the ciphertext that is waiting.
    pub fn flush(
        &mut self,
        send: impl FnMut(&[IoSlice<'_>]) -> io::Result<usize>,
    ) -> io::Result<()> {
        let mut socket = WriteAdapter(send);
        while self.connection.wants_write() {
            if self.connection.write_tls(&mut socket)? == 0 {
                return Err(ErrorKind::WriteZero.into());
            }
        }
        Ok(())
    }
}

/// The length of the record at the start of `bytes`, once its header has arrived.
fn record_len(bytes: &[u8]) -> io::Result<Option<usize>> {
    match *bytes {
        // Without this, a caller that speaks plain text would be waited for and not turned away.
        [kind, ..] if !(20..=23).contains(&kind) => {
            Err(io::Error::new(ErrorKind::InvalidData, "the other side does not speak TLS"))
        }
        [_, _, _, high, low, ..] => match usize::from(u16::from_be_bytes([high, low])) {
            len @ ..=RECORD_BYTES_MAX => Ok(Some(HEADER_BYTES + len)),
            _ => Err(io::Error::new(ErrorKind::InvalidData, "a TLS record is over the limit")),
        },
        _ => Ok(None),
    }
}

/// Up to [`WRITE_BYTES`] of `slices`, after the first `skip` bytes.
fn window<'a>(slices: &'a [IoSlice<'_>], mut skip: usize) -> Vec<IoSlice<'a>> {
    let (mut window, mut room) = (Vec::new(), WRITE_BYTES);
    for slice in slices {
        let skipped = skip.min(slice.len());
        let len = room.min(slice.len() - skipped);
        if len > 0 {
            window.push(IoSlice::new(&slice[skipped..skipped + len]));
        }
        (skip, room) = (skip - skipped, room - len);
    }
    window
}

/// Presents a closure to `rustls` as a writer.
struct WriteAdapter<F>(F);

impl<F: FnMut(&[IoSlice<'_>]) -> io::Result<usize>> Write for WriteAdapter<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        self.0(slices)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
