//! The cluster's users: their tokens' hashes, their grants and their quotas.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::num::NonZero;
use std::str::FromStr;

use derive_more::Display;
use kore_model::{Invalid, Name, Timestamp, limits};
use serde::{Deserialize, Serialize};

use crate::{Grant, Permission};

/// The user that has every right. It is not in the map: each node has its token's hash in a file,
/// so that it can log in to a new cluster, and to one whose control group is down.
pub const ROOT: &str = "root";
/// The file with that hash, in the node's certificates directory.
pub const ROOT_HASH_FILE: &str = "root.hash";
/// The most users, grants and tokens together. It keeps the map within a few megabytes.
const ENTRIES_MAX: usize = 10_000;
/// The most grants of one user. Each part of a request is compared with them one by one.
const GRANTS_MAX: usize = 256;
const TOKENS_MAX: usize = 32;
const NAME_BYTES_MAX: usize = 64;
/// Starts the entry that records a dropped user's name. It sorts after every character of a name.
const DROPPED: &str = "~";
/// The most names of dropped users that are recorded. Beyond that, any name may have been one.
const DROPPED_MAX: usize = 10_000;
const TOKEN_PREFIX: &str = "kore_";

/// A secret by which a user logs in: `kore_`, the user's name, `_` and 256 random bits in hex.
#[derive(Clone, PartialEq, Eq)]
pub struct Token(String);

/// The hash of a [`Token`], which is all that the cluster stores. A token is too random to guess,
/// so a fast hash is enough.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct TokenHash(pub [u8; 32]);

/// The start of a [`TokenHash`], by which people and logs name a token.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[display("{_0:016x}")]
pub struct TokenId(pub u64);

/// What one user may use of each node. `None` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quotas {
    pub connections: Option<NonZero<u64>>,
    pub requests_per_second: Option<NonZero<u64>>,
    /// The bytes of requests, and of the events that are read.
    pub bytes_per_second: Option<NonZero<u64>>,
}

/// One user, as the map has it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    /// The hash of each token, with the creation time that its creator gave.
    pub tokens: Vec<(TokenHash, Timestamp)>,
    pub grants: BTreeSet<Grant>,
    pub quotas: Quotas,
}

/// A change to one user.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UserChange {
    Create(User),
    Drop,
    Grant(Vec<Grant>),
    /// Removes grants. Each must be exactly one that the user has.
    Revoke(Vec<Grant>),
    AddToken(TokenHash, Timestamp),
    RevokeToken(TokenId),
    SetQuotas(Quotas),
}

/// All the users but [`ROOT`], by name. The names of dropped ones are empty entries of the same map,
/// so they go wherever the users go, such as into a backup.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Users(BTreeMap<Name, User>);

impl Token {
    /// `secret` must come from a cryptographically secure generator.
    pub fn new(user: &str, secret: [u8; 32]) -> Self {
        Self(format!("{TOKEN_PREFIX}{user}_{}", blake3::Hash::from_bytes(secret).to_hex()))
    }

    /// The user that it claims to belong to, if it has the form of a token.
    pub fn user(&self) -> Option<&str> {
        let (user, secret) = self.0.strip_prefix(TOKEN_PREFIX)?.rsplit_once('_')?;
        (secret.len() == 64 && check_name(user).is_ok()).then_some(user)
    }

    /// Returns the text without the secret of any token in it. People paste tokens in the wrong places.
    pub fn hide_in(text: &str) -> String {
        let words = text.split_inclusive(|it: char| !it.is_ascii_alphanumeric());
        let (mut shown, mut has_prefix) = (String::new(), false);
        for word in words {
            let rest = word.trim_start_matches(|it: char| it.is_ascii_hexdigit());
            match has_prefix && shown.ends_with('_') && word.len() - rest.len() >= 32 {
                true => shown.extend(["(secret)", rest]),
                false => shown.push_str(word),
            }
            has_prefix |= word.ends_with(TOKEN_PREFIX);
        }
        shown
    }

    pub fn hash(&self) -> TokenHash {
        TokenHash(blake3::hash(self.0.as_bytes()).into())
    }

    /// The secret itself. Never log it.
    pub fn expose(&self) -> &str {
        &self.0
    }
}

/// Trims whitespace, because a token often comes from a file.
impl From<&str> for Token {
    fn from(text: &str) -> Self {
        Self(text.trim().into())
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Token({})", self.hash().id())
    }
}

impl TokenHash {
    pub fn id(&self) -> TokenId {
        TokenId(u64::from_be_bytes(*self.0.first_chunk().expect("it has 32 bytes")))
    }

    pub fn to_hex(&self) -> String {
        blake3::Hash::from_bytes(self.0).to_hex().to_string()
    }

    pub fn from_hex(text: &str) -> Option<Self> {
        blake3::Hash::from_hex(text.trim()).ok().map(|hash| Self(hash.into()))
    }
}

/// Compares in constant time.
impl PartialEq for TokenHash {
    fn eq(&self, other: &Self) -> bool {
        blake3::Hash::from_bytes(self.0) == other.0
    }
}

impl Eq for TokenHash {}

impl fmt::Debug for TokenHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.id())
    }
}

impl FromStr for TokenId {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let id = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
        id.map(Self).ok_or_else(|| Invalid::Malformed("a token's ID has 16 hex digits".into()))
    }
}

impl User {
    pub fn has_token(&self, hash: &TokenHash) -> bool {
        self.tokens.iter().any(|(own, _)| own == hash)
    }

    pub fn allows(&self, needed: Permission<'_>) -> bool {
        !needed.is_internal() && self.grants.iter().any(|grant| grant.covers(needed))
    }

    fn entries(&self) -> usize {
        1 + self.tokens.len() + self.grants.len()
    }

