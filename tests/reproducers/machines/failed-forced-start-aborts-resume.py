# Bug: HANG-91
# Seconds: 25
# Cores: 0.5
"""HANG-75 by another input. Both shards have lost two disks, and a member of shard 0 stops answering before its forced
start. `cluster resume` then does not finish the resumption of shard 1.

Expected: it resumes shard 1, and fails with the reason for shard 0. With --control the member answers.
"""

import fcntl
import os
import pathlib
import re
import signal
import subprocess

from operator_support import Cluster
from reproducer import BINARY, IS_CONTROL, require, run_reproducer, wait_until


def test_resumption():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 2 --capacity-gib 1")
    cluster.run_command("fs mkdir /a --shard 1")
    cluster.run_command("cluster down")
    for shard in 0, 1:
        for index in 0, 1:
            cluster.get_disk_path(shard, index).unlink()
    cluster.run_command("cluster up --timeout 1", check=False)

    def list_roles():
        return [replica["role"] for shard in cluster.get_shards() for replica in shard["replicas"]]

    assert wait_until(lambda: set(list_roles()) <= {"learner", "candidate", "follower"}, 60), list_roles()
    pid = wait_until(lambda: cluster.get_replica(0, 0)["pid"], 60)
    # A full pipe blocks the command when it prints its plan, which precedes the forced starts.
    reader, writer = os.pipe()
    os.write(writer, b" " * fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ))
    arguments = f"{BINARY} cluster resume --accept-data-loss --timeout 15 --cluster cluster".split()
    command = subprocess.Popen(arguments, stdout=writer, stderr=subprocess.PIPE, text=True)
    os.close(writer)
    syscall_path = pathlib.Path(f"/proc/{command.pid}/syscall")
    # The arguments of the blocked call are the descriptor 1 and the address of a buffer.
    require(wait_until(lambda: re.match(r"\d+ 0x1 0x\w{6}", syscall_path.read_text()), 60), "no write blocks")
    if not IS_CONTROL:
        os.kill(pid, signal.SIGSTOP)
    output = os.fdopen(reader).read().lstrip() + command.communicate()[1]
    print(output)
    require("absent" not in output and "cannot resume" not in output, "the plan lacks a member")
    assert IS_CONTROL or command.returncode and "shard 0: timed out" in output
    # The leadership can move while the command waits for shard 0.
    return not re.search(r"s1r\d leads", output)


run_reproducer(test_resumption)
