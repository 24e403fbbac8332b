//! Nobody gets more than their rights. `kafka/security.rs` and `http/security.rs` have what is special to those ports.

mod audit;
mod chosen_ids;
mod detours;
mod every_call;
mod nodes;
mod quotas;
mod requests;
mod restores;
mod revocation;
mod root;
mod secrets;
mod shares;
mod stored_data;

use kore_client::Error;
use kore_model::{Invalid, NotAttempted};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::support::soon;

const UNAUTHENTICATED: NotAttempted = NotAttempted::Invalid(Invalid::Unauthenticated);

fn denied(user: &str, needs: &str) -> NotAttempted {
    Invalid::PermissionDenied { user: user.into(), needs: needs.into() }.into()
}

#[track_caller]
fn refusal<T>(result: Result<T, Error>) -> NotAttempted {
    match result {
        Err(Error::NotAttempted(refusal)) => refusal,
        Err(other) => panic!("it was not refused: {other:?}"),
        Ok(_) => panic!("it was allowed"),
    }
}

/// All that comes before the node closes the connection.
async fn until_closed(mut socket: impl AsyncRead + Unpin) -> Vec<u8> {
    let mut bytes = Vec::new();
    _ = soon(socket.read_to_end(&mut bytes)).await;
    bytes
}
