//! The heartbeats that keep a consumer in its group, and bring it its assignments.
//!
//! They go on while the application is busy. A member that has been replaced joins again under a
//! new ID, by which nothing that it did before can pass for its own.

use std::sync::Arc;

use kore_model::group::{GroupResponse, Assignment, GroupError, GroupHeartbeat, ClientInfo};
use kore_model::{Generation, Name};
use kore_wire::NativeGroupRequest;
use tokio::sync::watch;
use tokio::time::sleep;

use super::ConsumerBuilder;
use super::asking::PAUSE;

/// Who a consumer is, and what it is to hold.
#[derive(Clone, Debug)]
pub struct Standing {
    pub member: Name,
    pub assignment: Assignment,
}

pub struct Session {
    terms: Arc<ConsumerBuilder>,
    pub standing: Standing,
}

impl Standing {
    fn newcomer() -> Self {
        let member = format!("{:016x}", rand::random::<u64>()).into();
        Self { member, assignment: Assignment::default() }
    }
}

impl Session {
    pub async fn begin(terms: Arc<ConsumerBuilder>) -> Result<Self, GroupError> {
        let mut session = Self { terms, standing: Standing::newcomer() };
        session.standing.assignment = session.beat(Generation(0)).await?;
        Ok(session)
    }

    /// `obeyed` is the last standing that the consumer has acted on. The news ends with an error
    /// that asking again cannot mend.
    pub async fn run(
        mut self,
        mut obeyed: watch::Receiver<Standing>,
        news: watch::Sender<Result<Standing, GroupError>>,
    ) {
        loop {
            let Standing { member, assignment } = obeyed.borrow_and_update().clone();
            let generation =
                if member == self.standing.member { assignment.generation } else { Generation(0) };
            let answer = tokio::select! {
                answer = self.beat(generation) => answer,
                Ok(()) = obeyed.changed() => continue,
            };
            match answer {
                Ok(assignment) if assignment.generation == self.heard() => continue,
                Ok(assignment) if assignment.generation > self.heard() => {
                    self.standing.assignment = assignment;
                }
                Err(GroupError::UnknownMember) => self.standing = Standing::newcomer(),
                Err(denial) if !denial.is_retryable() => {
                    return drop(news.send_replace(Err(denial)));
                }
                // An older assignment comes from a coordinator that has been deposed.
                Ok(_) | Err(_) => {
                    sleep(PAUSE).await;
                    continue;
                }
            }
            _ = news.send_replace(Ok(self.standing.clone()));
        }
    }

    fn heard(&self) -> Generation {
        self.standing.assignment.generation
    }

    async fn beat(&self, acked_generation: Generation) -> Result<Assignment, GroupError> {
        let ConsumerBuilder { client, group, .. } = &*self.terms;
        let beat = GroupHeartbeat {
            member: self.standing.member.clone(),
            client: ClientInfo { id: self.terms.name.clone(), host: Name::default() },
            subscription: self.terms.subscription.clone(),
            session_timeout: self.terms.session_timeout,
            release_timeout: self.terms.release_timeout,
            known_generation: self.heard(),
            acked_generation,
        };
        match client.call_group(group, NativeGroupRequest::Heartbeat(beat)).await? {
            GroupResponse::Assigned(assignment) => Ok(assignment),
            _ => Err(GroupError::UnknownOutcome),
        }
    }
}
