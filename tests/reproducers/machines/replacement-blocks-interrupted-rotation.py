# Bug: HANG-92
# Race: the machine must fail between the restart of its shard and the end of the first round of restarts
# Seconds: 15
# Cores: 1
"""A machine fails during `rotate-secrets`, and is replaced in place with the secrets of the cluster directory. Its agent
then has only the new secrets (`Sole`), while the agents after it have not been told to use them (`Accepted`).
`select_rotation` refuses to continue if any role is `Sole`, and `finish_rotation` refuses if any is `Accepted`. Each
error advises `rotate-secrets`, so the old secrets can never be revoked, and `add-machine` is refused too.

Expected: the repeated step 1 and `--finish` succeed. With --control the machine returns with its files.
"""

import pathlib
import shutil

from machines_support import run_test
from reproducer import IS_CONTROL, require, wait_until


def test_replacement(testbed):
    testbed.start_cluster(6, "--shards 2 --max-witnesses 0")
    hosts = sorted(testbed.find_host(f"s0r{index}") for index in range(3))
    pids = {machine: testbed.list_server_pids(machine) for machine in range(6) if machine not in hosts}
    testbed.copy_cluster_files("old", ["topology.toml", "client.token", "tls.crt"])
    command = testbed.start_command("cluster rotate-secrets")
    require(wait_until(lambda: any(testbed.list_server_pids(it) != pids[it] for it in pids), 30, 0.002), "no restart of shard 1")
    testbed.kill_agent(hosts[1])
    print(command.communicate()[0], end="")
    rotation_path = pathlib.Path("cluster/rotation.toml")
    require(command.returncode and rotation_path.exists(), "the machine failed before or after the rotation")
    require("uses_new = true" in rotation_path.read_text(), "the machine failed outside the window")
    if not IS_CONTROL:
        shutil.rmtree(f"agent{hosts[1]}")
    testbed.start_agent(hosts[1], "cluster")
    testbed.run_command("cluster up")
    for _ in range(2):
        testbed.run_command("cluster rotate-secrets", False)
        if not testbed.run_command("cluster rotate-secrets --finish", False).returncode:
            return False
    testbed.start_agent(6, "cluster")
    testbed.run_command(f"cluster add-machine {testbed.get_address(6)}", False)
    testbed.run_command("fs mkdir /old-token", False, cluster="old")
    return True


run_test(test_replacement)
