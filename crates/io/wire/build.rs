//! Generates the messages and the service from `proto/`, with no need for `protoc`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    const PROTO: &str = "../../../proto";
    println!("cargo::rerun-if-changed={PROTO}");
    let mut files = protox::compile(["kore/v1/kore.proto"], [PROTO])?;
    let descriptors = std::path::Path::new(&std::env::var("OUT_DIR")?).join("descriptors.bin");
    std::fs::write(descriptors, protox::prost::Message::encode_to_vec(&files))?;
    // A description's map stays encoded, so that a node encodes it once for all its clients. On the wire
    // bytes and a message are the same.
    let mut messages = files.file.iter_mut().flat_map(|file| &mut file.message_type);
    let description =
        messages.find(|it| it.name() == "ClusterDescription").ok_or("no description")?;
    let map = description.field.iter_mut().find(|it| it.name() == "map").ok_or("no map")?;
    map.set_type(protox::prost_reflect::prost_types::field_descriptor_proto::Type::Bytes);
    map.type_name = None;
    let builder = tonic_prost_build::configure().bytes(".").codec_path("crate::codec::Codec");
    let builder = builder.boxed(".kore.v1.CallResponse.response.unconfirmed");
    let builder = builder.boxed(".kore.v1.CallResponse.response.group");
    let builder = builder.boxed(".kore.v1.Call.request.group");
    let builder = builder.boxed(".kore.v1.Call.request.alter_cluster");
    let builder = builder.boxed(".kore.v1.Scan.query");
    let builder = builder.boxed(".kore.v1.CallResponse.response.scan");
    Ok(builder.boxed(".kore.v1.CallResponse.response.description").compile_fds(files)?)
}
