//! Faults of clocks: wrong ones, paused machines, and NTP that is late.
//!
//! They keep to the one assumption about wall clocks: a majority that is called synchronised is right
//! at both ends of a stop of all machines.

use std::time::Duration;

use kore_model::ClockState;
use tracing::info;

use super::Nemesis;
use crate::{Cluster, HostId, Ntp};

impl Nemesis {
    /// One clock goes wrong, and its kernel may not know.
    pub(super) fn set_wrong_clock(&mut self, cluster: &mut Cluster, span: Duration) {
        let (host, error) = (self.bad_clock, self.rng.millis(100..200_000_000));
        let error = self.rng.pick(&[error, error.min(2 * span)]).as_millis() as i64;
        cluster.set_clock(host, error * self.rng.pick(&[1, 1, -1]));
        cluster[host].admits_clock_errors = self.rng.percent(50);
        info!("{host}'s clock is {} ms ahead", cluster[host].clock_error_ms);
        let span = span * self.rng.pick(&[1, 10]);
        self.undo(span, move |cluster| cluster[host].clock_error_ms = 0);
    }

    /// Most clocks or all take their time from one bad source.
    pub(super) fn jump_clocks(&mut self, cluster: &mut Cluster, first: HostId, span: Duration) {
        let most = self.rng.pick(&[600_000, 3_000_000_000]);
        let error = self.rng.within(60_000..most) * self.rng.pick(&[1, 1, -1]);
        let knows_time = |host| {
            let state = cluster[host].process().map(|it| it.clocks.state);
            matches!(state, Some(ClockState::Following | ClockState::Holding))
        };
        let lies = cluster.hosts().all(knows_time) && self.rng.percent(50);
        for host in self.all_or_most(cluster, first) {
            info!("{host}'s clock jumps to {error} ms ahead");
            cluster.set_clock(host, error);
            if lies {
                cluster.lie_until_a_boot(host);
            }
            let span = span.mul_f64(self.rng.within(0.5..3.0));
            self.undo(span, move |cluster| cluster[host].clock_error_ms = 0);
        }
    }

    /// The hypervisor puts their wall clocks right as they wake, or else NTP does later.
    pub(super) fn pause_machines(
        &mut self,
        cluster: &mut Cluster,
        hosts: &[HostId],
        span: Duration,
    ) {
        let is_put_right = self.rng.percent(50);
        for &host in hosts {
            cluster.pause_machine(host);
            let lag = if is_put_right { Duration::ZERO } else { self.rng.millis(100..3000) };
            self.then(span, move |nemesis, cluster| {
                cluster.resume(host);
                let put_right = move |cluster: &mut Cluster| cluster[host].clock_error_ms = 0;
                if lag.is_zero() { put_right(cluster) } else { nemesis.undo(lag, put_right) }
            });
        }
    }

    /// Now and then all lose power just after they wake, and the pause must not count as a part of that stop.
    pub(super) fn pause_many_machines(
        &mut self,
        cluster: &mut Cluster,
        first: HostId,
        span: Duration,
    ) {
        let hosts = self.all_or_most(cluster, first);
        self.pause_machines(cluster, &hosts, span);
        if self.rng.percent(40) {
            let (awake, stop) = (self.rng.millis(1..2500), self.rng.millis(200..3000));
            self.then(span + awake, move |nemesis, cluster| {
                for host in cluster.hosts() {
                    nemesis.stop(cluster, host, Cluster::cut_power, stop);
                }
            });
        }
    }

    /// A machine that is about to boot has yet to hear from its time server.
    pub(super) fn delay_ntp(&mut self, cluster: &mut Cluster, host: HostId) {
        if cluster.shape().ntp == Ntp::Late && !cluster[host].has_power() {
            cluster[host].is_clock_synchronised = false;
            let delay = self.rng.millis(100..8000);
            self.undo(delay, move |cluster| cluster[host].is_clock_synchronised = true);
        }
    }

    /// Without NTP, an operator soon ends a doubt. Where a fault could make the clocks wrong just after
    /// the operator has checked them, that waits until the faults are over.
    pub(super) fn attend_to_clocks(&mut self, cluster: &mut Cluster) {
        let shape = cluster.shape();
        let may_accept = shape.ntp != Ntp::Everywhere && shape.has_right_clocks();
        if may_accept && cluster.host_in_doubt().is_some() && self.rng.percent(30) {
            cluster.end_a_doubt();
        }
    }

    fn all_or_most(&mut self, cluster: &Cluster, first: HostId) -> Vec<HostId> {
        let hosts: Vec<_> = cluster.hosts().collect();
        let count = self.rng.pick(&[hosts.len(), hosts.len() / 2 + 1]);
        hosts.into_iter().cycle().skip(first.0).take(count).collect()
    }
}
