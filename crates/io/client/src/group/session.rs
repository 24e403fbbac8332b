//! The heartbeats that keep a consumer in its group, and that return its assignments.
//!
//! They continue while the application is busy. A member that has been removed joins again with a
//! new ID, so that its earlier requests are fenced.

use std::sync::Arc;

use kore_model::group::{
    Assignment, ClientInfo, GroupError, GroupHeartbeat, GroupResponse, GroupSubscription,
};
use kore_model::{Generation, Name, StreamId};
use kore_wire::NativeGroupRequest;
use tokio::sync::watch;
use tokio::time::sleep;

use super::ConsumerBuilder;
use super::coordinator::RETRY_DELAY;

/// A consumer's member ID and its assignment.
#[derive(Clone, Debug)]
pub struct MemberState {
    pub member: Name,
    pub assignment: Assignment,
}

/// One consumer's heartbeat loop.
pub struct GroupSession {
    config: Arc<ConsumerBuilder>,
    pub state: MemberState,
}

impl MemberState {
    fn new_member() -> Self {
        let member = format!("{:016x}", rand::random::<u64>()).into();
        Self { member, assignment: Assignment::default() }
    }
}

impl GroupSession {
    pub async fn begin(config: Arc<ConsumerBuilder>, stream: StreamId) -> Result<Self, GroupError> {
        let mut session = Self { config, state: MemberState::new_member() };
        session.state.assignment = session.heartbeat(Generation(0), Some(stream)).await?;
        Ok(session)
    }

    /// Sends heartbeats, and publishes each new state on `assignments`. `acked` is the latest state
    /// that the consumer has applied. It ends after publishing an error that a retry cannot fix.
    pub async fn run(
        mut self,
        mut acked: watch::Receiver<MemberState>,
        assignments: watch::Sender<Result<MemberState, GroupError>>,
    ) {
        loop {
            let MemberState { member, assignment } = acked.borrow_and_update().clone();
            let generation =
                if member == self.state.member { assignment.generation } else { Generation(0) };
            let result = tokio::select! {
                result = self.heartbeat(generation, None) => result,
                Ok(()) = acked.changed() => continue,
            };
            match result {
                Ok(assignment) if assignment.generation == self.known_generation() => continue,
                Ok(assignment) if assignment.generation > self.known_generation() => {
                    self.state.assignment = assignment;
                }
                Err(GroupError::UnknownMember) => self.state = MemberState::new_member(),
                Err(error) if !error.is_retryable() => {
                    return drop(assignments.send_replace(Err(error)));
                }
                // An older assignment comes from a coordinator that has lost its leadership.
                Ok(_) | Err(_) => {
                    sleep(RETRY_DELAY).await;
                    continue;
                }
            }
            _ = assignments.send_replace(Ok(self.state.clone()));
        }
    }

    fn known_generation(&self) -> Generation {
        self.state.assignment.generation
    }

    async fn heartbeat(
        &self,
        acked_generation: Generation,
        stream_id: Option<StreamId>,
    ) -> Result<Assignment, GroupError> {
        let ConsumerBuilder { client, group, .. } = &*self.config;
        let heartbeat = GroupHeartbeat {
            member: self.state.member.clone(),
            client: ClientInfo { id: self.config.name.clone(), host: Name::default() },
            subscription: GroupSubscription { stream_id, ..self.config.subscription.clone() },
            session_timeout: self.config.session_timeout,
            release_timeout: self.config.release_timeout,
            known_generation: self.known_generation(),
            acked_generation,
            instance: self.config.instance.clone(),
        };
        match client.call_group(group, NativeGroupRequest::Heartbeat(heartbeat)).await? {
            GroupResponse::Assigned(assignment) => Ok(assignment),
            _ => Err(GroupError::UnknownOutcome),
        }
    }
}
