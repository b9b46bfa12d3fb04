//! The handler of the signals that end a command.

/// Calls `handler` at each SIGINT, SIGTERM and SIGHUP. A SIGHUP that the process ignores, as under
/// `nohup`, stays ignored.
#[expect(unsafe_code, reason = "no safe wrapper of signal exists")]
pub fn set_termination_handler(handler: impl FnMut() + Send + 'static) -> anyhow::Result<()> {
    // SAFETY: This installs no function, and returns the previous action.
    let ignore_hangups = || unsafe { libc::signal(libc::SIGHUP, libc::SIG_IGN) };
    let was_ignored = ignore_hangups() == libc::SIG_IGN;
    ctrlc::set_handler(handler)?;
    if was_ignored {
        ignore_hangups();
    }
    Ok(())
}
