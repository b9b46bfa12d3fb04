# Bug: OTHER-39
# Race: the kill must come between the removal of the marker and the last setxattr
# Seconds: 10
# Cores: 1
"""An import that is killed in its last steps cannot be resumed, and leaves its root without some extended attributes.

The root has 16 KiB of small attributes. Those that do not fit beside the import's marker are set after its removal.
Expected (O36): the repetition finishes the import. With --control the kill comes while the marker exists.
"""

import json
import pathlib
import subprocess

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer, wait_until

XATTRS = {f"user.{index:04}": "x" * 7 for index in range(1024)}


def detect_bug():
    with Cluster(disk="file") as cluster:
        source = pathlib.Path(cluster.directory, "listing.jsonl")
        records = {"path": ".", "kind": "directory", "xattrs": list(XATTRS.items())}, {"path": "f", "kind": "file"}
        source.write_text("".join(json.dumps(record) + "\n" for record in records))
        session = cluster.start_batch()

        def has_marker():
            return session.execute_request("getxattr", path="/copy", name="user.flushline.import")["ok"]

        def count_missing_xattrs():
            return len(XATTRS.keys() - session.require_success("listxattr", path="/copy")["names"])

        process = cluster.start_command(f"import {source} /copy", stdout=subprocess.DEVNULL)
        assert wait_until(has_marker, 20, 0), "the marker did not appear"
        assert IS_CONTROL or wait_until(lambda: not has_marker(), 60, 0), "the marker was not removed"
        process.kill()
        process.wait()
        require(count_missing_xattrs(), "the import ended before the kill")
        result = cluster.run_command(f"import {source} /copy", check=False)
        missing_count = count_missing_xattrs()
        print(f"the repetition exited with {result.returncode}, and /copy lacks {missing_count} extended attributes")
        print(result.stderr)
        return missing_count


run_reproducer(detect_bug)
