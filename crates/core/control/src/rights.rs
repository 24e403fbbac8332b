//! Authorization: the permissions that a request needs, and the grants that a user holds.

use std::fmt;

use derive_more::Display;
use kore_model::forgetting::FORGETTING;
use kore_model::group::GroupSettingsRow;
use kore_model::start_offsets::START_OFFSETS;
use kore_model::{Batch, Condition, Invalid, Key, Mutation, Name, Request, RequestId, limits};
use serde::{Deserialize, Serialize};

use crate::MetadataChange;

/// What a user may do. `Admin` includes the other two, and `Write` does not include `Read`.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Right {
    #[display("read")]
    Read,
    #[display("write")]
    Write,
    #[display("admin")]
    Admin,
}

/// The kind of thing to which a right applies.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Scope {
    /// The cluster's status, members and users. This scope has no names.
    #[display("cluster")]
    Cluster,
    #[display("table")]
    Table,
    #[display("stream")]
    Stream,
    #[display("group")]
    Group,
    /// A Kafka producer's transactional ID.
    #[display("transaction")]
    Transaction,
    /// All the data and the users, as a backup reads them. `Admin` can also fence the cluster. This
    /// scope has no names.
    #[display("backup")]
    Backup,
}

/// One right on one thing, as a request needs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Permission<'a> {
    pub right: Right,
    pub scope: Scope,
    pub name: &'a str,
}

/// One right on all the things whose names match a pattern, as a user holds it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Grant {
    pub scope: Scope,
    /// A whole name, or a prefix and then `*`. It is empty for the cluster.
    pub pattern: Name,
    pub right: Right,
}

impl<'a> Permission<'a> {
    pub const BACKUP: Self = Self { right: Right::Read, scope: Scope::Backup, name: "" };
    pub const FENCE: Self = Self { right: Right::Admin, ..Self::BACKUP };

    pub fn cluster(right: Right) -> Self {
        Self { right, scope: Scope::Cluster, name: "" }
    }

    pub fn table(right: Right, name: &'a str) -> Self {
        Self { right, scope: Scope::Table, name }
    }

    pub fn stream(right: Right, name: &'a str) -> Self {
        Self { right, scope: Scope::Stream, name }
    }

    pub fn group(right: Right, name: &'a str) -> Self {
        Self { right, scope: Scope::Group, name }
    }

    pub fn transaction(right: Right, name: &'a str) -> Self {
        Self { right, scope: Scope::Transaction, name }
    }

    /// The right to write something, whatever it is. It takes the place of `write:cluster`, which
    /// no grant can name.
    const ANY_WRITE: Self = Self { right: Right::Write, scope: Scope::Cluster, name: "" };

    /// Whether it is for one of Kore's own tables, which no grant covers.
    pub fn is_internal(&self) -> bool {
        self.scope == Scope::Table && self.name.starts_with('$')
    }

    /// The right to read or write a row. A group's settings go by the rights to the group.
    fn row(right: Right, key: &'a Key) -> Self {
        match GroupSettingsRow::group_of(key) {
            Some(group) if right == Right::Read => Self::group(right, group),
            Some(group) => Self::group(Right::Admin, group),
            None => Self::table(right, &key.table),
        }
    }

