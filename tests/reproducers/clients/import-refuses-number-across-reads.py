# Bug: OTHER-28
# Seconds: 3
# Cores: 0.5
"""`import` refuses a valid listing if one of its reads ends inside a number with an exponent.

Every record has the size 1.234567e+7. Expected (O38): all are imported. With --control the size is 12345670.
"""

import os

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

SIZE = "12345670" if IS_CONTROL else "1.234567e+7"
# An odd length, so that reads of any power of two end at every offset of a record.
RECORD_BYTES, RECORD_COUNT = 61, 70_000


def detect_bug():
    with Cluster(disk="file") as cluster:
        source = os.path.join(cluster.directory, "listing.jsonl")
        with open(source, "w") as file:
            file.writelines(
                f'{{"path":"f{index}","kind":"file","size":{SIZE}}}'.ljust(RECORD_BYTES - 1) + "\n"
                for index in range(RECORD_COUNT)
            )
        result = cluster.run_command(f"import {source} /tree", check=False)
        print(f"exit code {result.returncode}: {result.stderr.strip()}")
        return result.returncode != 0


run_reproducer(detect_bug)
