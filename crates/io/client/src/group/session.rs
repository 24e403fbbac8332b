//! The heartbeats that keep a consumer in its group, and that return its assignments.
//!
//! They continue while the application is busy. A member that has been removed joins again only at
//! its next poll, so that a hung one gets no partitions. It has a new ID, so that its earlier requests are fenced.
//! It also asks for as long a release timeout as its polls have needed, or slow members would remove each other in turn.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kore_model::group::{
    Assignment, ClientInfo, EventRetry, GroupError, GroupHeartbeat, GroupResponse,
    GroupSubscription,
};
use kore_model::{Generation, Name, StreamId, StreamPartition};
use kore_wire::NativeGroupRequest;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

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
    pub idle: IdleClock,
    pub retries: ReportedRetries,
    stream: StreamId,
    /// The only member whose instance this one may take.
    replaces: Name,
    was_removed: bool,
    /// The most that it may ask for as its release timeout.
    release_timeout_max: Duration,
}

/// The events that a processor is retrying, which each heartbeat reports.
pub type ReportedRetries = Arc<Mutex<BTreeMap<StreamPartition, EventRetry>>>;

/// Times the gaps between a consumer's polls.
#[derive(Clone, Default)]
pub struct IdleClock(Arc<Mutex<Gaps>>);

#[derive(Default)]
struct Gaps {
    /// When the last poll ended. It is `None` during a poll.
    since: Option<Instant>,
    longest: Duration,
}

/// A poll, which ends when this is dropped.
pub struct Polling(IdleClock);

impl IdleClock {
    pub fn begin_poll(&self) -> Polling {
        let longest = self.longest().max(self.elapsed());
        *self.0.lock() = Gaps { since: None, longest };
        Polling(self.clone())
    }

    fn elapsed(&self) -> Duration {
        self.0.lock().since.map(|since| since.elapsed()).unwrap_or_default()
    }

    fn longest(&self) -> Duration {
        self.0.lock().longest
    }
}

impl Drop for Polling {
    fn drop(&mut self) {
        self.0.0.lock().since = Some(Instant::now());
    }
}

impl MemberState {
    fn new_member() -> Self {
        let member = format!("{:016x}", rand::random::<u64>()).into();
        Self { member, assignment: Assignment::default() }
    }
}

impl GroupSession {
    pub async fn begin(config: Arc<ConsumerBuilder>, stream: StreamId) -> Result<Self, GroupError> {
        let (state, idle) = (MemberState::new_member(), IdleClock::default());
        let _joining = idle.begin_poll();
        let (replaces, release_timeout_max) = (Name::default(), config.release_timeout);
        let mut session = Self {
            config,
            state,
            idle,
            retries: Arc::default(),
            stream,
            replaces,
            was_removed: false,
            release_timeout_max,
        };
        while session.known_generation() == Generation(0) {
            session.state.assignment = session.heartbeat(Generation(0)).await?;
        }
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
            let has_polled = acked.wait_for(|it| it.member == self.state.member);
            let Ok(generation) = has_polled.await.map(|it| it.assignment.generation) else {
                return;
            };
            let result = tokio::select! {
                result = self.heartbeat(generation) => result,
                Ok(()) = acked.changed() => continue,
            };
            match result {
                Ok(assignment) if assignment.generation == self.known_generation() => continue,
                Ok(assignment) if assignment.generation > self.known_generation() => {
                    self.state.assignment = assignment;
                }
                Err(GroupError::UnknownMember) => {
                    self.replaces =
                        std::mem::replace(&mut self.state, MemberState::new_member()).member;
                    self.was_removed = true;
                    self.release_timeout_max = self.release_timeout_max.saturating_mul(10);
                }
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

    async fn heartbeat(&mut self, acked_generation: Generation) -> Result<Assignment, GroupError> {
        let stream_id = (self.known_generation() == Generation(0)).then_some(self.stream);
        let ConsumerBuilder { client, group, .. } = &*self.config;
        let heartbeat = GroupHeartbeat {
            member: self.state.member.clone(),
            client: ClientInfo { id: self.config.name.clone(), host: Name::default() },
            subscription: GroupSubscription { stream_id, ..self.config.subscription.clone() },
            session_timeout: self.config.session_timeout,
            release_timeout: (2 * self.idle.longest())
                .clamp(self.config.release_timeout, self.release_timeout_max),
            known_generation: self.known_generation(),
            acked_generation,
            instance: self.config.instance.clone(),
            replaces: Some(self.replaces.clone()),
            is_rejoin: self.was_removed,
            idle: self.idle.elapsed(),
            retries: self.retries.lock().clone(),
            start: self.config.start,
            start_offsets: Default::default(),
        };
        match client.call_group(group, NativeGroupRequest::Heartbeat(heartbeat)).await? {
            GroupResponse::Assigned(assignment) => Ok(assignment),
            GroupResponse::InstanceHeld(holder) => {
                self.replaces = holder;
                Ok(Assignment::default())
            }
            _ => Err(GroupError::UnknownOutcome),
        }
    }
}
