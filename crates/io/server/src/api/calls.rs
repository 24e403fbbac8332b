//! Serves the requests that run on a task of their own, because they may have to wait for a new
//! table or stream to reach this node's map, or be forwarded to a leader. See `journal/names.md`.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use kore_control::{ClusterMap, MetadataChange, Permission, Right};
use kore_model::forgetting::ForgetOrder;
use kore_model::group::GroupSettingsRow;
use kore_model::group::{GroupError, GroupRequest, GroupResult, GroupSubscription};
use kore_model::start_offsets::{self, HistoryOrder};
use kore_model::{
    Append, Batch, EventLogId, GeneratedId, Invalid, NotAttempted, PartitionId, Request, RequestId,
    Response, UnknownOutcome, limits,
};
use kore_node::Job;
use kore_wire::{
    AlterCluster, Call, CallOptions, CallResponse, GroupCall, GroupList, NativeGroupRequest,
};

use super::offset_bounds::HighestOffsets;
use super::{Api, TaskPermit};
use crate::metrics::{self, hot_keys};
use crate::os::clock;
use crate::peer::forwarder::NEW_NAME_TIMEOUT;
use crate::security::{Principal, describe_change};
use crate::shared::inbox::{BUSY, RequestCost};

/// A copy of the request that can be sent to another node.
fn unbundled(request: &Request) -> Request {
    let mut copy = request.clone();
    if let Request::Batch(batch) = &mut copy
        && let Some(it) = batch.bundle.take()
    {
        let events = kore_compression::events_of(&it.bundle).expect("this node has checked them");
        let append =
            |event| Append { stream: it.stream.clone(), partition: Some(it.partition), event };
        batch.events = events.into_iter().map(append).collect();
    }
    copy
}

impl Api {
    /// Authorizes a request for a partition's leader, charges its quota, and runs it.
    pub(super) async fn call(
        &self,
        principal: &Principal,
        call: Call,
        permit: TaskPermit,
    ) -> CallResponse {
        let Call { correlation_id, options, mut request } = call;
        let mut generated_id = None;
        let response = async {
            self.node
                .auth
                .authorize_request(principal, &request)
                .map_err(|it| principal.refusal(it))?;
            self.admit_within_share(&request, options)?;
            self.node.auth.charge_request(principal, &request, permit.cost.request_bytes())?;
            limits::check_undated(&request)?;
            if let Request::Scan(scan) = request {
                return Box::pin(self.scan(principal, *scan, options, permit.cost)).await;
            }
            let action = self.action_to_audit(&request)?;
            let altered_group = GroupSettingsRow::altered_by(&request).map(str::to_owned);
            let checks_answer = self.node.auth.may_find_anothers_outcome(principal, &request);
            let run =
                self.respond(principal, &mut request, options, &mut generated_id, permit.cost);
            let Some(action) = action else {
                let response = run.await?;
                if checks_answer {
                    self.node.auth.authorize_answer(principal, &response)?;
                }
                return Ok(response);
            };
            let outcome = |response: &Result<_, _>| match response {
                Ok(Response::Final(Ok(_)) | Response::Replayed(Ok(_))) => "done".into(),
                Ok(Response::NotAttempted(why)) | Err(why) => format!("not attempted: {why}"),
                _ => "unknown".into(),
            };
            let needed = match &altered_group {
                Some(group) => Permission::group(Right::Admin, group),
                None => Permission::cluster(Right::Admin),
            };
            Box::pin(self.node.auth.audited(principal, needed, action, run, outcome)).await?
        };
        let response = response
            .await
            .inspect_err(metrics::not_attempted)
            .unwrap_or_else(Response::NotAttempted);
        CallResponse { correlation_id, generated_id, response }
    }

    /// A request that will be forwarded meets its share in the forwarding client, and at the leader.
    fn admit_within_share(
        &self,
        request: &Request,
        mut options: CallOptions,
    ) -> Result<(), NotAttempted> {
        let (node, map) = (&self.node, self.node.view.borrow_map());
        let is_led_here = |it| node.view.leader(node.group_of(it)) == Some(node.id);
        match node.shares.admit(clock::instant(), &map.catalog, request, &mut options.ticket) {
            Err(why) if options.direct || map.catalog.route(request).is_ok_and(is_led_here) => {
                Err(why)
            }
            _ => Ok(()),
        }
    }

