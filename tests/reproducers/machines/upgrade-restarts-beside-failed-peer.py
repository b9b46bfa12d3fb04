# Bug: OTHER-34
# Seconds: 30
# Cores: 1
"""`cluster upgrade` checks the shards of a machine in turn and never again. While it waits for a peer of shard 1, a
peer of shard 0 fails. It then restarts the machine although shard 0 has only two healthy replicas.

With --control the peer of shard 0 fails before the command, which then refuses.
"""

import os
import signal
import time

from machines_support import run_test
from reproducer import IS_CONTROL


def test_upgrade(testbed):
    testbed.start_cluster(3, "--shards 2")

    def get_pid(shard, machine):
        replicas = testbed.get_status()["shards"][shard]["replicas"]
        return next(it["pid"] for it in replicas if it["address"].startswith(testbed.ip_addresses[machine] + ":"))

    own_pid, peer_pids = get_pid(0, 0), [get_pid(0, 2), get_pid(1, 2)]
    os.kill(peer_pids[1], signal.SIGSTOP)
    if IS_CONTROL:
        os.kill(peer_pids[0], signal.SIGSTOP)
    command = testbed.start_command("cluster upgrade --timeout 20")
    time.sleep(4)
    os.kill(peer_pids[0], signal.SIGSTOP)
    time.sleep(6)
    os.kill(peer_pids[1], signal.SIGCONT)
    print(command.communicate()[0], end="")
    is_restarted = not os.path.exists(f"/proc/{own_pid}")
    print(f"shard 0's server on machine 0 was restarted: {is_restarted}")
    testbed.run_command("cluster status")
    testbed.run_command("fs stat / --timeout 5", False)
    return is_restarted


run_test(test_upgrade)
