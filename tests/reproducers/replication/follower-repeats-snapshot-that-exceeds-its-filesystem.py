# Bug: HANG-115
# Expected failure: the follower has not caught up, and has abandoned ([2-9]|\d\d+) snapshots
# Seconds: 65
# Cores: 2
"""A follower that lags must catch up if the shard fits on its filesystem, even if two trees do not.

Three machines have filesystems of 600 MiB, which is less than the capacity of the sparse disk files. The tree has 180 MB when
a follower's machine stops, and 410 MB when it returns. No replica is low on space then.

Expected: the follower catches up without an operator, for example by formatting its disk first.
With the bug: it accepts the snapshot because the nominal capacity suffices, fills its filesystem, abandons the snapshot and
starts again, without end. The shard keeps only two current copies.
With --control the follower returns with a blank disk file, so the same snapshot fits on the same filesystem.
"""

import collections
import glob
import json
import os
import time

from machines_support import run_test
from reproducer import IS_CONTROL, require, wait_until

FILE_COUNT, LATER_FILE_COUNT = 12000, 15500
CATCH_UP_TIMEOUT_S = 50


def import_files(testbed, path, file_count):
    records = ({"path": f"f{index}", "kind": "file", "xattrs": [["user.a", "x" * 15000]]} for index in range(file_count))
    testbed.run_command(f"import - {path}", is_quiet=True, input="".join(json.dumps(record) + "\n" for record in records))


def test_catch_up(testbed):
    for machine in range(3):
        testbed.mount_tmpfs(f"agent{machine}", "600m")
    testbed.start_cluster(3, "--shards 1")
    import_files(testbed, "/first", FILE_COUNT)
    time.sleep(2)
    follower = (testbed.get_status()["shards"][0]["leader"] + 1) % 3
    machine = testbed.find_host(f"s0r{follower}")
    testbed.kill_agent(machine)
    import_files(testbed, "/later", LATER_FILE_COUNT)
    time.sleep(2)
    require("low on space" not in testbed.run_command("cluster status", check=False).stdout, "the shard is full")
    if IS_CONTROL:
        disk_path = testbed.list_disks(machine)[0]
        size = os.path.getsize(disk_path)
        os.truncate(disk_path, 0)
        os.truncate(disk_path, size)
    testbed.start_agent(machine)
    session, results = testbed.start_session(), collections.Counter()

    def has_caught_up():
        results[session.execute_request("create", path=f"/probe{results.total()}").get("error", "ok")] += 1
        replica = testbed.get_status()["shards"][0]["replicas"][follower]
        return replica["role"] in ("leader", "follower") and not replica["is_excluded"]

    is_caught_up = wait_until(has_caught_up, CATCH_UP_TIMEOUT_S, 0.1)
    testbed.run_command("cluster status", check=False)
    print(f"creates meanwhile: {dict(results)}")
    if not is_caught_up:
        log = "".join(open(path).read() for path in glob.glob(f"agent{machine}/deployments/*/logs/server-*"))
        print(f"the follower has not caught up, and has abandoned {log.count('abandoned a snapshot')} snapshots")
    return not is_caught_up


run_test(test_catch_up)
