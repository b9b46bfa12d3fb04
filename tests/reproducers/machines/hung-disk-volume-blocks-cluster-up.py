# Bug: HANG-54
# Seconds: 100
# Cores: 0.5
"""One machine whose `disks` volume does not answer `stat`, as a hard NFS mount without its server, blocks `cluster up`
without limit. A machine that was absent at the last start is therefore never started.

The volume is a FUSE mount that nobody serves. With --control its descriptor is closed, so calls fail at once.
"""

import glob
import os
import subprocess

from machines_support import run_test
from reproducer import IS_CONTROL


def test_start(testbed):
    testbed.start_cluster(5, "--shards 1 --replicas 5")
    testbed.kill_agent(4)
    os.remove("agent4/resume.toml")
    testbed.start_agent(4)
    descriptor = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={descriptor},rootmode=40000,user_id=0,group_id=0"
    path = os.path.abspath(glob.glob("agent1/deployments/*/disks")[0])
    subprocess.run(["mount", "-i", "-c", "-t", "fuse", "-o", options, "hung", path], pass_fds=[descriptor], check=True)
    if IS_CONTROL:
        os.close(descriptor)
    command = testbed.start_command("cluster up --timeout 10")
    try:
        print(command.communicate(timeout=90)[0], "exit code", command.returncode)
    except subprocess.TimeoutExpired:
        print("`cluster up --timeout 10` still runs after 90 s")
    server_count = len(testbed.list_server_pids(4))
    print(f"machine 4 runs {server_count} servers")
    return command.returncode is None


run_test(test_start)
