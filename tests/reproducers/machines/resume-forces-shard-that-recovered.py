# Bug: LOSS-43
# Seconds: 35
# Cores: 1
"""`cluster resume` copies a disk for shard 0, and shard 1 recovers meanwhile. The command then forces shard 1 by
its status from before the copy, which fences the member that has returned.

Expected: shard 1 stays in its era. With --control it recovers before the command.
"""

import glob
import os
import signal

from removed_disk_support import start_stopped_cluster
from reproducer import IS_CONTROL, require, run_reproducer, run_shell, wait_until

TERMS_PER_ERA = 1_000_000


def test_resumption():
    cluster, removed_disks, paused_pid = start_stopped_cluster()
    # Allocated blocks lengthen the copy.
    for disk in removed_disks:
        run_shell(f"dd if=/dev/zero of={disk} bs=1M seek=800 count=100 conv=notrunc status=none")

    def recover_shard():
        os.kill(paused_pid, signal.SIGCONT)
        assert wait_until(lambda: cluster.get_shards()[1]["leader"] is not None, 60), "shard 1 does not recover"

    if IS_CONTROL:
        recover_shard()
    command = cluster.start_command("cluster resume --accept-data-loss")
    if not IS_CONTROL:
        pattern = "cluster-agent*/deployments/*/disks/*.copying"
        require(wait_until(lambda: glob.glob(pattern), 60, 0.002), "the copy was not seen")
        command.send_signal(signal.SIGSTOP)
        require(glob.glob(pattern), "the copy ended before the pause")
        recover_shard()
        command.send_signal(signal.SIGCONT)
    output = command.communicate()[0]
    print(output, end="")
    assert command.returncode == 0
    cluster.run_command("fs stat /saved", is_quiet=True)
    terms = [replica["term"] for replica in cluster.get_shards()[1]["replicas"]]
    print(f"the terms of shard 1: {terms}")
    return "shard 1:" in output or max(terms) >= TERMS_PER_ERA


run_reproducer(test_resumption)
