# Bug: OTHER-25
# Seconds: 2
# Cores: 0.5
"""A piped import that ends with exit code 2 cannot be repeated once its listing is corrected.

Expected (import.md: "Correct it and repeat the command", "resumes with a complete one"): the repetition finishes.
With --control the listings are read from a file.
"""

import json
import os

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def import_lines(cluster, lines, path):
    if not IS_CONTROL:
        return cluster.run_command(f"import - {path}", check=False, input="".join(lines))
    source = os.path.join(cluster.directory, "listing.jsonl")
    with open(source, "w") as file:
        file.writelines(lines)
    return cluster.run_command(f"import {source} {path}", check=False)


def detect_bug():
    with Cluster(disk="file") as cluster:
        files = [json.dumps({"path": f"f{index}", "kind": "file"}) + "\n" for index in range(3000)]
        link = '{"path":"link","kind":"hardlink","target":"%s"}\n'
        assert import_lines(cluster, files, "/source").returncode == 0, "the first import failed"
        export = cluster.run_command("export /source").stdout.splitlines(keepends=True)
        cases = {
            "/duplicate": (files[:10] + files[:1], files[:10]),
            "/link": (files[:10] + [link % "absent"], files[:10] + [link % "f1"]),
            "/gap": (export[:100] + export[110:], export),
        }
        failure_count = 0
        for path, (invalid, corrected) in cases.items():
            exit_code = import_lines(cluster, invalid, path).returncode
            if exit_code != 2:
                print(f"{path}: the invalid listing gave exit code {exit_code}")
                continue
            result = import_lines(cluster, corrected, path)
            print(f"{path}: exit code {result.returncode}: {result.stderr.strip()}")
            failure_count += result.returncode != 0
        return failure_count > 0


run_reproducer(detect_bug)
