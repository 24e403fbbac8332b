//! Accepts connections on the native port and the Kafka port, and hands each to the layer that
//! serves its protocol. The HTTP port has its own listener in `api/http`.

pub mod kafka;
pub mod native;
