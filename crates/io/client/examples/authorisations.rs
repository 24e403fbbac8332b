//! A card authorisation that expires unless it is captured, with no scheduler and no periodic scan.
//!
//! A hold is a key with a TTL, in a table that has a change stream. Capturing deletes the key if it
//! is still there. Otherwise it expires, and a consumer of the stream returns the money. Each hold
//! ends in exactly one of the two ways, whichever process or node fails.
//!
//! ```sh
//! cargo run -p kore-client --example authorisations -- HOST:PORT
//! ```

use std::time::Duration;

use kore_client::{Client, Consumer, Error};
use kore_model::changes::{Change, ChangeKind};
use kore_model::{Add, Batch, Expect, Invalid, Key, NotAttempted, Outcome, Retention};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Error> {
    let server = std::env::args().nth(1).unwrap_or("127.0.0.1:7420".into());
    play(&Client::connect([server]).await?).await
}

pub async fn play(client: &Client) -> Result<(), Error> {
    let retention = Retention::default();
    unless_it_exists(client.create_table_with_changes("holds", "hold-changes", retention).await)?;
    unless_it_exists(client.create_table("cards").await)?;
    client.put(card(), "100").await?;

    let first = authorise("order/1", 30, Duration::from_secs(3600));
    println!("hold 30 for order 1, for an hour: {}", say(client.commit_outcome(first).await));
    let second = authorise("order/2", 45, Duration::from_secs(1));
    println!("hold 45 for order 2, for a second: {}", say(client.commit_outcome(second).await));
    println!("capture order 1: {}", say(client.commit_outcome(capture("order/1")).await));

    // A real service would run this for ever, in any number of processes.
    let mut consumer = client.consumer("release-holds", "hold-changes").join().await?;
    while release_expired(&mut consumer).await? == 0 {}
    consumer.leave().await?;

    println!("capture order 2: {}", say(client.commit_outcome(capture("order/2")).await));
    let available = client.get(card()).await?.expect("the card exists").value;
    println!("available: {}", available.escape_ascii());
    Ok(())
}

fn card() -> Key {
    Key::new("cards", "ann")
}

fn hold(order: &str) -> Key {
    Key::new("holds", order.to_owned())
}

/// Takes the money and sets the timer, in one commit.
fn authorise(order: &str, amount: i64, ttl: Duration) -> Batch {
    Batch::new()
        .expect(hold(order), Expect::Absent)
        .add(card(), Add { delta: -amount, floor: Some(0), ceiling: None })
        .put_with_ttl(hold(order), amount.to_string(), ttl)
}

/// Cancels the timer. The condition fails if it has fired, or is due to.
fn capture(order: &str) -> Batch {
    Batch::new().expect(hold(order), Expect::Present).delete(hold(order))
}

/// Returns the money of the holds that have expired, and says how many there were. The refund
/// commits with the group's offsets, so it is made exactly once.
async fn release_expired(consumer: &mut Consumer) -> Result<usize, Error> {
    let (mut orders, mut total) = (Vec::new(), 0);
    for received in consumer.poll().await? {
        let Some(change) = Change::parse(&received.record.event) else { continue };
        if let ChangeKind::Expire { value: Some(amount), .. } = change.kind {
            total += String::from_utf8_lossy(&amount).parse::<i64>().expect("a hold is an amount");
            orders.push(change.key);
        }
    }
    let refund = match total {
        0 => Batch::new(),
        _ => Batch::new().add(card(), Add::unbounded(total)),
    };
    // If this does not commit, the same events come again.
    let Ok(_) = consumer.commit(refund).await else { return Ok(0) };
    orders.iter().for_each(|order| println!("{} expired, and is released", order.escape_ascii()));
    Ok(orders.len())
}

fn say(outcome: Outcome) -> String {
    match outcome {
        Outcome::Committed(_) => "committed".into(),
        Outcome::Aborted(why) => format!("aborted, as {why}"),
        Outcome::NotAttempted(why) => format!("not attempted: {why}"),
        Outcome::Unknown(why) => format!("unknown: {why}"),
    }
}

fn unless_it_exists(created: Result<(), Error>) -> Result<(), Error> {
    match created {
        Err(Error::NotAttempted(NotAttempted::Invalid(Invalid::AlreadyExists(_)))) => Ok(()),
        other => other,
    }
}
