# Bug: LOSS-10
# Race: the kill must come before the placement reaches another machine
# Seconds: 50
# Cores: 1
"""`add-machine` merges an abandoned shard placement, and all three replicas of a shard then start on empty disks.

The first machine fails just after it has accepted the placement of `add-shards`. As documented, the operator
removes it and repeats the command. Clients save files. The repaired machine is then added again with its directory.
Of two records with equal versions the greater address wins, so the inventory lists descending addresses.
With --control the first machine fails before the first `add-shards`.
"""

import glob
import time

from interrupted_growth_support import leave_placement_on_first_machine
from machines_support import SUBNET, run_test
from reproducer import IS_CONTROL

MACHINE_COUNT, SHARD_COUNT, FILES_PER_SHARD = 7, 6, 20


def test_growth(testbed):
    for machine in range(MACHINE_COUNT):
        testbed.create_machine(machine)
        testbed.set_ip_address(machine, f"{SUBNET}.{100 - machine}")
    testbed.start_cluster(MACHINE_COUNT, "--shards 1")
    if not IS_CONTROL:
        leave_placement_on_first_machine(testbed, SHARD_COUNT - 1)
    testbed.kill_agent(0)
    testbed.run_command(f"cluster remove-machine {testbed.get_address(0)}")
    testbed.run_command(f"cluster add-shards {SHARD_COUNT - 1}")
    paths = [f"/d{shard}/f{index}" for shard in range(SHARD_COUNT) for index in range(FILES_PER_SHARD)]
    requests = [{"op": "mkdir", "path": f"/d{shard}", "shard": shard} for shard in range(SHARD_COUNT)]
    requests += [{"op": "create", "path": path} for path in paths]
    assert sum(reply["ok"] and reply["saved"] for reply in testbed.run_batch(requests)) == len(requests)
    testbed.run_command("cluster machines")
    testbed.start_agent(0)
    time.sleep(5)
    testbed.run_command(f"cluster add-machine {testbed.get_address(0)}", check=False)
    time.sleep(15)
    testbed.run_command("cluster machines")
    print(*(line[:150] for line in testbed.run_command("cluster status", is_quiet=True).stdout.splitlines()), sep="\n")
    found_count = sum(reply["ok"] for reply in testbed.run_batch([{"op": "stat", "path": path} for path in paths], 10))
    print(f"{found_count} of {len(paths)} saved files are readable")
    rollback_logs = [
        path
        for path in glob.glob("agent*/deployments/*/logs/server-*.log")
        if "from an older copy" in open(path).read()
    ]
    print(
        "leaders that report an older copy:",
        sorted(path.rsplit("-", 1)[1].removesuffix(".log") for path in rollback_logs),
    )
    return int(found_count != len(paths))


run_test(test_growth)
