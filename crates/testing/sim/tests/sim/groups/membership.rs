//! Who may join a native group, and in which generation.

use super::*;

fn join_replacing(member: &str, replaces: &str, is_rejoin: bool) -> GroupRequest {
    let GroupRequest::Heartbeat(join) = heartbeat_as(member, Some("pod"), Generation(0)) else {
        unreachable!()
    };
    GroupRequest::Heartbeat(GroupHeartbeat { replaces: Some(replaces.into()), is_rejoin, ..join })
}

fn generation(reply: GroupResult) -> Generation {
    match reply {
        Ok(GroupResponse::Assigned(it)) => it.generation,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_generation_does_not_repeat_after_a_deletion_or_a_failover() -> Judgement {
    let (mut story, mut last) = (Story::new()?, Generation(0));
    for fails_over in [false, true, true, false] {
        let next = generation(story.ask(heartbeat("member"))?);
        assert!(next > std::mem::replace(&mut last, next));
        story.ask(GroupRequest::Leave { member: "member".into(), instance: None })?.unwrap();
        story.ask(GroupRequest::Delete)?.unwrap();
        if fails_over {
            let coordinator = story.coordinator();
            story.0.cluster.pause(coordinator);
            story.0.run_for(Duration::from_secs(2))?;
            story.0.cluster.resume(coordinator);
            story.0.run_for(Duration::from_secs(1))?;
        }
    }
    story.0.recover_and_judge()
}

#[test]
fn a_join_replaces_only_the_member_that_it_names() -> Judgement {
    let mut story = Story::new()?;
    let held_by = |holder: &str| Ok(GroupResponse::InstanceHeld(holder.into()));
    generation(story.ask(join_replacing("first", "", false))?);
    assert_eq!(story.ask(join_replacing("second", "", false))?, held_by("first"));
    generation(story.ask(join_replacing("second", "first", false))?);
    assert_eq!(story.ask(join_replacing("late", "first", false))?, held_by("second"));
    generation(story.ask(heartbeat_as("second", Some("pod"), Generation(1)))?);
    assert_eq!(
        story.ask(join_replacing("woken", "first", true))?,
        Err(GroupError::InstanceReplaced)
    );
    Ok(())
}

#[test]
fn a_dead_process_s_late_join_stops_no_removed_member() -> Judgement {
    let mut story = Story::new()?;
    generation(story.ask(join_replacing("dead", "", false))?);
    let rejoin = || join_replacing("woken", "removed", true);
    assert!(story.ask(rejoin())?.is_err_and(|it| it.is_retryable()));
    story.ask(GroupRequest::Leave { member: "dead".into(), instance: None })?.unwrap();
    generation(story.ask(rejoin())?);
    Ok(())
}

#[test]
fn a_coordinator_that_is_behind_a_member_does_not_call_it_replaced() -> Judgement {
    let mut story = Story::new()?;
    let known = generation(story.ask(join_replacing("old", "", false))?);
    let reply = story.ask(heartbeat_as("new", Some("pod"), Generation(known.0 + 2)))?;
    assert!(reply.is_err_and(|it| it.is_retryable()));
    Ok(())
}

/// Its successor may have admitted and removed the member that joins again.
#[test]
fn a_coordinator_that_is_cut_off_calls_no_member_replaced() -> Judgement {
    let mut story = Story::new()?;
    generation(story.ask(join_replacing("old", "", false))?);
    let coordinator = story.coordinator();
    story.0.cluster.isolate(coordinator);
    let reply = story.ask(join_replacing("newest", "new", true))?;
    assert!(reply.as_ref().is_err_and(|it| it.is_retryable()), "{reply:?}");
    Ok(())
}
