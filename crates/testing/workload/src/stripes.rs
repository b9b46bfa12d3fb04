//! Striped directories in the load: one that all workloads share, and those of other mkdirs.

use flushline_client_core::{Failure, select_stripes};
use flushline_protocol::{Errno, InodeId, MAX_STRIPE_COUNT, Name, Operation, Success};

use crate::generator::{Effect, Submission};
use crate::targets::{Directory, OwnedInode, Targets};

const SHARED_NAME: &str = "checkpoints";
/// The share of attribute changes in the shared directory that address the directory itself. Each is a
/// transaction over all its stripes.
pub(crate) const SHARED_CHANGE_PERCENT: f64 = 0.005;

/// What a workload knows of the shared directory.
#[derive(Clone, Copy, Default)]
pub(crate) enum SharedDirectory {
    #[default]
    Unknown,
    Exists,
    Found(InodeId),
}

impl SharedDirectory {
    pub fn apply_result(&mut self, result: Result<Success, Failure>) {
        *self = match (*self, result) {
            (_, Ok(Success::Attributes(attributes))) => Self::Found(attributes.id),
            (_, Ok(Success::Found { child, .. })) => Self::Found(child.id),
            (Self::Unknown, Err(Failure::Errno(Errno::EEXIST))) => Self::Exists,
            (state, _) => state,
        }
    }
}

impl Targets {
    pub fn lacks_shared_directory(&self) -> bool {
        self.config.striped_directory_percent > 0.0
            && !matches!(self.shared_directory, SharedDirectory::Found(_))
    }

    /// Returns the mkdir or the lookup that replaces an arrival while the shared directory is unknown.
    pub fn build_shared_directory_search(&mut self) -> Submission {
        let (parent, name) = (InodeId::ROOT, Name::new(SHARED_NAME).expect("the name is valid"));
        // At a high rate, a mkdir for each arrival would queue thousands of transactions on one name.
        self.search_count += 1;
        let operation = match self.shared_directory {
            SharedDirectory::Unknown if self.search_count.is_power_of_two() => {
                let id = select_stripes(self.get_max_stripe_count()).expect("the count is valid");
                Operation::Mkdir { parent, name, id, mode: 0o777 }
            }
            _ => Operation::Lookup { parent, name },
        };
        Submission::new(OwnedInode::ROOT.owner, operation).with_effect(Effect::SharedDirectory)
    }

    pub fn sample_shared_directory(&mut self) -> Option<Directory> {
        let SharedDirectory::Found(id) = self.shared_directory else { return None };
        let is_sampled = self.sample_percent(self.config.striped_directory_percent);
        is_sampled.then(|| OwnedInode { id, ..OwnedInode::ROOT }.into())
    }

    /// Returns the `id` of a mkdir, if that is to create a striped directory.
    pub fn sample_striped_id(&mut self) -> Option<InodeId> {
        let (percent, max_count) = (self.config.striped_mkdir_percent, self.get_max_stripe_count());
        let is_striped = percent > 0.0 && max_count > 1 && self.sample_percent(percent);
        is_striped
            .then(|| select_stripes(self.random.sample_between(2, max_count.into()) as u16))?
    }

    fn get_max_stripe_count(&self) -> u16 {
        (self.shard_count as u16).min(MAX_STRIPE_COUNT)
    }
}
