//! Replaces a member as an agent would. The agents of a run move no replica by themselves.
//!
//! The replaced member's process keeps running and stays in the map until the final scan, so that the
//! remaining steps of a fault can act on it.

use std::num::NonZeroU32;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use flushline_agent::{AgentError, Deployment};
use flushline_campaign::Replacement;
use flushline_protocol::{AdminRequest, ReplicaId};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A replica that is paused or has no power never answers.
const CALL_TIMEOUT: Duration = Duration::from_millis(500);

/// Starts the successor on the machine of the replaced member.
pub fn start_successor(deployment: &Deployment, replaced: ReplicaId) -> Result<(), AgentError> {
    deployment.change_state(|state| {
        state.settings.version += 1;
        state.settings.max_concurrent_rebuilds = NonZeroU32::MAX;
        Ok(())
    })?;
    let member_count = deployment.get_state().topology.list_members(replaced.shard).count();
    let successor = Replacement::new(replaced, member_count).successor;
    deployment.start_member(successor, deployment.find_agent(replaced)?)
}

/// Follows [`start_successor`]. Gives every server the map with the successor, and asks each leader to
/// add it, until `end` disconnects.
pub fn drive_replacement(
    deployment: &Deployment,
    replaced: ReplicaId,
    end: &Receiver<()>,
) -> Result<(), AgentError> {
    let map = &deployment.get_state().topology.map;
    let replacement = Replacement::new(replaced, map.list_members(replaced.shard).count() - 1);
    let mut outdated: Vec<_> = map.list_replicas().map(|(replica, _)| replica).collect();
    while end.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        let request = AdminRequest::MergeClusterMap(map.clone());
        let replies = deployment.call_servers(outdated.clone(), &request, CALL_TIMEOUT)?;
        outdated.retain(|replica| !replies.contains_key(replica));
        let members = map.list_members(replaced.shard);
        for (replica, status) in deployment.fetch_detailed_statuses(members, CALL_TIMEOUT)? {
            if replacement.is_complete(&status) && outdated.is_empty() {
                return Ok(());
            }
            if let Some(request) = replacement.build_request(&status) {
                deployment.call_servers([replica], &request, CALL_TIMEOUT)?;
            }
        }
    }
    Ok(())
}
