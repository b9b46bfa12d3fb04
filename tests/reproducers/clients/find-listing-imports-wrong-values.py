# Bug: WRONG-12
# Seconds: 5
# Cores: 1
"""`import --format` succeeds with a wrong name or a wrong time.

1. An ignored directive before the path consumes the start of a path that contains the separator (`:` after %LF, and
`-` or `.` after %k, %b, %d, %C@ or %F), so `2020-01-01.nc` becomes `01.nc`.
2. GNU find prints a time before 1970 as floored seconds plus a positive fraction: -1.75 s is `-2.25`.
Expected (import.md): the names and times of the source, or a refusal. With --control the separator is a space and
the time is after 1970.
"""

import os
import subprocess

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

NAME = "2020-01-01.nc"


def detect_bug():
    with Cluster(disk="file") as cluster:
        source, session = os.path.join(cluster.directory, "source"), cluster.start_batch()
        mtime_ns = 1_750_000_000 * (1 if IS_CONTROL else -1)
        os.mkdir(source)
        open(os.path.join(source, NAME), "w").close()
        os.utime(os.path.join(source, NAME), ns=(0, mtime_ns))

        def import_listing(listing_format, path):
            listing = subprocess.run(
                ["find", source, "-printf", listing_format], check=True, capture_output=True, text=True
            )
            return (
                cluster.run_command(
                    ["import", "-", path, "--format", listing_format], False, input=listing.stdout
                ).returncode
                == 0
            )

        has_bug = False
        if import_listing("%y %k %P\\n" if IS_CONTROL else "%y-%k-%P\\n", "/names"):
            names = session.require_success("readdir", path="/names")["names"]
            print(f"source name {NAME}, imported {names}")
            has_bug |= names != [NAME]
        if import_listing("%y %T@ %P\\n", "/times"):
            imported_ns = int(session.require_success("stat", path=f"/times/{NAME}")["mtime_ns"])
            print(f"source mtime {mtime_ns} ns, imported {imported_ns} ns")
            has_bug |= imported_ns != mtime_ns
        return has_bug


run_reproducer(detect_bug)
