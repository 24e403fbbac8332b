//! The sizes of tables and streams, on one node and in the whole cluster.

use std::collections::BTreeMap;

use kore_model::{Collection, IndexSize, Layout, Name, RaftGroupId, StreamId, TableId};

use crate::pb;

/// Bytes by table and stream. An empty one may be left out.
pub type CollectionSizes = BTreeMap<Collection, u64>;

/// By table and name.
pub type IndexSizes = BTreeMap<(TableId, Name), IndexSize>;

/// What each table and stream takes on one node.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NodeSizes {
    pub held: CollectionSizes,
    /// The part that is in `led_groups`.
    pub led: CollectionSizes,
    pub led_groups: Vec<RaftGroupId>,
    /// In `led_groups`, for each index in the node's map.
    pub led_indexes: IndexSizes,
}

impl NodeSizes {
    /// The sizes of one copy, if exactly one of these nodes leads each Raft group.
    pub fn total(nodes: &[Self], layout: Layout) -> Option<CollectionSizes> {
        let mut groups = Vec::from_iter(nodes.iter().flat_map(|it| &it.led_groups).map(|it| it.0));
        groups.sort_unstable();
        let mut total = CollectionSizes::new();
        for (&collection, bytes) in nodes.iter().flat_map(|it| &it.led) {
            *total.entry(collection).or_default() += bytes;
        }
        groups.into_iter().eq(0..layout.group_count()).then_some(total)
    }
}

pub(crate) fn encode(
    sizes: impl IntoIterator<Item = (Collection, u64)>,
) -> Vec<pb::CollectionSize> {
    let encode = |(collection, bytes)| {
        let (Collection::Table(TableId(id)) | Collection::Stream(StreamId(id))) = collection;
        pb::CollectionSize { id, is_table: matches!(collection, Collection::Table(_)), bytes }
    };
    sizes.into_iter().map(encode).collect()
}

pub(crate) fn decode<T: FromIterator<(Collection, u64)>>(sizes: Vec<pb::CollectionSize>) -> T {
    let decode = |pb::CollectionSize { id, is_table, bytes }| match is_table {
        true => (Collection::Table(TableId(id)), bytes),
        false => (Collection::Stream(StreamId(id)), bytes),
    };
    sizes.into_iter().map(decode).collect()
}

impl From<NodeSizes> for pb::NodeSizes {
    fn from(NodeSizes { held, led, led_groups, led_indexes }: NodeSizes) -> Self {
        let index = |((TableId(table), name), size): ((_, Name), _)| {
            let IndexSize { rows, filtered_out, left_out, unvisited, bytes } = size;
            pb::IndexSize {
                table,
                name: name.into(),
                rows,
                filtered_out,
                left_out,
                unvisited,
                bytes,
            }
        };
        let led_indexes = led_indexes.into_iter().map(index).collect();
        let led_raft_groups = led_groups.iter().map(|it| it.0).collect();
        Self { held: encode(held), led: encode(led), led_raft_groups, led_indexes }
    }
}

impl From<pb::NodeSizes> for NodeSizes {
    fn from(pb::NodeSizes { held, led, led_raft_groups, led_indexes }: pb::NodeSizes) -> Self {
        let index =
            |pb::IndexSize { table, name, rows, filtered_out, left_out, unvisited, bytes }| {
                (
                    (TableId(table), name.into()),
                    IndexSize { rows, filtered_out, left_out, unvisited, bytes },
                )
            };
        let led_indexes = led_indexes.into_iter().map(index).collect();
        let led_groups = led_raft_groups.into_iter().map(RaftGroupId).collect();
        Self { held: decode(held), led: decode(led), led_groups, led_indexes }
    }
}
