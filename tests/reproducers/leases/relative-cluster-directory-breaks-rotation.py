# Bug: OTHER-79
# Seconds: 10
# Cores: 1
"""A library client that was given a relative cluster directory stops at a rotation if its process has called `chdir`.

As in bindings.md, the client is `flushline.Client("cluster")`. The process then changes its working directory. The
operator rotates the secrets, and the cluster directory has the new files before `--finish`.
Expected (secrets.md, Rotation; manual/access.md): a running client reads the new files by itself and gets no error.
With --control the process keeps its working directory.
"""

import errno
import os

import flushline

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def detect_bug():
    with Cluster(disk="file") as cluster:
        os.chdir(cluster.directory)
        client = flushline.Client("cluster", timeout_s=15)
        client.create("/s0/before")
        if not IS_CONTROL:
            os.mkdir("job")
            os.chdir("job")
        cluster.run_command("cluster rotate-secrets")
        client.create("/s0/during")
        cluster.run_command("cluster rotate-secrets --finish")
        try:
            client.create("/s0/after")
        except OSError as error:
            print(f"after the rotation: create gives {errno.errorcode[error.errno]}: {error}")
            return True
        return False


run_reproducer(detect_bug)
