use std::cell::Cell;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

use crate::Promise;

/// A seeded bug. Without the `mutants` feature [`Mutant::is_active`] is constant false, so the
/// compiler removes the faulty branches.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumIter,
    strum::EnumMessage,
    strum::EnumString,
    strum::VariantNames,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Mutant {
    /// A sync reply is released at execution.
    EarlySyncReply,
    /// Another client's unsaved change does not hold back a provisional reply.
    EarlyLockRelease,
    /// An id range is granted before its reservation is saved.
    EarlyIdGrant,
    /// A change notice is released at execution.
    EarlyNotice,
    /// The first participant votes before its prepare is saved.
    EarlyVote,
    /// A decision is sent before it is saved.
    EarlyDecision,
    /// Another shard gets the values that it fetched before they are saved.
    EarlyFacts,
    /// A fetch of a rename's target gets the file of the rename's predecessor as the saved value.
    TurnReplacesFact,
    /// A contended mutation is refused although its origin has prepared a transaction for it.
    RefusalIgnoresPrepare,
    /// A middle participant compares its prepare with the executed LSN instead of the frontier.
    HopChecksExecutedLsn,
    /// The flushed LSN is captured when the flush completes, not when it is submitted.
    FrontierAtFlushCompletion,
    /// A follower acknowledges entries before its flush.
    AcknowledgeBeforeFlush,
    /// A replica sends its election vote before flushing it.
    UnflushedVote,
    /// Recovery trusts what it read without flushing.
    NoFlushAfterRecovery,
    /// A manifest is written without first flushing its tables.
    ManifestBeforeData,
    /// Recovery accepts a log frame that an earlier incarnation left behind.
    StaleLogTail,
    /// A failed flush advances the flushed LSN.
    FailedFlushCounts,
    /// A new leader ignores prepares that are no longer in the log.
    PrepareLostAtTruncation,
    /// A prepared participant aborts when the decision is late.
    AbortOnTimeout,
    /// Reply records stay in the leader's memory.
    ReplyNotPersisted,
    /// A directory move does not check the ancestors of its destination.
    NoCycleCheck,
    /// A read is answered without confirming leadership.
    StaleRead,
    /// A frozen replica answers fsync from its in-memory state.
    SuccessWhileFrozen,
    /// A cancelled lock waiter stays in its queues.
    WaiterLeaksLock,
    /// A restarted replica votes without asking its peers for their positions.
    OldDiskVotes,
    /// A crash state holds a version that a durable write had replaced.
    ReorderedOverwrite,
    /// A drive records a crash state, but keeps all of its cache.
    CacheSurvivesPowerLoss,
    /// A delayed copy of a request executes after its reply record was released.
    LateCopyExecutes,
    /// A leader, even a deposed one, rejects a vote as retired from a report that it has not saved.
    UnsavedRetirement,
    /// A replica uses a disk that has another identity.
    ForeignDiskAccepted,
    /// The client sends a sync mutation as an async one.
    SyncDowngraded,
    /// The client's fsync succeeds although mutations that it covers are unsaved.
    FsyncHidesLoss,
    /// The client does not tell a subscriber that it may have missed notices.
    HiddenWatchGap,
    /// A compaction takes the end of the blocks that one step was given for the end of their run.
    MergeDropsUnreadBlocks,
    /// The result of a search of the runs is still used after a checkpoint has added a run.
    SearchOutlivesCheckpoint,
    /// The versions of unsaved entries stay in the memtable after the leadership is lost.
    UnsavedVersionOutlivesTerm,
    /// A repair does not delete the keys that its peer lacks.
    RepairKeepsAbsentKeys,
    /// A repair writes records from a position below the applied one.
    RepairFromLaggingPeer,
    /// A sender keeps using a dead link.
    NoDetour,
    /// A frozen replica still relays messages and answers pings.
    FrozenRelayForwards,
    /// A replica confirms a freeze and keeps serving.
    IgnoredFreeze,
    /// Only one fsync names a mutation whose outcome is unknown.
    FsyncForgetsTimeout,
    /// A replica's timeouts count the time in which its process was paused.
    TimeoutCountsPause,
    /// A change never moves a ctime back, so a time from a wrong clock stays.
    ChangeTimeOnlyGrows,
    /// A leader counts the acknowledgements of excluded members and learners.
    NonVoterCounts,
    /// During a membership change, a leader needs a quorum of only the next membership.
    JointQuorumIgnored,
    /// A leader completes a membership change before its first entry is committed.
    ConfigurationBeforeCommit,
    /// A restarted replica does not wait for a voter whose exclusion is only proposed.
    UncommittedExclusionCounts,
    /// A restarted replica waits only for a majority, itself included.
    RestartWithMajority,
    /// A delayed copy of a request executes after its idle session was released.
    ReleasedCopyExecutes,
    /// The client replays a mutation that depends on a lost one.
    DependentSurvivesLoss,
    /// A running server rejects the shards that are added after its start.
    ServerIgnoresAddedShards,
    /// A running client uses an added shard without learning its members.
    ClientIgnoresAddedMembers,
    /// An import changes the mtime of the directories that it adds entries to.
    ImportChangesMtime,
    /// An import that links one inode several times counts only one link.
    ImportCountsOneLink,
    /// A snapshot of a striped directory reads the stripes without locking them.
    UnlockedSnapshot,
    /// A stripe sends its contents before they are saved.
    EarlyStripeRead,
    /// A change of a striped directory's attributes reaches only stripe 0.
    SetattrSkipsStripes,
    /// A setattr of a striped directory's times does not cancel the change counts of the hidden stripes.
    SetattrKeepsChangeCounts,
    /// A striped directory counts as empty if stripe 0 is.
    RmdirIgnoresStripes,
    /// The client reports no gap in the notices of a hidden stripe.
    HiddenStripeGap,
    /// A backup cuts each shard as soon as that one has paused.
    StaggeredBackupCut,
    /// A leader accepts the cut of a backup although it has appended entries since its pause.
    BackupTrustsPause,
    /// A leader confirms the cut of a backup before it is saved.
    UnsavedBackupCut,
    /// A backup omits the part of a decided transaction that a participant has not applied yet.
    BackupSplitsTransaction,
    /// A restore keeps open counts, and the unlinked files that were open.
    RestoreKeepsOrphans,
    /// A restored cluster grants the ids that directly follow the backup's.
    RestoreReusesIds,
    /// A writer's report replaces a greater size.
    ReportLowersSize,
    /// A writer's report applies although the file was truncated since.
    ReportIgnoresTruncation,
    /// A chmod leaves the class entries of an access ACL as they are.
    ChmodKeepsAclMask,
    /// The hidden stripes of a directory get no copies of its ACLs.
    StripesLackAcls,
    /// A change of an ACL alone leaves the entries of its directory reported as unchanged.
    AclKeepsPathVersion,
    /// A new leader reports an entry as unchanged since a position of an earlier term.
    PathVersionIgnoresTerm,
    /// A change of a directory's permissions leaves its entries reported as unchanged.
    ChmodKeepsPathVersion,
    /// The client accepts parallel lookups that match its cache, whatever their versions.
    PathIgnoresVersion,
    /// The client continues a path in the cached directory, although its name now leads elsewhere.
    PathTrustsCache,
    /// The client accepts a lease grant that a recall has overtaken.
    OvertakenGrantAccepted,
    /// The client counts the duration of a lease from the arrival of its grant.
    LeaseCountsFromReply,
    /// A session reads the lease cache while a failover may have undone its provisional mutation.
    CacheHidesProvisionalMutation,
    /// The client acknowledges the recall of an open file before its handle is saved.
    AcknowledgementPrecedesHandle,
    /// A call gets its notices before an earlier transaction that the shard has not applied yet.
    NoticesInLogOrder,
    /// The client resolves a directory of its own provisional mkdir without asking the leader.
    PathTrustsOwnMkdir,
    /// A leader answers a traverse provisionally without confirming its leadership.
    UnconfirmedProvisionalTraverse,
    /// A backup covers only the shards of a stale cluster map.
    BackupOmitsAddedShard,
    /// A transaction keeps its locks while it waits out of shard order, so it can deadlock.
    NoWound,
    /// A participant asks for an abort before its prepare is saved.
    EarlyWound,
    /// The deciding shard of parallel prepares executes on predicted instead of locked values.
    MergeKeepsPredictions,
    /// An added shard starts on a used disk that is at its path.
    UsedDiskAdopted,
    /// In a large cluster, a sender keeps a relay that has failed.
    DeadRelayKept,
    /// A relay answers a read with the result of an equal one that it had sent before the read arrived.
    ReadJoinsSentRead,
    /// A client repeats a lost request as a datagram for as long as other datagrams are answered.
    LostDatagramNeverUsesTcp,
    /// Recovery ignores the watermark, and so takes a long gap in the log for its end.
    LogGapEndsLog,
    /// A forced start continues with the terms that the abandoned history has used.
    ForcedStartKeepsEra,
    /// The client loses the credit of a request that it sends again to a new leader.
    ResendLeaksCredit,
    /// The client never repeats a request that the leader has acknowledged.
    ParkedRequestNotRepeated,
    /// The client refuses a queued operation although it has sent it to an earlier leader.
    SentRequestRefused,
    /// The client keeps refusing operations after its backlog has drained.
    RefusalOutlastsBacklog,
    /// A leader divides its capacity among connections, whatever their jobs.
    ShareIgnoresJobs,
    /// A job's share of a leader counts its requests, whatever they cost.
    ShareCountsRequests,
    /// A preferred replica takes the leadership of a busy shard back, whatever the load of its machine.
    PreferredLeaderIgnoresLoad,
    /// A leader never sends a fetch that it has queued for a full window.
    QueuedFetchNotSent,
    /// A candidate takes a rejection as final, although it may answer an earlier request.
    StaleRejectionCounts,
    /// A full shard limits the count of its prepares, but not their size.
    PreparesExhaustReserve,
    /// The size of an import includes a directory twice, as a parent and as a link target.
    ImportCountsInodeTwice,
    /// A command proposes its own change, although an earlier one may have been chosen.
    AcceptedValueIgnored,
    /// An agent that has lost its register counts in a majority.
    BlankAcceptorCounts,
    /// A read on a snapshot does not wait for a transaction that is in doubt.
    SnapshotReadIgnoresLocks,
    /// A read on a snapshot does not wait for the unsaved entries whose records it has read.
    SnapshotReadIgnoresUnsaved,
    /// The client never repeats a request after its early copies.
    EarlyCopyEndsRetransmission,
    /// In a shard with witnesses, two replicas commit an entry.
    CommitWithoutThirdVoter,
    /// In a shard with witnesses, two replicas elect a leader.
    ElectionWithoutThirdVoter,
    /// A witness confirms a position before its write completes.
    WitnessAnswersBeforeWrite,
    /// A restarted replica counts a witness's answer, but does not wait for its position.
    FloorIgnoresWitnesses,
    /// A leader asks a witness to record a position that only its own disk has.
    UnreplicatedPositionRecorded,
    /// A leader whose reads do not complete does not hand over.
    LeaderIgnoresReadStall,
    /// A leader whose replies reach no client does not hand over.
    UnreachableLeaderStays,
    /// A leader that hears no quorum does not step down.
    IsolatedLeaderStays,
    /// A lease is granted before the entries that wrote its values are saved.
    EarlyLeaseGrant,
    /// A leader grants a lease without confirming its leadership.
    UnconfirmedLeaseGrant,
    /// A lease is granted before its marker and its holder's record are saved.
    GrantIgnoresMarker,
    /// A holder whose leases have expired gets no recall, although a renewal makes them valid again.
    LapsedHolderNotRecalled,
    /// A transaction prepares without recalling the leases on what it locks.
    PrepareIgnoresLeases,
    /// A new leader does not wait for the holders of earlier terms.
    NewLeaderIgnoresHolders,
    /// A forward jump of the leader's clock expires its leases.
    ClockJumpExpiresLease,
    /// The last unlink deletes a file that a silent holder may have open.
    UnlinkDoesNotPin,
    /// A page of the changelog includes the entries that are executed but not saved.
    EarlyChangelogEntry,
    /// The changelog entry of a decision does not name the prepares that precede it.
    ChangelogOmitsPrepares,
    /// A close that deletes an inode adds no `free` record.
    CloseOmitsFreeRecord,
    /// A consumer gets no gap for the entries that its shard has deleted at the limit.
    ChangelogHidesGap,
    /// A file lock or an unlock is confirmed at execution.
    EarlyFileLockReply,
    /// An exclusive file lock is granted although another handle has a shared one.
    LockIgnoresSharedHolder,
    /// The locks of a closed handle remain.
    CloseKeepsFileLocks,
    /// A quota's allowance is granted or returned before that is saved.
    EarlyAllowance,
    /// A new leader of the quota shard forgets the allowances that its predecessors have granted.
    FailoverForgetsAllowances,
    /// A prepared transaction reserves nothing of its shard's allowance.
    QuotaIgnoresPrepares,
    /// A call fails with `EDQUOT` by a usage that was measured before it arrived.
    QuotaUsesOldRemainder,
    /// A call fails with `EDQUOT` by an inode that a decided transaction has removed.
    RefusalIgnoresPreparedReduction,
    /// A call gets a provisional reply although only another client's unsaved entry lets it pass a quota.
    ProvisionalSpendsUnsavedQuota,
    /// A fence does not reject the sessions that the leader has in memory.
    CachedSessionEscapesFence,
    /// A session that the leader loads after a fence is not rejected.
    NewSessionEscapesFence,
    /// A snapshot that copies tables omits the tombstones of the memtables.
    TableCopyOmitsTombstones,
    /// Reads in a directory do not wait for an unsaved change of its permissions.
    ChmodCountsAsTimeChange,
}

