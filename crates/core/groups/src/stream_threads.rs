//! Recognises the members that are threads of Kafka Streams.
//!
//! A thread's transaction may change a task's state and have no offset, so no fencing token guards it.
//! Its commit is conditional on a row that exists only while the thread takes part in the group's
//! generation. That row is deleted before any of the thread's tasks can go to another without its
//! consent. See `journal/late-kafka-requests.md`.

use bytes::Buf;
use kore_model::group::GroupProtocol;
use kore_model::transaction::ThreadRow;

/// The name of Streams' assignor.
const PROTOCOL: &str = "stream";

/// The row of the thread that joined with this client ID and these protocols, if it is one.
pub fn row_of(client: &str, protocols: &[GroupProtocol]) -> Option<ThreadRow> {
    let subscription = &protocols.iter().find(|it| it.name == PROTOCOL)?.metadata;
    let thread = client.strip_suffix("-consumer")?.rsplit_once("-StreamThread-")?.1.parse().ok()?;
    Some(ThreadRow::Member { process: process_of(subscription)?, thread })
}

/// Reads the process ID in a subscription's user data, which follows its version and its topics.
fn process_of(mut subscription: &[u8]) -> Option<u128> {
    let _version = subscription.try_get_i16().ok()?;
    for _ in 0..subscription.try_get_i32().ok()? {
        let len = subscription.try_get_u16().ok()?;
        subscription = subscription.get(len.into()..)?;
    }
    // The user data has a length and two versions first.
    subscription.get(3 * size_of::<i32>()..)?.try_get_u128().ok()
}
