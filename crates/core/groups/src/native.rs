//! Kore's native group protocol, in which the coordinator assigns partitions incrementally, as in
//! Kafka's KIP-848.
//!
//! A rebalance never stops the group. A partition moves in two steps: its owner is told to release
//! it, and it is assigned to another member once the owner has acknowledged that or left. No other
//! partition changes owner, so the other members go on committing throughout.
//!
//! The first member of a stream chooses where the group starts. The batch that saves the member also
//! commits its start, so the start holds whatever becomes of the member. See `journal/group-start.md`.
//!
//! A *static* member also has an instance name. A member that joins with that name replaces it in
//! one step, and gets its partitions in a new generation, which fences the old process. Its join
//! must name the member that it replaces, so one that arrives late replaces no newer member.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kore_control::ClusterMap;
use kore_model::group::{
    Assignment, ClientInfo, EventRetry, GroupError, GroupHeartbeat, GroupResponse, GroupState,
    MemberDescription,
};
use kore_model::{Generation, Name, NotAttempted, StreamId, StreamPartition};
use serde::{Deserialize, Serialize};

use crate::begun::BegunPartitions;
use crate::context::GroupContext;
use crate::footprint::Growth;
use crate::group::Ownership;
use crate::streams::TrackedStreams;
use crate::{GroupCaller, TICK, limits};

/// A member that has not polled for this many of its release timeouts gives its partitions to the
/// others. By default that is five minutes, like Kafka's `max.poll.interval.ms`.
const IDLE_RELEASE_TIMEOUTS_MAX: u32 = 10;

/// The members of a native group, by the stream that they subscribe to.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct NativeMembers {
    by_stream: BTreeMap<StreamId, Subscribers>,
    /// It is saved apart from the rest. See [`crate::group::Group::encode`].
    #[serde(skip)]
    pub begun: BegunPartitions,
}

/// The members that subscribe to one stream. There is at least one.
#[derive(Debug, Serialize, Deserialize)]
struct Subscribers {
    partitions: BTreeSet<StreamPartition>,
    members: BTreeMap<Name, Member>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Member {
    client: ClientInfo,
    session_timeout: Duration,
    release_timeout: Duration,
    assignment: Assignment,
    /// The partitions that it has been told to release. It still owns them, so that it can commit
    /// their offsets.
    releasing: BTreeMap<StreamPartition, Generation>,
    /// The generation in which it was last told to release any.
    revoked_in: Generation,
    /// It is saved apart from the rest. See [`crate::group::Group::encode`].
    #[serde(skip)]
    instance: Option<Name>,
    /// Its heartbeats name the partitions that it reads.
    #[serde(skip)]
    lists_partitions: bool,
    /// A heartbeat has shown that it got an answer. Until then, it may be a dead process's late join.
    #[serde(skip)]
    is_confirmed: bool,
    #[serde(skip)]
    silence: Duration,
    #[serde(skip)]
    releasing_for: Duration,
    /// Its heartbeat, which is a long poll for a new assignment.
    #[serde(skip)]
    parked: Option<GroupCaller>,
    /// What its last heartbeat said it is retrying. A new coordinator learns that from the next.
    #[serde(skip)]
    retries: BTreeMap<StreamPartition, EventRetry>,
}

impl NativeMembers {
    pub fn len(&self) -> usize {
        self.by_stream.values().map(|subscribers| subscribers.members.len()).sum()
    }

    /// The partitions that the heartbeat asks for, and that the group does not assign yet.
    pub fn unassigned(&self, heartbeat: &GroupHeartbeat, map: &ClusterMap) -> Growth {
        let asked = &heartbeat.subscription;
        let Ok(stream) = map.catalog.stream(&asked.stream) else { return Growth::default() };
        let count = Some(asked.partitions.len()).filter(|&it| it > 0);
        let assigned = self.by_stream.get(&stream.id).map_or(0, |it| it.partitions.len());
        let count = count.unwrap_or(stream.partitions as usize).saturating_sub(assigned);
        Growth::of_stream(&asked.stream, count)
    }

