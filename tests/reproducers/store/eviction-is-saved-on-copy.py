# Bug: SECURITY-28
# Seconds: 15
# Cores: 0.5
"""`cluster evict` succeeds although a shard has detected its rollback, and so saves the eviction only on the copy.

With the current disks back (O11), the evicted client mutates that shard. Expected: the eviction is permanent (X11), or the
command fails. With --control the command runs after the current disks are back.
"""

import re

from reproducer import IS_CONTROL, require, run_reproducer, run_shell, wait_until
from store_support import Session, print_event, start_cluster


def shows_bug():
    with start_cluster("--shards 2 --capacity-gib 1 --allow-faults") as cluster:
        disks, copy, current = (cluster.directory / name for name in ("disks", "copy", "current"))
        cluster.run_command("cluster down")
        run_shell(f"mkdir {copy} {current}; cp --sparse=always {disks}/s0r*.disk {copy}")
        cluster.run_command("cluster up --allow-faults")
        session = Session(cluster)
        # `cluster status` names the client of a transaction that is in doubt.
        cluster.inject_fault("drop decision --count 1000", "all", shard=1)
        session.send_request("mkdir", path="/other", shard=1)
        match = require(wait_until(lambda: re.search(r" c(\d+)#", cluster.format_status()), 10), "the status names no client")
        cluster.inject_fault("restore-network", "all", shard=1)
        assert session.read_reply()["ok"], "mkdir failed"

        cluster.inject_fault("kill", "all")
        run_shell(f"mv {disks}/s0r*.disk {current}; mv {copy}/* {disks}")
        cluster.inject_fault("power-on", "all")
        require(wait_until(lambda: "restored from an older copy" in cluster.format_status(), 20), "no rollback")
        command = f"cluster evict --client {match[1]} --timeout 5"
        if not IS_CONTROL and cluster.run_command(command, False).returncode:
            return False
        cluster.inject_fault("kill", "all")
        run_shell(f"mv {current}/* {disks}")
        cluster.inject_fault("power-on", "all")
        if IS_CONTROL:
            cluster.run_command(command)
        reply = session.execute_request("create", path="/after-eviction")
        print_event(reply)
        return reply["ok"]


run_reproducer(shows_bug)
