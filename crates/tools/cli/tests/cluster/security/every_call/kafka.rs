//! Kafka's requests, which must be all that the node offers in `ApiVersions`.

use std::collections::BTreeSet;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::alter_configs_request::AlterConfigsResource;
use kafka_protocol::messages::create_topics_request::CreatableTopic;
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::offset_commit_request::*;
use kafka_protocol::messages::offset_delete_request::*;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::Request;
use kore_client::Token;

use super::{Probe, Verdict};
use crate::kafka::admin::{delete_before, edit, grow};
use crate::kafka::kip848::{configure, join};
use crate::kafka::producing::describe_producers;
use crate::kafka::security::{GROUP, ID, SecureWire, TOPIC, add_first_partition};
use crate::kafka::topics::about;
use crate::kafka::transactions::{init, offset_commit};
use crate::kafka::wire::{PRODUCE, batch, events, fetch, produce, records, text};
use crate::support::{Kore, STREAM, until};

const CLUSTER: i16 = 31;
/// The request tells no more than the map, which every user may have.
const OPEN: i16 = 0;
/// Stands for an empty list, and is no code of Kafka's.
const HIDDEN: i16 = i16::MAX;
const BEFORE_LOGIN: [ApiKey; 3] =
    [ApiKey::ApiVersions, ApiKey::SaslHandshake, ApiKey::SaslAuthenticate];

struct Requests<'a> {
    kore: &'a Kore,
    probes: Vec<Probe<'a>>,
    keys: BTreeSet<i16>,
}

pub async fn probes(kore: &Kore) -> Vec<Probe<'_>> {
    let root = Token::from(&*std::fs::read_to_string(kore.nodes.root_token_file()).unwrap());
    let mut root = SecureWire::log_in(kore, &root).await;
    until("there is an ID", async || root.call(5, &init(60_000)).await.error_code == 0).await;
    let mut by_id = fetch(&[(0, 0)]);
    by_id.topics[0].topic_id = root.call(12, &about(&[STREAM])).await.topics[0].topic_id;

    let mut all =
        Requests { kore, probes: Vec::new(), keys: BEFORE_LOGIN.map(|it| it as i16).into() };
    all.add_uses_of_topics(by_id);
    all.add_transactions();
    all.add_groups();
    all.add_changes_of_topics();
    all.add_cluster();
    let offered = root.call(3, &ApiVersionsRequest::default()).await.api_keys;
    assert_eq!(all.keys, offered.iter().map(|it| it.api_key).collect(), "a request is not tried");
    all.probes
}

fn hidden<T>(list: &[T]) -> i16 {
    if list.is_empty() { HIDDEN } else { 0 }
}

