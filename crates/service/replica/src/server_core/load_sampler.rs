//! Counts the admitted requests by job, operation and directory, only while `cluster top` asks for that.

use flushline_protocol::{
    ConnectionId, InodeId, LoadSample, LoadSource, Operation, RequestTotals, Timestamp,
};
use flushline_random::Random;
use rustc_hash::FxHashMap;

use crate::Attempt;

/// The mean distance between two samples doubles after this many, which bounds the time and the memory.
const SAMPLES_PER_DOUBLING: u64 = 8192;

struct Sampler {
    start_time: Timestamp,
    random: Random,
    sample_count: u64,
    /// The requests since the last sample, which the next one represents when there are `sample_distance`.
    skipped_count: u64,
    sample_distance: u64,
    totals: FxHashMap<LoadSource, RequestTotals>,
}

/// Has one sampler for each admin connection that has asked for the load.
#[derive(Default)]
pub struct LoadSamplers(Vec<(ConnectionId, Sampler)>);

impl LoadSamplers {
    /// Returns the load since the previous call for `connection`.
    pub fn restart_sampler(&mut self, now: Timestamp, connection: ConnectionId) -> LoadSample {
        let previous = self.0.extract_if(.., |(other, _)| *other == connection).next();
        let sampler = Sampler {
            start_time: now,
            random: Random::new(now.0),
            sample_count: 0,
            skipped_count: 0,
            sample_distance: 1,
            totals: FxHashMap::default(),
        };
        self.0.push((connection, sampler));
        let Some((_, Sampler { start_time, totals, .. })) = previous else {
            return LoadSample::default();
        };
        let mut rows = Vec::from_iter(totals);
        rows.sort_unstable_by(|first, second| first.0.cmp(&second.0));
        LoadSample { duration: now - start_time, rows }
    }

    pub fn handle_connection_closed(&mut self, connection: ConnectionId) {
        self.0.retain(|(other, _)| *other != connection);
    }

    #[inline]
    pub fn record_request(&mut self, attempt: &Attempt) {
        for (_, sampler) in &mut self.0 {
            sampler.skipped_count += 1;
            if sampler.skipped_count == sampler.sample_distance {
                sampler.record_sample(attempt);
            }
        }
    }
}

impl Sampler {
    #[inline(never)]
    fn record_sample(&mut self, Attempt { request, grant, .. }: &Attempt) {
        let (uid, operation) = (request.call.caller.uid, &request.call.operation);
        let (job, kind) = (request.job.resolve(uid), operation.kind());
        let source = LoadSource { job, uid, kind, directory: get_directory(operation) };
        let (totals, weight) = (self.totals.entry(source).or_default(), self.skipped_count);
        totals.request_count += weight;
        totals.queue_delay_ms += weight * u64::from(grant.queue_delay_ms);
        self.sample_count += 1;
        // A fixed distance could always meet the same step of a periodic load.
        let mean_distance = 1 << (self.sample_count / SAMPLES_PER_DOUBLING).min(40);
        (self.skipped_count, self.sample_distance) =
            (0, 1 + self.random.sample_below(2 * mean_distance - 1));
    }
}

fn get_directory(operation: &Operation) -> Option<InodeId> {
    match *operation {
        Operation::Lookup { parent: directory, .. }
        | Operation::Traverse { parent: directory, .. }
        | Operation::Create { parent: directory, .. }
        | Operation::Mkdir { parent: directory, .. }
        | Operation::CreateWithXattrs { parent: directory, .. }
        | Operation::MkdirWithUmask { parent: directory, .. }
        | Operation::Symlink { parent: directory, .. }
        | Operation::Link { parent: directory, .. }
        | Operation::Unlink { parent: directory, .. }
        | Operation::Rmdir { parent: directory, .. }
        | Operation::UnlinkExpected { parent: directory, .. }
        | Operation::RmdirExpected { parent: directory, .. }
        | Operation::Rename { parent: directory, .. }
        | Operation::ReplaceExpected { parent: directory, .. }
        | Operation::LookupParent { directory }
        | Operation::TraverseParent { directory, .. }
        | Operation::Readdir { directory, .. }
        | Operation::Watch { directory } => Some(directory),
        _ => None,
    }
}
