# Bug: WRONG-26
# Seconds: 5
# Cores: 1
"""PATH is created or must be empty, and an import keeps owners, modes and sizes.

A piped listing is cut off, which leaves an unfinished import. A listing of another tree is then piped to the same
PATH.
Expected: a refusal, or exactly the second tree. With --control the second listing is a file.
"""

import pathlib
import subprocess

from operator_support import Cluster
from reproducer import BINARY, IS_CONTROL, run_reproducer, wait_until


def run_scenario():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 2 --replicas 1 --capacity-gib 1")
    for command in (
        "mkdir /first",
        "create /first/config",
        "chmod 666 /first/config",
        "create /first/only-first",
        "mkdir /second",
        "create /second/config",
        "chmod 600 /second/config",
        "create /second/only-second",
    ):
        cluster.run_command(f"fs {command}", is_quiet=True)
    cluster.run_batch(
        [{"op": "create", "path": f"/first/only-first-{index}"} for index in range(3000)], "--concurrency 256"
    )
    first, second = (cluster.run_command(f"export /{name}", is_quiet=True).stdout for name in ("first", "second"))

    def import_listing(name, text):
        pathlib.Path(name).write_text(text)
        return cluster.run_command(f"import {name if IS_CONTROL else '-'} /target", False, text).returncode

    importer = subprocess.Popen(
        [BINARY, "import", "-", "/target", "--cluster", cluster.directory], stdin=subprocess.PIPE, text=True
    )
    cluster.processes.append(importer)
    importer.stdin.write("".join(first.splitlines(True)[:-1]))
    importer.stdin.flush()
    assert wait_until(lambda: not cluster.run_command("fs stat /target/config", False, is_quiet=True).returncode, 10), (
        "nothing was imported"
    )
    importer.stdin.close()
    assert importer.wait() == 2, "the truncated listing was accepted"
    exit_code = import_listing("second.jsonl", second)
    listing, config = cluster.run_batch(
        [{"op": "readdir", "path": "/target"}, {"op": "stat", "path": "/target/config"}]
    )
    print(f"/target has {len(listing['names'])} names, and config has mode {config['mode']}")
    return exit_code == 0 and (sorted(listing["names"]) != ["config", "only-second"] or int(config["mode"], 8) != 0o600)


run_reproducer(run_scenario)
