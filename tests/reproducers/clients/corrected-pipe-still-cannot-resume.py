# Bug: OTHER-29
# Seconds: 5
# Cores: 0.5
"""A piped import refuses its repetition if the correction, or the source, changes one of the first 128 inodes.

Expected (O36, O39; import.md: "Correct it and repeat the command"): the repetition finishes.
--control: the listings are read from a file.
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


def format_record(path, kind="file", **fields):
    return json.dumps(dict(path=path, kind=kind, **fields)) + "\n"


def main():
    with Cluster(disk="file") as cluster:
        files = [format_record(f"f{index}") for index in range(3000)]
        assert import_lines(cluster, files, "/source").returncode == 0, "the first import failed"
        old_export = cluster.run_command("export /source").stdout.splitlines(keepends=True)
        # This changes the mtime of the root record.
        cluster.run_command("fs create /source/new")
        new_export = cluster.run_command("export /source").stdout.splitlines(keepends=True)
        cases = {
            "/duplicate": (files[:10] + [format_record("f0", size=5)], files[:10]),
            "/stripes": ([format_record("d", "directory", stripes=2)], [format_record("d", "directory")]),
            "/interrupted-export": (old_export[:2500], new_export),
        }
        failure_count = 0
        for path, (invalid, corrected) in cases.items():
            first_code = import_lines(cluster, invalid, path).returncode
            assert first_code != 0, f"{path}: the invalid listing was imported"
            result = import_lines(cluster, corrected, path)
            print(f"{path}: exit codes {first_code} and {result.returncode}: {result.stderr.strip()}")
            failure_count += result.returncode != 0
        return failure_count > 0


run_reproducer(main)
