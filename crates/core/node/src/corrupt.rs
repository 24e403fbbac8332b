//! The one error of this crate.

use thiserror::Error;

/// The error for bytes from a disk or a peer that cannot be decoded.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
#[error("bytes from a disk or a peer make no sense: {0}")]
pub struct Corrupt(String);

impl Corrupt {
    pub(crate) fn new(what: &str) -> Self {
        Self(what.into())
    }
}

impl From<postcard::Error> for Corrupt {
    fn from(error: postcard::Error) -> Self {
        Self(error.to_string())
    }
}

impl From<kore_tagged::Undecodable> for Corrupt {
    fn from(error: kore_tagged::Undecodable) -> Self {
        Self(error.to_string())
    }
}
