# Bug: SECURITY-27
# Seconds: 10
# Cores: 0.5
"""A user's `stat` finds a name that was created only after the user lost the search of its directory (SECURITY-20 and 25).

The call has passed the kernel's permission check, and waits for the directory's lock, which a `mkdir` holds while a shard
is paused. Expected: `EACCES`. The mount sends the lookup as root in three cases:
  chown:  after `unshare -Ur`, if the user owned the directory until a chown to root; the mount uses the last owner that it saw.
  group:  after `unshare -Ur`, if the namespace maps the owner but not the group; Linux needs both.
  groups: the user has 1,025 groups (since the fix of WRONG-68).
--control: no user namespace, and 1,024 groups.
"""

import os
import pathlib
import time

from mount_support import LIBC, Cluster, set_user, try_call
from reproducer import IS_CONTROL, require, run_reproducer, wait_until

CLONE_NEWUSER, PR_SET_DUMPABLE, SHARD_SHIFT = 0x10000000, 4, 52
RESULTS = ("found", "EACCES", "another error")
# The initial owner, and the command that revokes the search.
CASES = {"chown": ("1000:1000", "chown 0:0"), "group": ("1000:77", "chmod 000"), "groups": ("0:0", "chmod 700")}


def stat_until_present(path, case):
    set_user(1000, range(5000, 6025 - IS_CONTROL) if case == "groups" else ())
    if case != "groups" and not IS_CONTROL:
        LIBC.prctl(PR_SET_DUMPABLE, 1, 0, 0, 0)
        require(LIBC.unshare(CLONE_NEWUSER) == 0, "no user namespace")
        for name, text in (("setgroups", "deny"), ("uid_map", "0 1000 1"), ("gid_map", "0 1000 1")):
            pathlib.Path(f"/proc/self/{name}").write_text(text)
    while (result := try_call(lambda: os.stat(path) and "found")) == "ENOENT":
        pass
    return RESULTS.index(result if result in RESULTS else "another error")


def find_name_on_shard_1(cluster, directory):
    for name in range(100):
        cluster.run_command(f"fs mkdir {directory}/{name}")
        if int(cluster.get_attributes(f"{directory}/{name}")["id"]) >> SHARD_SHIFT == 1:
            cluster.run_command(f"fs rmdir {directory}/{name}")
            return name


def main():
    with Cluster(shard_count=2, replica_count=1) as cluster:
        mount, results = cluster.start_mount(), {}
        for case, (owner, revocation) in CASES.items():
            directory = f"/s0/{case}"
            cluster.run_command(f"fs mkdir {directory} --shard 0 -m {700 if case == 'chown' else 755}")
            cluster.run_command(f"fs chown {owner} {directory}")
            name = find_name_on_shard_1(cluster, directory)
            cluster.inject_fault("pause", 1)
            writer = cluster.start_child(lambda: os.mkdir(f"{mount}{directory}/{name}"))
            time.sleep(0.5)
            reader = cluster.start_child(lambda: stat_until_present(f"{mount}{directory}/secret", case))
            status = pathlib.Path(f"/proc/{reader}/status")
            require(wait_until(lambda: "State:\tD" in status.read_text(), 20), "the stat does not wait for the lock")
            cluster.run_command(f"fs {revocation} {directory}")
            cluster.run_command(f"fs create {directory}/secret")
            cluster.inject_fault("resume", 1)
            results[case] = RESULTS[cluster.wait_for_child(reader)]
            cluster.wait_for_child(writer)
        print(f"results of the stat: {results}")
        return set(results.values()) != {"EACCES"}


run_reproducer(main)
