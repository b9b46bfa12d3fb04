//! Transfers of the leadership, and the choice of the successor.

use std::time::Duration;

use flushline_protocol::ReplicaIndex;

use super::{Leader, Phase};
use crate::context::Context;
use crate::health::{HandoverReason, MIN_LONG_STALL};
use crate::{NodeOutput, TransferError};

/// How long an unreachable leader stays if no peer is fit. The cause may well be in the receivers.
const MIN_TENURE_AMONG_UNFIT: Duration = Duration::from_secs(30);

impl Leader {
    fn check_target(&self, context: &Context, target: ReplicaIndex) -> Result<(), TransferError> {
        let membership = context.configuration().next.as_ref().unwrap_or(context.membership());
        let peer = self.find_peer(target).filter(|_| membership.contains(target));
        let peer = peer.ok_or(TransferError::UnknownReplica(target))?;
        let is_ready = membership.voters.contains(&target)
            && peer.has_responded_within(context, context.config.timeouts.election)
            && peer.is_within_log(context);
        if is_ready { Ok(()) } else { Err(TransferError::TargetNotReady(target)) }
    }

    /// Requires `is_serving` or `is_starting`. The node does not serve again in this term.
    pub fn start_transfer(
        &mut self,
        context: &mut Context,
        target: ReplicaIndex,
    ) -> Result<(), TransferError> {
        self.check_target(context, target)?;
        tracing::info!(term = self.term.0, target = target.0, "transferring the leadership");
        // The target needs one round trip to catch up, and one to be asked and to campaign.
        let round_trip = context.health.quorum_latency().min(context.config.timeouts.max_election);
        let deadline = context.now() + context.config.timeouts.election + 2 * round_trip;
        context.outputs.extend(self.is_serving().then_some(NodeOutput::StoppedServing));
        self.phase = Phase::Transferring { target, deadline };
        self.heartbeat_deadline = context.now();
        Ok(())
    }

    /// Prefers a fit peer, and then the most advanced. Returns whether one was ready and acceptable.
    fn transfer_to_best_of(
        &mut self,
        context: &mut Context,
        is_acceptable: impl Fn(&Context, ReplicaIndex) -> bool,
    ) -> bool {
        let target = (self.peers.iter().map(|peer| peer.index))
            .filter(|&peer| {
                self.check_target(context, peer).is_ok() && is_acceptable(context, peer)
            })
            .max_by_key(|&peer| {
                (context.health.is_peer_fit(peer), context.raft.get_acknowledged_lsn(peer))
            });
        target.is_some_and(|target| self.start_transfer(context, target).is_ok())
    }

    /// Like [`Self::start_transfer`]. Does nothing if no peer is ready, so the caller must try again.
    pub fn transfer_to_best_peer(&mut self, context: &mut Context) {
        self.transfer_to_best_of(context, |_, _| true);
    }

    /// Transfers the leadership at the start of a stall that is likely to be long. It starts no hold-down, because the
    /// successor may need this replica for the next stall.
    pub fn evade_read_stall(&mut self, context: &mut Context) {
        if self.is_serving()
            && context.health.expects_long_stall(context.clock.driver_time())
            && context.now() - self.election_time >= MIN_LONG_STALL
            && self.transfer_to_best_of(context, |context, peer| {
                context.health.can_evade_stall_to(peer)
            })
        {
            tracing::warn!("handing over, because a read is overdue after stalls of two leaders");
        }
    }

    /// Like [`Self::transfer_to_best_peer`], but only to a peer that is likely to do better.
    pub fn hand_over(&mut self, context: &mut Context, reason: HandoverReason) {
        let accepts_unfit = context.now() - self.election_time >= MIN_TENURE_AMONG_UNFIT;
        let is_better = |context: &Context, peer| {
            let is_fit = context.health.is_peer_fit(peer) == Some(true);
            match reason {
                HandoverReason::Slow => {
                    let now = context.clock.driver_time();
                    is_fit && context.health.is_much_slower_than(now, context.membership(), peer)
                }
                HandoverReason::Unreachable => is_fit || accepts_unfit,
            }
        };
        if self.transfer_to_best_of(context, is_better) {
            context.health.start_hold_down(context.clock.driver_time(), reason);
        }
    }
}
