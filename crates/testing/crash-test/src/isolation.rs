//! The namespaces and the terminal of a command under test.

use std::fs::File;
use std::io;
use std::process::Command;

use anyhow::Context;
use nix::sched::{CloneFlags, unshare};
use rustix::net::{AddressFamily, SendFlags, SocketType};
use rustix::process::geteuid;
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use rustix::termios::{OptionalActions, tcgetattr, tcsetattr};

use crate::boot::build_clock_arguments;

const ISOLATION_ARGUMENTS: &str =
    "--pdeathsig KILL unshare --mount --ipc --uts --pid --fork --kill-child --mount-proc";

/// Returns a command for `sh` as process 1 of new mount, PID, IPC and UTS namespaces, which end with the
/// thread that spawns it. With `uptime_s`, its monotonic clocks start there.
///
/// As root, it moves the calling thread to a new network namespace, for the shell to inherit. Otherwise
/// the shell has all capabilities in a new user namespace.
pub fn build_isolated_shell(uptime_s: Option<u32>) -> anyhow::Result<Command> {
    let mut command = Command::new("setpriv");
    command.args(ISOLATION_ARGUMENTS.split(' '));
    if geteuid().is_root() {
        enter_network_namespace().context("cannot create a network namespace")?;
    } else {
        command.args(["--map-current-user", "--keep-caps"]);
    }
    command.args(uptime_s.map(build_clock_arguments).transpose()?.unwrap_or_default()).arg("sh");
    Ok(command)
}

/// Moves the calling thread to a new network namespace, and enables its loopback interface.
fn enter_network_namespace() -> io::Result<()> {
    const RTM_NEWLINK: u16 = 16;
    const NLM_F_REQUEST: u16 = 1;
    const LOOPBACK_INDEX: u32 = 1;
    const IFF_UP: u32 = 1;
    unshare(CloneFlags::CLONE_NEWNET)?;
    // A `nlmsghdr` with its length, followed by an `ifinfomsg` with the flags and their mask.
    let mut message = Vec::from(32u32.to_ne_bytes());
    message.extend([RTM_NEWLINK, NLM_F_REQUEST].into_iter().flat_map(u16::to_ne_bytes));
    message
        .extend([0, 0, 0, LOOPBACK_INDEX, IFF_UP, IFF_UP].into_iter().flat_map(u32::to_ne_bytes));
    let socket = rustix::net::socket_with(
        AddressFamily::NETLINK,
        SocketType::RAW,
        rustix::net::SocketFlags::CLOEXEC,
        None,
    )?;
    rustix::net::send(socket, &message, SendFlags::empty())?;
    Ok(())
}

/// Returns the non-blocking master and the raw slave. Most programs flush each line to a terminal.
pub fn open_terminal() -> io::Result<(File, File)> {
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let master = openpt(flags)?;
    unlockpt(&master)?;
    let slave = ioctl_tiocgptpeer(&master, flags)?;
    let mut settings = tcgetattr(&slave)?;
    settings.make_raw();
    tcsetattr(&slave, OptionalActions::Now, &settings)?;
    rustix::io::ioctl_fionbio(&master, true)?;
    Ok((master.into(), slave.into()))
}
