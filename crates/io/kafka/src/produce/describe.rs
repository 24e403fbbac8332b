//! DescribeProducers, which lists the idempotent producers that a partition remembers.
//!
//! Kafka's tools use it to find a transaction that holds a partition's last stable offset back. None
//! does here, so transactional producers are not listed.

use std::time::Duration;

use itertools::Itertools;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::describe_producers_response::{
    self as described, PartitionResponse, TopicResponse,
};
use kafka_protocol::messages::{DescribeProducersRequest, DescribeProducersResponse};
use kore_control::{ClusterMap, Right};
use kore_model::{PRODUCERS, Request, Response, Scan, ScannedRow};

use super::sequence::{PRODUCER_LIFETIME, ProducerState};
use crate::{Broker, BrokerBackend, TopicPartition};

const SCAN_TIMEOUT: Duration = Duration::from_secs(5);
/// A response has at most about this many producers. The rest are left out.
const PRODUCERS_MAX: usize = 100_000;

impl<H: BrokerBackend> Broker<H> {
    pub(crate) async fn describe_producers(
        &self,
        request: DescribeProducersRequest,
    ) -> DescribeProducersResponse {
        let asked =
            request.topics.iter().map(|it| (&it.name, it.partition_indexes.iter().copied()));
        let map = self.map_with_topics(asked).await;
        let (mut response, mut room) = (DescribeProducersResponse::default(), PRODUCERS_MAX);
        for topic in request.topics {
            let (allowed, mut partitions) = (self.authorize(Right::Read, &topic.name), Vec::new());
            for index in topic.partition_indexes.into_iter().unique().collect_vec() {
                let found = async {
                    let partition = allowed.and(TopicPartition::find(&map, &topic.name, index))?;
                    self.producers_of(&map, &partition, room).await
                };
                let (found, partition) =
                    (found.await, PartitionResponse::default().with_partition_index(index));
                room = room.saturating_sub(found.as_ref().map_or(0, Vec::len));
                partitions.push(match found {
                    Ok(producers) => partition.with_active_producers(producers),
                    Err(code) => partition.with_error_code(code.code()),
                });
            }
            response
                .topics
                .push(TopicResponse::default().with_name(topic.name).with_partitions(partitions));
        }
        response
    }

    async fn producers_of(
        &self,
        map: &ClusterMap,
        of: &TopicPartition,
        room: usize,
    ) -> Result<Vec<described::ProducerState>, Code> {
        let scan = Scan { partition: of.cluster_partition, ..Scan::new(PRODUCERS).live() };
        let scan = scan.with_prefix(format!("{}/", of.stream));
        let mut scan = scan.routed_by(self.routing_keys(map).of(of.cluster_partition));
        let mut producers = Vec::new();
        while producers.len() < room {
            let response =
                self.backend.call(Request::Scan(scan.clone().into()), SCAN_TIMEOUT).await;
            let Response::Scanned(page) = response else { return Err(Code::NotLeaderOrFollower) };
            producers.extend(page.rows.into_iter().filter_map(describe));
            if page.is_done {
                break;
            }
            scan.cursor = page.cursor;
        }
        // The keys of a producer's other rows begin with that of its first, so they follow it.
        Ok(producers.into_iter().unique_by(|it| it.producer_id).collect())
    }
}

fn describe(ScannedRow { key, row, .. }: ScannedRow) -> Option<described::ProducerState> {
    let id = i64::from_str_radix(str::from_utf8(&key).ok()?.split('/').nth(1)?, 16).ok()?;
    let (epoch, last_sequence) = ProducerState::last_appended(row.value)?;
    let written = row.expires?.0 as i64 - PRODUCER_LIFETIME.as_millis() as i64;
    let described = described::ProducerState::default().with_producer_id(id.into());
    let described = described.with_producer_epoch(epoch.into()).with_last_sequence(last_sequence);
    Some(described.with_last_timestamp(written).with_coordinator_epoch(-1))
}
