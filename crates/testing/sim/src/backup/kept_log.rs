//! The log outgrows its usual size for a backup or a standby that is behind, which a restart must not
//! send back to a new base.

use std::time::Duration;

use kore_model::{
    Batch, CutId, CutRequest, CutResponse, Key, RaftGroupId, Request, RequestId, RestorePoint,
    SeriesId,
};

use crate::world::WorldEvent;
use crate::{CALL_TIMEOUT, FOR_EVER, HostId, Judgement, Shape, TABLE, World};

const HOST: HostId = HostId(0);
pub(super) const USUAL_BYTES: u64 = 512 << 10;
/// It is large, so that the request IDs stay a small state.
const VALUE_BYTES: usize = 32 << 10;

fn ask(world: &mut World, request: CutRequest) -> Judgement<CutResponse> {
    ask_at(HOST, world, request)
}

pub(super) fn ask_at(
    host: HostId,
    world: &mut World,
    request: CutRequest,
) -> Judgement<CutResponse> {
    let (caller, mut answer) = (world.send_step(host, RaftGroupId(0), request), None);
    world.expect("the replica answers", |world| {
        answer = world.step_events.iter().find_map(|event| match event {
            WorldEvent::CutAnswered(to, response) if *to == caller => Some(response.clone()),
            _ => None,
        });
        answer.is_some()
    })?;
    Ok(answer.expect("it has come"))
}

fn mark(world: &mut World, id: u64, stored: u64) -> Judgement {
    let CutResponse::Paused(after) = ask(world, CutRequest::Pause(CALL_TIMEOUT))? else {
        panic!("a lone node can always cut")
    };
    let (series, id, stored) = (SeriesId(1), CutId(id), CutId(stored));
    let point = RestorePoint { series, id, stored, fence: None };
    ask(world, CutRequest::Mark { point, after })?;
    world.run_for(Duration::from_secs(1))
}

/// Writes the usual size to one row.
pub(super) fn write(world: &mut World) -> Judgement {
    for _ in 0..USUAL_BYTES as usize / VALUE_BYTES {
        let id = RequestId::undated(world.history.next_id().label(0), FOR_EVER);
        let batch = Batch::new().with_id(id).put(Key::new(TABLE, "row"), vec![7; VALUE_BYTES]);
        world.call(Request::Batch(batch), CALL_TIMEOUT)?;
        world.run_for(Duration::from_millis(100))?;
    }
    Ok(())
}

fn log_bytes(world: &World) -> u64 {
    let files = world.cluster[HOST].disk.files().into_iter();
    files.filter(|(path, _)| path.starts_with("wal/")).map(|(_, bytes)| bytes).sum()
}

#[test]
fn the_log_keeps_what_a_backup_has_yet_to_store() -> Judgement {
    let shape = Shape {
        usual_log_bytes: USUAL_BYTES,
        segment_bytes: 32 << 10,
        log_cache_bytes: 16 << 20,
        ..Shape::plain(1, 1)
    };
    let world = &mut World::new(shape, 0)?;
    world.recover()?;
    mark(world, 1, 1)?;
    (0..8).try_for_each(|_| write(world))?;
    mark(world, 2, 1)?;
    assert!(log_bytes(world) > 8 * USUAL_BYTES, "{}", log_bytes(world));
    world.cluster.kill(HOST);
    world.cluster.start(HOST);
    world.recover()?;
    let read = ask(world, CutRequest::ReadLog { from: CutId(1), to: CutId(2), first: 0 })?;
    assert!(matches!(read, CutResponse::Log { .. }), "{read:?}");

    for id in 3..11 {
        write(world)?;
        mark(world, id, id)?;
    }
    assert!(log_bytes(world) < 4 * USUAL_BYTES, "{}", log_bytes(world));
    Ok(())
}
