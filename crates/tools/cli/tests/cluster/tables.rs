//! Keys, counters and expiry.

use std::time::{Duration, Instant};

use futures::future::join_all;
use kore_client::Error;
use kore_model::{
    AbortReason, Add, Batch, Expect, FoundState, Invalid, Key, Response, Row, limits,
};
use kore_wire::status::from_result;
use kore_wire::{CallResponse, pb};

use crate::support::{Kore, TABLE, key, until};

fn lost<T>(found: FoundState) -> Result<T, Error> {
    Err(AbortReason::ConditionFailed { condition: 0, found }.into())
}

#[tokio::test]
async fn versions_rise_through_overwrites_and_deletes() {
    let Kore { client, .. } = &Kore::start(3).await;
    assert_eq!(client.get(key("k")).await, Ok(None));
    let first = client.put(key("k"), "new").await.unwrap();
    let second = client.put(key("k"), "").await.unwrap();
    let row = Row { value: "".into(), version: second, expires: None };
    assert_eq!(client.get(key("k")).await, Ok(Some(row)));
    let third = client.delete(key("k")).await.unwrap();
    assert_eq!(client.get(key("k")).await, Ok(None));
    let fourth = client.put(key("k"), "again").await.unwrap();
    assert!([first, second, third, fourth].is_sorted_by(|a, b| a < b));
}

#[tokio::test]
async fn the_largest_key_and_value_fit() {
    let kore = Kore::start(3).await;
    let key = Key::new(TABLE, vec![0xff; limits::KEY_BYTES]);
    let value: Vec<u8> = (0..=u8::MAX).cycle().take(limits::VALUE_BYTES).collect();
    kore.client.put(key.clone(), value.clone()).await.unwrap();
    assert!(kore.value(&key).await.unwrap() == value);
}

#[tokio::test]
async fn a_failed_condition_says_what_it_found() {
    let Kore { client, .. } = &Kore::start(3).await;
    let set = |expect, value: &'static str| client.compare_and_set(key("k"), expect, value);
    assert_eq!(set(Expect::Present, "no").await, lost(FoundState::Absent));
    let old = set(Expect::Absent, "new").await.unwrap();
    set(Expect::Version(old), "authorised").await.unwrap();
    set(Expect::Value("authorised".into()), "paid").await.unwrap();
    let version = set(Expect::Present, "settled").await.unwrap();

    let found = |value| lost(FoundState::Present { version, value });
    assert_eq!(set(Expect::Absent, "no").await, found(Some("settled".into())));
    assert_eq!(set(Expect::Version(old), "no").await, found(None));
    assert_eq!(set(Expect::Value("paid".into()), "no").await, found(None));
}

#[tokio::test]
async fn a_claim_has_one_winner_and_the_losers_learn_who() {
    let kore = Kore::start(3).await;
    let claim = |n: u32| kore.client.compare_and_set(key("claim"), Expect::Absent, n.to_string());
    let mut answers = join_all((0..32).map(claim)).await;
    let winner = answers.iter().position(Result::is_ok).unwrap();
    let (version, value) = (answers.remove(winner).unwrap(), Some(winner.to_string().into()));
    assert_eq!(answers, vec![lost(FoundState::Present { version, value }); 31]);
}

#[tokio::test]
async fn a_counter_counts_every_add_and_keeps_its_bounds() {
    let kore = Kore::start(3).await;
    let add = |add| kore.client.add(key("stock"), add);
    assert_eq!(join_all([Add::unbounded(1); 20].map(add)).await, vec![Ok(None); 20]);

    let take = Add { delta: -3, floor: Some(0), ceiling: None };
    let answers = join_all([take; 10].map(add)).await;
    let mut sums: Vec<i64> = answers.iter().flatten().flatten().copied().collect();
    sums.sort_unstable();
    assert_eq!(sums, [2, 5, 8, 11, 14, 17]);

    let out_of_bounds = Err(AbortReason::OutOfBounds { write: 0, current: 2 }.into());
    assert_eq!(answers.iter().filter(|&answer| *answer == out_of_bounds).count(), 4);
    assert_eq!(add(Add { delta: 9, floor: None, ceiling: Some(10) }).await, out_of_bounds);
    assert_eq!(add(Add { delta: 8, floor: None, ceiling: Some(10) }).await, Ok(Some(10)));
    assert_eq!(kore.value(&key("stock")).await.unwrap(), "10");
}