#[derive(Debug, thiserror::Error)]
#[error("this build has no mutants; build with `--features mutants`")]
pub struct MutantsUnavailable;

static PROCESS_MUTANT: OnceLock<Mutant> = OnceLock::new();

thread_local! {
    static THREAD_MUTANT: Cell<Option<Mutant>> = const { Cell::new(None) };
}

impl Mutant {
    #[inline(always)]
    pub fn is_active(self) -> bool {
        cfg!(feature = "mutants")
            && THREAD_MUTANT.get().or(PROCESS_MUTANT.get().copied()) == Some(self)
    }

    pub fn check_available() -> Result<(), MutantsUnavailable> {
        if cfg!(feature = "mutants") { Ok(()) } else { Err(MutantsUnavailable) }
    }

    /// Activates the mutant on every thread, for the lifetime of the process.
    pub fn activate_in_process(self) -> Result<(), MutantsUnavailable> {
        Self::check_available()?;
        assert_eq!(*PROCESS_MUTANT.get_or_init(|| self), self, "another mutant is active");
        Ok(())
    }

    /// Runs `function` with the mutant active on the calling thread only.
    pub fn activate_during<T>(self, function: impl FnOnce() -> T) -> Result<T, MutantsUnavailable> {
        Self::check_available()?;
        let previous = THREAD_MUTANT.replace(Some(self));
        let result = function();
        THREAD_MUTANT.set(previous);
        Ok(result)
    }

