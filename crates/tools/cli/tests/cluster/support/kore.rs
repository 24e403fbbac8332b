//! A cluster of one's own, with a table, a stream and a patient client.
//!
//! Nodes are counted from 0. Partition `p` lies on node `p` and the next two, wrapping around,
//! and node `p` leads it when all is well.

use std::cell::RefCell;
use std::sync::{Arc, LazyLock, Weak};
use std::thread::{available_parallelism, panicking};

use bytes::Bytes;
use kore_client::{Client, ClientBuilder, Fetch, Record, ReplicaStatus, Start};
use kore_local::{Cluster, Options};
use kore_model::{Event, Key, Offset, PartitionId, Retention, StreamPartition};
use kore_wire::pb::kore_client::KoreClient;
use tokio::sync::{OnceCell, Semaphore, SemaphorePermit};
use tonic::transport::Channel;

use super::{BINARY, STREAM, TABLE, TEST_TIMEOUT, key, until};

/// Bounds the tests that run clusters at once, and with them memory and disk.
static ROOM: LazyLock<Semaphore> = LazyLock::new(|| {
    Semaphore::new(
        available_parallelism().map_or(1, |cores| cores.get().min(8).max(cores.get() / 3)),
    )
});

type Place = OnceCell<SemaphorePermit<'static>>;

thread_local! {
    /// A test's clusters share one place. Tests that each held one and awaited another would hang.
    static PLACE: RefCell<Weak<Place>> = RefCell::default();
}

/// When dropped, it fails the test if a node has died by itself.
pub struct Kore {
    pub nodes: Cluster,
    pub client: Client,
    _room: Arc<Place>,
}

impl Kore {
    pub const PARTITIONS: u32 = 5;
    pub const RAFT_GROUPS: u32 = 3;

    pub fn options(nodes: usize) -> Options {
        Options { nodes, partitions: Self::PARTITIONS, shards: Some(2), ..Options::new(BINARY) }
    }

    /// A test that runs a cluster by itself holds this meanwhile.
    pub async fn room() -> Arc<Place> {
        let place = PLACE.with_borrow(Weak::upgrade).unwrap_or_default();
        PLACE.set(Arc::downgrade(&place));
        place.get_or_init(async || ROOM.acquire().await.unwrap()).await;
        place
    }

    pub async fn start(nodes: usize) -> Self {
        Self::start_with(Self::options(nodes)).await
    }

    /// For a test whose repetitive events must take their full size on disk, or be found there.
    pub async fn start_uncompressed(mut options: Options) -> Self {
        options.flags.push("--compress-events=false".into());
        Self::start_with(options).await
    }

    /// The usual partitions of up to three nodes share Raft groups, as a real cluster's do.
    pub async fn start_with(mut options: Options) -> Self {
        if options.partitions == Self::PARTITIONS && options.nodes <= Self::RAFT_GROUPS as usize {
            options.raft_groups.get_or_insert(Self::RAFT_GROUPS);
        }
        let room = Self::room().await;
        let nodes = Cluster::start(options).unwrap_or_else(|error| panic!("{error}"));
        let kore = Self::connect(nodes, room).await;
        // Whoever won the first election hands over to the first replica, which interrupts requests.
        kore.settle_leaders().await;
        kore.client.create_table(TABLE).await.unwrap();
        kore.client.create_stream(STREAM, None, Retention::default()).await.unwrap();
        kore
    }

    /// Takes over nodes that run already.
    pub async fn connect(nodes: Cluster, room: Arc<Place>) -> Self {
        let client = as_root(&nodes).connect(nodes.addresses()).await.unwrap();
        Self { nodes, client, _room: room }
    }

    /// A client that has learned nothing yet.
    pub async fn stranger(&self) -> Client {
        as_root(&self.nodes).connect(self.nodes.addresses()).await.unwrap()
    }

    /// Talks to one node, with no routing and no retries.
    pub async fn plain(&self, node: usize) -> KoreClient<Channel> {
        KoreClient::connect(format!("http://{}", self.nodes.address(node))).await.unwrap()
    }

    /// A key that starts with `name`, and belongs to the partition.
    pub fn key_on(&self, partition: u32, name: &str) -> Key {
        let map = self.client.map();
        let fits = |key: &Key| map.catalog.partition_of_key(&key.bytes).0 == partition;
        (0..).map(|n| key(format!("{name}/{n}"))).find(fits).unwrap()
    }

    pub fn event_on(&self, partition: u32, value: impl ToString) -> Event {
        Event::new(self.key_on(partition, "merchant").bytes, value.to_string())
    }

