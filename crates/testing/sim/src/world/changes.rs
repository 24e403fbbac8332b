//! What the world keeps for [`crate::timers`]. The oracle knows only the events that clients sent,
//! so change streams and their clients' calls are recorded here instead.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{Event, Offset, PartitionId, Request, Response, StreamId, Timestamp};
use kore_node::{Caller, Job};
use kore_records::Record;
use kore_timers::CallId;

use super::{OpenJob, World, WorldEvent};
use crate::HostId;
use crate::oracle::{Judgement, require};

type StreamPartitionKey = (StreamId, PartitionId);

#[derive(Default)]
pub(crate) struct Changes {
    published: BTreeMap<StreamPartitionKey, Vec<(Timestamp, Event)>>,
    /// The answers that the workload has yet to take.
    pub answers: Vec<(CallId, Response)>,
    /// More streams whose events the oracle does not know.
    pub other_streams: Vec<StreamId>,
}

impl Changes {
    pub(super) fn has_stream(&self, stream: StreamId) -> bool {
        stream.changed_table().is_some() || self.other_streams.contains(&stream)
    }

    pub fn events(&self, of: StreamPartitionKey) -> &[(Timestamp, Event)] {
        self.published.get(&of).map_or(&[], Vec::as_slice)
    }

    /// Some replica publishes a change. It must be the one that any other has at that offset.
    pub(super) fn publish(
        &mut self,
        to: StreamPartitionKey,
        offset: Offset,
        change: (Timestamp, Event),
    ) -> Judgement {
        let events = self.published.entry(to).or_default();
        match events.get(offset.0 as usize) {
            Some(first) => require!(*first == change, "{to:?} had {first:?}, and now {change:?}"),
            None => events.push(change),
        }
        Ok(())
    }
}

impl World {
    /// Whether a replica's record is the event that was published at its offset, in any stream.
    pub(crate) fn has_published(&self, to: StreamPartitionKey, record: &Record) -> bool {
        match self.changes.events(to).get(record.offset.0 as usize) {
            Some((time, event)) => (*time, event) == (record.time, &record.event),
            None => self.history.has_published(to, record),
        }
    }

    /// Gives a call of the timers' workload straight to one host.
    pub(crate) fn send_timer_call(
        &mut self,
        host: HostId,
        call: CallId,
        request: &Request,
        timeout: Duration,
    ) {
        let Some(caller) = self.send_aside(host, request, timeout) else { return };
        self.jobs.insert(caller, OpenJob { timer_call: Some(call), ..OpenJob::at(host) });
    }

    /// Gives a request straight to one host, and keeps it out of the history. The answer comes as a
    /// [`WorldEvent::AsideAnswered`], unless the process ends first.
    pub(crate) fn send_aside(
        &mut self,
        host: HostId,
        request: &Request,
        timeout: Duration,
    ) -> Option<Caller> {
        let job = Job::new(&self.cluster[host].process()?.map, request).ok()?;
        let caller = self.cluster.submit(host, job, timeout);
        self.jobs.insert(caller, OpenJob { is_aside: true, ..OpenJob::at(host) });
        Some(caller)
    }

    /// Gives a request to its leader, and runs until that answers. The history does not hear of it.
    pub fn call_aside(&mut self, request: Request) -> Judgement<Response> {
        let partition = self.cluster.map().catalog.route(&request).expect("it is valid");
        self.expect("it has a leader", |it| !it.cluster.leaders_of(partition).is_empty())?;
        let leader = self.cluster.leaders_of(partition)[0];
        let (caller, mut answer) = (self.send_aside(leader, &request, crate::CALL_TIMEOUT), None);
        self.expect("it is answered", |world| {
            answer = world.step_events.iter().find_map(|event| match event {
                WorldEvent::AsideAnswered(to, it) if Some(*to) == caller => Some(it.clone()),
                _ => None,
            });
            answer.is_some()
        })?;
        Ok(answer.expect("it was answered"))
    }

    /// How many events each stream partition has had on any replica, change streams included.
    pub(crate) fn ends(&self) -> impl Iterator<Item = (StreamPartitionKey, u64)> {
        let changes = self.changes.published.iter().map(|(&of, events)| (of, events.len() as u64));
        self.history.ends().chain(changes)
    }
}
