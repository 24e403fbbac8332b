//! What the Rust client tells an application whose call did not succeed.

use std::time::Duration;

use kore_client::{
    Batch, Client, CommitError, CommitFailure, Error, Expect, FoundState, Invalid, Key, RequestId,
};
use kore_local::Options;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::support::command::{command, finish};
use crate::support::{Kore, key, until};

#[tokio::test]
async fn an_abort_names_its_key_and_its_request_and_a_mistyped_table_is_an_error() {
    let kore = Kore::start(1).await;
    let claim = |value: &'static str| {
        Batch::new()
            .expect(key("other"), Expect::Absent)
            .expect(key("claim"), Expect::Absent)
            .put(key("claim"), value)
    };
    let won = kore.client.commit(claim("first")).await.unwrap();
    let again = kore.client.commit(claim("first").with_id(won.id.clone().unwrap())).await;
    assert_eq!(again.map(|it| (it.is_replay, it.receipt)), Ok((true, won.receipt)));

    let lost = kore.client.commit(claim("secret")).await.unwrap_err();
    assert_eq!(lost.key(), Some(&key("claim")));
    assert!(
        matches!(lost.found(), Some(FoundState::Present { value: Some(it), .. }) if it == "first")
    );
    let said = format!("request {} was aborted by `claim` in orders", lost.id().unwrap());
    assert!(
        lost.to_string().starts_with(&said) && !format!("{lost:?}").contains("secret"),
        "{lost}"
    );

    let unknown = Invalid::UnknownTable("ordres".into());
    assert_eq!(kore.client.get(Key::new("ordres", "k")).await, Err(unknown.into()));
}

#[tokio::test]
async fn the_batch_of_an_unknown_outcome_can_be_sent_again() {
    let mut kore = Kore::start(1).await;
    let batch = Batch::new().expect(key("k"), Expect::Absent).put(key("k"), "v");
    kore.nodes.freeze(0);
    let impatient = kore.client.with_timeout(Duration::from_millis(200));
    let error = impatient.commit(batch).await.unwrap_err();
    kore.nodes.thaw(0);
    assert!(error.is_unknown(), "{error}");
    let committed = kore.client.commit(error.batch().clone()).await.unwrap();
    assert_eq!(committed.id.as_ref(), error.id());
}

#[tokio::test]
async fn concurrent_updates_lose_no_write() {
    let kore = Kore::start(3).await;
    let keys = [kore.key_on(0, "a"), kore.key_on(1, "b")];
    let mut writers = JoinSet::new();
    for _ in 0..8 {
        let (client, keys) = (kore.client.clone(), keys.clone());
        writers.spawn(async move {
            for _ in 0..5 {
                // Each key grows by one byte, from the other key's value.
                let grown = |row: Option<&kore_client::Row>| {
                    vec![0; row.map_or(0, |it| it.value.len()) + 1]
                };
                let swap = client.update(keys.clone(), |[a, b]| {
                    Ok::<_, CommitError>(
                        Batch::new().put(keys[0].clone(), grown(b)).put(keys[1].clone(), grown(a)),
                    )
                });
                swap.await.unwrap();
            }
        });
    }
    writers.join_all().await;
    assert_eq!(kore.value(&keys[0]).await.unwrap().len(), 40);

    let own_condition = Batch::new().expect(keys[1].clone(), Expect::Absent);
    let update =
        |batch: Batch| kore.client.update([key("c")], move |_| Ok::<_, CommitError>(batch.clone()));
    assert_eq!(update(own_condition).await.unwrap_err().key(), Some(&keys[1]));
    let with_id = Batch::new().with_id(RequestId::undated("id".into(), Duration::from_secs(1)));
    assert!(matches!(update(with_id).await.unwrap_err().failure, CommitFailure::NotAttempted(_)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_behind_a_port_forward_is_told_what_it_cannot_reach() {
    let hidden = kore_local::reserve().unwrap();
    let advertised = format!("--advertise={}", hidden.address);
    let nodes =
        kore_local::Cluster::launch(Options { flags: vec![advertised], ..Kore::options(1) })
            .unwrap();
    let forward = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (seed, node) = (forward.local_addr().unwrap(), nodes.address(0).to_owned());
    tokio::spawn(async move {
        while let Ok((mut near, _)) = forward.accept().await {
            let Ok(mut far) = TcpStream::connect(&node).await else { continue };
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    until("the client names the address", async || {
        let error = Client::connect([seed]).await.unwrap_err();
        matches!(error, Error::AdvertisedUnreachable { advertised, .. } if advertised == hidden.address)
    }).await;
    finish(&mut command(&format!("table list --timeout 60s --servers {seed}")))
        .failed(4, &[&hidden.address, "--advertise"]);
}

#[tokio::test]
async fn a_client_whose_clock_is_an_hour_off_can_write() {
    let Some(library) = kore_local::libfaketime() else {
        return kore_local::skip_test_without("libfaketime");
    };
    let kore = Kore::start(1).await;
    for offset in ["+1h", "-1h"] {
        let mut put = kore.command("table put orders k v");
        put.env("LD_PRELOAD", &library).env("FAKETIME", offset);
        finish(put.env("FAKETIME_DONT_FAKE_MONOTONIC", "1")).text();
    }
}
