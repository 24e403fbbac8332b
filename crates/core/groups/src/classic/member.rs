//! One member of a classic group.

use std::time::Duration;

use bytes::Bytes;
use kore_model::Name;
use kore_model::group::{ClientInfo, GroupError, GroupProtocol, GroupResult, JoinGroup};
use kore_model::transaction::ThreadRow;
use serde::{Deserialize, Serialize};

use crate::context::GroupContext;
use crate::streams::StreamPartitionId;
use crate::{GroupCaller, limits, stream_threads};

/// A member that speaks Kafka's classic protocol.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Member {
    /// Its `group.instance.id`, if it is a static member.
    pub instance: Option<Name>,
    pub client: ClientInfo,
    pub session_timeout: Duration,
    pub rebalance_timeout: Duration,
    pub protocols: Vec<GroupProtocol>,
    pub assignment: Bytes,
    pub stream_partitions: Vec<StreamPartitionId>,
    /// The time since its last request. It does not grow while a request is parked.
    #[serde(skip)]
    pub silence: Duration,
    /// The request that waits for the rebalance: a JoinGroup while the group is joining, and a
    /// SyncGroup while it is assigning.
    #[serde(skip)]
    pub parked: Option<GroupCaller>,
}

impl Member {
    /// Takes the member's settings from a join. Returns whether its protocols changed.
    pub fn update(&mut self, join: &JoinGroup) -> bool {
        self.client = limits::truncate_client_info(&join.client);
        self.session_timeout = join.session_timeout;
        self.rebalance_timeout = join.rebalance_timeout;
        self.silence = Duration::ZERO;
        std::mem::replace(&mut self.protocols, join.protocols.clone()) != self.protocols
    }

    pub fn metadata(&self, protocol: &Name) -> Option<&Bytes> {
        self.protocols.iter().find(|it| it.name == *protocol).map(|it| &it.metadata)
    }

    /// Its row, if it is a thread of Kafka Streams.
    pub fn thread(&self) -> Option<ThreadRow> {
        stream_threads::row_of(&self.client.id, &self.protocols)
    }

    /// Parks a request. The member has given up on any earlier one, so that fails.
    pub fn park(&mut self, caller: GroupCaller, cx: &mut GroupContext) {
        cx.reply(self.parked.replace(caller), Err(GroupError::Rebalancing));
    }

    pub fn answer(&mut self, reply: GroupResult, cx: &mut GroupContext) {
        cx.reply(self.parked.take(), reply);
    }
}
