//! Keeps one replica's secondary indexes as the map defines them, and reads its parts of look-ups. See
//! `journal/indexes.md`.
//!
//! - Followers build too, so that a new leader has its indexes.
//! - A build shares the scans' budget, and waits while the node has no memory to spare. So it cannot be
//!   the reason that writes are refused.
//! - Look-ups have a budget of their own, so that no export or build delays them.

use std::collections::BTreeSet;

use kore_model::{IndexDefinitions, IndexSize, Name, NotAttempted, Resource, Scan, TableId};
use kore_partition::{ApplyPosition, PageRead, RaftGroupState, ReadTime};
use rand::Rng;

use crate::context::Context;

/// A slice of a build is about as much work as a slice of a checkpoint.
const SLICE_BYTES_PER_STEP: usize = 64;

/// The tables that have had an index at the last tick.
#[derive(Debug, Default)]
pub(super) struct IndexKeeper {
    tables: BTreeSet<TableId>,
}

impl IndexKeeper {
    pub fn tick(&mut self, state: &mut RaftGroupState, cx: &mut Context) {
        let (now, none) = (cx.now.instant, IndexDefinitions::new());
        let slice_steps = (cx.state.config.slice_bytes / SLICE_BYTES_PER_STEP)
            .clamp(1, RaftGroupState::SCAN_STEPS_MAX);
        self.tables.extend(cx.state.map.catalog.indexes.keys());
        self.tables.retain(|&table| {
            let memory = &cx.state.limits.memory;
            let may_build = cx.has_spare_memory()
                && memory.may_spend(memory.spare())
                && cx.state.scan_budget.has_room(now);
            let steps_max = if may_build { slice_steps } else { 0 };
            let definitions = cx.state.map.catalog.indexes.get(&table);
            let (bytes, new_build) = (state.index_bytes(table), || cx.state.rng.random());
            let steps = state.keep_indexes(
                table,
                definitions.unwrap_or(&none),
                (now, steps_max),
                new_build,
            );
            cx.state.scan_budget.spend(steps);
            cx.state.limits.memory.spend(state.index_bytes(table).saturating_sub(bytes));
            definitions.is_some()
        });
    }
}

/// Reads the group's part of a look-up, and charges the budget for it.
pub(super) fn read_part(
    state: &RaftGroupState,
    (table, name): (TableId, &Name),
    scan: &Scan,
    (began, time): (ApplyPosition, ReadTime),
    cx: &mut Context,
) -> PageRead {
    // The node that asks has found the index in its map, so ours may be behind.
    let definition = cx.state.map.catalog.indexes.get(&table).and_then(|it| it.get(name));
    let read = definition
        .map_or(PageRead::Unbuilt, |it| state.look_up(table, (name, it), scan, began, time));
    if let PageRead::Found(_, steps) | PageRead::Overdue(steps) = read {
        cx.state.look_up_budget.spend(1 + steps);
    }
    read
}

/// Why a look-up is refused while the index is not whole.
pub(super) fn refusal(scan: &Scan, cx: &Context) -> NotAttempted {
    match cx.has_spare_memory() {
        true => NotAttempted::IndexBuilding { partition: scan.partition },
        false => NotAttempted::NearLimit { node: cx.id(), resource: Resource::Memory },
    }
}

/// The size of this replica's copy of each index in the map.
pub(super) fn sizes(state: &RaftGroupState, cx: &Context) -> Vec<(TableId, Name, IndexSize)> {
    let all = cx.state.map.catalog.indexes.iter();
    let all = all.flat_map(|(&table, indexes)| indexes.iter().map(move |it| (table, it)));
    all.map(|(table, (name, it))| (table, name.clone(), state.index_size(table, name, it)))
        .collect()
}
