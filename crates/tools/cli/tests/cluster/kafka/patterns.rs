//! A costly pattern holds up only its own user.

use futures::{FutureExt, StreamExt, stream};

use super::kip848::join;
use super::security::SecureWire;
use super::wire::text;
use crate::support::{Kore, until};

#[tokio::test]
async fn other_groups_are_served_while_one_users_pattern_is_matched() {
    let kore = Kore::secured(1).await;
    let create = async |_| {
        let name = String::from_iter((0..249).map(|_| rand::random_range('5'..='9')));
        kore.client.create_stream(name, Some(1), Default::default()).await.unwrap();
    };
    stream::iter(0..1000).for_each_concurrent(50, create).await;
    let log_in = async |user| {
        let token = kore.create_user(user, "read:stream:* write:group:*").await;
        SecureWire::log_in(&kore, &token).await
    };
    let (mut guest, mut app) = (log_in("guest").await, log_in("app").await);
    let subscribe = |group, pattern: &str| {
        let join = join(group, "a").with_subscribed_topic_names(None);
        join.with_subscribed_topic_regex(Some(text(pattern)))
    };
    for (wire, group) in [(&mut guest, "guest"), (&mut app, "app")] {
        let plain = subscribe(group, "pay.*");
        until("it has joined", async || wire.call(1, &plain).await.error_code == 0).await;
    }

    // This takes billions of steps, and each of the other joins some thousands.
    let costly = subscribe("guest", "(.*){1000}[0-7].{20}x");
    let mut matching = Box::pin(guest.call(1, &costly));
    for n in 0..4 {
        assert!((&mut matching).now_or_never().is_none(), "join {n} had to wait for it");
        assert_eq!(app.call(1, &subscribe("app", &format!("pay.*|{n}"))).await.error_code, 0);
    }
}
