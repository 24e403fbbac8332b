//! The run's clients. Every request and every delivery passes through here, so that all are
//! recorded.

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use kore_check::record::{self, Answer, Call, Delivered, Delivery, Micros, Record, Terms};
use kore_client::{Client, ClientBuilder, Error};
use kore_control::ClusterMap;
use kore_model::{
    Invalid, Key, Name, NotAttempted, PartitionId, Request, Response, Retention, StreamPartition,
    UnknownOutcome,
};
use kore_wire::CallOptions;
use parking_lot::Mutex;
use rand::Rng;
use smol_str::format_smolstr;
use tokio::time;

use crate::node::{Node, Stamped};
use crate::recorder::{Recorder, micros};
use crate::{payload, transcribe, wait};

const LIBRARIES: usize = 8;
/// How late a call may be before that is held against the client library, and not the machine.
const LATENESS_MAX: Duration = Duration::from_secs(5);
/// How early the cluster may end a TTL or the ID window, as `docs/guarantees.md` allows.
const TOLERANCE: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, clap::Args)]
pub struct Naming {
    /// Prefixes the tables and streams. They must be new, and the same for recorders of one run
    #[arg(long, default_value_t = Naming::default().run)]
    pub run: String,
    /// Tells this recorder from the others of the run
    #[arg(long, default_value_t = Naming::default().recorder)]
    pub recorder: String,
    /// How far this machine's clock may be from the true time
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    pub clock_error: Duration,
}

/// Whether a request goes through the client library, or straight to one node.
#[derive(Clone, Copy, Debug)]
pub enum Route {
    Library(usize),
    /// A node that is not asked directly forwards what it does not lead.
    Node {
        node: usize,
        direct: bool,
        coordinator: Option<PartitionId>,
    },
}

pub struct Names {
    pub tables: [Name; 2],
    /// Spans every partition.
    pub payments: Name,
    /// These two span a few, so that batches meet in them.
    pub notices: Name,
    pub ledger: Name,
    /// A table and its change stream. Each recorder has its own, and checks them itself.
    pub timers: Name,
    pub timer_changes: Name,
    /// Likewise a table of transfers that is scanned, and the stream of their events.
    pub bank: Name,
    pub bank_events: Name,
    /// Likewise the stream to which Kafka's transactions copy `payments`.
    pub relayed: Name,
}

/// The run's connections to the cluster, and the recorder of all that passes through them.
pub struct Clients {
    pub recorder: Recorder,
    pub names: Names,
    /// As it was at the start. Its members and placement grow stale, but not its names.
    pub map: Arc<ClusterMap>,
    pub libraries: Vec<Client>,
    pub nodes: Vec<Node>,
    /// Every key that a batch has tried to write.
    pub written: Mutex<HashSet<Key>>,
    name: String,
    labels: AtomicU64,
}

impl Default for Naming {
    fn default() -> Self {
        Self { run: "faults".into(), recorder: "a".into(), clock_error: Duration::ZERO }
    }
}

impl Names {
    fn new(Naming { run, recorder, .. }: &Naming) -> Self {
        let name = |name| format_smolstr!("{run}-{name}");
        let [payments, notices, ledger] = ["payments", "notices", "ledger"].map(name);
        let own = |name| format_smolstr!("{run}-{name}-{recorder}");
        let [timers, timer_changes, bank, bank_events] =
            ["timers", "timer-changes", "bank", "bank-events"].map(own);
        Self {
            tables: ["a", "b"].map(name),
            payments,
            notices,
            ledger,
            timers,
            timer_changes,
            bank,
            bank_events,
            relayed: own("relayed"),
        }
    }

    pub fn streams(&self) -> [&Name; 3] {
        [&self.payments, &self.notices, &self.ledger]
    }

    pub fn ordered_bank(&self) -> Name {
        format!("{}.ordered", self.bank).into()
    }

    /// The table in which this recorder looks up rows by an index.
    pub fn indexed(&self) -> Name {
        format!("{}.indexed", self.bank).into()
    }

    /// Another recorder may get there first.
    async fn create(&self, client: &Client) -> Result<Arc<ClusterMap>, Error> {
        let unless_taken = |result| match result {
            Err(Error::NotAttempted(NotAttempted::Invalid(Invalid::AlreadyExists(_)))) => Ok(()),
            other => other,
        };
        for table in &self.tables {
            unless_taken(client.create_table(table.clone()).await)?;
        }
        unless_taken(client.create_table(self.bank.clone()).await)?;
        unless_taken(client.create_ordered_table(self.ordered_bank(), None).await)?;
        unless_taken(client.create_table(self.indexed()).await)?;
        let (table, stream) = (self.timers.clone(), self.timer_changes.clone());
        unless_taken(client.create_table_with_changes(table, stream, Retention::default()).await)?;
        unless_taken(
            client.create_stream(self.bank_events.clone(), None, Retention::default()).await,
        )?;
        let most = client.map().settings.partitions;
        let relayed = self.relayed.clone();
        unless_taken(client.create_stream(relayed, Some(most.min(4)), Retention::default()).await)?;
        for (stream, span) in self.streams().into_iter().zip([most, most.min(5), most.min(2)]) {
            unless_taken(
                client.create_stream(stream.clone(), Some(span), Retention::default()).await,
            )?;
        }
        client.describe().await
    }
}

