# Bug: LOSS-92
# Seconds: 40
# Cores: 1
"""As LOSS-60, but while the shard runs on its copies, one replica gets a blank disk and is rebuilt from a snapshot.

After the rollback is reported, the operator puts two current disks back, and runs `cluster resume` as the status
advises. Expected: it continues from a current disk. With --control that replica keeps its copy.
"""

import time

from reproducer import IS_CONTROL, require, run_reproducer, run_shell, wait_until
from store_support import Session, create_files, print_event, start_cluster


def main():
    with start_cluster("--shards 2 --capacity-gib 1 --allow-faults") as cluster:
        disks, copy, current = (cluster.directory / name for name in ("disks", "copy", "current"))
        # The shard's history must exceed its retained log of 16 MiB.
        assert not create_files(Session(cluster), range(2500)), "a create failed"
        time.sleep(4)
        cluster.run_command("cluster down")
        run_shell(f"mkdir {copy} {current}; cp --sparse=always {disks}/s0r*.disk {copy}")
        cluster.run_command("cluster up --allow-faults")
        cluster.run_command("fs create /saved")
        cluster.inject_fault("kill", "all")
        run_shell(f"mv {disks}/s0r*.disk {current}; mv {copy}/* {disks}")
        cluster.inject_fault("power-on", "all")
        require(
            wait_until(lambda: "restored from an older copy" in cluster.format_status(), 20),
            "shard 0 reports no rollback",
        )
        # The operator restarts the shard, which gives the copies a later term than the current disks have.
        cluster.inject_fault("kill", "all")
        cluster.inject_fault("power-on", "all")
        time.sleep(4)
        if not IS_CONTROL:
            cluster.inject_fault("kill", 2)
            run_shell(f"truncate -s 0 {disks}/s0r2.disk; truncate -r {disks}/s0r0.disk {disks}/s0r2.disk")
            cluster.inject_fault("power-on", 2)
        time.sleep(5)
        print_event(cluster.format_status())

        cluster.inject_fault("kill", "all")
        run_shell(f"mv {current}/s0r[01].disk {disks}")
        cluster.inject_fault("power-on", "all")
        if not wait_until(cluster.is_healthy, 5):
            print_event(cluster.format_status())
            print_event(cluster.run_command("cluster resume --accept-data-loss", False).stdout)
        result = cluster.run_command("fs ls /", False)
        require(result.returncode == 0, "shard 0 does not serve")
        is_lost = "saved" not in result.stdout.split()
        print_event("the saved file is lost" if is_lost else "the saved file exists")
        return is_lost


run_reproducer(main)
