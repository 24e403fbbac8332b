//! The first half of a rebalance: finding out who is in the next generation.

use std::cmp::Reverse;
use std::time::Duration;

use kore_model::group::{
    GroupResponse, GroupError, JoinGroup, JoinGroupResult, GroupProtocol, GroupState, JoinedMember,
};
use kore_model::Name;
use kore_model::limits::{at_most, check_name_size};
use rand::Rng;

use super::Classic;
use super::member::Member;
use crate::turn::Turn;
use crate::{Caller, limits};

/// Consumers that are started together then need one rebalance, and not one each.
const GATHERING: Duration = Duration::from_millis(500);
/// Of a client's name, in the ID that it is given.
const PREFIX_BYTES: usize = 40;
/// Of one member.
const PROTOCOLS_MAX: usize = 32;

impl Classic {
    pub fn join(
        &mut self,
        caller: Caller,
        join: &JoinGroup,
        turn: &mut Turn,
    ) -> Result<(), GroupError> {
        let replaced = join.instance.as_ref().and_then(|instance| self.with_instance(instance));
        self.check(join, replaced.as_ref().unwrap_or(&join.member))?;
        if !join.member.is_empty() {
            return match self.invited.remove(&join.member) {
                Some(_) => self.admit(caller, join.member.clone(), join, turn),
                None => self.rejoin(caller, join, turn),
            };
        }
        let prefix = limits::clip(&join.client.id, PREFIX_BYTES);
        let name = Name::from(format!("{prefix}-{:016x}", turn.rng.random::<u64>()));
        if let Some(old) = replaced {
            self.replace(caller, &old, name, join, turn);
            return Ok(());
        }
        limits::check_newcomer(&name, self.members.len() + self.invited.len())?;
        if join.needs_id && join.instance.is_none() {
            self.invited.insert(name.clone(), join.session_timeout);
            turn.change();
            return Err(GroupError::MemberIdRequired(name));
        }
        self.admit(caller, name, join, turn)
    }

    pub(super) fn begin_joining(&mut self, turn: &mut Turn) {
        turn.change();
        if self.state != GroupState::Joining {
            self.members.values_mut().for_each(|it| it.answer(Err(GroupError::Rebalancing), turn));
            self.enter(GroupState::Joining, turn);
        }
    }

    /// Starts the next generation, if there is nobody left to wait for.
    pub(super) fn end_joining(&mut self, turn: &mut Turn) {
        if self.state != GroupState::Joining {
            return;
        }
        if self.members.is_empty() {
            turn.next_generation();
            self.protocol = Name::default();
            return self.enter(GroupState::Empty, turn);
        }
        let joined = self.members.iter().filter(|(_, member)| member.parked.is_some());
        let joined: Vec<Name> = joined.map(|(name, _)| name.clone()).collect();
        let are_all_in = joined.len() == self.members.len() && self.gathering.is_zero();
        if joined.is_empty() || !(are_all_in || self.is_late()) {
            return;
        }
        if !joined.contains(&self.leader) {
            self.leader = joined[0].clone();
        }
        self.protocol = self.choose_protocol();
        turn.next_generation();
        self.enter(GroupState::Assigning, turn);
        for name in joined {
            let answer = GroupResponse::Joined(self.joined(&name, turn));
            self.members.get_mut(&name).expect("it has joined").answer(Ok(answer), turn);
        }
    }

    /// So that there is always a protocol that every member has.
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
        let is_of_a_kind = self.members.is_empty() || join.protocol_type == self.protocol_type;
        let fits =
            is_of_a_kind && !join.protocol_type.is_empty() && join.protocols.iter().any(is_shared);
        fits.then_some(()).ok_or(GroupError::Incompatible)
    }

    fn admit(
        &mut self,
        caller: Caller,
        name: Name,
        join: &JoinGroup,
        turn: &mut Turn,
    ) -> Result<(), GroupError> {
        if join.instance.as_ref().is_some_and(|instance| self.with_instance(instance).is_some()) {
            return Err(GroupError::InstanceReplaced);
        }
        if self.members.is_empty() || !self.gathering.is_zero() {
            (self.gathering, self.protocol_type) = (GATHERING, join.protocol_type.clone());
        }
        let mut member = Member { instance: join.instance.clone(), ..Member::default() };
        member.update(join);
        self.members.insert(name.clone(), member);
        self.await_others(caller, &name, turn);
        Ok(())
    }

    /// One that says nothing new has lost our answer. But a leader rejoins a stable group because
    /// the streams have changed.
    fn rejoin(
        &mut self,
        caller: Caller,
        join: &JoinGroup,
        turn: &mut Turn,
    ) -> Result<(), GroupError> {
        let has_news = self.identify(&join.member, join.instance.as_ref())?.update(join)
            || (self.state == GroupState::Stable && join.member == self.leader);
        if has_news || self.state == GroupState::Joining {
            self.await_others(caller, &join.member, turn);
        } else {
            turn.reply(caller, Ok(GroupResponse::Joined(self.joined(&join.member, turn))));
        }
        Ok(())
    }

    /// A static member has restarted. A stable group need not notice.
    fn replace(
        &mut self,
        caller: Caller,
        old: &Name,
        new: Name,
        join: &JoinGroup,
        turn: &mut Turn,
    ) {
        let mut member = self.members.remove(old).expect("it has the instance");
        member.answer(Err(GroupError::InstanceReplaced), turn);
        member.update(join);
        self.members.insert(new.clone(), member);
        turn.change();
        let leads = self.leader == *old;
        if leads {
            self.leader = new.clone();
        }
        if self.state != GroupState::Stable || self.choose_protocol() != self.protocol {
            return self.await_others(caller, &new, turn);
        }
        let mut joined = self.joined(&new, turn);
        if leads && join.can_skip_assignment {
            joined.skip_assignment = true;
        } else if leads {
            // It would assign in vain if it knew that it leads.
            (joined.leader, joined.members) = (old.clone(), Vec::new());
        }
        turn.reply(caller, Ok(GroupResponse::Joined(joined)));
    }

    fn await_others(&mut self, caller: Caller, member: &Name, turn: &mut Turn) {
        self.begin_joining(turn);
        self.members.get_mut(member).expect("it is a member").park(caller, turn);
        self.end_joining(turn);
    }

    /// Each member votes for its favourite among those that all have.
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

    fn joined(&self, member: &Name, turn: &Turn) -> JoinGroupResult {
        let subscriber = |(name, member): (&Name, &Member)| JoinedMember {
            member: name.clone(),
            instance: member.instance.clone(),
            metadata: member.metadata(&self.protocol).cloned().unwrap_or_default(),
        };
        let leads = *member == self.leader;
        JoinGroupResult {
            member: member.clone(),
            generation: turn.estate.generation,
            protocol_type: self.protocol_type.clone(),
            protocol: self.protocol.clone(),
            leader: self.leader.clone(),
            skip_assignment: false,
            members: if leads { self.members.iter().map(subscriber).collect() } else { Vec::new() },
        }
    }
}
