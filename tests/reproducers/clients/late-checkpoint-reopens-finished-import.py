# Bug: WRONG-36
# Race: the first attempt must be suspended before its last checkpoint
# Seconds: 10
# Cores: 1
"""A suspended import recreates the marker after its repetition has finished, so that the import is unfinished again.

The first attempt is suspended (as by Ctrl-Z), a second finishes with exit code 0, and the first continues. A user then
removes a file. Expected (O36, O37): a third attempt changes nothing and fails with EEXIST.
--control: the first attempt is killed instead of continued.
"""

import json
import signal
import subprocess
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer, wait_until

FILE_COUNT = 60_000


def main():
    with Cluster(disk="file") as cluster:
        source = f"{cluster.directory}/listing.jsonl"
        with open(source, "w") as file:
            file.write('{"path":".","kind":"directory","mode":"755"}\n')
            file.writelines(json.dumps({"path": f"f{index}", "kind": "file"}) + "\n" for index in range(FILE_COUNT))
        session, command = cluster.start_batch(), f"import {source} /tree"
        first = cluster.start_command(command, stdout=subprocess.DEVNULL)
        require(wait_until(lambda: session.execute_request("stat", path="/tree/f0")["ok"], 20, 0), "no entry appeared")
        first.send_signal(signal.SIGSTOP)
        cluster.run_command(command)
        assert session.require_success("listxattr", path="/tree")["names"] == [], "the second attempt left its marker"
        time.sleep(1.5)
        first.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
        print(f"the first attempt exited with {first.wait()}")
        print(f"extended attributes: {session.require_success('listxattr', path='/tree')['names']}")
        session.require_success("unlink", path="/tree/f7")
        session.require_success("setattr", path="/tree", mode="750")
        third = cluster.run_command(command, check=False)
        is_restored = session.execute_request("stat", path="/tree/f7")["ok"]
        mode = session.require_success("stat", path="/tree")["mode"]
        print(f"the third attempt exited with {third.returncode}; removed file restored: {is_restored}; mode {mode}")
        return is_restored


run_reproducer(main)
