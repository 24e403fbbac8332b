//! Where a native group starts in a partition that has no committed offset.

use super::*;

fn join_at(member: &str, offset: u64) -> GroupRequest {
    let GroupRequest::Heartbeat(join) = heartbeat(member) else { unreachable!() };
    let start_offsets = [(FIRST, Offset(offset))].into();
    GroupRequest::Heartbeat(GroupHeartbeat { start: Start::End, start_offsets, ..join })
}

fn reset(offset: u64) -> GroupRequest {
    let offsets = vec![(partition_ref(), CommittedOffset::at(Offset(offset)))];
    GroupRequest::CommitOffsets { is_native: false, identity: None, offsets }
}

#[test]
fn the_first_members_start_is_durable_when_its_join_is_answered() -> Judgement {
    let mut story = Story::new()?;
    story.ask(join_at("first", 3))?.unwrap();
    let coordinator = story.coordinator();
    story.0.cluster.pause(coordinator);
    story.0.run_for(Duration::from_secs(2))?;
    story.0.cluster.resume(coordinator);
    story.0.run_for(Duration::from_secs(2))?;
    story.ask(join_at("second", 9))?.unwrap();
    assert_eq!(story.committed_offset()?, Some(Offset(3)));
    Ok(())
}

#[test]
fn a_start_replaces_no_committed_offset() -> Judgement {
    let mut story = Story::new()?;
    story.ask(reset(5))?.unwrap();
    story.ask(join_at("member", 9))?.unwrap();
    assert_eq!(story.committed_offset()?, Some(Offset(5)));
    Ok(())
}

#[test]
fn a_start_does_not_move_a_member_that_reads_from_the_oldest_event() -> Judgement {
    let mut story = Story::new()?;
    story.ask(heartbeat("oldest"))?.unwrap();
    story.ask(join_at("latest", 9))?.unwrap();
    assert_eq!(story.committed_offset()?, None);
    Ok(())
}

fn leave(member: &str) -> GroupRequest {
    GroupRequest::Leave { member: member.into(), instance: None }
}

#[test]
fn a_start_does_not_move_a_group_whose_former_member_read_from_the_oldest_event() -> Judgement {
    let mut story = Story::new()?;
    story.ask(heartbeat("oldest"))?.unwrap();
    story.ask(leave("oldest"))?.unwrap();
    let coordinator = story.coordinator();
    story.0.cluster.pause(coordinator);
    story.0.run_for(Duration::from_secs(2))?;
    story.0.cluster.resume(coordinator);
    story.0.run_for(Duration::from_secs(2))?;
    story.ask(join_at("latest", 9))?.unwrap();
    assert_eq!(story.committed_offset()?, None);
    Ok(())
}

/// Kafka's clients commit -1 to say that a partition has no offset.
#[test]
fn a_start_replaces_a_negative_offset() -> Judgement {
    let mut story = Story::new()?;
    story.ask(heartbeat("oldest"))?.unwrap();
    story.ask(leave("oldest"))?.unwrap();
    story.ask(reset(u64::MAX))?.unwrap();
    story.ask(join_at("latest", 9))?.unwrap();
    assert_eq!(story.committed_offset()?, Some(Offset(9)));
    Ok(())
}
