# Bug: WRONG-69
# Seconds: 5
# Cores: 0.5
"""A resumed import that the previous release began takes every other unfinished import of that release for its own destination.

Those markers have no `attempt_id`, so all have the id 0. The script rewrites the markers into that release's form.
Expected (O35, O36): the repetition imports `other` and `other/a`, and exits with 0.
--control: the markers keep their ids.
"""

import json
import pathlib

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer


def main():
    with Cluster(disk="file", options="--replicas 1") as cluster:
        cluster.run_command("fs mkdir /data")
        sources = {path: pathlib.Path(cluster.directory, name) for path, name in [("/data/other", "first"), ("/copy", "second")]}
        for path, source in sources.items():
            source.write_text('{"path":"a","kind":"file"}{"path":"b","kind":"hardlink","target":"absent"}')
            require(cluster.run_command(f"import {source} {path}", check=False).returncode == 2, "the import has finished")
            if not IS_CONTROL:
                marker = json.dumps({"source": str(source), "version": "74@1799539518.540416415 JSON false", "saved_count": 0})
                cluster.run_command(["fs", "setxattr", "user.flushline.import", marker, path])
        sources["/copy"].write_text(cluster.run_command("export /data").stdout)
        result = cluster.run_command(f"import {sources['/copy']} /copy", check=False)
        paths = [record["path"] for record in cluster.export_records("/copy")]
        print(f"exit code {result.returncode}, paths {paths}: {result.stderr.strip()}")
        return "other/a" not in paths


run_reproducer(main)
