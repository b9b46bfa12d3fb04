# Bug: WRONG-56
# Race: the export must not have read ahead to the deepest directory before the link
# Seconds: 5
# Cores: 1
"""An export lists a file as two separate files if it gets its second name meanwhile.

The export has listed /tree/a and waits for its reader, and /tree/m/d/d/.../new is then linked to it.
Expected: the new name is a hardlink, or is absent. --control: the link is added before the export.
"""

import json
import subprocess

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

DEEP_DIRECTORY = "m" + "/d" * 100


def detect_bug():
    with Cluster() as cluster:
        records = [{"path": "a", "kind": "file"}, {"path": DEEP_DIRECTORY, "kind": "directory"}]
        # These records fill the pipe and the output buffer.
        cluster.import_records(records + [{"path": f"b{index:0200}", "kind": "file"} for index in range(900)], "/tree")
        link_command = f"fs ln /tree/a /tree/{DEEP_DIRECTORY}/new"
        if IS_CONTROL:
            cluster.run_command(link_command)
        export = cluster.start_command("export /tree", stdout=subprocess.PIPE, text=True)
        lines = [export.stdout.readline(), export.stdout.readline()]
        if not IS_CONTROL:
            cluster.run_command(link_command)
        lines += export.stdout.readlines()
        assert export.wait() == 0, "the export failed"
        names = "a", f"{DEEP_DIRECTORY}/new"
        kinds = [record["kind"] for record in map(json.loads, lines) if record["path"] in names]
        print(f"kinds of the names: {kinds}")
        return kinds not in (["file"], ["file", "hardlink"])


run_reproducer(detect_bug)
