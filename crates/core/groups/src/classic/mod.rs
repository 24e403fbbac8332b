//! Kafka's classic group protocol, in which one member, the leader, computes the assignment.
//!
//! ```text
//!            a member joins, leaves        all have joined,            the leader
//!            or changes its protocols      or time is up               has synced
//!  Stable ───────────────────────▶ Joining ───────────────▶ Assigning ───────────▶ Stable
//! ```
//!
//! Kafka calls the middle states PreparingRebalance and CompletingRebalance. The members' assignor
//! decides whether they stop consuming meanwhile: eager ones do, and cooperative ones rebalance
//! twice.

mod joining;
mod member;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use kore_model::group::{
    GroupError, GroupResponse, GroupState, JoinGroup, MemberAssignment, MemberDescription,
    MemberIdentity, SyncGroup, SyncGroupResult,
};
use kore_model::limits::at_most;
use kore_model::{Generation, Name};
use serde::{Deserialize, Serialize};

use self::member::Member;
use crate::context::GroupContext;
use crate::group::Ownership;
use crate::streams::{StreamPartitionId, TrackedStreams};
use crate::{GroupCaller, TICK, footprint, limits};

/// The members of a classic group, and the state of its rebalance.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ClassicMembers {
    pub state: GroupState,
    pub protocol_type: Name,
    pub protocol: Name,
    leader: Name,
    members: BTreeMap<Name, Member>,
    /// The generation of the members' current assignment.
    assigned_in: Generation,
    /// The partitions that the current assignment took from a member, and gave to nobody.
    #[serde(skip)]
    revoked: BTreeSet<StreamPartitionId>,
    /// The time since the state last changed.
    #[serde(skip)]
    waited: Duration,
    /// How much longer to wait for more members, though all have joined.
    #[serde(skip)]
    initial_delay: Duration,
    /// Member IDs that have been given out but not yet used to join, each with the time until it
    /// expires.
    #[serde(skip)]
    pending: BTreeMap<Name, Duration>,
}

impl ClassicMembers {
    pub fn len(&self) -> usize {
        self.members.len()
    }

    /// About the memory that its members take.
    pub fn bytes(&self) -> usize {
        let protocols = self.members.values().map(|it| footprint::of_protocols(&it.protocols));
        (self.len() + self.pending.len()) * footprint::MEMBER_BYTES
            + protocols.sum::<usize>()
            + self.assigned_bytes()
    }

    pub fn assigned_bytes(&self) -> usize {
        self.members.values().map(|member| member.assignment.len()).sum()
    }

    /// The memory of the member that this join would replace, if there is one.
    pub fn bytes_replaced_by(&self, join: &JoinGroup) -> usize {
        let by_instance = join.instance.as_ref().and_then(|instance| self.with_instance(instance));
        let member = self.members.get(by_instance.as_ref().unwrap_or(&join.member));
        member.map_or(0, |it| footprint::MEMBER_BYTES + footprint::of_protocols(&it.protocols))
    }

    /// Handles a SyncGroup request.
    pub fn sync(
        &mut self,
        caller: GroupCaller,
        sync: SyncGroup,
        cx: &mut GroupContext,
    ) -> Result<(), GroupError> {
        let agrees = |theirs: &Option<Name>, ours| theirs.as_ref().is_none_or(|it| it == ours);
        self.check_member(&sync.identity, cx)?;
        if !agrees(&sync.protocol_type, &self.protocol_type)
            || !agrees(&sync.protocol, &self.protocol)
        {
            return Err(GroupError::Incompatible);
        }
        if self.state == GroupState::Joining {
            return Err(GroupError::Rebalancing);
        }
        if self.state == GroupState::Assigning && sync.identity.member == self.leader {
            self.assign(sync.assignments, cx)?;
        }
        self.members.get_mut(&sync.identity.member).expect("it is a member").park(caller, cx);
        if self.state == GroupState::Stable {
            for member in self.members.values_mut().filter(|member| member.parked.is_some()) {
                let (protocol_type, protocol) = (self.protocol_type.clone(), self.protocol.clone());
                let synced = SyncGroupResult {
                    protocol_type,
                    protocol,
                    assignment: member.assignment.clone(),
                };
                member.answer(Ok(GroupResponse::Synced(synced)), cx);
            }
        }
        Ok(())
    }

