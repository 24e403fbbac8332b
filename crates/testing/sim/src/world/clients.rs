//! The client library's real routing and retries, on simulated connections.
//!
//! A connection keeps its order and duplicates nothing. Once it loses a message it is dead: it
//! carries no more, and the client learns so a while later. What it had already sent may still
//! arrive.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kore_client::policy::{ClientTask, Dispatcher, Effect, Input};
use kore_control::{ClusterMap, GroupId, MetadataProposal};
use kore_model::{Instant, NodeId, PartitionId, Response};
use kore_node::{Incarnation, Job};
use kore_wire::CallOptions;
use tracing::debug;

use super::groups::GroupDue;
use super::reads::Reader;
use super::{OpenJob, World, WorldEvent};
use crate::oracle::{Judgement, OperationId, require};
use crate::rng::SimRng;
use crate::schedule::Schedule;
use crate::trace::set_trace_context;
use crate::{Endpoint, HostId, Shape, Time, wall_clock};

/// How late a call may finish: the library reviews its calls a few milliseconds apart.
const LATENESS_MAX: Duration = Duration::from_millis(10);
/// How often to check whether a paused node can answer a metadata refresh yet.
const DESCRIBE_RETRY_PERIOD: Duration = Duration::from_millis(50);
/// More than a run uses.
const NODE_IDS_MAX: u32 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallId(u64);

pub(super) struct Clients {
    pub schedule: Schedule<Due>,
    all: Vec<Client>,
    calls: BTreeMap<CallId, Call>,
    /// Numbers calls and connections.
    last_number: u64,
}

struct Client {
    dispatcher: Dispatcher<CallId>,
    connections: BTreeMap<NodeId, Connection>,
    /// The earliest [`Due::Alarm`] that is scheduled.
    alarm: Option<Time>,
}

struct Call {
    client: usize,
    operation: Option<OperationId>,
    deadline: Time,
}

struct Connection {
    number: u64,
    /// `None` once it is dead.
    far_end: Option<Incarnation>,
    /// When the last thing sent either way arrives.
    last_arrival: Time,
}

/// One client's connection to one node.
#[derive(Clone, Copy)]
pub(super) struct Route {
    client: usize,
    node: NodeId,
    connection: u64,
}

/// The way back to a client, and its number for the copy.
#[derive(Clone, Copy)]
pub(super) struct ReturnPath(Route, u64);

pub(super) enum Due {
    /// Does nothing but make time stop here.
    Timer,
    Alarm(usize),
    Submit(usize, Box<Input<CallId>>),
    AtNode(Route, Incarnation, Box<ClientRequest>),
    AtClient(Route, Box<Input<CallId>>),
    Groups(Box<GroupDue>),
}

pub(super) enum ClientRequest {
    Call { number: u64, operation: OperationId, options: CallOptions, sent: Time },
    Term { number: u64, partition: PartitionId },
    AlterCluster { number: u64, proposal: MetadataProposal, timeout: Duration },
    Describe { known_version: u64 },
}

impl Clients {
    pub fn new(shape: &Shape, map: &Arc<ClusterMap>, rng: &mut SimRng) -> Self {
        let client = |_| Client {
            dispatcher: Dispatcher::new(map.clone(), rng.bits()),
            connections: BTreeMap::new(),
            alarm: None,
        };
        let mut all: Vec<_> = (0..shape.clients).map(client).collect();
        for Client { dispatcher, .. } in &mut all {
            for node in (1..=NODE_IDS_MAX).map(NodeId) {
                let input = Input::Capacity { node, has_spare: shape.fast_gets };
                dispatcher.step(Instant(0), input, &mut Vec::new());
            }
        }
        Self { schedule: Schedule::new(), all, calls: BTreeMap::new(), last_number: 0 }
    }

    pub fn check_deadlines(&self) -> Judgement {
        for Call { operation, deadline, .. } in self.calls.values() {
            let late = self.schedule.now().saturating_sub(*deadline);
            require!(late < LATENESS_MAX, "a call of {operation:?} outlived its deadline");
        }
        Ok(())
    }

    fn connection(&mut self, route: Route) -> Option<&mut Connection> {
        let connection = self.all[route.client].connections.get_mut(&route.node)?;
        (connection.number == route.connection).then_some(connection)
    }
}

