//! Builds a subscription's stream of pushes, for every protocol but Kafka's.
//!
//! Partitions with a replica on this node come from a [`LocalSubscription`]. The others are relayed
//! from other nodes, if the client allows that, and so are those whose replica is behind or moves
//! away. The user's quota, the keep-alives and the check of rights then apply to both.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::mpsc;
use futures::future::join_all;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt};
use kore_budget::FairPermit;
use kore_client::Client;
use kore_control::{ClusterMap, Permission, Right};
use kore_model::{Invalid, Name, NotAttempted, StreamId};
use kore_wire::{
    KEEP_ALIVE, Page, PartitionStop, Push, ReadPosition, Start, TailRequest, TailRole,
};
use tokio::time::timeout;

use super::Fanout;
use super::cursor::ReadCursor;
use super::fetch::not_attempted;
use super::relay::RelaySubscription;
use super::subscription::{LocalSubscription, find_stream};
use crate::peer::forwarder::LOOK_UP_TIMEOUT;
use crate::security::Principal;
use crate::shared::bulk::BulkBudget;
use crate::shared::inbox::BUSY;
use crate::shared::node::Node;

/// A client may leave a follower or a relay after 60 ms of silence. With this it does so only if the node
/// has stopped, and not for an election or a full link.
const FOLLOWER_KEEP_ALIVE: Duration = Duration::from_millis(30);

type Pushes = BoxStream<'static, Push>;

impl Fanout {
    /// Opens a subscription. Its pushes end once every partition has been stopped. In the role
    /// [`TailRole::Any`], it has every event that commits after this returns.
    pub async fn tail(
        self: &Arc<Self>,
        principal: &Principal,
        subscription: TailRequest,
    ) -> Pushes {
        let TailRequest { stream: name, stream_id, from, role, .. } = subscription;
        let direct = role != TailRole::Any;
        let allowed = self.node.auth.authorize(principal, Permission::stream(Right::Read, &name));
        let charged = allowed
            .map_err(|it| principal.refusal(it))
            .and_then(|()| self.node.auth.charge(principal, 0));
        // Each tail counts as a connection. Over gRPC, one connection could otherwise take a
        // quarter of the node's subscriptions.
        if let Err(why) = charged.and_then(|()| self.node.auth.count_stream(principal)) {
            return stream::iter([stop_all(&from, why)]).boxed();
        }
        let to_recheck = principal.user().map(|_| (name.clone(), from.clone()));
        let Some(permit) = self.subscriptions.take(principal.share(), 1) else {
            return stream::iter([stop_all(&from, BUSY)]).boxed();
        };
        let find = |map: &Arc<_>| find_stream(map, &name, stream_id).map(|id| (id, map.clone()));
        let (id, map) = match self.forwarder.look_up(LOOK_UP_TIMEOUT, direct, find).await {
            Ok(found) => found,
            Err(why) => return stream::iter([stop_all(&from, why)]).boxed(),
        };
        // A reader may have heard of a new partition before this node has.
        let has_all = |map: &Arc<_>| {
            from.iter().try_for_each(|&it| ReadCursor::new(map, &name, it).map(drop))?;
            find(map).map(|(_, map)| map)
        };
        let newer = self.forwarder.look_up(LOOK_UP_TIMEOUT, direct, has_all).await;
        let map = newer.ok().filter(|it| find_stream(it, &name, Some(id)).is_ok()).unwrap_or(map);
        let count = count_partitions(self.node.clone(), name.clone(), id);
        let (mut cursors, mut elsewhere, mut stops) = (Vec::new(), Vec::new(), Vec::new());
        let mut from_rings = Vec::new();
        let is_held =
            |it: &ReadCursor| self.node.has_replica(&map, self.node.group_of(it.cluster_partition));
        for position in from {
            match ReadCursor::new(&map, &name, position) {
                Ok(cursor) if role == TailRole::Leader || is_held(&cursor) => cursors.push(cursor),
                Ok(cursor) if direct => from_rings.push(cursor),
                Ok(_) => elsewhere.push(position),
                Err(why) => stops.push(PartitionStop::new(position.partition, why.into())),
            }
        }
        let (to_relay, mut later) = mpsc::unbounded();
        let mut local = LocalSubscription::new(
            self.clone(),
            principal.clone(),
            name.clone(),
            id,
            cursors,
            role,
            to_relay,
        );
        if !direct {
            local.catch_up().await;
            elsewhere.extend(later.next().now_or_never().flatten().into_iter().flatten());
            elsewhere = self.pin_ends(&name, elsewhere, &mut stops).await;
        }
        let (this, reader) = (self.clone(), principal.clone());
        let relayed = stream::iter((!elsewhere.is_empty()).then_some(elsewhere)).chain(later);
        let relayed = relayed.map(move |from| this.relay_if_room(&reader, name.clone(), id, from));
        let local = stream::unfold(local, async |mut local| Some((local.next().await?, local)));
        let refused = (!stops.is_empty()).then_some(Push { stops, ..Push::default() });
        let served = stream::select(local, relayed.flatten_unordered(None));
        let has_rings = !from_rings.is_empty();
        let served = stream::select(served, self.pushes_from_rings(principal, from_rings));
        let pushes = stream::iter(refused).chain(served).boxed();
        let periods = keep_alive_periods(role, has_rings);
        let pushes = if stream_id.is_none() { doubt_own_map(pushes) } else { pushes };
        let pushes = self.node.network_delay.pushes(within_budget(self.node.bulk.clone(), pushes));
        let Some((name, from)) = to_recheck else {
            return keep_alive(pushes, periods, permit).map(count).boxed();
        };
        let pushes =
            keep_alive(throttle(self.node.clone(), principal.clone(), pushes), periods, permit);
        while_allowed(self.node.clone(), principal.clone(), name, from, pushes.map(count).boxed())
    }

