//! Members that speak Kafka's classic protocol, in which one of them does the assigning.
//!
//! ```text
//!            a member comes, goes          all have joined,            the leader
//!            or changes its mind           or time is up               has synced
//!  Stable ───────────────────────▶ Joining ───────────────▶ Assigning ───────────▶ Stable
//! ```
//!
//! Whether members stop meanwhile is up to them: eager ones do, and cooperative ones go round twice.

mod joining;
mod member;

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::group::{
    MemberAssignment, GroupResponse, MemberIdentity, GroupError, JoinGroup, MemberDescription,
    GroupState, SyncGroup, SyncGroupResult,
};
use kore_model::limits::at_most;
use kore_model::{Generation, Name};
use serde::{Deserialize, Serialize};

use self::member::Member;
use crate::group::Claim;
use crate::streams::Streams;
use crate::turn::Turn;
use crate::{Caller, TICK, footprint, limits};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Classic {
    pub state: GroupState,
    pub protocol_type: Name,
    pub protocol: Name,
    leader: Name,
    members: BTreeMap<Name, Member>,
    /// Of the assignment that members' lanes come from.
    assigned_in: Generation,
    /// Since the state last changed.
    #[serde(skip)]
    waited: Duration,
    /// How much longer to wait for more members, though all have joined.
    #[serde(skip)]
    gathering: Duration,
    /// IDs that have been given out, and for how much longer each can be joined with.
    #[serde(skip)]
    invited: BTreeMap<Name, Duration>,
}

impl Classic {
    pub fn len(&self) -> usize {
        self.members.len()
    }

    /// About the memory that its members take.
    pub fn bytes(&self) -> usize {
        let protocols = self.members.values().map(|it| footprint::of_protocols(&it.protocols));
        (self.len() + self.invited.len()) * footprint::MEMBER_BYTES
            + protocols.sum::<usize>()
            + self.assigned_bytes()
    }

    pub fn assigned_bytes(&self) -> usize {
        self.members.values().map(|member| member.assignment.len()).sum()
    }

    /// Those of the member that is joining again, if it is one.
    pub fn bytes_replaced_by(&self, join: &JoinGroup) -> usize {
        let by_instance = join.instance.as_ref().and_then(|instance| self.with_instance(instance));
        let member = self.members.get(by_instance.as_ref().unwrap_or(&join.member));
        member.map_or(0, |it| footprint::MEMBER_BYTES + footprint::of_protocols(&it.protocols))
    }

    pub fn sync(
        &mut self,
        caller: Caller,
        sync: SyncGroup,
        turn: &mut Turn,
    ) -> Result<(), GroupError> {
        let agrees = |theirs: &Option<Name>, ours| theirs.as_ref().is_none_or(|it| it == ours);
        self.hear(&sync.identity, turn)?;
        if !agrees(&sync.protocol_type, &self.protocol_type)
            || !agrees(&sync.protocol, &self.protocol)
        {
            return Err(GroupError::Incompatible);
        }
        if self.state == GroupState::Joining {
            return Err(GroupError::Rebalancing);
        }
        if self.state == GroupState::Assigning && sync.identity.member == self.leader {
            self.assign(sync.assignments, turn)?;
        }
        self.members.get_mut(&sync.identity.member).expect("it was heard").park(caller, turn);
        if self.state == GroupState::Stable {
            for member in self.members.values_mut().filter(|member| member.parked.is_some()) {
                let (protocol_type, protocol) = (self.protocol_type.clone(), self.protocol.clone());
                let synced = SyncGroupResult {
                    protocol_type,
                    protocol,
                    assignment: member.assignment.clone(),
                };
                member.answer(Ok(GroupResponse::Synced(synced)), turn);
            }
        }
        Ok(())
    }

    pub fn beat(&mut self, by: &MemberIdentity, turn: &mut Turn) -> Result<(), GroupError> {
        self.hear(by, turn)?;
        if self.state == GroupState::Joining { Err(GroupError::Rebalancing) } else { Ok(()) }
    }

    /// A member may save while others join, to say how far it got before it gives partitions up.
    pub fn may_save(&mut self, by: &MemberIdentity, turn: &mut Turn) -> Result<(), GroupError> {
        self.hear(by, turn)?;
        if self.state == GroupState::Assigning { Err(GroupError::Rebalancing) } else { Ok(()) }
    }

