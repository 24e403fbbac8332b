//! Translations of single fields.

use std::time::Duration;

use kore_control::GroupId;
use kore_model::{Invalid, NodeId, PartitionId};

pub fn required<T>(field: Option<T>, what: &str) -> Result<T, Invalid> {
    field.ok_or_else(|| Invalid::Malformed(format!("{what} is missing, or of an unknown kind")))
}

/// Rounds up, because a TTL is a minimum.
pub fn millis(span: Duration) -> u64 {
    span.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u64::MAX)
}

pub fn short_millis(span: Duration) -> u32 {
    millis(span).try_into().unwrap_or(u32::MAX)
}

pub fn each<A, B: From<A>>(items: Vec<A>) -> Vec<B> {
    items.into_iter().map(B::from).collect()
}

pub fn try_each<A, B: TryFrom<A>>(items: Vec<A>) -> Result<Vec<B>, B::Error> {
    let mut all = Vec::with_capacity(items.len());
    for item in items {
        all.push(item.try_into()?);
    }
    Ok(all)
}

pub fn nodes(numbers: Vec<u32>) -> Vec<NodeId> {
    numbers.into_iter().map(NodeId).collect()
}

pub fn node_numbers(nodes: &[NodeId]) -> Vec<u32> {
    nodes.iter().map(|node| node.0).collect()
}

pub fn group(partition: Option<u32>) -> GroupId {
    partition.map_or(GroupId::Control, |partition| PartitionId(partition).into())
}

pub fn group_number(group: GroupId) -> Option<u32> {
    group.partition().map(|partition| partition.0)
}