impl World {
    pub fn open_calls(&self) -> usize {
        self.clients.calls.len()
    }

    /// Ends the client's calls to this group now, as a node does to its forwards when its pool is short.
    pub fn expire_calls(&mut self, client: usize, group: GroupId) {
        let input = Input::Expire(Arc::new([group].into()));
        self.clients.schedule.at(self.now(), Due::Submit(client, input.into()));
    }

    /// Has every client ask this host for the map, as the library asks its seeds once no node that
    /// it knows of answers.
    pub(crate) fn rebootstrap_clients(&mut self, host: HostId) {
        let Some(description) = self.cluster.describe(host, 0) else {
            return;
        };
        for client in 0..self.clients.all.len() {
            let (node, description) = (description.node, description.clone());
            self.dispatch(client, Input::Described { node, description });
        }
    }

    /// Has the client ask a seed for the map, if no node that it has heard of runs any longer.
    pub(super) fn ask_seeds_if_stranded(&mut self, client: usize) {
        let running = self.cluster.hosts().filter_map(|host| self.cluster.describe(host, 0));
        let mut answers: Vec<_> = running.collect();
        let known = &self.clients.all[client].dispatcher.map().members;
        if !answers.iter().any(|it| known.contains_key(&it.node))
            && let Some(description) = answers.pop()
        {
            self.dispatch(client, Input::Described { node: description.node, description });
        }
    }

    /// Makes sure of a step at `time`, even if every process is down.
    pub(crate) fn set_timer(&mut self, time: Time) {
        self.clients.schedule.at(time, Due::Timer);
    }

    pub(crate) fn check_deadlines(&self) -> Judgement {
        self.clients.check_deadlines()
    }

    pub(super) fn submit(
        &mut self,
        client: usize,
        task: ClientTask,
        operation: Option<OperationId>,
        timeout: Duration,
    ) -> CallId {
        self.clients.last_number += 1;
        let (waiter, now) = (CallId(self.clients.last_number), self.now());
        self.clients.calls.insert(waiter, Call { client, operation, deadline: now + timeout });
        let input = Input::Submit { waiter, task, timeout, wall_time: wall_clock(now) };
        self.clients.schedule.at(now, Due::Submit(client, Box::new(input)));
        waiter
    }

    pub(super) fn step_clients(&mut self) -> Judgement {
        let Some(due) = self.clients.schedule.pop() else { return Ok(()) };
        self.cluster.schedule.skip_to(self.clients.schedule.now());
        set_trace_context(self.now(), None);
        match due {
            Due::Timer => {}
            Due::Groups(due) => self.step_groups(*due),
            Due::Alarm(client) => {
                let now = self.now();
                if self.clients.all[client].alarm.take_if(|alarm| *alarm <= now).is_some() {
                    self.dispatch(client, Input::Timer);
                }
            }
            Due::Submit(client, input) => self.dispatch(client, *input),
            Due::AtNode(route, incarnation, question) => {
                self.receive(route, incarnation, *question)
            }
            Due::AtClient(route, input) => {
                if self.clients.connection(route).is_some() {
                    if matches!(*input, Input::Broken(_) | Input::Unreachable(_)) {
                        self.clients.all[route.client].connections.remove(&route.node);
                    }
                    // Only on an answer that is not a row does the library confirm one.
                    let reader = match *input {
                        Input::Responded { response: Response::Row(_), .. } => None,
                        Input::Responded { correlation_id: number, .. } => {
                            Some(Reader::Library(route.client, number))
                        }
                        _ => None,
                    };
                    self.dispatch(route.client, *input);
                    let row = self.step_events.iter().find_map(|event| match event {
                        WorldEvent::Finished(_, row @ Response::Row(_)) => Some(row.clone()),
                        _ => None,
                    });
                    if let Some((reader, row)) = reader.zip(row) {
                        self.accept_from_library(reader, &row)?;
                    }
                }
            }
        }
        Ok(())
    }

