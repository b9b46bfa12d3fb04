# Bug: OTHER-95
# Expected failure: the member changed its machine [1-9]\d* times
# Seconds: 20
# Cores: 0.5
"""A machine that the inventory names by host name is replaced in place by one with the same name and another IP address. The old
machine later boots again, and its own /etc/hosts still maps the name to its own address. Each agent sees that the name resolves to
itself, and moves the member there. The member alternates between the two machines and their disks without end.

Expected: the member stays on the replacement, as `change-address` has decided. With --control, the old machine has the new mapping.
"""

import itertools
import pathlib
import subprocess
import time

from machines_support import SUBNET, run_test
from reproducer import BINARY, IS_CONTROL, run_shell

REPLACED, REPLACEMENT = 1, 3


def write_hosts(path, named_machine):
    pathlib.Path(path).write_text(f"127.0.0.1 localhost\n{SUBNET}.{named_machine + 1} mds\n")


def test_address(testbed):
    write_hosts("hosts", REPLACED)
    run_shell("mount --bind hosts /etc/hosts")
    for machine in range(4):
        testbed.start_agent(machine)
    addresses = [testbed.get_address(0), "mds:7400", testbed.get_address(2)]
    entries = "".join(f'[[agents]]\naddress = "{address}"\n' for address in addresses)
    pathlib.Path("inventory.toml").write_text('secrets = "secrets"\n' + entries)
    testbed.run_command("cluster up --inventory inventory.toml --shards 1 --capacity-gib 1")
    testbed.kill_agent(REPLACED)
    write_hosts("hosts", REPLACEMENT)
    testbed.run_command(f"cluster change-address {testbed.get_address(REPLACED)} mds:7400")
    testbed.run_command("cluster up")

    write_hosts("old-hosts", REPLACEMENT if IS_CONTROL else REPLACED)
    agent = f"nsenter --net=/run/netns/machines-{REPLACED} {BINARY} agent --directory agent{REPLACED} --listen 0.0.0.0:7400"
    subprocess.Popen(["unshare", "--mount", "sh", "-ec", f"mount --bind old-hosts /etc/hosts; exec {agent}"])
    samples = []
    for _ in range(50):
        time.sleep(0.3)
        samples.append([replica["address"].split(":")[0] for replica in testbed.get_status()["shards"][0]["replicas"]])
    change_count = sum(first != second for first, second in itertools.pairwise(samples))
    print(f"the member changed its machine {change_count} times in 15 s")
    return change_count


run_test(test_address)
