# Bug: HANG-128
# Seconds: 20
# Cores: 1
"""A file is removed while no mount runs, and other clients then overflow the changelog. A mount starts.

A scan of a large data directory takes longer than the changelog lasts, so each would cause the next gap. Expected: the
mount compares no objects with the namespace, and goes on with the records after the gap. `data collect` warns until
`--scan` has deleted the contents that were freed during the gap. With --control the changelog does not overflow.
"""

import glob
import json

from data_helpers import read_file, start_data_mounts, write_file
from reproducer import IS_CONTROL, run_reproducer, wait_until


def get_retained_share(cluster):
    shard = json.loads(cluster.run_command("changelog status").stdout)["shards"][0]
    return shard["retained_bytes"] / shard["max_bytes"]


def overflow_changelog(cluster):
    """Returns once the shard has deleted the first record after the call."""
    cluster.run_command("changelog register probe")
    while '"gap"' not in cluster.run_command("changelog read probe --limit 1").stdout:
        cluster.run_command("bench create --keep --count 50000")
    cluster.run_command("changelog unregister probe")


def shows_bug():
    with start_data_mounts(1) as (cluster, (mount,)):

        def list_objects():
            return glob.glob(f"{cluster.data_directory}/objects/*/*")

        def has_warning(options=""):
            return "--scan" in cluster.run_command(f"data collect {options} {cluster.data_directory}").stderr

        for name in ("early", "kept"):
            write_file(f"{mount}/s0/{name}", name.encode())
        mount.process.terminate()
        mount.process.wait()
        cluster.run_command("fs rm /s0/early")
        if not IS_CONTROL:
            overflow_changelog(cluster)
        cluster.start_mount(f"--data-directory {cluster.data_directory}")
        assert wait_until(lambda: get_retained_share(cluster) == 0, 120, 0.2), "the mount has not caught up"
        if not IS_CONTROL and len(list_objects()) == 1:
            print("the mount has scanned the data directory")
            return True
        assert has_warning() != IS_CONTROL
        assert not has_warning("--scan") and not has_warning()
        assert list(map(read_file, list_objects())) == [b"kept"]
        return False


run_reproducer(shows_bug)
