//! The coordinator of consumer groups.

mod answer;
mod request;

pub use answer::{
    Answer, Assignment, Denial, Description, Joined, Profile, State, Subscriber, Summary, Synced,
};
pub use request::{
    Allotment, Credentials, Heartbeat, Join, Lane, Origin, Protocol, Request, Subscription, Sync,
};