    /// Handles a heartbeat, which also serves to join and to acknowledge a release.
    pub fn heartbeat(
        &mut self,
        caller: GroupCaller,
        heartbeat: &GroupHeartbeat,
        cx: &mut GroupContext,
    ) -> Result<(), GroupError> {
        let stream = cx.map.catalog.stream(&heartbeat.subscription.stream)?.id;
        let is_join = heartbeat.known_generation == Generation(0);
        if heartbeat.subscription.partitions.is_empty() && (is_join || cx.may_grow) {
            self.add_new_partitions(heartbeat, cx)?;
        }
        if !self
            .by_stream
            .get(&stream)
            .is_some_and(|subscribers| subscribers.members.contains_key(&heartbeat.member))
        {
            let holder = self.by_stream.get(&stream).zip(heartbeat.instance.as_ref());
            let holder = holder.and_then(|(subscribers, instance)| subscribers.holder_of(instance));
            let obstacle = obstacle(heartbeat, holder.as_ref(), cx.metadata.generation);
            if obstacle == Err(GroupError::InstanceReplaced) {
                let mut members = self.by_stream[&stream].members.values();
                if !members.any(|it| it.instance == heartbeat.instance && it.is_confirmed) {
                    return Err(NotAttempted::Unavailable { partition: None }.into());
                }
                // That stops a process for good. The reply waits for a save, which a deposed coordinator cannot make.
                cx.mark_changed();
            }
            if let Some(holder) = obstacle? {
                cx.reply(caller, Ok(GroupResponse::InstanceHeld(holder)));
                return Ok(());
            }
            self.admit(heartbeat, holder, cx)?;
        }
        let subscribers = self.by_stream.get_mut(&stream).expect("it has this member");
        let has_others = subscribers.members.len() > 1;
        let member =
            subscribers.members.get_mut(&heartbeat.member).expect("it was there, or was admitted");
        member.is_confirmed |= !is_join;
        let is_hung = heartbeat.idle / IDLE_RELEASE_TIMEOUTS_MAX > member.release_timeout;
        let listed = &heartbeat.subscription.partitions;
        member.lists_partitions = !listed.is_empty();
        let is_outgrown = member.lists_partitions && listed.len() < subscribers.partitions.len();
        if is_hung && has_others || is_outgrown {
            self.leave(&heartbeat.member, cx)?;
            return Err(GroupError::UnknownMember);
        }
        member.note_retries(&heartbeat.retries);
        member.answer(cx);
        (member.silence, member.parked) = (Duration::ZERO, Some(caller));
        if heartbeat.known_generation != member.assignment.generation {
            member.answer(cx);
        }
        if !member.releasing.is_empty() && heartbeat.acked_generation >= member.revoked_in {
            member.releasing.clear();
            member.releasing_for = Duration::ZERO;
            subscribers.balance(cx);
        }
        Ok(())
    }

    /// About the memory that the members' retries take.
    pub fn retry_bytes(&self) -> usize {
        let retries = self.members().flat_map(|(.., member)| member.retries.values());
        retries.map(|it| 2 * size_of_val(it) + it.error.len()).sum()
    }

    pub fn leave(&mut self, member: &Name, cx: &mut GroupContext) -> Result<(), GroupError> {
        let before = self.len();
        self.remove_members(cx, |name, _| name == member);
        (self.len() < before).then_some(()).ok_or(GroupError::UnknownMember)
    }

    pub fn set_silence(&mut self, silence: Duration) {
        let members = self.by_stream.values_mut().flat_map(|it| it.members.values_mut());
        members.for_each(|it| it.silence = silence);
    }

    pub fn tick(&mut self, cx: &mut GroupContext) {
        for member in
            self.by_stream.values_mut().flat_map(|subscribers| subscribers.members.values_mut())
        {
            member.silence += TICK;
            if !member.releasing.is_empty() {
                member.releasing_for += TICK;
            }
            if member.silence >= GroupHeartbeat::max_wait(member.session_timeout) {
                member.answer(cx);
            }
        }
        self.remove_members(cx, |_, member| {
            member.silence > member.session_timeout || member.releasing_for > member.release_timeout
        });
    }

    pub fn owners(&self) -> impl Iterator<Item = Ownership<'_>> {
        self.members().flat_map(|(stream, member, it)| {
            it.held().map(move |(&p, &generation)| Ownership {
                stream_partition: (stream, p),
                member,
                generation,
            })
        })
    }

    pub fn state(&self) -> GroupState {
        let is_settled = self.members().all(|(.., member)| member.releasing.is_empty());
        if is_settled { GroupState::Stable } else { GroupState::Assigning }
    }

    pub fn describe_members(&self, streams: &TrackedStreams) -> Vec<MemberDescription> {
        let describe = |(stream, name, member): (_, &Name, &Member)| MemberDescription {
            member: name.clone(),
            instance: member.instance.clone(),
            client: member.client.clone(),
            partitions: member.held().filter_map(|(&p, _)| streams.name((stream, p))).collect(),
            retries: member.retries.clone(),
            ..MemberDescription::default()
        };
        self.members().map(describe).collect()
    }

