//! Striped directories in the load: one that all workloads share, and those of other mkdirs.

use flushline_client_core::{Failure, select_by_hash};
use flushline_protocol::{Errno, InodeId, MAX_STRIPE_COUNT, Name, Operation, Success};

use crate::generator::{Effect, Submission};
use crate::targets::{Directory, OwnedInode, Targets};

const SHARED_NAME: &str = "checkpoints";

/// A search whose client has died is repeated after this many arrivals.
const SEARCH_INTERVAL: u32 = 4096;

/// What a workload knows of the shared directory.
#[derive(Default)]
pub(crate) struct SharedDirectory {
    id: Option<InodeId>,
    exists: bool,
    arrivals_until_search: u32,
}

impl SharedDirectory {
    pub fn apply_result(&mut self, result: Result<Success, Failure>) {
        self.arrivals_until_search = 0;
        match result {
            Ok(Success::Attributes(attributes)) => self.id = Some(attributes.id),
            Ok(Success::Found { child, .. }) => self.id = Some(child.id),
            _ => self.exists |= result == Err(Failure::Errno(Errno::EEXIST)),
        }
    }
}

impl Targets {
    pub fn lacks_shared_directory(&self) -> bool {
        self.config.striped_directory_percent > 0.0 && self.shared_directory.id.is_none()
    }

    /// Returns the mkdir or lookup of the shared directory, if one is to replace this arrival. Until it
    /// returns, the other arrivals use the initial directories.
    pub fn poll_shared_directory_search(&mut self) -> Option<Submission> {
        if !self.lacks_shared_directory() {
            return None;
        }
        let countdown = &mut self.shared_directory.arrivals_until_search;
        *countdown = countdown.checked_sub(1).unwrap_or(SEARCH_INTERVAL);
        if *countdown < SEARCH_INTERVAL {
            return None;
        }
        let (parent, name) = (InodeId::ROOT, Name::new(SHARED_NAME).expect("the name is valid"));
        let id = self.select_by_hash(parent, &name, self.get_max_stripe_count());
        let operation = match self.shared_directory.exists {
            true => Operation::Lookup { parent, name },
            false => Operation::Mkdir { parent, name, id, mode: 0o777 },
        };
        Some(
            Submission::new(OwnedInode::ROOT.owner, operation).with_effect(Effect::SharedDirectory),
        )
    }

    pub fn sample_shared_directory(&mut self) -> Option<Directory> {
        let id = self.shared_directory.id?;
        let is_sampled = self.sample_percent(self.config.striped_directory_percent);
        is_sampled.then(|| OwnedInode { id, ..OwnedInode::ROOT }.into())
    }

    /// At least half of the watchers take the shared directory, however few operations it gets.
    pub fn sample_watched_directory(&mut self) -> OwnedInode {
        match self.shared_directory.id.filter(|_| self.random.sample_bool(0.5)) {
            Some(id) => OwnedInode { id, ..OwnedInode::ROOT },
            None => self.sample_directory().inode,
        }
    }

    /// Returns the `id` of a mkdir, if that is to create a striped directory.
    pub fn sample_striped_id(&mut self, parent: InodeId, name: &Name) -> Option<InodeId> {
        let stripe_count = self.sample_stripe_count(self.config.striped_mkdir_percent);
        (stripe_count > 1).then(|| self.select_by_hash(parent, name, stripe_count))
    }

    /// Returns more than 1 in `percent` of the calls.
    pub fn sample_stripe_count(&mut self, percent: f64) -> u16 {
        let max_count = self.get_max_stripe_count();
        let is_striped = percent > 0.0 && max_count > 1 && self.sample_percent(percent);
        if is_striped { self.random.sample_between(2, max_count.into()) as u16 } else { 1 }
    }

    /// Returns the `id` of a mkdir. The client's own placement would avoid cross-shard operations and faults.
    pub fn select_by_hash(&self, parent: InodeId, name: &Name, stripe_count: u16) -> InodeId {
        select_by_hash(parent, name, stripe_count, self.shard_count as u16)
    }

    /// Returns a name that ends in `suffix` and sorts among those of its own stripe of `directory`, if
    /// `stripe_skew_percent` selects one.
    pub fn sample_skewed_name(&mut self, directory: InodeId, suffix: &str) -> Option<Name> {
        let percent = self.config.stripe_skew_percent;
        if percent == 0.0 || !directory.is_striped() || !self.sample_percent(percent) {
            return None;
        }
        let index = self.random.sample_below(directory.stripe_count().into()) as u16;
        (0..u32::MAX)
            .map(|salt| Name::new(format!("{index}-{salt}{suffix}")).expect("the name is valid"))
            .find(|name| directory.find_stripe(name) == directory.get_stripe(index))
    }

    fn get_max_stripe_count(&self) -> u16 {
        (self.shard_count as u16).min(MAX_STRIPE_COUNT)
    }
}