    fn pushes_from_rings(self: &Arc<Self>, reader: &Principal, cursors: Vec<ReadCursor>) -> Pushes {
        let relay = RelaySubscription::new(self.clone(), reader.clone(), cursors);
        stream::unfold(relay, async |mut relay| Some((relay.next().await?, relay))).boxed()
    }

    /// Resolves each [`Start::End`] to an offset, or stops its partition. A relay would do so only after
    /// the response had begun, and skip the events in between.
    async fn pin_ends(
        &self,
        name: &Name,
        from: Vec<ReadPosition>,
        stops: &mut Vec<PartitionStop>,
    ) -> Vec<ReadPosition> {
        let (ends, mut pinned): (Vec<_>, Vec<_>) =
            from.into_iter().partition(|it| it.start == Start::End);
        let ask = |ReadPosition { partition, .. }| async move {
            (partition, self.forwarder.client().end_offset(name.clone(), partition).await)
        };
        for (partition, end) in join_all(ends.into_iter().map(ask)).await {
            match end {
                Ok(end) => pinned.push(ReadPosition { partition, start: Start::Offset(end) }),
                Err(error) => stops.push(PartitionStop::new(partition, not_attempted(error, None))),
            }
        }
        pinned
    }

    /// Relays these partitions, or stops them as busy if that may take too many file descriptors.
    fn relay_if_room(
        &self,
        reader: &Principal,
        name: Name,
        id: StreamId,
        from: Vec<ReadPosition>,
    ) -> Pushes {
        let connections = relay_connections(&self.node.view.map(), &name, &from);
        let Some(permit) = self.relay_connections.take(reader.share(), connections) else {
            return stream::iter([stop_all(&from, BUSY)]).boxed();
        };
        relay(self.forwarder.client(), name, id, from)
            .inspect(move |_| {
                let _held = &permit;
            })
            .boxed()
    }
}

/// For a tail whose stream was chosen by this node's map. If that stream is gone before it has given a
/// page, the map may be stale and the name in use again. So the tail stops as unavailable.
pub fn doubt_own_map(pushes: Pushes) -> Pushes {
    let mut has_begun = false;
    let doubt = move |mut push: Push| {
        has_begun |= !push.pages.is_empty();
        for PartitionStop { reason, .. } in &mut push.stops {
            if !has_begun && matches!(reason, NotAttempted::Invalid(Invalid::UnknownStream(_))) {
                *reason = NotAttempted::Unavailable { partition: None };
            }
        }
        push
    };
    pushes.map(doubt).boxed()
}

/// The most connections that relaying these partitions takes: two to each node that it reads from.
fn relay_connections(map: &ClusterMap, name: &Name, from: &[ReadPosition]) -> usize {
    let cursors = from.iter().filter_map(|&position| ReadCursor::new(map, name, position).ok());
    let placements =
        cursors.filter_map(|cursor| map.placement(map.group_of(cursor.cluster_partition)));
    let nodes: BTreeSet<_> = placements.flat_map(|placement| placement.holders()).collect();
    2 * nodes.len().min(from.len())
}

