//! Any bytes, as the JSON of a continuous backup: a line for the metadata, and one for each other object.

use std::sync::Arc;

use futures::executor::block_on;
use kore_backup::{Error, Manifest, Repository};
use kore_control::{ClusterId, ClusterMap, ClusterMember, ClusterSettings, ClusterVersion, DiskId};
use kore_model::{PromotionId, TimeOrigin};
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use serde_json::{Value, json};

const METADATA_PATH: &str = "log/0000000/data/00000000000020-metadata";
const PATHS: [&str; 4] = [
    "1-base/manifest",
    "log/0000000/points/00000000000020-0000000000000001",
    "log/0000000/points/00000000000030-0000000000000001",
    "log/promotion",
];
/// Stands for the slice that has the metadata.
const SLICE: &str = "\"METADATA\"";

pub fn run(bytes: &[u8]) {
    kore_node::stored_entries(bytes).for_each(drop);
    _ = block_on(find_cuts(&String::from_utf8_lossy(bytes)));
}

/// Does what a restore, a standby and a promotion do before they read any state. Returns the newest cut.
async fn find_cuts(text: &str) -> Result<Manifest, Error> {
    let (store, mut lines) = (InMemory::new(), text.lines());
    let metadata = lines.next().unwrap_or_default();
    store.put(&METADATA_PATH.into(), metadata.to_owned().into()).await?;
    let (range, hash) = (0..metadata.len(), blake3::hash(metadata.as_bytes()).to_string());
    let slice = json!({"taken": 20, "object": "metadata", "range": range, "blake3": hash});
    for (path, line) in PATHS.into_iter().zip(lines) {
        let json = line.replace(SLICE, &slice.to_string());
        let sealed = format!("kore-backup 2 {}\n{json}", blake3::hash(json.as_bytes()));
        store.put(&path.into(), sealed.into()).await?;
    }
    store.put(&"log/follower".into(), "claim".into()).await?;
    let repository = Repository::new(Arc::new(store));
    _ = (repository.promotion().await, repository.newest_cut(PromotionId(1)).await);
    let base = repository.newest_base().await?.ok_or(Error::NotFollowed)?;
    _ = repository.windows(base.log_start.map(|start| (base.taken, start))).await;
    _ = repository.step(&base, Repository::LATEST).await;
    let newest = repository.at(Repository::LATEST).await?;
    _ = (newest.for_standby(), repository.check_listing(&newest).await);
    Ok(newest)
}

pub fn seeds() -> Vec<Vec<u8>> {
    let settings =
        ClusterSettings { partitions: 1, nodes: 1, raft_groups: None, ..Default::default() };
    let members = vec![ClusterMember::new(DiskId(1), "a:7420", "")];
    let ClusterMap { catalog, users, .. } = ClusterMap::bootstrap(ClusterId(1), settings, members);
    let after = |index: u64| json!({"term": 1, "index": index});
    let group =
        json!({"after": after(10), "file": {"node": 1, "objects": []}, "delta": [], "streams": []});
    let metadata = json!({"catalog": catalog, "last_name_id": 0, "users": users});
    let base = json!({
        "name": "1-base", "cluster": 1, "cluster_version": ClusterVersion::latest(), "taken": 10,
        "settings": settings, "catalog": catalog, "last_name_id": 0, "users": users,
        "partitions": [group], "log_start": {"series": 1, "from": 0},
    });
    let point = |taken: u64| {
        json!({
            "cluster": 1, "cluster_version": ClusterVersion::latest(), "series": 1, "id": taken,
            "taken": taken, "previous": taken - 10, "time": TimeOrigin::default(),
            "fence": {"Raise": 1}, "is_final": true, "metadata": "METADATA",
            "groups": [{"after": after(taken - 15), "slices": ["METADATA"]}],
        })
    };
    let promotion = json!({"Decided": [1, {"taken": 30, "is_final": true, "position": after(15)}]});
    let lines = [metadata, base, point(20), point(30), promotion];
    let text = lines.each_ref().map(Value::to_string).join("\n");
    let newest = block_on(find_cuts(&text)).expect("the seed follows the format");
    assert_eq!(newest.position().index.0, 15, "the seed leads to its last point");
    vec![text.into()]
}
