//! Says until when this node may serve, in a cluster that has a standby.
//!
//! - A node needs the *site lease* of every location in its map. The leases are only in memory.
//! - The location's continuous backup extends one by itself. The standby's machines extend it only all
//!   together, so that any one of them can end it.
//! - A grant counts from a ticket that this node issued earlier, so a delayed one extends nothing.
//!
//! See `journal/site-lease.md`.

use std::collections::BTreeMap;

use kore_control::{Grantor, SiteLeaseId, StandbyState};
use kore_model::Instant;

/// The grants that this process has had.
#[derive(Debug, Default)]
pub(super) struct SiteLeases {
    ends: BTreeMap<SiteLeaseId, Instant>,
    /// When the last grant of each of a standby's nodes ends.
    seats: BTreeMap<(SiteLeaseId, usize), Instant>,
}

impl SiteLeases {
    pub fn grant(&mut self, grantor: &Grantor, as_of: Instant, standby: &StandbyState) {
        let (id, ends) = match *grantor {
            Grantor::Follower(ref terms) => (terms.id, as_of + terms.length),
            Grantor::Standby { lease: id, seat, nodes } => {
                let Some(terms) = standby.lease(id).filter(|it| it.admits(seat)) else { return };
                let own = self.seats.entry((id, seat.node)).or_default();
                *own = (*own).max(as_of + terms.length);
                let of = |node| self.seats.get(&(id, node)).copied().unwrap_or_default();
                // Some node among the first of that many has given no grant, if any has not.
                (id, (0..nodes.min(self.seats.len() + 1)).map(of).min().unwrap_or_default())
            }
        };
        let known = self.ends.entry(id).or_default();
        *known = (*known).max(ends);
        self.ends.retain(|_, ends| *ends > as_of);
        self.seats.retain(|_, ends| *ends > as_of);
    }

    /// When the first of the map's leases ends. An earlier release's map names none, so that has ended.
    pub fn end(&self, standby: &StandbyState) -> Instant {
        let ends =
            standby.leases.iter().map(|it| self.ends.get(&it.id).copied().unwrap_or_default());
        ends.min().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use kore_control::{Seat, SiteLeaseTerms};

    use super::*;

    const LENGTH: Duration = Duration::from_secs(60);

    fn terms(id: u64, holders: &[u32]) -> SiteLeaseTerms {
        SiteLeaseTerms { id: SiteLeaseId(id), length: LENGTH, holders: holders.into() }
    }

    fn at(seconds: u64) -> Instant {
        Instant::default() + Duration::from_secs(seconds)
    }

    fn map_with(leases: &[SiteLeaseTerms]) -> StandbyState {
        let mut standby = StandbyState::default();
        standby.leases = leases.into();
        standby
    }

    #[test]
    fn a_node_needs_the_lease_of_every_location() {
        let (mut leases, all) = (SiteLeases::default(), [terms(1, &[]), terms(2, &[])]);
        let standby = map_with(&all);
        for (location, time, end) in
            [(0, 10, 0), (1, 20, 70), (1, 50, 70), (0, 5, 70), (0, 60, 110)]
        {
            leases.grant(&Grantor::Follower(all[location].clone()), at(time), &standby);
            assert_eq!(leases.end(&standby), at(end));
        }
    }

    #[test]
    fn a_standby_extends_the_lease_only_as_far_as_all_its_present_machines_do() {
        let (mut leases, standby) = (SiteLeases::default(), map_with(&[terms(1, &[0, 1])]));
        for (node, holder, time, end) in [
            (0, 0, 10, 0),
            (1, 0, 10, 0),
            (2, 0, 10, 0),
            (1, 1, 20, 70),
            (1, 1, 40, 70),
            (0, 0, 50, 100),
        ] {
            let grantor =
                Grantor::Standby { lease: SiteLeaseId(1), seat: Seat { node, holder }, nodes: 2 };
            leases.grant(&grantor, at(time), &standby);
            assert_eq!(leases.end(&standby), at(end));
        }
    }

    #[test]
    fn a_standby_extends_the_lease_though_the_map_has_yet_to_hear_of_its_machines() {
        let (mut leases, standby) = (SiteLeases::default(), map_with(&[terms(1, &[])]));
        for (node, end) in [(0, 0), (1, 70)] {
            let grantor = Grantor::Standby {
                lease: SiteLeaseId(1),
                seat: Seat { node, holder: 0 },
                nodes: 2,
            };
            leases.grant(&grantor, at(10), &standby);
            assert_eq!(leases.end(&standby), at(end));
        }
    }
}
