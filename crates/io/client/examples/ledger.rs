//! A ledger that folds payments into balances exactly once, however its processes and the
//! cluster's nodes are killed or paused.
//!
//! A payment is an event whose key is an account, and whose value is a signed amount in decimal.
//! Start a cluster with `kore dev`, and then any number of these:
//!
//! ```sh
//! cargo run -p kore-client --example ledger
//! kore stream append payments 1250 --key merchant/3
//! kore table get balances merchant/3
//! ```

use std::collections::BTreeMap;
use std::time::Duration;

use clap::Parser;
use kore_client::{
    AbortReason, Add, Batch, Bytes, Client, CommitFailure, Consumer, ConsumerRecord, Error, Event,
    Invalid, Key, Name, NotAttempted, Retention,
};

#[derive(Parser)]
struct Args {
    #[arg(long, value_delimiter = ',', default_value = "127.0.0.1:7420")]
    servers: Vec<String>,
    #[arg(long, default_value = "payments")]
    stream: Name,
    #[arg(long, default_value = "ledger")]
    group: Name,
    #[arg(long, default_value = "balances")]
    table: Name,
    /// A stream to which each change of a balance is published, in the same commit
    #[arg(long)]
    postings: Option<Name>,
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    session_timeout: Duration,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Error> {
    let args = Args::parse();
    let client = Client::connect(&args.servers).await?;
    create_what_is_missing(&client, &args).await?;
    let builder = client.consumer(args.group.clone(), args.stream.clone()).name("ledger");
    let mut consumer = builder.session_timeout(args.session_timeout).join().await?;
    tokio::select! {
        failed = keep_books(&mut consumer, &args) => failed,
        _ = tokio::signal::ctrl_c() => consumer.leave().await,
    }
}

async fn keep_books(consumer: &mut Consumer, args: &Args) -> Result<(), Error> {
    let mut owned = Vec::new();
    loop {
        let payments = consumer.poll().await?;
        let partitions: Vec<_> = consumer.partitions().iter().map(|it| it.partition.0).collect();
        if partitions != owned {
            println!("assigned: {} holds {partitions:?}", consumer.member());
            owned = partitions;
        }
        // The sums and the offsets commit together or not at all. If they do not, the payments
        // come again, to this process or another. So there is nothing here to retry or undo.
        let Err(error) = consumer.commit(post(&payments, args)).await else { continue };
        match &error.failure {
            CommitFailure::Aborted(why @ AbortReason::Fenced { .. }) => println!("fenced: {why}"),
            CommitFailure::Aborted(why @ AbortReason::OffsetMoved { .. }) => {
                println!("overtaken: {why}")
            }
            CommitFailure::NotAttempted(why) if why.is_retryable() => {
                println!("not attempted: {why}")
            }
            CommitFailure::Unknown(why) => println!("unknown: {why}"),
            CommitFailure::Aborted(_) | CommitFailure::NotAttempted(_) => return Err(error.into()),
        }
    }
}

fn post(payments: &[ConsumerRecord], args: &Args) -> Batch {
    let mut sums = BTreeMap::<Bytes, i64>::new();
    for ConsumerRecord { partition, record } in payments {
        let posted = parse(&record.event).and_then(|(account, amount)| {
            let sum = sums.entry(account).or_default();
            sum.checked_add(amount).map(|total| *sum = total)
        });
        if posted.is_none() {
            println!("skipped: offset {} of partition {partition} is no payment", record.offset);
        }
    }
    sums.into_iter().fold(Batch::new(), |batch, (account, sum)| {
        let batch = batch.add(Key::new(args.table.clone(), account.clone()), Add::unbounded(sum));
        match &args.postings {
            Some(stream) => batch.append(stream.clone(), Event::new(account, sum.to_string())),
            None => batch,
        }
    })
}

fn parse(payment: &Event) -> Option<(Bytes, i64)> {
    let account = payment.key.clone().filter(|key| !key.is_empty())?;
    Some((account, str::from_utf8(payment.value.as_ref()?).ok()?.parse().ok()?))
}

async fn create_what_is_missing(client: &Client, args: &Args) -> Result<(), Error> {
    let unless_it_exists = |created| match created {
        Err(Error::NotAttempted(NotAttempted::Invalid(Invalid::AlreadyExists(_)))) => Ok(()),
        other => other,
    };
    let catalog = &client.map().catalog;
    if catalog.table(&args.table).is_err() {
        unless_it_exists(client.create_table(args.table.clone()).await)?;
    }
    for stream in args.postings.iter().chain([&args.stream]) {
        if catalog.stream(stream).is_err() {
            unless_it_exists(
                client.create_stream(stream.clone(), None, Retention::default()).await,
            )?;
        }
    }
    Ok(())
}
