//! Kafka's consumer group protocol (KIP-848), in which the coordinator assigns partitions. See
//! `journal/kip-848.md`.
//!
//! Any change of members, subscriptions or streams raises the *group epoch*, which is the group's
//! generation, and computes a *target* for each member. Each member then moves to its target in its
//! own heartbeats, and no member waits for one that has nothing of its target:
//!
//! ```text
//! told to release ── reports that it has ──▶ takes the group epoch ──▶ gets each partition once free
//! ```
//!
//! - A partition has at most one owner. It is free only once its owner has reported that it is
//!   released, or has been removed.
//! - A member is told to release partitions in an epoch of its own, and only a heartbeat with that epoch
//!   releases them. An older one may be late, and from before the member got them.
//! - Only its owner can commit the offset of a partition that the group assigns.

mod assignors;
mod member;
mod patterns;
mod subscriptions;
#[cfg(test)]
mod tests;

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kore_control::ClusterMap;
use kore_model::group::{
    Assignor, GroupError, GroupResponse, GroupResult, GroupState, HeartbeatResult,
    IncrementalDetails, IncrementalHeartbeat, MemberDescription, MemberEpoch, MemberIdentity,
    PartitionSet, StreamPartitionRef,
};
use kore_model::limits::check_name_size;
use kore_model::{Generation, Name};
use serde::{Deserialize, Serialize};

use self::assignors::Subscriber;
use self::member::Member;
pub use self::patterns::PatternSearch;
use self::subscriptions::{Subscription, Subscriptions};
use crate::context::GroupContext;
use crate::footprint::Growth;
use crate::group::Ownership;
use crate::streams::TrackedStreams;
use crate::{TICK, footprint, limits};

/// The heartbeat interval of a member that is waiting for partitions. Heartbeats are not long
/// polls, so this is how late it may hear that they are free.
const WAITING_INTERVAL: Duration = Duration::from_millis(250);

/// The members of a group that uses KIP-848.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct IncrementalMembers {
    members: BTreeMap<Name, Member>,
    subscriptions: Subscriptions,
}

impl IncrementalMembers {
    pub fn len(&self) -> usize {
        self.members.len()
    }

    /// About the memory that its members take.
    pub fn bytes(&self) -> usize {
        self.len() * footprint::MEMBER_BYTES + self.subscriptions.bytes()
    }

    /// How many partitions the group assigns.
    pub fn target_count(&self) -> usize {
        self.members.values().map(|it| it.target.len()).sum()
    }

    /// What the heartbeat asks to add. One that repeats what is known adds nothing.
    pub fn growth(&self, heartbeat: &IncrementalHeartbeat, map: &ClusterMap) -> Growth {
        let member = self.members.get(&heartbeat.member);
        self.subscriptions.growth(member.map(|it| it.subscription), heartbeat, map)
    }

    /// What the subscriptions have gained in this map.
    pub fn pending_growth(&self, heartbeat: &IncrementalHeartbeat, map: &ClusterMap) -> Growth {
        self.subscriptions.pending_growth(&heartbeat.matches, map)
    }

    /// Handles a heartbeat, which also serves to join, to leave and to acknowledge a release.
    pub fn heartbeat(
        &mut self,
        heartbeat: &IncrementalHeartbeat,
        cx: &mut GroupContext,
    ) -> GroupResult {
        let IncrementalHeartbeat { member: name, instance, owned, .. } = heartbeat;
        let member = self.members.get(name).filter(|_| heartbeat.epoch != MemberEpoch::Join);
        self.subscriptions.check_matches(member.map(|it| it.subscription), heartbeat, cx.map)?;
        if self.subscriptions.refresh(&heartbeat.matches, cx) {
            self.rebalance(cx);
        }
        let known_epoch = match heartbeat.epoch {
            MemberEpoch::Join => self.join(heartbeat, cx).map(|()| Generation(0))?,
            MemberEpoch::At(epoch) => {
                let member = self.identify(name, instance.as_ref())?;
                if !member.accepts(epoch, owned.as_ref()) {
                    return Err(GroupError::MemberFenced);
                } else if member.owes_list && owned.is_none() {
                    return Err(GroupError::UnknownOutcome);
                }
                self.update(heartbeat, cx).map(|()| epoch)?
            }
            MemberEpoch::Leave => {
                return self.leave(name, instance.as_ref(), cx).map(|()| GroupResponse::Done);
            }
            MemberEpoch::LeaveForNow => {
                return self.pause(heartbeat, cx).map(|()| GroupResponse::Done);
            }
        };
        Ok(GroupResponse::Reconciled(self.reconcile(heartbeat, known_epoch, cx)))
    }

