# Bug: SECURITY-48
# Race: an ACL is removed between the import's `fstat` of a file and its read of the extended attributes
# Seconds: 10
# Cores: 2
"""The source of an import is a mount, whose files lose their ACLs meanwhile.

Each file has the mode 600 and the ACL entry u:1002:rw, so its group bits show the mask rw-.
Expected (import.md): each copy has the mode 660 with the ACL, or the mode 600 without one.
With --control the imports follow the removal.
"""

import json
import os
from concurrent.futures import ThreadPoolExecutor

from mount_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

FILE_COUNT, ROUND_COUNT = 300, 6


def detect_bug():
    with Cluster(disk="file", replica_count=1) as cluster, ThreadPoolExecutor() as executor:
        os.mkdir(source := f"{cluster.start_mount()}/s0/source")
        for index in range(FILE_COUNT):
            os.mknod(f"{source}/{index}", 0o600)
        paths = " ".join(f"/s0/source/{index}" for index in range(FILE_COUNT))
        import_count = mixed_count = 0
        for _ in range(ROUND_COUNT):
            cluster.run_command(f"fs setfacl -m u:1002:rw {paths}")
            removal = executor.submit(cluster.run_command, f"fs setfacl -b {paths}")
            if IS_CONTROL:
                removal.result()
            is_last = False
            while not is_last:
                is_last, import_count = removal.done(), import_count + 1
                # Another clock of the source can cause a report about its directory, with exit code 5.
                assert cluster.run_command(f"import {source} /s0/copy{import_count}", check=False).returncode in (0, 5)
            removal.result()
        for index in range(1, import_count + 1):
            records = [json.loads(line) for line in cluster.run_command(f"export /s0/copy{index}").stdout.splitlines()]
            assert len(records) == FILE_COUNT + 1
            mixed_count += sum((record["mode"], "xattrs" in record) not in (("660", True), ("600", False)) for record in records[1:])
        print(f"{import_count} imports have {mixed_count} files in a state that their source never had")
        return mixed_count


run_reproducer(detect_bug)