    /// Whether only the simulation of a component executes it, which leaves no history.
    pub fn is_in_component(self) -> bool {
        matches!(
            self,
            Self::AcceptedValueIgnored
                | Self::BlankAcceptorCounts
                | Self::ShareIgnoresJobs
                | Self::ShareCountsRequests
                | Self::PreferredLeaderIgnoresLoad
        )
    }

    /// Whether only a load that keeps reading from its leases can be expected to detect it.
    pub fn needs_leases(self) -> bool {
        matches!(
            self,
            Self::OvertakenGrantAccepted
                | Self::LeaseCountsFromReply
                | Self::CacheHidesProvisionalMutation
                | Self::AcknowledgementPrecedesHandle
                | Self::EarlyLeaseGrant
                | Self::UnconfirmedLeaseGrant
                | Self::GrantIgnoresMarker
                | Self::LapsedHolderNotRecalled
                | Self::PrepareIgnoresLeases
                | Self::NewLeaderIgnoresHolders
                | Self::ClockJumpExpiresLease
                | Self::UnlinkDoesNotPin
        )
    }

    /// Whether only a load with size reports or ACLs executes it.
    pub fn needs_data_or_acl_calls(self) -> bool {
        matches!(
            self,
            Self::ReportLowersSize
                | Self::ReportIgnoresTruncation
                | Self::ChmodKeepsAclMask
                | Self::StripesLackAcls
                | Self::AclKeepsPathVersion
        )
    }

