//! A hostile client's whole session with a real node, which then restarts from what it wrote.

use std::time::Duration;

use arbitrary::{Result, Unstructured};
use kore_node::TICK;

use crate::hostile::Hostile;
use crate::rig::Rig;

const STEPS_MAX: usize = 100;

pub fn run(bytes: &[u8]) {
    let mut rig = play(1, bytes);
    rig.restart();
    rig.settle();
}

pub fn seeds() -> Vec<Vec<u8>> {
    crate::noise(256, 2000)
}

/// Clusters of three that have had such a session. What they said and wrote seeds other targets.
pub(crate) fn histories() -> Vec<Rig> {
    crate::noise(4, 2000).iter().map(|bytes| play(3, bytes)).collect()
}

fn play(nodes: u32, bytes: &[u8]) -> Rig {
    let (mut rig, mut hostile) = (Rig::new(nodes), Hostile(Unstructured::new(bytes)));
    for _ in 0..STEPS_MAX {
        if hostile.0.is_empty() || step(&mut rig, &mut hostile).is_err() {
            break;
        }
    }
    rig.settle();
    rig
}

fn step(rig: &mut Rig, hostile: &mut Hostile) -> Result<()> {
    match hostile.choice(64)? {
        0..31 => rig.call(&hostile.request(rig.wall())?),
        31 => rig.order(hostile.order()?),
        32..48 => rig.iterate(),
        48..54 => rig.pass(TICK),
        54..58 => rig.pass(Duration::from_millis(100) * hostile.choice(15)?.into()),
        58..63 => rig.alter_cluster(&hostile.proposal()?),
        _ => rig.restart(),
    }
    Ok(())
}
