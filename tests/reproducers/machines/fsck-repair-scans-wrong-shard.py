# Bug: LOSS-29
# Seconds: 25
# Cores: 0.5
"""`fsck --repair` takes another shard's server for a lost member, and deletes saved names of an intact namespace.

The machines are named by host name and have `first_server_port`. One is lost, and another restarts with its IP
address.
With --control the other machine restarts with an unused IP address.
"""

import pathlib
import time

from machines_support import SUBNET, run_test
from reproducer import IS_CONTROL, run_shell


def test_repair(testbed):
    def write_hosts(machines):
        pathlib.Path("hosts").write_text(
            "".join(f"{testbed.ip_addresses[machine]} mds{machine}\n" for machine in machines)
        )

    def list_names():
        return testbed.run_command("fs --timeout 5 ls /a", check=False, is_quiet=True).stdout.split()

    for machine in range(6):
        testbed.start_agent(machine)
    write_hosts(range(6))
    run_shell("mount --bind hosts /etc/hosts")
    entries = "".join(f'[[agents]]\naddress = "mds{machine}:7400"\nfirst_server_port = 7401\n' for machine in range(6))
    pathlib.Path("inventory.toml").write_text('secrets = "secrets"\n' + entries)
    testbed.run_command("cluster up --inventory inventory.toml --capacity-gib 1 --shards 2")
    requests = [{"op": "mkdir", "path": "/a", "shard": 0}, {"op": "mkdir", "path": "/b", "shard": 1}]
    for index in range(5):
        requests += [
            {"op": "create", "path": f"/b/f{index}"},
            {"op": "rename", "path": f"/b/f{index}", "to": f"/a/f{index}"},
        ]
    replies = testbed.run_batch(requests)
    assert all(reply["ok"] for reply in replies), replies
    expected = list_names()
    lost, moved = testbed.find_host("s1r2"), testbed.find_host("s0r0")
    lost_ip_address = testbed.ip_addresses[lost]
    testbed.kill_agent(lost)
    testbed.set_ip_address(lost, f"{SUBNET}.200")
    testbed.kill_agent(moved)
    testbed.set_ip_address(moved, f"{SUBNET}.101" if IS_CONTROL else lost_ip_address)
    write_hosts(set(range(6)) - {lost})
    testbed.start_agent(moved)
    time.sleep(4)
    # The agent would do the same after 30 s, since s0r0 is the preferred leader.
    testbed.run_command("cluster transfer-leader --shard 0 --replica 0")
    testbed.run_command("cluster status", check=False)
    assert list_names() == expected
    time.sleep(2)
    testbed.run_command("fsck --timeout 3", check=False)
    testbed.run_command("fsck --repair --timeout 3", check=False)
    actual = list_names()
    testbed.run_command("fs --timeout 5 stat /a", check=False)
    print(f"names in /a: expected {expected}, actual {actual}")
    return int(actual != expected)


run_test(test_repair)
