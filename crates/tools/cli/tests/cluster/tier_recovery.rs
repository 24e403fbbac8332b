//! A majority is lost, with the only entries that listed some objects.

use std::time::Duration;

use kore_client::{Fetch, Start};
use kore_model::{Offset, StreamPartition};
use kore_s3::StoreCondition;

use crate::history::segments;
use crate::support::command::backup_dir;
use crate::support::{STREAM, until};
use crate::tier::{has_segments, start, total, write};

#[tokio::test]
#[should_panic(expected = "known issue 2211")]
async fn a_survivor_has_no_gap_where_an_unlisted_object_has_its_events() {
    let ((mut kore, s3), backups) = (start().await, backup_dir());
    until("all have the store", async || total(&kore, |it| it.is_usable.into()).await == 3).await;
    s3.set_condition(StoreCondition::Away);
    write(&kore, STREAM, 0..60).await;
    kore.settle().await;
    kore.run(&format!("backup create {}", backups.path().display())).text();
    // The log then no longer has the events.
    for _ in 0..40 {
        kore.client.put(kore.key_on(0, "filler"), vec![0; 100_000]).await.unwrap();
    }
    kore.settle().await;
    kore.nodes.stop(2);
    segments(&kore, 2).iter().for_each(|path| std::fs::remove_file(path).unwrap());
    s3.set_condition(StoreCondition::Well);
    until("they are in the tier", async || !(0..2).any(|it| has_segments(&kore.nodes, it))).await;
    (0..2).for_each(|node| kore.nodes.wipe(node).unwrap());

    kore.nodes.restart(2).unwrap();
    let recover = "cluster recover 1,2 --yes --timeout 5s";
    until("it has recovered", async || kore.run(recover).code == 0).await;
    assert_eq!(kore.end(0).await, Offset(60));
    let first = Fetch::new(STREAM, StreamPartition(0), Start::Offset(Offset(0)));
    let page = kore.client.with_timeout(Duration::from_secs(10)).fetch(first).await;
    assert!(page.is_ok(), "known issue 2211: {page:?}");
}
