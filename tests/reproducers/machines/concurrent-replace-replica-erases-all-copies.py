# Bug: LOSS-1
# Race: the commands must pass their checks together
# Seconds: 135
# Cores: 1
"""Overlapping `cluster replace-replica` commands erase all three disks of a shard if one agent is paused briefly.

Only the command checks the health of the peers. The agent erases the disk whenever the request reaches it.
With --control the agent is paused too, but each command starts after the previous one has ended.
"""

import os
import signal
import time

from machines_support import run_test
from reproducer import IS_CONTROL, wait_until

FILE_COUNT = 1500


def test_replacement(testbed):
    testbed.start_cluster(3, "--shards 1")
    requests = [{"op": "create", "path": f"/f{index}"} for index in range(FILE_COUNT)]
    requests += [
        {"op": "setxattr", "path": f"/f{index}", "name": "user.a", "value": os.urandom(4000).hex()}
        for index in range(FILE_COUNT)
    ]
    replies = testbed.run_batch(requests)
    assert len(replies) == len(requests) and all(reply["ok"] and reply["saved"] for reply in replies)
    hosts = [testbed.find_host(f"s0r{replica}") for replica in range(3)]
    paused_agent = testbed.agents[hosts[1]]

    def start_replacement(replica):
        return testbed.start_command(f"cluster replace-replica --shard 0 --replica {replica} --timeout 5")

    def get_disk_inode(replica):
        return os.stat(next(path for path in testbed.list_disks(hosts[replica]) if path.endswith(".disk"))).st_ino

    stop_count, deadline = 0, time.monotonic() + (20 if IS_CONTROL else 130)
    while time.monotonic() < deadline:
        testbed.run_command("cluster transfer-leader --shard 0 --replica 0", is_quiet=True)
        inodes = {replica: get_disk_inode(replica) for replica in (0, 2)}
        paused_agent.send_signal(signal.SIGSTOP)
        pause_time, commands = time.monotonic(), [start_replacement(1)]
        time.sleep(0.7)
        if not IS_CONTROL:
            commands += [start_replacement(0), start_replacement(2)]
        wait_until(lambda: all(get_disk_inode(replica) != inode for replica, inode in inodes.items()), 3.5, 0.002)
        paused_agent.send_signal(signal.SIGCONT)
        print(f"the agent of s0r1 was paused for {time.monotonic() - pause_time:.1f} s")
        print([command.communicate()[0].strip() for command in commands])
        if IS_CONTROL:
            print([start_replacement(replica).communicate()[0].strip() for replica in (0, 2)])
        if testbed.run_command("fs stat /f0 --timeout 3", check=False, is_quiet=True).returncode:
            testbed.run_command("cluster status")
            testbed.run_command("cluster resume --accept-data-loss --timeout 5", check=False)
            replicas = testbed.get_status()["shards"][0]["replicas"]
            if all(replica["role"] != "down" and replica["flushed_lsn"] == 0 for replica in replicas):
                print(f"all three disks are blank: {FILE_COUNT} saved files are lost")
                return 1
            stop_count += 1
    found_count = sum(
        reply["ok"]
        for reply in testbed.run_batch([{"op": "stat", "path": f"/f{index}"} for index in range(FILE_COUNT)])
    )
    print(f"{found_count} of {FILE_COUNT} saved files exist; the shard stopped {stop_count} times with two blank disks")
    return int(found_count != FILE_COUNT or stop_count > 0)


run_test(test_replacement)
