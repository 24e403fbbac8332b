//! The commit protocol, with real partitions and leaders and nothing else.
//!
//! `UPDATE_GOLDENFILES=1 cargo test -p kore-commit` writes the stories' expected output afresh.

mod cluster;
mod capacity;
mod model;
mod notation;
mod story;

test_each_file::test_each_path! { in "crates/core/commit/tests/stories" as stories => story::run_story }
