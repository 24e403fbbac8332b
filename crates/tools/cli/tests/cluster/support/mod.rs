//! What the tests share.

pub mod browser;
pub mod command;
pub mod http;
mod kore;
pub mod load;
mod releases;
mod slow_link;
pub mod tool;
pub mod users;
pub mod volumes;

use std::time::{Duration, Instant};

use kore_model::{Key, Outcome, Receipt};

pub use self::kore::Kore;
pub use self::slow_link::SlowLink;

pub const BINARY: &str = env!("CARGO_BIN_EXE_kore");
/// For anything that should happen. Only a failing test waits this long.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);
/// Every test cluster starts with these.
pub const TABLE: &str = "orders";
pub const STREAM: &str = "payments";

pub fn key(name: impl ToString) -> Key {
    Key::new(TABLE, name.to_string())
}

/// Bytes that do not compress, and so take their size on disk.
pub fn noise(bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    rand::fill(&mut noise[..]);
    noise
}

#[track_caller]
pub fn committed(outcome: Outcome) -> Receipt {
    match outcome {
        Outcome::Committed(receipt) => receipt,
        other => panic!("the batch did not commit: {other:?}"),
    }
}

pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let began = Instant::now();
    while !holds().await {
        assert!(began.elapsed() < TEST_TIMEOUT, "waited in vain until {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

pub async fn soon<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TEST_TIMEOUT, future).await.expect("it should not take this long")
}
