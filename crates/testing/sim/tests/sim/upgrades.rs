//! A cluster whose map is of an earlier cluster version, as at the first start of a new release.

use std::time::Duration;

use kore_control::{ClusterVersion, MetadataChange};
use kore_model::Retention;
use kore_sim::{HostId, Judgement, Shape, World};

const TIMEOUT: Duration = Duration::from_secs(10);

fn at_version_2(seed: u64) -> Judgement<World> {
    World::new(Shape { cluster_version: ClusterVersion(2), ..Shape::plain(3, 1) }, seed)
}

/// Only from version 4 does a new stream get a setting that says how its keys are placed.
#[test]
fn the_version_rises_by_itself_before_any_other_change() -> Judgement {
    (0..8).try_for_each(|seed| {
        let mut world = at_version_2(seed)?;
        let (name, retention) = ("first".into(), Retention::FOR_EVER);
        world.alter_cluster(
            MetadataChange::CreateStream { name, partitions: None, retention },
            TIMEOUT,
        )?;
        world.run_for(Duration::from_secs(1))?;
        let map = world.cluster.map();
        assert_eq!(map.cluster_version, ClusterVersion::latest());
        assert!(map.catalog.topic_configs.contains_key(&map.catalog.streams["first"].id));
        world.recover_and_judge()
    })
}

#[test]
fn the_version_rises_wherever_a_power_cut_falls() -> Judgement {
    (0..40).try_for_each(|seed| {
        let mut world = at_version_2(seed)?;
        world.run_for(Duration::from_millis(25 * seed))?;
        for host in (0..3).map(HostId) {
            world.cluster.cut_power(host);
            world.cluster.start(host);
        }
        world.converge()?;
        assert_eq!(world.cluster.map().cluster_version, ClusterVersion::latest());
        world.recover_and_judge()
    })
}
