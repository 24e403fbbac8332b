//! A replica that cannot serve leaves the lead to one that can, and the status says so.

use std::time::Duration;

use kore_control::{Grantor, GroupId, MetadataChange, SiteLeaseId, SiteLeaseTerms, StandbyChange};
use kore_health::ProblemCause;
use kore_model::{Batch, Key, RaftGroupId, Request, RequestId, Response};
use kore_sim::{CALL_TIMEOUT, Delivery, FOR_EVER, HostId, Judgement, Packet, Shape, TABLE, World};

use crate::health::{alter, causes, health};
use crate::leases::{SECOND, without_ntp};

const A: HostId = HostId(0);
const B: HostId = HostId(1);
const C: HostId = HostId(2);
const GROUP: GroupId = GroupId::Data(RaftGroupId(0));
/// Longer than the replica that should lead takes to get the lead back.
const LONG: Duration = Duration::from_secs(10);

#[test]
fn a_node_with_no_site_lease_leaves_the_lead_to_one_that_has_it() -> Judgement {
    let mut world = led_by_a(Shape::plain(3, 1))?;
    let terms = SiteLeaseTerms { id: SiteLeaseId(1), length: 3 * SECOND, holders: Vec::new() };
    alter(&mut world, MetadataChange::Standby(StandbyChange::RequireLease(terms.clone())))?;
    let renew = |world: &mut World, hosts: &[HostId]| {
        (0..15).try_for_each(|_| {
            world.run_for(SECOND)?;
            for &host in hosts {
                let ticket = world.cluster.ticket(host);
                world.cluster.grant_site_lease(host, 1, ticket, Grantor::Follower(terms.clone()));
            }
            Ok(())
        })
    };
    renew(&mut world, &[A, B, C])?;
    assert!(leads(&world, A));
    renew(&mut world, &[B, C])?;
    put(&mut world, 0..1)?;
    let node = world.cluster[A].node().expect("it has joined");
    assert_eq!(causes(&mut world), [ProblemCause::NoSiteLease { node }]);
    renew(&mut world, &[A, B, C])?;
    assert!(leads(&world, A) && health(&mut world).is_healthy());
    Ok(())
}

#[test]
fn a_node_that_does_not_know_the_time_leaves_the_lead_to_one_that_does() -> Judgement {
    let mut world = led_by_a(without_ntp(3, 1))?;
    // It reboots, and gets all but the heartbeats that would tell it the time.
    let node = world.cluster[A].node().expect("it has joined");
    world.cluster.network.intercept(move |Packet { to, envelope, .. }| {
        if *to == node && envelope.is_heartbeat() { Delivery::Drop } else { Delivery::Pass }
    });
    world.cluster.cut_power(A);
    world.run_for(LONG)?;
    world.cluster.start(A);
    world.run_for(2 * LONG)?;
    assert!(world.cluster.status(A).iter().all(|it| !it.on_probation));
    put(&mut world, 0..1)?;
    assert!(!leads(&world, A));
    world.cluster.network.heal();
    world.expect("A leads again", |world| leads(world, A))
}

fn led_by_a(shape: Shape) -> Judgement<World> {
    let mut world = World::new(shape, 0)?;
    world.run_for(LONG)?;
    assert!(leads(&world, A));
    Ok(world)
}

fn leads(world: &World, host: HostId) -> bool {
    world.cluster.leaders(GROUP) == [host]
}

fn put(world: &mut World, numbers: std::ops::Range<usize>) -> Judgement {
    let id = RequestId::undated(world.history.next_id().label(0), FOR_EVER);
    let add = |batch: Batch, number: usize| {
        batch.put(Key::new(TABLE, number.to_string()), format!(r#"{{"number":{number}}}"#))
    };
    let batch = numbers.fold(Batch::new(), add).with_id(id);
    let response = world.call(Request::Batch(batch), CALL_TIMEOUT)?;
    assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
    Ok(())
}
