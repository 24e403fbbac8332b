//! A host's work on checkpoints: making its own, lending it to peers, and fetching theirs.

use kore_model::NodeId;
use kore_partition::rare;

use super::host::Host;
use super::ledger::Ledger;
use super::transfer::{Bookmark, Message, Pace, Transfer};
use crate::envelope::PeerMessage;
use crate::replica::Summary;
use crate::context::Context;
use crate::{CheckpointCursor, Effect, SnapshotChunk};

/// How many more of each a shard may start. Each holds a slice or a backlog in memory.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Allowance {
    pub saves: usize,
    pub transfers: usize,
}

impl Allowance {
    /// More for a shard with more partitions, since each is then smaller.
    pub fn left<'a>(hosts: impl ExactSizeIterator<Item = &'a Host>) -> Self {
        let limit = 4 + hosts.len() / 64;
        hosts.fold(Self { saves: limit, transfers: limit }, |left, host| Self {
            saves: left.saves.saturating_sub(host.saver.is_busy().into()),
            transfers: left.transfers.saturating_sub(host.is_loading().into()),
        })
    }
}

impl Host {
    /// A transfer that nobody serves takes nothing from the others.
    pub fn is_loading(&self) -> bool {
        self.transfer.as_ref().is_some_and(|transfer| !transfer.is_stranded())
    }

    pub fn start_upkeep(&mut self, allowance: &mut Allowance, cx: &mut Context) {
        if self.replica.has_diverged() {
            return;
        }
        if self.gap().is_some() {
            self.start_transfer(allowance, cx);
        } else {
            self.transfer = None;
        }
        if self.transfer.as_ref().is_some_and(|transfer| transfer.is_stranded()) {
            self.replica.renew_backlog(&self.ledger.backlog, self.ledger.backlog_bytes, cx);
        }
        let partition = &mut self.ledger.partition;
        let is_due = allowance.saves > 0 && self.saver.is_due(partition, &self.replica, cx);
        self.replica.apply_only_synced(is_due || self.saver.is_busy());
        if is_due && !self.replica.is_state_ahead_of_disk(partition.index()) {
            allowance.saves -= 1;
            self.saver.begin(partition, cx);
        }
    }

    /// Gets ready for a skip, and returns whether we are. It throws our log away, so every
    /// committed entry there must first be in our checkpoint: another replica that has skipped may
    /// have nobody else to get it from.
    pub fn prepare_to_skip(
        &mut self,
        summary: &Summary,
        allowance: &mut Allowance,
        cx: &Context,
    ) -> bool {
        let has_backlog = self.gap().is_some_and(|index| index < self.replica.applied());
        if !self.replica.salvage(summary) || has_backlog || cx.state.is_at_disk_limit {
            return false;
        }
        if self.replica.saved() < self.ledger.partition.index() {
            self.saver.hurry();
            return false;
        }
        // The tail piles up until the transfer is done, so there must be room for one.
        self.start_transfer(allowance, cx)
    }

    /// Returns whether we have one now.
    fn start_transfer(&mut self, allowance: &mut Allowance, cx: &Context) -> bool {
        if self.transfer.is_none() && allowance.transfers > 0 {
            allowance.transfers -= 1;
            self.transfer = Some(Transfer::new(self.ledger.partition.id(), cx).into());
        }
        self.transfer.is_some()
    }

    pub fn pursue_transfer(&mut self, pace: &Pace, cx: &mut Context) {
        let gap = self.transfer.as_ref().and_then(|_| self.gap());
        if let Some((transfer, index)) = self.transfer.as_mut().zip(gap) {
            transfer.ask(self.replica.committed_tip(index), self.replica.leader(), pace, cx);
        }
    }

    pub fn saved(&mut self, cx: &mut Context) {
        let is_ahead = self.replica.is_state_ahead_of_disk(self.ledger.partition.index());
        assert!(
            !is_ahead || self.replica.has_diverged() || !self.replica.is_leader(),
            "a leader's checkpoint is ahead of its log"
        );
        self.saver.written(&mut self.ledger.partition, &mut self.replica, cx);
    }

    /// Memory still has all that the file had.
    pub fn lose_checkpoint(&mut self) {
        rare!("a checkpoint was found damaged");
        self.saver.void();
        self.saver.hurry();
        self.replica.set_saved(0);
    }

    pub fn receive_transfer(
        &mut self,
        peer: NodeId,
        message: Message,
        pace: &mut Pace,
        cx: &mut Context,
    ) {
        if self.replica.has_diverged() {
            return;
        }
        if let Message::Want { reach, from } = message {
            self.replica.learn_committed(reach);
            return self.lend(peer, reach.index, from, cx);
        }
        let gap = self.gap();
        let Some((transfer, index)) = self.transfer.as_mut().zip(gap) else { return };
        match transfer.receive(peer, message, index, pace, cx) {
            Some(partition) if !self.replica.can_follow_from(Ledger::tip_of(&partition)) => {
                rare!("a peer's checkpoint was of another history");
                transfer.try_another(cx);
            }
            Some(partition) => {
                rare!("a partition was restored from a peer");
                self.transfer = None;
                self.replica.set_state_roster(partition.membership());
                self.ledger.enter_term(partition.term(), cx.effects);
                self.ledger.replace(partition, cx.effects);
                self.saver.void();
            }
            None => self.pursue_transfer(pace, cx),
        }
    }

    pub fn send_piece(
        &self,
        to: NodeId,
        from: Option<CheckpointCursor>,
        piece: Option<SnapshotChunk>,
        cx: &mut Context,
    ) {
        let incarnation = cx.state.config.incarnation;
        let bookmark = |cursor| Bookmark { incarnation, cursor };
        let message = match (piece, from.map(bookmark)) {
            (Some(SnapshotChunk { blocks, next }), from) if !blocks.is_empty() => {
                Message::Chunk { from, blocks, next: bookmark(next) }
            }
            (None, Some(from)) => Message::Gone(from),
            _ => Message::Wait,
        };
        cx.send(to, self.ledger.partition.id().into(), PeerMessage::Transfer(message));
    }

    fn lend(&mut self, to: NodeId, index: u64, from: Option<Bookmark>, cx: &mut Context) {
        let partition = self.ledger.partition.id();
        let stale = from.filter(|from| from.incarnation != cx.state.config.incarnation);
        let answer = if let Some(bookmark) = stale {
            Message::Gone(bookmark)
        } else if self.ledger.partition.index() < index {
            Message::Behind
        } else if self.saver.lend(cx.now.instant) && self.replica.saved() >= index {
            let (from, max_bytes) = (from.map(|it| it.cursor), cx.state.config.slice_bytes);
            return cx.effects.push(Effect::ReadCheckpoint { partition, to, from, max_bytes });
        } else {
            self.saver.hurry();
            Message::Wait
        };
        cx.send(to, partition.into(), PeerMessage::Transfer(answer));
    }

    fn gap(&self) -> Option<u64> {
        self.ledger.gap(self.replica.applied())
    }
}
