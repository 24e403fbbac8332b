//! Checks liveness: once every fault is over, the cluster recovers fully. It gets an
//! [operator](super::operator) only where the guarantees call for one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kore_control::{GroupId, MetadataChange, NodeState, Placement};
use kore_model::{
    Append, Batch, ClockState, Event, Invalid, Key, Name, NodeId, NotAttempted, Offset,
    PartitionId, Request, RequestId, Response, StreamId, StreamPartition, UnknownOutcome,
};
use kore_node::{LocalReplicaStatus, TransferStats};
use tracing::info;

use super::World;
use crate::cluster::SYNC_MICROS;
use crate::oracle::{Judgement, OperationId, Violation, require};
use crate::workload::{FOR_EVER, NARROW_STREAM, STREAM, TABLE};
use crate::{CALL_TIMEOUT, HostId, Process, wall_clock};

/// The time allowed for each stage of recovery. It covers delayed packets, and the time until a
/// corrected clock is trusted again.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(100);
/// The time allowed for saving a snapshot that has arrived.
const SAVE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long after its time a row may still be there, in a cluster that is well.
const EXPIRY_LAG_MAX: Duration = Duration::from_secs(5);

impl World {
    /// Recovers, learns all that is still unknown, and judges the history.
    pub fn recover_and_judge(&mut self) -> Judgement {
        self.recover()?;
        self.history.came_to_rest();
        let early: BTreeSet<_> = self.history.unsettled().collect();
        self.ask_again(&early)?;
        self.read_everything()?;
        // The network may have held a batch's first copy until now, and that read may have seen it.
        let late = self.history.unsettled().filter(|id| !early.contains(id)).collect();
        self.ask_again(&late)?;
        self.come_to_rest()?;
        self.history.judge()?;
        self.check_time_known()
    }

    /// If the clocks have always been right and synchronised, no stop is left in doubt.
    fn check_time_known(&mut self) -> Judgement {
        if !self.cluster.shape().has_perfect_clocks() {
            return Ok(());
        }
        self.poll("cluster time follows the clocks", |World { cluster, .. }| {
            let mut states =
                cluster.hosts().filter_map(|it| Some(cluster[it].process()?.clocks.state));
            let other = states.find(|&it| it != ClockState::Following);
            require!(other.is_none(), "a node's clocks are {other:?}");
            Ok(())
        })
    }

    /// Ends every fault, and does what the cluster then needs of an operator.
    pub(crate) fn end_faults(&mut self) -> Judgement {
        self.heal();
        self.end_waits_for_an_operator()?;
        self.attend_to_a_doubt()
    }

    /// Ends every fault, and requires a full recovery.
    pub fn recover(&mut self) -> Judgement {
        self.end_faults()?;
        self.poll("the calls under way finish", |world| {
            world.check_deadlines()?;
            require!(world.open_calls() == 0, "some are open");
            Ok(())
        })?;
        self.commit_everywhere()?;
        self.come_to_rest()
    }

    /// A file that a backup pins grows with every write, so no fixed time is enough to fetch it. While such a pin
    /// may last, the wait does not end until a moment after the last chunk.
    fn come_to_rest(&mut self) -> Judgement {
        let (mut deadline, mut fetched) = (self.now() + RECOVERY_TIMEOUT, None);
        while let Err(why) = self.check_at_rest() {
            if (deadline - SAVE_TIMEOUT..self.files_pinned_until).contains(&self.now()) {
                let bytes = self.transfer_stats().bytes;
                if fetched.replace(bytes).is_some_and(|before| bytes > before) {
                    deadline = self.now() + SAVE_TIMEOUT;
                }
            }
            require!(self.now() < deadline, "the cluster never came to rest: {why}");
            self.run_for(POLL)?;
        }
        Ok(())
    }

    /// The sums over all running processes.
    pub(crate) fn transfer_stats(&mut self) -> TransferStats {
        let statuses = self.cluster.hosts().flat_map(|host| self.cluster.worker_statuses(host));
        statuses.map(|it| it.transfer_stats).fold(TransferStats::default(), |sum, it| {
            TransferStats {
                bytes: sum.bytes + it.bytes,
                finished: sum.finished + it.finished,
                restarted: sum.restarted + it.restarted,
            }
        })
    }

    /// An operator is about to trust a disk that has forgotten, so acknowledged writes may be lost.
    /// From here on the world is judged by [`Self::converge`] alone.
    pub fn accept_loss(&mut self) {
        self.cluster.has_lost_writes = true;
    }

