//! Generates the messages and the service from `proto/`, with no need for `protoc`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    const PROTO: &str = "../../proto";
    println!("cargo::rerun-if-changed={PROTO}");
    let files = protox::compile(["kore/v1/kore.proto"], [PROTO])?;
    Ok(tonic_prost_build::configure().bytes(".").compile_fds(files)?)
}
