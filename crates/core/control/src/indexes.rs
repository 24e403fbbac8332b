//! Creates and drops the definitions of secondary indexes. Each replica follows the map, and builds or
//! frees its own copy. See `journal/indexes.md`.

use kore_model::{IndexDefinition, Invalid, Name, limits};

use crate::ClusterMap;

impl ClusterMap {
    pub(crate) fn create_index(
        &mut self,
        table: &Name,
        name: Name,
        definition: IndexDefinition,
    ) -> Result<(), Invalid> {
        let (tables, indexes) = (&self.catalog.tables, &mut self.catalog.indexes);
        let id = *tables.get(table).ok_or_else(|| Invalid::UnknownTable(table.clone()))?;
        limits::check_name(&name)?;
        definition.compile()?;
        if indexes.get(&id).is_some_and(|it| it.contains_key(&name)) {
            return Err(Invalid::AlreadyExists(name));
        }
        let of_table = indexes.get(&id).map_or(0, |it| it.len());
        limits::at_most("the number of a table's indexes", of_table + 1, limits::TABLE_INDEXES)?;
        let all: usize = indexes.values().map(|it| it.len()).sum();
        limits::at_most("the number of indexes", all + 1, limits::CLUSTER_INDEXES)?;
        indexes.entry(id).or_default().insert(name, definition);
        Ok(())
    }

    pub(crate) fn drop_index(&mut self, table: &Name, name: &Name) -> Result<(), Invalid> {
        self.catalog.index(table, name)?;
        let id = self.catalog.table(table)?;
        self.catalog.indexes.entry(id).or_default().remove(name);
        self.catalog.indexes.retain(|_, it| !it.is_empty());
        Ok(())
    }
}