    /// Calls `check` for each permission that the request needs, and stops at the first failure.
    pub fn check_request<E>(
        request: &'a Request,
        mut check: impl FnMut(Self) -> Result<(), E>,
    ) -> Result<(), E> {
        use Right::{Read, Write};
        let batch = match request {
            Request::Get(key) => return check(Self::row(Read, key)),
            Request::EndOffset { stream, .. } => return check(Self::stream(Read, stream)),
            Request::Scan(scan) => return check(Self::table(Read, &scan.table)),
            Request::Snapshot(_) => return check(Self::cluster(Right::Admin)),
            // No grant covers an internal table, so only nodes may send this.
            Request::Transaction(_) => return check(Self::table(Write, "$transactions")),
            // A request ID is private to its user, who can learn only its own batches' outcomes.
            Request::Inspect(_) => return Ok(()),
            // A cancellation is stored for as long as the caller likes, so a reader may not.
            Request::Cancel(_) => return check(Self::ANY_WRITE),
            Request::Batch(batch) => batch,
        };
        // Every field is named, so that a new kind of part cannot go unchecked.
        let Batch {
            id,
            home: _,
            conditions,
            reads,
            writes,
            events,
            offset_commits: progress,
            traceparent: _,
            checks_offsets: _,
            bundle,
        } = batch;
        // A chosen ID stores the batch's reads for as long as the caller likes, so it needs the
        // right to write.
        let only_keeps = matches!(id, Some(RequestId::Chosen { .. })) && batch.is_read_only();
        let conditions = conditions.iter().map(|condition| match condition {
            Condition::Key { key, .. } => Self::row(Read, key),
            Condition::NextOffset { stream, .. } => Self::stream(Read, stream),
        });
        for needed in conditions.chain(reads.iter().map(|key| Self::table(Read, &key.table))) {
            check(needed)?;
            if only_keeps {
                check(Self { right: Write, ..needed })?;
            }
        }
        bundle.iter().try_for_each(|it| check(Self::stream(Write, &it.stream)))?;
        for write in writes {
            check(match [FORGETTING, START_OFFSETS].contains(&&*write.key.table) {
                true => Self::cluster(Right::Admin),
                false => Self::row(Write, &write.key),
            })?;
            match write.mutation {
                Mutation::Put { .. } | Mutation::Delete => {}
                // An add also reads: its receipt, or the reason for its abort, can reveal the
                // counter.
                Mutation::Add(_) | Mutation::Escrow(_) => {
                    check(Self::table(Read, &write.key.table))?
                }
            }
        }
        for append in events {
            check(Self::stream(Write, &append.stream))?;
        }
        for progress in progress {
            check(Self::group(Write, &progress.group))?;
            check(Self::stream(Read, &progress.stream))?;
        }
        Ok(())
    }

    /// The permission needed to make the change, or `None` if any user may make it.
    pub fn for_change(change: &'a MetadataChange) -> Option<Self> {
        Some(match change {
            MetadataChange::Barrier => return None,
            MetadataChange::CreateTable { name } | MetadataChange::DropTable { name } => {
                Self::table(Right::Admin, name)
            }
            MetadataChange::CreateTableWithChanges { table, .. }
            | MetadataChange::CreateIndex { table, .. }
            | MetadataChange::DropIndex { table, .. }
            | MetadataChange::CreateOrderedTable { table, .. } => Self::table(Right::Admin, table),
            MetadataChange::CreateStream { name, .. }
            | MetadataChange::CreateTopic { name, .. }
            | MetadataChange::AlterStream { name, .. }
            | MetadataChange::DropTopic { name, .. }
            | MetadataChange::DropStream { name } => Self::stream(Right::Admin, name),
            _ => Self::cluster(Right::Admin),
        })
    }
}

impl Grant {
    /// Whether it includes the permission. An admin of the cluster could grant itself anything, so
    /// that grant covers everything.
    pub fn covers(&self, needed: Permission<'_>) -> bool {
        if needed == Permission::ANY_WRITE {
            return self.right != Right::Read;
        }
        if self.scope != needed.scope {
            return (self.scope, self.right) == (Scope::Cluster, Right::Admin);
        }
        let has_name = match self.pattern.strip_suffix('*') {
            Some(prefix) => needed.name.starts_with(prefix),
            None => self.pattern == needed.name,
        };
        has_name && (self.right == needed.right || self.right == Right::Admin)
    }

    /// Reads `RIGHTS:KIND:PATTERN`, such as `read,write:table:orders*`, or `RIGHTS:cluster`.
    pub fn parse(text: &str) -> Result<Vec<Self>, Invalid> {
        use {Right::*, Scope::*};
        let malformed = || {
            let how = "write it like `read,write:table:orders*` or `admin:cluster`";
            Invalid::Malformed(format!("`{text}` is not a grant; {how}"))
        };
        let (rights, on) = text.split_once(':').ok_or_else(malformed)?;
        let (scope, pattern) = on.split_once(':').unwrap_or((on, ""));
        let scope = [Cluster, Table, Stream, Group, Transaction, Backup]
            .into_iter()
            .find(|it| it.to_string() == scope);
        let grant = |right: &str| {
            let right = [Read, Write, Admin].into_iter().find(|it| it.to_string() == right);
            let (scope, right) = scope.zip(right).ok_or_else(malformed)?;
            let grant = Self { scope, pattern: pattern.into(), right };
            if grant.is_well_formed() { Ok(grant) } else { Err(malformed()) }
        };
        rights.split(',').map(grant).collect()
    }

