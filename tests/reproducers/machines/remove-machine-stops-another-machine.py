# Bug: HANG-18
# Seconds: 35
# Cores: 0.5
"""`remove-machine` of a lost machine ends the servers of the healthy machine that now has its IP address.

The machines are named by host name. mds0 is lost, and mds1 restarts with the IP address that mds0 had.
With --control mds1 restarts with an unused IP address.
"""

import pathlib
import time

from machines_support import SUBNET, run_test
from reproducer import IS_CONTROL, run_shell, wait_until


def test_removal(testbed):
    def write_hosts(machines):
        pathlib.Path("hosts").write_text(
            "".join(f"{testbed.ip_addresses[machine]} mds{machine}\n" for machine in machines)
        )

    for machine in range(5):
        testbed.start_agent(machine)
    write_hosts(range(5))
    run_shell("mount --bind hosts /etc/hosts")
    entries = "".join(f'[[agents]]\naddress = "mds{machine}:7400"\ndomain = "rack{machine}"\n' for machine in range(5))
    pathlib.Path("inventory.toml").write_text('secrets = "secrets"\n' + entries)
    testbed.run_command("cluster up --inventory inventory.toml --capacity-gib 1 --shards 3")
    lost_ip_address = testbed.ip_addresses[0]
    testbed.kill_agent(0)
    testbed.set_ip_address(0, f"{SUBNET}.200")
    time.sleep(3)
    testbed.kill_agent(1)
    testbed.set_ip_address(1, f"{SUBNET}.101" if IS_CONTROL else lost_ip_address)
    write_hosts(range(1, 5))
    testbed.start_agent(1)
    time.sleep(8)
    assert testbed.list_server_pids(1)
    testbed.run_command("cluster machines")
    testbed.run_command(f"cluster remove-machine {lost_ip_address}:7400", check=False)

    def is_healthy():
        return all(
            replica["role"] in ("leader", "follower")
            for shard in testbed.get_status()["shards"]
            for replica in shard["replicas"]
        )

    wait_until(is_healthy, 15, 1)
    testbed.run_command("cluster status")
    print(f"mds1 runs {len(testbed.list_server_pids(1))} servers")
    return int(not testbed.list_server_pids(1))


run_test(test_removal)
