use fuser::{Filesystem, Session};

use crate::exit::Exit;

/// Prints `ready_message`, and serves `session` until it is unmounted or the process is interrupted.
pub fn serve_session(
    mut session: Session<impl Filesystem>,
    ready_message: &str,
) -> anyhow::Result<Exit> {
    let mut unmounter = session.unmount_callable();
    ctrlc::set_handler(move || {
        // Exiting ends the connection even if a process or a loop device still uses the mount.
        let exit = if unmounter.unmount().is_ok() { Exit::Success } else { Exit::Error };
        std::process::exit(exit as i32);
    })?;
    eprintln!("{ready_message}");
    session.run()?;
    Ok(Exit::Success)
}
