# Bug: HANG-75
# Seconds: 35
# Cores: 1
"""The disk path of shard 0's first member is a link, which a copy cannot replace. `cluster resume` then resumes no shard.

Expected: the command resumes shard 1, and fails with the reason for shard 0. With --control the path is no link.
"""

from removed_disk_support import start_stopped_cluster
from reproducer import IS_CONTROL, run_reproducer, run_shell


def test_resumption():
    cluster, _, _ = start_stopped_cluster()
    if not IS_CONTROL:
        disk = cluster.get_disk_path(0, cluster.get_shards()[0]["replicas"][0]["index"])
        run_shell(f"mv {disk} linked.disk; ln -s $PWD/linked.disk {disk}")
    result = cluster.run_command("cluster resume --accept-data-loss", check=IS_CONTROL)
    assert IS_CONTROL or result.returncode and "not a regular file" in result.stdout + result.stderr
    return " leads" not in "".join(line for line in result.stdout.splitlines() if line.startswith("s1r"))


run_reproducer(test_resumption)
