# Bug: HANG-51
# Seconds: 60
# Cores: 1
"""With one replica per shard, a new machine that is lost during `add-shards` can be neither removed nor replaced,
although its only shard was never opened. `add-shards`, `up`, `rolling-restart` and `rotate-secrets` then fail for good.

With --control the machine is lost before the command.
"""

import glob
import subprocess
import time

from machines_support import run_test
from reproducer import IS_CONTROL, require, run_shell, wait_until


def test_removal(testbed):
    testbed.start_cluster(1, "--shards 1 --replicas 1")
    testbed.start_agent(1)
    address = testbed.get_address(1)
    testbed.run_command(f"cluster add-machine {address}")
    path = glob.glob("agent0/deployments/*/topology.toml")[0]
    # Each fsync of the first machine's agent takes 50 ms.
    tracer = subprocess.Popen(
        f"strace -f -qq -o /dev/null -e trace=fsync -e inject=fsync:delay_exit=50000 -p {testbed.agents[0].pid}".split()
    )
    time.sleep(1)
    if IS_CONTROL:
        testbed.kill_agent(1)
    command = testbed.start_command("cluster add-shards 1")
    if not IS_CONTROL:
        require(wait_until(lambda: "open_shard_count" in open(path).read(), 20, 0), "no placement was committed")
        testbed.kill_agent(1)
    print(command.communicate()[0], end="")
    require(command.returncode, "add-shards succeeded")
    tracer.terminate()
    if testbed.run_command(f"cluster remove-machine {address} --timeout 10", False).returncode == 0:
        return testbed.run_command("cluster add-shards 1 --timeout 10", False).returncode
    testbed.run_command("cluster resume --accept-data-loss --timeout 5", False)
    print("The machine is replaced in place.")
    run_shell("rm -r agent1")
    testbed.start_agent(1)
    commands = ["up", "resume --accept-data-loss", f"remove-machine {address}", "add-shards 1", "rolling-restart", "backup backup"]
    exit_codes = [testbed.run_command(f"cluster {text} --timeout 5", False).returncode for text in commands]
    testbed.run_command("cluster status", False)
    return exit_codes[3] != 0


run_test(test_removal)
