//! Tells an operator which tokens work on a cluster that has gone back in time.
//!
//! A revocation only deletes the token from the map, so an earlier map shows no trace of a later one.

use std::collections::BTreeMap;

use kore_control::{ClusterMap, User};
use kore_model::{Name, Timestamp};

use crate::output::{Time, note};

/// For a cluster that begins with the users of a cut.
pub fn note_restored(map: &ClusterMap, cut: Timestamp) {
    note_all(
        &format!("This cluster has the users, rights and tokens of {}", Time(cut)),
        &map.users.to_map(),
    );
}

/// For a cluster whose control group was rebuilt from one replica.
pub fn note_recovered(users: &BTreeMap<Name, User>) {
    note_all("This cluster has the users, rights and tokens that the surviving replica had", users);
}

fn note_all(origin: &str, users: &BTreeMap<Name, User>) {
    let lines: String = users
        .iter()
        .flat_map(|(name, user)| {
            user.tokens.iter().map(move |(hash, _)| format!("\n  {name} {}", hash.id()))
        })
        .collect();
    if !lines.is_empty() {
        note(format!(
            "{origin}. A token or a right that was revoked since then works again, and Kore cannot tell which were. \
             Compare these tokens with your audit log, and revoke them again with `kore user`:{lines}"
        ));
    }
}
