//! Why a replica that takes part in its Raft group could still not serve. See `journal/incapacity.md`.

/// What a replica lacks to serve every request as leader. Match on it exhaustively, so that no new
/// reason is overlooked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Incapacity {
    /// Its node has no site lease, so it serves nothing.
    NoLease,
    /// Its node does not know cluster time, so it serves nothing.
    NoTime,
}
