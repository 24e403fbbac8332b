//! Each process's real group coordinator, driven as the server drives it.
//!
//! A request or a reply may be lost or late. A paused process has no ticks, and its inputs wait.

use std::time::Duration;

use kore_groups::{
    CoordinatorView, Effect, GROUP_BATCH_TIMEOUT, GroupCaller, GroupCoordinator, Input, TICK,
};
use kore_model::group::{GroupRequest, GroupResult};
use kore_model::{Name, NotAttempted, RaftGroupId};
use kore_node::{Incarnation, Job};
use tracing::debug;

use super::clients::Due;
use super::{OpenJob, World, WorldEvent};
use crate::{Endpoint, HostId};

pub(super) enum GroupDue {
    AtCoordinator(HostId, Incarnation, Box<Input>),
    AtMember(GroupCaller, GroupResult),
}

impl World {
    /// Sends a request to one host, once, whether it coordinates the group or not.
    pub fn ask_group(&mut self, host: HostId, group: Name, request: GroupRequest) -> GroupCaller {
        debug!("{host} is asked of {group}: {request:?}");
        let caller = self.history.groups.begin(group.clone(), request.clone());
        if let Some(delay) = self.transit(Endpoint::Client(0), host.into()) {
            self.post_to_coordinator(
                host,
                delay,
                Input::Request { caller, group, request, user: None },
            );
        }
        caller
    }

    pub(super) fn post_to_coordinator(&mut self, host: HostId, delay: Duration, input: Input) {
        if let Some(process) = self.cluster[host].process() {
            let due = GroupDue::AtCoordinator(host, process.incarnation, input.into());
            self.clients.schedule.after(delay, Due::Groups(due.into()));
        }
    }

    pub(super) fn step_groups(&mut self, due: GroupDue) {
        match due {
            GroupDue::AtMember(caller, reply) => {
                self.step_events.push(WorldEvent::Replied(caller, reply))
            }
            GroupDue::AtCoordinator(host, incarnation, input) => {
                let input = *input;
                match self.cluster[host].process().filter(|it| it.incarnation == incarnation) {
                    Some(process) if process.is_paused => {
                        self.post_to_coordinator(host, TICK, input)
                    }
                    Some(_) => self.coordinate(host, input),
                    None => {}
                }
            }
        }
    }

    fn coordinate(&mut self, host: HostId, input: Input) {
        let now = self.now();
        if matches!(input, Input::Tick) || !self.coordinators.contains_key(&host) {
            self.post_to_coordinator(host, TICK, Input::Tick);
        }
        if let Input::Request { caller, .. } = input {
            self.history.groups.arrived(caller, now);
        }
        let process = self.cluster[host].process().expect("it is running");
        let term_led = |group: RaftGroupId| {
            process.term_led(group.into()).ok_or(NotAttempted::not_leader(group, None))
        };
        let coordinator = self.coordinators.entry(host);
        let coordinator = coordinator.or_insert_with(|| GroupCoordinator::new(self.rng.bits()));
        let mut effects = Vec::new();
        coordinator.step(
            &CoordinatorView {
                map: &process.map,
                term_led: &term_led,
                time_led: &|_| Default::default(),
                expiry: None,
                grow: &|_, _| Ok(()),
            },
            input,
            &mut effects,
        );
        for effect in effects {
            match effect {
                Effect::RunBatch(tag, batch) => {
                    let job = Job::for_group_coordinator(tag.raft_group, tag.home, &batch);
                    let caller = self.cluster.submit(host, job, GROUP_BATCH_TIMEOUT);
                    self.jobs.insert(caller, OpenJob { tag: Some(tag), ..OpenJob::at(host) });
                }
                Effect::CheckLag(_) => unreachable!("no offset expires here"),
                Effect::WarnOfNoRoom(_) => unreachable!("groups have no limit here"),
                Effect::Reply(caller, reply) => {
                    debug!("{host} replies to {caller:?}: {reply:?}");
                    self.history.groups.replied(caller, now, reply.clone());
                    if let Some(delay) = self.transit(host.into(), Endpoint::Client(0)) {
                        let due = GroupDue::AtMember(caller, reply);
                        self.clients.schedule.after(delay, Due::Groups(due.into()));
                    }
                }
            }
        }
    }

    /// How long something sent now takes, if it arrives.
    fn transit(&mut self, from: Endpoint, to: Endpoint) -> Option<Duration> {
        let network = &self.cluster.network;
        let arrives =
            network.reaches(from, to) && !self.rng.percent(network.conditions.loss_percent / 2);
        arrives.then(|| network.conditions.delay(&mut self.rng))
    }
}
