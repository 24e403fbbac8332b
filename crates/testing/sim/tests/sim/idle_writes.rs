//! A node with nothing to do writes next to nothing.

use std::time::Duration;

use kore_control::MetadataChange;
use kore_sim::{CALL_TIMEOUT, Judgement};

use crate::lagging::{LOG_BYTES, Story};

/// The map and the control group's truncation point each take over a third of the log.
#[test]
fn an_idle_node_does_not_keep_writing_a_large_map() -> Judgement {
    let Story { mut world, b, .. } = Story::new()?;
    for table in 0..120 {
        let name = format!("t{table:0>200}").into();
        world.alter_cluster(MetadataChange::CreateTable { name }, CALL_TIMEOUT)?;
    }
    assert!(world.cluster.map().catalog.tables.len() > 120);
    let mut last_segment_after = |seconds: u64| -> Judgement<u64> {
        world.run_for(Duration::from_secs(seconds))?;
        let number = |path: &str| path.strip_prefix("wal/")?.strip_suffix(".wal")?.parse().ok();
        let files = world.cluster[b].disk.files();
        Ok(files.iter().filter_map(|(path, _)| number(path)).max().expect("it has a log"))
    };
    let (before, after) = (last_segment_after(3)?, last_segment_after(10)?);
    let written = (after - before) * Story::shape(1).segment_bytes;
    assert!(written < 10 * LOG_BYTES, "it wrote {written} bytes in ten seconds");
    world.recover_and_judge()
}
