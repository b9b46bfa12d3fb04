# Bug: LOSS-34
# Race: the kill must come before the placement reaches another machine
# Seconds: 70
# Cores: 1
"""An abandoned placement in an operator's directory replaces open shards, once a client has used that directory.

The operator's directory is on the first machine, whose link fails during `add-shards`. As documented, the operator
removes that machine and repeats the command, from a copy of the directory. Clients save files. The link returns. One
`fs` command in the first directory stores the new `open_shard_count` in its `topology.toml`, next to the abandoned
`placement.toml`. That placement ranked as open, and the next command from this directory gave it to the agents.
With --control no client uses the first directory.
"""

import glob
import pathlib
import shutil
import time

from interrupted_growth_support import leave_placement_on_first_machine
from machines_support import SUBNET, run_test
from reproducer import BINARY, IS_CONTROL, require, run_shell, wait_until

MACHINE_COUNT, SHARD_COUNT, FILES_PER_SHARD = 7, 9, 20


def cache_topology(testbed):
    """Returns whether a client of the first directory has stored the added shards. A short command may store nothing."""
    testbed.run_command("fs ls -l / --timeout 5", False, cluster="first")
    return f"open_shard_count = {SHARD_COUNT}" in pathlib.Path("first/topology.toml").read_text()


def test_growth(testbed):
    for machine in range(MACHINE_COUNT):
        testbed.create_machine(machine)
        testbed.set_ip_address(machine, f"{SUBNET}.{100 - machine}")
    testbed.start_cluster(MACHINE_COUNT, "--shards 1")
    shutil.copytree("cluster", "first")
    leave_placement_on_first_machine(testbed, SHARD_COUNT - 1, "first")
    run_shell("ip link set port0 nomaster")
    run_shell(f"nsenter --net=/run/netns/machines-0 {BINARY} cluster machines --cluster first")
    testbed.run_command(f"cluster remove-machine {testbed.get_address(0)}")
    testbed.run_command(f"cluster add-shards {SHARD_COUNT - 1}")
    paths = [f"/d{shard}/f{index}" for shard in range(SHARD_COUNT) for index in range(FILES_PER_SHARD)]
    requests = [{"op": "mkdir", "path": f"/d{shard}", "shard": shard} for shard in range(SHARD_COUNT)]
    requests += [{"op": "create", "path": path} for path in paths]
    require(all(reply.get("saved") for reply in testbed.run_batch(requests)), "a mutation failed")
    testbed.run_command("cluster machines")

    run_shell("ip link set port0 master bridge0")
    require(wait_until(lambda: not glob.glob("agent0/resume.toml"), 60), "the removed agent is not idle")
    if not IS_CONTROL:
        require(wait_until(lambda: cache_topology(testbed), 10), "no client has stored the added shards")
    testbed.run_command(f"cluster add-machine {testbed.get_address(0)}", False, cluster="first")
    time.sleep(15)
    testbed.run_command("cluster machines")
    print(*(line[:170] for line in testbed.run_command("cluster status", is_quiet=True).stdout.splitlines()), sep="\n")
    replies = testbed.run_batch([{"op": "stat", "path": path} for path in paths], 10)
    found_count = sum(reply["ok"] for reply in replies)
    print(f"{found_count} of {len(paths)} saved files are readable; errors: { {reply.get('error') for reply in replies} }")
    for shard in testbed.get_status()["shards"]:
        if any(replica.get("rollback") for replica in shard["replicas"]):
            testbed.run_command(f"cluster accept-rollback --shard {shard['shard']} --accept-data-loss")
            testbed.run_command(f"fs ls /d{shard['shard']}", False)
    return found_count != len(paths)


run_test(test_growth)
