use serde::{Deserialize, Serialize};
use strum::IntoEnumIterator;

/// A named protocol step at which a fault can fire.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumIter,
    strum::EnumString,
    strum::IntoStaticStr,
)]
pub enum CrashPoint {
    /// A log write was submitted.
    #[strum(serialize = "log.write-submitted")]
    LogWriteSubmitted,
    /// A flush that covers log writes was submitted.
    #[strum(serialize = "log.flush-submitted")]
    LogFlushSubmitted,
    /// A log flush completed, and nothing has used that fact yet.
    #[strum(serialize = "log.flush-completed")]
    LogFlushCompleted,
    /// The memtable's tables were written but not flushed.
    #[strum(serialize = "checkpoint.tables-written")]
    CheckpointTablesWritten,
    /// The manifest of a checkpoint was submitted.
    #[strum(serialize = "checkpoint.manifest-written")]
    CheckpointManifestWritten,
    /// Log space below a checkpoint was released.
    #[strum(serialize = "checkpoint.log-truncated")]
    CheckpointLogTruncated,
    /// A compaction's output was written but not flushed.
    #[strum(serialize = "compaction.tables-written")]
    CompactionTablesWritten,
    /// The manifest of a compaction was submitted.
    #[strum(serialize = "compaction.manifest-written")]
    CompactionManifestWritten,
    /// A leader sent part of a snapshot.
    #[strum(serialize = "snapshot.chunk-sent")]
    SnapshotChunkSent,
    /// A replica received part of a snapshot.
    #[strum(serialize = "snapshot.chunk-received")]
    SnapshotChunkReceived,
    /// A replica installed a snapshot and has not acknowledged it.
    #[strum(serialize = "snapshot.installed")]
    SnapshotInstalled,
    /// Recovery read the log and has not flushed.
    #[strum(serialize = "recovery.log-read")]
    RecoveryLogRead,
    /// Recovery submitted the write of its new incarnation number.
    #[strum(serialize = "recovery.incarnation-written")]
    RecoveryIncarnationWritten,
    /// An id range was reserved in an unsaved entry.
    #[strum(serialize = "grant.executed")]
    GrantExecuted,
    /// An id range was saved, and the reply has not been sent.
    #[strum(serialize = "grant.saved")]
    GrantSaved,
    /// A participant holds its locks and appended its prepare.
    #[strum(serialize = "transaction.prepare-executed")]
    TransactionPrepareExecuted,
    /// A prepare was saved, and the vote has not been sent.
    #[strum(serialize = "transaction.prepare-saved")]
    TransactionPrepareSaved,
    /// A participant sent its vote to the next one.
    #[strum(serialize = "transaction.vote-sent")]
    TransactionVoteSent,
    /// The last participant appended the decision.
    #[strum(serialize = "transaction.decision-executed")]
    TransactionDecisionExecuted,
    /// The decision was saved and has not been sent.
    #[strum(serialize = "transaction.decision-saved")]
    TransactionDecisionSaved,
    /// The decision was sent to one participant.
    #[strum(serialize = "transaction.decision-sent")]
    TransactionDecisionSent,
    /// A prepared participant appended the outcome.
    #[strum(serialize = "transaction.apply-executed")]
    TransactionApplyExecuted,
    /// The outcome was saved on the client's shard, and the reply has not been sent.
    #[strum(serialize = "transaction.apply-saved")]
    TransactionApplySaved,
}

impl CrashPoint {
    /// Returns the points that `pattern` selects: a name, a prefix followed by `*`, or `any`.
    pub fn find_matches(pattern: &str) -> Vec<Self> {
        let prefix = if pattern == "any" { Some("") } else { pattern.strip_suffix('*') };
        let is_match =
            |name: &str| prefix.map_or(name == pattern, |prefix| name.starts_with(prefix));
        Self::iter().filter(|point| is_match(point.into())).collect()
    }
}