    /// Removes a member. An operator may name a static one by its instance alone.
    pub fn leave(
        &mut self,
        name: &Name,
        instance: Option<&Name>,
        cx: &mut GroupContext,
    ) -> Result<(), GroupError> {
        let by_instance =
            instance.and_then(|it| self.with_instance(it)).filter(|_| name.is_empty());
        let name = by_instance.unwrap_or_else(|| name.clone());
        self.identify(&name, instance)?;
        self.members.remove(&name);
        self.rebalance(cx);
        Ok(())
    }

    /// Checks that a member may commit offsets. Returns the partitions that it may not commit: those
    /// that the group assigns, and that it does not hold.
    ///
    /// Its epoch may be old if it has held all the partitions since then, as in KIP-1251. So a
    /// rebalance of other partitions fails no commit.
    ///
    /// A commit names its streams. So while the member holds a partition of a dropped stream, it may commit only
    /// what it holds: any other offset may be its position in that stream, under a new stream's name.
    pub fn check_offset_commit(
        &self,
        identity: &MemberIdentity,
        partitions: &[StreamPartitionRef],
        cx: &mut GroupContext,
    ) -> Result<PartitionSet, GroupError> {
        let (epoch, member) =
            (identity.generation, self.identify(&identity.member, identity.instance.as_ref())?);
        let holds_dropped = member.held().any(|(it, _)| !cx.metadata.streams.has(it.0));
        if holds_dropped {
            partitions.iter().try_for_each(|it| cx.track_partition(it).map(drop))?;
        }
        let mut others = cx.metadata.streams.find(partitions);
        let are_all_known = others.len() == partitions.len();
        others.retain(|it| member.granted_in(it).is_none_or(|granted_in| granted_in > epoch));
        match epoch.cmp(&member.epoch) {
            _ if member.is_away => Err(GroupError::StaleMemberEpoch),
            Ordering::Less | Ordering::Equal if are_all_known && others.is_empty() => Ok(others),
            Ordering::Equal if holds_dropped => Ok(others),
            Ordering::Equal => {
                let targets = self.members.values().flat_map(|it| it.target.iter().copied());
                let assigned = targets.chain(self.owners().map(|it| it.stream_partition));
                Ok(assigned.filter(|it| others.contains(it)).collect())
            }
            _ => Err(GroupError::StaleMemberEpoch),
        }
    }

    pub fn set_silence(&mut self, silence: Duration) {
        self.members.values_mut().for_each(|it| it.silence = silence);
    }

    pub fn tick(&mut self, cx: &mut GroupContext) {
        for member in self.members.values_mut() {
            member.silence += TICK;
            if !member.revoking.is_empty() {
                member.revoking_for += TICK;
            }
        }
        let before = self.len();
        self.members.retain(|_, member| !member.is_overdue());
        if self.len() < before {
            self.rebalance(cx);
        }
    }

