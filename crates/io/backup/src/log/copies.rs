//! How far a standby's machines had got when they saw a request for a promotion.
//!
//! No site serves while a lost site's promotion reads a base. These reports spare it that, if no machine needs the base.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::try_join_all;
use kore_control::{ClusterId, ClusterMap};
use kore_model::{NodeId, PromotionId, SeriesId, Timestamp};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use super::point::ROOT;
use crate::manifest::{seal, unseal};
use crate::{Error, Manifest, Repository};

/// The cut that one node of a standby has reached.
#[derive(Debug, Serialize, Deserialize)]
struct NodeCopy {
    cluster: ClusterId,
    /// How many nodes that cluster has.
    nodes: usize,
    series: Option<SeriesId>,
    taken: Timestamp,
}

/// The reports for one request.
#[derive(Debug)]
pub(super) struct StandbyCopies(Vec<NodeCopy>);

impl StandbyCopies {
    /// Whether some standby has reported, and each that has for all its nodes.
    pub fn are_all(&self) -> bool {
        let mut missing = BTreeMap::new();
        for copy in &self.0 {
            let left = missing.entry(copy.cluster.0).or_insert(copy.nodes);
            *left = left.saturating_sub(1);
        }
        missing.into_values().max() == Some(0)
    }

    /// The date of the latest cut that a node has reached.
    pub fn newest(&self) -> Option<Timestamp> {
        self.0.iter().map(|it| it.taken).max()
    }

    /// Whether some node may have to load this base, to reach the cut of this date in its series.
    pub fn need(&self, base: &Manifest, cut: Timestamp) -> bool {
        // Only the points after the base are checked, so an earlier copy may be stuck before it.
        let follows =
            |it: &NodeCopy| it.series == base.series() && (base.taken..=cut).contains(&it.taken);
        !(self.are_all() && self.0.iter().all(follows))
    }
}

impl Repository {
    /// Stores the report, unless it is there.
    pub(super) async fn report_copy(
        &self,
        request: PromotionId,
        map: &ClusterMap,
        node: NodeId,
        at: &Manifest,
    ) -> Result<(), Error> {
        let (cluster, nodes) = (map.cluster, map.nodes().count());
        let copy = seal(&NodeCopy { cluster, nodes, series: at.series(), taken: at.taken });
        let path = directory(request).join(format!("{cluster}-{node}"));
        if self.read(&path).await?.is_none_or(|it| it != copy) {
            self.write(&path, copy).await?;
        }
        Ok(())
    }

    /// Empties the reports, since a machine may have lost its copy since. One that has it reports again.
    pub(super) async fn void_copies(&self, request: PromotionId) -> Result<(), Error> {
        let paths = self.paths_in(&directory(request)).await?;
        try_join_all(paths.iter().map(|it| self.write(it, Bytes::new()))).await.map(drop)
    }

    pub(super) async fn copies(&self, request: PromotionId) -> Result<StandbyCopies, Error> {
        let paths = self.paths_in(&directory(request)).await?;
        let all = try_join_all(paths.iter().map(|it| self.read(it))).await?;
        Ok(StandbyCopies(all.into_iter().filter_map(|it| unseal(ROOT, &it?).ok()).collect()))
    }
}

fn directory(request: PromotionId) -> Path {
    Path::from_iter([ROOT, "standby", &format!("copies-{:016x}", request.0)])
}
