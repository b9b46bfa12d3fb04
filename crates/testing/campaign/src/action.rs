//! What the fault scheduler asks of a driver, and what it needs to be told.

use std::num::NonZeroU32;
use std::time::Duration;

use flushline_disk::{Image, Strategy};
use flushline_drive::DriveFault::{self, *};
use flushline_drive::SectorDamage;
use flushline_faults::{ActionKind, CrashPoint, ProcessExit};
use flushline_history::HarnessEvent;
use flushline_protocol::{
    AdminRequest, NetworkRule, ReplicaId, ReplicaIndex, ReplicaStatus, ServerFault, ShardId,
};
use flushline_store::DiskIdentity;
use flushline_workload::LoadRequest;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ActionId(pub u64);

/// A primitive step of a fault. One that does not fit the replica's state, such as freezing a
/// process that has exited, changes nothing and ends as [`ActionResult::Skipped`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Action {
    /// Cuts the power of all `replicas` at once and silently, whether or not their processes run.
    /// It ends every flush stall, flush failure and full-disk fault on their disks.
    PowerOff {
        replicas: Vec<ReplicaId>,
        trigger: Trigger,
        /// `None` draws from the default mix.
        strategy: Option<Strategy>,
        /// The disk of `replicas[index]` uses `derive_seed(seed, index)`.
        seed: u64,
    },
    /// Starts a process after `PowerOff` or `Kill`, with `crash_points` armed before it recovers.
    PowerOn {
        replica: ReplicaId,
        disk: DiskContent,
        crash_points: Vec<CrashPoint>,
    },
    /// Ends the process until `PowerOn`. Its connections close, and the disk keeps its cache.
    Kill(ReplicaId),
    Pause(ReplicaId),
    Resume(ReplicaId),
    Freeze(ReplicaId),
    Thaw(ReplicaId),
    /// The replica freezes at the first of these points that it reaches. An empty list disarms.
    ArmCrashPoints {
        replica: ReplicaId,
        crash_points: Vec<CrashPoint>,
        /// Restricts the points to the steps of transactions that involve this shard.
        participant: Option<ShardId>,
    },
    /// Concerns only the drive of the replica.
    Drive(ReplicaId, DriveFault),
    /// Replaces the rules of the whole cluster. They also apply to processes that start later.
    SetNetworkRules(Vec<NetworkRule>),
    /// Moves the clock that drives the replica's timers forward. History timestamps do not move.
    JumpClock {
        replica: ReplicaId,
        forward: Duration,
    },
    /// Concerns the clients of the load.
    Load(LoadRequest),
    /// An operator's request, whose reply is ignored. The history has no record of it, so it excuses
    /// nothing.
    CallAdmin {
        replica: ReplicaId,
        request: AdminRequest,
    },
    TransferLeadership {
        leader: ReplicaId,
        to: ReplicaIndex,
    },
    /// Starts a new member with the next index of the shard, which takes over once it has caught up.
    ReplaceMember(ReplicaId),
    /// Creates `count` empty shards from `first` on, and opens them once they serve.
    AddShards {
        first: ShardId,
        count: u16,
    },
    /// Like `PowerOn`, but the process is exempt from the restart rule, as after `cluster resume`.
    ForceStart(ReplicaId),
    /// Changes nothing. It is skipped unless a rule with this id has dropped, duplicated or delayed a message.
    ConfirmNetworkRule(u64),
    /// The agent of the machine of `member` takes no further part. From here on the other agents replace
    /// silent members and place witnesses by themselves, as they do outside a campaign.
    LoseMachine {
        member: ReplicaId,
        rebuild_delay_s: NonZeroU32,
    },
}

/// What an action needs to know of a replica's machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProcessState {
    /// The process executes, although it may be frozen.
    Running,
    Paused,
    /// The machine has power but no process.
    Stopped,
    PoweredOff,
}

impl Action {
    pub fn build_restart(replica: ReplicaId) -> Self {
        Self::PowerOn { replica, disk: DiskContent::Same, crash_points: Vec::new() }
    }

    /// Returns the actions that end a freeze, whether or not its crash point has been reached.
    pub fn list_thaw_actions(replica: ReplicaId) -> Vec<Self> {
        vec![
            Self::ArmCrashPoints { replica, crash_points: Vec::new(), participant: None },
            Self::Thaw(replica),
        ]
    }

