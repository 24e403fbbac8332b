//! The timeouts of calls that take several round trips.

use std::time::Duration;

use futures::FutureExt;
use kore_client::{RetryPolicy, Start};
use tokio::time::timeout;

use crate::support::{Kore, STREAM, SlowLink, soon};

/// Both timers are of one task, and fire in order however busy the machine is.
#[tokio::test]
async fn a_join_and_the_opening_of_a_tail_end_within_their_timeout() {
    let (mut kore, limit) = (Kore::start(1).await, Duration::from_secs(2));
    let client = kore.client.with_timeout(limit);
    kore.nodes.freeze(0);
    let join = client.consumer("ledger", STREAM).join().map(|it| it.is_err());
    assert_eq!(timeout(limit + limit / 4, join).await, Ok(true));
    let tail = client.tail(STREAM, Start::OLDEST).map(|it| it.is_err());
    assert_eq!(timeout(limit + limit / 4, tail).await, Ok(true));
    kore.nodes.thaw(0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_processor_joins_although_its_round_trips_add_up_to_more_than_the_timeout() {
    let round_trip = Duration::from_millis(200);
    let kore = Kore::behind(SlowLink { delay: round_trip, bytes_per_second: f64::INFINITY }).await;
    for stream in [STREAM, "dead"] {
        kore.client.create_stream(stream, Some(1), Default::default()).await.unwrap();
    }
    let member = kore.client.with_timeout(4 * round_trip).consumer("ledger", STREAM);
    soon(member.start(Start::End).join_processor(RetryPolicy::new("dead"))).await.unwrap();
}
