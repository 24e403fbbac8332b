//! `kore cluster accept-clocks`: sets cluster time to the nodes' wall clocks.

use std::fmt;
use std::time::{Duration, Instant};

use kore_client::{Client, ClusterStatus, Error};
use kore_health::ClockOffset;
use kore_model::{ClockState, ClockStatus, NodeId};
use serde::Serialize;
use tokio::time::sleep;

use crate::failure::{CHECK_NODES, Failure, Kind, is_denied};
use crate::output::Output;

pub const WARNING: &str = "\
Check the nodes' clocks first, because this cannot be undone. After a reboot of all machines, the \
keys from before it expire as if the stop had been that long. All other lifetimes keep their length, \
and so do those of events and request IDs. \
If all machines were paused, add --after-pause, or keys outlive their TTLs by the pause.";

/// Nodes report on their clocks once a second.
const POLL: Duration = Duration::from_millis(250);
const ACCEPT_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Serialize)]
struct Accepted {
    moved_ms: i64,
}

pub async fn accept(
    is_sure: bool,
    after_pause: bool,
    client: &Client,
    output: Output,
) -> Result<(), Failure> {
    let status = super::status(client).await?;
    let furthest = reports(&status).max_by_key(|(_, clocks)| clocks.median_ahead_ms.unsigned_abs());
    let Some((node, ClockStatus { median_ahead_ms, .. })) = furthest else {
        return Err(Failure::new(
            Kind::NotAttempted,
            "no node can compare its clock with a peer's",
        )
        .advise("Nothing was changed.")
        .advise(CHECK_NODES));
    };
    if !is_sure {
        return Err(Failure::new(Kind::Malformed, "accepting the clocks needs --yes")
            .advise(format!("The wall clocks are {} cluster time.", ClockOffset(median_ahead_ms)))
            .advise(WARNING)
            .advise("Nothing was changed."));
    }
    let unknown = |why: String| {
        Failure::new(Kind::Unknown, why)
            .advise("The clocks may or may not have been accepted. It is safe to repeat this.")
            .advise(CHECK_NODES)
    };
    let answer = match after_pause {
        true => client.accept_clocks_after_pause(node).await,
        false => client.accept_clocks(node).await,
    };
    let is_accepted = answer.map_err(|error| match error {
        Error::NotAttempted(_) => error.into(),
        _ => unknown(error.to_string()),
    })?;
    if !is_accepted {
        let why = format!("node {node} cannot read a majority of clocks that agree");
        return Err(Failure::new(Kind::NotAttempted, why)
            .advise("Nothing was changed. Correct the wrong clocks, or wait until more nodes are in touch.")
            .advise(CHECK_NODES));
    }
    let states = |status: ClusterStatus| {
        Vec::from_iter(status.members.into_iter().map(|it| it.status.map(|it| it.clocks.state)))
    };
    if !come_to_follow(async || states(client.status().await), ACCEPT_TIMEOUT).await {
        let why = "some nodes still do not follow the wall clocks, of which most must agree";
        return Err(unknown(why.into()));
    }
    Ok(output.print(&Accepted { moved_ms: median_ahead_ms })?)
}

/// Does the operator's part for a cluster on this machine, whose clock the user trusts. It returns once
/// every node knows the time, or after a timeout.
pub async fn accept_if_in_doubt(client: &Client) {
    let deadline = Instant::now() + ACCEPT_TIMEOUT;
    while Instant::now() < deadline {
        let status = client.status().await;
        match reports(&status).find(|(_, clocks)| clocks.state.is_in_doubt()) {
            // The next status shows whether that has worked.
            Some((node, _)) => _ = client.accept_clocks(node).await,
            None if reports(&status).count() == status.members.len() => return,
            None => {}
        }
        sleep(POLL).await;
    }
}

/// Asks the nodes until they follow the wall clocks. Returns whether they did within `timeout`.
async fn come_to_follow(
    mut ask: impl AsyncFnMut() -> Vec<Result<ClockState, Error>>,
    timeout: Duration,
) -> bool {
    let deadline = Instant::now() + timeout;
    while !all_follow(&ask().await) {
        if Instant::now() > deadline {
            return false;
        }
        sleep(POLL).await;
    }
    true
}

/// Whether the nodes' answers show that they follow the wall clocks. A node that is down does not count,
/// but one that refuses the user does, and some node must say so.
fn all_follow(states: &[Result<ClockState, Error>]) -> bool {
    let may_follow = |state: &Result<_, _>| match state {
        Ok(state) => matches!(state, ClockState::Following | ClockState::Unknown),
        Err(error) => !is_denied(error),
    };
    states.iter().all(may_follow) && states.iter().flatten().any(|&it| it == ClockState::Following)
}

/// The report of each node that has compared its clock with a peer's.
fn reports(status: &ClusterStatus) -> impl Iterator<Item = (NodeId, ClockStatus)> {
    let members = status.members.iter();
    members
        .filter_map(|member| Some((member.node, member.status.as_ref().ok()?.clocks)))
        .filter(|(_, clocks)| clocks.state != ClockState::Unknown)
}

impl fmt::Display for Accepted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let offset = ClockOffset(self.moved_ms);
        writeln!(f, "cluster time now follows the wall clocks, which were {offset} it")
    }
}

#[cfg(test)]
mod tests {
    use kore_model::NotAttempted;

    use super::*;

    fn down() -> Result<ClockState, Error> {
        Err(Error::Unreachable { address: "node-2".into(), why: "silent".into() })
    }

    #[test]
    fn refusals_and_silence_do_not_show_that_the_clocks_are_followed() {
        let busy = || Err(NotAttempted::Busy { retry_after: Duration::ZERO }.into());
        assert!(all_follow(&[Ok(ClockState::Following), Ok(ClockState::Unknown), down()]));
        assert!(!all_follow(&[Ok(ClockState::Following), Ok(ClockState::Holding)]));
        assert!(!all_follow(&[Ok(ClockState::Following), busy()]));
        assert!(!all_follow(&[Ok(ClockState::Unknown), down()]));
    }

    #[tokio::test]
    async fn nodes_that_fall_silent_after_the_order_have_not_accepted_the_clocks() {
        assert!(!come_to_follow(async || vec![down(), down(), down()], POLL).await);
        let mut answers = vec![Ok(ClockState::Following), down(), Ok(ClockState::Holding)];
        assert!(
            come_to_follow(async || vec![answers.pop().unwrap(), down()], Duration::from_secs(600))
                .await
        );
        assert!(answers.is_empty(), "it ended before any node had said so");
    }
}
