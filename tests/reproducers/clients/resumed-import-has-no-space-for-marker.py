# Bug: OTHER-60
# Seconds: 5
# Cores: 0.5
"""An import never resumes if its last steps have filled the extended attributes of PATH, because a repetition's marker is longer.

The script sets the root's attribute as those steps do. Expected: the repetition finishes.
--control: the attribute leaves 1,000 bytes free.
"""

import json
import pathlib

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

MAX_XATTR_BYTES, MARKER, NAME = 16384, "user.flushline.import", "user.large"


def main():
    with Cluster(disk="file", options="--replicas 1") as cluster:
        source = pathlib.Path(cluster.directory, "listing")
        source.write_text('{"path":"a","kind":"file"}{"path":"b","kind":"hardlink","target":"absent"}')
        assert cluster.run_command(f"import {source} /copy", check=False).returncode == 2
        marker = cluster.run_command(f"fs getxattr {MARKER} /copy").stdout.strip()
        value = "x" * (MAX_XATTR_BYTES - len(MARKER + marker + NAME) - 1000 * IS_CONTROL)
        cluster.run_command(f"fs setxattr {NAME} {value} /copy")
        source.write_text(json.dumps({"path": ".", "kind": "directory", "xattrs": [[NAME, value]]}) + '{"path":"b","kind":"file"}')
        result = cluster.run_command(f"import {source} /copy", check=False)
        print(f"the repetition exited with {result.returncode}: {result.stderr.strip()}")
        root, *records = cluster.export_records("/copy")
        return (result.returncode, root["xattrs"], [record["path"] for record in records]) != (0, [[NAME, value]], ["a", "b"])


run_reproducer(main)
