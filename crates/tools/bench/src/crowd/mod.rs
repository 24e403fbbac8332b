//! `kore bench crowd`: the most that one hot partition can serve to tailing readers.
//!
//! Writers append to one partition at a steady rate, one event to a batch. Readers who each want
//! all of it join in steps, until they no longer keep up.

mod digest;
mod reader;
mod summary;
mod writer;

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use humantime::parse_duration;
use kore_model::{Instant, Retention};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;

use self::digest::{Appended, Reading};
pub use self::summary::CrowdReport;
use self::summary::Step;
use crate::Error;
use crate::job::STREAM;
use crate::load::{Clock, Executor, Work};
use crate::measure::Latencies;
use crate::node_flags::{NodeFlags, between, size_between};
use crate::plan::cores;
use crate::run::{Meter, Testbed, own_cpu};
use crate::seeds::Seeds;
use kore_progress::Progress;

const APPENDS_PER_EXECUTOR: u64 = 40_000;
const WRITERS_PERIOD: Duration = Duration::from_micros(500);
const KEPT_BYTES: u64 = 512 << 20;

/// Find how many readers can tail one busy partition, and verify all that they are given
#[derive(Clone, Debug, clap::Args)]
#[command(after_help = "Examples:
  kore bench crowd --local 3
  kore bench crowd --local 3 --rate 10000 --event-bytes 10000 --readers 10,20,40")]
pub struct Crowd {
    /// Start a cluster of this many nodes, and delete it afterwards
    #[arg(long, value_name = "NODES", value_parser = between(1, 100))]
    local: usize,
    /// Events appended each second
    #[arg(long, default_value_t = 75_000, value_parser = clap::value_parser!(u64).range(1..))]
    rate: u64,
    /// The size of each event's value
    #[arg(long, default_value_t = 300, value_name = "SIZE")]
    #[arg(value_parser = size_between(16, 1_000_000))]
    event_bytes: usize,
    /// How many readers there are in each step
    #[arg(long, value_delimiter = ',', default_value = "25,50,100,150,200,300,400,500,600,800")]
    readers: Vec<usize>,
    /// How long to measure each step
    #[arg(long, default_value = "5s", value_parser = parse_duration)]
    duration: Duration,
    /// How long to wait before that, once its readers have joined
    #[arg(long, default_value = "2s", value_parser = parse_duration)]
    warm_up: Duration,
    #[command(flatten)]
    nodes: NodeFlags,
}

/// What one thread's clients have seen since it was last taken.
type Score = Arc<Mutex<Latencies>>;

/// Threads that do one kind of work, each with its score.
struct Side<T> {
    executors: Vec<(Executor, Score)>,
    work: Vec<Work<Result<T, kore_client::Error>>>,
}

/// What every writer and reader is given.
#[derive(Clone, Debug)]
struct Brief {
    seeds: Seeds,
    clock: Clock,
    is_over: watch::Receiver<bool>,
}

impl Crowd {
    /// Cleans up after itself, on Ctrl-C too.
    pub async fn run(self) -> Result<CrowdReport, Error> {
        tokio::select! {
            biased;
            _ = tokio::signal::ctrl_c() => Err(Error::Interrupted),
            crowd_report = self.measure() => crowd_report,
        }
    }

    async fn measure(self) -> Result<CrowdReport, Error> {
        let testbed = Testbed::start(&self.nodes.clone().local(self.local), 0, None)?;
        let seeds = testbed.seeds().await?;
        let client = seeds.connect().await.map_err(Error::cannot("reach the cluster"))?;
        let retention = Retention { bytes: Some(KEPT_BYTES), ..Retention::default() };
        let created = client.create_stream(STREAM, Some(1), retention).await;
        created.map_err(Error::cannot("create the stream"))?;

        let (end, is_over) = watch::channel(false);
        let brief = Brief { seeds, clock: Clock::start(), is_over };
        let executors = self.rate.div_ceil(APPENDS_PER_EXECUTOR);
        let mut writers =
            Side::<Vec<Appended>>::open("writer", executors as usize, WRITERS_PERIOD)?;
        let rate = self.rate as f64 / executors as f64;
        writers.grow(executors as usize, |it| {
            writer::write(brief.clone(), it, rate, self.event_bytes)
        });
        let mut readers = Side::<Reading>::open("reader", cores().div_ceil(2), Duration::ZERO)?;

        let (progress, mut meter, mut steps) = (Progress::new(), Meter::new(client), Vec::new());
        let mut read = async || (meter.read().await, own_cpu(), brief.clock.now() - Instant(0));
        // With no readers first, to learn what the appends cost by themselves.
        for &count in [0].iter().chain(&self.readers) {
            readers.grow(count, |score| reader::read(brief.clone(), score));
            sleep(self.warm_up).await;
            let (first, ..) = (read().await, writers.take(), readers.take());
            sleep(self.duration).await;
            let (last, appends, deliveries) = (read().await, writers.take(), readers.take());
            let step = Step::new(
                readers.work.len(),
                self.event_bytes,
                [first, last],
                &appends,
                &deliveries,
                steps.first(),
            );
            progress.say(format_args!("{step}"));
            steps.push(step);
            if count > 0 && !step.kept_up {
                break;
            }
        }

        end.send_replace(true);
        let appended = try_join_all(writers.work).await.map_err(Error::cannot("append"))?;
        let readings = try_join_all(readers.work).await.map_err(Error::cannot("tail"))?;
        testbed.cluster.lock().check()?;
        let findings = digest::judge(appended.concat(), &readings);
        Ok(CrowdReport::new(self.rate, self.event_bytes, steps, findings))
    }
}

impl<T: Send + 'static> Side<T> {
    fn open(name: &str, executors: usize, period: Duration) -> Result<Self, Error> {
        let open = |_| Ok((Executor::open(name, period, &[])?, Score::default()));
        Ok(Self {
            executors: (0..executors).map(open).collect::<Result<_, Error>>()?,
            work: Vec::new(),
        })
    }

    fn grow<F>(&mut self, count: usize, work: impl Fn(Score) -> F)
    where
        F: Future<Output = Result<T, kore_client::Error>> + Send + 'static,
    {
        for (executor, score) in self.executors.iter().cycle().take(count).skip(self.work.len()) {
            self.work.push(executor.start(work(score.clone())));
        }
    }

    fn take(&self) -> Latencies {
        let mut all = Latencies::default();
        for (_, score) in &self.executors {
            let taken = std::mem::take(&mut *score.lock());
            all.absorb(&taken);
        }
        all
    }
}
