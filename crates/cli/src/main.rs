//! The `kore` command.

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Event streams and a key-value table that change together, atomically.
#[derive(Parser)]
#[command(name = "kore", version, arg_required_else_help = true)]
struct Cli {}

fn main() {
    Cli::parse();
}
