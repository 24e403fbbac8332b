//! The program of `docs/tutorial.md`: a gateway that takes payments and refunds, and a ledger that
//! posts them to merchants' balances.

use std::collections::BTreeMap;
use std::time::Duration;

use clap::Parser;
use kore_client::{
    Add, Batch, Client, ConsumerRecord, Event, EventError, Expect, Key, RetryPolicy,
};

type Result<T, E = Box<dyn std::error::Error>> = std::result::Result<T, E>;

const DAY: Duration = Duration::from_secs(24 * 3600);

#[derive(Parser)]
enum Command {
    Pay { idempotency_key: String, order: String, merchant: String, cents: u32 },
    Refund { order: String },
    Ledger,
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    if let Err(error) = run(Command::parse()).await {
        eprintln!("error: {error}");
        std::process::exit(1);
    }
}

async fn run(command: Command) -> Result<()> {
    let servers = std::env::var("KORE_SERVERS").unwrap_or_else(|_| "127.0.0.1:7420".into());
    let client = Client::connect(servers.split(',')).await?;
    match command {
        Command::Pay { idempotency_key, order, merchant, cents } => {
            pay(&client, idempotency_key, order, merchant, cents).await
        }
        Command::Refund { order } => refund(&client, order).await,
        Command::Ledger => ledger(&client).await,
    }
}

async fn pay(
    client: &Client,
    key: String,
    order: String,
    merchant: String,
    cents: u32,
) -> Result<()> {
    let (claim, order) = (Key::new("claims", key), Key::new("orders", order));
    let batch = Batch::new()
        .expect(claim.clone(), Expect::Absent)
        .put_with_ttl(claim.clone(), order.bytes.clone(), DAY)
        .expect(order.clone(), Expect::Absent)
        .put(order, format!("paid {merchant} {cents}"))
        .append("payments", Event::new(merchant, cents.to_string()));
    match client.commit(batch).await {
        Ok(_) => println!("paid"),
        // A repeat fails both conditions, and the error names either one.
        Err(error) if error.found().is_some() && client.get(claim).await?.is_some() => {
            println!("a repeat of an earlier request")
        }
        Err(error) => return Err(error.into()),
    }
    Ok(())
}

async fn refund(client: &Client, order: String) -> Result<()> {
    let order = Key::new("orders", order);
    let refund = client.update([order.clone()], |[row]| -> Result<Batch> {
        let status = str::from_utf8(&row.ok_or("there is no such order")?.value)?;
        let ["paid", merchant, cents] = Vec::from_iter(status.split(' '))[..] else {
            return Err(format!("the order is {status}").into());
        };
        let event = Event::new(merchant.to_owned(), format!("-{cents}"));
        Ok(Batch::new().put(order.clone(), "refunded").append("payments", event))
    });
    refund.await?;
    println!("refunded");
    Ok(())
}

async fn ledger(client: &Client) -> Result<()> {
    let policy = RetryPolicy::new("payments.dead");
    let member = client.consumer("ledger", "payments").instance("ledger-0");
    let mut ledger = member.join_processor(policy).await?;
    loop {
        let progress = ledger.process(async |payments, _attempt| post(payments)).await?;
        if progress.processed > 0 {
            println!("posted {}", progress.processed);
        }
        for failure in progress.failures.iter().filter(|it| it.attempts == 1) {
            let next = if failure.is_dead { "dead letter" } else { "will retry" };
            println!("{next}: {}", failure.error);
        }
    }
}

fn post(payments: &[ConsumerRecord]) -> Result<Batch, EventError> {
    // A batch writes a key at most once, so first add up each merchant's payments.
    let mut sums = BTreeMap::<Key, i64>::new();
    for payment in payments {
        let (balance, cents) = parse(&payment.record.event)
            .ok_or_else(|| EventError::DeadLetter("it is no payment".into()))?;
        *sums.entry(balance).or_default() += cents;
    }
    Ok(sums.into_iter().fold(Batch::new(), |batch, (balance, sum)| {
        batch.expect(balance.clone(), Expect::Present).add(balance, Add::unbounded(sum))
    }))
}

fn parse(event: &Event) -> Option<(Key, i64)> {
    let cents: i64 = str::from_utf8(event.value.as_ref()?).ok()?.parse().ok()?;
    (cents.unsigned_abs() <= u32::MAX.into())
        .then_some((Key::new("balances", event.key.clone()?), cents))
}
