# Bug: WRONG-23
# Seconds: 5
# Cores: 1
"""`ln`, `ln -s` and `mknod` create a non-directory at a path that ends with a slash.

Expected (semantics.md, Paths: a trailing slash demands a directory): an error, as `create` and `mv` give, and as on
Linux.
With --control the paths have no trailing slash.
"""

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def detect_bug():
    with Cluster(disk="file") as cluster:
        cluster.run_command("fs create /s0/file")
        has_bug = False
        for index, command in enumerate(["ln /s0/file {}", "ln -s missing {}", "mknod {} fifo"]):
            path = f"/s0/new{index}" + ("" if IS_CONTROL else "/")
            result = cluster.run_command("fs " + command.format(path), check=False)
            status = cluster.run_command(f"fs stat {path}", check=False)
            print(
                f"fs {command.format(path)}: exit code {result.returncode}; stat of that path: {status.stderr.strip() or 'ok'}"
            )
            has_bug |= result.returncode == 0 and status.returncode != 0
        return has_bug


run_reproducer(detect_bug)
