use serde::{Deserialize, Serialize};

/// What happened to one replica in a step of a fault. Histories store the name, so variants may be
/// added anywhere but never renamed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "&'static str", try_from = "String")]
#[derive(strum::Display, strum::EnumString, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
pub enum ActionKind {
    PowerOff,
    PowerOn,
    /// Follows the `PowerOn` of a process that an operator exempts from the restart rule.
    ForceStart,
    Kill,
    Pause,
    Resume,
    Freeze,
    Thaw,
    ArmCrashPoints,
    StallFlush,
    ResumeFlush,
    FailFlush,
    CancelFlushFailure,
    SetDiskFull,
    FillHost,
    CorruptBlock,
    FlipBit,
    FailRead,
    BlockReads,
    ResumeReads,
    SaveDisk,
    JumpClock,
    TransferLeadership,
    ReplaceMember,
    /// A partition separated the replica from a majority of its shard.
    Isolate,
    /// The partition of [`Self::Isolate`] ended.
    Reconnect,
    /// With external faults: the replica did not answer a poll.
    Unreachable,
    /// With external faults: a new process answered a poll.
    Restarted,
}

impl ActionKind {
    /// Whether the replica loses its memory.
    pub fn ends_process(self) -> bool {
        matches!(self, Self::PowerOff | Self::Kill)
    }
}

impl TryFrom<String> for ActionKind {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        name.parse().map_err(|_| format!("unknown action `{name}`"))
    }
}
