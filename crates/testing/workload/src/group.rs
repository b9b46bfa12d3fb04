//! Divides the clients of a share into groups, each with its own schedule.

use std::ops::Range;
use std::sync::Arc;

use flushline_random::derive_seed;

use crate::jobs::JobState;
use crate::schedule::Schedule;
use crate::{LoadConfig, LoadShare, PhaseConfig};

/// The client that submits an operation, and the phase or group for which its result counts.
#[derive(Clone, Copy, Default)]
pub(crate) struct Submitter {
    pub group_index: usize,
    pub client_index: usize,
    pub results_index: Option<usize>,
}

/// The part of a group that one share runs. Group 0 has the clients outside `load.groups`.
pub(crate) struct ClientGroup {
    pub schedule: Schedule,
    /// Indexes into the clients of the share. It may be empty.
    pub clients: Range<usize>,
    /// Divides counts that start at the group's first client.
    pub share: LoadShare,
    pub results_index: Option<usize>,
}

impl ClientGroup {
    /// Returns the workers of the current jobs that this share runs, each with its client's index.
    pub fn list_workers(&self) -> impl Iterator<Item = (usize, JobState)> {
        let (config, LoadShare { index, count }) = (self.schedule.config(), self.share);
        config.jobs.iter().flat_map(move |(&job, &worker_count)| {
            (0..worker_count).filter_map(move |worker_index| {
                let client_number = worker_index % config.clients;
                let client_index = self.clients.start + (client_number / count) as usize;
                (client_number % count == index)
                    .then(|| (client_index, JobState::new(job, worker_index, worker_count)))
            })
        })
    }
}

/// Clients are numbered across the groups, and go to the shares in turn.
pub(crate) fn build_groups(
    config: &LoadConfig,
    phases: &[PhaseConfig],
    share: LoadShare,
    mut seed: u64,
) -> Vec<ClientGroup> {
    let named =
        config.groups.iter().map(|group| (config.apply_group(group), &*group.name, &[][..]));
    let mut first_number = 0;
    let build_group = |(config, name, phases): (LoadConfig, _, _)| {
        let numbers = first_number..first_number + config.clients;
        let [start, end] =
            [numbers.start, numbers.end].map(|number| share.divide_total(number) as usize);
        let rate_fraction = (end - start) as f64 / f64::from(config.clients);
        let schedule = Schedule::new(Arc::new(config), name, phases, rate_fraction, seed);
        let index = (share.index + share.count - numbers.start % share.count) % share.count;
        (first_number, seed) = (numbers.end, derive_seed(seed, 0));
        let share = LoadShare { index, ..share };
        ClientGroup { schedule, clients: start..end, share, results_index: None }
    };
    [(config.exclude_groups(), "", phases)].into_iter().chain(named).map(build_group).collect()
}
