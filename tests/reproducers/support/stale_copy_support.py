"""A shard that has run on older copies of its disks, and then gets some of the current ones back."""

from reproducer import IS_CONTROL, require, run_shell, wait_until
from store_support import print_event, start_cluster


def has_lost_saved_file(current_replicas, check_stopped_cluster):
    """`current_replicas` is a shell pattern of the indexes whose current disks return."""
    with start_cluster("--shards 2 --capacity-gib 1 --allow-faults") as cluster:
        disks, copy, current = (cluster.directory / name for name in ("disks", "copy", "current"))
        cluster.run_command("cluster down")
        run_shell(f"mkdir {copy} {current}; cp --sparse=always {disks}/s0r*.disk {copy}")
        cluster.run_command("cluster up --allow-faults")
        cluster.run_command("fs create /saved")
        cluster.inject_fault("kill", "all")
        run_shell(f"mv {disks}/s0r*.disk {current}; mv {copy}/* {disks}")
        for replica in (0, 1):
            cluster.inject_fault("power-on", replica)
            cluster.inject_fault("drop vote-request --count 2", replica)
        cluster.inject_fault("power-on", 2)
        require(wait_until(lambda: "restored from an older copy" in cluster.format_status(), 20), "shard 0 reports no rollback")

        cluster.inject_fault("kill", "all")
        run_shell(f"mv {current}/s0r{'*' if IS_CONTROL else current_replicas}.disk {disks}")
        cluster.inject_fault("power-on", "all")
        if not wait_until(cluster.is_healthy, 5):
            print_event(cluster.format_status())
            require(cluster.get_status(0)["replicas"][2]["term"] > 2, "the copy has no later term")
            check_stopped_cluster(cluster)
            print_event(cluster.run_command("cluster resume --accept-data-loss", False).stdout)
        result = cluster.run_command("fs ls /", False)
        require(result.returncode == 0, "shard 0 does not serve")
        is_lost = "saved" not in result.stdout.split()
        print_event("the saved file is lost" if is_lost else "the saved file exists")
        return is_lost