    /// Describes the request for the audit log, if it is an admin's order to a partition.
    pub(super) fn action_to_audit(&self, request: &Request) -> Result<Option<String>, Invalid> {
        let Some((id, order)) = start_offsets::order_of(request)? else {
            let altered =
                GroupSettingsRow::altered_by(request).map(|it| format!("alter group {it}"));
            return Ok(ForgetOrder::of(request)?.map(|order| order.to_string()).or(altered));
        };
        let map = self.node.view.map();
        let named = map.catalog.streams.iter().find(|(_, stream)| stream.id == id);
        let name = named.map_or_else(|| format!("number {}", id.0), |(name, _)| name.to_string());
        Ok(Some(match order {
            HistoryOrder::DeleteBefore(offset) => {
                format!("trim a partition of stream {name} before {offset}")
            }
            HistoryOrder::AcceptGap(gap) => format!(
                "accept a gap in a partition of stream {name} from {} before {}",
                gap.start, gap.end
            ),
        }))
    }

    /// Runs an authorized request here, or forwards it to the leader unless it is `direct`.
    ///
    /// A batch that writes and has no request ID is given one, unless it is `direct`, so that
    /// forwarding can retry it safely. That ID is stored in `generated_id`. Any ID is then made
    /// private to `owner`.
    pub(super) async fn respond(
        &self,
        owner: &Principal,
        request: &mut Request,
        CallOptions { timeout, direct, unconfirmed, .. }: CallOptions,
        generated_id: &mut Option<RequestId>,
        cost: RequestCost,
    ) -> Result<Response, NotAttempted> {
        let deadline = clock::instant() + timeout;
        let direct = direct && !owner.may_reroute(request);
        let look_up_timeout = || (deadline - clock::instant()) / 2;
        if let Request::Batch(batch @ Batch { id: None, .. }) = request
            && !direct
            && !batch.is_read_only()
        {
            let home = self
                .forwarder
                .look_up(look_up_timeout(), direct, |map| map.catalog.home(batch))
                .await?;
            *generated_id = Some(RequestId::Generated(self.generate_id(home)));
            batch.id.clone_from(generated_id);
        }
        let given_id = owner.make_id_private(request);
        let plan = |map: &Arc<ClusterMap>| {
            let job = Job::new(map, request)?;
            let job = job.at_any_replica(direct && unconfirmed);
            Ok(self.key_claims.admit(map, request)?.then_some(job))
        };
        let planned = loop {
            match self.forwarder.look_up(look_up_timeout(), direct, plan).await.transpose() {
                Some(planned) => break planned,
                None => tokio::time::timeout(look_up_timeout(), self.key_claims.settle(request))
                    .await
                    .map_err(|_| NotAttempted::Unavailable { partition: None })?,
            }
        };
        let planned = match planned {
            Ok(job) if !direct || matches!(request, Request::Batch(it) if it.checks_offsets) => {
                self.check_ends(HighestOffsets::of(request), look_up_timeout()).await.map(|()| job)
            }
            planned => planned,
        };
        let job = match planned {
            Err(NotAttempted::Invalid(invalid)) if generated_id.is_none() => {
                match Box::pin(self.replay_or_refuse(request, given_id, invalid, look_up_timeout()))
                    .await
                {
                    Ok(job) => job,
                    Err(Response::NotAttempted(why)) => return Err(why),
                    Err(response) => return Ok(response),
                }
            }
            job => job?,
        };
        let group = job.group();
        Ok(match self.node.run(job, cost, deadline).await {
            Response::NotAttempted(NotAttempted::NotLeader { .. }) if !direct => {
                let (free, now) = (self.task_bytes.free(), clock::instant());
                let mut permit = self.forwarded_requests.admit(group, cost.0, free, now)?;
                let mut forward = pin!(self.forwarder.forward(unbundled(request), deadline - now));
                let response = tokio::select! {
                    biased;
                    response = &mut forward => response,
                    groups = permit.ended() => {
                        self.forwarder.client().expire_requests(groups);
                        forward.await
                    }
                };
                permit.finish(&response);
                response
            }
            response => {
                hot_keys::observe(request);
                response
            }
        })
    }

    pub(super) fn generate_id(&self, home: PartitionId) -> GeneratedId {
        let time = self.node.view.id_time().unwrap_or_else(|| self.node.view.now());
        GeneratedId::new(time, home, rand::random())
    }

    /// Handles a request that the map makes invalid. A batch may have committed under an earlier map,
    /// so it gets no final refusal before its ID has been looked up, linearizably.
    async fn replay_or_refuse(
        &self,
        request: &Request,
        given_id: Option<RequestId>,
        invalid: Invalid,
        timeout: Duration,
    ) -> Result<Job, Response> {
        let refused = |invalid: Invalid| Response::NotAttempted(invalid.into());
        let Request::Batch(batch @ Batch { id: Some(id), .. }) = request else {
            return Err(refused(invalid));
        };
        limits::check_batch(batch).map_err(refused)?;
        let map = self.node.view.map();
        let partition = Some(map.catalog.partition_of_id(id).map_err(refused)?);
        match self.forwarder.forward(Request::Inspect(id.clone()), timeout).await {
            Response::Final(_) | Response::Replayed(_) => {
                Job::replay(&map, batch, id, given_id.as_ref().unwrap_or(id)).map_err(refused)
            }
            Response::NoOutcome => Err(refused(invalid)),
            too_old @ Response::Unknown(UnknownOutcome::TooOld) => Err(too_old),
            // The batch may have run, and this says how to find out.
            of_id @ Response::NotAttempted(NotAttempted::Invalid(_)) => Err(of_id),
            _ => Err(Response::NotAttempted(NotAttempted::Unavailable { partition })),
        }
    }

