//! Announces every flush to the peers, before any worker acts on it. After a restart they can then
//! attest how far the log had got, which exposes an old copy of the disk. See
//! `journal/old-disks.md`.
//!
//! The peers need only the last announcement, and only once this process has ended. So the sockets
//! are corked: the kernel holds each announcement until the system worker next sends or the socket
//! closes. That costs a system call for each peer, but no packet and no wake-up.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};

use kore_node::{Envelope, WalPosition};
use parking_lot::Mutex;

use super::system::SystemConnection;
use crate::shared::peer_frames;

/// The peers that can attest to this process's last flush, and that flush's position.
#[derive(Default)]
pub struct Attestors {
    /// The position of the last chunk that is synced.
    flushed: AtomicU64,
    /// The system worker's connections.
    connections: Mutex<Vec<Weak<SystemConnection>>>,
}

impl Attestors {
    /// Announces that the log is synced up to the chunk at `flushed`. It never blocks.
    pub fn announce_flush(&self, flushed: u64) {
        let before = self.flushed.swap(flushed, SeqCst);
        assert!(before <= flushed, "the synced position never falls");
        let frame = self.flush_frame();
        for connection in self.connections.lock().iter().filter_map(Weak::upgrade) {
            connection.send_corked(&frame);
        }
    }

    #[cfg(test)]
    pub fn last_announced(&self) -> u64 {
        self.flushed.load(SeqCst)
    }

    pub(super) fn add(&self, connection: &Arc<SystemConnection>) {
        self.connections.lock().push(Arc::downgrade(connection));
    }

    /// The frame that announces the last flush. It is also the first frame on each new connection.
    pub(super) fn flush_frame(&self) -> Vec<u8> {
        let mut frame = Vec::new();
        peer_frames::put(&mut frame, |out| {
            Envelope::of_flush(WalPosition(self.flushed.load(SeqCst))).encode(out)
        });
        frame
    }
}
