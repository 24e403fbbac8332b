//! Encodes a shard's small envelopes as they are sent, into one run for each node and iteration.
//!
//! An update takes about a dozen envelopes. In a run they share an effect, a frame and a checksum.
//! Envelopes for one node keep their order, whether or not they are in runs. See
//! `journal/leaders-path.md`.

use kore_control::GroupId;
use kore_model::NodeId;

use crate::envelope::PeerMessage;
use crate::message::Message;
use crate::{Effect, Envelope};

/// A larger payload stays in the buffer that it shares, until the driver has room to send it.
const PAYLOAD_BYTES_MAX: usize = kore_commit::LETTER_PAYLOAD_MAX;
/// A run is closed once it is this large, so that a driver can bound what it buffers.
const RUN_BYTES: usize = 32 << 10;

/// Encoded envelopes for the shards of one node, end to end.
#[derive(Debug)]
pub struct EnvelopeRun {
    bytes: Vec<u8>,
    count: usize,
    is_unawaited: bool,
}

/// The runs of this iteration.
#[derive(Debug, Default)]
pub(crate) struct Outbox {
    runs: Vec<(NodeId, EnvelopeRun)>,
    /// A little more than recent runs have needed.
    capacity: usize,
}

impl EnvelopeRun {
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// How many envelopes it has.
    pub fn count(&self) -> usize {
        self.count
    }

    /// Whether no client waits for any of them.
    pub fn is_unawaited(&self) -> bool {
        self.is_unawaited
    }

    /// Each envelope's group and bytes.
    #[inline]
    pub fn encoded(&self) -> impl Iterator<Item = (GroupId, &[u8])> {
        let mut rest = self.bytes();
        (0..self.count).map(move |_| Envelope::take_encoded(&mut rest).expect("we encoded it"))
    }

    pub fn decoded(&self) -> impl Iterator<Item = Envelope> {
        self.encoded().map(|(_, bytes)| Envelope::decode(bytes).expect("we encoded it"))
    }
}

impl Outbox {
    /// The place of the node's run, if it has one with room.
    #[inline(always)]
    pub fn find(&self, to: NodeId) -> Option<usize> {
        let at = self.runs.iter().position(|(node, _)| *node == to)?;
        (self.runs[at].1.bytes.len() < RUN_BYTES).then_some(at)
    }

    /// Begins the node's next run, and returns its place.
    #[cold]
    pub fn open(&mut self, to: NodeId, effects: &mut Vec<Effect>) -> usize {
        self.close(to, effects);
        let bytes = Vec::with_capacity(self.capacity.next_power_of_two());
        self.runs.push((to, EnvelopeRun { bytes, count: 0, is_unawaited: true }));
        self.runs.len() - 1
    }

    /// The buffer of the run at this place, to which the caller must append one envelope.
    #[inline(always)]
    pub fn extend(&mut self, at: usize, is_unawaited: bool) -> &mut Vec<u8> {
        let run = &mut self.runs[at].1;
        run.count += 1;
        run.is_unawaited &= is_unawaited;
        &mut run.bytes
    }

    /// Closes the node's run, so that it precedes an envelope that is sent by itself.
    pub fn close(&mut self, to: NodeId, effects: &mut Vec<Effect>) {
        if let Some(at) = self.runs.iter().position(|(node, _)| *node == to) {
            effects.push(Effect::SendRun { to, run: self.runs.swap_remove(at).1 });
        }
    }

    pub fn close_all(&mut self, effects: &mut Vec<Effect>) {
        for (to, run) in self.runs.drain(..) {
            self.capacity = run.bytes.len().max(self.capacity - self.capacity / 16);
            effects.push(Effect::SendRun { to, run });
        }
    }
}

/// Whether the message is of a kind that goes in a run.
#[inline(always)]
pub(crate) fn is_small(body: &PeerMessage) -> bool {
    let payload_bytes = match body {
        PeerMessage::Txn(txn) => txn.message.payload_bytes(),
        PeerMessage::Replica(Message::FastAppend(append)) => Some(append.payload.len()),
        PeerMessage::Replica(
            Message::FastAppendAck(_) | Message::ReadIndex(_) | Message::ReadIndexAck(..),
        ) => Some(0),
        _ => None,
    };
    payload_bytes.is_some_and(|bytes| bytes <= PAYLOAD_BYTES_MAX)
}

#[cfg(test)]
mod tests {
    use kore_model::RaftGroupId;

    use super::*;
    use crate::context::Context;
    use crate::message::FastAppend;
    use crate::record::LogId;
    use crate::{WorkerId, fixture};

    #[test]
    fn appends_of_any_size_keep_their_order_and_no_run_grows_large() {
        let (state, effects) = (&mut fixture::worker_state(WorkerId(1)), &mut Vec::new());
        let cx = &mut Context { now: fixture::NOW, state, effects };
        for commit in 0..100 {
            let bytes = if commit % 40 == 9 { PAYLOAD_BYTES_MAX + 1 } else { 4000 };
            let append =
                FastAppend { log_id: LogId::default(), commit, payload: vec![0; bytes].into() };
            cx.send(NodeId(1), RaftGroupId(0).into(), Message::FastAppend(append).into());
        }
        state.outbox.close_all(effects);
        let sent = effects.drain(..).flat_map(|effect| match effect {
            Effect::Send { envelope, .. } => vec![envelope],
            Effect::SendRun { run, .. } if run.bytes().len() < 2 * RUN_BYTES => {
                run.decoded().collect()
            }
            _ => panic!("a run is too large"),
        });
        let commits = sent.filter_map(|envelope| match envelope.body {
            PeerMessage::Replica(message) => Some(message.append_commit()?.0),
            _ => None,
        });
        assert!(commits.eq(0..100));
    }
}