#[tokio::test]
async fn a_key_outlives_its_ttl_and_then_goes_unless_it_was_overwritten() {
    let kore = Kore::start(3).await;
    let ttl = Duration::from_secs(2);
    let (spared, doomed) = (kore.key_on(0, "spared"), kore.key_on(0, "doomed"));
    kore.client.put_with_ttl(spared.clone(), "brief", ttl).await.unwrap();
    kore.client.put(spared.clone(), "lasting").await.unwrap();

    let sent = Instant::now();
    let old = kore.client.put_with_ttl(doomed.clone(), "brief", ttl).await.unwrap();
    until("it expires", async || kore.value(&doomed).await.is_none()).await;
    assert!(sent.elapsed() >= ttl, "it lived for only {:?}", sent.elapsed());

    assert_eq!(kore.value(&spared).await.unwrap(), "lasting");
    assert!(kore.client.compare_and_set(doomed, Expect::Absent, "new").await.unwrap() > old);
}

#[tokio::test]
async fn an_add_keeps_the_counters_expiry() {
    let Kore { client, .. } = &Kore::start(1).await;
    client.put_with_ttl(key("quota"), "1", Duration::from_secs(3600)).await.unwrap();
    let before = client.get(key("quota")).await.unwrap().unwrap();
    client.add(key("quota"), Add::unbounded(1)).await.unwrap();
    let after = client.get(key("quota")).await.unwrap().unwrap();
    assert!(before.expires.is_some() && after.version > before.version);
    assert_eq!((after.value, after.expires), ("2".into(), before.expires));
}

#[tokio::test]
async fn a_table_made_again_is_empty_and_its_neighbour_is_untouched() {
    let kore = Kore::start(3).await;
    let (admin, neighbour) = (kore.stranger().await, Key::new("refunds", "k"));
    admin.create_table("refunds").await.unwrap();
    kore.client.put(key("k"), "order").await.unwrap();
    kore.client.put(neighbour.clone(), "refund").await.unwrap();
    assert_eq!(kore.client.tables().await.unwrap(), [TABLE, "refunds"]);

    admin.drop_table(TABLE).await.unwrap();
    let unknown = Err(Invalid::UnknownTable(TABLE.into()).into());
    assert_eq!(kore.client.get(key("k")).await, unknown);
    admin.create_table(TABLE).await.unwrap();
    assert_eq!(kore.value(&key("k")).await, None);
    assert_eq!(kore.value(&neighbour).await.unwrap(), "refund");
}

#[tokio::test]
async fn a_write_straight_after_making_a_table_again_lands_in_the_new_one() {
    let kore = Kore::start(3).await;
    for round in 0..10 {
        kore.client.drop_table(TABLE).await.unwrap();
        kore.client.create_table(TABLE).await.unwrap();
        let keys: Vec<_> = (0..Kore::PARTITIONS).map(|p| kore.key_on(p, "k")).collect();
        let claim = |key: &Key| kore.client.compare_and_set(key.clone(), Expect::Absent, "v");
        for claimed in join_all(keys.iter().map(claim)).await {
            claimed.unwrap_or_else(|error| panic!("in round {round}: {error}"));
        }
        assert!(kore.client.get_many(keys).await.unwrap().iter().all(Option::is_some));
    }
}

#[tokio::test]
async fn a_leader_that_slept_through_the_remaking_of_a_table_does_not_write_to_the_old_one() {
    let mut kore = Kore::start(3).await;
    let key = kore.key_on(1, "k");
    for round in 0..5 {
        kore.settle().await;
        let mut sleeper = kore.plain(1).await;
        sleeper.describe(pb::DescribeRequest::default()).await.unwrap();
        kore.nodes.freeze(1);
        kore.client.drop_table(TABLE).await.unwrap();
        kore.client.create_table(TABLE).await.unwrap();

        let batch = Some(Batch::new().put(key.clone(), "new").into());
        let put = sleeper.batch(pb::BatchRequest { batch, options: None });
        let wake = async {
            tokio::time::sleep(Duration::from_millis(20)).await;
            kore.nodes.thaw(1);
        };
        let (answer, ()) = tokio::join!(put, wake);
        let response = CallResponse::try_from(from_result(answer).unwrap()).unwrap().response;
        kore.settle().await;
        if let Response::Final(Ok(_)) = response.ignoring_replay() {
            assert_eq!(kore.value(&key).await, Some("new".into()), "in round {round}");
        }
    }
}