    pub async fn value(&self, key: &Key) -> Option<Bytes> {
        self.client.get(key.clone()).await.unwrap().map(|row| row.value)
    }

    pub async fn end(&self, partition: u32) -> Offset {
        self.client.end_offset(STREAM, StreamPartition(partition)).await.unwrap()
    }

    /// All of one partition of the stream, checked for gaps.
    pub async fn replay(&self, partition: u32) -> Vec<Record> {
        let (end, mut records) = (self.end(partition).await, Vec::new());
        while (records.len() as u64) < end.0 {
            let next = Start::Offset(Offset(records.len() as u64));
            let fetch = Fetch::new(STREAM, StreamPartition(partition), next);
            let page = self.client.fetch(Fetch { wait: TEST_TIMEOUT, ..fetch }).await.unwrap();
            assert!(
                !page.is_empty(),
                "partition {partition} ends at {end}, and {next:?} is absent"
            );
            records.extend(page.records().map(Result::unwrap));
        }
        assert!((0..).zip(&records).all(|(due, record)| record.offset == Offset(due)));
        records
    }

    /// The values of [`Self::replay`].
    pub async fn values(&self, partition: u32) -> Vec<Bytes> {
        self.replay(partition).await.into_iter().filter_map(|record| record.event.value).collect()
    }

    pub async fn replica(&self, node: usize, partition: u32) -> ReplicaStatus {
        let status = self.client.node_status(self.nodes.address(node)).await.unwrap();
        let group = self.client.map().group_of(PartitionId(partition));
        status.replicas.into_iter().find(|replica| replica.group == group).unwrap()
    }

    /// Limits the open files of each node that starts from now on, and keeps the lowest `taken` busy.
    pub fn limit_descriptors(&mut self, limit: u64, taken: u64) {
        // A node raises its limit to the hard one, which it can only inherit lower from a wrapper.
        let wrapper = self.nodes.dir().join("limited");
        let take = format!(r#"for ((n = 3; n < {taken}; n++)); do eval "exec $n</dev/null"; done"#);
        let run = format!(r#"exec bash -c '{take}; exec "$0" "$@"' '{BINARY}' "$@""#);
        let script = format!("#!/bin/sh\nulimit -n {limit}\n{run}\n");
        let mut write = std::process::Command::new("sh");
        write.args(["-c", r#"printf %s "$1" > "$0" && chmod +x "$0""#]).arg(&wrapper).arg(script);
        assert!(write.status().unwrap().success());
        self.nodes.options_mut().binary = wrapper;
    }

    /// Waits until every replica takes part, and every group is led by its first.
    pub async fn settle(&mut self) {
        self.nodes.wait_ready().unwrap_or_else(|error| panic!("{error}"));
        self.settle_leaders().await;
    }

    /// The same, but a node that replaces another may not be `ready`, as it still lacks old events.
    pub async fn settle_leaders(&self) {
        until("the cluster has settled", async || {
            let status = self.client.status().await;
            let (map, leaders) = (&status.map, status.leaders());
            let first = |group| map.placement(group).map(|placement| placement.replicas[0]);
            let takes_part = |replica: &ReplicaStatus| replica.waiting_for.is_empty();
            let mut answers = status.members.iter().map(|member| member.status.as_ref());
            leaders.len() == map.placements.len() + 1
                && leaders.iter().all(|(&group, &leader)| first(group) == Some(leader))
                && answers.all(|answer| answer.is_ok_and(|it| it.replicas.iter().all(takes_part)))
        })
        .await;
    }

    /// Waits until no node that answers holds anything of an unfinished batch.
    pub async fn drain(&self) {
        until("no intent or record is left", async || {
            let members = self.client.status().await.members;
            let answers = members.into_iter().filter_map(|member| member.status.ok());
            answers.flat_map(|status| status.replicas).all(|it| it.intents + it.records == 0)
        })
        .await;
    }
}

/// On a cluster without security, as anyone.
fn as_root(nodes: &Cluster) -> ClientBuilder {
    let [ca, token] =
        [nodes.ca_file(), nodes.root_token_file()].map(|it| it.exists().then_some(it));
    Client::builder().timeout(TEST_TIMEOUT).with_files(ca, token).unwrap()
}

impl Drop for Kore {
    fn drop(&mut self) {
        if !panicking() {
            return self.nodes.check().unwrap_or_else(|error| panic!("{error}"));
        }
        for node in 0..self.nodes.nodes() {
            let log = std::fs::read_to_string(self.nodes.log_file(node)).unwrap_or_default();
            eprintln!("--- the log of node {node} ---\n{log}");
        }
    }
}
