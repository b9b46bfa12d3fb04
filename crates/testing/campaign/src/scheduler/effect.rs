//! Decides what shows that an attempt has injected its fault.
//!
//! A plan also has preparations, side effects and repairs. Those apply even if the fault itself selects
//! no link, finds no redundant disk or never triggers.

use flushline_drive::DriveFault;
use flushline_faults::ActionKind;
use flushline_workload::LoadRequest;

use crate::{Action, DiskContent, Fault, FaultConfig};

impl FaultConfig {
    /// Whether the fault has taken effect once `action` has applied.
    pub(super) fn is_injected_by(&self, action: &Action) -> bool {
        let has_kind = |kind| action.kind() == Some(kind);
        let replaces_disk =
            matches!(action, Action::PowerOn { disk, .. } if *disk != DiskContent::Same);
        match self.kind {
            Fault::PowerLoss(_) | Fault::DivergentLog { .. } => match self.get_returned_disk() {
                DiskContent::Same => has_kind(ActionKind::PowerOff),
                _ => replaces_disk,
            },
            Fault::ReplaceReplica {} => replaces_disk,
            Fault::Kill {} | Fault::RollingRestart {} => has_kind(ActionKind::Kill),
            Fault::Pause {} | Fault::DeposedLeader { .. } => has_kind(ActionKind::Pause),
            // With a crash point, only the status of a frozen target shows the effect.
            Fault::Freeze { .. } => has_kind(ActionKind::Freeze),
            // Only the exit of a target shows that a flush has failed.
            Fault::FlushFailure { .. } => false,
            Fault::FlushStall {} => has_kind(ActionKind::StallFlush),
            Fault::DiskFull {} => matches!(action, Action::Drive(_, DriveFault::SetFull(true))),
            Fault::HostFull {} => has_kind(ActionKind::FillHost),
            Fault::BlockedRead {} => has_kind(ActionKind::BlockReads),
            Fault::CorruptBlock {} | Fault::BitFlip {} | Fault::ReadError {} | Fault::LogGap {} => {
                action.damages_sector()
            }
            Fault::Partition(_)
            | Fault::LossyNetwork(_)
            | Fault::DegradeNetwork(_)
            | Fault::CutLinks(_)
            | Fault::Drop(_)
            | Fault::Delay(_)
            | Fault::Duplicate(_) => matches!(action, Action::ConfirmNetworkRule(_)),
            Fault::JumpClock { .. } | Fault::ClockJump { .. } => {
                matches!(action, Action::JumpClock { forward, .. } if !forward.is_zero())
            }
            Fault::AddShards { .. } => matches!(action, Action::AddShards { .. }),
            Fault::ClientPause {} => matches!(action, Action::Load(LoadRequest::SetPaused { .. })),
            Fault::ClientDeath {} => {
                matches!(action, Action::Load(LoadRequest::KillClients { count: 1.., .. }))
            }
            Fault::ClientEviction { .. } | Fault::NodeFence { .. } | Fault::AdminRequests {} => {
                matches!(action, Action::CallAdmin { .. })
            }
            Fault::TransferLeadership {} => has_kind(ActionKind::TransferLeadership),
            Fault::AbandonedHistory {} => has_kind(ActionKind::ForceStart),
            Fault::RandomSequence { length, .. } => {
                length > 0 && !matches!(action, Action::Load(_) | Action::ConfirmNetworkRule(_))
            }
        }
    }
}
