//! The framing of all that nodes send each other: a length, a CRC-32C of the body, and the body.

use std::io;

use bytes::Buf;
use kore_tls::MaybeTlsStream;
use tokio::io::{AsyncRead, AsyncReadExt};

const HEADER_BYTES: usize = 8;
/// The buffer grows by this much at a time, so a false length allocates nothing.
const READ_BYTES: usize = 32 << 10;
/// A buffer that has grown for one frame is shrunk back to this.
const BUFFER_BYTES_KEPT: usize = 1 << 20;

/// Appends one frame, whose body is whatever `fill` appends.
pub fn put(out: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.extend([0; HEADER_BYTES]);
    fill(out);
    let (header, body) = out[start..].split_at_mut(HEADER_BYTES);
    let len = u32::try_from(body.len()).expect("a frame is far below 4 GiB");
    header[..4].copy_from_slice(&len.to_le_bytes());
    header[4..].copy_from_slice(&crc_fast::crc32_iscsi(body).to_le_bytes());
}

/// Buffers the bytes of a socket, and splits them into frames.
pub struct FrameReader {
    buffer: Vec<u8>,
    /// How many of the buffer's bytes have been taken as frames.
    taken: usize,
    limit: usize,
}

impl FrameReader {
    pub fn new(limit: usize) -> Self {
        Self { buffer: Vec::new(), taken: 0, limit }
    }

    /// Reads more bytes. Returns `false` at an orderly end, which is one between two frames.
    pub async fn fill(&mut self, source: &mut (impl AsyncRead + Unpin)) -> io::Result<bool> {
        self.make_room();
        match source.read_buf(&mut self.buffer).await? {
            0 if self.buffer.is_empty() => Ok(false),
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(true),
        }
    }

    /// Reads without waiting. Returns how many bytes it read, and whether the buffer had room for
    /// more.
    pub fn fill_now(
        &mut self,
        source: &MaybeTlsStream<mio::net::TcpStream>,
    ) -> io::Result<(usize, bool)> {
        self.make_room();
        let len = source.read_spare(&mut self.buffer)?;
        Ok((len, self.buffer.len() < self.buffer.capacity()))
    }

    /// How many more bytes can be read without going past the next frame.
    pub fn missing(&self) -> usize {
        match self.buffer[self.taken..].split_at_checked(HEADER_BYTES) {
            Some((mut header, body)) => (header.get_u32_le() as usize).saturating_sub(body.len()),
            None => HEADER_BYTES - (self.buffer.len() - self.taken),
        }
    }

    /// Takes the body of the next frame, if all of it has arrived.
    pub fn take(&mut self) -> io::Result<Option<&[u8]>> {
        let Some((mut header, rest)) = self.buffer[self.taken..].split_at_checked(HEADER_BYTES)
        else {
            return Ok(None);
        };
        let (len, checksum) = (header.get_u32_le() as usize, header.get_u32_le());
        if len > self.limit {
            return Err(malformed(format!("a frame of {len} bytes is over the limit")));
        }
        let Some(body) = rest.get(..len) else { return Ok(None) };
        if crc_fast::crc32_iscsi(body) != checksum {
            return Err(malformed("a frame does not match its checksum"));
        }
        self.taken += HEADER_BYTES + len;
        Ok(Some(body))
    }

    fn make_room(&mut self) {
        if self.taken > 0 {
            self.buffer.drain(..std::mem::take(&mut self.taken));
            self.buffer.shrink_to(BUFFER_BYTES_KEPT);
        }
        self.buffer.reserve(READ_BYTES);
    }
}

pub fn malformed(why: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn read_all(mut bytes: &[u8]) -> Result<Vec<Vec<u8>>, io::ErrorKind> {
        let (mut frames, mut bodies) = (FrameReader::new(100), Vec::new());
        while frames.fill(&mut bytes).await.map_err(|error| error.kind())? {
            while let Some(body) = frames.take().map_err(|error| error.kind())? {
                bodies.push(body.to_vec());
            }
        }
        Ok(bodies)
    }

    #[tokio::test]
    async fn no_flipped_bit_or_cut_passes_for_an_orderly_end() {
        let mut bytes = Vec::new();
        put(&mut bytes, |out| out.extend(b"heartbeat"));
        assert_eq!(read_all(&bytes).await.unwrap(), [&b"heartbeat"[..]]);
        for cut in 1..bytes.len() {
            assert_eq!(read_all(&bytes[..cut]).await, Err(io::ErrorKind::UnexpectedEof));
        }
        for bit in 0..8 * bytes.len() {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(read_all(&flipped).await.is_err());
        }
    }
}