    /// Ends every fault, and requires that every partition takes writes and that all replicas come
    /// to hold the same: as many events as their leader counts, byte for byte.
    pub fn converge(&mut self) -> Judgement {
        self.recover()?;
        let map = self.cluster.map().clone();
        for (name, stream) in map.catalog.streams.iter().filter(|(it, _)| *it == STREAM) {
            for partition in (0..stream.partitions).map(StreamPartition) {
                let id = self.history.begin(Request::EndOffset { stream: name.clone(), partition });
                let end =
                    self.retry_until(id, |response| matches!(response, Response::Offset(_)))?;
                let cluster_partition =
                    map.catalog.cluster_partition(stream, partition).expect("the stream has it");
                // The planner may have begun a move since the cluster was at rest, and a newcomer
                // has nothing yet.
                let [at_rest, now] =
                    [&map, self.cluster.map()].map(|it| it.placement_of(cluster_partition));
                let holder = at_rest.replicas.iter().copied().find(|&node| now.is_held_by(node));
                let holder = holder.unwrap_or(now.replicas[0]);
                let (_, stored) = self
                    .cluster
                    .stored(self.cluster.host_of(holder), (stream.id, cluster_partition));
                require!(
                    end == Response::Offset(stored),
                    "{cluster_partition} stores {stored} of {end:?}"
                );
            }
        }
        // The newest map that there has been may have been lost with the only disk that had it.
        let running = self.cluster.hosts().filter_map(|host| self.cluster[host].process());
        let map = running.map(|it| it.map.clone()).max_by_key(|map| map.version);
        let map = map.expect("the cluster has recovered");
        let name = Name::from(format!("after-{}", map.version));
        let change = MetadataChange::CreateTable { name: name.clone() };
        self.poll("a new table reaches every node", |world| {
            world.alter_cluster(change.clone(), CALL_TIMEOUT)?;
            // A drain may have ended meanwhile. A real node stops once it is retired.
            world.cluster.clear_away_retired();
            let cluster = &world.cluster;
            let mut maps = cluster.hosts().filter_map(|host| cluster[host].process());
            let has_it = |it: &Process| {
                let tables = &it.map.catalog.tables;
                tables.contains_key(&name) && tables.len() > map.catalog.tables.len()
            };
            require!(maps.all(has_it), "some node lacks it");
            Ok(())
        })
    }

    /// Drops again each stream that a lost map had dropped, as the operator is told to.
    pub(crate) fn repeat_lost_drops(&mut self) -> Judgement {
        let map = self.cluster.map().clone();
        for name in map.catalog.streams.keys() {
            if self.history.is_drop_requested(name, self.now()) {
                let change = MetadataChange::DropStream { name: name.clone() };
                self.poll("the stream is dropped again", |world| {
                    let response = world.alter_cluster(change.clone(), CALL_TIMEOUT)?;
                    let is_gone = !world.cluster.map().catalog.streams.contains_key(name);
                    require!(is_gone, "{response:?}");
                    Ok(())
                })?;
            }
        }
        Ok(())
    }

    /// As things are, every partition comes to take writes, and no key stays locked.
    pub fn check_available(&mut self) -> Judgement {
        self.commit_everywhere()?;
        self.read_everything()
    }

    /// With no operator, nodes that are down come to hold nothing, if there is room without them.
    pub fn check_replaced(&mut self) -> Judgement {
        self.poll("the dead are replaced", |World { cluster, .. }| {
            let map = cluster.map();
            let is_up = |node: &NodeId| cluster[cluster.host_of(*node)].process().is_some();
            let room = map.nodes().filter(|(node, it)| is_up(node) && it.is_available()).count();
            let is_stuck = |(_, placement): &(GroupId, &Placement)| {
                placement.replicas.len() <= room && !placement.holders().all(|node| is_up(&node))
            };
            let stuck = map.groups().find(is_stuck);
            require!(stuck.is_none(), "{stuck:?}");
            Ok(())
        })
    }