    /// Every driver skips an action on replicas unless this holds for the state of one of them.
    pub fn is_applicable(&self, state: ProcessState) -> bool {
        use ProcessState::*;
        match self {
            Self::PowerOn { .. } | Self::ForceStart(_) => matches!(state, Stopped | PoweredOff),
            Self::Kill(_) => matches!(state, Running | Paused),
            Self::Pause(_) => state == Running,
            Self::Resume(_) => state == Paused,
            // These concern the medium, which needs no power.
            Self::Drive(_, SaveImage) | Self::ReplaceMember(_) => true,
            // A full host outlasts a power loss, so skipping this would leave it full for good.
            Self::Drive(_, SetFull(false)) => true,
            _ if self.damages_sector() => true,
            _ if self.to_admin_request().is_some() => state == Running,
            _ => state != PoweredOff,
        }
    }

    pub fn fails_flush(&self) -> bool {
        self.kind() == Some(ActionKind::FailFlush)
    }

    pub fn damages_sector(&self) -> bool {
        matches!(self, Self::Drive(_, CorruptSector { .. } | DamageSector { .. } | ZeroLog { .. }))
    }

    /// Returns what to send to the replica, if its process executes the action.
    pub fn to_admin_request(&self) -> Option<AdminRequest> {
        Some(AdminRequest::InjectFault(match self.clone() {
            Self::Freeze(_) => ServerFault::Freeze,
            Self::Thaw(_) => ServerFault::Thaw,
            Self::ArmCrashPoints { crash_points, participant: None, .. } => {
                ServerFault::ArmCrashPoints(crash_points)
            }
            Self::ArmCrashPoints { crash_points, participant: Some(participant), .. } => {
                ServerFault::ArmTransactionCrashPoints { crash_points, participant }
            }
            Self::JumpClock { forward, .. } => ServerFault::JumpClock(forward),
            Self::CallAdmin { request, .. } => return Some(request),
            Self::TransferLeadership { to, .. } => {
                return Some(AdminRequest::TransferLeadership { to });
            }
            _ => return None,
        }))
    }

    /// Returns the actions that end the effect of this one, in the order in which they must run.
    pub fn list_undo_actions(&self) -> Vec<Self> {
        match *self {
            Self::PowerOff { .. } | Self::Kill(_) => {
                self.replicas().iter().copied().map(Self::build_restart).collect()
            }
            Self::ArmCrashPoints { replica, ref crash_points, .. }
            | Self::PowerOn { replica, ref crash_points, .. }
                if !crash_points.is_empty() =>
            {
                Self::list_thaw_actions(replica)
            }
            Self::Pause(replica) => vec![Self::Resume(replica)],
            Self::Freeze(replica) => vec![Self::Thaw(replica)],
            Self::Drive(replica, FailNextFlush | FailNextFlushDroppingWrites) => {
                vec![Self::Drive(replica, CancelFlushFailure)]
            }
            Self::Drive(replica, BlockReads) => vec![Self::Drive(replica, ResumeReads)],
            Self::Drive(replica, StallFlushes) => vec![Self::Drive(replica, ResumeFlushes)],
            Self::Drive(replica, SetFull(true) | FillHost) => {
                vec![Self::Drive(replica, SetFull(false))]
            }
            Self::SetNetworkRules(_) => vec![Self::SetNetworkRules(Vec::new())],
            Self::Load(LoadRequest::SetPaused { seed, is_paused: true }) => {
                vec![Self::Load(LoadRequest::SetPaused { seed, is_paused: false })]
            }
            Self::Load(LoadRequest::SkewClocks { .. }) => {
                vec![Self::Load(LoadRequest::SkewClocks { offset_ms: 0 })]
            }
            _ => Vec::new(),
        }
    }

    /// Returns the history events that record this action.
    pub fn to_events(&self, fault_id: u32) -> impl Iterator<Item = HarnessEvent> {
        let to_event = move |&replica| {
            Some(HarnessEvent::ActionApplied { fault_id, replica, action: self.kind()? })
        };
        let first_event = match *self {
            Self::ForceStart(replica) => {
                Some(HarnessEvent::ActionApplied { fault_id, replica, action: ActionKind::PowerOn })
            }
            Self::AddShards { first, count } => Some(HarnessEvent::ShardsAdded { first, count }),
            _ => None,
        };
        first_event.into_iter().chain(self.replicas().iter().filter_map(to_event))
    }

