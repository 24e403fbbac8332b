//! Any bytes, as all that a Kafka client sends to a real node, and as a producer's record batch.

mod host;
mod seeds;

use std::net::{Ipv4Addr, SocketAddr};

use kore_kafka::{Broker, ProducedBatch};
use tokio::io::AsyncWrite;

use self::host::RigHost;
pub use self::seeds::seeds;
use crate::records::sealed;

pub fn run(bytes: &[u8]) {
    if let Some(parcel) = sealed(bytes).and_then(|it| ProducedBatch::check(it.into()).ok()) {
        return drop(parcel.unpack());
    }
    serve(RigHost::new(), bytes, tokio::io::sink());
}

fn serve(host: RigHost, incoming: &[u8], outgoing: impl AsyncWrite + Unpin + Sync) {
    // With its clock paused, a runtime skips every wait.
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_time().start_paused(true).build().expect("it needs nothing");
    let caller = SocketAddr::from((Ipv4Addr::LOCALHOST, 1));
    runtime.block_on(
        Broker::new(host, kore_budget::ClientMemory::new(u64::MAX), Default::default()).serve(
            incoming,
            outgoing,
            |_| false,
            caller,
            Default::default(),
        ),
    );
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use kafka_protocol::messages::delete_topics_request::DeleteTopicState;
    use kafka_protocol::messages::{
        DeleteTopicsRequest, DeleteTopicsResponse, MetadataRequest, MetadataResponse,
    };
    use kafka_protocol::protocol::Decodable;
    use kore_control::MetadataChange;

    use super::seeds::frame;
    use super::*;
    use crate::rig::STREAM;

    /// Returns the response without its length and its header.
    fn ask(host: RigHost, request: Vec<u8>) -> Bytes {
        let mut response = Vec::new();
        serve(host, &request, &mut response);
        response.split_off(9).into()
    }

    #[test]
    fn a_deletion_by_id_that_is_overtaken_spares_the_next_topic_of_that_name() {
        let mut all = ask(RigHost::new(), frame(12, MetadataRequest::default().with_topics(None)));
        let id = MetadataResponse::decode(&mut all, 12).unwrap().topics[0].topic_id;
        let (host, name, retention) = (RigHost::new(), || STREAM.into(), Default::default());
        *host.overtaking.lock() = vec![
            MetadataChange::DropStream { name: name() },
            MetadataChange::CreateStream { name: name(), partitions: None, retention },
        ];
        let topics = vec![DeleteTopicState::default().with_topic_id(id)];
        let mut deleted = ask(host, frame(6, DeleteTopicsRequest::default().with_topics(topics)));
        let deleted = DeleteTopicsResponse::decode(&mut deleted, 6).unwrap();
        assert_eq!(
            deleted.responses[0].error_code,
            kafka_protocol::ResponseError::UnknownTopicId.code()
        );
    }
}