    pub fn owners(&self) -> impl Iterator<Item = Ownership<'_>> {
        self.members.iter().flat_map(|(member, it)| {
            it.held().map(move |(&stream_partition, &generation)| Ownership {
                stream_partition,
                member,
                generation,
            })
        })
    }

    pub fn state(&self, group_epoch: Generation) -> GroupState {
        match self.members.values().all(|member| member.is_settled(group_epoch)) {
            true if self.members.is_empty() => GroupState::Empty,
            true => GroupState::Stable,
            false => GroupState::Assigning,
        }
    }

    /// The assignor that most members ask for.
    pub fn assignor(&self) -> Assignor {
        let votes = |of| self.members.values().filter(|it| it.assignor == Some(of)).count();
        Assignor::ALL.into_iter().min_by_key(|&it| Reverse(votes(it))).unwrap_or_default()
    }

    pub fn describe_members(&self, streams: &TrackedStreams) -> Vec<MemberDescription> {
        let mut shared = BTreeMap::new();
        let describe = |(name, member): (&Name, &Member)| {
            let Subscription { names, pattern } = self.subscriptions.get(member.subscription);
            let names =
                shared.entry(member.subscription).or_insert_with(|| Arc::new(names.clone()));
            let held: BTreeSet<_> = member.held().map(|(&it, _)| it).collect();
            MemberDescription {
                member: name.clone(),
                instance: member.instance.clone(),
                client: member.client.clone(),
                partitions: held.into_iter().filter_map(|it| streams.name(it)).collect(),
                incremental: Some(IncrementalDetails {
                    epoch: (!member.is_away).then_some(member.epoch),
                    rack: member.rack.clone(),
                    streams: names.clone(),
                    regex: pattern.as_ref().map(|it| it.regex.clone()),
                    target: member.target.iter().filter_map(|&it| streams.name(it)).collect(),
                }),
                ..MemberDescription::default()
            }
        };
        self.members.iter().map(describe).collect()
    }

    /// Admits a member. One that joins again, or returns as a static member, keeps its target. It
    /// gets its partitions in a new epoch, which fences the commits of its earlier life.
    fn join(
        &mut self,
        heartbeat: &IncrementalHeartbeat,
        cx: &mut GroupContext,
    ) -> Result<(), GroupError> {
        let IncrementalHeartbeat { member: name, instance, .. } = heartbeat;
        limits::check_session(heartbeat.timing.session_timeout)?;
        limits::check_new_member(name, self.len() - usize::from(self.members.contains_key(name)))?;
        instance.iter().chain(&heartbeat.rack).try_for_each(|it| check_name_size(it).map(drop))?;
        let holder = instance.as_ref().and_then(|instance| self.with_instance(instance));
        if holder.as_ref().is_some_and(|holder| holder != name && !self.members[holder].is_away) {
            return Err(GroupError::InstanceInUse);
        }
        let subscription = self.subscriptions.add(
            Subscription::default().after(heartbeat),
            &heartbeat.matches,
            cx,
        )?;
        let earlier = holder.iter().chain([name]).filter_map(|it| self.members.remove(it));
        let member = Member {
            instance: instance.clone(),
            client: limits::truncate_client_info(&heartbeat.client),
            rack: heartbeat.rack.clone(),
            timing: heartbeat.timing,
            rebalance_timeout: heartbeat.rebalance_timeout.unwrap_or_default(),
            subscription,
            assignor: heartbeat.assignor,
            target: earlier.flat_map(|it| it.target).collect(),
            ..Member::default()
        };
        self.members.insert(name.clone(), member);
        self.rebalance(cx);
        Ok(())
    }

    /// Takes the settings that a current member has changed.
    fn update(
        &mut self,
        heartbeat: &IncrementalHeartbeat,
        cx: &mut GroupContext,
    ) -> Result<(), GroupError> {
        let member = self.members.get_mut(&heartbeat.member).expect("it was identified");
        let before = (member.subscription, member.assignor);
        member.subscription = self.subscriptions.update(member.subscription, heartbeat, cx)?;
        member.assignor = heartbeat.assignor.or(member.assignor);
        if let Some(new) = heartbeat.rebalance_timeout.filter(|&it| it != member.rebalance_timeout)
        {
            member.rebalance_timeout = new;
            cx.mark_changed();
        }
        if before != (member.subscription, member.assignor) {
            self.rebalance(cx);
        }
        Ok(())
    }

    /// Keeps a static member's place while its process restarts.
    fn pause(
        &mut self,
        heartbeat: &IncrementalHeartbeat,
        cx: &mut GroupContext,
    ) -> Result<(), GroupError> {
        let IncrementalHeartbeat { member: name, instance, .. } = heartbeat;
        if self.identify(name, instance.as_ref())?.instance.is_none() {
            return self.leave(name, None, cx);
        }
        let member = self.members.get_mut(name).expect("it was identified");
        (member.is_away, member.silence) = (true, Duration::ZERO);
        member.drop_excess();
        cx.mark_changed();
        Ok(())
    }

    /// Starts a group epoch, with a new target for each member.
    fn rebalance(&mut self, cx: &mut GroupContext) {
        cx.next_generation();
        self.subscriptions.keep_only(&self.members.values().map(|it| it.subscription).collect());
        let (assignor, streams, partitions) =
            (self.assignor(), self.subscriptions.streams(), self.subscriptions.partitions());
        // A static member keeps its rank when it restarts, and so its ranges.
        let mut members: Vec<_> = self.members.iter_mut().collect();
        members.sort_by_cached_key(|(name, it)| it.instance.as_ref().unwrap_or(name).clone());
        let subscribers = members.into_iter().map(|(_, member)| Subscriber {
            streams: &streams[&member.subscription],
            target: &mut member.target,
        });
        assignors::assign(assignor, &mut subscribers.collect::<Vec<_>>(), |it| partitions[&it]);
        // A member that is away uses nothing, so nobody need wait for it.
        for member in self.members.values_mut().filter(|member| member.is_away) {
            member.drop_excess();
        }
        // The epoch before the group's is for the members that must release something.
        if self.members.values().any(Member::has_excess) {
            cx.next_generation();
        }
    }

    /// Moves the member as close to its target as it can get now.
    fn reconcile(
        &mut self,
        heartbeat: &IncrementalHeartbeat,
        known_epoch: Generation,
        cx: &mut GroupContext,
    ) -> HeartbeatResult {
        let (name, owned, group_epoch) =
            (&heartbeat.member, heartbeat.owned.as_ref(), cx.metadata.generation);
        let mut member = self.members.remove(name).expect("it was identified, or has joined");
        member.silence = Duration::ZERO;
        let mut has_changed =
            !member.is_settled(group_epoch) && member.release(owned, known_epoch, group_epoch);
        if member.revoking.is_empty() && !member.is_settled(group_epoch) {
            if member.epoch != group_epoch {
                (member.previous_epoch, member.epoch) = (known_epoch, group_epoch);
                has_changed = true;
            }
            let mut free: PartitionSet = &member.target - &member.assignment();
            for owner in self.owners() {
                free.remove(&owner.stream_partition);
            }
            has_changed |= !free.is_empty();
            member.assigned.extend(free.into_iter().map(|partition| (partition, group_epoch)));
        }
        if has_changed {
            cx.mark_changed();
        }
        // After a failed heartbeat a client sends every field again, and may have missed anything.
        let may_not_know = has_changed
            || known_epoch != member.epoch
            || heartbeat.rebalance_timeout.is_some()
            || owned.is_some_and(|owned| !owned.iter().eq(member.assigned.keys()));
        let is_waiting = member.assigned.len() < member.target.len();
        let longest = if is_waiting { WAITING_INTERVAL } else { Duration::MAX };
        let result = HeartbeatResult {
            epoch: member.epoch,
            heartbeat_interval: member.timing.heartbeat_interval.min(longest),
            assignment: may_not_know.then(|| member.assignment()),
        };
        self.members.insert(name.clone(), member);
        result
    }

    fn identify(&self, name: &Name, instance: Option<&Name>) -> Result<&Member, GroupError> {
        let member = self.members.get(name);
        match member.filter(|it| instance.is_none() || it.instance.as_ref() == instance) {
            Some(member) => Ok(member),
            None if instance.is_some_and(|it| self.with_instance(it).is_some()) => {
                Err(GroupError::InstanceReplaced)
            }
            None => Err(GroupError::UnknownMember),
        }
    }

    fn with_instance(&self, instance: &Name) -> Option<Name> {
        let mut members = self.members.iter();
        members.find(|(_, it)| it.instance.as_ref() == Some(instance)).map(|(name, _)| name.clone())
    }
}
