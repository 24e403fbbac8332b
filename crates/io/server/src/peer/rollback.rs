//! Starts the process again if its machine has been resumed from a snapshot. The rules are those of
//! [`RollbackDetector`].

use std::sync::Arc;

use kore_model::NodeId;
use kore_node::{HeartbeatId, Incarnation, RollbackDetector};
use parking_lot::Mutex;
use tracing::warn;

use crate::os::{generation, restart};
use crate::shared::flush_record::FlushRecordFile;
use crate::{Error, halt};

/// Sees every heartbeat that the node sends or hears.
pub struct RollbackGuard {
    detector: Mutex<RollbackDetector>,
    record: Option<Arc<FlushRecordFile>>,
}

impl RollbackGuard {
    /// `generation` must have been read before the flush record was.
    pub fn new(
        incarnation: Incarnation,
        generation: Option<u64>,
        record: Option<Arc<FlushRecordFile>>,
    ) -> Self {
        let heard = record.as_ref().map(|it| it.read_heard()).unwrap_or_default();
        Self { detector: RollbackDetector::new(incarnation, generation, heard).into(), record }
    }

    pub fn note_sent(&self, heartbeat: HeartbeatId) {
        if self.detector.lock().note_sent(heartbeat) {
            self.check(None);
        }
    }

    pub fn note_heard(&self, peer: NodeId, heartbeat: HeartbeatId) {
        if self.detector.lock().note_heard(peer, heartbeat)
            && let Some(record) = &self.record
        {
            record.write_heard(peer, heartbeat);
        }
    }

    pub fn echo_for(&self, peer: NodeId) -> Option<HeartbeatId> {
        self.detector.lock().echo_for(peer)
    }

    /// Returns only if neither a peer's `echo` nor the hypervisor shows a rollback.
    pub fn check(&self, echo: Option<HeartbeatId>) {
        let generation = generation::read();
        // The lock is held to the end, so that no other handshake gets past this.
        let detector = self.detector.lock();
        let Some(rollback) = detector.check(echo, generation) else { return };
        warn!(sign = ?rollback, "this machine was resumed from a snapshot, so the node starts again");
        if let Some(record) = &self.record {
            record.void(rollback).unwrap_or_else(|error| halt(Error::FlushRecord(error)));
        }
        if let Err(error) = restart::in_place() {
            warn!(%error, "cannot start again");
        }
        halt(Error::Resumed)
    }
}
