use std::path::PathBuf;

use flushline_mount::Mountpoint;
use fuser::{Filesystem, Session};

use crate::exit::Exit;

/// Prints `ready_message`, and serves `session` until it is unmounted or the process is interrupted.
/// `mountpoint` is its canonical path.
pub fn serve_session(
    mut session: Session<impl Filesystem>,
    mountpoint: PathBuf,
    ready_message: &str,
) -> anyhow::Result<Exit> {
    let mut unmounter = session.unmount_callable();
    let mountpoint = Mountpoint::read_current(mountpoint)?;
    super::signals::set_termination_handler(move || {
        let is_unmounted = mountpoint.unmount_by_descriptor().is_ok();
        // `fusermount3` takes a path, and would remove whatever filesystem is there now.
        if !is_unmounted && let Err(error) = mountpoint.verify_path() {
            tracing::warn!(%error, "exiting without an unmount");
            std::process::exit(Exit::Success as i32);
        }
        // Exiting ends the connection even if a process or a loop device still uses the mount.
        let exit =
            if is_unmounted || unmounter.unmount().is_ok() { Exit::Success } else { Exit::Error };
        std::process::exit(exit as i32);
    })?;
    eprintln!("{ready_message}");
    session.run()?;
    Ok(Exit::Success)
}
