//! Compares the shard's log with the frontier of each witness, however late that answers.
//!
//! Invariant: after a restart of the whole shard, a witness gets no frontier until its own has been compared
//! with the position at which the log resumed. The log stores that position for each witness that has not
//! answered. So if one knows a frontier that high, the shard has lost saved entries. The check outlasts
//! the removal of its witness, whose agent then answers from the disk.

use std::collections::{BTreeMap, BTreeSet};

use flushline_namespace::key::{Key, Table};
use flushline_protocol::{LogPosition, Lsn, ReplicaId, ReplicaIndex, Rollback};

use crate::context::ReplicaContext;
use crate::leader::state::draft::DraftEntry;

/// The lowest frontier that shows a rollback, for each witness that has not passed its check.
pub type WitnessBounds = BTreeMap<ReplicaIndex, LogPosition>;

#[derive(Default)]
pub struct WitnessChecks {
    /// As stored.
    pub bounds: WitnessBounds,
    /// The entry that last changed `bounds`.
    pub change_lsn: Lsn,
    /// Whether the cluster map has the address of a current witness in `bounds`.
    pub is_answer_expected: bool,
}

/// It follows the checks of all peers.
pub fn build_witness_key() -> Key {
    Key::new(Table::PeerCheck).with_integer(1 << u16::BITS)
}

pub fn write_bounds(draft: &mut DraftEntry, bounds: &WitnessBounds) {
    if bounds.is_empty() {
        draft.delete(&build_witness_key());
    } else {
        draft.put(&build_witness_key(), bounds);
    }
}

/// The frontiers of one era are ordered by their LSNs, since a restored shard reuses terms.
fn has_reached(frontier: LogPosition, bound: LogPosition) -> bool {
    (frontier.term.era(), frontier.lsn) >= (bound.term.era(), bound.lsn)
}

/// Includes the witnesses that only the cluster map has, because a lost entry has added them.
fn list_witnesses(context: &ReplicaContext) -> BTreeSet<ReplicaIndex> {
    let (shard, configuration) = (context.config.shard, context.node.configuration());
    let mut witnesses = configuration.list_witnesses();
    witnesses.extend(context.cluster_map.list_witnesses(shard).map(|witness| witness.index));
    witnesses.retain(|&index| {
        !configuration.membership.is_removed(index)
            && !context.cluster_map.is_removed(ReplicaId { shard, index })
    });
    witnesses
}

impl WitnessChecks {
    /// Returns the bounds that the log should store now. With `has_restarted`, every witness needs a check.
    pub fn compute_bounds(&self, context: &ReplicaContext, has_restarted: bool) -> WitnessBounds {
        let (end, members) =
            (*context.node.executed_position(), context.node.configuration().list_witnesses());
        let current = list_witnesses(context);
        let witnesses = BTreeSet::from_iter(current.iter().chain(self.bounds.keys()).copied());
        let bounds = witnesses.into_iter().filter_map(|witness| {
            // A later era has abandoned whatever the witness knows.
            let stored =
                self.bounds.get(&witness).filter(|bound| bound.term.era() == end.term.era());
            let bound = match members.contains(&witness) {
                _ if !current.contains(&witness) => *stored?,
                true => stored.copied().or(has_restarted.then_some(end))?,
                false => stored.copied().unwrap_or(LogPosition { lsn: Lsn(1), ..end }),
            };
            let frontier = context.node.get_witnessed_frontier(witness);
            frontier.is_none_or(|frontier| has_reached(frontier, bound)).then_some((witness, bound))
        });
        bounds.collect()
    }

    pub fn find_rollback(&self, context: &ReplicaContext) -> Option<Rollback> {
        let (peer, executed_lsn) = (context.config.shard, context.node.executed_position().lsn);
        let witnessed = self.bounds.iter().filter_map(|(&witness, &bound)| {
            let known_lsn = context
                .node
                .get_witnessed_frontier(witness)
                .filter(|&it| has_reached(it, bound))?
                .lsn;
            // The bound of a witness that the log lacked says nothing about the restart.
            let restart_lsn = if bound.lsn > Lsn(1) { bound.lsn } else { executed_lsn };
            Some(restart_lsn.min(known_lsn)..=known_lsn)
        });
        let lsns =
            witnessed.chain(context.node.find_lost_entries()).max_by_key(|lsns| *lsns.end())?;
        Some(Rollback { peer, known_lsn: *lsns.end(), restart_lsn: *lsns.start() })
    }

    /// Asks the witnesses that consensus does not, and lets the others get the frontier.
    pub fn update_node(&mut self, context: &mut ReplicaContext) {
        let (shard, members) =
            (context.config.shard, context.node.configuration().list_witnesses());
        let current = list_witnesses(context);
        let has_address =
            |&&index: &&_| context.cluster_map.get_address(ReplicaId { shard, index }).is_some();
        let awaited = Vec::from_iter(
            current.iter().filter(|it| self.bounds.contains_key(it)).filter(has_address),
        );
        self.is_answer_expected = !awaited.is_empty();
        for &witness in awaited.into_iter().filter(|witness| !members.contains(witness)) {
            context.node.query_witness(witness);
        }
        // If a failover lost the end of a check, this leader's frontier would fail its repetition.
        if context.node.frontier().lsn >= self.change_lsn {
            let checked = &current & &members;
            let checked = checked.into_iter().filter(|witness| !self.bounds.contains_key(witness));
            context.node.set_checked_witnesses(checked.collect());
        }
    }
}
