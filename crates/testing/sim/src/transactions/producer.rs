//! A transactional producer's requests, and the connections that carry them.
//!
//! Any request, or its repeat, may be held on its connection while the producer goes on without it. The
//! broker never learns that such a connection was closed, and runs the request some time later, or just
//! before one of the producer's later requests.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::channel::oneshot;
use kore_model::group::MemberIdentity;
use kore_model::{Event, Name, StreamPartition};
use kore_transactions::{
    ClientKind, ProducerConnection, ProducerEpoch, SequencedEvents, StagingTarget,
    TransactionCoordinator, TransactionError, TransactionOffset,
};
use tracing::debug;

use super::host::SimHost;

const TRANSACTION_TIMEOUT: Duration = Duration::from_secs(4);
/// How many nodes a producer has connections to.
const CONNECTIONS: usize = 3;
/// How often a request is sent, at most.
const TRIES: usize = 8;

pub type Result<T = ()> = std::result::Result<T, TransactionError>;

/// One of Kafka's requests.
#[derive(Clone)]
pub enum Ask {
    Init,
    /// With no partitions, this is AddOffsetsToTxn.
    Add(Vec<StagingTarget>),
    Produce(StagingTarget, SequencedEvents),
    Offsets(Name, Option<MemberIdentity>, Vec<TransactionOffset>),
    End {
        commits: bool,
    },
}

/// Whom a request is for. Each is at one node for a time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    Coordinator,
    Group,
    Leader(StreamPartition),
}

#[derive(Clone)]
pub struct Producer {
    host: SimHost,
    transactional_id: String,
    /// Whether it takes a new epoch for each transaction, and adds partitions as it produces.
    pub is_new: bool,
    pub client: ClientKind,
    pub timeout: Duration,
    pub epoch: Option<ProducerEpoch>,
    /// Whether any copy of its last request had no certain answer.
    pub is_unsure: bool,
    connections: [Arc<Connection>; CONNECTIONS],
    routes: BTreeMap<Role, usize>,
    /// Dropping one lets a request that is held run.
    held: Vec<(Role, Arc<oneshot::Sender<()>>)>,
}

/// What a broker keeps for one connection.
struct Connection {
    name: u16,
    deferred: ProducerConnection,
    /// The epoch and the first sequence number of each partition's last record batch, if that failed.
    failed: Mutex<BTreeMap<StagingTarget, (ProducerEpoch, u32)>>,
}

impl Producer {
    pub fn new(host: SimHost, transactional_id: String) -> Self {
        let connections = std::array::from_fn(|_| Connection::new(&host));
        let (is_new, routes) = (host.percent(40), BTreeMap::new());
        let is_sarama = !is_new && host.percent(35);
        let client = if is_sarama { ClientKind::OldSarama } else { ClientKind::Repeating };
        Self {
            host,
            transactional_id,
            is_new,
            client,
            timeout: TRANSACTION_TIMEOUT,
            epoch: None,
            is_unsure: false,
            connections,
            routes,
            held: Vec::new(),
        }
    }

    /// Another process with the same transactional ID.
    pub fn successor(&self) -> Self {
        Self::new(self.host.clone(), self.transactional_id.clone())
    }

    /// Sends a request until its answer is final, or for a few tries.
    pub async fn send(&mut self, ask: Ask) -> Result {
        self.is_unsure = false;
        if let Some(nth) = self.held.iter().position(|it| it.0 == ask.role())
            && self.host.percent(60)
        {
            self.held.remove(nth);
            self.host.sleep(1..60).await;
        }
        for _ in 0..TRIES {
            if self.host.is_unlucky() {
                self.abandon(ask.clone());
            }
            let nth = self.route(&ask);
            match self.serve(&self.connections[nth], &ask).await {
                Err(TransactionError::Unavailable(_)) => self.is_unsure = true,
                Err(TransactionError::MayBeLate | TransactionError::Early) => {}
                result => return result.map(|epoch| self.epoch = Some(epoch)),
            }
            self.host.sleep(1..40).await;
        }
        Err(TransactionError::Contended)
    }

    /// Sends a request that is held up, and replaces its connection.
    pub fn abandon(&mut self, ask: Ask) {
        self.leave(ask, self.host.percent(50));
    }

