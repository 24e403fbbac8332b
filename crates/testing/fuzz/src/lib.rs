//! What the fuzzers do with their bytes, and the seeds that they start from.
//!
//! - Nothing that a client sends may stop a node, or go unanswered.
//! - No decoder may panic, hang, or allocate out of proportion, whatever it is given.
//! - A peer, or a file whose checksum is right, is trusted in what it *means*. So such bytes are
//!   decoded here, but a history made up of them is never acted out.
//!
//! `cargo xtask fuzz` runs the targets under libFuzzer, and `cargo test` runs them on their seeds.

pub mod answers;
pub mod backups;
pub mod batches;
pub mod files;
mod hostile;
pub mod http;
pub mod kafka;
pub mod logins;
pub mod peers;
pub mod records;
pub mod requests;
mod rig;
pub mod state;
pub mod text;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    pub seeds: fn() -> Vec<Vec<u8>>,
}

macro_rules! targets {
    ($($name:ident),*) => {
        &[$(Target { name: stringify!($name), run: $name::run, seeds: $name::seeds }),*]
    };
}

/// Each has a hook in `targets/`.
pub const TARGETS: &[Target] = targets![
    answers, backups, batches, files, http, kafka, logins, peers, records, requests, state, text
];

/// Seeds for a target that reads its bytes as choices, so that any will do.
fn noise(count: u64, len: usize) -> Vec<Vec<u8>> {
    let draw = |seed| ChaCha8Rng::seed_from_u64(seed).random_iter().take(len).collect();
    (0..count).map(draw).collect()
}