    pub fn leave(
        &mut self,
        member: &Name,
        instance: Option<&Name>,
        turn: &mut Turn,
    ) -> Result<(), GroupError> {
        if self.invited.remove(member).is_some() {
            return Ok(());
        }
        let by_instance =
            instance.and_then(|it| self.with_instance(it)).filter(|_| member.is_empty());
        let member = by_instance.unwrap_or_else(|| member.clone());
        self.identify(&member, instance)?;
        self.expel(turn, |name, _| *name == member);
        Ok(())
    }

    pub fn tick(&mut self, turn: &mut Turn) {
        self.waited += TICK;
        self.gathering = self.gathering.saturating_sub(TICK);
        self.invited.retain(|_, left| {
            *left = left.saturating_sub(TICK);
            !left.is_zero()
        });
        for member in self.members.values_mut().filter(|member| member.parked.is_none()) {
            member.silence += TICK;
        }
        // A static member that does not rejoin keeps its place for as long as its session.
        let (is_late, state) = (self.is_late(), self.state);
        self.expel(turn, |_, member| {
            let is_awaited = member.parked.is_none()
                && (state == GroupState::Assigning
                    || (state == GroupState::Joining && member.instance.is_none()));
            member.silence > member.session_timeout || (is_late && is_awaited)
        });
        self.end_joining(turn);
    }

    pub fn claims(&self) -> impl Iterator<Item = Claim<'_>> {
        let generation = self.assigned_in;
        self.members.iter().flat_map(move |(member, it)| {
            it.lanes.iter().map(move |&lane| Claim { lane, member, generation })
        })
    }

    pub fn profiles(&self, streams: &Streams) -> Vec<MemberDescription> {
        let profile = |(name, member): (&Name, &Member)| MemberDescription {
            member: name.clone(),
            instance: member.instance.clone(),
            client: member.origin.clone(),
            partitions: member.lanes.iter().filter_map(|&lane| streams.name(lane)).collect(),
            metadata: member.metadata(&self.protocol).cloned().unwrap_or_default(),
            assignment: member.assignment.clone(),
        };
        self.members.iter().map(profile).collect()
    }

    fn assign(&mut self, shares: Vec<MemberAssignment>, turn: &mut Turn) -> Result<(), GroupError> {
        let bytes = shares.iter().map(|share| share.assignment.len()).sum();
        at_most("the size in bytes of a group's assignments", bytes, limits::OPAQUE_BYTES)?;
        let lanes = shares.iter().map(|share| share.partitions.len()).sum();
        at_most("a group's number of assigned partitions", lanes, limits::LANES)?;
        for member in self.members.values_mut() {
            (member.assignment, member.lanes) = Default::default();
        }
        for MemberAssignment { member, assignment, partitions: lanes } in shares {
            let Some(member) = self.members.get_mut(&member) else { continue };
            // A leader may assign what does not exist, and its followers will find that out.
            member.lanes = lanes.iter().filter_map(|lane| turn.follow_lane(lane).ok()).collect();
            member.assignment = assignment;
        }
        self.assigned_in = turn.estate.generation;
        self.enter(GroupState::Stable, turn);
        Ok(())
    }

    /// Checks that this is a member of this generation, and notes that it lives.
    fn hear(&mut self, by: &MemberIdentity, turn: &Turn) -> Result<(), GroupError> {
        let member = self.identify(&by.member, by.instance.as_ref())?;
        if by.generation != turn.estate.generation {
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

    fn expel(&mut self, turn: &mut Turn, is_out: impl Fn(&Name, &Member) -> bool) {
        let before = self.members.len();
        self.members.retain(|name, member| {
            let stays = !is_out(name, member);
            turn.reply(member.parked.take_if(|_| !stays), Err(GroupError::UnknownMember));
            stays
        });
        if self.members.len() < before {
            self.begin_joining(turn);
            self.end_joining(turn);
        }
    }

    fn enter(&mut self, state: GroupState, turn: &mut Turn) {
        (self.state, self.waited) = (state, Duration::ZERO);
        turn.change();
    }

    fn is_late(&self) -> bool {
        self.members.values().all(|member| self.waited > member.rebalance_timeout)
    }
}