    /// Whether only the job `quota` executes it.
    pub fn needs_quotas(self) -> bool {
        matches!(
            self,
            Self::EarlyAllowance
                | Self::FailoverForgetsAllowances
                | Self::QuotaIgnoresPrepares
                | Self::QuotaUsesOldRemainder
                | Self::RefusalIgnoresPreparedReduction
                | Self::ProvisionalSpendsUnsavedQuota
        )
    }

    /// Whether only a load with client nodes executes it.
    pub fn needs_fences(self) -> bool {
        matches!(self, Self::CachedSessionEscapesFence | Self::NewSessionEscapesFence)
    }

    /// Whether only the jobs `consume` and `lock` execute it.
    pub fn needs_jobs(self) -> bool {
        matches!(
            self,
            Self::EarlyChangelogEntry
                | Self::ChangelogOmitsPrepares
                | Self::CloseOmitsFreeRecord
                | Self::ChangelogHidesGap
                | Self::EarlyFileLockReply
                | Self::LockIgnoresSharedHolder
                | Self::CloseKeepsFileLocks
        )
    }

    /// The promise that the checker must report as violated.
    #[allow(clippy::too_many_lines, reason = "it has one line for each mutant")]
    pub fn violated_promise(self) -> Promise {
        match self {
            Self::EarlyChangelogEntry => Promise::Dependency,
            Self::EarlyAllowance | Self::ProvisionalSpendsUnsavedQuota => Promise::Dependency,
            Self::FailoverForgetsAllowances | Self::QuotaIgnoresPrepares => Promise::Namespace,
            Self::QuotaUsesOldRemainder | Self::RefusalIgnoresPreparedReduction => {
                Promise::Linearizability
            }
            Self::EarlyFileLockReply => Promise::Durability,
            Self::CachedSessionEscapesFence | Self::NewSessionEscapesFence => Promise::Barrier,
            Self::ChangelogOmitsPrepares
            | Self::CloseOmitsFreeRecord
            | Self::ChangelogHidesGap
            | Self::LockIgnoresSharedHolder
            | Self::CloseKeepsFileLocks => Promise::Linearizability,
            Self::EarlySyncReply
            | Self::FrontierAtFlushCompletion
            | Self::AcknowledgeBeforeFlush
            | Self::UnflushedVote
            | Self::SyncDowngraded
            | Self::FsyncHidesLoss
            | Self::FsyncForgetsTimeout
            | Self::NoFlushAfterRecovery
            | Self::ManifestBeforeData
            | Self::StaleLogTail
            | Self::LogGapEndsLog
            | Self::ForcedStartKeepsEra
            | Self::FailedFlushCounts
            | Self::ForeignDiskAccepted
            | Self::NonVoterCounts
            | Self::UncommittedExclusionCounts
            | Self::RestartWithMajority
            | Self::CommitWithoutThirdVoter
            | Self::ElectionWithoutThirdVoter
            | Self::WitnessAnswersBeforeWrite
            | Self::FloorIgnoresWitnesses
            | Self::UnreplicatedPositionRecorded
            | Self::JointQuorumIgnored
            | Self::ConfigurationBeforeCommit
            | Self::MergeDropsUnreadBlocks
            | Self::TableCopyOmitsTombstones
            | Self::UnsavedVersionOutlivesTerm
            | Self::RepairKeepsAbsentKeys
            | Self::RepairFromLaggingPeer
            | Self::PreferredLeaderIgnoresLoad
            | Self::AcceptedValueIgnored
            | Self::BlankAcceptorCounts
            | Self::OldDiskVotes => Promise::Durability,
            Self::EarlyLockRelease
            | Self::EarlyNotice
            | Self::DependentSurvivesLoss
            | Self::EarlyVote
            | Self::EarlyWound
            | Self::EarlyDecision
            | Self::EarlyFacts
            | Self::TurnReplacesFact
            | Self::EarlyStripeRead
            | Self::HopChecksExecutedLsn => Promise::Dependency,
            Self::EarlyIdGrant | Self::UsedDiskAdopted => Promise::UniqueIds,
            Self::PrepareLostAtTruncation
            | Self::SnapshotReadIgnoresLocks
            | Self::AbortOnTimeout
            | Self::UnsavedRetirement => Promise::Atomicity,
            Self::ReplyNotPersisted
            | Self::SentRequestRefused
            | Self::RefusalIgnoresPrepare
            | Self::LateCopyExecutes
            | Self::ReleasedCopyExecutes => Promise::ExactlyOnce,
            Self::BackupOmitsAddedShard
            | Self::StaggeredBackupCut
            | Self::BackupTrustsPause
            | Self::UnsavedBackupCut => Promise::Linearizability,
            Self::BackupSplitsTransaction | Self::RestoreKeepsOrphans | Self::RestoreReusesIds => {
                Promise::Durability
            }
            Self::NoCycleCheck | Self::RmdirIgnoresStripes => Promise::Namespace,
            Self::EarlyLeaseGrant
            | Self::UnconfirmedLeaseGrant
            | Self::CacheHidesProvisionalMutation => Promise::Dependency,
            Self::UnlinkDoesNotPin | Self::AcknowledgementPrecedesHandle => Promise::Namespace,
            Self::StaleRead
            | Self::GrantIgnoresMarker
            | Self::LapsedHolderNotRecalled
            | Self::PrepareIgnoresLeases
            | Self::NewLeaderIgnoresHolders
            | Self::ClockJumpExpiresLease
            | Self::ReadJoinsSentRead
            | Self::SearchOutlivesCheckpoint
            | Self::SnapshotReadIgnoresUnsaved
            | Self::ReportLowersSize
            | Self::ReportIgnoresTruncation
            | Self::ChmodKeepsAclMask
            | Self::StripesLackAcls
            | Self::AclKeepsPathVersion
            | Self::PathVersionIgnoresTerm
            | Self::ChmodKeepsPathVersion
            | Self::ChmodCountsAsTimeChange
            | Self::PathIgnoresVersion
            | Self::PathTrustsCache
            | Self::OvertakenGrantAccepted
            | Self::LeaseCountsFromReply
            | Self::NoticesInLogOrder
            | Self::PathTrustsOwnMkdir
            | Self::MergeKeepsPredictions
            | Self::UnconfirmedProvisionalTraverse
            | Self::ChangeTimeOnlyGrows
            | Self::ImportChangesMtime
            | Self::ImportCountsOneLink
            | Self::ImportCountsInodeTwice
            | Self::UnlockedSnapshot
            | Self::SetattrSkipsStripes
            | Self::SetattrKeepsChangeCounts
            | Self::HiddenStripeGap
            | Self::HiddenWatchGap => Promise::Linearizability,
            Self::SuccessWhileFrozen | Self::FrozenRelayForwards | Self::IgnoredFreeze => {
                Promise::Barrier
            }
            Self::WaiterLeaksLock
            | Self::ResendLeaksCredit
            | Self::ParkedRequestNotRepeated
            | Self::EarlyCopyEndsRetransmission
            | Self::RefusalOutlastsBacklog
            | Self::ShareIgnoresJobs
            | Self::ShareCountsRequests
            | Self::QueuedFetchNotSent
            | Self::TimeoutCountsPause
            | Self::LeaderIgnoresReadStall
            | Self::UnreachableLeaderStays
            | Self::IsolatedLeaderStays
            | Self::NoDetour
            | Self::NoWound
            | Self::StaleRejectionCounts
            | Self::PreparesExhaustReserve
            | Self::LostDatagramNeverUsesTcp
            | Self::DeadRelayKept
            | Self::ServerIgnoresAddedShards
            | Self::ClientIgnoresAddedMembers => Promise::Liveness,
            Self::ReorderedOverwrite | Self::CacheSurvivesPowerLoss => Promise::Reachability,
        }
    }
}
