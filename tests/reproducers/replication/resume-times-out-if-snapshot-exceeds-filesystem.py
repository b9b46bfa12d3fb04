# Bug: HANG-115
# Expected failure: resume has failed, and the follower has abandoned ([2-9]|\d\d+) snapshots
# Race: the outdated replica must need a snapshot that its filesystem cannot hold beside its tree, which it does not on busy cores
# Seconds: 70
# Cores: 2
"""`cluster resume --accept-data-loss` must restart a shard that has a running majority and one disk with all data.

Three machines have filesystems of 600 MiB, which is less than the capacity of the sparse disk files. The tree grows from 180 MB
to 410 MB while a follower's machine is down. Then the site loses power, and one current replica does not return.

Expected: the forced follower formats its disk, receives the snapshot, and the command exits with 0.
With the bug: the follower fills its filesystem and abandons the snapshot again and again, and the shard stays stopped.
With --control the follower returns with a blank disk file, so the same snapshot fits on the same filesystem.
"""

import glob
import json
import os
import time

from machines_support import run_test
from reproducer import IS_CONTROL, require

FILE_COUNT, LATER_FILE_COUNT = 12000, 15500


def import_files(testbed, path, file_count):
    records = ({"path": f"f{index}", "kind": "file", "xattrs": [["user.a", "x" * 15000]]} for index in range(file_count))
    testbed.run_command(f"import - {path}", is_quiet=True, input="".join(json.dumps(record) + "\n" for record in records))


def test_resume(testbed):
    for machine in range(3):
        testbed.mount_tmpfs(f"agent{machine}", "600m")
    testbed.start_cluster(3, "--shards 1")
    import_files(testbed, "/first", FILE_COUNT)
    time.sleep(2)
    leader = testbed.get_status()["shards"][0]["leader"]
    lagging_machine, absent_machine = (testbed.find_host(f"s0r{index}") for index in range(3) if index != leader)
    testbed.kill_agent(lagging_machine)
    import_files(testbed, "/later", LATER_FILE_COUNT)
    time.sleep(2)
    require("low on space" not in testbed.run_command("cluster status", check=False).stdout, "the shard is full")

    for machine in list(testbed.agents):
        testbed.kill_agent(machine)
    if IS_CONTROL:
        disk_path = testbed.list_disks(lagging_machine)[0]
        size = os.path.getsize(disk_path)
        os.truncate(disk_path, 0)
        os.truncate(disk_path, size)
    time.sleep(0.3)
    for machine in {0, 1, 2} - {absent_machine}:
        testbed.start_agent(machine)
    time.sleep(2)
    if testbed.run_command("cluster resume --accept-data-loss --timeout 50", check=False).returncode == 0:
        testbed.run_command(f"fs stat /later/f{LATER_FILE_COUNT - 1}", is_quiet=True)
        return False
    testbed.run_command("cluster status", check=False)
    log = "".join(open(path).read() for path in glob.glob(f"agent{lagging_machine}/deployments/*/logs/server-*"))
    print(f"resume has failed, and the follower has abandoned {log.count('abandoned a snapshot')} snapshots")
    return True


run_test(test_resume)
