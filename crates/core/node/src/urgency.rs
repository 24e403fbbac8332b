//! Classifies envelopes by urgency, so that the driver can coalesce them into fewer packets. See
//! `journal/packets.md`.

use kore_commit::Message;
use kore_partition::{Ack, Decision};

use crate::Envelope;
use crate::envelope::PeerMessage;

/// How soon an envelope should leave. Only speed depends on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// A client is waiting for it, or may be.
    Now,
    /// Nobody waited for it when it was sent, but the next request may. It should be held for no
    /// more than a round trip or two.
    Soon,
    /// Nobody will wait for it, so it may be held for a few milliseconds.
    Later,
}

impl Envelope {
    pub fn urgency(&self) -> Urgency {
        match &self.body {
            PeerMessage::Replica(message) => message.urgency(),
            PeerMessage::Txn(txn) => match txn.message {
                // The caller has had its answer, but the keys stay locked until this arrives.
                Message::Resolve { decision: Decision::Commit(None), .. } => Urgency::Soon,
                Message::Ack { ack: Ack::Resolved, .. } | Message::AllResolved(_) => Urgency::Later,
                _ => Urgency::Now,
            },
            _ => Urgency::Now,
        }
    }
}