    /// The same. If it `awaits_another`, it runs just before a later request for the same node.
    pub fn leave(&mut self, ask: Ask, awaits_another: bool) {
        let nth = self.route(&ask);
        let connection = std::mem::replace(&mut self.connections[nth], Connection::new(&self.host));
        self.routes.remove(&ask.role());
        self.is_unsure = true;
        let late = Self { held: Vec::new(), ..self.clone() };
        let (hold, released) = awaits_another.then(oneshot::channel).unzip();
        self.held.extend(hold.map(|it| (ask.role(), it.into())));
        self.host.spawn(async move {
            match released {
                Some(released) => _ = released.await,
                None => {
                    late.host.sleep(if late.host.percent(70) { 1..200 } else { 200..2000 }).await
                }
            }
            _ = late.serve(&connection, &ask).await;
        });
    }

    fn route(&mut self, ask: &Ask) -> usize {
        if self.host.is_unlucky() {
            self.routes.remove(&ask.role());
        }
        *self
            .routes
            .entry(ask.role())
            .or_insert_with(|| self.host.shared().rng.within(0..CONNECTIONS))
    }

    async fn serve(&self, connection: &Connection, ask: &Ask) -> Result<ProducerEpoch> {
        let served = self.run(connection, ask).await;
        let Self { transactional_id, epoch, client, .. } = self;
        debug!(
            "{transactional_id} ({client:?}, {epoch:?}) on {:04x}: {ask}: {served:?}",
            connection.name
        );
        served
    }

    /// Does what a broker does, and returns the producer's epoch from then on.
    async fn run(&self, connection: &Connection, ask: &Ask) -> Result<ProducerEpoch> {
        let (host, from) = (&self.host, &connection.deferred);
        let coordinator =
            TransactionCoordinator::new(host, &self.transactional_id)?.for_kafka_streams();
        let epoch = || self.epoch.ok_or(TransactionError::Fenced);
        match ask {
            Ask::Init => return coordinator.init(from, self.epoch, self.timeout).await,
            &Ask::End { commits } => {
                return coordinator.end(from, epoch()?, commits, self.is_new).await;
            }
            Ask::Add(targets) => {
                let targets = Vec::from_iter(targets.iter().map(|it| host.resolve(it)));
                coordinator.add_partitions(from, epoch()?, &targets).await?;
            }
            Ask::Offsets(group, identity, offsets) => {
                let (group, identity) = (group.clone(), identity.clone());
                coordinator
                    .add_offsets(from, epoch()?, self.is_new, group, identity, offsets)
                    .await?;
            }
            Ask::Produce(to, events) => {
                let (epoch, first) = (epoch()?, events.first_sequence);
                let failed = || connection.failed.lock().expect("a panic ends the run");
                let before = failed().insert(to.clone(), (epoch, first));
                let is_resent = before.is_some_and(|it| it.0 == epoch && it.1 >= first);
                let target = [host.resolve(to)];
                let open = match self.is_new {
                    true => coordinator.add_partitions(from, epoch, &target).await?,
                    false => coordinator.open_transaction(epoch, &target).await?,
                };
                if self.client == ClientKind::Repeating {
                    open.check_records(from, [(&target[0], first)])?;
                }
                host.maybe_pause().await;
                let events = SequencedEvents { is_resent, client: self.client, ..events.clone() };
                open.stage(host, from, &target[0], events, |_| Ok(())).await?;
                failed().remove(to);
            }
        }
        epoch()
    }
}

impl Ask {
    pub fn produce(
        to: StagingTarget,
        first_sequence: u32,
        digest: u64,
        events: Vec<Event>,
    ) -> Self {
        let (is_resent, client) = (false, ClientKind::Repeating);
        Self::Produce(to, SequencedEvents { first_sequence, digest, events, is_resent, client })
    }

    fn role(&self) -> Role {
        match self {
            Self::Init | Self::Add(_) | Self::End { .. } => Role::Coordinator,
            Self::Offsets(..) => Role::Group,
            Self::Produce(to, _) => Role::Leader(to.partition),
        }
    }
}

impl fmt::Display for Ask {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Init => write!(f, "init"),
            Self::Add(all) => {
                write!(f, "add {:?}", Vec::from_iter(all.iter().map(|it| it.partition.0)))
            }
            Self::Produce(to, SequencedEvents { first_sequence, digest, events, .. }) => {
                write!(
                    f,
                    "produce {first_sequence}+{} of {digest} to {}",
                    events.len(),
                    to.partition
                )
            }
            Self::Offsets(group, ..) => write!(f, "offsets of {group}"),
            Self::End { commits } => write!(f, "{}", if *commits { "commit" } else { "abort" }),
        }
    }
}

impl Connection {
    fn new(host: &SimHost) -> Arc<Self> {
        let name = host.name_connection();
        Arc::new(Self { name, deferred: ProducerConnection::new(host), failed: Mutex::default() })
    }
}