    /// Authorizes and runs a native client's request to a consumer group.
    pub(super) async fn group(
        &self,
        principal: &Principal,
        call: GroupCall,
        from: Option<SocketAddr>,
        cost: RequestCost,
    ) -> GroupResult {
        self.node.auth.charge_group_call(principal, cost.request_bytes())?;
        let group = call.group.clone();
        if matches!(call.request, NativeGroupRequest::Delete) {
            return self
                .delete_group(principal, &group, self.call_coordinator(principal, call, from))
                .await;
        }
        let request = call.request.clone().into();
        self.node
            .auth
            .authorize_group(principal, &group, &request)
            .map_err(|it| principal.refusal(it))?;
        let NativeGroupRequest::ResetOffsets(offsets) = &call.request else {
            return self.call_coordinator(principal, call, from).await;
        };
        let moves =
            offsets.iter().map(|(it, to)| format!(" {}/{}={}", it.stream, it.partition, to.offset));
        let action = format!("reset group {group:.256}:{:.2048}", String::from_iter(moves));
        let reset = self.call_coordinator(principal, call, from);
        self.audit_group(principal, Permission::group(Right::Write, &group), action, reset).await
    }

    /// Authorizes and audits `deletion` as an admin action.
    pub(super) async fn delete_group(
        &self,
        principal: &Principal,
        group: &str,
        deletion: impl Future<Output = GroupResult>,
    ) -> GroupResult {
        let (needed, action) =
            (Permission::group(Right::Admin, group), format!("delete group {group:.256}"));
        self.audit_group(principal, needed, action, deletion).await
    }

    async fn audit_group(
        &self,
        principal: &Principal,
        needed: Permission<'_>,
        action: String,
        call: impl Future<Output = GroupResult>,
    ) -> GroupResult {
        let outcome = |reply: &GroupResult| {
            reply.as_ref().map_or_else(GroupError::to_string, |_| "done".into())
        };
        let reply = self.node.auth.audited(principal, needed, action, call, outcome).await;
        reply.map_err(NotAttempted::from)?
    }

    /// Gives the request to this node's group coordinator, or forwards it unless it is `direct`.
    async fn call_coordinator(
        &self,
        principal: &Principal,
        mut call: GroupCall,
        from: Option<SocketAddr>,
    ) -> GroupResult {
        let CallOptions { timeout, direct, .. } = call.options;
        let (mut named, mut highest) = (BTreeSet::new(), HighestOffsets::default());
        match &mut call.request {
            NativeGroupRequest::Heartbeat(beat) => {
                if let Some(from) = from.filter(|_| beat.client.host.is_empty()) {
                    beat.client.host = from.ip().to_string().into();
                }
                let last = beat.subscription.partitions.iter().max();
                named.insert((&beat.subscription.stream, last.copied().unwrap_or_default()));
            }
            NativeGroupRequest::ResetOffsets(offsets) => {
                offsets.iter().for_each(|(of, it)| highest.add(of.clone(), it.offset));
                named.extend(offsets.iter().map(|(it, _)| (&it.stream, it.partition)))
            }
            _ => {}
        }
        // Wait for the streams and their partitions to reach this node's map, or the coordinator
        // would call a new one unknown.
        let find = |map: &Arc<ClusterMap>| {
            named.iter().try_for_each(|&(stream, partition)| {
                map.catalog.cluster_partition(map.catalog.stream(stream)?, partition).map(drop)
            })
        };
        self.forwarder.look_up(timeout / 2, false, find).await?;
        self.check_ends(highest, timeout / 2).await?;
        let serve_here = async {
            let mut request = GroupRequest::from(call.request.clone());
            if let GroupRequest::Heartbeat(beat) = &mut request {
                match self.check_stream_id(&call.group, &beat.subscription, timeout / 2).await {
                    Err(GroupError::StreamReplaced) if beat.is_rejoin => {
                        return Err(Invalid::UnknownStream(beat.subscription.stream.clone()).into());
                    }
                    checked => checked?,
                }
                beat.start_offsets =
                    self.start_offsets(principal, &call.group, beat, timeout / 2).await?;
            }
            self.groups.request(principal, call.group.clone(), request).await
        };
        match serve_here.await {
            Err(GroupError::NotAttempted(NotAttempted::NotLeader { .. })) if !direct => {
                self.forwarder
                    .client()
                    .with_timeout(timeout)
                    .call_group(&call.group, call.request)
                    .await
            }
            reply => reply,
        }
    }

