# Bug: CRASH-1
# Race: the attributes must be set between two steps of an import call
# Seconds: 90
# Cores: 2
"""An import beside setxattr calls must not crash a server.

`flushline import` creates striped directories under 200 parents. Meanwhile another client sets one 16,000-byte
ACL on each parent. No fault is injected.

Expected: an import call whose parents have grown fails with E2BIG, and the importer splits it.
With the bug: the origin's prepare stores every parent of the predicted lock set, exceeds the 256 KiB limit of a log
entry, and the leader panics. Shard 0 has saved its prepare and repeats its vote, so every later leader of shard 1
panics too, also after all clients have ended and after `cluster down` and `cluster up`.
With --control the attributes are set after the import has ended.
"""

import contextlib
import json
import subprocess
import threading
import time

from reproducer import IS_CONTROL, TriggerNotReached, run_reproducer, wait_until
from transactions_support import Cluster, build_large_acl

LARGE_ACL = build_large_acl()
PARENT_COUNT, CHILD_COUNT, MAX_ATTEMPT_COUNT = 200, 150, 16


def write_listing(stream):
    """The pause lets the import save the parents, so that each later call has entries of many parents."""

    def write_records(records):
        stream.write("".join(json.dumps(record) + "\n" for record in records))
        stream.flush()

    with contextlib.suppress(BrokenPipeError):
        write_records({"path": f"p{parent}", "kind": "directory"} for parent in range(PARENT_COUNT))
        write_records({"path": f"f{index}", "kind": "file"} for index in range(5000))
        time.sleep(1)
        write_records(
            {"path": f"p{parent}/d{child}", "kind": "directory", "stripes": 3}
            for child in range(CHILD_COUNT)
            for parent in range(PARENT_COUNT)
        )
        stream.close()


def run_attempt(cluster, destination):
    observer, writer = cluster.start_session(timeout_s=5), cluster.start_session(timeout_s=5, concurrency=256)
    writer.require_success("stat", path="/")
    importer = cluster.start_command(
        f"import - {destination}", stdin=subprocess.PIPE, stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL
    )
    threading.Thread(target=write_listing, args=[importer.stdin], daemon=True).start()
    if not wait_until(lambda: observer.execute_request("stat", path=f"{destination}/p0/d5")["ok"], 20, 0.002):
        raise TriggerNotReached("the import created no striped directory within 20 s")
    if IS_CONTROL:
        importer.wait(60)
    for parent in range(PARENT_COUNT):
        writer.send_request("setxattr", path=f"{destination}/p{parent}", **LARGE_ACL)
    success_count = sum(writer.receive_reply()["ok"] for _ in range(PARENT_COUNT))
    wait_until(lambda: importer.poll() is not None or cluster.list_panics(), 3)
    print(
        f"{destination}: {success_count} setxattr calls succeeded, import exit code {importer.poll()}, {len(cluster.list_panics())} panics"
    )
    importer.kill()


def main():
    with Cluster(shard_count=3) as cluster:
        cluster.run_command("fs create /s1/saved")
        for attempt in range(3 if IS_CONTROL else MAX_ATTEMPT_COUNT):
            run_attempt(cluster, f"/imported{attempt}")
            if cluster.list_panics():
                break
        else:
            print("pass: no server panicked")
            return 0

        print("first panic:", cluster.list_panics()[0])
        for process in cluster.processes:
            process.kill()
        time.sleep(5)
        cluster.run_command("cluster down", check=False)
        panic_count = len(cluster.list_panics())
        result = cluster.run_command("cluster up --timeout 20", check=False)
        print(f"all clients ended; `cluster down`, then `cluster up` exited with {result.returncode}")
        time.sleep(20)
        session, outcomes = cluster.start_session(timeout_s=2), []
        for _ in range(20):
            outcomes.append(session.execute_request("stat", path="/s1/saved").get("error", "ok"))
            time.sleep(0.5)
        print(f"stat of a file on shard 1 with a timeout of 2 s, from 20 s after the restart: {outcomes}")
        print(f"panics after the restart: {len(cluster.list_panics()) - panic_count}")
        print(cluster.run_command("cluster status", check=False).stdout)
        return 1


run_reproducer(main)
