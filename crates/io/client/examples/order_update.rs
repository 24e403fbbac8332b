//! One order update, as a payments gateway makes it: claim the idempotency key, move the order's
//! status on and publish the event, all in one commit.
//!
//! Start a cluster with `kore dev`, and then:
//!
//! ```sh
//! cargo run -p kore-client --example order_update
//! ```

use std::time::Duration;

use kore_client::{
    Batch, Client, CommitError, Error, Event, Expect, FoundState, Invalid, Key, NotAttempted,
    Retention, Start, StreamExt,
};

const CLAIM_TTL: Duration = Duration::from_secs(24 * 3600);

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let server = std::env::args().nth(1).unwrap_or_else(|| "127.0.0.1:7420".into());
    let client = Client::connect([server]).await?;
    unless_it_exists(client.create_table("claims").await)?;
    unless_it_exists(client.create_table("orders").await)?;
    unless_it_exists(client.create_stream("payments", None, Retention::default()).await)?;
    let mut payments = client.tail("payments", Start::End).await?;

    // The shopper clicks twice, so the gateway gets one idempotency key in two requests.
    let order = format!("order/{:08x}", rand::random::<u32>());
    for _click in 0..2 {
        println!("{}", pay(&client, &format!("pay-{order}"), &order).await?);
    }

    if let Some(delivery) = payments.next().await.transpose()? {
        let value = delivery.record.event.value.unwrap_or_default();
        println!("a consumer got \"{}\"", value.escape_ascii());
    }
    Ok(())
}

async fn pay(client: &Client, idempotency_key: &str, order: &str) -> Result<String, CommitError> {
    let claim = Key::new("claims", idempotency_key.to_owned());
    let status = Key::new("orders", order.to_owned());
    // If the order changes after it has been read, `update` reads it again.
    let paid = client.update([status.clone()], |[_seen]| {
        Ok::<_, CommitError>(
            Batch::new()
                .expect(claim.clone(), Expect::Absent)
                .put_with_ttl(claim.clone(), "paid", CLAIM_TTL)
                .put(status.clone(), "paid")
                .append("payments", Event::new("merchant/3", format!("{order} is paid"))),
        )
    });
    match paid.await {
        Ok(committed) => {
            let event = committed.events[0];
            Ok(format!("paid: partition {}, offset {}", event.partition, event.offset))
        }
        Err(error) => match error.found() {
            Some(FoundState::Present { value: Some(first), .. }) if error.key() == Some(&claim) => {
                Ok(format!("a repeat of a request that was \"{}\"", first.escape_ascii()))
            }
            // The shopper may safely try again: if this did commit, it holds the claim.
            _ => Err(error),
        },
    }
}

fn unless_it_exists(created: Result<(), Error>) -> Result<(), Error> {
    match created {
        Err(Error::NotAttempted(NotAttempted::Invalid(Invalid::AlreadyExists(_)))) => Ok(()),
        other => other,
    }
}
