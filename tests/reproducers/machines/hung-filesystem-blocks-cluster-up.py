# Bug: HANG-31
# Seconds: 60
# Cores: 0.5
"""One machine whose filesystem hangs (fsfreeze) blocks `cluster up` without limit, and ending the command stops the
others.

Expected: a warning, and a cluster that serves from the other four machines. With --control the filesystem returns
EIO instead.
"""

import os
import subprocess
import time

from machines_support import run_test
from reproducer import IS_CONTROL, run_shell


def test_start(testbed):
    run_shell("truncate -s 400M agent1.img; mkfs.ext4 -q agent1.img; mkdir agent1; mount -o loop agent1.img agent1")
    testbed.mountpoints.append(os.path.abspath("agent1"))
    testbed.start_cluster(5, "--shards 1 --replicas 5")
    testbed.run_command("fs mkdir /saved")
    testbed.run_command("cluster down")
    run_shell("xfs_io -x -c 'shutdown -f' agent1" if IS_CONTROL else "fsfreeze -f agent1")
    try:
        process = testbed.start_command("cluster up --timeout 5")
        try:
            print(process.communicate(timeout=50)[0])
        except subprocess.TimeoutExpired:
            process.kill()
            print("`cluster up --timeout 5` has not returned")
        time.sleep(1)
        return int(testbed.run_command("fs --timeout 3 stat /saved", check=False).returncode != 0)
    finally:
        if not IS_CONTROL:
            run_shell("fsfreeze -u agent1")


run_test(test_start)
