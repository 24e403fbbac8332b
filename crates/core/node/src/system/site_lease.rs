//! Says until when this node may serve, in a cluster that has a standby.
//!
//! - A node needs the *site lease* of every location in its map. The leases are only in memory.
//! - The location's continuous backup extends one by itself. The standby's machines extend it only all
//!   together, so that any one of them can end it.
//! - A grant counts from a ticket that this node issued earlier, so a delayed one extends nothing.
//! - Our monotonic clock stands still while the machine is paused. So whatever our wall clock or a peer's time
//!   gains on it counts against the leases. A false gain costs at most the wait for the next grant.
//!
//! See `journal/site-lease.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_control::{Grantor, LeaseEnd, SiteLeaseId, StandbyState};
use kore_model::{Instant, Timestamp};
use kore_time::{Heard, LEAP_MIN, NodeTime, PeerLeads};

use crate::Now;

/// The grants that this process has had.
#[derive(Debug, Default)]
pub(super) struct SiteLeases {
    ends: BTreeMap<SiteLeaseId, Instant>,
    /// When the last grant of each of a standby's nodes ends.
    seats: BTreeMap<(SiteLeaseId, usize), Instant>,
    /// Our clocks at one instant since the wall clock last moved.
    clocks: (Instant, Timestamp),
    peers: PeerLeads,
    /// When we last found a gain. An earlier ticket may be older than our clock says.
    woke: Instant,
}

impl SiteLeases {
    /// Call it at each tick, and before each grant. `heard` comes with the time that we had until then.
    pub fn watch_clocks(&mut self, now: Now, heard: Option<(&Heard, &NodeTime)>) {
        let expected = self.clocks.1 + (now.instant - self.clocks.0);
        if (now.wall - expected).max(expected - now.wall) > LEAP_MIN {
            let is_first =
                std::mem::replace(&mut self.clocks, (now.instant, now.wall)).1 == Timestamp(0);
            self.lose(if is_first { Duration::ZERO } else { now.wall - expected }, now.instant);
        }
        let by_peers = heard.map(|(heard, ours)| self.peers.gain(heard, ours));
        self.lose(by_peers.unwrap_or_default(), now.instant);
    }

    fn lose(&mut self, span: Duration, now: Instant) {
        if span > LEAP_MIN {
            for end in self.ends.values_mut().chain(self.seats.values_mut()) {
                *end = Instant(0) + (*end - Instant(0)).saturating_sub(span);
            }
            self.woke = now;
        }
    }

    pub fn grant(&mut self, grantor: &Grantor, as_of: Instant, standby: &StandbyState) {
        if as_of < self.woke {
            return;
        }
        let (id, ends) = match *grantor {
            Grantor::Follower(ref terms) => (terms.id, as_of + terms.length),
            Grantor::Standby { lease: id, seat, nodes } => {
                let Some(terms) = standby.admitting(grantor) else { return };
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
    pub fn end(&self, standby: &StandbyState) -> LeaseEnd {
        let ends =
            standby.leases.iter().map(|it| self.ends.get(&it.id).copied().unwrap_or_default());
        let instant = ends.min().unwrap_or_default();
        LeaseEnd { instant, wall: self.clocks.1 + (instant - self.clocks.0) }
    }
}

#[cfg(test)]
mod tests {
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
            assert_eq!(leases.end(&standby).instant, at(end));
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
            assert_eq!(leases.end(&standby).instant, at(end));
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
            assert_eq!(leases.end(&standby).instant, at(end));
        }
    }

    #[test]
    fn a_pause_that_the_wall_clock_shows_counts_against_the_lease_and_its_tickets() {
        let (mut leases, mut standby) = (SiteLeases::default(), map_with(&[terms(1, &[])]));
        standby.exists = true;
        let wall = |seconds| Timestamp(1 << 40) + Duration::from_secs(seconds);
        let now = |instant, seconds| Now {
            instant: at(instant),
            wall: wall(seconds),
            is_synchronised: false,
        };
        let grantor = Grantor::Follower(terms(1, &[]));
        leases.watch_clocks(now(10, 10), None);
        leases.grant(&grantor, at(10), &standby);
        // A shard may run before the system worker does.
        let lapsed =
            [69, 70].map(|it| standby.has_lapsed(leases.end(&standby), || (at(20), wall(it))));
        assert_eq!(lapsed, [false, true]);
        for (seconds, ticket, end) in [(50, 19, 40), (20, 19, 40), (20, 20, 80)] {
            leases.watch_clocks(now(20, seconds), None);
            leases.grant(&grantor, at(ticket), &standby);
            assert_eq!(
                leases.end(&standby),
                LeaseEnd { instant: at(end), wall: wall(seconds + end - 20) }
            );
        }
    }
}
