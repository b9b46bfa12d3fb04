//! Runs work that can wait on the cycles that no other thread needs.
//!
//! The kernel's autogroups share the cores equally among sessions, whatever the policies of their threads.
//! So this yields only to the processes of the caller's session, in which a test starts its private agent.

/// Gives the calling thread, and the threads that it starts later, the policy `SCHED_IDLE`. Any other
/// thread preempts them as soon as it wakes. Without privileges, this cannot be undone.
#[expect(unsafe_code, reason = "`rustix` has no `sched_setscheduler`")]
pub fn set_idle_policy() {
    // SAFETY: `sched_param` consists of integers, and the call only reads it.
    let result = unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()) };
    if result != 0 {
        let error = std::io::Error::last_os_error();
        tracing::warn!(%error, "a background thread keeps the normal scheduling policy");
    }
}