    fn heal(&mut self) {
        info!("all is healed");
        let cluster = &mut self.cluster;
        cluster.network.heal();
        cluster.store.iter_mut().for_each(|store| store.set_healed(true));
        cluster.destroy_clone();
        cluster
            .hosts()
            .chain(cluster.out_of_service())
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|host| cluster.mount(host));
        cluster.clear_away_retired();
        cluster.out_of_memory = None;
        for id in cluster.out_of_service().collect::<Vec<_>>() {
            // One that has been replaced may stay dead.
            let map = cluster.map();
            let is_missed =
                |node| map.members[&node].is_available() || map.holders().contains(&node);
            if map.nodes().any(|(node, _)| cluster.host_of(node) == id && is_missed(node)) {
                cluster.put_in_service(id);
            }
        }
        for id in cluster.hosts() {
            if cluster[id].process().is_some_and(|process| process.is_stopping) {
                cluster.kill(id);
            }
            cluster.resume(id);
            let ntp = cluster.shape().ntp;
            let host = &mut cluster[id];
            host.is_clock_synchronised |= ntp.runs_on(id);
            (host.sync_micros, host.is_disk_hung) = (SYNC_MICROS, false);
            host.clock_error_ms = host.clock_error_ms.clamp(-5, 5);
            host.disk.set_full(false);
            host.disk.resume();
            cluster.set_near_limit(id, None);
            cluster.set_at_disk_limit(id, false);
            cluster.set_memory_room(id, kore_node::MemoryRoom::UNLIMITED);
            cluster.start(id);
        }
    }

    /// Runs until `check` passes.
    pub(crate) fn poll(
        &mut self,
        what: &str,
        mut check: impl FnMut(&mut Self) -> Judgement,
    ) -> Judgement {
        let deadline = self.now() + RECOVERY_TIMEOUT;
        while let Err(why) = check(self) {
            require!(self.now() < deadline, "it never happened that {what}: {why}");
            self.run_for(POLL)?;
        }
        Ok(())
    }

    /// Sends an operation until `is_answer` accepts what comes back.
    fn retry_until(
        &mut self,
        id: OperationId,
        is_answer: fn(&Response) -> bool,
    ) -> Judgement<Response> {
        let deadline = self.now() + RECOVERY_TIMEOUT;
        loop {
            let call = self.begin_call(0, id, Duration::from_secs(3));
            let response = self.finish(call)?;
            if is_answer(&response) {
                return Ok(response);
            }
            if self.now() > deadline {
                let state = self.check_at_rest().err().map(|why| why.0).unwrap_or_default();
                return Err(Violation(format!("{id} is stuck at {response:?}; {state}")));
            }
            self.attend_to_late_replacement()?;
            self.attend_to_a_doubt()?;
            self.ask_seeds_if_stranded(0);
            self.run_for(POLL)?;
        }
    }

    /// Commits one new batch, with an event on every partition.
    fn commit_everywhere(&mut self) -> Judgement {
        let id = self.history.next_id();
        let mut batch = Batch::new().with_id(RequestId::undated(id.label(0), FOR_EVER));
        batch.events.extend((0..self.cluster.map().settings.partitions).map(|partition| Append {
            stream: STREAM.into(),
            partition: Some(StreamPartition(partition)),
            event: Event { value: Some(id.label(partition as usize)), ..Event::default() },
        }));
        self.history.begin(Request::Batch(batch));
        self.retry_until(id, |response| matches!(response, Response::Final(Ok(_)))).map(drop)
    }

    /// Resends each batch of unknown outcome until it has a final one, unless its ID is too old or
    /// was reused.
    fn ask_again(&mut self, unsettled: &BTreeSet<OperationId>) -> Judgement {
        for &id in unsettled {
            self.retry_until(id, |response| {
                matches!(
                    response,
                    Response::Final(_)
                        | Response::Unknown(UnknownOutcome::TooOld)
                        | Response::NotAttempted(NotAttempted::Invalid(
                            Invalid::IdReused
                                | Invalid::UnknownTable(_)
                                | Invalid::UnknownStream(_)
                        ))
                )
            })?;
        }
        Ok(())
    }

    /// Reads every key in one batch, so that the oracle can check that no write was lost.
    fn read_everything(&mut self) -> Judgement {
        let keys: BTreeSet<&Key> =
            self.history.written().filter(|key| key.table == TABLE).collect();
        if keys.is_empty() {
            return Ok(());
        }
        let reads = Batch { reads: keys.into_iter().cloned().collect(), ..Batch::new() };
        let deadline = self.now() + EXPIRY_LAG_MAX;
        loop {
            let id = self.history.begin(Request::Batch(reads.clone()));
            let response =
                self.retry_until(id, |response| matches!(response, Response::Final(_)))?;
            let Response::Final(Ok(receipt)) = response else { return Ok(()) };
            let mut expiries = receipt.reads.iter().flatten().filter_map(|row| row.expires);
            let Some(overdue) = expiries.find(|&at| at + EXPIRY_LAG_MAX < wall_clock(self.now()))
            else {
                return Ok(());
            };
            require!(self.now() < deadline, "a row that expired at {overdue} is still there");
            self.run_for(5 * POLL)?;
        }
    }

    /// Every job is answered, and every group's replicas are whole, equal and free of locks.
    fn check_at_rest(&mut self) -> Judgement {
        self.cluster.clear_away_retired();
        let mut groups: BTreeMap<GroupId, Vec<(HostId, LocalReplicaStatus)>> = BTreeMap::new();
        for host in self.cluster.hosts() {
            for replica in self.cluster.status(host) {
                groups.entry(replica.group).or_default().push((host, replica));
            }
        }
        let (map, mut restless) = (self.cluster.map().clone(), Vec::new());
        for (group, replicas) in &groups {
            let placement = map.placement(*group).expect("a group with replicas is placed");
            let wanted: BTreeSet<_> = placement.replicas.iter().collect();
            let room = map.nodes().filter(|(_, member)| member.is_available()).count();
            let is_draining = wanted.iter().any(|it| map.members[it].state != NodeState::Active);
            require!(!is_draining || room < wanted.len(), "{group} has not left a draining node");
            let fingerprint = |r: &LocalReplicaStatus| {
                (r.leader, r.applied_index, r.keys, r.request_ids, r.bytes)
            };
            let is_at_rest = |(_, replica): &(HostId, LocalReplicaStatus)| {
                fingerprint(replica) == fingerprint(&replicas[0].1)
                    && replica.leader.is_some()
                    && replica.applied_index == replica.last_index
                    && replica.voters.iter().collect::<BTreeSet<_>>() == wanted
                    && replica.learners.is_empty()
                    && !replica.restoring
                    && replica.waiting_for.is_empty()
                    && (replica.intents, replica.records, replica.bytes_in_flight) == (0, 0, 0)
            };
            let is_whole = replicas.len() == wanted.len() && replicas.iter().all(is_at_rest);
            if !is_whole {
                restless.push(format!("{group} should be on {wanted:?}, and is{}", list(replicas)));
            }
        }
        require!(restless.is_empty(), "{}", restless.join("\n"));
        for host in self.cluster.hosts() {
            require!(self.cluster.has_sound_log(host), "{host} is down, or still damaged");
        }
        require!(groups.len() == map.placements.len() + 1, "a group has no replica");
        let ends: Vec<_> = match self.cluster.has_lost_writes {
            false => self.ends().collect(),
            true => self.published_ends(&groups),
        };
        for (stream_partition @ (stream, partition), end) in ends {
            let named = map.catalog.streams.values().find(|named| named.id == stream);
            let (is_named, is_compacted) =
                (named.is_some(), named.is_some_and(|it| it.retention.compaction.is_some()));
            let mut first_copy = None;
            for (host, _) in groups[&map.group_of(partition)].iter().filter(|_| is_named) {
                self.cluster.fill_holes(*host);
                let (copy, Offset(stored)) = self.cluster.stored(*host, stream_partition);
                require!(
                    stored == end,
                    "{host} stores {stored} of the {end} events of {stream_partition:?}"
                );
                if !is_compacted {
                    let first = first_copy.get_or_insert_with(|| copy.clone());
                    require!(
                        *first == copy,
                        "{host} stores other events of {stream_partition:?} than its peers"
                    );
                } else if !self.cluster.has_lost_writes {
                    self.history.check_compacted(stream_partition, copy)?;
                }
                let next = self.published[host.0].get(&stream_partition).map_or(0, |next| next.0);
                require!(
                    next == end,
                    "{host} has {next} of the {end} events of {stream_partition:?}"
                );
            }
            // Where an operator has deleted up to a gap, the rest must still be equal.
            if is_named && !is_compacted && self.cluster.without_whole_copy.contains(&partition) {
                let hosts = || groups[&map.group_of(partition)].iter().map(|(host, _)| *host);
                let starts = hosts().map(|host| self.cluster.first_stored(host, stream_partition));
                let start = starts.max().expect("a group has a replica");
                let rests = hosts().map(|it| self.cluster.stored_from(it, stream_partition, start));
                require!(
                    rests.collect::<BTreeSet<_>>().len() == 1,
                    "the replicas of {stream_partition:?} differ from offset {start}"
                );
            }
        }
        require!(self.jobs.is_empty(), "{} jobs have had no reply", self.jobs.len());
        Ok(())
    }

    /// How far the first replica of each stream partition has published it.
    fn published_ends(
        &self,
        groups: &BTreeMap<GroupId, Vec<(HostId, LocalReplicaStatus)>>,
    ) -> Vec<((StreamId, PartitionId), u64)> {
        // Any other may have been dropped by a map that was then lost.
        let catalog = &self.cluster.map().catalog;
        let streams = || [STREAM, NARROW_STREAM].into_iter().map(|name| &catalog.streams[name]);
        let mut ends = Vec::new();
        for (group, replicas) in groups {
            let published = &self.published[replicas[0].0.0];
            let partitions = self.cluster.map().partitions_of(*group);
            for stream_partition in
                partitions.flat_map(|it| streams().map(move |stream| (stream.id, it)))
            {
                ends.push((
                    stream_partition,
                    published.get(&stream_partition).map_or(0, |next| next.0),
                ));
            }
        }
        ends
    }
}

fn list(replicas: &[(HostId, LocalReplicaStatus)]) -> String {
    replicas.iter().map(|(host, replica)| format!("\n  {host}: {replica:?}")).collect()
}
