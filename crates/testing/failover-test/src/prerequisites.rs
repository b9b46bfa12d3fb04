//! Says at once what the machine lacks.

use std::fs::File;

use anyhow::ensure;
use flushline_crash_test::Filesystem;
use rustix::fs::{Access, access};

use crate::network::TUN_PATH;

pub fn check_prerequisites(filesystem: Filesystem) -> anyhow::Result<()> {
    let mut missing = Vec::new();
    if rustix::process::geteuid().is_root() {
        let devices = [("/dev/fuse", "FUSE"), ("/dev/loop-control", "loop"), (TUN_PATH, "TUN")];
        for (path, driver) in devices {
            if let Err(error) = File::options().write(true).open(path) {
                missing.push(format!("the kernel's {driver} driver ({path}: {error})"));
            }
        }
    } else {
        missing.push("root".into());
    }
    let mkfs_package = if filesystem == Filesystem::Xfs { "xfsprogs" } else { "e2fsprogs" };
    let programs = [
        ("setpriv", "util-linux"),
        ("unshare", "util-linux"),
        ("findmnt", "util-linux"),
        ("mount", "mount"),
        ("losetup", "mount"),
        ("ip", "iproute2"),
        ("timeout", "coreutils"),
        (&format!("mkfs.{filesystem}"), mkfs_package),
    ];
    let search_path = std::env::var_os("PATH").unwrap_or_default();
    for (program, package) in programs {
        let mut paths =
            std::env::split_paths(&search_path).map(|directory| directory.join(program));
        if !paths.any(|path| access(path, Access::EXEC_OK).is_ok()) {
            missing.push(format!("`{program}` in PATH (package {package})"));
        }
    }
    ensure!(missing.is_empty(), "a failover test needs {}", missing.join(", and "));
    Ok(())
}
