# Bug: LOSS-85
# Seconds: 8
# Cores: 0.5
"""After Ctrl-C during Python's `fsync()`, the next `fsync()` and `close()` succeed although a provisional create is lost.

The C call consumes the loss and returns EIO. Python then runs the signal handler, whose exception discards that result.
Trigger: a handler raises while `fsync()` waits for a failover, in which the replay of the create conflicts.
Expected (`Client.fsync`, `Client.close`): one of the calls raises EIO. The control sends no SIGINT.
"""

import json
import signal
import subprocess
import sys
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer

JOB = """
import signal, sys
import flushline
signal.signal(signal.SIGINT, signal.default_int_handler)
client = flushline.Client(sys.argv[1], is_async=True)
client.create("/s0/first")
client.fsync()
print(flush=True)
input()
print(client.create("/s0/result").id, flush=True)
try:
    client.fsync()
except KeyboardInterrupt as error:
    print("interrupted; context:", error.__context__)
    client.fsync()
client.close()
print("closed")
"""


def detect_bug():
    with Cluster() as cluster:
        command = [sys.executable, "-c", JOB, cluster.cluster_directory]
        job = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        cluster.processes.append(job)
        job.stdout.readline()
        cluster.inject_fault("stall-flush")
        print(file=job.stdin, flush=True)
        inode_id = int(job.stdout.readline())
        cluster.inject_fault("power-off --strategy lose-all")
        time.sleep(0.3)
        if not IS_CONTROL:
            job.send_signal(signal.SIGINT)
        job.send_signal(signal.SIGSTOP)
        cluster.inject_fault("power-on")
        require(cluster.run_command("fs create /s0/result", check=False).returncode == 0, "the create has survived")
        job.send_signal(signal.SIGCONT)
        output = job.communicate(timeout=60)[0]
        print(f"the job printed {output!r} and exited with {job.returncode}")
        assert int(json.loads(cluster.run_command("fs stat /s0/result").stdout)["id"]) != inode_id
        if "closed" in output:
            print("close() succeeded, but /s0/result is not the job's file")
        return "closed" in output


run_reproducer(detect_bug)
