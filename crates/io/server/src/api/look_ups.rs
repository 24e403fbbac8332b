//! Reads a page of a look-up in a secondary index, by sending the rounds of a [`LookUp`].

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, stream};
use kore_control::ClusterMap;
use kore_model::{
    IndexStamps, Invalid, LookUp, LookUpProgress, Name, NotAttempted, Request, Response, Scan,
    ScanView, TableId, limits,
};
use kore_wire::CallOptions;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Api;
use super::merged_scans::MERGE_BYTES;
use crate::security::Principal;
use crate::shared::inbox::{BUSY, RequestCost};

/// The most groups that are asked at once. A round that takes longer is likelier to meet a change.
const WIDTH: usize = 128;

/// The stamps that the last look-up in each index has left.
pub(super) type KnownStamps = Mutex<BTreeMap<(TableId, Name), IndexStamps>>;

impl Api {
    /// The caller's right has been checked. The groups are asked with the node's own.
    pub(super) async fn look_up(
        &self,
        principal: &Principal,
        scan: Scan,
        options: CallOptions,
    ) -> Result<Response, NotAttempted> {
        // The caller must hear why a group refuses before its own deadline.
        let deadline = Instant::now() + options.timeout * 9 / 10;
        let last_round = deadline - options.timeout / 2;
        let (table, name) = (scan.table.clone(), scan.query.index.clone().unwrap_or_default());
        limits::check_scan(&scan)?;
        let map = self.map_with_index(&table, &name, options).await?;
        let _permit = self.reserve_task(principal, RequestCost::of(MERGE_BYTES))?;
        let (definition, id) = (map.catalog.index(&table, &name)?, map.catalog.table(&table)?);
        let key = (id, name);
        let stamps = self.index_stamps.lock().get(&key).cloned().unwrap_or_default();
        let mut look_up = LookUp::new(scan, definition, map.layout(), stamps)?;
        loop {
            let ask = |scan: Scan| async move {
                let (partition, request) = (scan.partition, Request::Scan(scan.into()));
                (partition, self.forwarder.forward(request, deadline - Instant::now()).await)
            };
            let requests: Vec<_> = look_up.requests().cloned().collect();
            let mut answers = stream::iter(requests).map(ask).buffer_unordered(WIDTH);
            while let Some((partition, answer)) = answers.next().await {
                match answer {
                    Response::Scanned(part) => look_up.add(partition, *part)?,
                    // The snapshot was ours, so the caller has only to try again.
                    Response::NotAttempted(NotAttempted::Invalid(Invalid::SnapshotExpired)) => {
                        return Err(BUSY);
                    }
                    refusal => return Ok(refusal),
                }
            }
            match look_up.end_round(Instant::now() >= last_round) {
                LookUpProgress::NextRound => {}
                LookUpProgress::NeedsSnapshot => {
                    let client = self.forwarder.client().with_timeout(deadline - Instant::now());
                    let scan = Scan::new(table.clone()).with_lease(limits::SNAPSHOT_LEASE_MIN);
                    match client.snapshot(scan).await.map(|it| it.view) {
                        Ok(ScanView::Snapshot(id)) => look_up.read_snapshot(id),
                        Err(kore_client::Error::NotAttempted(why)) => return Err(why),
                        _ => return Err(BUSY),
                    }
                }
                LookUpProgress::Complete => break,
            }
        }
        let mut known = self.index_stamps.lock();
        if known.insert(key, look_up.stamps().clone()).is_none() {
            let indexes = &map.catalog.indexes;
            known.retain(|(table, name), _| {
                indexes.get(table).is_some_and(|it| it.contains_key(name))
            });
        }
        drop(known);
        Ok(Response::Scanned(look_up.finish().into()))
    }

    /// Our map, or the latest one if ours lacks the index.
    async fn map_with_index(
        &self,
        table: &Name,
        name: &Name,
        options: CallOptions,
    ) -> Result<Arc<ClusterMap>, NotAttempted> {
        let (map, timeout) = (self.node.view.map(), options.timeout / 2);
        if map.catalog.index(table, name).is_ok() {
            return Ok(map);
        }
        let latest = tokio::time::timeout(timeout, self.forwarder.latest_map(timeout)).await;
        latest.ok().flatten().ok_or(NotAttempted::Unavailable { partition: None })
    }
}
