//! Tells the disk that last ran from a copy of it.
//!
//! Every start writes a new random id to the superblock. The caller then stores that id outside the
//! disk, before the disk takes any change. A copy that was made while the disk was stopped therefore
//! lacks the recorded id as soon as it can lack a change.

use flushline_random::derive_seed;
use serde::{Deserialize, Serialize};

use crate::manifest::Superblock;

/// 0 stands for no start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StartId(pub u64);

/// What the caller has stored outside the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StartRecord {
    /// Matches only a bulk-loaded image that no member has opened.
    #[default]
    Missing,
    /// Matches no disk.
    Invalid,
    Valid(StartId),
}

/// The fields of the superblock.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StartIds {
    latest: StartId,
    /// The recorded id that the latest start matched. A crash before the next record leaves it valid.
    matched: StartId,
}

#[derive(Default)]
pub struct StartTracker {
    /// The record and the seed of the ids. An offline tool has none, and leaves the ids as they are.
    pub parameters: Option<(StartRecord, u64)>,
    pub is_disk_current: bool,
    pub start_id: StartId,
}

impl StartTracker {
    /// Requires that `superblock` has its new incarnation number, and still its old identity.
    pub fn begin_start(&mut self, superblock: &mut Superblock) {
        let Some((record, seed)) = self.parameters else { return };
        let StartIds { latest, matched } = superblock.start_ids;
        let matched = match record {
            StartRecord::Valid(id) if id == latest || id == matched => id,
            _ => StartId(0),
        };
        let is_unused = superblock.identity.is_some_and(|identity| identity.member.is_none());
        self.is_disk_current = matched != StartId(0) || is_unused && record == StartRecord::Missing;
        self.start_id = StartId(derive_seed(seed, superblock.incarnation).max(1));
        superblock.start_ids = StartIds { latest: self.start_id, matched };
    }
}
