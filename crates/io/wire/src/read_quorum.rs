//! Translates the two responses with which a client confirms a get.

use kore_model::{Invalid, NodeId, NodeIncarnation, Term, TermReport, UnconfirmedRead};

use crate::field::required;
use crate::pb;

impl From<UnconfirmedRead> for pb::UnconfirmedRead {
    fn from(UnconfirmedRead { row, leader, voters, outgoing }: UnconfirmedRead) -> Self {
        let [voters, outgoing] =
            [voters, outgoing].map(|it| it.into_iter().map(|it| it.0).collect());
        Self { read: Some(row.into()), leader: Some(leader.into()), voters, outgoing }
    }
}

impl TryFrom<pb::UnconfirmedRead> for UnconfirmedRead {
    type Error = Invalid;

    fn try_from(read: pb::UnconfirmedRead) -> Result<Self, Invalid> {
        let pb::UnconfirmedRead { read: read_result, leader, voters, outgoing } = read;
        let [voters, outgoing] = [voters, outgoing].map(|it| it.into_iter().map(NodeId).collect());
        let (row, leader) =
            (required(read_result, "the row")?, required(leader, "the leader's term")?);
        Ok(Self { row: row.into(), leader: leader.into(), voters, outgoing })
    }
}

impl From<TermReport> for pb::TermReport {
    fn from(TermReport { node, term, incarnations }: TermReport) -> Self {
        let to_incarnation = |NodeIncarnation { node, incarnation }| pb::NodeIncarnation {
            node: node.0,
            incarnation,
        };
        Self {
            node: node.0,
            term: term.0,
            incarnations: incarnations.into_iter().map(to_incarnation).collect(),
        }
    }
}

impl From<pb::TermReport> for TermReport {
    fn from(pb::TermReport { node, term, incarnations: processes }: pb::TermReport) -> Self {
        let to_incarnation = |pb::NodeIncarnation { node, incarnation }| NodeIncarnation {
            node: NodeId(node),
            incarnation,
        };
        Self {
            node: NodeId(node),
            term: Term(term),
            incarnations: processes.into_iter().map(to_incarnation).collect(),
        }
    }
}
