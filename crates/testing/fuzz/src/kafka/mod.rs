//! Any bytes, as all that a Kafka client sends to a real node, and as a producer's record batch.

mod host;
mod seeds;

use std::net::{Ipv4Addr, SocketAddr};

use kore_kafka::{Broker, ProducedBatch};

use self::host::RigHost;
pub use self::seeds::seeds;
use crate::records::sealed;

pub fn run(bytes: &[u8]) {
    if let Some(parcel) = sealed(bytes).and_then(|it| ProducedBatch::check(it.into()).ok()) {
        return drop(parcel.unpack());
    }
    // With its clock paused, a runtime skips every wait.
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_time().start_paused(true).build().expect("it needs nothing");
    let caller = SocketAddr::from((Ipv4Addr::LOCALHOST, 1));
    runtime.block_on(
        Broker::new(RigHost::new(), kore_budget::ClientMemory::new(u64::MAX), Default::default())
            .serve(bytes, tokio::io::sink(), |_| false, caller, Default::default()),
    );
}
