//! Starts the process again if its machine has been resumed from a snapshot. The rules are those of
//! [`RollbackDetector`].

use std::sync::Arc;
use std::time::Duration;

use kore_model::NodeId;
use kore_node::{Envelope, Incarnation, Rollback, RollbackDetector, Stamp, StampEcho, StampMemory};
use parking_lot::Mutex;
use tracing::warn;

use crate::os::keepalives::Keepalives;
use crate::os::{clock, generation, restart};
use crate::shared::flush_record::FlushRecordFile;
use crate::shared::peer_frames;
use crate::{Error, halt};

/// Sees every stamp that the node sends or hears. It keeps its lock from a sign to the restart, so
/// that no other handshake gets past it.
pub struct RollbackGuard {
    detector: Mutex<RollbackDetector>,
    record: Option<Arc<FlushRecordFile>>,
    keepalives: Option<Keepalives>,
}

impl RollbackGuard {
    /// `generation` must have been read before the flush record was.
    pub fn new(
        incarnation: Incarnation,
        generation: Option<u64>,
        record: Option<Arc<FlushRecordFile>>,
    ) -> Self {
        let memory = record.as_ref().map_or(StampMemory::new(incarnation), |it| it.open_stamps());
        let detector = RollbackDetector::new(incarnation, generation, memory).into();
        Self { detector, record, keepalives: Keepalives::start().ok() }
    }

    /// Checks the machine each second, for ever. A node that is cut off sends no stamps, and the
    /// allowance for late keepalives grows with the time between two checks.
    pub async fn watch(&self) {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            self.check_machine(&mut self.detector.lock());
        }
    }

    /// Appends a frame with our stamp and our echo.
    pub fn put_stamp(&self, peer: NodeId, frames: &mut Vec<u8>) {
        let (mut detector, now) = (self.detector.lock(), clock::uptime());
        let echo = detector.echo_for(peer, now).map(|it| it.stamp);
        let stamp = detector.stamp_for(peer, now);
        // Most stamps share the time of an earlier one, which was checked.
        if stamp.sent == now {
            self.check_machine(&mut detector);
        }
        peer_frames::put(frames, |out| Envelope::of_stamp(stamp, echo).encode(out));
    }

    pub fn hear(&self, peer: NodeId, (stamp, echo): (Stamp, Option<Stamp>)) {
        let mut detector = self.detector.lock();
        self.act_on(echo.and_then(|echo| detector.check(peer, echo)));
        let changed = detector.hear(peer, stamp, echo, clock::uptime());
        if let Some((record, stamps)) = self.record.as_ref().zip(changed) {
            record.write_stamps(peer, stamps);
        }
    }

    pub fn echo_for(&self, peer: NodeId) -> Option<StampEcho> {
        self.detector.lock().echo_for(peer, clock::uptime())
    }

    /// Returns only if neither a peer's `echo` nor the machine shows a rollback.
    pub fn check_handshake(&self, peer: NodeId, echo: Option<StampEcho>) {
        let mut detector = self.detector.lock();
        self.act_on(echo.and_then(|echo| detector.check_handshake(peer, echo, clock::uptime())));
        self.check_machine(&mut detector);
    }

    fn check_machine(&self, detector: &mut RollbackDetector) {
        self.act_on(detector.check_generation(generation::read()));
        let before = clock::uptime();
        let count = self.keepalives.as_ref().and_then(Keepalives::count);
        self.act_on(count.and_then(|it| detector.check_keepalives(it, before..clock::uptime())));
    }

    fn act_on(&self, sign: Option<Rollback>) {
        let Some(sign) = sign else { return };
        warn!(
            ?sign,
            "this machine may have been resumed from a snapshot, so the node starts again"
        );
        if let Some(record) = &self.record {
            record.void(sign).unwrap_or_else(|error| halt(Error::FlushRecord(error)));
        }
        if let Err(error) = restart::in_place() {
            warn!(%error, "cannot start again");
        }
        halt(Error::Resumed)
    }
}
