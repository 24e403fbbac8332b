//! Matches members' patterns against the names of the streams.
//!
//! One pattern can take minutes over all the names. So the coordinator never does this itself, and its
//! node does it in small steps, between which other users have their turns.

use std::ops::Bound;

use kore_control::{ClusterMap, Permission, Right};
use kore_model::Name;
use kore_model::group::{GroupError, PatternMatches, StreamPattern};
use kore_model::limits::at_most;
use regex::bytes::{Regex, RegexBuilder};

const PATTERN_BYTES_MAX: usize = 4096;
const COMPILED_BYTES_MAX: usize = 256 << 10;

/// The work that answers one [`GroupError::Unmatched`].
pub struct PatternSearch {
    patterns: Vec<StreamPattern>,
    current: Option<Progress>,
    done: PatternMatches,
}

/// How far the search has come with one pattern.
struct Progress {
    pattern: StreamPattern,
    regex: Regex,
    from: Bound<Name>,
    found: Vec<Name>,
}

impl PatternSearch {
    pub fn new(patterns: Vec<StreamPattern>) -> Self {
        Self { patterns, current: None, done: PatternMatches::default() }
    }

    /// Compiles one pattern, or tries it on one name. The last step returns the result. Every step
    /// must be given the same map.
    pub fn step(&mut self, map: &ClusterMap) -> Option<PatternMatches> {
        if let Some(mut progress) = self.current.take() {
            if progress.try_next_name(map) {
                self.current = Some(progress);
            } else {
                self.done.streams.insert(progress.pattern, Ok(progress.found));
            }
            return None;
        }
        let Some(pattern) = self.patterns.pop() else {
            self.done.map_version = map.version;
            return Some(std::mem::take(&mut self.done));
        };
        match compile(&pattern.regex) {
            Ok(regex) => {
                self.current =
                    Some(Progress { pattern, regex, from: Bound::Unbounded, found: Vec::new() });
            }
            Err(error) => _ = self.done.streams.insert(pattern, Err(error)),
        }
        None
    }

    /// Takes all the steps at once.
    pub fn finish(mut self, map: &ClusterMap) -> PatternMatches {
        loop {
            if let Some(matches) = self.step(map) {
                return matches;
            }
        }
    }
}

impl Progress {
    /// Returns whether there was one.
    fn try_next_name(&mut self, map: &ClusterMap) -> bool {
        let mut rest = map.catalog.streams.range::<Name, _>((self.from.as_ref(), Bound::Unbounded));
        let Some((name, _)) = rest.next() else { return false };
        let needed = Permission::stream(Right::Read, name);
        let may_read = |user: &Name| map.users.get(user).is_some_and(|it| it.allows(needed));
        if self.pattern.user.as_ref().is_none_or(may_read) && self.regex.is_match(name.as_bytes()) {
            self.found.push(name.clone());
        }
        self.from = Bound::Excluded(name.clone());
        true
    }
}

/// Compiles a pattern that must match a whole name. Names are ASCII.
fn compile(regex: &str) -> Result<Regex, GroupError> {
    at_most("a pattern's size in bytes", regex.len(), PATTERN_BYTES_MAX)?;
    let build = |regex: &str| {
        let built = RegexBuilder::new(regex).unicode(false).size_limit(COMPILED_BYTES_MAX).build();
        built.map_err(|error| GroupError::InvalidPattern(error.to_string()))
    };
    // Check it alone first, or `a)|(b` would pass by closing the group that is put around it.
    build(regex)?;
    build(&format!("^(?:{regex})$"))
}