    /// Returns the stream, member ID and instance name of each static member.
    pub fn instances(&self) -> Vec<(StreamId, Name, Name)> {
        let instance = |(stream, name, member): (_, &Name, &Member)| {
            Some((stream, name.clone(), member.instance.clone()?))
        };
        self.members().filter_map(instance).collect()
    }

    /// The reverse of [`Self::instances`].
    pub fn restore_instances(&mut self, instances: Vec<(StreamId, Name, Name)>) {
        for (stream, name, instance) in instances {
            let member = self.by_stream.get_mut(&stream).and_then(|it| it.members.get_mut(&name));
            member.expect("it was saved with its instance").instance = Some(instance);
        }
    }

    fn members(&self) -> impl Iterator<Item = (StreamId, &Name, &Member)> {
        let by_stream = self.by_stream.iter();
        by_stream.flat_map(|(&id, subscribers)| {
            subscribers.members.iter().map(move |(name, it)| (id, name, it))
        })
    }

    /// Assigns the partitions that the stream has gained, if the group reads all of it.
    fn add_new_partitions(
        &mut self,
        heartbeat: &GroupHeartbeat,
        cx: &mut GroupContext,
    ) -> Result<(), GroupError> {
        let stream = cx.map.catalog.stream(&heartbeat.subscription.stream)?;
        let Some(subscribers) = self.by_stream.get_mut(&stream.id) else { return Ok(()) };
        let count = subscribers.partitions.len() as u32;
        let reads_all = (subscribers.members.contains_key(&heartbeat.member)
            || count == cx.metadata.streams.partitions_of(stream.id))
            && !subscribers.members.values().all(|it| it.lists_partitions);
        if reads_all && count < stream.partitions {
            cx.track(&heartbeat.subscription.stream, StreamPartition(stream.partitions - 1))?;
            subscribers.partitions.extend((0..stream.partitions).map(StreamPartition));
            // A member that has listed the old partitions joins again, and is then told why it cannot.
            subscribers.members.retain(|_, it| {
                cx.reply(
                    it.parked.take_if(|_| it.lists_partitions),
                    Err(GroupError::UnknownMember),
                );
                !it.lists_partitions
            });
            subscribers.balance(cx);
        }
        Ok(())
    }

    fn admit(
        &mut self,
        heartbeat: &GroupHeartbeat,
        replaced: Option<Name>,
        cx: &mut GroupContext,
    ) -> Result<(), GroupError> {
        let stream = cx.map.catalog.stream(&heartbeat.subscription.stream)?;
        limits::check_session(heartbeat.session_timeout)?;
        limits::check_new_member(&heartbeat.member, self.len() - usize::from(replaced.is_some()))?;
        heartbeat.instance.as_deref().map(limits::check_instance).transpose()?;
        let mut partitions = BTreeSet::new();
        for &partition in &heartbeat.subscription.partitions {
            cx.map.catalog.cluster_partition(stream, partition)?;
            partitions.insert(partition);
        }
        if partitions.is_empty() {
            // The previous coordinator may have had a newer map than ours.
            let count = stream.partitions.max(cx.metadata.streams.partitions_of(stream.id));
            partitions.extend((0..count).map(StreamPartition));
        }
        if self
            .by_stream
            .get(&stream.id)
            .is_some_and(|subscribers| subscribers.partitions != partitions)
        {
            return Err(GroupError::Incompatible);
        }
        let last = *partitions.last().expect("a stream has a partition");
        cx.track(&heartbeat.subscription.stream, last)?;
        // A later start would move a partition under the member that is reading it.
        let is_first = !self.by_stream.contains_key(&stream.id);
        if is_first && heartbeat.subscription.stream_id.is_none_or(|id| id == stream.id) {
            let starts = heartbeat.start_offsets.iter().filter(|(it, _)| partitions.contains(it));
            let starts = starts.map(|(&it, &offset)| ((stream.id, it), offset));
            cx.changes.starts.extend(starts.filter(|it| !self.begun.contains(it.0)));
        }
        let mut member = Member {
            instance: heartbeat.instance.clone(),
            client: limits::truncate_client_info(&heartbeat.client),
            session_timeout: heartbeat.session_timeout,
            release_timeout: heartbeat.release_timeout,
            ..Member::default()
        };
        let subscribers = self.by_stream.entry(stream.id);
        let subscribers =
            subscribers.or_insert(Subscribers { partitions, members: BTreeMap::new() });
        if let Some(old) = replaced.and_then(|name| subscribers.members.remove(&name)) {
            member.take_over(old, cx);
        }
        subscribers.members.insert(heartbeat.member.clone(), member);
        subscribers.balance(cx);
        Ok(())
    }

