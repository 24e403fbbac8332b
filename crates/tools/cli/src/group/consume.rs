//! Reading a stream as a member of a group.

use std::time::Duration;
use std::{io, thread};

use kore_client::{Client, Consumer, ConsumerBuilder, ConsumerRecord, Start};
use kore_model::{Name, Timestamp};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;

use crate::failure::Failure;
use crate::output::{Output, count, note};
use crate::stream::{Line, parse_time};

const COMMIT_INTERVAL: Duration = Duration::from_secs(1);
const STOP_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct Consume {
    group: Name,
    stream: Name,
    /// Where the group has no committed offset, start at this time [default: the oldest event]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<Timestamp>,
    /// Leave after this many events
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    /// Join as a static member, and take over the partitions of the member that has this name
    #[arg(long, value_name = "NAME")]
    instance: Option<Name>,
}

impl Consume {
    pub async fn run(self, client: &Client, output: Output) -> Result<(), Failure> {
        let joining = client.consumer(self.group.clone(), self.stream.clone()).name("kore-cli");
        let joining = joining.start(self.since.map_or(Start::OLDEST, Start::Time));
        let joining = self.instance.iter().cloned().fold(joining, ConsumerBuilder::instance);
        // Poll one event at a time, so that no offset is committed before its event is printed.
        let mut consumer =
            joining.events_per_poll(1).auto_commit_interval(COMMIT_INTERVAL).join().await?;
        let stop = watch_for_stop()?;
        let printed = tokio::select! {
            printed = self.print(&mut consumer, output) => printed,
            _ = stop => Ok(()),
        };
        let left = consumer.leave().await;
        printed.and(left.map_err(Failure::from))
    }

    async fn print(&self, consumer: &mut Consumer, output: Output) -> Result<(), Failure> {
        let (mut wanted, mut held) = (self.limit.unwrap_or(usize::MAX), 0);
        while wanted > 0 {
            match consumer.poll().await?.pop() {
                Some(ConsumerRecord { partition, record }) => {
                    output
                        .print(&Line::new(partition, record))
                        .inspect_err(|_| consumer.rewind())?;
                    wanted -= 1;
                    // A poll that has events at hand lets no heartbeat, commit or signal through.
                    tokio::task::yield_now().await;
                }
                None if held == consumer.partitions().len() => {}
                None => {
                    held = consumer.partitions().len();
                    note(format!("Reading {} of {}.", count(held, "partition"), self.stream));
                }
            }
        }
        Ok(())
    }
}

/// Reports SIGINT or SIGTERM, and ends the process if that then takes too long. It needs a thread of its
/// own, because a write to a full pipe blocks the command's.
fn watch_for_stop() -> io::Result<oneshot::Receiver<()>> {
    let (stop, stopped) = oneshot::channel();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let (mut interrupt, mut terminate) = {
        let _inside = runtime.enter();
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?)
    };
    thread::spawn(move || {
        runtime.block_on(async {
            tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
        });
        _ = stop.send(());
        thread::sleep(STOP_TIMEOUT);
        // A message could block on the same pipe.
        std::process::exit(1);
    });
    Ok(stopped)
}
