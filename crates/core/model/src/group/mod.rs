//! The requests that a consumer group's coordinator takes, and its responses.
//!
//! They are here, and not in `kore-groups`, so that a client need not link the coordinator.

mod answer;
mod request;

pub use answer::{
    Answer, Assignment, Denial, Description, Joined, Profile, Reply, State, Subscriber, Summary,
    Synced,
};
pub use request::{
    Allotment, Credentials, Heartbeat, Join, Lane, Origin, Protocol, Request, Subscription, Sync,
};