    fn remove_members(
        &mut self,
        cx: &mut GroupContext,
        must_leave: impl Fn(&Name, &Member) -> bool,
    ) {
        self.by_stream.retain(|&stream, subscribers| {
            let before = subscribers.members.len();
            subscribers.members.retain(|name, member| {
                let stays = !must_leave(name, member);
                cx.reply(member.parked.take_if(|_| !stays), Err(GroupError::UnknownMember));
                stays
            });
            if subscribers.members.len() < before {
                subscribers.balance(cx);
            }
            if subscribers.members.is_empty() {
                subscribers.partitions.iter().for_each(|&it| self.begun.insert((stream, it)));
                self.begun.keep_only(&cx.metadata.streams);
                cx.mark_changed();
            }
            !subscribers.members.is_empty()
        });
    }
}

/// Judges the heartbeat of a member that is not in the group, whose instance `holder` has. Returns
/// that holder if the member must name it before it can join.
fn obstacle(
    heartbeat: &GroupHeartbeat,
    holder: Option<&Name>,
    generation: Generation,
) -> Result<Option<Name>, GroupError> {
    let is_join = heartbeat.known_generation == Generation(0);
    match holder {
        None if is_join => Ok(None),
        None => Err(GroupError::UnknownMember),
        Some(holder) if is_join && heartbeat.replaces.as_ref().is_none_or(|it| it == holder) => {
            Ok(None)
        }
        Some(holder) if is_join && !heartbeat.is_rejoin => Ok(Some(holder.clone())),
        // A successor would have raised the generation past the member's. So another coordinator has
        // admitted the member, and this one no longer leads.
        Some(_) if heartbeat.known_generation >= generation => {
            Err(NotAttempted::Unavailable { partition: None }.into())
        }
        // A replaced process must not join again, or it would replace its own successor.
        Some(_) => Err(GroupError::InstanceReplaced),
    }
}

impl Subscribers {
    /// Returns the ID of the static member that has this instance name.
    fn holder_of(&self, instance: &Name) -> Option<Name> {
        let mut members = self.members.iter();
        members.find(|(_, it)| it.instance.as_ref() == Some(instance)).map(|(name, _)| name.clone())
    }

    /// Moves each member as close to an even share as it can get now. Those that own the most get
    /// the larger shares, so that as few partitions as possible move.
    fn balance(&mut self, cx: &mut GroupContext) {
        let generation = cx.next_generation();
        let taken: BTreeSet<_> =
            self.members.values().flat_map(Member::held).map(|(&p, _)| p).collect();
        let mut free = self.partitions.difference(&taken);
        let mut members: Vec<_> = self.members.values_mut().collect();
        members.sort_by_key(|member| Reverse(member.assignment.partitions.len()));
        let (partitions, member_count) = (self.partitions.len(), members.len());
        for (rank, member) in members.into_iter().enumerate() {
            let quota = partitions / member_count + usize::from(rank < partitions % member_count);
            let held = &mut member.assignment.partitions;
            let before = held.len();
            while held.len() > quota {
                member.releasing.extend(held.pop_last());
                member.revoked_in = generation;
            }
            held.extend(free.by_ref().take(quota - held.len()).map(|&p| (p, generation)));
            if held.len() != before || member.assignment.generation == Generation(0) {
                member.assignment.generation = generation;
                member.answer(cx);
            }
        }
    }
}

impl Member {
    /// Takes the assignment of the static member that this one replaces. The partitions that the
    /// old member was releasing become free.
    fn take_over(&mut self, old: Self, cx: &mut GroupContext) {
        cx.reply(old.parked, Err(GroupError::InstanceReplaced));
        let generation = cx.next_generation();
        let partitions = old.assignment.partitions.into_keys().map(|p| (p, generation)).collect();
        self.assignment = Assignment { generation, partitions };
    }

    fn held(&self) -> impl Iterator<Item = (&StreamPartition, &Generation)> {
        self.assignment.partitions.iter().chain(&self.releasing)
    }

    /// Keeps only those of its own partitions, which bounds their number.
    fn note_retries(&mut self, retries: &BTreeMap<StreamPartition, EventRetry>) {
        let own = retries.iter().filter(|(it, _)| self.assignment.partitions.contains_key(it));
        let shorten = |(&partition, retry): (_, &EventRetry)| {
            let error = limits::truncate(&retry.error, EventRetry::ERROR_BYTES);
            (partition, EventRetry { error, ..*retry })
        };
        self.retries = own.map(shorten).collect();
    }

    fn answer(&mut self, cx: &mut GroupContext) {
        if let Some(caller) = self.parked.take() {
            cx.reply(caller, Ok(GroupResponse::Assigned(self.assignment.clone())));
        }
    }
}
