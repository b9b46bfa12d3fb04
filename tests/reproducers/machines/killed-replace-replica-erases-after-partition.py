# Bug: LOSS-50
# Seconds: 25
# Cores: 0.5
"""LOSS-44 by another input. The agent is also cut off from the operator when `cluster replace-replica` is killed. After
the partition, it gets the permission before TCP retransmits the close of that connection, and erases the disk.

Expected: the disk stays. With --control the operator's link stays up.
"""

import contextlib
import glob
import os
import pathlib
import time

from machines_support import run_test
from reproducer import IS_CONTROL, require, run_shell, wait_until

PARTITION_TIME_S = 8


def test_replacement(testbed):
    testbed.start_cluster(3, "--shards 1")
    testbed.run_command("cluster transfer-leader --shard 0 --replica 0")
    host = testbed.find_host("s0r2")
    (disk_path,) = testbed.list_disks(host)
    disk, permanent_threads = open(disk_path, "rb"), set()

    def change_routes(action):
        for machine in set(range(3)) - {host}:
            run_shell(f"ip -n machines-{host} route {action} blackhole {testbed.ip_addresses[machine]}")

    def list_request_threads():
        paths = set()
        for path in glob.glob(f"/proc/{testbed.agents[host].pid}/task/*/comm"):
            with contextlib.suppress(OSError):
                paths |= {path} if pathlib.Path(path).read_text() == "request\n" else set()
        return paths - permanent_threads

    def has_lasting_request():
        earlier = list_request_threads()
        time.sleep(1)
        return earlier & list_request_threads()

    permanent_threads.update(list_request_threads())
    change_routes("add")
    command = testbed.start_command("cluster replace-replica --shard 0 --replica 2")
    require(wait_until(has_lasting_request, 60), "the agent got no request")
    if not IS_CONTROL:
        run_shell(f"ip link set port{host} nomaster")
    command.kill()
    command.wait()
    kill_time = time.monotonic()
    time.sleep(PARTITION_TIME_S)
    assert os.fstat(disk.fileno()).st_nlink == 1
    run_shell(f"ip link set port{host} master bridge0")
    change_routes("delete")
    assert wait_until(lambda: not list_request_threads(), 60), "the request does not end"
    is_erased = os.fstat(disk.fileno()).st_nlink == 0
    print(f"{time.monotonic() - kill_time:.1f} s after the kill, the disk is {'erased' if is_erased else 'kept'}")
    return is_erased


run_test(test_replacement)
