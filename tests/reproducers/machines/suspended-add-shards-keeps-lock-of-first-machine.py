# Bug: HANG-87
# Race: the command must be suspended while it waits for the lock of a paused agent
# Seconds: 50
# Cores: 0.5
"""HANG-77 by another input. `add-shards` is suspended while it holds the state lock. `remove-machine` takes the lock over
on a majority without the first machine, which it cannot reach. That machine then commits a member on the removed one.

Expected: it adds nothing, and its repetition succeeds. With --control `remove-machine` reaches the first machine.
"""

import glob
import os
import signal
import subprocess
import time

from machines_support import run_test
from reproducer import IS_CONTROL, require, run_shell, wait_until


def test_growth(testbed):
    testbed.start_cluster(3, "--shards 1")
    testbed.start_agent(3)
    address = testbed.get_address(3)
    testbed.run_command(f"cluster add-machine {address}")
    # The second machine needs some seconds to format a disk.
    tracer = subprocess.Popen(
        f"strace -f -qq -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_exit=1000000 -p {testbed.agents[1].pid}".split()
    )
    time.sleep(1)
    command = testbed.start_command("cluster add-shards 1 --timeout 5")
    require(wait_until(lambda: glob.glob("agent3/deployments/*/disks/*.disk"), 20), "the new machine got no disk")
    time.sleep(0.2)
    # The command waits 2 s for this agent's lock, and has the others by then.
    os.kill(testbed.agents[2].pid, signal.SIGSTOP)
    require(wait_until(lambda: glob.glob("agent1/deployments/*/disks/s1*.disk"), 20), "the second machine got no disk")
    time.sleep(1)
    command.send_signal(signal.SIGSTOP)
    os.kill(testbed.agents[2].pid, signal.SIGCONT)
    tracer.terminate()
    require(len(testbed.get_status()["shards"]) == 1, "the command has committed the shard")
    start_time = time.monotonic()
    if not IS_CONTROL:
        run_shell(f"ip route add blackhole {testbed.ip_addresses[0]}")
    testbed.run_command(f"cluster remove-machine {address}")
    if not IS_CONTROL:
        run_shell(f"ip route delete blackhole {testbed.ip_addresses[0]}")
    require(time.monotonic() - start_time > 15, "the command did not hold the lock")
    command.send_signal(signal.SIGCONT)
    print(command.communicate()[0], end="")
    exit_code = command.returncode and testbed.run_command("cluster add-shards 1 --timeout 20", False).returncode
    testbed.run_command("cluster status")
    print("add-shards does not finish" if exit_code else "add-shards has finished")
    return exit_code


run_test(test_growth)
