//! Puts the client libraries to the test, through their drivers. `cargo xtask sdk` builds those and
//! runs this. `sdk/README.md` has the drivers' contract.

mod bench;
mod conformance;
mod driver;
mod rust_driver;

use std::process::ExitCode;

use clap::Parser;

#[derive(Parser)]
enum Command {
    Conformance(conformance::Args),
    Bench(bench::Args),
    /// Be the Rust client's driver
    Driver,
}

#[tokio::main]
async fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::Conformance(args) => args.run().await,
        Command::Bench(args) => args.run().await,
        Command::Driver => rust_driver::run().await,
    };
    // With no backtrace, which would bury the reason.
    let result = result.inspect_err(|error| eprintln!("error: {error:#}"));
    result.map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}
