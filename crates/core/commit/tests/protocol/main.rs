//! Tests of the commit protocol, with real Raft groups and leaders, and no Raft, disk or network.
//!
//! `UPDATE_GOLDENFILES=1 cargo test -p kore-commit` rewrites the stories' expected output.

mod capacity;
mod cluster;
mod model;
mod notation;
mod random;
mod spoilt_letters;
mod story;

test_each_file::test_each_path! { in "crates/core/commit/tests/stories" as stories => story::run_story }
