# Bug: OTHER-8
# Seconds: 5
# Cores: 1
"""`import` refuses listings in documented forms, although every record is far below 1 MiB.

1. An array on one line, as `jq -c -s .` or Python's json.dump writes it, once the whole array exceeds 1 MiB.
2. A record as `jq .` prints it, with a binary extended attribute of over 1,000 bytes (one line per byte).
Expected (import.md, Listings): both import. With --control the array and the attribute are smaller.
"""

import json

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def detect_bug():
    with Cluster(disk="file") as cluster:
        file_count, value_length = (1000, 100) if IS_CONTROL else (10_000, 1568)
        cluster.import_records(({"path": f"f{index}", "kind": "file"} for index in range(file_count)), "/many")
        cluster.import_records(
            [{"path": "f", "kind": "file", "xattrs": [["trusted.lov", [208] * value_length]]}], "/binary"
        )
        listings = {
            "array": json.dumps(cluster.export_records("/many")),
            "indented": "\n".join(json.dumps(record, indent=2) for record in cluster.export_records("/binary")),
        }
        results = {
            name: cluster.run_command(f"import - /{name}", check=False, input=text) for name, text in listings.items()
        }
        for name, result in results.items():
            print(f"{name} ({len(listings[name])} bytes): exit code {result.returncode} {result.stderr.strip()}")
        return any(result.returncode for result in results.values())


run_reproducer(detect_bug)
