# Bug: OTHER-33
# Race: the output must block while a call is between its two steps
# Seconds: 15
# Cores: 0.5
"""`fs batch --concurrency` drops mutations with EAGAIN on a healthy cluster if its reader pauses for longer than --timeout.

Expected (C10, C13, S40): every setattr executes. The exit code is 0 either way.
--control: the output is read at once.
"""

import collections
import json
import subprocess
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

FILE_COUNT, REQUEST_COUNT, TIMEOUT_S = 300, 12_000, 2


def main():
    with Cluster(disk="file") as cluster:
        cluster.run_command(["fs", "create", *(f"/s0/f{index}" for index in range(FILE_COUNT))])
        input_path = f"{cluster.directory}/requests"
        with open(input_path, "w") as file:
            for index in range(REQUEST_COUNT):
                print(json.dumps({"op": "setattr", "path": f"/s0/f{index % FILE_COUNT}", "mode": "600"}), file=file)
        command = f"fs batch --concurrency 64 --timeout {TIMEOUT_S}"
        process = cluster.start_command(command, stdin=open(input_path), stdout=subprocess.PIPE)
        errors = collections.Counter()
        for index, line in enumerate(process.stdout):
            errors[json.loads(line).get("error", "ok")] += 1
            if index % 4000 == 0 and not IS_CONTROL:
                time.sleep(2 * TIMEOUT_S)
        print(f"replies: {dict(errors)}; exit code {process.wait()}")
        return errors["ok"] != REQUEST_COUNT


run_reproducer(main)
