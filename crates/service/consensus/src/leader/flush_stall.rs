//! Detects that the leader's disk is stalled while its followers' disks work.
//!
//! Acknowledgements from before the stall prove nothing. So after half of the timeout the leader
//! appends a probe entry, and it hands over if that stays committed for the other half.

use flushline_protocol::{Lsn, Timestamp};
use flushline_store::LogVersion;

use crate::context::Context;

pub enum StallAction {
    AppendProbe,
    TransferLeadership,
}

#[derive(Default)]
pub struct FlushStallDetector {
    flushed_version: LogVersion,
    phase_start: Timestamp,
    probe: Option<Lsn>,
}

impl FlushStallDetector {
    pub fn poll_action(&mut self, context: &Context) -> Option<StallAction> {
        let (now, store) = (context.now(), context.raft.store());
        let flushed_version = store.flushed_state().version;
        if flushed_version != self.flushed_version || flushed_version == store.log_version() {
            *self = Self { flushed_version, phase_start: now, probe: None };
        } else if self.probe > Some(context.raft.committed_lsn()) {
            self.phase_start = now;
        }
        if now - self.phase_start < context.config.timeouts.flush_stall / 2 {
            None
        } else if self.probe.is_none() {
            self.probe = Some(Lsn(context.raft.last_position().lsn.0 + 1));
            self.phase_start = now;
            Some(StallAction::AppendProbe)
        } else {
            Some(StallAction::TransferLeadership)
        }
    }
}
