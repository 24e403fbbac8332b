//! Finds the commands and snippets of the README and docs, so that tests can run or compile them.
//! `CONTRIBUTING.md` says what is done with each kind of block, and [`unchecked`] finds any block
//! that no test covers.

mod blocks;
mod coverage;
mod shell;

pub use blocks::{Block, blocks, root};
pub use coverage::unchecked;
pub use shell::{Step, uses_of};
