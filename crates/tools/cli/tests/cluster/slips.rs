//! A slip in a change of the metadata deletes nothing.

use std::time::Duration;

use kore_client::Error;
use kore_control::{FirstSend, MetadataChange, MetadataProposal, StreamChange};
use kore_model::{Compaction, Invalid, NotAttempted, Response, Retention, UnknownOutcome};

use crate::support::{Kore, STREAM, TABLE, key};

#[tokio::test]
async fn a_retention_with_no_age_or_a_size_of_0_is_refused() {
    let kore = Kore::start(1).await;
    let (client, usual) = (&kore.client, Retention::default());
    let no_age = Retention { age: Duration::ZERO, bytes: Some(10 << 30), ..usual };
    for retention in [no_age, Retention { bytes: Some(0), ..usual }] {
        let change = StreamChange { retention: Some(retention), ..StreamChange::default() };
        for result in [
            client.alter_stream(STREAM, change).await,
            client.create_stream("new", None, retention).await,
            client.create_table_with_changes("new", "changes", retention).await,
            client.create_ordered_table("new", Some(("changes".into(), retention))).await,
        ] {
            let Err(Error::NotAttempted(NotAttempted::Invalid(Invalid::Malformed(why)))) = result
            else {
                panic!("{retention:?} gave {result:?}")
            };
            assert!(why.contains("would delete every event"), "{why}");
        }
    }
    kore.run(&format!("stream alter {STREAM} --retention 0s")).failed(4, &["1 ms"]);
    assert_eq!(client.stream(&STREAM.into()).await.unwrap().retention, usual);

    let compaction = Some(Compaction { tombstone_age: Duration::ZERO, ..Compaction::default() });
    client.create_stream("compacted", None, Retention { compaction, ..usual }).await.unwrap();
    let stored = client.stream(&"compacted".into()).await.unwrap().retention.compaction;
    assert_eq!(stored, Some(Compaction::default()));
}

#[tokio::test]
async fn a_late_retry_of_a_drop_spares_the_new_table() {
    let kore = Kore::start(1).await;
    let change = MetadataChange::DropTable { name: TABLE.into() };
    let drop = MetadataProposal { token: 7, change, first_send: FirstSend::Undated };
    let send = async || kore.client.alter_cluster(drop.clone(), Duration::from_secs(60)).await;
    assert!(matches!(send().await, Response::Changed { .. }));
    kore.client.create_table(TABLE).await.unwrap();
    kore.client.put(key("order"), "paid").await.unwrap();
    let change = |_| {
        let proposal = MetadataProposal::new(0, MetadataChange::TrustDisks(false));
        kore.client.alter_cluster(proposal, Duration::from_secs(60))
    };
    for _ in 0..22 {
        futures::future::join_all((0..50).map(change)).await;
    }
    assert_eq!(send().await, Response::Unknown(UnknownOutcome::TooOld));
    assert_eq!(kore.value(&key("order")).await.unwrap(), "paid");
}
