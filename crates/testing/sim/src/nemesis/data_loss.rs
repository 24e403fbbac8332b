//! Makes nodes lose data that they had synced, and tracks those that have yet to catch up.
//!
//! Each kind of loss returns its victim, or `None` if Kore does not promise to survive it now.

use std::collections::BTreeMap;

use kore_control::GroupId;
use kore_model::LogIndex;
use kore_node::Incarnation;
use tracing::info;

use crate::rng::SimRng;
use crate::{Cluster, DiskCopy, DiskDamage, HostId};

/// The first heartbeat after a write may follow an earlier sync. The second cannot.
const HEARTBEATS_TO_SYNC: u64 = 2;

pub struct DataLoss {
    rng: SimRng,
    copies: BTreeMap<HostId, DiskCopy>,
    forgetful: BTreeMap<HostId, Loss>,
    /// The host that has a clone. Each of the two lacks what the other does.
    cloned: Option<HostId>,
}

struct Loss {
    /// The end of each group's longest log at the time.
    log_ends: BTreeMap<GroupId, LogIndex>,
    /// The process that is still running, and has not yet read the damaged data.
    unnoticed_by: Option<Incarnation>,
    /// The process that has caught up, and its count of heartbeats when it had.
    caught_up: Option<(Option<Incarnation>, u64)>,
}

impl DataLoss {
    pub fn new(rng: SimRng) -> Self {
        Self { rng, copies: BTreeMap::new(), forgetful: BTreeMap::new(), cloned: None }
    }

    pub fn copy_disk(&mut self, cluster: &Cluster, host: HostId) {
        info!("{host}'s disk is copied");
        self.copies.insert(host, cluster.copy_disk(host));
    }

    pub fn put_back_a_copy(&mut self, cluster: &mut Cluster) -> Option<HostId> {
        let host = self.rng.pick_if_any(&self.copies.keys().copied().collect::<Vec<_>>())?;
        self.put_back_its_copy(cluster, host)
    }

    pub fn put_back_its_copy(&mut self, cluster: &mut Cluster, host: HostId) -> Option<HostId> {
        self.put_back(cluster, host, &self.copies[&host].clone())
    }

    pub fn wipe(&mut self, cluster: &mut Cluster, host: HostId) -> Option<HostId> {
        let loss = self.allow(cluster, host)?;
        self.stop(cluster, host);
        cluster.wipe_disk(host);
        self.forgetful.insert(host, loss);
        Some(host)
    }

    /// Two hosts may lose their volumes together, even if they are a majority: they get them back.
    pub fn unmount(
        &mut self,
        cluster: &mut Cluster,
        host: HostId,
        other: Option<HostId>,
    ) -> Vec<HostId> {
        let other = other.filter(|&other| other != host && self.forgetful.is_empty());
        let hosts = [host].into_iter().chain(other);
        let losses: Vec<_> = hosts.filter_map(|it| Some((it, self.allow(cluster, it)?))).collect();
        let hosts = losses.iter().map(|&(host, _)| host).collect();
        for (host, loss) in losses {
            self.stop(cluster, host);
            cluster.unmount(host);
            self.forgetful.insert(host, loss);
        }
        hosts
    }

    /// Whatever the host stored in the meantime is forgotten.
    pub fn mount(&mut self, cluster: &mut Cluster, host: HostId) {
        self.forgetful.insert(host, Loss::of_now(cluster));
        cluster.mount(host);
    }

    /// Returns the clone's host. If `kills`, the clone has the final disk of the original's run.
    pub fn start_clone(
        &mut self,
        cluster: &mut Cluster,
        host: HostId,
        kills: bool,
    ) -> Option<HostId> {
        cluster[host].node().filter(|_| self.cloned.is_none())?;
        self.forgetful.insert(host, self.allow(cluster, host)?);
        self.cloned = Some(host);
        if kills {
            cluster.kill(host);
        }
        Some(cluster.start_clone(host))
    }

    pub fn destroy_clone(&mut self, cluster: &mut Cluster, of: HostId) {
        self.forgetful.insert(of, Loss::of_now(cluster));
        self.cloned = None;
        cluster.destroy_clone();
    }

    pub fn damage(&mut self, cluster: &mut Cluster, host: HostId) -> Option<HostId> {
        let mut files = cluster[host].disk.files();
        files.retain(|(_, size)| *size > 0);
        let (path, size) = self.rng.pick_if_any(&files)?;
        let is_scrubbed = path.starts_with("checkpoints/");
        let damage = match self.rng.within(0..7) {
            0 => DiskDamage::Delete { path },
            1 => DiskDamage::Truncate { path, size: self.rng.within(0..size) },
            2..5 => DiskDamage::FlipBit { path, bit: self.rng.within(0..8 * size) },
            _ => DiskDamage::BadSector { path, byte: self.rng.within(0..size) },
        };
        info!("{damage:?}");
        let damaged = cluster.copy_disk(host).damaged(&damage);
        if !(is_scrubbed || damaged.shows_damage()) || self.rng.percent(60) {
            self.put_back(cluster, host, &damaged)?;
        } else {
            let loss = self.allow(cluster, host)?;
            damage.inflict(&cluster[host].disk);
            self.forgetful.insert(host, Loss { unnoticed_by: cluster[host].incarnation(), ..loss });
        }
        if self.rng.percent(50) {
            self.damage_events(cluster, host);
        }
        Some(host)
    }