    pub(super) fn answer(&mut self, path: Option<ReturnPath>, response: Response) {
        if let Some(ReturnPath(route, number)) = path {
            let host = self.cluster.host_of(route.node);
            let now = self.cluster.clocks(host).instant;
            let process = self.cluster[host].process();
            let shares = Vec::from_iter(process.into_iter().flat_map(|it| it.shares.current(now)));
            if !shares.is_empty() {
                self.send_back(route, Input::Shares(shares));
            }
            self.send_back(
                route,
                Input::Responded { node: route.node, correlation_id: number, response },
            );
        }
    }

    /// Most clients hear of it, as if with their next answers.
    pub(super) fn announce_hot(&mut self, partition: PartitionId) {
        for client in 0..self.clients.all.len() {
            if self.rng.percent(70) {
                let delay = self.rng.millis(1..50);
                self.clients.schedule.after(
                    delay,
                    Due::Submit(client, Input::HotPartitions(vec![partition]).into()),
                );
            }
        }
    }

    /// The host's process has ended.
    pub(super) fn lose_connections(&mut self, host: HostId) {
        let mut routes = Vec::new();
        for (client, Client { connections, .. }) in self.clients.all.iter().enumerate() {
            let there = connections.iter().filter(|(node, _)| self.cluster.host_of(**node) == host);
            routes.extend(there.map(|(&node, c)| Route { client, node, connection: c.number }));
        }
        let micros = if self.cluster[host].has_power() { 50..400 } else { 100_000..4_000_000 };
        for route in routes {
            let delay = self.rng.micros(micros.clone());
            self.break_connection(route, delay);
        }
    }

    fn dispatch(&mut self, client: usize, input: Input<CallId>) {
        let (now, mut effects) = (self.now(), Vec::new());
        let Client { dispatcher, alarm, .. } = &mut self.clients.all[client];
        dispatcher.step(Instant(0) + now, input, &mut effects);
        let wanted = dispatcher.next_timer().map(|at| at - Instant(0));
        if let Some(wanted) = wanted.filter(|&wanted| alarm.is_none_or(|set| wanted < set)) {
            *alarm = Some(wanted);
            self.clients.schedule.at(wanted, Due::Alarm(client));
        }
        // Those that finish go last: until then, their copies can be told by their requests.
        effects.sort_by_key(|effect| matches!(effect, Effect::Finish { .. }));
        effects.into_iter().for_each(|effect| self.perform(client, effect));
    }

    fn perform(&mut self, client: usize, effect: Effect<CallId>) {
        match effect {
            Effect::Call { node, call } => {
                let calls = self.clients.calls.values().filter(|open| open.client == client);
                let mut sent = calls.filter_map(|open| open.operation);
                let operation = sent.find(|&id| self.history[id] == *call.request);
                let operation = operation.expect("a client sends only what it was given");
                let (number, options) = (call.correlation_id, call.options);
                self.send(
                    client,
                    node,
                    ClientRequest::Call { number, operation, options, sent: self.now() },
                );
            }
            Effect::AskTerm { node, correlation_id: number, partition } => {
                self.send(client, node, ClientRequest::Term { number, partition });
            }
            Effect::AlterCluster { node, correlation_id: number, request: alter_cluster } => {
                let (proposal, timeout) = (alter_cluster.proposal, alter_cluster.options.timeout);
                self.send(client, node, ClientRequest::AlterCluster { number, proposal, timeout });
            }
            Effect::RefreshMetadata { node, known_version } => {
                self.send(client, node, ClientRequest::Describe { known_version });
            }
            Effect::Disconnect(node) => drop(self.clients.all[client].connections.remove(&node)),
            Effect::Finish { waiter, response, .. } => {
                let call = self.clients.calls.remove(&waiter).expect("a call finishes once");
                if let Some(operation) = call.operation {
                    debug!("client {client} finishes {operation}: {response:?}");
                    if matches!(response, Response::NotAttempted(_)) {
                        self.history.refused(operation);
                    }
                }
                self.step_events.push(WorldEvent::Finished(waiter, response));
            }
        }
    }

    fn send(&mut self, client: usize, node: NodeId, question: ClientRequest) {
        let route = self.connect(client, node);
        let (from, to) = (Endpoint::Client(client), self.cluster.host_of(node).into());
        if let Some((arrival, far_end)) = self.carry(route, from, to) {
            self.clients.schedule.at(arrival, Due::AtNode(route, far_end, question.into()));
        }
    }

