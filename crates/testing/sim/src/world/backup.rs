//! The world's side of backups: giving a replica a step, and the world of a restored cluster.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{CutRequest, Event, Key, PartitionId, RaftGroupId, Request, Response, StreamId};
use kore_node::{Caller, Job};

use super::{OpenJob, World};
use crate::oracle::{History, Judgement, RestoredState, require};
use crate::rng::SimRng;
use crate::workload::TABLE;
use crate::{CALL_TIMEOUT, Cluster, HostId};

/// How long a replica keeps the cut of a backup that has died.
const CUT_LEASE: Duration = Duration::from_secs(60);

impl World {
    /// Starts a cluster whose disks have been restored. Its history begins with the requests of
    /// `source`, so that they can be sent again. It is not judged, because it lacks their answers.
    pub(crate) fn restored(cluster: Cluster, source: &History, rng: SimRng) -> Self {
        let mut world = Self::around(cluster, rng);
        world.clients.schedule.skip_to(world.now());
        world.accept_loss();
        source.requests().for_each(|request| _ = world.history.begin(request.clone()));
        for host in world.cluster.hosts() {
            // A restore must have synced all that it wrote.
            world.cluster.cut_power(host);
            world.cluster.start(host);
        }
        world
    }

    /// The answer comes as a [`super::WorldEvent::CutAnswered`], unless the process ends first.
    pub(crate) fn send_step(&mut self, host: HostId, id: RaftGroupId, step: CutRequest) -> Caller {
        self.files_pinned_until = self.now() + CUT_LEASE;
        let job = Job::cut(self.cluster.map(), id, step).expect("the partition exists");
        let caller = self.cluster.submit(host, job, CALL_TIMEOUT);
        self.jobs.insert(caller, OpenJob::at(host));
        caller
    }

    /// Reads the rows that `source` wrote, and every event. The cluster must be at rest.
    pub(crate) fn read_state(&mut self, source: &History) -> Judgement<RestoredState> {
        let mut keys: Vec<Key> = source.written().filter(|it| it.table == TABLE).cloned().collect();
        keys.sort();
        keys.dedup();
        let mut rows = BTreeMap::new();
        for key in keys {
            let response = self.call(Request::Get(key.clone()), CALL_TIMEOUT)?;
            require!(matches!(response, Response::Row(_)), "{key:?} reads as {response:?}");
            if let Response::Row(Some(row)) = response {
                rows.insert(key, row);
            }
        }
        Ok(RestoredState { rows, events: self.stored_events() })
    }

    /// The events of every stream partition, as one of its replicas has them.
    pub(crate) fn stored_events(&self) -> BTreeMap<(StreamId, PartitionId), Vec<Event>> {
        let (map, mut all) = (self.cluster.map(), BTreeMap::new());
        for stream in map.catalog.streams.values() {
            for (partition, placement) in map.partitions() {
                let hosts = placement.holders().map(|node| self.cluster.host_of(node));
                let copies = hosts.map(|host| self.cluster.stored(host, (stream.id, partition)));
                let (bytes, _) = copies.max_by_key(|(_, end)| *end).expect("it has a replica");
                let events =
                    kore_records::decode(bytes.into()).map(|it| it.expect("it is sound").event);
                all.insert((stream.id, partition), events.collect());
            }
        }
        all
    }
}
