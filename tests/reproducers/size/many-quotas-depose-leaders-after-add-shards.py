# Bug: HANG-129
# Expected failure: shard 0 had \d+ elections
# Seconds: 90
# Cores: 4
"""With many quotas, `add-shards` makes shard 0 lose one leader after another, without any fault.

A cluster with QUOTA_COUNT user quotas grows to 16 shards, while root, who has no quota, creates files on shard 0.
Shard 0 must keep its leader, and the creates must not stall. Instead its leader recalls every quota from every shard in
one iteration of its event loop, and is deposed meanwhile. Each successor does the same for the unfinished quotas.

The control sets 16 quotas.
"""

import concurrent.futures
import json
import os
import threading
import time

from reproducer import IS_CONTROL, run_reproducer, wait_until
from size_helpers import Cluster

QUOTA_COUNT = 16 if IS_CONTROL else int(os.environ.get("QUOTA_COUNT", "16_384"))
SHARD_COUNT = int(os.environ.get("SHARD_COUNT", "16"))
MAX_LATENCY_S = 1


def get_term(cluster):
    return max(replica["term"] for replica in cluster.get_shards()[0]["replicas"] if replica.get("term"))


def are_quotas_enforced(cluster):
    result = cluster.run_command("quota show --json", check=False)
    return not result.returncode and all(it["state"] == "enforced" for it in json.loads(result.stdout)["quotas"])


def shows_bug():
    with Cluster() as cluster:
        with concurrent.futures.ThreadPoolExecutor(24) as executor:
            commands = [f"quota set --user {1000 + index} --inodes 1000000" for index in range(QUOTA_COUNT)]
            list(executor.map(cluster.run_command, commands))
        session, latencies_s, is_finished = cluster.start_batch(), [], threading.Event()

        def create_files():
            while not is_finished.wait(0.02):
                start = time.monotonic()
                session.execute_request("create", path=f"/s0/{len(latencies_s)}")
                latencies_s.append(time.monotonic() - start)

        def create_limited_files():
            """The last quota is the last to be enforced again."""
            limited_session, uid = cluster.start_batch(), 999 + QUOTA_COUNT
            while not is_finished.wait(0.5):
                start, caller = time.monotonic(), {"uid": uid, "gid": uid, "groups": []}
                path = f"/new-shard/{len(limited_results)}" if is_grown.is_set() else f"/s0/limited-{len(limited_results)}"
                reply = limited_session.execute_request("create", path=path, caller=caller)
                limited_results.append((round(time.monotonic() - start, 1), reply.get("error", "ok")))

        limited_results, is_grown = [], threading.Event()
        writers = [threading.Thread(target=it, daemon=True) for it in (create_files, create_limited_files)]
        for writer in writers:
            writer.start()
        first_term, start = get_term(cluster), time.monotonic()
        cluster.run_command(f"cluster add-shards {SHARD_COUNT - 1}")
        cluster.run_command("fs mkdir -m 777 /new-shard --shard 1")
        is_grown.set()
        time.sleep(3)
        assert wait_until(lambda: are_quotas_enforced(cluster), 200, 2), "the quotas stay pending"
        is_finished.set()
        for writer in writers:
            writer.join()
        election_count = get_term(cluster) - first_term
        stalls_s = [round(latency_s, 1) for latency_s in latencies_s if latency_s > 0.3]
        print(f"{QUOTA_COUNT} quotas are enforced after {time.monotonic() - start:.0f} s; stalls in seconds: {stalls_s}")
        print(f"the slowest creates of a user with a quota: {sorted(limited_results)[-3:]}")
        print(f"shard 0 had {election_count} elections")
        return election_count > 0 and sum(stalls_s) > MAX_LATENCY_S


run_reproducer(shows_bug)
