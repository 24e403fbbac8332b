//! A home has room for only so many batches, and all its callers share it.

use std::time::Duration;

use kore_commit::Plan;
use kore_model::{MintedId, PartitionId, RequestId, Response};

use crate::cluster::{Caller, Cluster, News, Seat};
use crate::notation::{self, CATALOG};

const HOME: PartitionId = PartitionId(0);

/// Nothing is ever delivered to p1.
#[test]
fn batches_that_wait_for_a_silent_partition_leave_room_for_the_rest() {
    crowd_in(Cluster::new(), "put order@1 paid, emit paid@0");
}

/// The key is held for a batch whose home, p1, is never heard from again.
#[test]
fn batches_that_wait_for_a_locked_key_leave_room_for_the_rest() {
    let mut cluster = Cluster::new();
    submit(&mut cluster, PartitionId(1), 0, "put order@0 paid, emit paid@1");
    let Some(News::Sent(prepare)) = cluster.news.pop() else { panic!("it sent no Prepare") };
    cluster.deliver(Seat::Leader(HOME), prepare);
    cluster.commit(HOME);
    crowd_in(cluster, "put order@0 cancelled");
}

/// 5,000 batches a second that cannot finish, and now and then one that can.
fn crowd_in(mut cluster: Cluster, stuck: &str) {
    let mut callers = 1..;
    for _ in 0..30 {
        callers.by_ref().take(500).for_each(|caller| submit(&mut cluster, HOME, caller, stuck));
        while cluster.commit(HOME).is_some() {}
        cluster.now += Duration::from_millis(100);
        cluster.tick(Seat::Leader(HOME));
        while cluster.commit(HOME).is_some() {}
        cluster.news.clear();

        submit(&mut cluster, HOME, callers.next().expect("they never run out"), "emit other@0");
        cluster.commit(HOME);
        let last = cluster.news.pop();
        assert!(matches!(last, Some(News::Replied(_, Response::Verdict(Ok(_))))), "{last:?}");
    }
}

fn submit(cluster: &mut Cluster, home: PartitionId, caller: Caller, parts: &str) {
    let id = RequestId::Minted(MintedId::new(cluster.time(), home, caller as u64));
    let plan = Plan::new(&CATALOG, &notation::batch(parts).unwrap().with_id(id)).unwrap();
    cluster.submit(Seat::Leader(home), caller, plan, Duration::from_secs(5));
}
