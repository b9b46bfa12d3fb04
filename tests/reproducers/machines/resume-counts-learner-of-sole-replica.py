# Bug: LOSS-56
# Race: the learner must be cut off between its snapshot and its promotion
# Seconds: 15
# Cores: 0.5
"""A drain has sent the learner s0r1 the snapshot of the sole replica s0r0, which then
saves more. After a power loss only s0r1 returns at first. `cluster resume` must not say that later operations exist only if
that disk is an old copy, since resuming loses them although s0r0 returns.

Expected: the command says that operations "may exist, and are lost". With --control there is no drain.
"""

import glob
import re
import time

from machines_support import run_test
from reproducer import IS_CONTROL, require, run_shell, wait_until


def test_resumption(testbed):
    testbed.start_cluster(2, "--shards 1 --replicas 1")
    host = testbed.find_host("s0r0")
    target = 1 - host
    testbed.run_batch([{"op": "create", "path": f"/f{index}"} for index in range(100)])
    if not IS_CONTROL:
        command = testbed.start_command(f"cluster drain-machine {testbed.get_address(host)}")
        read_log = lambda: "".join(open(path).read() for path in glob.glob("agent*/deployments/*/logs/server-s0r1.log"))
        require(wait_until(lambda: "receiving a snapshot" in read_log(), 20, 0), "no snapshot")
    run_shell(f"ip link set port{target} nomaster")
    require(not testbed.run_command("fs mkdir /saved --timeout 5", False).returncode, "s0r1 was promoted")
    time.sleep(0.5)
    IS_CONTROL or command.kill()
    testbed.kill_agent(host), testbed.kill_agent(target)
    run_shell(f"ip link set port{target} master bridge0")
    testbed.start_agent(target)
    testbed.run_command("cluster up --timeout 3", False)
    output = testbed.run_command("cluster resume", False).stdout
    require(IS_CONTROL or not re.search(r"s0r1 .* 0:0 ", testbed.run_command("cluster status").stdout), "the learner has no snapshot")
    if "only if one of these disks is an old copy" in output:
        testbed.run_command("cluster resume --accept-data-loss --timeout 15", False)
    testbed.start_agent(host)
    testbed.run_command("cluster up")
    return "ENOENT" in testbed.run_command("fs stat /saved", False).stdout


run_test(test_resumption)
