# Bug: WRONG-40
# Seconds: 5
# Cores: 0.5
"""On a default root mount, mkdir, symlink and link give ESTALE if their path has two directories that moved earlier.

Nothing races. The second directory is reached through a symlink or `..`, or is over 32 levels below the first.
Expected (C16): the calls succeed, as open(O_CREAT) does on the same path.
--control: a stat of the path precedes the call.
"""

import os

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer

DEEP_PATH = "/".join("d" * 34)
# The new path of the second directory, and the path that the call uses.
CASES = {
    "symlink": ("other/second", "new/first/link"),
    "dot-dot": ("other/second", "new/first/../../other/second"),
    "deep": (f"new/first/{DEEP_PATH}/second",) * 2,
}


def main():
    with Cluster(disk="file") as cluster:
        mount, results = cluster.start_mount(), {}
        for name, (new_path, call_path) in CASES.items():
            root = f"/s0/{name}"
            for path in (f"old/first/{DEEP_PATH}", "old/second", "new", "other"):
                os.makedirs(f"{mount}{root}/{path}")
            os.symlink("../../other/second", f"{mount}{root}/old/first/link")
            cluster.run_command(f"fs mv {root}/old/first {root}/new/first")
            cluster.run_command(f"fs mv {root}/old/second {root}/{new_path}")
            if IS_CONTROL:
                os.stat(f"{mount}{root}/{call_path}")
            results[name] = try_call(os.mkdir, f"{mount}{root}/{call_path}/child")
        print(f"mkdir results: {results}")
        return any(results.values())


run_reproducer(main)
