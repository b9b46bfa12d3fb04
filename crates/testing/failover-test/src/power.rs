//! The instant of a power loss, and the order of the steps that follow it.

use std::sync::atomic::{AtomicU64, Ordering};

use crate::node_set::NodeSet;

/// Which nodes have no power. A disk tests it before each completion, and the switch after it has read
/// a packet. So nothing that a node does after [`Self::cut_power`] reaches its disk or another machine.
#[derive(Default)]
pub struct PowerSupply(AtomicU64);

impl PowerSupply {
    pub fn cut_power(&self, targets: NodeSet) {
        self.0.fetch_or(targets.0, Ordering::SeqCst);
    }

    pub fn restore_power(&self, index: usize) {
        self.0.fetch_and(!(1 << index), Ordering::SeqCst);
    }

    pub fn get_unpowered_nodes(&self) -> NodeSet {
        NodeSet(self.0.load(Ordering::SeqCst))
    }
}

/// The unmount, which discards the page cache, follows these steps: it needs the disk's completions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumString)]
#[strum(serialize_all = "kebab-case")]
pub enum CutStep {
    /// Holds the completions of the disks and drops the packets.
    Isolate,
    /// Ends the processes. Before `Isolate`, peers would see their connections close.
    Kill,
    /// Takes the crash states, which releases the held commands. A process that is still running
    /// would see a flush succeed that its disk has lost.
    Crash,
}

impl CutStep {
    pub const ORDER: [Self; 3] = [Self::Isolate, Self::Kill, Self::Crash];
}
