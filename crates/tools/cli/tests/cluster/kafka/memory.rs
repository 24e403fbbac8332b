//! No request of Kafka's makes a node hold memory that nothing counts.

use std::time::Duration;

use futures::future::{join_all, select_all};
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::create_topics_request::CreatableTopic;
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::offset_commit_request::*;
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestGroup;
use kafka_protocol::messages::*;
use kore_local::Options;
use kore_model::{Batch, Event, NotAttempted, Outcome};
use tokio::io::AsyncReadExt;

use super::kip848::{configure, join};
use super::transactions::{init, insist, offset_commit, transactional};
use super::wire::*;
use crate::support::{Kore, STREAM, key, noise, soon, until};

const PARTITIONS: i32 = 200;

async fn start(memory_limit: &str) -> (Kore, Wire) {
    let (flags, partitions) = (vec![format!("--memory-limit={memory_limit}")], PARTITIONS as u32);
    let options = Options { flags, partitions, reserves_http: true, ..Kore::options(1) };
    let kore = Kore::start_with(options).await;
    let wire = Wire::to(&kore, 0).await;
    (kore, wire)
}

async fn peak_mib(kore: &Kore) -> u64 {
    kore.client.node_status(kore.nodes.address(0)).await.unwrap().peak_rss_bytes >> 20
}

async fn assert_takes_under(mib: u64, kore: &Kore, work: impl Future) {
    let before = peak_mib(kore).await;
    work.await;
    let growth = peak_mib(kore).await.saturating_sub(before);
    assert!(growth < mib, "the node grew by {growth} MiB");
}

#[tokio::test]
async fn a_produce_takes_little_memory_for_each_partition_that_it_names() {
    let (kore, mut wire) = start("1GiB").await;
    let mut request = produce(0, batch(&events([0])));
    let named = &mut request.topic_data[0].partition_data;
    *named = Vec::from_iter((0..30_000).map(|it| named[0].clone().with_index(it % PARTITIONS)));
    let work = async {
        let response = wire.call(PRODUCE, &request).await;
        assert!(response.responses[0].partition_responses.iter().all(|it| it.error_code == 0));
    };
    assert_takes_under(150, &kore, work).await;
}

fn create(topics: usize) -> CreateTopicsRequest {
    let topic = CreatableTopic::default().with_num_partitions(1).with_replication_factor(1);
    let topics = (0..topics).map(|nth| topic.clone().with_name(text(format!("t{nth}"))));
    CreateTopicsRequest::default().with_topics(topics.collect())
}

#[tokio::test]
async fn fetches_that_wait_for_more_bytes_answer_early_once_they_hold_too_many() {
    let (kore, mut wire) = start("400MiB").await;
    let large = produce(0, batch(&[Event::new("", noise(700_000))]));
    let code = |it: &ProduceResponse| it.responses[0].partition_responses[0].error_code;
    insist(&mut wire, PRODUCE, &large, code).await.unwrap();
    let request = fetch(&[(0, 0)]).with_min_bytes(1 << 20).with_max_wait_ms(60_000);
    let fetch = async |_| Wire::to(&kore, 0).await.fetch(&request).await;
    let first = select_all((0..50).map(fetch).map(Box::pin));
    let (answer, ..) =
        tokio::time::timeout(Duration::from_secs(40), first).await.expect("all hold their pages");
    assert_eq!(records(&answer[0]).len(), 1);
}

#[tokio::test]
async fn the_settings_of_many_topics_are_never_whole_in_memory() {
    let (kore, mut wire) = start("4GiB").await;
    let check = async {
        let checked = wire.call(7, &create(30_000).with_validate_only(true)).await;
        assert!(checked.topics[29_999].configs.as_ref().is_some_and(|it| !it.is_empty()));
    };
    assert_takes_under(80, &kore, check).await;
}

#[tokio::test]
async fn concurrent_descriptions_of_settings_take_little_memory() {
    let (kore, mut wire) = start("4GiB").await;
    wire.call(7, &create(300).with_timeout_ms(55_000)).await;
    let resource = |kind, nth| {
        let it = DescribeConfigsResource::default().with_configuration_keys(None);
        it.with_resource_type(kind).with_resource_name(text(format!("t{nth}")))
    };
    let resources = (0..300).map(|it| resource(2, it)).chain((0..50).map(|it| resource(32, it)));
    let request = DescribeConfigsRequest::default().with_resources(resources.collect());
    let describe = async |mut wire: Wire| {
        let code =
            |it: &DescribeConfigsResponse| it.results.iter().map(|it| it.error_code).max().unwrap();
        let results = insist(&mut wire, 4, &request, code).await.unwrap().results;
        assert_eq!(results.iter().filter(|it| !it.configs.is_empty()).count(), 350);
    };
    let wires = join_all((0..64).map(|_| Wire::to(&kore, 0))).await;
    assert_takes_under(80, &kore, join_all(wires.into_iter().map(describe))).await;
}

