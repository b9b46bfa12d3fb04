//! Makes replicas read and hash everything that they store, and waits for the results.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_protocol::{
    AdminReply, AdminRequest, ReplicaId, StateDigest, Timestamp, Verification,
};
use flushline_transport::{BlockingConnection, CallError, CloseReason, read_running_clock};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
pub struct VerifiedReplica {
    pub state: StateDigest,
    /// The damage that was found and repaired meanwhile.
    pub repaired_count: u64,
}

/// Why a replica is not verified. The message continues a sentence that starts with its name.
#[derive(Debug, thiserror::Error)]
pub enum VerificationError {
    #[error("has {0} damaged key ranges or structures for which no peer has supplied a good copy")]
    Damaged(u64),
    #[error("was not verified: its disk completes no reads")]
    Stalled,
    #[error("was not verified: {0}")]
    Refused(String),
    #[error("was not verified: {0}")]
    Call(#[from] CallError),
}

pub type Verifications = BTreeMap<ReplicaId, Result<VerifiedReplica, VerificationError>>;

/// Verifies all replicas at once. It gives one up after `timeout` without progress.
pub fn verify_replicas(
    connections: Vec<(ReplicaId, BlockingConnection)>,
    timeout: Duration,
) -> Verifications {
    // The timeout must outlast one disk read and one exchange with a peer.
    let timeout = timeout.max(CALL_TIMEOUT);
    let (mut results, progress_time) = (Verifications::new(), read_running_clock());
    let mut pending = Vec::from_iter(connections.into_iter().map(|(replica, connection)| {
        (replica, Poller { connection, progress_bytes: None, progress_time })
    }));
    loop {
        pending.retain_mut(|(replica, poller)| {
            let result = poller.poll_result();
            let is_rejected =
                matches!(&result, Err(VerificationError::Call(error)) if is_rejection(error));
            let should_wait = result.is_err()
                && !is_rejected
                && read_running_clock() - poller.progress_time < timeout;
            results.insert(*replica, result);
            should_wait
        });
        if pending.is_empty() {
            return results;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

pub(crate) fn is_rejection(error: &CallError) -> bool {
    matches!(error, CallError::Closed { reason: CloseReason::Rejected(_), .. })
}

struct Poller {
    connection: BlockingConnection,
    progress_bytes: Option<u64>,
    progress_time: Timestamp,
}

impl Poller {
    /// An error tells what is wrong if the verification gets no further.
    fn poll_result(&mut self) -> Result<VerifiedReplica, VerificationError> {
        let Verification { progress_bytes, damaged_count, repaired_count, result } =
            match self.connection.call(&AdminRequest::Verify, CALL_TIMEOUT)? {
                AdminReply::Verification(verification) => verification,
                AdminReply::Refused(reason) => return Err(VerificationError::Refused(reason)),
                reply => return Err(VerificationError::Refused(format!("it answered {reply:?}"))),
            };
        if self.progress_bytes.replace(progress_bytes) != Some(progress_bytes) {
            self.progress_time = read_running_clock();
        }
        match result {
            Some(state) => Ok(VerifiedReplica { state, repaired_count }),
            None if damaged_count > 0 => Err(VerificationError::Damaged(damaged_count)),
            None => Err(VerificationError::Stalled),
        }
    }
}
