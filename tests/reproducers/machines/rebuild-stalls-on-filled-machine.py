# Bug: HANG-5
# Race: the filesystem must fill before the snapshot ends
# Seconds: 100
# Cores: 1
"""A rebuild never ends or moves to another machine if the selected machine's filesystem fills after the reservation.

Another eligible machine has space, and `flushline_rebuild_blocked` is absent. With --control the filesystem is not
filled.
"""

import os
import subprocess

from machines_support import run_test
from reproducer import IS_CONTROL, run_shell, wait_until

FILE_COUNT = 12000


def test_rebuild(testbed):
    testbed.start_cluster(3, "--shards 1 --max-witnesses 0 --rebuild-delay 3")
    requests = [{"op": "create", "path": f"/f{index}"} for index in range(FILE_COUNT)]
    requests += [
        {"op": "setxattr", "path": f"/f{index}", "name": "user.a", "value": os.urandom(4000).hex()}
        for index in range(FILE_COUNT)
    ]
    assert all(reply["ok"] for reply in testbed.run_batch(requests))
    for machine in (3, 4):
        testbed.mount_tmpfs(f"agent{machine}", "700m")
        testbed.start_agent(machine)
        testbed.run_command(f"cluster add-machine {testbed.get_address(machine)}")
        run_shell(f"tc qdisc add dev port{machine} root tbf rate 100mbit burst 64k latency 50ms")
    testbed.kill_agent(2)
    assert wait_until(lambda: testbed.list_disks(3) or testbed.list_disks(4), 30, 0.01)
    target = 3 if testbed.list_disks(3) else 4
    if not IS_CONTROL:
        subprocess.run(f"dd if=/dev/zero of=agent{target}/filler bs=1M count=700".split(), capture_output=True)

    def has_three_copies():
        return (
            sum(replica["role"] in ("leader", "follower") for replica in testbed.get_status()["shards"][0]["replicas"])
            == 3
        )

    is_complete = wait_until(has_three_copies, 80, 1)
    testbed.run_command("cluster status")
    metrics = testbed.run_command("cluster metrics", is_quiet=True).stdout
    print([line for line in metrics.splitlines() if line.startswith(("flushline_rebuild", "flushline_low_on_space"))])
    testbed.run_command("fs mkdir /new --timeout 5", check=False)
    print(f"the rebuild is complete: {is_complete}")
    return int(not is_complete)


run_test(test_rebuild)
