//! A rig of one node, with a group coordinator. Each call runs it until there is an answer.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kore_control::{ClusterMap, MetadataChange, MetadataProposal, Permission};
use kore_groups::{CoordinatorView, Effect, GroupCaller, GroupCoordinator, Input, PatternSearch};
use kore_kafka::{BrokerBackend, PartitionWatcher, TopicPartition};
use kore_model::group::{GroupError, GroupRequest, GroupResult, GroupSummary};
use kore_model::{
    Batch, GeneratedId, Name, NodeId, NotAttempted, Offset, PartitionId, Request, RequestId,
    Response, StreamId, Term, Timestamp,
};
use kore_node::Job;
use kore_wire::{Leadership, Page, Start};
use parking_lot::Mutex;

use crate::rig::Rig;

const NODE: NodeId = NodeId(1);
/// Enough for a new group's first rebalance. A member may ask to be held for much longer.
const TICKS_MAX: usize = 100;

pub struct RigHost {
    rig: Mutex<Rig>,
    coordinator: Mutex<(GroupCoordinator, GroupCaller)>,
    /// Other clients' changes, which commit just before the next that the broker asks for.
    pub overtaking: Mutex<Vec<MetadataChange>>,
}

/// Nothing is produced while the one connection waits.
pub struct Mute;

impl RigHost {
    pub fn new() -> Self {
        let mut rig = Rig::new(1);
        let change = MetadataChange::Advertise { node: NODE, kafka: "broker:2".into() };
        rig.run(Job::alter_cluster(MetadataProposal::new(0, change)));
        let coordinator = (GroupCoordinator::new(0), GroupCaller(0)).into();
        Self { rig: rig.into(), coordinator, overtaking: Mutex::default() }
    }
}

impl BrokerBackend for RigHost {
    type Watcher = Mute;

    fn id(&self) -> NodeId {
        NODE
    }

    fn user(&self) -> Option<&str> {
        None
    }

    fn authorize(&self, _: Permission<'_>) -> Result<(), kore_model::Invalid> {
        Ok(())
    }

    fn allows(&self, _: Permission<'_>) -> bool {
        true
    }

    async fn throttle(&self, _: usize, _: kore_kafka::QuotaClass) {}

    fn bulk_share(&self) -> usize {
        usize::MAX
    }

    async fn wait_to_send(&self, _: usize) {}

    fn overload_pause(&self) -> Duration {
        Duration::ZERO
    }

    fn count_read(&self, _: usize) {}

    fn now(&self) -> Timestamp {
        self.rig.lock().wall()
    }

    fn map(&self) -> Arc<ClusterMap> {
        self.rig.lock().map.clone()
    }

    fn was_never_in_touch(&self) -> bool {
        false
    }

    async fn latest_map(&self) -> Option<Arc<ClusterMap>> {
        Some(self.map())
    }

    fn leader(&self, _: PartitionId) -> Option<NodeId> {
        Some(NODE)
    }

    async fn leaders_known_to(&self, _: NodeId) -> Option<Vec<Leadership>> {
        None
    }

    fn status_of(
        &self,
        _: NodeId,
    ) -> std::pin::Pin<Box<dyn Future<Output = Option<kore_wire::NodeStatus>> + Send>> {
        Box::pin(std::future::ready(None))
    }

    fn change_count(&self) -> u64 {
        self.map().version
    }

    async fn call(&self, mut request: Request, _: Duration) -> Response {
        let mut rig = self.rig.lock();
        if let Request::Batch(batch) = &mut request {
            let id = GeneratedId::new(rig.wall(), PartitionId(0), rig.responses.len() as u64);
            batch.id.get_or_insert(RequestId::Generated(id));
        }
        Job::new(&rig.map, &request)
            .map_or_else(|it| Response::NotAttempted(it.into()), |it| rig.run(it))
    }

    async fn commit_as_admin(
        &self,
        _: Permission<'_>,
        _: String,
        batch: Batch,
        timeout: Duration,
    ) -> Response {
        self.call(Request::Batch(batch), timeout).await
    }

    async fn alter_cluster(&self, change: MetadataChange, _: Duration) -> Response {
        let mut rig = self.rig.lock();
        let mut run = |change| {
            let token = rig.responses.len() as u64;
            rig.run(Job::alter_cluster(MetadataProposal::new(token, change)))
        };
        for earlier in self.overtaking.lock().drain(..) {
            assert!(matches!(run(earlier), Response::Changed { .. }));
        }
        run(change)
    }

    async fn claim_keys(&self, _: &TopicPartition, _: kore_model::KeyClaim) {}

