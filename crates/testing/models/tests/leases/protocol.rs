//! The messages and the stored records of the lease protocol, and its broken variants.

/// A lock object on which a lease can be held.
pub type Object = usize;
/// The entries and attributes of a directory.
pub const DIRECTORY: Object = 0;
/// The attributes of a file that has a link in that directory, and others elsewhere.
pub const FILE: Object = 1;
/// The right to open that file without a logged handle. Its change removes the last link.
pub const EXISTENCE: Object = 2;
pub const OBJECT_COUNT: usize = 3;
pub const CLIENT_COUNT: usize = 2;

/// One bit for each object.
pub type ObjectSet = u8;

pub const fn to_set(object: Object) -> ObjectSet {
    1 << object
}

pub fn iterate_objects(set: ObjectSet) -> impl Iterator<Item = Object> {
    (0..OBJECT_COUNT).filter(move |&object| set & to_set(object) != 0)
}

/// Orders the grants and recalls of one holder. `number` comes from one counter of the leader of `term`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Stamp {
    pub term: u8,
    pub number: u8,
}

/// Part of the reply to a read. It also renews the holder's other leases on the shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Grant {
    pub stamp: Stamp,
    /// The version of each object that the client may cache.
    pub versions: [Option<u8>; OBJECT_COUNT],
    /// Present in the grant for the holder's own change, which has only the changed part of the directory.
    pub delta: Option<Delta>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Delta {
    /// Names the change.
    pub change_number: u8,
    /// The version of the directory before it.
    pub base_version: u8,
}

/// Names every object that was recalled after `previous`, up to `stamp`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Recall {
    pub previous: Stamp,
    pub stamp: Stamp,
    pub objects: ObjectSet,
}

/// What a later leader must assume of a client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum HolderRecord {
    #[default]
    Absent,
    /// Its leases have expired, but it may have opens without a handle.
    Lapsed,
    Caching,
}

/// The replicated state of the shard after one entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Store {
    pub versions: [u8; OBJECT_COUNT],
    pub markers: ObjectSet,
    pub holders: [HolderRecord; CLIENT_COUNT],
    /// The object that a prepared transaction has locked.
    pub prepared: Option<Object>,
    /// Whether an era has begun that no leader has waited out. The other records may then be incomplete.
    pub is_era_new: bool,
    pub has_handle: bool,
    /// Whether the leader keeps the file with a handle of its own.
    pub is_pinned: bool,
}

impl Store {
    pub fn is_linked(&self) -> bool {
        self.versions[EXISTENCE] == 0
    }

    pub fn has_file(&self) -> bool {
        self.is_linked() || self.has_handle || self.is_pinned
    }
}

/// Each variant but the first drops one condition of the design.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Variant {
    Correct,

    GrantIgnoresUnsavedValue,
    GrantIgnoresUnsavedMarker,
    GrantIgnoresUnsavedHolder,
    /// A marker counts as present while its removal is unsaved.
    GrantIgnoresUnsavedRemoval,
    /// A deposed leader, such as one that was frozen and has thawed, grants without a read round.
    GrantIgnoresReadRound,
    /// The attributes in a listing are leased while a transaction has locked them.
    GrantIgnoresPrepare,
    /// The lease on a directory covers the attributes of its files.
    DirectoryCoversFile,

    OvertakenGrantAccepted,
    /// The grant of a leader that has forgotten the holder renews the holder's earlier leases.
    UnknownStampKeepsCache,
    RecallNamesOnlyLastObject,
    /// Any acknowledgement counts for all recalls of the present term.
    AcknowledgementIgnoresNumber,
    AcknowledgementIgnoresTerm,
    LapsedHolderNotRecalled,
    ClosedConnectionEndsLeases,
    /// A transaction prepares without a recall, and only its resolution waits for one.
    PrepareIgnoresLeases,
    /// A session reads the cache while a provisional mutation of its own is not known to be saved.
    CacheHidesProvisionalMutation,

    SuspendedObjectRead,
    /// A suspended object takes its value from the grant for a read.
    GrantAcceptedDuringSuspension,
    /// So does an object whose suspension has ended, from a read that was sent before that end.
    GrantFromBeforeResultAccepted,
    /// A suspended object stays cached although the grant for its change has not arrived.
    SuspensionEndsWithoutGrant,
    OverlappingChangesKeepLease,
    OwnChangeSparesOtherHolders,

    DurationCountsFromReply,
    ClientClockStopsInPause,
    NoMarginForDrift,
    NoMarginForClockStep,
    /// The leader's clock counts a forward jump in full.
    UnlimitedClockStep,
    /// Each long jump, of which there can be any number, counts as one limited step.
    LongClockStepCounts,

    NewLeaderIgnoresHolders,
    MarkerRemovedUnderLapsedHolder,
    MarkerRemovedUnderInheritedHolder,
    HolderRecordRemovedBeforeExpiry,
    NewEraDoesNotWait,
    /// The first leader of an era records the end of its wait at the start.
    OnlyFirstLeaderOfEraWaits,

    AcknowledgementPrecedesHandle,
    UnlinkDoesNotPin,
    PinEndsAtExpiry,
    LapsedOpenerNotRecorded,
    UnlinkedFileLeased,

    GrantsDuringRecall,
    RenewsUnacknowledgedHolder,
    NewLeaderWaitsForAllObjects,
    NoBackoff,
}
