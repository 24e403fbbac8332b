//! Creates, lists and drops secondary indexes. A look-up is a scan [that names one](crate::Scan::using_index).

use kore_control::MetadataChange;
use kore_model::{IndexDefinition, IndexSize, IndexStatus, Name};
use kore_wire::NodeSizes;

use crate::{Client, Error};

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

    /// Lists the indexes of one table, or of all. It needs the control group.
    pub async fn indexes(&self, only: Option<&Name>) -> Result<Vec<IndexStatus>, Error> {
        let (map, nodes) = (self.latest_map().await?, self.leaders_sizes().await);
        let nodes = nodes.filter(|it| NodeSizes::total(it, map.layout()).is_some());
        let (only, mut list) = (only.map(|it| map.catalog.table(it)).transpose()?, Vec::new());
        for (table, id) in map.catalog.tables.iter().filter(|it| only.is_none_or(|id| id == *it.1))
        {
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