    fn alter(&mut self, change: UserChange) -> Result<(), Invalid> {
        let lacks = |what| Err(Invalid::Malformed(format!("the user has no {what}")));
        match change {
            UserChange::Create(_) | UserChange::Drop => unreachable!("these replace the user"),
            UserChange::Grant(grants) => self.grants.extend(grants),
            UserChange::Revoke(grants) => {
                if let Some(grant) = grants.iter().find(|grant| !self.grants.contains(grant)) {
                    return lacks(format!("grant `{grant}`"));
                }
                self.grants.retain(|grant| !grants.contains(grant));
            }
            UserChange::AddToken(hash, created) => self.tokens.push((hash, created)),
            UserChange::RevokeToken(id) => {
                if !self.tokens.iter().any(|(hash, _)| hash.id() == id) {
                    return lacks(format!("token {id}"));
                }
                self.tokens.retain(|(hash, _)| hash.id() != id);
            }
            UserChange::SetQuotas(quotas) => self.quotas = quotas,
        }
        Ok(())
    }
}

impl Users {
    pub fn get(&self, name: &str) -> Option<&User> {
        self.0.get(name).filter(|_| name < DROPPED)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Name, &User)> {
        self.0.iter().take_while(|(name, _)| &name[..] < DROPPED)
    }

    pub fn to_map(&self) -> BTreeMap<Name, User> {
        self.iter().map(|(name, user)| (name.clone(), user.clone())).collect()
    }

    /// Whether there has never been a user.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether an earlier user may have had this name, and so have stored outcomes under it.
    pub fn may_be_reused(&self, name: &str) -> bool {
        self.0.contains_key(&*format!("{DROPPED}{name}")) || self.has_most_dropped()
    }

    pub(crate) fn record_dropped(&mut self, name: &str) {
        if !self.has_most_dropped() {
            self.0.insert(format!("{DROPPED}{name}").into(), User::default());
        }
    }

    fn has_most_dropped(&self) -> bool {
        self.0.len() >= DROPPED_MAX && self.0.len() - self.iter().count() >= DROPPED_MAX
    }

    /// Applies the change. On an error nothing has changed.
    pub fn alter(&mut self, name: Name, change: UserChange) -> Result<(), Invalid> {
        check_name(&name)?;
        if name == ROOT {
            let why =
                "`root` is kept in each node's certificates directory, and not in the cluster";
            return Err(Invalid::Malformed(why.into()));
        }
        let user = match (self.0.get(&name), change) {
            (Some(_), UserChange::Create(_)) => return Err(Invalid::AlreadyExists(name)),
            (None, UserChange::Create(user)) => user,
            (None, _) => return Err(Invalid::Malformed(format!("there is no user `{name}`"))),
            (Some(_), UserChange::Drop) => {
                self.0.remove(&name);
                return Ok(());
            }
            (Some(user), change) => {
                let mut user = user.clone();
                user.alter(change)?;
                user
            }
        };
        let others = self.iter().filter(|(other, _)| **other != name);
        let entries = others.map(|(_, other)| other.entries()).sum::<usize>() + user.entries();
        limits::at_most("the number of users, grants and tokens", entries, ENTRIES_MAX)?;
        limits::at_most("a user's number of grants", user.grants.len(), GRANTS_MAX)?;
        limits::at_most("a user's number of tokens", user.tokens.len(), TOKENS_MAX)?;
        self.0.insert(name, user);
        Ok(())
    }
}

fn check_name(name: &str) -> Result<(), Invalid> {
    limits::at_most("a user's name's size in bytes", name.len(), NAME_BYTES_MAX)?;
    limits::check_name(name)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Right;

    #[test]
    fn a_token_names_its_user_and_never_shows_its_secret() {
        let token = Token::new("pay_gateway", [0xab; 32]);
        assert_eq!(token.user(), Some("pay_gateway"));
        assert!(!format!("{token:?}").contains("abab"));
        assert_eq!(Token::from("kore_a_b").user(), None);
    }

    #[test]
    fn a_change_that_fails_changes_nothing() {
        let (mut users, grants) = (Users::default(), Grant::parse("read,write:table:*").unwrap());
        let user = User { grants: [grants[0].clone()].into(), ..User::default() };
        assert!(users.alter(ROOT.into(), UserChange::Create(user.clone())).is_err());
        users.alter("a".into(), UserChange::Create(user)).unwrap();
        let before = users.clone();
        assert!(users.alter("a".into(), UserChange::Create(User::default())).is_err());
        assert!(users.alter("a".into(), UserChange::Revoke(grants)).is_err());
        assert!(users.alter("a".into(), UserChange::RevokeToken(TokenId(1))).is_err());
        assert!(users.alter("b".into(), UserChange::Drop).is_err());
        assert_eq!(users, before);
    }

    #[test]
    fn dropped_names_are_no_users_and_are_bounded() {
        let mut users = Users::default();
        for number in 0..=DROPPED_MAX {
            assert_eq!(users.may_be_reused("new"), number == DROPPED_MAX);
            users.record_dropped(&number.to_string());
            assert!(users.may_be_reused(&number.to_string()));
        }
        users.alter("0".into(), UserChange::Create(User::default())).unwrap();
        assert_eq!((users.iter().count(), users.0.len()), (1, DROPPED_MAX + 1));
        assert!(users.get("0").is_some() && users.get("~0").is_none());
    }

    #[test]
    fn no_grant_reaches_kores_own_tables() {
        let grants = Grant::parse("admin:cluster").unwrap().into_iter().collect();
        let user = User { grants, ..User::default() };
        assert!(!user.allows(Permission::table(Right::Read, kore_model::PRODUCERS)));
    }
}
