//! The fields of a [`ReplicaStatus`] that a history stores. Others are read back as their defaults,
//! so that the status on the wire can grow without a new history format.

use flushline_protocol::{LogStatus, ReplicaStatus};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

macro_rules! define_stored_fields {
    (log: [$($log_field:ident),*], replica: [$($field:ident),*]) => {
        pub fn serialize<S: Serializer>(
            status: &ReplicaStatus,
            serializer: S,
        ) -> Result<S::Ok, S::Error> {
            if serializer.is_human_readable() {
                return status.serialize(serializer);
            }
            (($(&status.log.$log_field),*), $(&status.$field),*).serialize(serializer)
        }

        pub fn deserialize<'de, D: Deserializer<'de>>(
            deserializer: D,
        ) -> Result<Box<ReplicaStatus>, D::Error> {
            if deserializer.is_human_readable() {
                return Deserialize::deserialize(deserializer);
            }
            let (($($log_field),*), $($field),*) = Deserialize::deserialize(deserializer)?;
            let log = LogStatus { $($log_field,)* ..LogStatus::default() };
            let mut status = Box::new(ReplicaStatus { log, ..ReplicaStatus::default() });
            $(status.$field = $field;)*
            Ok(status)
        }
    };
}

define_stored_fields! {
    log: [
        role, term, leader, appended, flushed, frontier, awaited_replicas, capacity_bytes,
        used_bytes, compaction_backlog_bytes
    ],
    replica: [
        is_serving, has_saved_mutation, is_frozen, waiter_count, parked_fsync_count, lock_count,
        in_doubt_count, lock_waits, in_doubt, crash_point_counts
    ]
}
