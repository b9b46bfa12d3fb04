# Bug: LOSS-44
# Seconds: 15
# Cores: 0.5
"""An agent that cannot reach the other machines keeps the request of a killed `cluster replace-replica`, and erases the
disk once the network is back. The command's verification of the peers is outdated by then.

Expected: the disk stays. With --control the command is not started.
"""

import contextlib
import glob
import os
import pathlib
import time

from machines_support import run_test
from reproducer import IS_CONTROL, run_shell, wait_until


def test_replacement(testbed):
    testbed.start_cluster(3, "--shards 1")
    testbed.run_command("cluster transfer-leader --shard 0 --replica 0")
    host = testbed.find_host("s0r2")
    (disk_path,) = testbed.list_disks(host)
    disk = open(disk_path, "rb")

    permanent_threads = set()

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

    # A thread inherits the name of the one that has started it.
    permanent_threads.update(list_request_threads())
    change_routes("add")
    if not IS_CONTROL:
        command = testbed.start_command("cluster replace-replica --shard 0 --replica 2 --timeout 300")
        assert wait_until(has_lasting_request, 60), "the agent got no request"
        command.kill()
        command.wait()
    # The agent answers this after it has seen the close of the killed command's connection.
    testbed.run_command("cluster machines", is_quiet=True)
    change_routes("delete")
    assert wait_until(lambda: not list_request_threads(), 60), "the request does not end"
    return os.fstat(disk.fileno()).st_nlink == 0


run_test(test_replacement)
