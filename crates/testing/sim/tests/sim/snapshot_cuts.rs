//! Tries at a snapshot that cannot succeed do not hold up the next.

use std::time::Duration;

use kore_model::{
    RaftGroupId, Request, Response, SnapshotAnswer, SnapshotId, SnapshotRequest, SnapshotStep,
};
use kore_node::{CutProgress, SnapshotCut};
use kore_sim::{CALL_TIMEOUT, Judgement, Shape, TABLE, World};

use crate::leases::{MINUTE, SECOND};

/// A leader that was paused would rest in its turn, and refuse the next try.
#[test]
fn a_cut_pauses_no_leader_while_another_rests() -> Judgement {
    let mut world = World::new(Shape::plain(3, 3), 0)?;
    let step = SnapshotStep::Pause(SECOND / 10);
    send(&mut world, &SnapshotRequest { group: RaftGroupId(0), id: SnapshotId(1), step })?;
    world.run_for(SECOND)?;
    let (snapshot, rest, pauses) = try_to_cut(&mut world, SnapshotId(2))?;
    assert_eq!((snapshot, pauses), (None, 0));
    world.run_for(rest)?;
    assert_eq!(try_to_cut(&mut world, SnapshotId(3))?.0, Some(SnapshotId(3)));
    Ok(())
}

/// Returns the snapshot, the rest that is asked for, and how many leaders paused.
fn try_to_cut(
    world: &mut World,
    id: SnapshotId,
) -> Judgement<(Option<SnapshotId>, Duration, usize)> {
    let (tables, mut pauses) = (vec![(TABLE.into(), MINUTE)], 0);
    let mut cut = SnapshotCut::new(id, tables, world.cluster.map().layout(), SECOND / 10);
    loop {
        let answers: Vec<_> =
            cut.round().iter().map(|it| send(world, it)).collect::<Judgement<_>>()?;
        pauses += answers.iter().filter(|it| matches!(it, Some(SnapshotAnswer::Paused(_)))).count();
        match cut.advance(&answers) {
            CutProgress::Next(next) => cut = next,
            CutProgress::Ended { snapshot, rest } => return Ok((snapshot, rest, pauses)),
        }
    }
}

fn send(world: &mut World, step: &SnapshotRequest) -> Judgement<Option<SnapshotAnswer>> {
    Ok(match world.call(Request::Snapshot(step.clone().into()), CALL_TIMEOUT)? {
        Response::Snapshot(answer) => Some(*answer),
        _ => None,
    })
}