    async fn call_coordinator(&self, group: Name, request: GroupRequest) -> GroupResult {
        let (map, (coordinator, caller)) = (self.map(), &mut *self.coordinator.lock());
        caller.0 += 1;
        let to_input =
            |request| Input::Request { caller: *caller, group: group.clone(), request, user: None };
        let (mut inputs, mut reply) = (vec![to_input(request.clone())], None);
        let mut ticks = (0..TICKS_MAX).map(|_| Input::Tick);
        while let Some(input) = inputs.pop().or_else(|| ticks.next().filter(|_| reply.is_none())) {
            let mut effects = Vec::new();
            coordinator.step(
                &CoordinatorView {
                    map: &map,
                    term_led: &|_| Ok(Term(1)),
                    time_led: &|_| Default::default(),
                    expiry: None,
                    grow: &|_, _| Ok(()),
                },
                input,
                &mut effects,
            );
            for effect in effects {
                match effect {
                    Effect::Reply(_, Err(GroupError::Unmatched(patterns))) => {
                        if let GroupRequest::IncrementalHeartbeat(mut beat) = request.clone() {
                            beat.matches = PatternSearch::new(patterns).finish(&map);
                            inputs.push(to_input(GroupRequest::IncrementalHeartbeat(beat)));
                        }
                    }
                    Effect::Reply(to, it) if to == *caller => reply = Some(it),
                    Effect::Reply(..) | Effect::CheckLag(_) | Effect::WarnOfNoRoom(_) => {}
                    Effect::RunBatch(tag, batch) => {
                        let response = self.rig.lock().run(Job::for_group_coordinator(
                            tag.raft_group,
                            tag.home,
                            &batch,
                        ));
                        inputs.push(Input::BatchDone(tag, response));
                    }
                }
            }
        }
        reply.unwrap_or(Err(GroupError::UnknownOutcome))
    }

    async fn groups(&self) -> Option<Vec<GroupSummary>> {
        Some(Vec::new())
    }

    async fn catch_up(&self, _: &TopicPartition) -> Result<(), NotAttempted> {
        Ok(())
    }

    fn has_caught_up(&self, _: &TopicPartition) -> bool {
        true
    }

    async fn catch_up_replica(&self, _: &TopicPartition, _: NodeId) {}

    fn earliest_date(&self, _: &TopicPartition, time: Timestamp) -> Timestamp {
        time
    }

    fn retained_offsets(&self, place: &TopicPartition) -> Range<Offset> {
        let rig = self.rig.lock();
        let last =
            rig.published.get(&(place.stream, place.cluster_partition)).and_then(|it| it.last());
        Offset(0)..last.map_or(Offset(0), |(end, _)| *end)
    }

    fn admit_staging(
        &self,
        _: &TopicPartition,
        _: kore_kafka::StagingRequest,
    ) -> Result<(), NotAttempted> {
        Ok(())
    }

    fn may_grow_transaction(&self, _: &str, _: Range<usize>) -> bool {
        true
    }

    fn stored_bytes(&self, _: &TopicPartition) -> u64 {
        0
    }

    fn disk_usage(&self) -> (u64, u64) {
        (0, u64::MAX)
    }

    async fn earliest(&self, _: &TopicPartition) -> Result<Offset, NotAttempted> {
        Ok(Offset(0))
    }

    async fn skip_older(&self, _: &TopicPartition, from: Offset, _: Timestamp) -> Offset {
        from
    }

    async fn read_local(&self, place: &TopicPartition, from: Start, _: usize) -> Option<Page> {
        let first = if let Start::Offset(offset) = from { offset } else { Offset(0) };
        let (end, rig) = (self.retained_offsets(place).end, self.rig.lock());
        let mut all =
            rig.published.get(&(place.stream, place.cluster_partition)).into_iter().flatten();
        let (next, batches) = all.find(|(end, _)| *end > first).cloned().unwrap_or_default();
        Some(Page { partition: place.partition, first, next: next.max(first), end, batches })
    }

    fn read_lacking(
        &self,
        _: &TopicPartition,
        _: Start,
        _: usize,
    ) -> std::pin::Pin<Box<dyn Future<Output = Result<Page, NotAttempted>> + Send>> {
        unreachable!("the rig has every event")
    }

    fn cached_page(&self, _: &Mute, _: usize, _: &TopicPartition, _: Offset) -> Option<Page> {
        None
    }

    fn better_replica(&self, _: &Mute, _: usize, _: &TopicPartition) -> Option<NodeId> {
        None
    }

    fn watch(&self, _: StreamId, _: Vec<PartitionId>) -> Mute {
        Mute
    }
}

impl PartitionWatcher for Mute {
    async fn changed(&self) {
        std::future::pending().await
    }

    fn take_changed(&self, _: usize) -> bool {
        true
    }

    fn note_page(&self, _: usize, _: &Page) {}
}
