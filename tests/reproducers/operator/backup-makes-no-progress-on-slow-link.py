# Bug: HANG-138
# Expected failure: it made no progress
# Seconds: 80
# Cores: 0.5
"""A backup of 16 shards crosses a link of 3 Mbit/s. The command asks all shards at once for pages of 1 MiB, and discards each page
that takes over 16 s. The pages share the link, so none arrives in time, although the whole backup needs about 55 s of it.

Expected: the backup succeeds. With --control, the link has 50 Mbit/s.
"""

import os

from machines_support import run_test
from reproducer import IS_CONTROL, run_shell

SHARD_COUNT, FILES_PER_SHARD = 16, 100


def test_backup(testbed):
    testbed.start_cluster(1, f"--shards {SHARD_COUNT} --replicas 1")
    requests = [{"op": "mkdir", "path": f"/d{shard}", "shard": shard} for shard in range(SHARD_COUNT)]
    for shard in range(SHARD_COUNT):
        for index in range(FILES_PER_SHARD):
            requests.append({"op": "create", "path": f"/d{shard}/{index}", "xattrs": [["user.a", os.urandom(6000).hex()]]})
    assert sum(reply["ok"] for reply in testbed.run_batch(requests)) == len(requests)
    rate = "50mbit" if IS_CONTROL else "3mbit"
    run_shell(f"ip netns exec machines-0 tc qdisc add dev eth0 root tbf rate {rate} burst 16k latency 100ms")
    return testbed.run_command("cluster backup backup", check=False).returncode


run_test(test_backup)
