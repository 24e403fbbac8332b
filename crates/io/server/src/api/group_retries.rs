//! Hides what a user may not see of the events that a group is retrying.
//!
//! Their offsets need the right to read the stream. An error is a handler's own text, which may quote
//! a key or a value of any table, so it needs the right to read them all.

use std::net::SocketAddr;

use kore_control::{Permission, Right};
use kore_model::Name;
use kore_model::group::{GroupResponse, GroupResult};
use kore_wire::GroupCall;

use super::Api;
use crate::security::Principal;
use crate::shared::inbox::RequestCost;

const HIDDEN: Name = Name::new_static("(hidden without the right read:table:*)");

impl Api {
    /// Runs [`Self::group`], and returns what the principal may see of its response. The node that the
    /// client called must do that, since it forwards requests with its own rights.
    pub(super) async fn visible_group_response(
        &self,
        principal: &Principal,
        call: GroupCall,
        from: Option<SocketAddr>,
        cost: RequestCost,
    ) -> GroupResult {
        let mut response = self.group(principal, call, from, cost).await?;
        let GroupResponse::Described(group) = &mut response else { return Ok(response) };
        let allows = |needed: Permission| self.node.auth.allows(principal, needed);
        // Only the pattern `*` matches the empty name.
        let reads_tables = allows(Permission::table(Right::Read, ""));
        for member in &mut group.members {
            let stream = member.partitions.first().map(|it| &it.stream);
            if !stream.is_some_and(|it| allows(Permission::stream(Right::Read, it))) {
                member.retries.clear();
            } else if !reads_tables {
                member.retries.values_mut().for_each(|it| it.error = HIDDEN);
            }
        }
        Ok(response)
    }
}
