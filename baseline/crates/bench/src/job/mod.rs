//! The job: what is sent, and when. Pure.
//!
//! These numbers define the benchmark. Changing one makes its results incomparable.

mod order;
mod payload;
mod traffic;

use std::time::Duration;

pub use order::{Order, STATES, Waiting};
pub use payload::{LASTING_BYTES, Label, Payloads, RunId, Update};
pub use payload::{fingerprint, lasting_key, lasting_value};
pub use traffic::{Arrivals, MERCHANTS, Merchant, Merchants};

pub const TABLE: &str = "orders";
pub const STREAM: &str = "payments";

/// Of claims, and of an order's last status.
pub const TTL: Duration = Duration::from_secs(30);
/// The share of batches that are sent again under the same ID.
pub const RESENT: f64 = 0.01;

/// 99% of updates must be acknowledged within this long of their intended start...
pub const ACKNOWLEDGED_WITHIN: Duration = Duration::from_millis(20);
/// ...and 99% of their events delivered within this long.
pub const DELIVERED_WITHIN: Duration = Duration::from_millis(50);
