//! Keeps the end that a reader is told of from falling within a Kafka transaction.
//!
//! A replica stores a transaction's events a record batch at a time, and a large one's over several
//! log entries. Its shard counts each such entry before it stores any of the events. So an end that was
//! read while the count stood still is as good as the last, and after that the shard must be asked.

use std::time::Duration;

use kore_kafka::WholeEnd;
use kore_model::{EventLogId, NotAttempted, Response};
use kore_node::Job;

use crate::os::clock;
use crate::shared::inbox::RequestCost;
use crate::shared::node::Node;

const TIMEOUT: Duration = Duration::from_millis(500);

pub async fn whole_end(node: &Node, log: EventLogId) -> WholeEnd {
    let job = Job::whole_end(node.layout, log);
    let run = node.run(job, RequestCost::of(0), clock::instant() + TIMEOUT);
    match tokio::time::timeout(TIMEOUT, run).await {
        Ok(Response::Offset(end)) => WholeEnd::At(end),
        Ok(Response::NotAttempted(NotAttempted::Contended)) => WholeEnd::Further,
        _ => WholeEnd::Unknown,
    }
}
