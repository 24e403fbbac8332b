//! Keeps a site that was down from taking writes, since its standby may have been promoted meanwhile.
//!
//! In a cluster that has a standby, a node changes no data without a *site lease*.
//!
//! - The continuous backup grants it, from an instant after which it has found no promotion in the store.
//! - A node also gets it while a majority of the control group's voters hold theirs. So an outage of the
//!   store or the backup stops nothing, and neither does a restart of a minority.
//! - It is in memory, and short. So every node loses it if a majority stops, also one that keeps running.
//!
//! See `journal/lost-site.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_control::GroupId;
use kore_model::{Instant, NodeId};

use super::announce;
use crate::context::{Context, Interval};
use crate::envelope::PeerMessage;
use crate::local_message::LocalMessage;
use crate::message::SiteLeaseQuestion;

const LEASE: Duration = Duration::from_secs(5);
const RENEWAL_PERIOD: Duration = Duration::from_millis(500);
/// A grant reaches the other nodes within about this time.
const GRANT_SPREAD: Duration = Duration::from_secs(1);

/// Renews this node's lease.
#[derive(Debug, Default)]
pub(super) struct SiteLease {
    renewals: Interval,
    /// Each voter's last answer, with the time of its question.
    answers: BTreeMap<NodeId, (Instant, bool)>,
    /// When the last grant came.
    granted: Instant,
}

impl SiteLease {
    pub fn grant(&mut self, as_of: Instant, cx: &mut Context) {
        self.granted = cx.now.instant;
        extend_from(as_of.min(self.granted), cx);
    }

    /// Call it every Raft tick.
    pub fn tick(&mut self, cx: &mut Context) {
        let asked = cx.now.instant;
        if !cx.state.map.standby.exists
            || cx.has_site_lease() && !self.renewals.is_due(asked, RENEWAL_PERIOD)
        {
            return;
        }
        let question = SiteLeaseQuestion { incarnation: cx.state.config.incarnation, asked };
        for voter in cx.state.map.control.replicas.clone() {
            match voter == cx.id() {
                true => self.hear_answer(voter, question, cx.has_site_lease(), cx),
                false => cx.send(voter, GroupId::Control, PeerMessage::SiteLeaseQuestion(question)),
            }
        }
    }

    pub fn hear_answer(
        &mut self,
        from: NodeId,
        question: SiteLeaseQuestion,
        is_held: bool,
        cx: &mut Context,
    ) {
        if question.incarnation != cx.state.config.incarnation {
            return;
        }
        let last = self.answers.entry(from).or_default();
        *last = (*last).max((question.asked, is_held));
        let voters = &cx.state.map.control.replicas;
        self.answers.retain(|node, _| voters.contains(node));
        let (mut holders, mut others): (Vec<(Instant, bool)>, Vec<_>) =
            self.answers.values().partition(|it| it.1);
        holders.sort_unstable();
        others.retain(|&(asked, _)| asked > self.granted + GRANT_SPREAD);
        if let Some(&(asked, _)) = holders.iter().nth_back(voters.len() / 2) {
            extend_from(asked, cx);
        } else if others.len() > voters.len() / 2 && cx.has_site_lease() {
            announce(LocalMessage::SiteLease(cx.now.instant), cx);
        }
    }
}

fn extend_from(start: Instant, cx: &mut Context) {
    if start + LEASE > cx.state.site_lease_ends {
        announce(LocalMessage::SiteLease(start + LEASE), cx);
    }
}
