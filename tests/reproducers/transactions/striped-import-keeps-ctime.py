# Bug: WRONG-10
# Race: a stat must come between two calls of the import
# Seconds: 10
# Cores: 2
"""A change on any stripe changes the ctime of a striped directory.

`flushline import` fills a striped directory while another client polls it with stat. All clocks are correct. One
import request is lost, so its retransmission executes after a later call on another stripe.

Expected: two stats with different sizes have different ctimes.
With the bug: an import call does not raise its stripe's change count. If another stripe already has a later ctime,
the directory gains entries and keeps both its ctime and its mtime.
With --control the directory is not striped.
"""

import json
import subprocess

from reproducer import IS_CONTROL, TriggerNotReached, run_reproducer
from transactions_support import Cluster

SHARD_COUNT, FILE_COUNT, IMPORT_COUNT = 4, 100, 12


def main():
    with Cluster(SHARD_COUNT, options="--allow-faults") as cluster:
        records = [{"path": "d", "kind": "directory", "stripes": 1 if IS_CONTROL else SHARD_COUNT}]
        records += [{"path": f"d/f{index}", "kind": "file"} for index in range(FILE_COUNT)]
        listing_path = cluster.directory / "listing.jsonl"
        listing_path.write_text("".join(json.dumps(record) + "\n" for record in records))
        observer, change_count, violations = cluster.start_session(), 0, []
        for index in range(IMPORT_COUNT):
            cluster.run_command(f"fault drop import --shard {index % SHARD_COUNT} --replica leader")
            importer = cluster.start_command(
                f"import {listing_path} /i{index}", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
            )
            previous = None
            while importer.poll() is None:
                current = observer.execute_request("stat", path=f"/i{index}/d")
                if not current["ok"]:
                    continue
                if previous and previous["size"] != current["size"]:
                    change_count += 1
                    if previous["ctime_ns"] == current["ctime_ns"]:
                        violations.append(
                            f"size {previous['size']} -> {current['size']} with ctime_ns {current['ctime_ns']}"
                        )
                previous = current
            cluster.run_command(f"fault restore-network --shard {index % SHARD_COUNT} --replica all")
        if change_count == 0:
            raise TriggerNotReached("no stat observed a change of the size")
        print(f"{len(violations)} of {change_count} observed changes kept the ctime", *violations[:3], sep="\n")
        return int(bool(violations))


run_reproducer(main)
