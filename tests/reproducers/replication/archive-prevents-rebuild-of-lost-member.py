# Bug: HANG-119
# Seconds: 60
# Cores: 2
"""A lost member must be rebuilt on a machine that has 125% of the shard's size plus its log free.

The shard uses about 250 MiB, and the only other machine has 500 MiB free. A follower's machine is lost. During the rebuild
delay a client overwrites the attributes of 100 files with 150 MB, which does not enlarge the tree.

Expected: the member is rebuilt after the delay.
With the bug: the leader archives those entries for the lost member, and the agent counts the archive as the shard's size.
The rebuild waits for space, and the archive stays for as long as the member does.
With --control the client writes before the machine is lost.
"""

import json
import time

from machines_support import run_test
from reproducer import IS_CONTROL, require, wait_until

SPARE_MACHINE, REBUILD_DELAY_S = 3, 15
FILE_COUNT, OVERWRITE_COUNT, VALUE = 12000, 10000, "x" * 15000


def overwrite_attributes(testbed):
    requests = [{"op": "setxattr", "path": f"/tree/f{index % 100}", "name": "user.a", "value": VALUE} for index in range(OVERWRITE_COUNT)]
    assert all(reply["ok"] for reply in testbed.run_batch(requests))


def test_rebuild(testbed):
    def get_shard():
        return testbed.get_status()["shards"][0]

    def get_used_mib():
        shard = get_shard()
        return next(it["used_bytes"] >> 20 for it in shard["replicas"] if it["index"] == shard["leader"])

    testbed.mount_tmpfs(f"agent{SPARE_MACHINE}", "500m")
    testbed.start_cluster(4, f"--shards 1 --rebuild-delay {REBUILD_DELAY_S}")
    require(testbed.find_host("s0r255") == SPARE_MACHINE, "the witness is on another machine")
    records = ({"path": f"f{index}", "kind": "file", "xattrs": [["user.a", VALUE]]} for index in range(FILE_COUNT))
    testbed.run_command("import - /tree", is_quiet=True, input="".join(json.dumps(record) + "\n" for record in records))
    if IS_CONTROL:
        overwrite_attributes(testbed)
    time.sleep(3)
    print(f"before the loss, the leader uses {get_used_mib()} MiB")

    follower = (get_shard()["leader"] + 1) % 3
    testbed.kill_agent(testbed.find_host(f"s0r{follower}"))
    deadline = time.monotonic() + REBUILD_DELAY_S
    if not IS_CONTROL:
        overwrite_attributes(testbed)
    require(time.monotonic() < deadline, "the writes took longer than the rebuild delay")
    is_rebuilt = wait_until(lambda: follower not in [it["index"] for it in get_shard()["replicas"]], REBUILD_DELAY_S + 30, 0.5)
    print(f"now the leader uses {get_used_mib()} MiB")
    testbed.run_command("cluster status", check=False)
    if not is_rebuilt:
        print("the lost member is not rebuilt")
    return not is_rebuilt


run_test(test_rebuild)
