//! A replay gives a group only its own dead letters, and says why it cannot go on.

use bytes::Bytes;
use kore_client::{Batch, DeadLetter, Event, Fetch, Offset, Retention, Start, StreamPartition};

use crate::support::{Kore, noise, soon, until};

const FIRST: StreamPartition = StreamPartition(0);

async fn with_streams() -> Kore {
    let kore = Kore::start(1).await;
    for name in ["dead", "ledger.retry", "mailer.retry"] {
        kore.client.create_stream(name, Some(1), Retention::default()).await.unwrap();
    }
    kore
}

fn letter(group: &str, value: &'static str) -> Event {
    let letter = DeadLetter {
        stream: "payments".into(),
        partition: FIRST,
        offset: Offset(0),
        group: group.into(),
        attempts: 1,
        error: String::new(),
        event: Some(Event::new("key", value)),
    };
    letter.encode()
}

async fn give_up(kore: &Kore, group: &str, value: &'static str) {
    kore.client.append("dead", letter(group, value)).await.unwrap();
}

async fn values(kore: &Kore, stream: &str) -> Vec<Bytes> {
    let page = kore.client.fetch(Fetch::new(stream, FIRST, Start::OLDEST)).await.unwrap();
    page.records().map(|it| it.unwrap().event.value.unwrap()).collect()
}

#[tokio::test]
async fn each_group_gets_its_own_letters_once_from_a_stream_that_they_share() {
    let kore = with_streams().await;
    let replay = |flags: &str| kore.run(&format!("stream replay dead {flags}"));
    give_up(&kore, "ledger", "a").await;
    replay("--to mailer.retry --of mailer").failed(1, &["none is of mailer"]);
    replay("--to ledger.retry").text();

    give_up(&kore, "mailer", "b").await;
    replay("--to ledger.retry").failed(1, &["several groups (ledger, mailer)", "--of"]);
    give_up(&kore, "ledger", "c").await;
    for count in ["1 dead letter ", "0 dead letters "] {
        for group in ["ledger", "mailer"] {
            assert!(replay(&format!("--to {group}.retry --of {group}")).text().contains(count));
        }
    }

    give_up(&kore, "ledger", "d").await;
    kore.run("group reset dead.replay dead --to-offset 2").text();
    kore.run("stream trim dead --partition 0 --before 2 --yes").text();
    until("the stream is the ledger's", async || values(&kore, "dead").await.len() == 2).await;
    replay("--to ledger.retry").text();
    assert_eq!(values(&kore, "ledger.retry").await, ["a", "c", "d"]);
    assert_eq!(values(&kore, "mailer.retry").await, ["b"]);
}

#[tokio::test]
async fn a_replay_stops_exactly_at_an_event_that_is_no_letter() {
    let kore = with_streams().await;
    give_up(&kore, "ledger", "a").await;
    kore.client.append("dead", Event::new("key", "stray")).await.unwrap();
    give_up(&kore, "ledger", "b").await;
    let replay = || kore.run("stream replay dead --to ledger.retry");
    replay().failed(1, &["offset 1 of partition 0 is not a dead letter"]);
    kore.run("group reset dead.replay dead --skip 1").text();
    replay().text();
    assert_eq!(values(&kore, "ledger.retry").await, ["a", "b"]);
}

#[tokio::test]
async fn a_replay_to_a_full_stream_fails_and_names_it() {
    let kore = with_streams().await;
    give_up(&kore, "ledger", "a").await;
    kore.run("stream alter ledger.retry --quota 1MiB").text();
    let impatient = kore.client.with_timeout(std::time::Duration::from_secs(2));
    let names_it =
        |error: kore_client::Error| error.to_string().contains("`ledger.retry` has reached");
    until("the target is full", async || {
        impatient.append("ledger.retry", Event::new("", noise(200_000))).await.is_err_and(names_it)
    })
    .await;
    until("a replay names it", async || {
        let replay =
            impatient.replay_dead_letters("g".into(), "dead".into(), "ledger.retry".into());
        names_it(soon(replay).await.unwrap_err())
    })
    .await;
}

#[tokio::test]
async fn a_trim_of_replayed_letters_stops_no_replay_but_one_of_others_does() {
    let kore = with_streams().await;
    let replay = |group| kore.run(&format!("stream replay dead --to {group}.retry --of {group}"));
    let trim = async |before: u64| {
        kore.run(&format!("stream trim dead --partition 0 --before {before} --yes")).text();
        until("they are gone", async || values(&kore, "dead").await.is_empty()).await;
    };
    for round in 1..=3 {
        for group in ["ledger", "mailer"] {
            give_up(&kore, group, "a").await;
            assert!(replay(group).text().contains("1 dead letter "));
        }
        trim(2 * round).await;
    }
    give_up(&kore, "ledger", "b").await;
    give_up(&kore, "mailer", "c").await;
    replay("ledger").text();
    trim(8).await;
    give_up(&kore, "mailer", "d").await;
    replay("mailer").failed(1, &["offset 7 is no longer kept"]);
}

/// The first replay stands still from its first commit, while the stream becomes shared, or ceases to be.
#[tokio::test]
async fn a_paused_replay_repeats_nothing_that_a_second_one_has_sent() {
    for begins_shared in [false, true] {
        let kore = with_streams().await;
        if begins_shared {
            give_up(&kore, "mailer", "a").await;
        }
        let letters = Batch::new().append("dead", letter("ledger", "b")).events;
        for _ in 0..5 {
            let events = vec![letters[0].clone(); 1000];
            kore.client.commit(Batch { events, ..Batch::new() }).await.unwrap();
        }
        let replay = || {
            let (owner, target) = (Some("ledger".into()), "ledger.retry".into());
            kore.client.replay_dead_letters_of(owner, "g".into(), "dead".into(), target)
        };
        let end = async || kore.client.end_offset("ledger.retry", FIRST).await.unwrap();
        let mut first = std::pin::pin!(replay());
        while end().await == Offset(0) {
            assert!(futures::poll!(&mut first).is_pending());
        }
        if begins_shared {
            kore.run("stream replay dead --to mailer.retry --of mailer --group g").text();
            kore.run("stream trim dead --partition 0 --before 1 --yes").text();
            until("it is the ledger's", async || values(&kore, "dead").await[0] == "b").await;
        } else {
            give_up(&kore, "mailer", "a").await;
        }
        soon(replay()).await.unwrap();
        _ = soon(first).await;
        assert_eq!(end().await, Offset(5000), "{begins_shared}");
    }
}
