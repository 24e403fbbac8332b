//! A restored map has the old cluster's catalog, and its versions begin again.

use kore_control::{
    ClusterId, ClusterMap, ClusterMember, ClusterSettings, DiskId, MetadataChange,
    MetadataProposal, StreamChange,
};

#[test]
fn only_one_of_two_changes_of_a_revision_passes_when_the_maps_version_comes_round_to_it() {
    let settings = ClusterSettings { nodes: 1, ..ClusterSettings::default() };
    let mut map = ClusterMap::bootstrap(
        ClusterId(1),
        settings,
        vec![ClusterMember::new(DiskId(1), "a:1", "")],
    );
    let change = MetadataChange::CreateStream {
        name: "orders".into(),
        partitions: Some(1),
        retention: Default::default(),
    };
    map.apply(MetadataProposal::new(1, change)).unwrap();
    map.version -= 1;
    let if_revision = Some(map.catalog.streams["orders"].revision);
    let passed = [2, 3].map(|count| {
        let change =
            StreamChange { partitions: Some(count), if_revision, ..StreamChange::default() };
        let change = MetadataChange::AlterStream { name: "orders".into(), change };
        map.apply(MetadataProposal::new(count.into(), change)).is_ok()
    });
    assert_eq!(passed, [true, false]);
}
