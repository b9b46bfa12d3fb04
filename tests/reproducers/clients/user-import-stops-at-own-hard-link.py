# Bug: OTHER-31
# Seconds: 3
# Cores: 0.5
"""A user's import stops with EACCES, in each repetition, at a hard link into an own directory without search permission.

Expected (O34, O35): the import finishes, as it does for the other entries of that directory.
--control: the directory has mode 700 instead of 600.
"""

import json
import os
import shutil

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def main():
    with Cluster(disk="file") as cluster:
        os.chmod(cluster.directory, 0o755)
        operator_directory, client_directory = cluster.cluster_directory, f"{cluster.directory}/client"
        os.mkdir(client_directory)
        for name in ["topology.toml", "client.token"]:
            os.chmod(shutil.copy(f"{operator_directory}/{name}", client_directory), 0o644)
        cluster.run_command("fs chmod 777 /s0")
        records = [
            {"path": "directory", "kind": "directory", "mode": "700" if IS_CONTROL else "600"},
            {"path": "directory/file", "kind": "file"},
            {"path": "link", "kind": "hardlink", "target": "directory/file"},
        ]
        options = {"input": "\n".join(map(json.dumps, records)), "user": 1000, "group": 1000, "extra_groups": []}
        cluster.cluster_directory = client_directory
        try:
            results = [cluster.run_command("import - /s0/tree", check=False, **options) for _ in range(2)]
        finally:
            cluster.cluster_directory = operator_directory
        print([(result.returncode, result.stderr.strip()) for result in results])
        return results[0].returncode not in (0, 5)


run_reproducer(main)
