//! Compares the libraries on the main job. They take turns on one cluster, so that a change in the
//! machine's other load affects them alike.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use kore_client::Client;
use kore_local::{Cluster, Options};
use kore_model::Retention;
use kore_sdk_tests::messages::{Op, OrdersJob, OrdersResult};

use crate::driver::{Access, Driver, GivenToken, Library, cpu_time};

const TABLE: &str = "orders";
/// A run counts towards capacity only within the main job's limits on the 99th percentiles.
const ACKNOWLEDGED_WITHIN_US: u64 = 20_000;
const DELIVERED_WITHIN_US: u64 = 50_000;

/// Run the main job from each library, and compare their capacity and CPU time with the first's
#[derive(clap::Args)]
pub struct Args {
    /// The `kore` program
    #[arg(long)]
    kore: PathBuf,
    /// NAME=COMMAND, once for each library
    #[arg(long = "driver", required = true)]
    libraries: Vec<Library>,
    /// The numbers of concurrent updates to try, in each process
    #[arg(long, value_delimiter = ',', default_value = "32,128,512")]
    workers: Vec<usize>,
    /// How many drivers of a library run at once, each with its own stream
    #[arg(long, default_value_t = 1)]
    processes: usize,
    /// Runs of each library at each number of workers. The median counts
    #[arg(long, default_value_t = 3)]
    repeats: usize,
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    duration: Duration,
    #[arg(long, default_value_t = 4)]
    groups: usize,
    #[arg(long, default_value_t = 512)]
    partitions: u32,
    /// [default: as `kore serve` chooses]
    #[arg(long)]
    raft_groups: Option<u32>,
    /// Confine the drivers to these cores, written as for `taskset -c`
    #[arg(long)]
    client_cores: Option<String>,
    /// Use TLS and a token
    #[arg(long)]
    secure: bool,
}

/// One run of one library.
#[derive(Clone, Copy, Default)]
struct Run {
    rate: f64,
    p50_us: u64,
    p99_us: u64,
    delivery_p99_us: u64,
    client_cpu_us: f64,
    node_cpu_us: f64,
}

struct Testbed {
    cluster: Cluster,
    admin: Client,
    streams: usize,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let (partitions, secure) = (self.partitions, self.secure);
        let options = Options {
            partitions,
            raft_groups: self.raft_groups,
            secure,
            has_kafka: false,
            ..Options::new(&self.kore)
        };
        let cluster = Cluster::start(options)?;
        let files = secure.then(|| (cluster.ca_file(), cluster.root_token_file()));
        let (ca, token) = files.clone().unzip();
        let admin = Client::builder().with_files(ca, token)?.connect(cluster.addresses()).await?;
        admin.create_table(TABLE).await?;
        let login = files.map(|(ca, token)| (ca, GivenToken::File(token)));
        let access = Access { servers: cluster.addresses(), login };
        let mut testbed = Testbed { cluster, admin, streams: 0 };

