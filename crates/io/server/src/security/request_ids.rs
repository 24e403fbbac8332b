//! Makes request IDs private to their user.
//!
//! The node that receives a batch replaces its ID with a hash of the ID and the user's name. So
//! nobody can take another user's ID first, or send it to learn that batch's outcome. Nothing below
//! the API knows of users, and the caller never sees the hashed ID.
//!
//! The hash must never change: a retry has to get the same ID as its first attempt. So a user that is
//! dropped and created again keeps its IDs, and a question must not show it what the first one read.

use bytes::Bytes;
use kore_control::{Permission, Right};
use kore_model::{
    AbortReason, FinalOutcome, FoundState, GeneratedId, Invalid, Request, RequestId, Response,
    WriteResult, limits,
};

use super::{Authorizer, Principal};

/// A routing key is cut to this length, so that it fits in an ID together with the hash.
const ROUTING_KEY_BYTES_MAX: usize = limits::CHOSEN_ID_BYTES - blake3::OUT_LEN;

impl Principal {
    /// Replaces a request's ID with this user's private one. Returns the original, if it did.
    pub fn make_id_private(&self, request: &mut Request) -> Option<RequestId> {
        let id = request.id_mut()?;
        let private = private(self.user()?, id)?;
        Some(std::mem::replace(id, private))
    }

    /// Whether the request is routed by an ID whose private form may be on another partition. Its
    /// caller cannot find that one's leader, so the node must forward it, even if it is `direct`.
    pub fn may_reroute(&self, request: &Request) -> bool {
        let (Request::Inspect(id) | Request::Cancel(id)) = request else { return false };
        let RequestId::Chosen { name, routing_key, .. } = id else { return false };
        self.user().is_some() && routing_key.as_ref().unwrap_or(name).len() > ROUTING_KEY_BYTES_MAX
    }
}

impl Authorizer {
    /// Whether the request is a question that may find an outcome of an earlier user of this name. A
    /// batch needs no such care, since it gets only the outcome of an equal batch, and has its rights.
    pub fn may_find_anothers_outcome(&self, principal: &Principal, request: &Request) -> bool {
        matches!(request, Request::Inspect(_) | Request::Cancel(_))
            && principal.user().is_some_and(|name| self.view.borrow_map().users.may_be_reused(name))
    }

    /// Checks that the principal may see the answer to such a question. An outcome does not name the
    /// tables of its values, so those need the right to read every table.
    pub fn authorize_answer(&self, principal: &Principal, to: &Response) -> Result<(), Invalid> {
        match to {
            Response::Final(outcome) | Response::Replayed(outcome) if has_values(outcome) => {
                self.authorize(principal, Permission::table(Right::Read, "*"))
            }
            _ => Ok(()),
        }
    }
}

fn has_values(outcome: &FinalOutcome) -> bool {
    match outcome {
        Ok(receipt) => {
            !receipt.reads.is_empty()
                || receipt.writes.iter().any(|it| matches!(it, WriteResult::Counter { .. }))
        }
        Err(reason) => matches!(
            reason,
            AbortReason::ConditionFailed { found: FoundState::Present { value: Some(_), .. }, .. }
                | AbortReason::OutOfBounds { .. }
                | AbortReason::Overflow { .. }
        ),
    }
}

fn private(user: &str, id: &RequestId) -> Option<RequestId> {
    // The zero byte is a safe separator, because no user's name contains one.
    let mut hasher = blake3::Hasher::new();
    hasher.update(user.as_bytes()).update(&[0]);
    match id {
        // The ID keeps its time and partition. To collide with a given ID of another user takes
        // 2^64 tries, within the minute for which that ID is remembered.
        RequestId::Generated(generated) => {
            let hash = hasher.update(&id.digest().to_be_bytes()).finalize();
            let random = u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("it has 32"));
            Some(RequestId::Generated(GeneratedId::new(
                generated.created(),
                generated.partition(),
                random,
            )))
        }
        RequestId::Chosen { name, routing_key, first_sent, keep } => {
            let size = name.len() + routing_key.as_ref().map_or(0, Bytes::len);
            if name.is_empty() || size > limits::CHOSEN_ID_BYTES {
                // The ID is invalid. Leave it unchanged, so that the batch is refused.
                return None;
            }
            let hash = hasher.update(&id.digest().to_be_bytes()).finalize();
            // The ID stays on the partition that the caller chose, which may save a participant.
            let route = routing_key.as_ref().unwrap_or(name);
            let routing_key = Some(route.slice(..route.len().min(ROUTING_KEY_BYTES_MAX)));
            let name = Bytes::copy_from_slice(hash.as_bytes());
            Some(RequestId::Chosen { name, routing_key, first_sent: *first_sent, keep: *keep })
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use kore_model::{Batch, Catalog, Key, PartitionId, Timestamp};

    use super::*;

    #[test]
    fn an_id_differs_by_user_and_keeps_its_partition() {
        let chosen = |name: &'static [u8]| RequestId::undated(name.into(), Duration::from_secs(1));
        let generated = RequestId::Generated(GeneratedId::new(Timestamp(9), PartitionId(7), 1));
        let (name, routing_key) = ("pay/7".into(), Some("m9".into()));
        let routed =
            RequestId::Chosen { name, routing_key, first_sent: None, keep: Duration::from_secs(1) };
        let catalog = Catalog::new(512);
        for id in [generated, chosen(b"pay/7"), routed] {
            let [a, again, b] = ["a", "a", "b"].map(|user| private(user, &id).unwrap());
            assert!(a == again && a.digest() != b.digest() && a.digest() != id.digest());
            assert_eq!(catalog.partition_of_id(&a), catalog.partition_of_id(&id));
        }
        let longest = private("a", &chosen(&[b'x'; limits::CHOSEN_ID_BYTES]));
        let batch = Batch::new().delete(Key::new("t", "k")).with_id(longest.unwrap());
        assert!(limits::check_batch(&batch).is_ok());
    }
}
