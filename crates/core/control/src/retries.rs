//! Keeps a change from applying twice, however late its retry comes. See `journal/retried-changes.md`.
//!
//! The map has the tokens of its latest changes. For an earlier one, it goes by what the caller has given:
//!
//! - With the version of a map from before the first send, the change is refused once it may be older
//!   than those tokens.
//! - Without one, its token stays for ever in a Bloom filter, and a match is refused.

use std::collections::BTreeMap;

use kore_model::{Invalid, NotAttempted};
use serde::{Deserialize, Serialize};

use crate::{ClusterMap, MetadataProposal};

pub(crate) const RECENT_TOKENS_MAX: usize = 1024;
/// The filter takes up to 50 KB. With 10,000 tokens, it refuses about one new token in 2,000.
const WORDS: u16 = 4096;
const BITS_PER_TOKEN: usize = 6;

/// When a change was first sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum FirstSend {
    /// Just now, by a node, which repeats it for seconds at most. Earlier releases logged all changes so.
    #[default]
    ByNode,
    /// At any time.
    Undated,
    /// When the map had at least this version.
    After(u64),
}

/// The tokens of all [undated](FirstSend::Undated) changes. It has only the words that are in use.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UndatedTokens(BTreeMap<u16, u64>);

impl UndatedTokens {
    pub(crate) fn insert(&mut self, token: u64) {
        let (word, bits) = place_of(token);
        *self.0.entry(word).or_default() |= bits;
    }

    fn may_have(&self, token: u64) -> bool {
        let (word, bits) = place_of(token);
        self.0.get(&word).is_some_and(|it| it & bits == bits)
    }
}

/// A caller's tokens need not be random.
fn place_of(token: u64) -> (u16, u64) {
    let [low, high, rest @ ..] = *blake3::hash(&token.to_le_bytes()).as_bytes();
    let bits = rest[..BITS_PER_TOKEN].iter().fold(0, |bits, it| bits | 1 << (it % 64));
    (u16::from_le_bytes([low, high]) % WORDS, bits)
}

impl ClusterMap {
    /// The error of a change that may have been applied before. Its outcome is unknown.
    pub fn forgotten_change() -> NotAttempted {
        Invalid::Malformed("the change is too old for its outcome to be remembered".into()).into()
    }

    /// Whether the proposal, whose token is not a recent one, may have been applied all the same.
    pub(crate) fn may_have_forgotten(&self, proposal: &MetadataProposal) -> bool {
        let has_forgotten_any = self.recent_tokens.len() == RECENT_TOKENS_MAX;
        match proposal.first_send {
            FirstSend::ByNode => false,
            FirstSend::Undated => has_forgotten_any && self.undated_tokens.may_have(proposal.token),
            // Each token has raised the version. A version that we have yet to reach says nothing.
            FirstSend::After(version) => self
                .version
                .checked_sub(version)
                .is_none_or(|since| has_forgotten_any && since > RECENT_TOKENS_MAX as u64),
        }
    }

    /// Dates the proposal for this map once it has skipped to `version`, since a skip forgets no token.
    pub fn redate(&self, mut proposal: MetadataProposal, version: u64) -> MetadataProposal {
        if matches!(proposal.first_send, FirstSend::After(_)) && !self.may_have_forgotten(&proposal)
        {
            proposal.first_send = FirstSend::After(version);
        }
        proposal
    }

    pub(crate) fn remember(&mut self, token: u64, first_send: FirstSend) {
        if self.recent_tokens.len() == RECENT_TOKENS_MAX {
            self.recent_tokens.pop_front();
        }
        self.recent_tokens.push_back(token);
        if first_send == FirstSend::Undated {
            self.undated_tokens.insert(token);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClusterId, ClusterMember, ClusterSettings, DiskId, MetadataChange};

    fn one_node() -> ClusterMap {
        let founders = vec![ClusterMember::new(DiskId(1), "a:1", "")];
        let settings = ClusterSettings { partitions: 1, ..ClusterSettings::default() };
        ClusterMap::bootstrap(ClusterId(1), settings, founders)
    }

    fn sent(token: u64, first_send: FirstSend) -> MetadataProposal {
        MetadataProposal { token, change: MetadataChange::ClearTears, first_send }
    }

    #[test]
    fn a_retry_never_applies_again_however_many_changes_come_between() {
        for first_send in [FirstSend::Undated, FirstSend::After(1)] {
            let mut map = one_node();
            map.apply(sent(0, first_send)).unwrap();
            for token in 1..3000 {
                map.apply(sent(token, FirstSend::After(map.version))).unwrap();
                let (version, is_recent) = (map.version, token < RECENT_TOKENS_MAX as u64);
                let expected = if is_recent { Ok(()) } else { Err(ClusterMap::forgotten_change()) };
                assert_eq!((map.apply(sent(0, first_send)), map.version), (expected, version));
            }
            assert!(map.apply(sent(3000, FirstSend::After(u64::MAX))).is_err());
        }
    }

    #[test]
    fn few_of_ten_thousand_undated_changes_are_refused() {
        let mut map = one_node();
        let refused = (0..10_000).filter(|&it| map.apply(sent(it, FirstSend::Undated)).is_err());
        assert!(refused.count() <= 5);
    }
}
