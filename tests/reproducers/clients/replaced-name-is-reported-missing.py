# Bug: WRONG-4
# Race: a rename must come between two steps of a call
# Seconds: 25
# Cores: 2
"""A name that exists at every instant is reported as missing while another client replaces it by an atomic rename.

A writer publishes the symlink /s0/latest and the file /s0/state (with an extended attribute) by renaming new ones
over them.
Expected: `readlink` and `open` never give ENOENT, `ls -l` and `export` always list the names, and an exported
`state` has its attribute, as every version has. With --control the writer replaces two other names.
"""

import collections
import threading

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def detect_bug():
    with Cluster(disk="file") as cluster:
        writer, reader, stop_event = cluster.start_batch(), cluster.start_batch(), threading.Event()

        def publish_versions(suffix):
            writer.require_success("symlink", path="/temporary", target="run")
            writer.require_success("rename", path="/temporary", to=f"/s0/latest{suffix}")
            writer.require_success("create", path="/temporary")
            writer.require_success("setxattr", path="/temporary", name="user.checksum", value="1")
            writer.require_success("rename", path="/temporary", to=f"/s0/state{suffix}")

        def run_writer():
            while not stop_event.is_set():
                publish_versions("-other" if IS_CONTROL else "")

        publish_versions("")
        thread = threading.Thread(target=run_writer, daemon=True)
        thread.start()
        counts = collections.Counter()
        for _ in range(2000):
            counts["readlink fails, of 2000"] += not reader.execute_request("readlink", path="/s0/latest")["ok"]
            counts["open fails, of 2000"] += not reader.execute_request("open", path="/s0/state")["ok"]
            counts["stat fails, of 2000"] += not reader.execute_request("stat", path="/s0/state")["ok"]
        for _ in range(2000):
            counts["getxattr fails, of 2000"] += not reader.execute_request(
                "getxattr", path="/s0/state", name="user.checksum"
            )["ok"]
        for _ in range(300):
            counts["ls -l omits state, of 300"] += " state\n" not in cluster.run_command("fs ls -l /s0").stdout
            records = [record for record in cluster.export_records("/s0") if record["path"] == "state"]
            counts["export omits state, of 300"] += not records
            counts["export lists state without its attribute, of 300"] += bool(records) and "xattrs" not in records[0]
        assert thread.is_alive(), "the writer failed"
        stop_event.set()
        thread.join()
        print(dict(counts))
        return any(counts.values())


run_reproducer(detect_bug)
