//! Creates, lists and drops secondary indexes. A look-up is a scan [that names one](crate::Scan::using_index).

use kore_control::MetadataChange;
use kore_model::{IndexDefinition, IndexSize, Name};
use kore_wire::NodeSizes;

use crate::{Client, Error};

/// A secondary index, and how far its build has come.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexStatus {
    pub table: Name,
    pub name: Name,
    pub definition: IndexDefinition,
    /// That of one copy. It is `None` unless the leader of every partition answers, which needs the
    /// right to read the cluster.
    pub size: Option<IndexSize>,
}

impl IndexStatus {
    /// Whether every leader has visited all its rows, and so serves look-ups.
    pub fn is_ready(&self) -> bool {
        self.size.is_some_and(|it| it.unvisited == 0)
    }
}

impl Client {
    /// Defines an index. The nodes build it after this returns, and refuse look-ups until it is whole.
    pub async fn create_index(
        &self,
        table: impl Into<Name>,
        name: impl Into<Name>,
        definition: IndexDefinition,
    ) -> Result<(), Error> {
        let (table, name) = (table.into(), name.into());
        self.change(MetadataChange::CreateIndex { table, name, definition }).await
    }

    pub async fn drop_index(
        &self,
        table: impl Into<Name>,
        name: impl Into<Name>,
    ) -> Result<(), Error> {
        self.change(MetadataChange::DropIndex { table: table.into(), name: name.into() }).await
    }

    /// Lists the indexes of all tables. It needs the control group.
    pub async fn indexes(&self) -> Result<Vec<IndexStatus>, Error> {
        let (map, nodes) = (self.latest_map().await?, self.leaders_sizes().await);
        let nodes = nodes.filter(|it| NodeSizes::total(it, map.layout()).is_some());
        let mut list = Vec::new();
        for (table, id) in &map.catalog.tables {
            for (name, definition) in map.catalog.indexes.get(id).cloned().unwrap_or_default() {
                let key = (*id, name.clone());
                let add =
                    |sum: IndexSize, node: &NodeSizes| Some(sum.plus(*node.led_indexes.get(&key)?));
                let size = nodes.as_ref().and_then(|nodes| {
                    let mut leaders = nodes.iter().filter(|it| !it.led_groups.is_empty());
                    leaders.try_fold(IndexSize::default(), add)
                });
                list.push(IndexStatus { table: table.clone(), name, definition, size });
            }
        }
        Ok(list)
    }
}
