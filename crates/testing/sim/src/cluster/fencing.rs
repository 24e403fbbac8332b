//! Cloned nodes, and the handshake by which a node fences all but one process of each peer.
//!
//! The rules are those of [`kore_node::Epochs`] and [`kore_node::RollbackDetector`].
//! Here every envelope has a handshake of its own, which takes no time, and a stamp.

use std::time::Duration;

use kore_node::{Envelope, Epoch, EpochOrder, Input, Rollback};
use tracing::info;

use super::{Cluster, Due, HostId};

/// How long it takes a supervisor to start a process that has stopped itself.
const RESTART_DELAY: Duration = Duration::from_millis(700);

impl Cluster {
    /// The machine on which a clone runs. No member has its address.
    pub fn clone_host(&self) -> HostId {
        HostId(self.hosts.len() - 1)
    }

    /// Starts a second process from a copy of the host's disk, and leaves the first running. It is
    /// sent nothing until [`super::Network::misdirect`] says so.
    pub fn start_clone(&mut self, of: HostId) -> HostId {
        let (clone, volume) = (self.clone_host(), self.copy_volume(of));
        info!("{clone} is a clone of {of}");
        self[of].has_only_been_killed = false;
        self.put_volume(clone, volume);
        self.put_in_service(clone);
        clone
    }

    pub fn destroy_clone(&mut self) {
        let clone = self.clone_host();
        if !self[clone].is_out_of_service() {
            self.network.forget_routes_to(clone);
            self.wipe_disk(clone);
            self.take_out_of_service(clone);
        }
    }

    /// Whether some peer will stop the host's process when they next meet.
    pub fn is_fenced(&self, host: HostId) -> bool {
        let Some(process) = self[host].process() else { return false };
        let order = |peer: HostId| self[peer].epochs.compare(process.node, process.epoch);
        self.hosts().any(|peer| peer != host && matches!(order(peer), EpochOrder::Fenced(_)))
    }

    /// Whether the two running processes will talk. One that learns that it is fenced stops.
    pub(super) fn shake_hands(&mut self, sender: HostId, receiver: HostId) -> bool {
        let will_talk = self.accepts(receiver, sender)
            && self.accepts(sender, receiver)
            && !self.has_gone_back(receiver, sender)
            && !self.has_gone_back(sender, receiver);
        if will_talk && !self.running(receiver).is_paused {
            self.pass_stamp(sender, receiver);
        }
        will_talk
    }

    fn pass_stamp(&mut self, sender: HostId, receiver: HostId) {
        let [(from, sent), (to, heard)] =
            [sender, receiver].map(|host| (self.running(host).node, self.uptime(host)));
        let detector = &mut self.running(sender).rollback;
        let (stamp, echo) = (detector.stamp_for(to, sent), detector.echo_for(to, sent));
        self.running(receiver).rollback.hear(from, stamp, echo.map(|it| it.stamp), heard);
    }

    fn has_gone_back(&mut self, host: HostId, peer: HostId) -> bool {
        let [(node, now), (other, their_now)] =
            [host, peer].map(|host| (self.running(host).node, self.uptime(host)));
        let echo = self.running(peer).rollback.echo_for(node, their_now);
        let generation = Some(self[host].generation);
        let process = self.running(host);
        let (detector, is_connected) =
            (&process.rollback, process.connections.contains_key(&other));
        let heard = echo.and_then(|echo| match is_connected {
            true => detector.check(other, echo.stamp),
            false => detector.check_handshake(other, echo, now),
        });
        let Some(rollback) = heard.or(detector.check_generation(generation)) else { return false };
        let due = Due::GoneBack(host, process.incarnation, rollback);
        self.schedule.after(Duration::ZERO, due);
        true
    }

    pub(super) fn start_again(&mut self, host: HostId, rollback: Rollback) {
        info!("{host} finds that it may have been resumed from a snapshot: {rollback:?}");
        // A peer's clock that has jumped reads the same as a pause of ours.
        let was_paused = rollback == Rollback::LostTime
            && (self.uptime(host) < kore_model::Instant(0) + self.now()
                || self.hosts().any(|it| it != host && self[it].pauses.has_jumped));
        assert!(self[host].has_gone_back || was_paused, "{host} saw {rollback:?} with no cause");
        let (record, disk) =
            (rollback.flush_record(self.running(host).epoch), self[host].disk_id.0);
        self.kill(host);
        self[host].flush_records = record.map(|record| (disk, record)).into_iter().collect();
        self[host].stamps.clear();
        self[host].has_only_been_killed = false;
        self.start(host);
    }

    pub(super) fn save_holder_epochs(&mut self, host: HostId, envelope: &Envelope) {
        let own = self.running(host).node;
        for (node, epoch) in envelope.holder_epochs() {
            if node != own && self[host].epochs.compare(node, epoch) == EpochOrder::Newer {
                self[host].epochs.raise(node, epoch);
                self[host].unmet.insert(epoch);
            }
        }
    }

    fn accepts(&mut self, host: HostId, other: HostId) -> bool {
        let (node, epoch) = (self.running(other).node, self.running(other).epoch);
        match self[host].epochs.compare(node, epoch) {
            EpochOrder::Current if !self[host].unmet.contains(&epoch) => return true,
            order @ (EpochOrder::Current | EpochOrder::Newer)
                if order == EpochOrder::Current || self.reached(host, node) == other =>
            {
                self[host].unmet.remove(&epoch);
                self[host].epochs.raise(node, epoch);
                if let Some(earlier) = self[host].epochs.previous(node) {
                    for worker in self.running(other).workers() {
                        self.post(other, worker, Input::AcceptedBefore(earlier));
                    }
                }
                return true;
            }
            // It would be told to stop, but a clone that stays is the harder test.
            EpochOrder::Current | EpochOrder::Newer => {}
            EpochOrder::Fenced(later) if self.network.joins(host.into(), other.into()) => {
                self.schedule.after(Duration::ZERO, Due::Fenced(other, epoch.incarnation, later));
            }
            EpochOrder::Fenced(_) => {}
        }
        false
    }

    pub(super) fn stop_fenced(&mut self, host: HostId, later: Epoch) {
        info!("{host} is fenced");
        let node = self.running(host).node;
        self[host].has_only_been_killed = false;
        self[host].epochs.raise(node, later.past_its_series());
        self.kill(host);
        self.schedule.after(RESTART_DELAY, Due::Start(host, self[host].power_cuts));
    }
}
