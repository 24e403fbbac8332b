//! Translates users, and changes to them.

use std::collections::BTreeMap;
use std::num::NonZero;

use bytes::Bytes;
use kore_control::{Grant, Quotas, TokenHash, TokenId, User, UserChange};
use kore_model::{Invalid, Name, Timestamp};

use crate::field::{each, required, try_each};
use crate::pb::{self, alter_user, user_list};

impl From<(Name, UserChange)> for pb::AlterUser {
    fn from((name, change): (Name, UserChange)) -> Self {
        use alter_user::{Change, Grants};
        let change = match change {
            UserChange::Create(user) => Change::Create(user.into()),
            UserChange::Drop => Change::Drop(pb::Unit {}),
            UserChange::Grant(grants) => Change::Grant(Grants { grants: texts(grants) }),
            UserChange::Revoke(grants) => Change::Revoke(Grants { grants: texts(grants) }),
            UserChange::AddToken(hash, created) => Change::AddToken((hash, created).into()),
            UserChange::RevokeToken(id) => Change::RevokeToken(id.0),
            UserChange::SetQuotas(quotas) => Change::SetQuotas(quotas.into()),
        };
        Self { name: name.into(), change: Some(change) }
    }
}

impl TryFrom<pb::AlterUser> for (Name, UserChange) {
    type Error = Invalid;

    fn try_from(pb::AlterUser { name, change }: pb::AlterUser) -> Result<Self, Invalid> {
        use alter_user::Change;
        let change = match required(change, "the change to the user")? {
            Change::Create(user) => UserChange::Create(user.try_into()?),
            Change::Drop(_) => UserChange::Drop,
            Change::Grant(list) => UserChange::Grant(grants(&list.grants)?),
            Change::Revoke(list) => UserChange::Revoke(grants(&list.grants)?),
            Change::AddToken(token) => {
                let (hash, created) = token.try_into()?;
                UserChange::AddToken(hash, created)
            }
            Change::RevokeToken(id) => UserChange::RevokeToken(TokenId(id)),
            Change::SetQuotas(quotas) => UserChange::SetQuotas(quotas.into()),
        };
        Ok((name.into(), change))
    }
}

impl From<BTreeMap<Name, User>> for pb::UserList {
    fn from(users: BTreeMap<Name, User>) -> Self {
        let entry = |(name, user): (Name, User)| user_list::Entry {
            name: name.into(),
            user: Some(user.into()),
        };
        Self { users: users.into_iter().map(entry).collect() }
    }
}

impl TryFrom<pb::UserList> for BTreeMap<Name, User> {
    type Error = Invalid;

    fn try_from(list: pb::UserList) -> Result<Self, Invalid> {
        let entry = |user_list::Entry { name, user }| {
            Ok((name.into(), required(user, "a user")?.try_into()?))
        };
        list.users.into_iter().map(entry).collect()
    }
}

impl From<User> for pb::User {
    fn from(User { tokens, grants, quotas }: User) -> Self {
        Self { tokens: each(tokens), grants: texts(grants), quotas: Some(quotas.into()) }
    }
}

impl TryFrom<pb::User> for User {
    type Error = Invalid;

    fn try_from(user: pb::User) -> Result<Self, Invalid> {
        Ok(Self {
            tokens: try_each(user.tokens)?,
            grants: grants(&user.grants)?.into_iter().collect(),
            quotas: user.quotas.unwrap_or_default().into(),
        })
    }
}

impl From<(TokenHash, Timestamp)> for pb::Token {
    fn from((hash, created): (TokenHash, Timestamp)) -> Self {
        Self { hash: Bytes::copy_from_slice(&hash.0), created_ms: created.0 }
    }
}

impl TryFrom<pb::Token> for (TokenHash, Timestamp) {
    type Error = Invalid;

    fn try_from(token: pb::Token) -> Result<Self, Invalid> {
        let hash = required(token.hash[..].try_into().ok(), "a token's hash of 32 bytes")?;
        Ok((TokenHash(hash), Timestamp(token.created_ms)))
    }
}

impl From<Quotas> for pb::Quotas {
    fn from(quotas: Quotas) -> Self {
        let number = |quota: Option<NonZero<u64>>| quota.map_or(0, NonZero::get);
        Self {
            connections: number(quotas.connections),
            requests_per_second: number(quotas.requests_per_second),
            bytes_per_second: number(quotas.bytes_per_second),
        }
    }
}

impl From<pb::Quotas> for Quotas {
    fn from(quotas: pb::Quotas) -> Self {
        Self {
            connections: NonZero::new(quotas.connections),
            requests_per_second: NonZero::new(quotas.requests_per_second),
            bytes_per_second: NonZero::new(quotas.bytes_per_second),
        }
    }
}

fn texts(grants: impl IntoIterator<Item = Grant>) -> Vec<String> {
    grants.into_iter().map(|grant| grant.to_string()).collect()
}

fn grants(texts: &[String]) -> Result<Vec<Grant>, Invalid> {
    let parsed = texts.iter().map(|text| Grant::parse(text));
    Ok(parsed.collect::<Result<Vec<_>, _>>()?.concat())
}
