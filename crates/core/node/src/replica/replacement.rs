//! When [probation](super::probation) may pass over a member that has replaced a voter, and is silent.
//!
//! A replacement can die, or be hidden by a late volume, before it has ever run. If it has never been
//! a voter, it holds no vote and no commit that the voters lack. The old voters can show that:
//!
//! - It was no voter while the member that it replaced still is, unless that is in joint consensus.
//! - A leader that knows of it hears nothing from the member that it replaced. So the other voters
//!   must have committed its promotion, and one that has forgotten nothing has that entry.

use kore_model::NodeId;

use super::probation::Probation;
use super::{AWAY_TICKS, Membership, RaftGroup};
use crate::context::Context;

impl RaftGroup {
    /// Whether the responses show that `holder` has taken a voter's address, and never its vote.
    pub(super) fn is_unpromoted_replacement(
        &self,
        holder: NodeId,
        probation: &Probation,
        cx: &Context,
    ) -> bool {
        let (map, responses) = (&cx.state.map, &probation.recovery.responses);
        let newest = self.newest_membership(probation);
        let is_replaced = |voter: NodeId| {
            map.is_replaced(voter) && map.node_at(&map.members[&voter].address) == Some(holder)
        };
        let is_witness = |voter: &NodeId| responses.get(voter).is_some_and(|it| !it.incomplete);
        let mut staying = newest.all_voters().filter(|&it| it != cx.id() && !map.is_retired(it));
        // One that runs is heard first, since it would expose even a majority of old disks.
        self.election.ticks >= AWAY_TICKS
            && newest.all_voters().any(is_replaced)
            && staying.all(|it| is_witness(&it) && cx.replicas(self.group).contains(&it))
            && newest.majority_where(|it| !is_witness(it) && !is_replaced(*it)).is_empty()
            && !self.logged_voters().contains(&holder)
            && responses.values().all(|it| !it.logged_voters.contains(&holder))
    }

    /// The voters of our membership, and of every later one in our log.
    pub(super) fn logged_voters(&self) -> Box<[NodeId]> {
        let log = self.raft.store();
        let unapplied = (log.applied + 1..=log.last()).map(|index| log.in_memory(index));
        let later = unapplied.filter(|entry| entry.is_membership).flat_map(|entry| {
            postcard::from_bytes::<Membership>(&entry.payload).expect("a leader wrote it").voters
        });
        self.membership().all_voters().chain(later).collect()
    }
}
