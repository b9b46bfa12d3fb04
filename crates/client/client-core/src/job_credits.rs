//! A few credits for each job of a process that serves several, such as a mount.
//!
//! The jobs share the credits that a leader grants. Without these, a job with a rate limit or a long backlog
//! would make the calls of the others wait in the client.

use std::hash::BuildHasher;

use flushline_protocol::JobTag;
use rustc_hash::FxBuildHasher;

const CREDITS_PER_JOB: u32 = 16;
/// Jobs whose tags have the same hash modulo this share their credits.
const BUCKET_COUNT: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct JobBucket(u8);

impl JobBucket {
    pub(crate) fn new(job: &JobTag) -> Self {
        Self((FxBuildHasher.hash_one(job) % BUCKET_COUNT as u64) as u8)
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct JobCounts {
    pub used_count: u32,
    /// The requests that wait for a shared credit.
    pub queued_count: u32,
}

#[derive(Default)]
pub(crate) struct JobCredits(Option<Box<[JobCounts; BUCKET_COUNT]>>);

impl JobCredits {
    pub(crate) fn get_counts(&mut self, bucket: JobBucket) -> &mut JobCounts {
        let counts = self.0.get_or_insert_with(|| Box::new([JobCounts::default(); BUCKET_COUNT]));
        &mut counts[usize::from(bucket.0)]
    }

    /// A request does not overtake the queued ones of its own job.
    pub(crate) fn has_free_credit(&mut self, bucket: JobBucket) -> bool {
        let JobCounts { used_count, queued_count } = *self.get_counts(bucket);
        used_count < CREDITS_PER_JOB && queued_count == 0
    }
}
