use std::path::PathBuf;

use flushline_mount::Mountpoint;
use fuser::{Filesystem, Session};

use crate::exit::Exit;

/// Prints `ready_message`, and serves `session` until it is unmounted or the process is interrupted.
/// `mountpoint` is its canonical path. `before_exit` runs at either end, and twice if both coincide.
/// It returns the exit code for a session that ended normally.
pub fn serve_session(
    mut session: Session<impl Filesystem>,
    mountpoint: PathBuf,
    ready_message: &str,
    before_exit: impl Fn() -> anyhow::Result<Exit> + Clone + Send + 'static,
) -> anyhow::Result<Exit> {
    let mut unmounter = session.unmount_callable();
    let mountpoint = Mountpoint::read_current(mountpoint)?;
    let before_interrupted_exit = before_exit.clone();
    let exit_process = move |exit: Exit| {
        let result = before_interrupted_exit().inspect_err(|error| tracing::error!("{error:#}"));
        let exit = result
            .map_or(Exit::Error, |own_exit| if exit == Exit::Success { own_exit } else { exit });
        std::process::exit(exit as i32)
    };
    super::signals::set_termination_handler(move || {
        let is_unmounted = mountpoint.unmount_by_descriptor().is_ok();
        // `fusermount3` takes a path, and would remove whatever filesystem is there now.
        if !is_unmounted && let Err(error) = mountpoint.verify_path() {
            tracing::warn!(%error, "exiting without an unmount");
            exit_process(Exit::Success);
        }
        // Exiting ends the connection even if a process or a loop device still uses the mount.
        let exit =
            if is_unmounted || unmounter.unmount().is_ok() { Exit::Success } else { Exit::Error };
        exit_process(exit);
    })?;
    eprintln!("{ready_message}");
    let result = session.run();
    let exit = before_exit()?;
    result?;
    Ok(exit)
}