    /// Checks that a joining member's stream still has its name. That needs no control group: every
    /// partition logs a drop before the name is used again, so the group's own partition knows.
    async fn check_stream_id(
        &self,
        group: &str,
        subscription: &GroupSubscription,
        timeout: Duration,
    ) -> Result<(), GroupError> {
        let Some(id) = subscription.stream_id else { return Ok(()) };
        let map = self.node.view.map();
        let known = map.catalog.stream(&subscription.stream)?.id;
        match known.number().cmp(&id.number()) {
            Ordering::Greater => return Err(GroupError::StreamReplaced),
            Ordering::Less => return Err(BUSY.into()),
            Ordering::Equal => {}
        }
        let log = EventLogId { stream: id, partition: map.catalog.partition_of_group(group) };
        let job = Job::published_end(map.layout(), log);
        match self.node.run(job, RequestCost::of(0), clock::instant() + timeout).await {
            // Any other node redirects or forwards the heartbeat.
            Response::Offset(_) | Response::NotAttempted(NotAttempted::NotLeader { .. }) => Ok(()),
            // If the stream has been dropped, this node's map is about to show that.
            _ => Err(BUSY.into()),
        }
    }

    /// Lists the groups that the principal may read.
    pub(super) async fn list_groups(
        &self,
        principal: &Principal,
        options: CallOptions,
    ) -> GroupList {
        let mut list = self.all_groups(options).await;
        list.groups.retain(|it| {
            self.node.auth.allows(principal, Permission::group(Right::Read, &it.group))
        });
        list
    }

    async fn all_groups(&self, CallOptions { timeout, direct, .. }: CallOptions) -> GroupList {
        if !direct {
            return self.forwarder.client().with_timeout(timeout).list_groups().await;
        }
        let (partitions, groups): (_, Vec<_>) =
            self.groups.list_by_partition().await.into_iter().unzip();
        let mut list = GroupList { groups: groups.concat(), partitions };
        self.add_dormant_groups(&mut list, timeout / 4).await;
        list
    }

    /// Authorizes, audits and proposes a change of the cluster's metadata.
    pub(super) async fn alter_cluster(
        &self,
        principal: &Principal,
        request: AlterCluster,
        cost: RequestCost,
    ) -> Response {
        let change = request.proposal.change.clone();
        let outcome = |response: &Response| match response {
            Response::Changed { .. } => "done".into(),
            Response::NotAttempted(why) => format!("not attempted: {why}"),
            _ => "unknown".into(),
        };
        let response = async {
            self.node.auth.check_token(principal)?;
            self.node.auth.charge(principal, cost.request_bytes())?;
            if let MetadataChange::CreateTableWithChanges { stream, .. }
            | MetadataChange::CreateOrderedTable { changes: Some((stream, _)), .. } = &change
            {
                self.node.auth.authorize(principal, Permission::stream(Right::Admin, stream))?;
            }
            let proposal = self.propose(request, cost);
            let Some(needed) = Permission::for_change(&change) else {
                return Ok(proposal.await);
            };
            Ok(self
                .node
                .auth
                .audited(principal, needed, describe_change(&change), proposal, outcome)
                .await?)
        };
        response.await.unwrap_or_else(Response::NotAttempted)
    }

    pub(super) async fn propose(&self, request: AlterCluster, cost: RequestCost) -> Response {
        let AlterCluster { mut proposal, options: CallOptions { timeout, direct, .. } } = request;
        let deadline = clock::instant() + timeout;
        if proposal.token == 0 {
            proposal.token = rand::random_range(1..=u64::MAX);
            proposal.first_send = kore_control::FirstSend::After(self.node.view.map().version);
        }
        let job = Job::alter_cluster(proposal.clone());
        let response = match self.node.run(job, cost, deadline).await {
            Response::NotAttempted(NotAttempted::NotLeader { .. }) if !direct => {
                self.forwarder.client().alter_cluster(proposal, deadline - clock::instant()).await
            }
            response => response,
        };
        // Wait for the new map, so that the caller's next request to this node sees the change.
        if let Response::Changed { map_version } = response {
            let arrival = self.node.view.map_after(map_version.saturating_sub(1));
            _ = tokio::time::timeout(NEW_NAME_TIMEOUT.min(deadline - clock::instant()), arrival)
                .await;
        }
        response
    }
}
