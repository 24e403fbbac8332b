//! Keeps a leader from reading its Raft group's numbers of tables and streams by the map of another
//! history, in which they mean other things.
//!
//! The map and the Raft group each have the [`Reservations`] of their history.
//!
//! - If only the map has one more, the leader logs the map's.
//! - If only the Raft group has, the map is behind, and cannot say what has been dropped.
//! - If they conflict, one of the two is from a lost history. The leader serves nothing until it gets
//!   another map, or the control group's leader confirms this one. It then logs the map's, which
//!   drops what the lost history had made.

use kore_control::{ClusterMap, GroupId};
use kore_model::hint::unlikely;
use kore_model::{LogIndex, Reservations};
use kore_partition::{RaftGroupCommand, RaftGroupState};
use tracing::warn;

use crate::context::Context;
use crate::envelope::PeerMessage;

/// Compares a leader's map with its Raft group.
#[derive(Default)]
pub(super) struct NumberingCheck {
    /// The version of the map of which the rest is.
    map_version: u64,
    reservations: Reservations,
    /// See [`ClusterMap::settled_reservation`].
    pub settled: u64,
    /// The version of the last reservation, by the control group's leader.
    pub confirmed: Option<u64>,
    /// The Raft group's index, and the reservation of a letter that was then found to be of its history.
    accepted: Option<(LogIndex, u64)>,
}

impl NumberingCheck {
    /// Whether the Raft group has the same reservations as the map.
    #[inline]
    pub fn agrees(&mut self, state: &RaftGroupState, map: &ClusterMap) -> bool {
        if unlikely(self.map_version != map.version) {
            let (reservations, settled) = (map.reservations.clone(), map.settled_reservation());
            *self = Self { map_version: map.version, reservations, settled, ..Self::default() };
        }
        state.reservations().last_version() == self.reservations.last_version()
    }

    /// Whether the map and the Raft group are of different histories.
    pub fn conflicts(&mut self, state: &RaftGroupState, map: &ClusterMap) -> bool {
        !self.agrees(state, map)
            && (state.reservations().first_missing_from(&self.reservations))
                .is_some_and(|number| self.has_more(state) || map.names_number_above(number))
    }

    /// Whether our map, and a letter with this `reservation`, are both of the Raft group's history.
    #[inline]
    pub fn accepts(&mut self, reservation: u64, state: &RaftGroupState, map: &ClusterMap) -> bool {
        let asked = Some((state.index(), reservation));
        if self.map_version != map.version || self.accepted != asked {
            let is_foreign = reservation > 0 && !state.reservations().has_version(reservation);
            let conflicts = self.conflicts(state, map);
            self.accepted = asked.filter(|_| !is_foreign && !conflicts);
        }
        self.accepted == asked
    }

    /// Returns the command that makes the Raft group agree with the map, if it may be proposed. In
    /// a conflict that takes the control group's word, which this asks for.
    pub fn reconcile(
        &mut self,
        state: &RaftGroupState,
        cx: &mut Context,
    ) -> Option<RaftGroupCommand> {
        if self.conflicts(state, &cx.state.map) {
            let (id, highest) = (state.id(), state.highest_number());
            if self.confirmed.take() != Some(self.reservations.last_version()) {
                for node in cx.replicas(GroupId::Control).to_vec() {
                    cx.send(node, GroupId::Control, PeerMessage::NumberingQuestion(id, highest));
                }
                return None;
            }
            warn!(
                "state {id} drops the tables and streams of a history that the control group has \
                 lost. If a new one has the number of one of those, this state refuses it: drop \
                 it, and create it again"
            );
        } else if self.agrees(state, &cx.state.map) || !self.has_more(state) {
            return None;
        }
        Some(RaftGroupCommand::SetReservations(self.reservations.clone()))
    }

    fn has_more(&self, state: &RaftGroupState) -> bool {
        self.reservations.first_missing_from(state.reservations()).is_some()
    }
}

#[cfg(test)]
mod tests {
    use kore_model::RaftGroupId;

    use super::*;
    use crate::{WorkerId, fixture};

    #[test]
    fn a_letter_of_another_history_is_refused_even_between_two_that_are_accepted() {
        let map = fixture::worker_state(WorkerId(1)).map;
        let state = RaftGroupState::new(RaftGroupId(0), map.layout(), map.settings.id_window);
        let mut check = NumberingCheck::default();
        let accepted = [0, 7, 7, 0].map(|reservation| check.accepts(reservation, &state, &map));
        assert_eq!(accepted, [true, false, false, true]);
    }
}
