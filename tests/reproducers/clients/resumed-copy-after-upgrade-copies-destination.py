# Bug: WRONG-70
# Seconds: 5
# Cores: 0.5
"""`export /data | import - /data/copy`, begun by the previous release, copies its own destination when it is repeated.

The export lists the old marker, which has no `attempt_id`. The script rewrites the markers into that release's form.
Expected: the repetition omits `copy`, and imports `other`, another unfinished import with an equal marker.
--control: the markers keep their ids.
"""

import json

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

MARKER = "user.flushline.import"


def main():
    with Cluster(disk="file", options="--replicas 1") as cluster:
        cluster.import_records([{"path": "a", "kind": "file"}], "/data")
        listing = cluster.run_command("export /data").stdout + '{"path":"b","kind":"hardlink","target":"absent"}'
        for path in ("/data/copy", "/data/other"):
            assert cluster.run_command(f"import - {path}", check=False, input=listing).returncode == 2
            if not IS_CONTROL:
                source = json.loads(cluster.run_command(f"fs getxattr {MARKER} {path}").stdout)["source"]
                marker = json.dumps({"source": source, "version": "", "saved_count": 0})
                cluster.run_command(["fs", "setxattr", MARKER, marker, path])
        result = cluster.run_command("import - /data/copy", check=False, input=cluster.run_command("export /data").stdout)
        paths = [record["path"] for record in cluster.export_records("/data/copy")]
        print(f"exit code {result.returncode}, paths {paths}: {result.stderr.strip()}")
        return (result.returncode, paths) != (5, [".", "a", "other", "other/a"])


run_reproducer(main)
