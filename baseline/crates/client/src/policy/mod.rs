//! Where a request goes, and when it goes again. Nothing here has a clock, a socket or unseeded
//! chance, so a simulation can drive the very logic that applications run.
//!
//! - Every call finishes exactly once, by its deadline.
//! - Every copy of a batch carries the same request ID.
//! - A call is reported refused only if none of its copies can have been run.
//! - A call has one copy in flight. It gets another only once that one is answered, its
//!   connection has failed or another node leads. Slowness alone never adds a copy.
//! - While a partition has no known leader its calls wait. One paced *survey*, which asks a node
//!   who leads what, probes for all partitions at once.

mod backoff;
mod dispatcher;
mod errand;
mod io;
mod router;
mod subscriptions;
mod surveys;
#[cfg(test)]
mod tests;

pub use dispatcher::Dispatcher;
pub use io::{Counts, Effect, Input, Task};
pub use subscriptions::{Opening, SubscriptionId, Subscriptions};
