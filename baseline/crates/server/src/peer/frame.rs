//! Frames: a length, a checksum of what follows, and that many bytes.

use std::io;

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt};

const HEADER_BYTES: usize = 8;
/// Room is made for this much at a time, so a length that lies allocates nothing.
const READ_BYTES: usize = 32 << 10;

/// Appends one frame, of whatever `fill` appends.
pub fn put(out: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.extend([0; HEADER_BYTES]);
    fill(out);
    let (header, body) = out[start..].split_at_mut(HEADER_BYTES);
    let len = u32::try_from(body.len()).expect("a frame is far below 4 GiB");
    header[..4].copy_from_slice(&len.to_le_bytes());
    header[4..].copy_from_slice(&crc32c::crc32c(body).to_le_bytes());
}

/// Bytes that have been read, and not yet taken as frames.
pub struct Frames {
    buffer: BytesMut,
    limit: usize,
}

impl Frames {
    pub fn new(limit: usize) -> Self {
        Self { buffer: BytesMut::new(), limit }
    }

    /// Reads more. `false` at an orderly end, which is one between frames.
    pub async fn fill(&mut self, source: &mut (impl AsyncRead + Unpin)) -> io::Result<bool> {
        self.buffer.reserve(READ_BYTES);
        match source.read_buf(&mut self.buffer).await? {
            0 if self.buffer.is_empty() => Ok(false),
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(true),
        }
    }

    /// The body of the next frame, if all of it is here.
    pub fn take(&mut self) -> io::Result<Option<BytesMut>> {
        let Some(mut header) = self.buffer.get(..HEADER_BYTES) else { return Ok(None) };
        let (len, checksum) = (header.get_u32_le() as usize, header.get_u32_le());
        if len > self.limit {
            return Err(malformed(format!("a frame of {len} bytes is over the limit")));
        }
        if self.buffer.len() < HEADER_BYTES + len {
            return Ok(None);
        }
        self.buffer.advance(HEADER_BYTES);
        let body = self.buffer.split_to(len);
        if crc32c::crc32c(&body) != checksum {
            return Err(malformed("a frame does not match its checksum"));
        }
        Ok(Some(body))
    }
}

pub fn malformed(why: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn read_all(mut bytes: &[u8]) -> Result<Vec<BytesMut>, io::ErrorKind> {
        let (mut frames, mut bodies) = (Frames::new(100), Vec::new());
        while frames.fill(&mut bytes).await.map_err(|error| error.kind())? {
            while let Some(body) = frames.take().map_err(|error| error.kind())? {
                bodies.push(body);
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
