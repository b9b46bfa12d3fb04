# Bug: HANG-57
# Seconds: 45
# Cores: 1
"""`remove-machine` of an empty machine overlaps the first step of `add-shards`, which then commits a member on the
removed machine. That shard never starts: `add-shards`, `up` and `rolling-restart` time out, and `remove-machine` does nothing.

With --control the removal ends before `add-shards` begins.
"""

import glob
import subprocess
import time

from machines_support import run_test
from reproducer import IS_CONTROL, require, wait_until


def test_growth(testbed):
    testbed.start_cluster(3, "--shards 1")
    testbed.start_agent(3)
    address = testbed.get_address(3)
    testbed.run_command(f"cluster add-machine {address}")
    # The second machine needs some seconds to format a disk.
    tracer = subprocess.Popen(
        f"strace -f -qq -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_exit=2000000 -p {testbed.agents[1].pid}".split()
    )
    time.sleep(1)
    if IS_CONTROL:
        testbed.run_command(f"cluster remove-machine {address}")
    command = testbed.start_command("cluster add-shards 1 --timeout 10")
    if not IS_CONTROL:
        require(wait_until(lambda: glob.glob("agent3/deployments/*/disks/*.disk"), 10), "the new machine got no disk")
        time.sleep(0.2)
        testbed.run_command(f"cluster remove-machine {address}")
    print(command.communicate()[0], end="")
    tracer.terminate()
    commands = [f"remove-machine {address}", "add-shards 1", "up", "rolling-restart"]
    exit_codes = [testbed.run_command(f"cluster {text} --timeout 8", False).returncode for text in commands]
    testbed.run_command("cluster status")
    return any(exit_codes)


run_test(test_growth)