#[tokio::test]
async fn a_description_does_not_copy_a_subscription_for_each_member() {
    let (kore, mut wire) = start("400MiB").await;
    let settings = configure("g", &[("consumer.session.timeout.ms", "600000")]);
    insist(&mut wire, 1, &settings, |it| it.responses[0].error_code).await.unwrap();
    let names = Vec::from_iter((0..3000).map(|nth| text(format!("{nth:0200}"))));
    for member in 0..300 {
        let join = join("g", &member.to_string()).with_subscribed_topic_names(Some(names.clone()));
        insist(&mut wire, 1, &join, |it| it.error_code).await.unwrap();
    }
    let describe = async {
        let request = ConsumerGroupDescribeRequest::default().with_group_ids(vec![text("g")]);
        let refusal = result(wire.call(1, &request).await.groups[0].error_code);
        assert_eq!(refusal, Err(Code::MessageTooLarge));
        kore.client.describe_group("g").await.unwrap();
    };
    assert_takes_under(80, &kore, describe).await;
}

#[tokio::test]
async fn a_fetch_of_many_groups_offsets_stops_at_the_budget() {
    let (kore, mut wire) = start("768MiB").await;
    let offset = OffsetCommitRequestPartition::default()
        .with_committed_metadata(Some(text("m".repeat(4000))));
    let offsets = (0..PARTITIONS).map(|it| offset.clone().with_partition_index(it));
    let topic = OffsetCommitRequestTopic::default().with_name(text(STREAM));
    let commit =
        OffsetCommitRequest::default().with_topics(vec![topic.with_partitions(offsets.collect())]);
    let mut request = OffsetFetchRequest::default();
    for group in 0..200 {
        let commit = commit.clone().with_group_id(text(group));
        insist(&mut wire, 8, &commit, |it| it.topics[0].partitions[0].error_code).await.unwrap();
        request
            .groups
            .push(OffsetFetchRequestGroup::default().with_group_id(text(group)).with_topics(None));
    }
    let fetch = async {
        wire.send(8, &request).await;
        assert!(soon(wire.socket.read_u8()).await.is_err(), "it built the whole answer");
    };
    assert_takes_under(150, &kore, fetch).await;
}

#[tokio::test]
async fn near_the_limit_open_transactions_get_only_so_much_for_their_offsets() {
    let (kore, mut wire) = start("400MiB").await;
    let code = |it: &TxnOffsetCommitResponse| it.topics[0].partitions[0].error_code;
    let mut open = Vec::new();
    for nth in 0..150 {
        let init = init(600_000).with_transactional_id(Some(text(nth)));
        let producer = insist(&mut wire, 5, &init, |it| it.error_code).await.unwrap();
        let request = offset_commit(&nth.to_string(), 1).with_transactional_id(text(nth));
        let request = request
            .with_producer_id(producer.producer_id)
            .with_producer_epoch(producer.producer_epoch);
        insist(&mut wire, 5, &request, code).await.unwrap();
        open.push(request);
    }
    let (hasty, value) = (kore.client.with_timeout(Duration::from_secs(2)), noise(1 << 20));
    for number in 0..400 {
        let outcome = hasty.commit_outcome(Batch::new().put(key(number), value.clone())).await;
        if let Outcome::NotAttempted(NotAttempted::NearLimit { .. }) = outcome {
            break;
        }
    }
    // These would take 120 MB.
    for (nth, mut request) in open.into_iter().enumerate() {
        let long = request.topics[0]
            .partitions
            .remove(0)
            .with_committed_metadata(Some(text("m".repeat(4000))));
        request.topics[0]
            .partitions
            .extend((0..PARTITIONS).map(|it| long.clone().with_partition_index(it)));
        if let Err(refusal) = result(code(&wire.call(5, &request).await)) {
            return assert!(nth > 0 && refusal.is_retriable(), "number {nth} got {refusal}");
        }
    }
    panic!("no offsets were refused");
}

