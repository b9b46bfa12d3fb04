# Bug: OTHER-36
# Seconds: 5
# Cores: 1
"""On a filesystem without a free inode, a one-machine cluster of commit 7c3aa55b does not start: the new version
number makes `placement.toml` longer. With --control the filesystem lacks blocks instead.
"""

import subprocess

from reproducer import BINARY, IS_CONTROL, require, run_reproducer, run_shell


def run_command(text):
    return subprocess.run([BINARY, "cluster", *text.split(), "--cluster", "volume/cluster"]).returncode


def test_start():
    run_shell("mkdir volume; mount -t tmpfs -o size=600M,nr_inodes=100 tmpfs volume")
    require(not run_command("up --shards 1") and not run_command("down"), "no cluster")
    # As commit 7c3aa55b leaves the file.
    run_shell("sed -i 's/^version = 1000000000$/version = 1/' volume/cluster/placement.toml")
    require("\nversion = 1\n" in open("volume/cluster/placement.toml").read(), "the version is unchanged")
    run_shell("cat /dev/zero > volume/filler || true" if IS_CONTROL else "touch volume/filler{1..100} 2>/dev/null || true")
    return run_command("up --timeout 10")


run_reproducer(test_start)
