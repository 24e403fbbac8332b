//! The client's routing and retry policy. Nothing here has a clock, a socket or unseeded
//! randomness, so the simulator runs the same logic as applications do.
//!
//! - Every call finishes exactly once, by its deadline.
//! - Every copy of a batch has the same request ID, and none is sent that could outlive that ID.
//! - A call is reported as not attempted only if none of its copies can have been run.
//! - A call has one copy in flight. Another is sent only once that copy has a response, its
//!   connection has failed, or another node leads. Slowness alone never causes another copy.
//! - A leader's unconfirmed response to a get reaches the caller only after followers have
//!   confirmed it.
//! - While a group is overloaded, only the share of calls that it takes is sent. The rest wait for the
//!   overload to end, unless it has lasted.
//! - An application's own retries are paced, so that they cannot keep a cluster overloaded.
//! - While a partition has no known leader, its calls wait. One rate-limited metadata refresh looks
//!   for the leaders of all partitions at once.
//!
//! See `journal/client.md` and `journal/failover.md`.

mod backoff;
mod call_table;
mod dispatcher;
mod follower_choice;
mod hot_homes;
mod id_clock;
mod io;
mod metadata_refresh;
mod owned_partitions;
mod pending_call;
mod read_confirmation;
mod repeats;
mod router;
mod shedding;
mod subscriptions;
#[cfg(test)]
mod tests;

pub(crate) use backoff::backoff;
pub use dispatcher::Dispatcher;
pub use follower_choice::FollowerChoice;
pub use io::{ClientStats, ClientTask, Effect, Input, PrefetchDepth};
pub use owned_partitions::OwnedPartitions;
pub use subscriptions::{NewSubscription, SubscriptionId, TailSubscriptions};