    /// `None` if the action concerns the network, the clients or an operator.
    pub fn kind(&self) -> Option<ActionKind> {
        Some(match self {
            Self::PowerOff { .. } => ActionKind::PowerOff,
            Self::PowerOn { .. } => ActionKind::PowerOn,
            Self::ForceStart(_) => ActionKind::ForceStart,
            Self::Kill { .. } => ActionKind::Kill,
            Self::Pause { .. } => ActionKind::Pause,
            Self::Resume { .. } => ActionKind::Resume,
            Self::Freeze { .. } => ActionKind::Freeze,
            Self::Thaw { .. } => ActionKind::Thaw,
            Self::ArmCrashPoints { .. } => ActionKind::ArmCrashPoints,
            Self::Drive(_, fault) => match fault {
                StallFlushes => ActionKind::StallFlush,
                ResumeFlushes => ActionKind::ResumeFlush,
                FailNextFlush | FailNextFlushDroppingWrites => ActionKind::FailFlush,
                CancelFlushFailure => ActionKind::CancelFlushFailure,
                SetFull(_) => ActionKind::SetDiskFull,
                FillHost => ActionKind::FillHost,
                DamageSector { damage: SectorDamage::FlippedBit, .. } => ActionKind::FlipBit,
                DamageSector { damage: SectorDamage::Unreadable, .. } => ActionKind::FailRead,
                CorruptSector { .. } | DamageSector { .. } | ZeroLog { .. } => {
                    ActionKind::CorruptBlock
                }
                BlockReads => ActionKind::BlockReads,
                ResumeReads => ActionKind::ResumeReads,
                SaveImage => ActionKind::SaveDisk,
                // These are steps of `PowerOff` and `PowerOn`, which are recorded instead.
                WithholdCompletions { .. } | ReleaseCompletions | RestoreSavedImage | Erase => {
                    return None;
                }
            },
            Self::ReplaceMember { .. } => ActionKind::ReplaceMember,
            Self::JumpClock { .. } => ActionKind::JumpClock,
            Self::TransferLeadership { .. } => ActionKind::TransferLeadership,
            Self::SetNetworkRules(_)
            | Self::ConfirmNetworkRule(_)
            | Self::Load(_)
            | Self::AddShards { .. }
            | Self::LoseMachine { .. }
            | Self::CallAdmin { .. } => {
                return None;
            }
        })
    }

    /// The replicas that the action applies to; empty if it concerns the network or the clients.
    pub fn replicas(&self) -> &[ReplicaId] {
        match self {
            Self::PowerOff { replicas, .. } => replicas,
            Self::PowerOn { replica, .. }
            | Self::ForceStart(replica)
            | Self::Kill(replica)
            | Self::Pause(replica)
            | Self::Resume(replica)
            | Self::Freeze(replica)
            | Self::Thaw(replica)
            | Self::ArmCrashPoints { replica, .. }
            | Self::Drive(replica, _)
            | Self::ReplaceMember(replica)
            | Self::JumpClock { replica, .. }
            | Self::CallAdmin { replica, .. }
            | Self::TransferLeadership { leader: replica, .. } => std::slice::from_ref(replica),
            Self::SetNetworkRules(_)
            | Self::ConfirmNetworkRule(_)
            | Self::Load(_)
            | Self::LoseMachine { .. }
            | Self::AddShards { .. } => &[],
        }
    }
}

/// When a power loss happens. The condition is always on the first of its replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Trigger {
    Now,
    /// As soon as `count` writes are pending, or else at `timeout`.
    PendingWrites {
        count: u64,
        timeout: Duration,
        is_required: bool,
    },
    /// As soon as the replica is frozen, which it may be already.
    Frozen {
        timeout: Duration,
    },
}

impl Trigger {
    /// Whether the power stays on at the timeout, so that the action is skipped.
    pub fn is_required(self) -> bool {
        matches!(self, Self::PendingWrites { is_required: true, .. } | Self::Frozen { .. })
    }
}