    pub fn heartbeat(
        &mut self,
        identity: &MemberIdentity,
        cx: &mut GroupContext,
    ) -> Result<(), GroupError> {
        self.check_member(identity, cx)?;
        if self.state == GroupState::Joining { Err(GroupError::Rebalancing) } else { Ok(()) }
    }

    /// Checks that a member may commit offsets. It may during the join phase, to record its
    /// progress before it gives up partitions.
    ///
    /// Returns the partitions that it may not commit: those that the current assignment gave to
    /// another member, even one that has left since. A partition that was given to nobody is open to
    /// all, since a cooperative member commits after it has been told to release it.
    pub fn check_offset_commit(
        &mut self,
        identity: &MemberIdentity,
        stream_partitions: BTreeSet<StreamPartitionId>,
        cx: &mut GroupContext,
    ) -> Result<BTreeSet<StreamPartitionId>, GroupError> {
        self.check_member(identity, cx)?;
        let mut foreign = stream_partitions;
        for own in &self.members[&identity.member].stream_partitions {
            foreign.remove(own);
        }
        match self.state {
            GroupState::Assigning => Err(GroupError::Rebalancing),
            // An owner may have left, and its partitions are then listed nowhere.
            GroupState::Joining => Ok(&foreign - &self.revoked),
            _ if foreign.is_empty() => Ok(foreign),
            _ => {
                let owned = self.owners().map(|it| it.stream_partition);
                Ok(owned.filter(|it| foreign.contains(it)).collect())
            }
        }
    }

    pub fn leave(
        &mut self,
        member: &Name,
        instance: Option<&Name>,
        cx: &mut GroupContext,
    ) -> Result<(), GroupError> {
        if self.pending.remove(member).is_some() {
            return Ok(());
        }
        let by_instance =
            instance.and_then(|it| self.with_instance(it)).filter(|_| member.is_empty());
        let member = by_instance.unwrap_or_else(|| member.clone());
        self.identify(&member, instance)?;
        self.remove_members(cx, |name, _| *name == member);
        Ok(())
    }

    pub fn set_silence(&mut self, silence: Duration) {
        self.members.values_mut().for_each(|it| it.silence = silence);
    }

    pub fn tick(&mut self, cx: &mut GroupContext) {
        self.waited += TICK;
        self.initial_delay = self.initial_delay.saturating_sub(TICK);
        self.pending.retain(|_, left| {
            *left = left.saturating_sub(TICK);
            !left.is_zero()
        });
        for member in self.members.values_mut().filter(|member| member.parked.is_none()) {
            member.silence += TICK;
        }
        // A static member that does not rejoin keeps its place for as long as its session.
        let (is_rebalance_overdue, state) = (self.is_rebalance_overdue(), self.state);
        self.remove_members(cx, |_, member| {
            let is_awaited = member.parked.is_none()
                && (state == GroupState::Assigning
                    || (state == GroupState::Joining && member.instance.is_none()));
            member.silence > member.session_timeout || (is_rebalance_overdue && is_awaited)
        });
        self.end_joining(cx);
    }

