//! The framed tail: the request and pushes of gRPC's `Tail`, [`framed`] on a connection of their
//! own.
//!
//! A client sends [`MAGIC`] and its request, and after that only reads. A large page is written to
//! the socket directly from the buffer that all its readers share, without a copy.

use std::io::IoSlice;

use bytes::Bytes;
use prost::Message;

use crate::{Page, Push, TailRequest, emit, framed, pb};

/// Its first byte distinguishes it from a pipeline's.
pub const MAGIC: [u8; 6] = *b"\x01tail1";
/// Copying this many bytes costs no more than giving the kernel another slice to gather.
const COPIED_BYTES_MAX: usize = 1 << 10;

/// One encoded push, kept in pieces for a vectored write.
#[derive(Debug)]
pub struct PushFrame {
    /// Everything but the large pages' record batches.
    copied_bytes: Vec<u8>,
    /// The large pages' record batches, each with the index in `copied_bytes` at which it belongs.
    shared: Vec<(usize, Bytes)>,
}

/// Returns the bytes with which a client starts a framed tail.
pub fn opening(subscription: TailRequest) -> Vec<u8> {
    let mut bytes = MAGIC.to_vec();
    framed::put_message(&pb::TailRequest::from(subscription), &mut bytes);
    bytes
}

impl PushFrame {
    pub fn new(Push { pages, stops, partitions }: Push) -> Self {
        let copied = pages.iter().map(|it| it.batches.len()).filter(|&it| it <= COPIED_BYTES_MAX);
        let mut copied_bytes = Vec::with_capacity(copied.sum::<usize>() + 32 * (pages.len() + 1));
        copied_bytes.extend([0; framed::LENGTH_BYTES]);
        let mut frame = Self { copied_bytes, shared: Vec::new() };
        for page in pages {
            frame.add(page);
        }
        pb::Push::from(Push { pages: Vec::new(), stops, partitions })
            .encode_raw(&mut frame.copied_bytes);
        let length =
            u32::try_from(frame.bytes() - framed::LENGTH_BYTES).expect("a push is bounded");
        frame.copied_bytes[..framed::LENGTH_BYTES].copy_from_slice(&length.to_be_bytes());
        frame
    }

    pub fn bytes(&self) -> usize {
        self.copied_bytes.len() + self.shared.iter().map(|(_, bytes)| bytes.len()).sum::<usize>()
    }

    pub fn slices(&self) -> Vec<IoSlice<'_>> {
        let (mut slices, mut from) = (Vec::with_capacity(2 * self.shared.len() + 1), 0);
        for &(at, ref shared) in &self.shared {
            slices.extend([&self.copied_bytes[from..at], shared].map(IoSlice::new));
            from = at;
        }
        slices.push(IoSlice::new(&self.copied_bytes[from..]));
        slices
    }

    fn add(&mut self, page: Page) {
        emit::page_head(&page, &mut self.copied_bytes);
        if page.batches.len() <= COPIED_BYTES_MAX {
            self.copied_bytes.extend_from_slice(&page.batches);
        } else {
            self.shared.push((self.copied_bytes.len(), page.batches));
        }
    }
}

#[cfg(test)]
mod tests {
    use kore_model::{NotAttempted, Offset, StreamPartition};

    use super::*;
    use crate::PartitionStop;

    #[test]
    fn a_frame_is_read_as_any_other_push() {
        let (partition, [first, next, end]) = (StreamPartition(7), [0, 300, 1 << 40].map(Offset));
        let page = |len| Page { partition, first, next, end, batches: vec![9; len].into() };
        let stops =
            vec![PartitionStop::new(partition, NotAttempted::Unavailable { partition: None })];
        let pages = [0, 70_000, 200, 2000].map(page).into();
        for push in [Push::default(), Push { pages, stops, partitions: 3 }] {
            let frame = PushFrame::new(push.clone());
            let bytes: Vec<u8> = frame.slices().iter().flat_map(|it| it.to_vec()).collect();
            let message = framed::take(&mut &bytes[..]).unwrap().unwrap();
            assert_eq!((bytes.len(), bytes.len() - 4), (frame.bytes(), message.len()));
            assert_eq!(pb::Push::decode(message).unwrap().try_into(), Ok(push));
        }
    }
}
