# Bug: HANG-5
# Seconds: 75
# Cores: 0.5
"""A replica whose snapshot once ran out of host space never catches up, even after space is freed.

Replica 2 returns with an empty disk, on a filesystem that has room for only part of the snapshot. Five seconds later
the filesystem has ample space again. With --control, it has ample space throughout.
"""

import json
import os
import subprocess
import time

from history_support import get_shard_status, inject_fault, run_command, run_test
from reproducer import BINARY, IS_CONTROL, run_shell


def test_rebuild():
    requests = []
    for index in range(5000):
        requests.append({"op": "create", "path": f"/f{index}"})
        requests.append({"op": "setxattr", "path": f"/f{index}", "name": "user.a", "value": os.urandom(7500).hex()})
    subprocess.run(
        [BINARY, *["fs", "batch", "--concurrency", "64"]],
        input="".join(json.dumps(request) + "\n" for request in requests),
        text=True,
        stdout=subprocess.DEVNULL,
        check=True,
    )
    inject_fault("kill", 0, 2)
    run_shell(
        f"mkdir host; mount -t tmpfs -o size={1000 if IS_CONTROL else 120}m tmpfs host; truncate -s 1G host/disk; "
        "ln -sf $PWD/host/disk cluster/disks/s0r2.disk"
    )
    try:
        inject_fault("power-on", 0, 2)
        time.sleep(5)
        run_shell("mount -o remount,size=1000m host")
        for second in range(60):
            run_command(f"fs create /later{second}")
            if get_shard_status(0)["replicas"][2]["role"] == "follower":
                return print(f"  s0r2 caught up {second} s after the space was freed")
            time.sleep(1)
        print(run_command("cluster status", check=False).stdout)
        print("s0r2 has not caught up 60 s after the space was freed")
        return True
    finally:
        run_shell("df -m host; tail -n 4 cluster/logs/server-s0r2.log; umount -l host")


run_test(test_rebuild, "--shards 1 --allow-faults")