        let mut drivers = Vec::new();
        for mut library in self.libraries.clone() {
            let pin = self.client_cores.iter().flat_map(|cores| ["taskset", "-c", cores]);
            library.command.splice(..0, pin.map(String::from));
            let start = |_| Driver::start(&library, &access);
            let processes = try_join_all((0..self.processes).map(start)).await?;
            self.measure(&mut testbed, &processes, self.workers[0]).await?;
            drivers.push(processes);
        }
        println!(
            "library       workers  updates/s  p50 ms  p99 ms  delivery p99 ms  client CPU µs  nodes' CPU µs"
        );
        let mut medians = vec![Vec::new(); drivers.len()];
        for &workers in &self.workers {
            let mut runs = vec![Vec::new(); drivers.len()];
            for nth in (0..drivers.len()).cycle().take(self.repeats * drivers.len()) {
                runs[nth].push(self.measure(&mut testbed, &drivers[nth], workers).await?);
            }
            for ((library, mut runs), medians) in self.libraries.iter().zip(runs).zip(&mut medians)
            {
                runs.sort_by(|a, b| a.rate.total_cmp(&b.rate));
                let median = runs[runs.len() / 2];
                median.print(&library.name, workers);
                medians.push(median);
            }
        }
        self.summarize(&medians);
        Ok(testbed.cluster.check()?)
    }

    async fn measure(
        &self,
        testbed: &mut Testbed,
        drivers: &[Driver],
        workers: usize,
    ) -> Result<Run> {
        let mut streams = Vec::new();
        for _ in drivers {
            testbed.streams += 1;
            let stream = format!("payments{}", testbed.streams);
            testbed.admin.create_stream(stream.clone(), None, Retention::default()).await?;
            streams.push(stream);
        }
        let cpu = || -> Result<(Duration, Duration)> {
            let nodes = testbed.cluster.pids().into_iter().map(cpu_time).sum::<Result<_>>()?;
            Ok((drivers.iter().map(Driver::cpu_time).sum::<Result<_>>()?, nodes))
        };
        let (groups, duration_ms) = (self.groups, self.duration.as_millis() as u64);
        let job = |stream: &String| {
            let (table, stream) = (TABLE.into(), stream.clone());
            Op::Orders(OrdersJob { table, stream, workers, groups, duration_ms })
        };
        let before = cpu()?;
        let running = drivers.iter().zip(&streams).map(|(driver, stream)| driver.ok(job(stream)));
        let results: Vec<OrdersResult> = try_join_all(running).await?;
        let after = cpu()?;
        for stream in streams {
            testbed.admin.drop_stream(stream).await?;
        }
        let updates = results.iter().map(|it| it.updates).sum::<u64>() as f64;
        let worst =
            |figure: fn(&OrdersResult) -> u64| results.iter().map(figure).max().unwrap_or(0);
        Ok(Run {
            rate: updates * 1e6 / worst(|it| it.elapsed_us) as f64,
            p50_us: worst(|it| it.p50_us),
            p99_us: worst(|it| it.p99_us),
            delivery_p99_us: worst(|it| it.delivery_p99_us),
            client_cpu_us: (after.0 - before.0).as_micros() as f64 / updates,
            node_cpu_us: (after.1 - before.1).as_micros() as f64 / updates,
        })
    }

    fn summarize(&self, medians: &[Vec<Run>]) {
        let best = |runs: &[Run], counts: fn(&Run) -> bool| {
            let runs = runs.iter().copied().filter(counts);
            runs.max_by(|a, b| a.rate.total_cmp(&b.rate)).unwrap_or_default()
        };
        let figures = |runs: &[Run]| (best(runs, Run::is_in_time).rate, best(runs, |_| true));
        let (base_capacity, base_peak) = figures(&medians[0]);
        println!(
            "\nCapacity is the best rate with 99% of updates in 20 ms and of deliveries in 50 ms."
        );
        println!("library       capacity  ratio  peak rate  ratio  client CPU µs at peak");
        for (library, runs) in self.libraries.iter().zip(medians) {
            let (capacity, peak) = figures(runs);
            let ratio = |rate: f64, base: f64| match base > 0.0 {
                true => format!("{:.2}", rate / base),
                false => "-".into(),
            };
            println!(
                "{:12} {capacity:9.0} {:>6} {:10.0} {:>6} {:22.1}",
                library.name,
                ratio(capacity, base_capacity),
                peak.rate,
                ratio(peak.rate, base_peak.rate),
                peak.client_cpu_us,
            );
        }
    }
}

impl Run {
    fn is_in_time(&self) -> bool {
        self.p99_us <= ACKNOWLEDGED_WITHIN_US && self.delivery_p99_us <= DELIVERED_WITHIN_US
    }

    fn print(&self, library: &str, workers: usize) {
        let [p50, p99, delivery] =
            [self.p50_us, self.p99_us, self.delivery_p99_us].map(|us| us as f64 / 1e3);
        let Self { rate, client_cpu_us, node_cpu_us, .. } = self;
        println!(
            "{library:12} {workers:8} {rate:10.0} {p50:7.1} {p99:7.1} {delivery:16.1} {client_cpu_us:14.1} {node_cpu_us:14.1}"
        );
    }
}
