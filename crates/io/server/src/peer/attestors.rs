//! Tells the peers of every flush, before any worker acts on it.
//!
//! They need only the last, and only once this process has ended. So the kernel is asked to hold
//! each note back until the system worker next sends or the socket closes. That costs a system call for
//! each peer, and neither a packet nor a wake-up.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};

use kore_node::Envelope;
use parking_lot::Mutex;

use super::system::SystemConnection;
use crate::shared::peer_frames;

#[derive(Default)]
pub struct Attestors {
    /// The position of the last chunk that is synced.
    flushed: AtomicU64,
    /// The system worker's.
    connections: Mutex<Vec<Weak<SystemConnection>>>,
}

impl Attestors {
    /// Never blocks.
    pub fn announce_flush(&self, flushed: u64) {
        self.flushed.store(flushed, SeqCst);
        let frame = self.flush_frame();
        self.connections
            .lock()
            .iter()
            .filter_map(Weak::upgrade)
            .for_each(|it| it.send_corked(&frame));
    }

    #[cfg(test)]
    pub fn last_announced(&self) -> u64 {
        self.flushed.load(SeqCst)
    }

    pub(super) fn add(&self, connection: &Arc<SystemConnection>) {
        self.connections.lock().push(Arc::downgrade(connection));
    }

    /// The frame that tells of the last flush. A system worker's connection opens with it.
    pub(super) fn flush_frame(&self) -> Vec<u8> {
        let mut frame = Vec::new();
        peer_frames::put(&mut frame, |out| {
            Envelope::of_flush(self.flushed.load(SeqCst)).encode(out)
        });
        frame
    }
}