#[tokio::test]
async fn open_transactions_stop_growing_before_a_replica_refuses_native_batches() {
    // The node that the producers call has more memory than another replica.
    let own_flags = ["2GB", "2GB", "600MB"].map(|it| vec![format!("--memory-limit={it}")]).into();
    let kore = Kore::start_with(Options { own_flags, ..Kore::options(3) }).await;
    let mut wire = Wire::to(&kore, 0).await;
    let large = [Event { value: Some(vec![7; 999_000].into()), ..Event::default() }];
    let code = |it: &ProduceResponse| match it.responses[0].partition_responses[0].error_code {
        full if full == Code::KafkaStorageError.code() => 0,
        other => other,
    };
    let mut open = Vec::new();
    let refused = 'staging: loop {
        let name = text::<TransactionalId>(open.len());
        let init = init(600_000).with_transactional_id(Some(name.clone()));
        let it = insist(&mut wire, 5, &init, |it| it.error_code).await.unwrap();
        for nth in 0..20 {
            let records = transactional(it.producer_id, it.producer_epoch, nth, &large);
            let request = produce(0, records).with_transactional_id(Some(name.clone()));
            let staged = appended(insist(&mut wire, 12, &request, code).await.unwrap());
            let status = kore.client.node_status(kore.nodes.address(2)).await.unwrap();
            assert!(!status.memory.is_near, "it refuses native batches: {:?}", status.memory);
            if staged.is_err() {
                break 'staging request;
            }
        }
        let end = EndTxnRequest::default().with_transactional_id(name);
        open.push(end.with_producer_id(it.producer_id).with_producer_epoch(it.producer_epoch));
    };
    kore.client.put(key("order"), "paid").await.unwrap();
    for abort in open {
        insist(&mut wire, 5, &abort, |it| it.error_code).await.unwrap();
    }
    let code = |it: &ProduceResponse| it.responses[0].partition_responses[0].error_code;
    insist(&mut wire, 12, &refused, code).await.unwrap();
}

/// Creates topics that have nearly as many partitions as one group may read.
async fn create_wide(wire: &mut Wire) -> Vec<TopicName> {
    let mut request = create(160).with_timeout_ms(55_000);
    request.topics.iter_mut().for_each(|it| it.num_partitions = PARTITIONS);
    let created = wire.call(7, &request).await.topics;
    assert!(created.iter().all(|it| it.error_code == 0));
    created.into_iter().map(|it| it.name).collect()
}

async fn commit_last_partitions(wire: &mut Wire, group: &str, topics: &[TopicName]) {
    let last = OffsetCommitRequestPartition::default().with_partition_index(PARTITIONS - 1);
    let topic = OffsetCommitRequestTopic::default().with_partitions(vec![last]);
    let topics = topics.iter().map(|it| topic.clone().with_name(it.clone())).collect();
    let commit = OffsetCommitRequest::default().with_group_id(text(group)).with_topics(topics);
    insist(wire, 8, &commit, |it| it.topics[0].partitions[0].error_code).await.unwrap();
}

#[tokio::test]
async fn a_scrape_of_wide_groups_takes_little_memory() {
    let (kore, mut wire) = start("4GiB").await;
    let topics = create_wide(&mut wire).await;
    for group in 0..10 {
        commit_last_partitions(&mut wire, &format!("{group:0249}"), &topics).await;
    }
    assert_takes_under(80, &kore, kore.http(0).get("/metrics")).await;
}

#[tokio::test]
async fn groups_that_one_scrape_has_no_time_for_get_their_lag_from_later_ones() {
    let (kore, mut wire) = start("4GiB").await;
    let topics = create_wide(&mut wire).await;
    let commit = async |writer| {
        let mut wire = Wire::to(&kore, 0).await;
        for nth in 0..50 {
            commit_last_partitions(&mut wire, &format!("{writer}-{nth}"), &topics[..2]).await;
        }
    };
    join_all((0..36).map(commit)).await;
    until("one scrape has every group", async || {
        let metrics = kore.http(0).get("/metrics").await.text;
        metrics.matches("kore_group_members{").count() == 1800
    })
    .await;
}

#[tokio::test]
#[should_panic(expected = "known issue 2152")]
async fn a_join_of_a_wide_group_stays_within_the_memory_limit() {
    let (kore, mut wire) = start("160MiB").await;
    let topics = create_wide(&mut wire).await;
    assert!(peak_mib(&kore).await < 120);
    let join = join(&"g".repeat(249), "a").with_subscribed_topic_names(Some(topics));
    insist(&mut wire, 1, &join, |it| it.error_code).await.unwrap();
    let peak = peak_mib(&kore).await;
    assert!(peak <= 160, "known issue 2152: the node took {peak} MiB");
}