/// Returns a function that puts the stream's number of partitions in a push, if that is news.
fn count_partitions(node: Arc<Node>, name: Name, id: StreamId) -> impl FnMut(Push) -> Push {
    let mut told = 0;
    move |mut push| {
        let map = node.view.borrow_map();
        if let Some(stream) = map.catalog.streams.get(&name)
            && stream.id == id
            && stream.partitions > told
        {
            (told, push.partitions) = (stream.partitions, stream.partitions);
        }
        push
    }
}

/// Delays the pushes so that they stay within the node's budget for bulk bytes.
fn within_budget(bulk: Arc<BulkBudget>, pushes: Pushes) -> Pushes {
    let next = async |(bulk, mut pushes): (Arc<BulkBudget>, Pushes)| {
        let push = pushes.next().await?;
        bulk.send(push.pages.iter().map(|it| it.batches.len()).sum()).await;
        Some((push, (bulk, pushes)))
    };
    stream::unfold((bulk, pushes), next).boxed()
}

/// Delays the pushes so that they stay within the user's quota of bytes.
fn throttle(node: Arc<Node>, principal: Principal, pushes: Pushes) -> Pushes {
    let next = async |(node, principal, mut pushes): (Arc<Node>, _, Pushes)| {
        node.auth.wait_to_read(&principal).await;
        let push = pushes.next().await?;
        node.auth.charge_read(&principal, push.pages.iter().map(|it| it.batches.len()).sum());
        Some((push, (node, principal, pushes)))
    };
    stream::unfold((node, principal, pushes), next).boxed()
}

/// Checks the right to read again for each push, including keep-alives. Once the right is gone, it
/// stops every partition and ends.
fn while_allowed(
    node: Arc<Node>,
    principal: Principal,
    stream: Name,
    from: Vec<ReadPosition>,
    pushes: Pushes,
) -> Pushes {
    let check = move |push| {
        let allowed = node.auth.authorize(&principal, Permission::stream(Right::Read, &stream));
        match allowed
            .map_err(|it| principal.refusal(it))
            .and_then(|()| node.auth.check_in_touch(&principal))
        {
            Ok(()) => Ok(push),
            Err(why) => Err(stop_all(&from, why)),
        }
    };
    let next = async |pushes: Option<_>| {
        let mut pushes = pushes?;
        Some(match StreamExt::next(&mut pushes).await? {
            Ok(push) => (push, Some(pushes)),
            Err(last) => (last, None),
        })
    };
    stream::unfold(Some(pushes.map(check)), next).boxed()
}

/// Tails, as a client of other nodes, the partitions that this node cannot serve.
fn relay(client: Client, name: Name, id: StreamId, from: Vec<ReadPosition>) -> Pushes {
    let positions = from.clone();
    let pages = async move { client.tail_pages_of(name, id, positions).await };
    let push = move |page: Result<Page, _>| match page {
        Ok(page) => Push { pages: vec![page], ..Push::default() },
        Err(error) => stop_all(&from, not_attempted(error, None)),
    };
    pages.try_flatten_stream().map(push).boxed()
}

fn stop_all(from: &[ReadPosition], why: NotAttempted) -> Push {
    let stop = |position: &ReadPosition| PartitionStop::new(position.partition, why.clone());
    Push { stops: from.iter().map(stop).collect(), ..Push::default() }
}

/// The period of keep-alives before the first push, and after it. A follower may take long to catch up,
/// and its reader should not wait for that.
fn keep_alive_periods(role: TailRole, is_relay: bool) -> [Duration; 2] {
    match role {
        TailRole::Follower if is_relay => [FOLLOWER_KEEP_ALIVE; 2],
        TailRole::Follower => [KEEP_ALIVE, FOLLOWER_KEEP_ALIVE],
        TailRole::Any | TailRole::Leader => [KEEP_ALIVE; 2],
    }
}

/// Sends an empty push whenever the stream is idle, and holds the permit until it is dropped.
fn keep_alive(pushes: Pushes, [first, later]: [Duration; 2], permit: FairPermit) -> Pushes {
    let next = move |(mut pushes, period, permit): (Pushes, _, _)| async move {
        Some(match timeout(period, pushes.next()).await {
            Ok(push) => (push?, (pushes, later, permit)),
            Err(_) => (Push::default(), (pushes, period, permit)),
        })
    };
    stream::unfold((pushes, first, permit), next).boxed()
}
