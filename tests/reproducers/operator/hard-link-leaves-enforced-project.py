# Bug: WRONG-117
# Expected failure: /a/file grew to \d+ bytes
# Seconds: 2
# Cores: 0.5
"""A file has a name in /a and one in /b. `quota set --project /b` silently takes it from the project /a, whose byte limit then no
longer applies to /a/file, and which cannot link it within /a (`EXDEV`).

Expected: the second `quota set` is refused or reports the file, or /a/file stays limited. With --control, /b has a file of its own.
"""

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

SIZE_BYTES = 1 << 30


def test_projects():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --replicas 1 --capacity-gib 1")
    cluster.run_command("fs mkdir /a /b")
    cluster.run_command("fs create /a/file")
    cluster.run_command("fs create /b/file" if IS_CONTROL else "fs ln /a/file /b/file")
    cluster.run_command("quota set --project /a --bytes 1MiB")
    result = cluster.run_command("quota set --project /b --inodes 100", check=False)
    is_reported = result.returncode or "/b/file" in result.stdout + result.stderr
    requests = [{"op": "setattr", "path": "/a/file", "size": SIZE_BYTES}, {"op": "link", "path": "/a/file", "to": "/a/link"}]
    truncation, link = cluster.run_batch(requests, check=False)
    cluster.run_command("quota show")
    print(f"/a/file grew to {SIZE_BYTES} bytes" if truncation["ok"] else truncation, "and a link in /a gives", link)
    return truncation["ok"] and not is_reported


run_reproducer(test_projects)
