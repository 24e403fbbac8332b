//! A term's high bits are its *epoch*. A log passes into a later one where an operator has let it go
//! on from a disk that may have forgotten, so committed entries may be missing just before that.

/// A group that holds a million elections passes into the next epoch too, and has lost nothing.
const EPOCH_SHIFT: u32 = 20;

/// It is 0 in a group for which no disk was ever trusted.
pub fn epoch(term: u64) -> u64 {
    term >> EPOCH_SHIFT
}

pub fn first_term(epoch: u64) -> u64 {
    epoch << EPOCH_SHIFT
}
