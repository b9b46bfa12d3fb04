# Bug: WRONG-10
# Seconds: 5
# Cores: 1
"""Every change of a directory's entries gives it a different ctime, whatever the clocks are.

The ctime of a striped directory is the latest ctime of its stripes plus the sum of their change counts. A client
whose clock is 1 minute behind creates a file, which adds 1 ns to its stripe's ctime. A client whose clock is 10
minutes behind unlinks it, which moves that stripe's ctime back. The maximum loses 1 ns and the sum gains 1.

Expected: the ctime after the unlink differs from the ctime before it, as in an ordinary directory.
With the bug: ctime and mtime are unchanged, although the size changes.
With --control the directory is not striped.
"""

from reproducer import IS_CONTROL, run_reproducer
from transactions_support import Cluster


def main():
    with Cluster(shard_count=2) as cluster:
        observer = cluster.start_session()
        first, second = (
            cluster.start_session(environment=cluster.build_clock_environment(offset_s)) for offset_s in (-60, -600)
        )
        observer.require_success("mkdir", path="/d", stripes=1 if IS_CONTROL else 2)
        first.require_success("create", path="/d/file")
        before = observer.require_success("stat", path="/d")
        second.require_success("unlink", path="/d/file")
        after = observer.require_success("stat", path="/d")
        for label, attributes in (("before", before), ("after", after)):
            print(label, "the unlink:", {key: attributes[key] for key in ("size", "mtime_ns", "ctime_ns")})
        is_unchanged = before["ctime_ns"] == after["ctime_ns"]
        print(f"the ctime is unchanged: {is_unchanged}")
        return is_unchanged


run_reproducer(main)
