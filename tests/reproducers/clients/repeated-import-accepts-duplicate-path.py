# Bug: OTHER-55
# Seconds: 5
# Cores: 0.5
"""The repetition of an import accepts the invalid listing that the first attempt refused, and drops one record silently.

The listing has one path twice, beyond its first 2,048 entries. A resumed import takes every existing name for its own.
Expected (O39): exit code 2 in each attempt, until the listing is corrected.
--control: both records are among the first 2,048 entries.
"""

import json

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def main():
    with Cluster(disk="file") as cluster:
        records = [{"path": f"file{index}", "kind": "file", "size": 1} for index in range(5000)]
        records.insert(100 if IS_CONTROL else 4000, {"path": "file0", "kind": "file", "size": 2})
        listing = "".join(json.dumps(record) + "\n" for record in records)
        results = [cluster.run_command("import - /copy", False, input=listing) for _ in range(2)]
        for result in results:
            print(f"exit code {result.returncode}: {result.stderr.strip()}")
        return results[1].returncode == 0


run_reproducer(main)