    /// Damages one of the host's event segments, mostly near its end, where the events are.
    fn damage_events(&mut self, cluster: &mut Cluster, host: HostId) {
        let mut files = cluster.event_files(host);
        files.retain(|(_, size)| *size > 0);
        let Some((path, size)) = self.rng.pick_if_any(&files) else { return };
        let (anywhere, from_end) = (self.rng.within(0..size), self.rng.within(1..1024));
        let last = size.saturating_sub(from_end);
        let byte = self.rng.pick(&[0, anywhere, last, last, last]);
        let damage = match self.rng.percent(70) {
            true => DiskDamage::BadSector { path, byte },
            false => DiskDamage::FlipBit { path, bit: 8 * byte },
        };
        info!("{damage:?}");
        cluster.damage_events(host, &damage);
    }

    /// Stops tracking the hosts that have caught up. It sometimes restarts one that has not noticed
    /// its damage, so that it does.
    pub fn review(&mut self, cluster: &mut Cluster) {
        self.forgetful.retain(|&host, loss| {
            if self.cloned == Some(host) || cluster[host].has_unmounted_volume() {
                return true;
            }
            if !loss.is_unnoticed(cluster, host) {
                let is_repaired = loss.is_repaired(cluster, host);
                if is_repaired {
                    // A bad sector in unused space could be read later, while another host has lost
                    // data too.
                    cluster[host].disk.remap_bad_sectors();
                }
                return !is_repaired;
            }
            if self.rng.percent(20) {
                cluster.kill(host);
            }
            true
        });
    }

    pub fn finish(&self, cluster: &mut Cluster) {
        for (&host, loss) in &self.forgetful {
            if loss.is_unnoticed(cluster, host) {
                cluster.kill(host);
            }
        }
    }

    fn put_back(&mut self, cluster: &mut Cluster, host: HostId, copy: &DiskCopy) -> Option<HostId> {
        let loss = self.allow(cluster, host).filter(|_| cluster.can_put_back(host, copy))?;
        self.stop(cluster, host);
        cluster.put_back(host, copy);
        self.forgetful.insert(host, loss);
        Some(host)
    }

    fn allow(&self, cluster: &mut Cluster, host: HostId) -> Option<Loss> {
        let has_room = self.forgetful.len() < cluster.shape().forgetful_max();
        let is_in_service = !cluster[host].is_out_of_service() && host != cluster.clone_host();
        (has_room && !self.forgetful.contains_key(&host) && is_in_service)
            .then(|| Loss::of_now(cluster))
    }

    fn stop(&mut self, cluster: &mut Cluster, host: HostId) {
        if self.rng.percent(70) { cluster.kill(host) } else { cluster.cut_power(host) }
    }
}

impl Loss {
    fn of_now(cluster: &mut Cluster) -> Self {
        let mut log_ends = BTreeMap::new();
        for replica in cluster.hosts().flat_map(|host| cluster.status(host)) {
            let log_end: &mut LogIndex = log_ends.entry(replica.group).or_default();
            *log_end = replica.last_index.max(*log_end);
        }
        Self { log_ends, unnoticed_by: None, caught_up: None }
    }

    fn is_unnoticed(&self, cluster: &Cluster, host: HostId) -> bool {
        self.unnoticed_by.is_some() && self.unnoticed_by == cluster[host].incarnation()
    }

    /// Whether the host has caught up, and its disk has too.
    fn is_repaired(&mut self, cluster: &mut Cluster, host: HostId) -> bool {
        let (process, heartbeats) = (cluster[host].incarnation(), cluster[host].heartbeats);
        self.caught_up.take_if(|(caught_up, _)| *caught_up != process);
        if self.caught_up.is_none() && self.has_caught_up(cluster, host) {
            self.caught_up = Some((process, heartbeats));
        }
        self.caught_up.is_some_and(|(_, then)| heartbeats >= then + HEARTBEATS_TO_SYNC)
    }

    /// Whether the host votes in all its groups, and has as much as anybody had when it forgot.
    fn has_caught_up(&self, cluster: &mut Cluster, host: HostId) -> bool {
        let Some(node) = cluster[host].node().filter(|_| cluster.has_sound_log(host)) else {
            return false;
        };
        let everybody: Vec<_> = cluster.hosts().flat_map(|host| cluster.status(host)).collect();
        let (replicas, map) = (cluster.status(host), cluster.map());
        // An empty disk does not replace its predecessor in a group that the predecessor was
        // leaving.
        everybody
            .iter()
            .flat_map(|it| it.voters.iter().chain(&it.learners))
            .all(|&voter| !map.is_retired(voter))
            // Otherwise the group's membership may be known only to hosts that are down.
            && (map.members.values().all(|it| !it.is_retired())
                || map.groups().all(|(group, _)| !cluster.leaders(group).is_empty()))
            && !map.is_retired(node)
            // Its disk will count as old once it meets a peer that knew its clone.
            && !cluster.is_fenced(host)
            && replicas.len() == map.groups().filter(|(_, it)| it.is_held_by(node)).count()
            && replicas.iter().all(|replica| {
                // `log_ends` leaves out the hosts that were down at the time.
                let group = everybody.iter().filter(|other| other.group == replica.group);
                let leader = replica.leader.map(|leader| cluster.host_of(leader));
                leader.is_some_and(|leader| cluster.leaders(replica.group).first() == Some(&leader))
                    && group.map(|other| other.last_index).max() == Some(replica.last_index)
                    && replica.waiting_for.is_empty()
                    && !replica.restoring
                    && replica.voters.contains(&node)
                    && self.log_ends.get(&replica.group).is_none_or(|&at| replica.applied_index >= at)
            })
    }
}
