//! One order update, as a payments gateway makes it: claim the idempotency key, move the order's
//! status on and publish the event, all in one commit.
//!
//! Start a cluster with `kore dev`, and give this the address of any node:
//!
//! ```sh
//! cargo run -p kore-client --example order_update -- HOST:PORT
//! ```

use std::time::Duration;

use futures::StreamExt;
use kore_client::{Client, Error, Start};
use kore_model::{
    Batch, Event, Expect, Found, Invalid, Key, Outcome, Refusal, Rejection, Retention,
};

const CLAIM_TTL: Duration = Duration::from_secs(24 * 3600);

#[tokio::main]
async fn main() -> Result<(), Error> {
    let client = Client::connect(std::env::args().skip(1)).await?;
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

async fn pay(client: &Client, idempotency_key: &str, order: &str) -> Result<String, Error> {
    let claim = Key::new("claims", idempotency_key.to_owned());
    let status = Key::new("orders", order.to_owned());
    loop {
        let seen = client.get(status.clone()).await?;
        let batch = Batch::new()
            .expect(claim.clone(), Expect::Absent)
            .expect(status.clone(), seen.map_or(Expect::Absent, |row| Expect::Version(row.version)))
            .put_with_ttl(claim.clone(), "paid", CLAIM_TTL)
            .put(status.clone(), "paid")
            .append("payments", Event::new("merchant/3", format!("{order} is paid")));

        match client.commit(batch).await {
            Outcome::Committed(receipt) => {
                let event = receipt.events[0];
                return Ok(format!("paid: partition {}, offset {}", event.partition, event.offset));
            }
            Outcome::Rejected(Rejection::ConditionFailed {
                condition: 0,
                found: Found::Present { value: Some(first), .. },
            }) => {
                return Ok(format!("a repeat of a request that was \"{}\"", first.escape_ascii()));
            }
            // The order changed after it was read. Nothing was applied, so read it again.
            Outcome::Rejected(Rejection::ConditionFailed { .. }) => {}
            Outcome::Rejected(why) => return Err(why.into()),
            Outcome::Refused(why) => return Err(why.into()),
            // The shopper may safely try again: if this did commit, it holds the claim.
            Outcome::Unknown(why) => return Err(why.into()),
        }
    }
}

fn unless_it_exists(created: Result<(), Error>) -> Result<(), Error> {
    match created {
        Err(Error::Refused(Refusal::Invalid(Invalid::AlreadyExists(_)))) => Ok(()),
        other => other,
    }
}