impl Clients {
    pub async fn connect(
        servers: &[String],
        settings: &ClientBuilder,
        naming: &Naming,
        out: &Path,
    ) -> Result<Arc<Self>> {
        let names = Names::new(naming);
        let map = wait::until("the run's tables and streams exist", || async {
            let map = names.create(&settings.clone().connect(servers).await?).await?;
            map.catalog.stream(&names.ledger).context("the map is behind")?;
            Ok(map)
        });
        let map = map.await?;
        let terms = Terms {
            clock_error: micros(naming.clock_error),
            tolerance: micros(TOLERANCE),
            id_window: micros(map.settings.id_window),
        };
        Ok(Arc::new(Self {
            recorder: Recorder::create(&out.join(format!("{}.jsonl", naming.recorder)), terms)?,
            names,
            libraries: (0..LIBRARIES).map(|_| settings.clone().with_map(map.clone())).collect(),
            nodes: servers
                .iter()
                .map(|address| Node::new(address, settings))
                .collect::<Result<_>>()?,
            map,
            written: Mutex::default(),
            name: naming.recorder.clone(),
            labels: AtomicU64::new(0),
        }))
    }

    /// Text that no recorder has used before.
    pub fn label(&self) -> String {
        format!("{}.{}", self.name, self.labels.fetch_add(1, Ordering::Relaxed))
    }

    pub fn any_library(&self, rng: &mut impl Rng) -> Route {
        Route::Library(rng.random_range(0..self.libraries.len()))
    }

    pub fn any_route(&self, rng: &mut impl Rng) -> Route {
        if rng.random_ratio(3, 4) {
            return self.any_library(rng);
        }
        let (node, direct) = (rng.random_range(0..self.nodes.len()), rng.random_ratio(1, 8));
        Route::Node { node, direct, coordinator: None }
    }

    pub fn partitions(&self, stream: &Name) -> impl Iterator<Item = StreamPartition> + use<> {
        (0..self.map.catalog.streams[stream].partitions).map(StreamPartition)
    }

    /// The future must be run to its end, or the call would be missing from the history.
    pub async fn call(&self, route: Route, request: Request, timeout: Duration) -> Response {
        if let Request::Batch(batch) = &request {
            self.written.lock().extend(batch.writes.iter().map(|write| write.key.clone()));
        }
        let transcript = transcribe::request(&request, &self.map.catalog);
        let sent = self.recorder.now();
        let (client, response) = match route {
            Route::Library(n) => {
                let call = self.libraries[n].call(request, timeout);
                let response = time::timeout(timeout + LATENESS_MAX, call)
                    .await
                    .unwrap_or(Response::Unknown(UnknownOutcome::TimedOut));
                (format_smolstr!("{}/library{n}", self.name), response)
            }
            Route::Node { node, direct, coordinator } => {
                let response = self.nodes[node]
                    .call(
                        request,
                        CallOptions {
                            timeout,
                            direct,
                            coordinator,
                            unconfirmed: false,
                            ticket: None,
                        },
                    )
                    .await;
                (format_smolstr!("{}/node{}", self.name, node + 1), response)
            }
        };
        self.recorder.write(&Record::Call(Call {
            client,
            sent,
            answered: self.recorder.now(),
            due: sent + micros(timeout + LATENESS_MAX),
            request: transcript,
            answer: transcribe::answer(&response),
        }));
        response
    }

    /// For a call that has just been answered, by a client that sets its own deadline or none.
    pub fn record(&self, client: &str, sent: Micros, request: record::Request, answer: Answer) {
        let (client, answered) = (format_smolstr!("{}/{client}", self.name), self.recorder.now());
        let call = Call { client, sent, answered, due: answered, request, answer };
        self.recorder.write(&Record::Call(call));
    }

    pub fn deliver(
        &self,
        reader: &str,
        group: Option<&Name>,
        (stream, partition): (&Name, StreamPartition),
        events: &[Stamped],
    ) {
        let delivered = |(offset, time, event): &Stamped| {
            // Kafka's clients see a producer's own timestamp in place of the cluster's.
            Delivered(*offset, event.created.map_or(*time, |it| it.0), payload::event_label(event))
        };
        let events: Vec<Delivered> = events.iter().map(delivered).collect();
        if !events.is_empty() {
            self.recorder.write(&Record::Delivery(Delivery {
                reader: format_smolstr!("{}/{reader}", self.name),
                group: group.cloned(),
                received: self.recorder.now(),
                log: transcribe::log(stream, partition),
                events,
            }));
        }
    }
}
