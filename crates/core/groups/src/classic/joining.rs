//! The join phase of a classic rebalance, which finds the members of the next generation.

use std::cmp::Reverse;
use std::time::Duration;

use kore_model::Name;
use kore_model::group::{
    GroupError, GroupProtocol, GroupResponse, GroupState, JoinGroup, JoinGroupResult, JoinedMember,
};
use kore_model::limits::{at_most, check_name_size};
use kore_model::transaction::ThreadRow;
use rand::Rng;

use super::ClassicMembers;
use super::member::Member;
use crate::context::GroupContext;
use crate::{GroupCaller, limits};

/// Kafka's `group.initial.rebalance.delay.ms`. Consumers that start together then need one
/// rebalance, and not one each.
const INITIAL_REBALANCE_DELAY: Duration = Duration::from_millis(500);
/// How much of a client's ID goes into its member ID.
const PREFIX_BYTES: usize = 40;
/// The most protocols that one member may offer.
const PROTOCOLS_MAX: usize = 32;

impl ClassicMembers {
    /// Handles a JoinGroup request.
    pub fn join(
        &mut self,
        caller: GroupCaller,
        join: &JoinGroup,
        cx: &mut GroupContext,
    ) -> Result<(), GroupError> {
        let replaced = join.instance.as_ref().and_then(|instance| self.with_instance(instance));
        self.check(join, replaced.as_ref().unwrap_or(&join.member))?;
        if !join.member.is_empty() {
            return match self.pending.remove(&join.member) {
                Some(_) => self.admit(caller, join.member.clone(), join, cx),
                None => self.rejoin(caller, join, cx),
            };
        }
        let prefix = limits::truncate(&join.client.id, PREFIX_BYTES);
        let name = Name::from(format!("{prefix}-{:016x}", cx.rng.random::<u64>()));
        if let Some(old) = replaced {
            self.replace(caller, &old, name, join, cx);
            return Ok(());
        }
        limits::check_new_member(&name, self.members.len() + self.pending.len())?;
        if join.needs_id && join.instance.is_none() {
            self.pending.insert(name.clone(), join.session_timeout);
            cx.mark_changed();
            return Err(GroupError::MemberIdRequired(name));
        }
        self.admit(caller, name, join, cx)
    }

    /// Starts a rebalance, and fails any SyncGroup that is waiting.
    pub(super) fn begin_joining(&mut self, cx: &mut GroupContext) {
        cx.mark_changed();
        if self.state != GroupState::Joining {
            self.members.values_mut().for_each(|it| it.answer(Err(GroupError::Rebalancing), cx));
            self.enter(GroupState::Joining, cx);
        }
    }

    /// Starts the next generation, if there is nobody left to wait for.
    pub(super) fn end_joining(&mut self, cx: &mut GroupContext) {
        if self.state != GroupState::Joining {
            return;
        }
        if self.members.is_empty() {
            cx.next_generation();
            self.protocol = Name::default();
            return self.enter(GroupState::Empty, cx);
        }
        let joined = self.members.iter().filter(|(_, member)| member.parked.is_some());
        let joined: Vec<Name> = joined.map(|(name, _)| name.clone()).collect();
        let are_all_in = joined.len() == self.members.len() && self.initial_delay.is_zero();
        if joined.is_empty() || !(are_all_in || self.is_rebalance_overdue()) {
            return;
        }
        if !joined.contains(&self.leader) {
            self.leader = joined[0].clone();
        }
        self.protocol = self.choose_protocol();
        cx.next_generation();
        self.list_threads(cx);
        self.enter(GroupState::Assigning, cx);
        for name in joined {
            let answer = GroupResponse::Joined(self.joined(&name, cx));
            self.members.get_mut(&name).expect("it has joined").answer(Ok(answer), cx);
        }
    }

    /// Lets the threads of Kafka Streams that have joined this generation commit. A static member that
    /// has missed it keeps its place, but may lose its tasks.
    fn list_threads(&self, cx: &mut GroupContext) {
        let rows = self.members.values().filter_map(|it| Some((it.thread()?, it.parked.is_some())));
        let mut rows = Vec::from_iter(rows);
        // A thread that has restarted may be listed twice, and then it has joined.
        rows.sort();
        rows.push((ThreadRow::AllListed, rows.len() == self.members.len()));
        cx.changes.threads.extend(rows);
    }

    /// Checks the limits, and that all members would still have a protocol in common.
    fn check(&self, join: &JoinGroup, instead_of: &Name) -> Result<(), GroupError> {
        limits::check_session(join.session_timeout)?;
        at_most("a member's number of protocols", join.protocols.len(), PROTOCOLS_MAX)?;
        for name in join.instance.iter().chain([&join.protocol_type]) {
            check_name_size(name)?;
        }
        let others = self.members.iter().filter(|(name, _)| *name != instead_of).map(|(_, it)| it);
        let protocols = others.clone().flat_map(|other| &other.protocols).chain(&join.protocols);
        let bytes = protocols.map(|it| it.name.len() + it.metadata.len()).sum();
        at_most("the size in bytes of a group's subscriptions", bytes, limits::OPAQUE_BYTES)?;
        let is_shared =
            |it: &GroupProtocol| others.clone().all(|other| other.metadata(&it.name).is_some());
        let has_same_type = self.members.is_empty() || join.protocol_type == self.protocol_type;
        let fits =
            has_same_type && !join.protocol_type.is_empty() && join.protocols.iter().any(is_shared);
        fits.then_some(()).ok_or(GroupError::Incompatible)
    }

