//! Predicts the names that a system call will look up, from its path argument.
//!
//! A prediction only selects reads to send early. A wrong one costs time and changes no result.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use flushline_client::Name;

use crate::requests::is_receiving_thread;
use crate::state::MountState;
use crate::system_call::{SystemCall, read_path_argument};
use crate::threads::ThreadId;

/// Where in its path a walk is.
#[derive(Clone, Copy)]
pub(crate) enum WalkPosition<'a> {
    Start {
        is_mount_root: bool,
    },
    /// It is looking up this name, which is not the last.
    Name(&'a Name),
}

impl MountState {
    /// `thread` must be walking a path.
    pub fn predict_names(
        &self,
        thread: ThreadId,
        position: WalkPosition,
    ) -> Option<(SystemCall, Vec<Name>)> {
        // A request that has waited continues on the client's I/O thread, which must never block.
        if !is_receiving_thread() {
            return None;
        }
        let call = SystemCall::read(thread)?;
        let address = match call.list_path_addresses()[..] {
            [first, second] => self.select_address(thread, position, [first, second]),
            ref addresses => *addresses.first()?,
        };
        let path = {
            let _permit = self.get_memory_readers().try_acquire().ok()?;
            read_path_argument(thread, address)?
        };
        let names = list_names(&path, self.get_mountpoint(), position)?;
        (!names.is_empty()).then_some((call, names))
    }

    /// The walks of a call with two paths alternate between them.
    fn select_address(&self, thread: ThreadId, position: WalkPosition, addresses: [u64; 2]) -> u64 {
        let latest_addresses = &mut self.lock_tables().path_addresses;
        let latest = latest_addresses.remove(&thread).filter(|(pair, _)| *pair == addresses);
        let index = match (position, latest) {
            (WalkPosition::Start { .. }, Some((_, index))) => 1 - index,
            (WalkPosition::Name(_), Some((_, index))) => index,
            (_, None) => 0,
        };
        latest_addresses.insert(thread, (addresses, index));
        addresses[index]
    }
}

/// Returns the names of `path` from `position` up to the next `.` or `..`.
fn list_names(path: &[u8], mountpoint: &Path, position: WalkPosition) -> Option<Vec<Name>> {
    let inner_path = path.strip_prefix(mountpoint.as_os_str().as_bytes());
    let (path, first_name) = match position {
        WalkPosition::Name(name) => (inner_path.unwrap_or(path), Some(name.as_bytes())),
        WalkPosition::Start { is_mount_root } if path.starts_with(b"/") => {
            (inner_path.filter(|_| is_mount_root)?, None)
        }
        WalkPosition::Start { .. } => (path, None),
    };
    let components = path.split(|&byte| byte == b'/').filter(|component| !component.is_empty());
    let components = components.skip_while(|&it| first_name.is_some_and(|name| name != it));
    Some(components.map_while(|component| Name::new(component).ok()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_start_at_the_position_of_the_walk() {
        let name = Name::new("b").unwrap();
        let [root, directory] =
            [true, false].map(|is_mount_root| WalkPosition::Start { is_mount_root });
        for (path, position, expected) in [
            ("/mnt/b/a//b/c/", root, "a b c"),
            ("/mnt/b/a/b/c", WalkPosition::Name(&name), "b c"),
            ("/mnt/b/a/b/c", directory, ""),
            ("/link/a/b", root, ""),
            ("a/b/../c", directory, "a b"),
            ("../b/c", directory, ""),
            ("../b/c", WalkPosition::Name(&name), "b c"),
        ] {
            let names = list_names(path.as_bytes(), Path::new("/mnt/b"), position);
            let names = Vec::from_iter(names.iter().flatten().map(Name::to_string));
            assert_eq!(names.join(" "), expected, "{path}");
        }
    }
}
