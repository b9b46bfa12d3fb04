# Bug: SECURITY-10
# Seconds: 25
# Cores: 1
"""A machine that was removed between the two steps of a rotation keeps its `rotation.toml`. It later takes the address
of a lost machine, `cluster up` starts that machine's servers on it, and they accept the revoked secrets.

Expected: `cluster up` leaves the machine out and says why. With --control it is removed after `--finish`.
"""

import os

from machines_support import SUBNET, run_test
from reproducer import IS_CONTROL, require, wait_until


def test_replacement(testbed):
    testbed.start_cluster(4, "--shards 1 --max-witnesses 0")
    stale = next(machine for machine in range(4) if not testbed.list_disks(machine))
    lost = testbed.find_host("s0r2")
    testbed.run_command("cluster rotate-secrets", is_quiet=True)
    if IS_CONTROL:
        testbed.run_command("cluster rotate-secrets --finish", is_quiet=True)
    testbed.kill_agent(stale)
    testbed.run_command(f"cluster remove-machine {testbed.get_address(stale)}")
    if not IS_CONTROL:
        testbed.run_command("cluster rotate-secrets --finish")
    testbed.start_agent(stale)
    require(wait_until(lambda: not os.path.exists(f"agent{stale}/resume.toml"), 30), "the agent is not idle")

    testbed.kill_agent(lost)
    ip_address = testbed.ip_addresses[lost]
    testbed.set_ip_address(lost, f"{SUBNET}.100")
    testbed.set_ip_address(stale, ip_address)
    output = testbed.run_command("cluster up").stdout
    has_servers = bool(testbed.list_server_pids(stale))
    print(f"the machine runs servers: {has_servers}")
    return not has_servers if IS_CONTROL else has_servers or "unfinished rotation" not in output


run_test(test_replacement)