    fn send_back(&mut self, route: Route, input: Input<CallId>) {
        let (from, to) = (self.cluster.host_of(route.node).into(), Endpoint::Client(route.client));
        if let Some((arrival, _)) = self.carry(route, from, to) {
            self.clients.schedule.at(arrival, Due::AtClient(route, Box::new(input)));
        }
    }

    fn connect(&mut self, client: usize, node: NodeId) -> Route {
        if let Some(connection) = self.clients.all[client].connections.get(&node) {
            return Route { client, node, connection: connection.number };
        }
        self.clients.last_number += 1;
        let (number, host) = (self.clients.last_number, self.cluster.host_of(node));
        let route = Route { client, node, connection: number };
        let answers = self.cluster[host].has_power()
            && self.cluster.network.joins(Endpoint::Client(client), host.into());
        // Any other node closes the connection. Clones are asked directly, as any leader is.
        let is_misdirected = self.cluster.reached(Endpoint::Client(client), node) != host;
        let far_end = self.cluster[host]
            .process()
            .filter(|_| answers && !is_misdirected)
            .map(|p| p.incarnation);
        let connection = Connection { number, far_end, last_arrival: Time::ZERO };
        self.clients.all[client].connections.insert(node, connection);
        if far_end.is_none() {
            let delay = Duration::from_micros(if answers { 300 } else { 1_000_000 });
            self.clients
                .schedule
                .after(delay, Due::AtClient(route, Input::Unreachable(node).into()));
        }
        route
    }

    /// When something sent now arrives, if it does.
    fn carry(&mut self, route: Route, from: Endpoint, to: Endpoint) -> Option<(Time, Incarnation)> {
        let network = &self.cluster.network;
        if !network.reaches(from, to) || self.rng.percent(network.conditions.loss_percent / 2) {
            let delay = self.rng.millis(1..3000);
            self.break_connection(route, delay);
            return None;
        }
        let arrival = self.now() + network.conditions.delay(&mut self.rng);
        let connection = self.clients.connection(route)?;
        connection.last_arrival = connection.last_arrival.max(arrival);
        Some((connection.last_arrival, connection.far_end?))
    }

    fn break_connection(&mut self, route: Route, noticed_after: Duration) {
        if self.clients.connection(route).and_then(|c| c.far_end.take()).is_some() {
            let broken = Due::AtClient(route, Input::Broken(route.node).into());
            self.clients.schedule.after(noticed_after, broken);
        }
    }

    fn receive(&mut self, route: Route, incarnation: Incarnation, question: ClientRequest) {
        let host = self.cluster.host_of(route.node);
        let Some(process) = self.cluster[host].process().filter(|p| p.incarnation == incarnation)
        else {
            return;
        };
        match question {
            ClientRequest::Call { number, operation, options, sent } if options.unconfirmed => {
                let (reader, path) =
                    (Reader::Library(route.client, number), ReturnPath(route, number));
                self.admit_unconfirmed(host, operation, sent, options.timeout, reader, Some(path));
            }
            ClientRequest::Term { number, partition } => {
                let (reader, path) =
                    (Reader::Library(route.client, number), ReturnPath(route, number));
                self.ask_term(host, partition, reader, Some(path));
            }
            ClientRequest::Call {
                number,
                operation,
                options: CallOptions { timeout, coordinator, ticket, .. },
                ..
            } => {
                self.admit(
                    host,
                    operation,
                    coordinator,
                    timeout,
                    ticket,
                    Some(ReturnPath(route, number)),
                );
            }
            ClientRequest::AlterCluster { number, proposal, timeout } => {
                let caller = self.cluster.submit(host, Job::alter_cluster(proposal), timeout);
                let reply_to = Some(ReturnPath(route, number));
                self.jobs.insert(caller, OpenJob { reply_to, ..OpenJob::at(host) });
            }
            ClientRequest::Describe { .. } if process.is_paused => {
                self.clients
                    .schedule
                    .after(DESCRIBE_RETRY_PERIOD, Due::AtNode(route, incarnation, question.into()));
            }
            ClientRequest::Describe { known_version } => {
                let description =
                    self.cluster.describe(host, known_version).expect("it is running");
                self.send_back(route, Input::Described { node: route.node, description });
            }
        }
    }
}
