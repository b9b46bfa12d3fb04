# Bug: WRONG-63
# Seconds: 10
# Cores: 0.5
"""A partition interrupts `add-machine` after one machine has stored its last state, and the majority has the new machine
as `removed`. The script writes these records for two machines. On the majority, one addition is repeated and the other
machine is removed. The minority then activates both old records.

Expected: the first machine has one record, and the second none. With --control the minority lacks the last state too.
"""

import glob

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

ADDED_ADDRESS, REMOVED_ADDRESS = "127.0.0.4:7400", "127.0.0.5:7400"


def append_records(index, version, status):
    (path,) = glob.glob(f"cluster-agent{index}/deployments/*/placement.toml")
    with open(path, "a") as file:
        for address in (ADDED_ADDRESS, REMOVED_ADDRESS):
            file.write(f'\n[[machines]]\nversion = {version}\nstatus = "{status}"\nreplicas = []\n')
            file.write(f'agent = {{ address = "{address}" }}\n')


def test_additions():
    cluster = Cluster()
    cluster.run_command(f"cluster up --shards 1 --capacity-gib 1 {cluster.start_agents(3)}")
    for index in range(3):
        cluster.kill_agent(index)
        append_records(index, *((1, "active") if index == 0 and not IS_CONTROL else (0, "removed")))
    for index in (1, 2, 3):
        cluster.start_agent(index)
    cluster.run_command(f"cluster add-machine {ADDED_ADDRESS}")
    cluster.run_command(f"cluster remove-machine {REMOVED_ADDRESS}")
    cluster.start_agent(0)
    addresses = [line.split()[0] for line in cluster.run_command("cluster machines").stdout.splitlines() if line]
    return addresses.count(ADDED_ADDRESS) != 1 or REMOVED_ADDRESS in addresses


run_reproducer(test_additions)
