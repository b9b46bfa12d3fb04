# Bug: HANG-16
# Seconds: 125
# Cores: 0.5
"""After a `rebalance` toward a machine whose servers cannot be reached, every rebuild of that member selects that
machine.

A firewall on the new machine allows only the agent's port. The member's own machine is then lost, and a healthy
machine is eligible.
With --control there is no `rebalance`.
"""

import re

from machines_support import run_test
from reproducer import IS_CONTROL, run_shell, wait_until


def test_rebuild(testbed):
    testbed.start_cluster(4, "--shards 2 --rebuild-delay 3")
    testbed.start_agent(4)
    run_shell("""nsenter --net=/run/netns/machines-4 nft 'add table ip firewall;
        add chain ip firewall input { type filter hook input priority 0; };
        add rule ip firewall input tcp dport 7400 accept; add rule ip firewall input tcp sport 7400 accept;
        add rule ip firewall input ip protocol tcp drop'""")
    testbed.run_command(f"cluster add-machine {testbed.get_address(4)}")
    member = "s0r1"
    if not IS_CONTROL:
        testbed.run_command("cluster rebalance --timeout 5", check=False)
        member = re.search(r"to replace (s\d+r\d+)", testbed.run_command("cluster status", is_quiet=True).stdout)[1]
    testbed.kill_agent(testbed.find_host(member))

    def has_three_copies():
        return all(
            sum(replica["role"] in ("leader", "follower") for replica in shard["replicas"]) == 3
            for shard in testbed.get_status()["shards"]
        )

    is_complete = wait_until(has_three_copies, 110, 1)
    run_shell("grep -h 'rebuild started' agent*.log | sort")
    testbed.run_command("cluster status")
    print(f"the rebuild is complete: {is_complete}")
    return int(not is_complete)


run_test(test_rebuild)
