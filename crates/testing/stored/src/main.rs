//! Has a release of Kore write a fixture. See `README.md`.

use clap::Parser;

fn main() -> anyhow::Result<()> {
    kore_stored::Recipe::parse().write()
}
