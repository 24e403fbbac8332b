//! A node with no replica serves readers as a relay, and keeps every promise that a replica does.

use futures::future::join_all;
use kore_client::{ClientBuilder, ReadPosition, Start, UserChange};
use kore_local::Options;
use kore_model::{
    Batch, Invalid, NotAttempted, Offset, PartitionId, Retention, StreamId, StreamPartition,
    start_offsets,
};
use kore_wire::{Push, TailRequest, TailRole, pb};
use tonic::Streaming;

use crate::support::users::grants;
use crate::support::{Kore, STREAM, soon, until};

const EVENTS: u64 = 500;

/// Five nodes, and a stream whose first partition has [`EVENTS`] events. Each event's value is its offset.
struct Relayed {
    kore: Kore,
    stream: StreamId,
    replicas: Vec<usize>,
    relay: usize,
}

impl Relayed {
    async fn start(secure: bool) -> Self {
        let mut kore =
            Kore::start_with(Options { secure, reserves_http: true, ..Kore::options(5) }).await;
        kore.settle().await;
        let (stream, map) = (kore.client.stream(&STREAM.into()).await.unwrap(), kore.client.map());
        let node = |id| (0..5).find(|&it| kore.nodes.address(it) == map.members[id].address);
        let holders = &map.placement_of(PartitionId(stream.first.0)).replicas;
        let replicas: Vec<_> = holders.iter().filter_map(node).collect();
        let relay = (0..5).find(|it| !replicas.contains(it)).unwrap();
        let relayed = Self { kore, stream: stream.id, replicas, relay };
        relayed.append(0).await;
        relayed
    }

    async fn append(&self, first: u64) {
        let events = (first..first + EVENTS).map(|it| self.kore.event_on(0, it));
        let batch = events.fold(Batch::new(), |batch, event| batch.append(STREAM, event));
        self.kore.client.commit(batch).await.unwrap();
    }

    async fn subscribe_as(&self, user: &ClientBuilder, from: u64) -> Streaming<pb::Push> {
        let start = Start::Offset(Offset(from));
        let request = pb::TailRequest::from(TailRequest {
            stream: STREAM.into(),
            stream_id: Some(self.stream),
            from: vec![ReadPosition { partition: StreamPartition(0), start }],
            decoded: false,
            role: TailRole::Follower,
        });
        self.kore.grpc(self.relay, user).tail(request).await.unwrap().into_inner()
    }

    async fn subscribe(&self, from: u64) -> Streaming<pb::Push> {
        self.subscribe_as(&self.kore.client.to_builder(), from).await
    }

    /// Reads at the relay alone, and comes back whenever it is sent away. Returns the last subscription.
    async fn read_as(&self, user: &ClientBuilder, mut next: u64, end: u64) -> Streaming<pb::Push> {
        let read = async {
            loop {
                let mut pushes = self.subscribe_as(user, next).await;
                match read(&mut pushes, &mut next, end).await {
                    None => return pushes,
                    Some(why) => assert!(matches!(why, NotAttempted::NotLeader { .. }), "{why}"),
                }
            }
        };
        soon(read).await
    }

    async fn read(&self, next: u64, end: u64) -> Streaming<pb::Push> {
        self.read_as(&self.kore.client.to_builder(), next, end).await
    }

    /// Why the relay stops a new reader, which must get no event.
    async fn refusal(&self, from: u64) -> NotAttempted {
        let mut next = from;
        let why = read(&mut self.subscribe(from).await, &mut next, from + 1).await;
        why.expect("the relay gave an event")
    }
}

/// Checks each event up to `end`. Returns why the partition was stopped before that, if it was.
async fn read(pushes: &mut Streaming<pb::Push>, next: &mut u64, end: u64) -> Option<NotAttempted> {
    while *next < end {
        let mut push = Push::try_from(soon(pushes.message()).await.unwrap().unwrap()).unwrap();
        for record in push.pages.iter().flat_map(|it| it.records()).map(Result::unwrap) {
            assert_eq!(record.offset, Offset(*next));
            assert_eq!(record.event.value.unwrap(), next.to_string());
            *next += 1;
        }
        if let Some(stop) = push.stops.pop().filter(|_| *next < end) {
            return Some(stop.reason);
        }
    }
    None
}