/// The disk with which a replica returns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum DiskContent {
    #[default]
    Same,
    Empty,
    /// The image at the last `save-disk`, or else the initial one
    Old,
    /// A copy of the disk of another replica, if possible of another shard
    Foreign,
}

/// Returns the image that `replica` gets for [`DiskContent::Foreign`], or `None` if `candidates`
/// has no other replica.
///
/// A candidate that has a foreign disk itself may hold a copy of the disk of `replica`. That copy
/// would be an old disk, of which a shard tolerates only one, so it is skipped. If every candidate
/// holds such a copy, the image is blank.
pub fn select_foreign_image<E>(
    replica: ReplicaId,
    mut candidates: Vec<ReplicaId>,
    mut read_image: impl FnMut(ReplicaId) -> Result<Image, E>,
) -> Result<Option<Image>, E> {
    candidates.retain(|&other| other != replica);
    candidates.sort_by_key(|other| (other.shard != replica.shard, other.index == replica.index));
    let mut blank_image = None;
    for candidate in candidates.into_iter().rev() {
        let image = read_image(candidate)?;
        if read_identity(&image).is_none() || has_other_owner(&image, replica) {
            return Ok(Some(image));
        }
        blank_image = Some(Image::new(image.capacity_bytes()));
    }
    Ok(blank_image)
}

/// Whether the first sector of `image` names an owner other than `replica`.
pub fn has_other_owner(image: &Image, replica: ReplicaId) -> bool {
    read_identity(image).is_some_and(|identity| {
        identity.shard != replica.shard
            || identity.member.is_some_and(|index| index != replica.index)
    })
}

fn read_identity(image: &Image) -> Option<DiskIdentity> {
    let mut sector = [0; 512];
    image.read_at(0, &mut sector).ok().and_then(|()| DiskIdentity::from_first_sector(&sector))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ActionResult {
    Applied,
    Skipped,
}

impl ActionResult {
    /// An action on several processes has applied if it has on one of them.
    pub fn merge(results: impl IntoIterator<Item = Self>) -> Self {
        results.into_iter().find(|&result| result == Self::Applied).unwrap_or(Self::Skipped)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Observation {
    /// Drivers poll every running process, about every 10 ms while its shard is faulted. A status
    /// of a process must not be reported after the result of the action that ended that process.
    Status { replica: ReplicaId, status: Box<ReplicaStatus> },
    /// Once for each action. Actions whose results are outstanding may run concurrently. `age` is
    /// the time since its last effect, which a power loss spends on recording its crashes.
    ActionFinished { id: ActionId, result: ActionResult, age: Duration },
    /// The process ended by itself, as it does after an I/O error. The scheduler restarts it if a
    /// disk fault explains the exit, and reports a violation otherwise.
    Exited { replica: ReplicaId, exit: ProcessExit },
    /// With external faults only: the replica did not answer a poll.
    Unreachable { replica: ReplicaId },
    /// With external faults only: another process than before answered.
    Restarted { replica: ReplicaId },
}

#[cfg(test)]
mod tests {
    use flushline_protocol::ClusterId;
    use flushline_store::{BulkLoader, StoreConfig};

    use super::*;

    #[test]
    fn foreign_image_is_never_one_that_the_replica_may_use() {
        let build_id =
            |(shard, index)| ReplicaId { shard: ShardId(shard), index: ReplicaIndex(index) };
        // Every member of `shard` may use a bulk-loaded image.
        let load_image = |shard| {
            let mut image = Image::new(8 << 20);
            let config = StoreConfig::tiny(image.capacity_bytes(), 512);
            BulkLoader::new(&mut image, config, ClusterId(1), ShardId(shard)).finish()?;
            anyhow::Ok(image)
        };
        for (image_shards, expected_shard) in [([1, 2], Some(1)), ([0, 2], Some(2)), ([0, 0], None)]
        {
            let candidates = [(0, 0), (1, 0), (1, 1)].map(build_id);
            let image = select_foreign_image(candidates[0], candidates.to_vec(), |other| {
                load_image(image_shards[usize::from(other.index.0)])
            });
            let shard = read_identity(&image.unwrap().unwrap()).map(|identity| identity.shard.0);
            assert_eq!(shard, expected_shard, "image_shards {image_shards:?}");
        }
    }
}