    fn is_well_formed(&self) -> bool {
        let prefix = self.pattern.strip_suffix('*').unwrap_or(&self.pattern);
        match self.scope {
            Scope::Cluster | Scope::Backup => self.pattern.is_empty() && self.right != Right::Write,
            _ => {
                (1..=limits::NAME_BYTES).contains(&self.pattern.len())
                    && !prefix.contains(|c: char| c == '*' || c.is_control())
            }
        }
    }
}

impl fmt::Display for Permission<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.scope {
            _ if *self == Self::ANY_WRITE => f.write_str("write:table:<any>"),
            Scope::Cluster | Scope::Backup => write!(f, "{}:{}", self.right, self.scope),
            // Truncate the name, because a request's sizes are checked only after its permissions.
            _ => write!(f, "{}:{}:{:.3$}", self.right, self.scope, self.name, limits::NAME_BYTES),
        }
    }
}

impl fmt::Display for Grant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Permission { right: self.right, scope: self.scope, name: &self.pattern }.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn covers(grant: &str, needed: Permission<'_>) -> bool {
        Grant::parse(grant).unwrap().iter().any(|grant| grant.covers(needed))
    }

    #[test]
    fn only_a_groups_admin_changes_its_settings_and_only_its_readers_see_them() {
        let allows = |grant, request: &Request| {
            let check = |it: Permission| covers(grant, it).then_some(()).ok_or(());
            Permission::check_request(request, check).is_ok()
        };
        let save = kore_model::group::GroupSettings::default().save("payer", None);
        let requests =
            [Request::Get(GroupSettingsRow::Settings.key("payer")), Request::Batch(save)];
        for (grant, expected) in [
            ("admin:group:payer", [true, true]),
            ("read,write:group:payer", [true, false]),
            ("admin:group:other", [false, false]),
            ("admin:table:*", [false, false]),
        ] {
            assert_eq!(requests.each_ref().map(|it| allows(grant, it)), expected, "{grant}");
        }
    }

    #[test]
    fn a_grant_covers_its_own_right_kind_and_names() {
        let read = |name| Permission::table(Right::Read, name);
        assert!(covers("read:table:orders", read("orders")));
        assert!(!covers("read:table:orders", read("orders2")));
        assert!(covers("write,read:table:ord*", read("orders2")));
        assert!(!covers("read:table:ord*", read("or")));
        assert!(!covers("write:table:*", read("orders")));
        assert!(!covers("admin:stream:*", read("orders")));
        assert!(!covers("read:cluster", read("orders")));
        assert!(covers("admin:table:*", read("orders")));
        assert!(!covers("admin:table:*", Permission::cluster(Right::Read)));
        assert!(covers("admin:cluster", read("orders")));
    }

    #[test]
    fn a_reader_cannot_have_a_node_keep_its_answers() {
        let is_read = |batch| {
            let read = |it: Permission<'_>| (it.right == Right::Read).then_some(()).ok_or(());
            Permission::check_request(&Request::Batch(batch), read).is_ok()
        };
        let batch = Batch::new().read(kore_model::Key::new("t", "k"));
        assert!(is_read(batch.clone()));
        assert!(!is_read(batch.with_id(RequestId::undated("id".into(), limits::LIFETIME))));
    }

    #[test]
    fn a_grant_that_could_be_misread_is_refused() {
        for text in ["read", "read:table", "read:table:a*b", "rw:table:a", "read:cluster:a", ""] {
            assert!(Grant::parse(text).is_err(), "{text}");
        }
        assert_eq!(Grant::parse("read:group:a:b*").unwrap()[0].to_string(), "read:group:a:b*");
    }
}
