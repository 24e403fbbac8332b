//! A home has room for only so many batches, and all its callers share it.

use std::time::Duration;

use kore_commit::Plan;
use kore_model::{MintedId, PartitionId, RequestId, Response};

use crate::cluster::{Cluster, News, Seat};
use crate::notation::{self, CATALOG};

const HOME: PartitionId = PartitionId(0);

/// Nothing is ever delivered to p1, and 5,000 batches a second need it.
#[test]
fn batches_that_wait_for_a_silent_partition_leave_room_for_the_rest() {
    let (mut cluster, mut callers) = (Cluster::new(), 0..);
    let mut submit = |cluster: &mut Cluster, parts| {
        let caller = callers.next().expect("they never run out");
        let id = RequestId::Minted(MintedId::new(cluster.time(), HOME, caller as u64));
        let plan = Plan::new(&CATALOG, &notation::batch(parts).unwrap().with_id(id)).unwrap();
        cluster.submit(Seat::Leader(HOME), caller, plan, Duration::from_secs(5));
    };
    for _ in 0..30 {
        (0..500).for_each(|_| submit(&mut cluster, "put order@1 paid, emit paid@0"));
        cluster.now += Duration::from_millis(100);
        cluster.tick(Seat::Leader(HOME));
        cluster.news.clear();

        submit(&mut cluster, "emit other@0");
        cluster.commit(HOME);
        let last = cluster.news.pop();
        assert!(matches!(last, Some(News::Replied(_, Response::Verdict(Ok(_))))), "{last:?}");
    }
}
