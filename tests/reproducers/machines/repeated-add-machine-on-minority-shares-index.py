# Bug: WRONG-53
# Race: the partition must begin while the change is in transit
# Seconds: 70
# Cores: 1
"""WRONG-19 by repetition. A partition begins during `add-machine X`, which stores X on a minority and says "repeat the
command". The repetition starts X under that index before it asks for a majority. The majority gives the index to Y.
After the partition X runs as a second copy of Y: it cannot be added or removed, and `cluster down` misses it.

Expected: `add-machine X` succeeds after the partition. With --control the command is not repeated during it.
"""

import glob
import os
import shutil
import subprocess
import time

from interrupted_growth_support import has_accepted_value
from machines_support import run_test
from reproducer import BINARY, IS_CONTROL, require, run_shell, wait_until

FIRST_NEW, SECOND_NEW = 3, 4


def test_partition(testbed):
    testbed.start_cluster(3, "--shards 1")
    testbed.start_agent(FIRST_NEW)
    testbed.start_agent(SECOND_NEW)
    shutil.copytree("cluster", "minority")
    address = testbed.get_address(FIRST_NEW)
    command = f"nsenter --net=/run/netns/machines-0 {BINARY} cluster add-machine {address} --cluster minority".split()
    # To widen the window, each send of the command and each fsync of the first machine's agent takes 100 ms.
    strace, sends = "strace -f -qq -o /dev/null", "sendto,sendmsg,writev"
    tracer = subprocess.Popen(f"{strace} -e trace=fsync -e inject=fsync:delay_exit=100000 -p {testbed.agents[0].pid}".split())
    run_shell("ip link add bridge1 type bridge; ip link set bridge1 up")
    time.sleep(1)
    process = subprocess.Popen(f"{strace} -e trace={sends} -e inject={sends}:delay_exit=100000".split() + command)
    require(wait_until(lambda: has_accepted_value(0), 30, 0), "no machine stored the change")
    run_shell("for port in port0 port3; do ip link set $port master bridge1; done")
    tracer.terminate()
    require(process.wait() != 0, "the first command succeeded")
    if not IS_CONTROL:
        print("repetition:", subprocess.run(command).returncode)
    require(address not in testbed.run_command("cluster machines").stdout, "the change reached the majority")
    testbed.run_command(f"cluster add-machine {testbed.get_address(SECOND_NEW)}")
    run_shell("for port in port0 port3; do ip link set $port master bridge0; done")
    time.sleep(8)
    exit_code = testbed.run_command(f"cluster add-machine {address}", False).returncode
    testbed.run_command("cluster add-shards 1 --timeout 10", False)
    time.sleep(2)
    if exit_code:
        testbed.run_command(f"cluster remove-machine {address}", False)
    testbed.run_command("cluster machines")
    print("disks:", {machine: list(map(os.path.basename, testbed.list_disks(machine))) for machine in testbed.agents})
    testbed.run_command("cluster down")
    print("resume files after `cluster down`:", glob.glob("agent*/resume.toml"))
    run_shell(f"tail -n 3 agent{FIRST_NEW}.log")
    return exit_code


run_test(test_partition)