    fn admit(
        &mut self,
        caller: GroupCaller,
        name: Name,
        join: &JoinGroup,
        cx: &mut GroupContext,
    ) -> Result<(), GroupError> {
        if join.instance.as_ref().is_some_and(|instance| self.with_instance(instance).is_some()) {
            return Err(GroupError::InstanceReplaced);
        }
        if self.members.is_empty() || !self.initial_delay.is_zero() {
            (self.initial_delay, self.protocol_type) =
                (INITIAL_REBALANCE_DELAY, join.protocol_type.clone());
        }
        let mut member = Member { instance: join.instance.clone(), ..Member::default() };
        member.update(join);
        self.members.insert(name.clone(), member);
        self.await_others(caller, &name, cx);
        Ok(())
    }

    /// Handles a join from a current member. If nothing has changed, it only missed our response,
    /// which is sent again. But the leader of a stable group rejoins because the streams have
    /// changed, so that starts a rebalance.
    fn rejoin(
        &mut self,
        caller: GroupCaller,
        join: &JoinGroup,
        cx: &mut GroupContext,
    ) -> Result<(), GroupError> {
        let has_changed = self.identify(&join.member, join.instance.as_ref())?.update(join)
            || (self.state == GroupState::Stable && join.member == self.leader);
        if has_changed || self.state == GroupState::Joining {
            self.await_others(caller, &join.member, cx);
        } else {
            cx.reply(caller, Ok(GroupResponse::Joined(self.joined(&join.member, cx))));
        }
        Ok(())
    }

    /// Gives a restarted static member a new member ID. A stable group needs no rebalance for that.
    fn replace(
        &mut self,
        caller: GroupCaller,
        old: &Name,
        new: Name,
        join: &JoinGroup,
        cx: &mut GroupContext,
    ) {
        let mut member = self.members.remove(old).expect("it has the instance");
        member.answer(Err(GroupError::InstanceReplaced), cx);
        cx.changes.threads.extend(member.thread().map(|it| (it, false)));
        member.update(join);
        cx.changes.threads.extend(member.thread().map(|it| (it, true)));
        self.members.insert(new.clone(), member);
        cx.mark_changed();
        let leads = self.leader == *old;
        if leads {
            self.leader = new.clone();
        }
        if self.state != GroupState::Stable || self.choose_protocol() != self.protocol {
            return self.await_others(caller, &new, cx);
        }
        let mut joined = self.joined(&new, cx);
        if leads && join.can_skip_assignment {
            joined.skip_assignment = true;
        } else if leads {
            // Hide that it leads, or it would compute an assignment that is never used.
            (joined.leader, joined.members) = (old.clone(), Vec::new());
        }
        cx.reply(caller, Ok(GroupResponse::Joined(joined)));
    }

    fn await_others(&mut self, caller: GroupCaller, member: &Name, cx: &mut GroupContext) {
        self.begin_joining(cx);
        self.members.get_mut(member).expect("it is a member").park(caller, cx);
        self.end_joining(cx);
    }

    /// Chooses the protocol. Each member votes for its first choice among those that all members
    /// support.
    fn choose_protocol(&self) -> Name {
        let members = self.members.values();
        let all = members.clone().take(1).flat_map(|any| &any.protocols).map(|it| &it.name);
        let shared: Vec<_> =
            all.filter(|name| members.clone().all(|it| it.metadata(name).is_some())).collect();
        let favours = |member: &Member, name: &Name| {
            member.protocols.iter().map(|it| &it.name).find(|it| shared.contains(it)) == Some(name)
        };
        let votes = |name: &Name| members.clone().filter(|member| favours(member, name)).count();
        shared.iter().copied().min_by_key(|name| Reverse(votes(name))).cloned().unwrap_or_default()
    }

    fn joined(&self, member: &Name, cx: &GroupContext) -> JoinGroupResult {
        let subscriber = |(name, member): (&Name, &Member)| JoinedMember {
            member: name.clone(),
            instance: member.instance.clone(),
            metadata: member.metadata(&self.protocol).cloned().unwrap_or_default(),
        };
        let leads = *member == self.leader;
        JoinGroupResult {
            member: member.clone(),
            generation: cx.metadata.generation,
            protocol_type: self.protocol_type.clone(),
            protocol: self.protocol.clone(),
            leader: self.leader.clone(),
            skip_assignment: false,
            members: if leads { self.members.iter().map(subscriber).collect() } else { Vec::new() },
        }
    }
}