impl<'a> Requests<'a> {
    /// `code` reads the response's error, which must be `denial` for the outsider.
    fn add<R: Request + Clone + 'a>(
        &mut self,
        version: i16,
        request: R,
        denial: i16,
        code: fn(R::Response) -> i16,
    ) -> &mut Probe<'a> {
        let kore = self.kore;
        let name = format!("Kafka's {:?} {version}", ApiKey::try_from(R::KEY).unwrap());
        let send = move |token: Option<Token>| {
            let request = request.clone();
            async move {
                let mut wire = SecureWire::to(kore).await;
                if let Some(token) = token {
                    let user = token.user().unwrap_or_default();
                    _ = wire.authenticate(format!("\0{user}\0{}", token.expose())).await;
                }
                wire.send(version, &request).await;
                match wire.receive::<R>(version).await.map(code) {
                    None => Verdict::Unauthenticated,
                    Some(0) => Verdict::Served,
                    Some(it) if [TOPIC, GROUP, CLUSTER, ID, denial].contains(&it) => {
                        Verdict::Denied(it.to_string())
                    }
                    Some(other) => Verdict::Failed(other.to_string()),
                }
            }
        };
        self.keys.insert(R::KEY);
        self.probes.push(Probe::new(name, (denial != OPEN).then_some(&denial.to_string()), send));
        self.probes.last_mut().unwrap()
    }

    fn add_uses_of_topics(&mut self, fetch: FetchRequest) {
        self.add(PRODUCE, produce(0, batch(&events([1]))), TOPIC, |it| {
            it.responses[0].partition_responses[0].error_code
        });
        for version in [4, 12, 13] {
            self.add(version, fetch.clone(), TOPIC, |it| {
                let data = &it.responses[0].partitions[0];
                if data.high_watermark == -1 && records(data).is_empty() {
                    data.error_code
                } else {
                    0
                }
            });
        }
        for time in [-2, -1, 0] {
            let partitions = vec![ListOffsetsPartition::default().with_timestamp(time)];
            let asked =
                ListOffsetsTopic::default().with_name(text(STREAM)).with_partitions(partitions);
            let list = ListOffsetsRequest::default().with_topics(vec![asked]);
            self.add(6, list, TOPIC, |it| it.topics[0].partitions[0].error_code);
        }
        let all = MetadataRequest::default().with_topics(None);
        self.add(12, all.clone(), HIDDEN, |it| hidden(&it.topics));
        let named = MetadataRequestTopic::default().with_name(Some(text(STREAM)));
        self.add(12, all.with_topics(Some(vec![named])), TOPIC, |it| it.topics[0].error_code);
        self.add(0, describe_producers(), TOPIC, |it| it.topics[0].partitions[0].error_code);
    }

    fn add_changes_of_topics(&mut self) {
        let new = CreatableTopic::default().with_name(text("new")).with_num_partitions(1);
        let create =
            CreateTopicsRequest::default().with_topics(vec![new.with_replication_factor(1)]);
        self.add(7, create, TOPIC, |it| it.topics[0].error_code).action = Some("create stream new");
        let unknown = ResponseError::UnknownTopicOrPartition.code();
        self.add(12, about(&["used"]), unknown, |it| it.topics[0].error_code).action =
            Some("create stream used");
        let alter = Some("alter stream payments");
        self.add(3, grow(STREAM, 5), TOPIC, |it| it.results[0].error_code);
        self.add(3, grow("new", 2), TOPIC, |it| it.results[0].error_code).action =
            Some("alter stream new");
        let shorten = edit(STREAM, &[(0, "retention.ms", "3600000")]);
        self.add(1, shorten, TOPIC, |it| it.responses[0].error_code).action = alter;
        let topic =
            AlterConfigsResource::default().with_resource_type(2).with_resource_name(text(STREAM));
        let replace = AlterConfigsRequest::default().with_resources(vec![topic]);
        self.add(2, replace, TOPIC, |it| it.responses[0].error_code).action = alter;
        self.add(2, delete_before(1), TOPIC, |it| it.topics[0].partitions[0].error_code).action =
            Some("delete payments/0");
        let delete = DeleteTopicsRequest::default().with_topic_names(vec![text(STREAM)]);
        self.add(5, delete, TOPIC, |it| it.responses[0].error_code).action =
            Some("drop stream payments");
    }

    fn add_groups(&mut self) {
        let ledger = || text::<GroupId>("ledger");
        self.add(4, ListGroupsRequest::default(), HIDDEN, |it| hidden(&it.groups));
        let classic = JoinGroupRequest::default().with_group_id(ledger());
        self.add(5, classic.with_session_timeout_ms(9000), GROUP, |it| it.error_code);
        self.add(3, SyncGroupRequest::default().with_group_id(ledger()), GROUP, |it| it.error_code);
        self.add(3, HeartbeatRequest::default().with_group_id(ledger()), GROUP, |it| it.error_code);
        let leave = LeaveGroupRequest::default().with_group_id(ledger()).with_member_id(text("m"));
        self.add(2, leave, GROUP, |it| it.error_code);
        for (group, code) in [("ledger", GROUP), ("own", TOPIC)] {
            let partitions = vec![OffsetCommitRequestPartition::default()];
            let asked = OffsetCommitRequestTopic::default().with_name(text(STREAM));
            let commit = OffsetCommitRequest::default().with_group_id(text(group));
            let commit = commit.with_topics(vec![asked.with_partitions(partitions)]);
            self.add(8, commit, code, |it| it.topics[0].partitions[0].error_code);

            let partitions = vec![OffsetDeleteRequestPartition::default()];
            let asked = OffsetDeleteRequestTopic::default().with_name(text(STREAM));
            let delete = OffsetDeleteRequest::default().with_group_id(text(group));
            let delete = delete.with_topics(vec![asked.with_partitions(partitions)]);
            self.add(0, delete, code, |it| it.error_code);
        }
        let offsets = OffsetFetchRequest::default().with_group_id(ledger()).with_topics(None);
        self.add(7, offsets, GROUP, |it| if it.topics.is_empty() { it.error_code } else { 0 });
        let describe = DescribeGroupsRequest::default().with_groups(vec![ledger()]);
        self.add(5, describe, GROUP, |it| it.groups[0].error_code);
        self.add(1, join("ledger", "a"), GROUP, |it| it.error_code);
        let describe = ConsumerGroupDescribeRequest::default().with_group_ids(vec![ledger()]);
        self.add(1, describe, GROUP, |it| it.groups[0].error_code);
        let settings = configure("ledger", &[("consumer.session.timeout.ms", "9000")]);
        self.add(1, settings, GROUP, |it| it.responses[0].error_code).action =
            Some("alter group ledger");
        let delete = DeleteGroupsRequest::default().with_groups_names(vec![ledger()]);
        self.add(2, delete, GROUP, |it| it.results[0].error_code).action =
            Some("delete group ledger");
    }

    fn add_transactions(&mut self) {
        self.add(1, ListTransactionsRequest::default(), HIDDEN, |it| {
            hidden(&it.transaction_states)
        });
        self.add(5, init(60_000), ID, |it| it.error_code);
        self.add(3, add_first_partition(), ID, |it| {
            it.results_by_topic_v3_and_below[0].results_by_partition[0].partition_error_code
        });
        let add_group = AddOffsetsToTxnRequest::default().with_transactional_id(text("tx"));
        self.add(4, add_group.with_group_id(text("own")), ID, |it| it.error_code);
        self.add(5, offset_commit("own", 1), TOPIC, |it| it.topics[0].partitions[0].error_code);
        self.add(5, EndTxnRequest::default().with_transactional_id(text("tx")), ID, |it| {
            it.error_code
        });
        let describe =
            DescribeTransactionsRequest::default().with_transactional_ids(vec![text("tx")]);
        self.add(0, describe, ID, |it| it.transaction_states[0].error_code);
    }

    fn add_cluster(&mut self) {
        for (kind, name, code) in [(2, STREAM, TOPIC), (4, "1", CLUSTER)] {
            let resource = DescribeConfigsResource::default().with_resource_type(kind);
            let resources = vec![resource.with_resource_name(text(name))];
            let describe = DescribeConfigsRequest::default().with_resources(resources);
            self.add(4, describe, code, |it| it.results[0].error_code);
        }
        self.add(4, DescribeLogDirsRequest::default(), CLUSTER, |it| it.error_code);
        self.add(2, FindCoordinatorRequest::default().with_key(text("ledger")), OPEN, |it| {
            it.error_code
        });
        self.add(2, DescribeAclsRequest::default(), OPEN, |it| it.resources.len() as i16);
        self.add(0, ListPartitionReassignmentsRequest::default(), OPEN, |it| it.error_code);
        self.add(0, DescribeClusterRequest::default(), OPEN, |it| it.error_code);
    }
}