    pub fn owners(&self) -> impl Iterator<Item = Ownership<'_>> {
        let generation = self.assigned_in;
        self.members.iter().flat_map(move |(member, it)| {
            it.stream_partitions.iter().map(move |&stream_partition| Ownership {
                stream_partition,
                member,
                generation,
            })
        })
    }

    pub fn describe_members(&self, streams: &TrackedStreams) -> Vec<MemberDescription> {
        let describe = |(name, member): (&Name, &Member)| MemberDescription {
            member: name.clone(),
            instance: member.instance.clone(),
            client: member.client.clone(),
            partitions: member
                .stream_partitions
                .iter()
                .filter_map(|&stream_partition| streams.name(stream_partition))
                .collect(),
            metadata: member.metadata(&self.protocol).cloned().unwrap_or_default(),
            assignment: member.assignment.clone(),
            ..MemberDescription::default()
        };
        self.members.iter().map(describe).collect()
    }

    fn assign(
        &mut self,
        assignments: Vec<MemberAssignment>,
        cx: &mut GroupContext,
    ) -> Result<(), GroupError> {
        let bytes = assignments.iter().map(|assigned| assigned.assignment.len()).sum();
        at_most("the size in bytes of a group's assignments", bytes, limits::OPAQUE_BYTES)?;
        let stream_partitions = assignments.iter().map(|assigned| assigned.partitions.len()).sum();
        at_most(
            "a group's number of assigned partitions",
            stream_partitions,
            limits::STREAM_PARTITIONS,
        )?;
        self.revoked = self.owners().map(|it| it.stream_partition).collect();
        for member in self.members.values_mut() {
            member.assignment = Bytes::new();
            member.stream_partitions = Vec::new();
        }
        for MemberAssignment { member, assignment, partitions: stream_partitions } in assignments {
            let Some(member) = self.members.get_mut(&member) else { continue };
            // The leader may assign partitions that do not exist. The members will find that out
            // when they fetch.
            member.stream_partitions = stream_partitions
                .iter()
                .filter_map(|stream_partition| cx.track_partition(stream_partition).ok())
                .collect();
            member.assignment = assignment;
            for assigned in &member.stream_partitions {
                self.revoked.remove(assigned);
            }
        }
        self.assigned_in = cx.metadata.generation;
        self.enter(GroupState::Stable, cx);
        Ok(())
    }

    /// Checks that this is a member of the current generation, and renews its session.
    fn check_member(
        &mut self,
        identity: &MemberIdentity,
        cx: &GroupContext,
    ) -> Result<(), GroupError> {
        let member = self.identify(&identity.member, identity.instance.as_ref())?;
        if identity.generation != cx.metadata.generation {
            return Err(GroupError::StaleGeneration);
        }
        member.silence = Duration::ZERO;
        Ok(())
    }

    fn identify(
        &mut self,
        member: &Name,
        instance: Option<&Name>,
    ) -> Result<&mut Member, GroupError> {
        if let Some(instance) = instance
            && self.with_instance(instance).ok_or(GroupError::UnknownMember)? != *member
        {
            return Err(GroupError::InstanceReplaced);
        }
        self.members.get_mut(member).ok_or(GroupError::UnknownMember)
    }

    fn with_instance(&self, instance: &Name) -> Option<Name> {
        let mut members = self.members.iter();
        members.find(|(_, it)| it.instance.as_ref() == Some(instance)).map(|(name, _)| name.clone())
    }

    fn remove_members(
        &mut self,
        cx: &mut GroupContext,
        must_leave: impl Fn(&Name, &Member) -> bool,
    ) {
        let before = self.members.len();
        self.members.retain(|name, member| {
            let stays = !must_leave(name, member);
            cx.reply(member.parked.take_if(|_| !stays), Err(GroupError::UnknownMember));
            cx.changes.threads.extend((!stays).then(|| Some((member.thread()?, false))).flatten());
            stays
        });
        if self.members.len() < before {
            self.begin_joining(cx);
            self.end_joining(cx);
        }
    }

    fn enter(&mut self, state: GroupState, cx: &mut GroupContext) {
        (self.state, self.waited) = (state, Duration::ZERO);
        cx.mark_changed();
    }

    fn is_rebalance_overdue(&self) -> bool {
        self.members.values().all(|member| self.waited > member.rebalance_timeout)
    }
}
