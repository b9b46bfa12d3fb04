# Bug: SECURITY-6
# Seconds: 30
# Cores: 2
"""The server checks each mutation and open with the caller's credentials.

An unprivileged user keeps listings above 4 MiB open until the mount, whose descriptor limit is 64, has no descriptor
left.
Expected: the user cannot open a file after another client's chmod to 600, and can create in a directory of a
supplementary group.
With --control the user closes each listing.
"""

import errno
import os
import resource
import subprocess

from operator_support import Cluster
from reproducer import BINARY, IS_CONTROL, run_reproducer, wait_until

DESCRIPTOR_LIMIT = 64


def open_as_user(path, flags):
    code = f"import os\ntry: os.open({path!r}, {flags})\nexcept OSError as error: exit(error.errno)"
    return subprocess.run(
        ["/usr/bin/python3", "-c", code], user=1234, group=1234, extra_groups=[777], cwd="mount"
    ).returncode


def run_scenario():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --replicas 1 --capacity-gib 1")
    for command in ("mkdir /large", "mkdir -m 770 /team", "chown 0:777 /team", "create /secret", "chmod 666 /secret"):
        cluster.run_command(f"fs {command}", is_quiet=True)
    cluster.run_batch([{"op": "create", "path": f"/large/{index:0250}"} for index in range(18000)], "--concurrency 512")
    os.mkdir("mount")
    cluster.processes.append(
        subprocess.Popen(
            [BINARY, "mount", "mount", "--cluster", cluster.directory],
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT)),
        )
    )
    mount_pid = cluster.processes[-1].pid
    assert wait_until(lambda: os.path.ismount("mount"), 10), "the mount did not start"
    try:
        code = (
            f"import os, sys\nlistings = []\nfor _ in range({DESCRIPTOR_LIMIT}):\n"
            "    try:\n        listings.append(os.scandir('large'))\n        for _ in range(17900): next(listings[-1])\n"
            f"    except OSError: break\n    if {IS_CONTROL}: listings.pop().close()\n"
            "print(len(listings), flush=True)\nsys.stdin.read()"
        )
        reader = subprocess.Popen(
            ["/usr/bin/python3", "-c", code],
            user=1234,
            group=1234,
            extra_groups=[],
            cwd="mount",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        cluster.processes.append(reader)
        print(
            f"{int(reader.stdout.readline())} listings are open; the mount has {len(os.listdir(f'/proc/{mount_pid}/fd'))} descriptors"
        )
        os.stat("mount/secret")
        cluster.run_command("fs chmod 600 /secret")
        secret_errno = open_as_user("secret", os.O_RDWR)
        team_errno = open_as_user("team/file", os.O_CREAT | os.O_WRONLY)
        print(
            f"errno of opening root's file with mode 600: {secret_errno}; of the create in the group's directory: {team_errno}"
        )
        return secret_errno == 0 or team_errno == errno.EACCES
    finally:
        subprocess.run(["umount", "-l", "mount"])


run_reproducer(run_scenario)
