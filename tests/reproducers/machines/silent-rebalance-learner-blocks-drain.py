# Bug: HANG-40
# Seconds: 110
# Cores: 0.5
"""If the target machine of a `rebalance` is lost during the move, its silent learner is kept without limit. A drain of
another member of that shard then never starts, although a healthy machine is eligible.

A firewall on the new machine holds the move open until the machine is killed.
With --control the new machine is killed without a `rebalance`.
"""

import re

from machines_support import run_test
from reproducer import IS_CONTROL, require, run_shell


def test_drain(testbed):
    testbed.start_cluster(4, "--shards 2 --max-witnesses 0 --rebuild-delay 3")
    testbed.start_agent(4)
    run_shell("""nsenter --net=/run/netns/machines-4 nft 'add table ip firewall;
        add chain ip firewall input { type filter hook input priority 0; };
        add rule ip firewall input tcp dport 7400 accept; add rule ip firewall input tcp sport 7400 accept;
        add rule ip firewall input ip protocol tcp drop'""")
    testbed.run_command(f"cluster add-machine {testbed.get_address(4)}")
    shard, index = 0, 1
    if not IS_CONTROL:
        testbed.run_command("cluster rebalance --timeout 5", check=False)
        status = testbed.run_command("cluster status", is_quiet=True).stdout
        shard, index = map(int, require(re.search(r"to replace s(\d+)r(\d+)", status), "no move started").groups())
    testbed.kill_agent(4)
    hosts = [testbed.find_host(f"s{shard}r{other}") for other in range(3) if other != index]
    drained = min(hosts, key=lambda machine: len(testbed.list_disks(machine)))
    result = testbed.run_command(f"cluster drain-machine {testbed.get_address(drained)} --timeout 90", check=False)
    run_shell("grep -h 'rebuild started' agent*.log | sort")
    testbed.run_command("cluster status")
    print(f"the drain is complete: {result.returncode == 0}")
    return result.returncode != 0


run_test(test_drain)
