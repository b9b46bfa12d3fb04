# Bug: WRONG-115
# Seconds: 3
# Cores: 1
"""After `data adopt` of a copy that is newer than the backup, the sizes of the files are not those of their contents.

Expected: each size is that of the copy. With --control no file changes after the backup.
"""

import subprocess

from data_helpers import start_data_mounts, write_file
from reproducer import IS_CONTROL, run_reproducer

OLD_CONTENTS = b"first"
NEW_CONTENTS = {"grown": b"first and second", "shrunk": b"x", "emptied": b""}


def main():
    with start_data_mounts(1) as (cluster, (mount,)):
        for name in NEW_CONTENTS:
            write_file(f"{mount}/s0/{name}", OLD_CONTENTS)
        cluster.run_command(f"cluster backup {cluster.directory}/backup")
        for name, contents in [] if IS_CONTROL else NEW_CONTENTS.items():
            write_file(f"{mount}/s0/{name}", contents)
        subprocess.run(["cp", "-a", cluster.data_directory, f"{cluster.directory}/copy"], check=True)
        cluster.run_command("cluster down")
        cluster.cluster_directory = f"{cluster.directory}/restored"
        cluster.run_command(f"cluster restore {cluster.directory}/backup")
        print(cluster.run_command(f"data adopt {cluster.directory}/copy").stdout, end="")
        sizes = [cluster.get_attributes(f"/s0/{name}")["size"] for name in NEW_CONTENTS]
    expected = [len(OLD_CONTENTS if IS_CONTROL else contents) for contents in NEW_CONTENTS.values()]
    print(f"expected the sizes {expected}, got {sizes}")
    return sizes != expected


run_reproducer(main)