#[tokio::test]
async fn readers_at_a_relay_get_every_event_once_while_each_replica_fails_in_turn() {
    let mut cluster = Relayed::start(false).await;
    for (round, replica) in (1..).zip(cluster.replicas.clone()) {
        let (first, end) = (round * EVENTS, (round + 1) * EVENTS);
        let mut waiting = cluster.read(first - 1, first).await;
        cluster.kore.nodes.kill(replica);
        cluster.append(first).await;
        let mut next = first;
        read(&mut waiting, &mut next, end).await;
        join_all([0, 7, first, next].map(|from| cluster.read(from, end))).await;
        cluster.kore.nodes.restart(replica).unwrap();
        cluster.kore.settle().await;
    }
}

#[tokio::test]
async fn a_relays_readers_share_one_feed_which_ends_once_they_have_left() {
    let cluster = Relayed::start(false).await;
    let feeds = async || cluster.kore.http(cluster.relay).metric("kore_relay_feeds").await;
    until("eight readers have one feed", async || {
        let _readers = join_all([0; 8].map(|from| cluster.read(from, EVENTS))).await;
        feeds().await == 1.0
    })
    .await;
    until("it has ended", async || feeds().await == 0.0).await;
}

#[tokio::test]
async fn a_relay_gives_a_new_reader_no_deleted_event_though_its_ring_has_it() {
    let cluster = Relayed::start(false).await;
    let routing_key = cluster.kore.event_on(0, "").key.unwrap();
    for start in [10, 20, 30] {
        let _earlier = cluster.read(start - 10, EVENTS).await;
        let deletion =
            start_offsets::delete_before(cluster.stream, routing_key.clone(), Offset(start));
        cluster.kore.client.commit(deletion).await.unwrap();
        let why = cluster.refusal(start - 1).await;
        assert!(matches!(why, NotAttempted::NotLeader { .. }), "{why}");
    }
}

#[tokio::test]
async fn a_relay_that_reaches_no_leader_gives_a_new_reader_nothing() {
    let mut cluster = Relayed::start(false).await;
    let _earlier = cluster.read(0, EVENTS).await;
    cluster.replicas.iter().for_each(|&it| cluster.kore.nodes.kill(it));
    assert!(cluster.refusal(0).await.is_retryable());
}

#[tokio::test]
async fn a_relay_gives_nothing_of_a_dropped_stream_to_a_reader_of_the_next() {
    let mut cluster = Relayed::start(false).await;
    let (mut earlier, mut next) = (cluster.read(0, EVENTS).await, EVENTS);
    let client = &cluster.kore.client;
    client.drop_stream(STREAM).await.unwrap();
    client.create_stream(STREAM, None, Retention::default()).await.unwrap();
    cluster.refusal(0).await;
    cluster.stream = client.stream(&STREAM.into()).await.unwrap().id;
    // The new stream has none of the events that the ring does.
    cluster.refusal(0).await;
    cluster.append(0).await;
    cluster.append(EVENTS).await;
    assert!(read(&mut earlier, &mut next, EVENTS + 1).await.is_some());
}

#[tokio::test]
async fn a_relay_serves_only_a_user_who_may_read_and_only_while_it_may() {
    let cluster = Relayed::start(true).await;
    let (kore, right) = (&cluster.kore, format!("read:stream:{STREAM}"));
    let user = kore.settings(&kore.create_user("ledger", &right).await);
    let (mut earlier, mut next) = (cluster.read_as(&user, 0, EVENTS).await, EVENTS);
    kore.alter_user("ledger", UserChange::Revoke(grants(&right))).await;
    cluster.append(EVENTS).await;
    let _root = cluster.read(0, 2 * EVENTS).await;
    assert!(read(&mut earlier, &mut next, EVENTS + 1).await.is_some());
    let why = read(&mut cluster.subscribe_as(&user, 0).await, &mut 0, 1).await;
    assert!(
        matches!(why, Some(NotAttempted::Invalid(Invalid::PermissionDenied { .. }))),
        "{why:?}"
    );
}
