# Bug: LOSS-35
# Race: the rotation must fall within the listing of the first `data`
# Seconds: 20
# Cores: 2
"""An import exits with 0 and omits a whole subtree if two of its ancestors exchange their names meanwhile.

The source has daily.0/data and daily.1/data with different files. During the import, three renames rotate daily.0 and
daily.1. No file is created or removed. Expected (O34, LOSS-24): every file is imported, or the import reports an
omission and exits with 5. With --control the rotation precedes the import.
"""

import pathlib
import subprocess

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer, wait_until

FILE_COUNT = 60_000


def rotate_directories(source):
    for old_name, new_name in ("daily.1", "oldest"), ("daily.0", "daily.1"), ("oldest", "daily.0"):
        (source / old_name).rename(source / new_name)


def detect_bug():
    with Cluster(disk="file") as cluster:
        source, expected_names = pathlib.Path(cluster.directory) / "source", set()
        for day in range(2):
            directory = source / f"daily.{day}/data"
            directory.mkdir(parents=True)
            for index in range(FILE_COUNT):
                (directory / f"day{day}-{index}").touch()
                expected_names.add(f"day{day}-{index}")
        if IS_CONTROL:
            rotate_directories(source)
        session = cluster.start_batch()
        process = cluster.start_command(f"import {source} /s0/copy", stderr=subprocess.PIPE, text=True)

        def count_imported_files():
            replies = [session.execute_request("stat", path=f"/s0/copy/daily.{day}/data") for day in range(2)]
            return sum(reply.get("size", 0) for reply in replies)

        require(wait_until(count_imported_files, 30, 0.001), "the import did not start")
        if not IS_CONTROL:
            rotate_directories(source)
        error = process.communicate(timeout=120)[1]
        names = {record["path"].rpartition("/")[2] for record in cluster.export_records("/s0/copy")}
        missing_count = len(expected_names - names)
        print(f"the import exited with {process.returncode}: {error.strip()[-300:]}")
        if missing_count and process.returncode == 0:
            print(f"{missing_count} of {len(expected_names)} files are missing without a report")
        return missing_count and process.returncode == 0


run_reproducer(detect_bug)
