# Bug: LOSS-83
# Seconds: 8
# Cores: 1
"""A user replaces old files by new ones while `python/examples/purge.py` is between its check and its removal.

A wrapper of the client makes each replacement just before the first mutation of the purge on that name.
Expected (its docstring): each new file keeps its name. With --control no file is replaced, and all are deleted.
"""

import os
import runpy
import time

import flushline

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

NAMES = ["a", "b", "c"]


class RacingClient:
    def __init__(self, client, user):
        self.client, self.user, self.new_ids = client, user, {}

    def __getattr__(self, method):
        def replace_and_call(*arguments):
            for name in {os.path.basename(argument) for argument in arguments if isinstance(argument, str)}:
                if name in NAMES and name not in self.new_ids and not IS_CONTROL:
                    self.new_ids[name] = self.user.create("/s0/temporary").id
                    self.user.rename("/s0/temporary", f"/s0/scratch/{name}")
            return getattr(self.client, method)(*arguments)

        return replace_and_call if method.startswith(("unlink", "rename")) else getattr(self.client, method)


def detect_bug():
    with Cluster() as cluster, flushline.Client(cluster.cluster_directory) as user:
        directory = user.mkdir("/s0/scratch").id
        for name in NAMES:
            user.setattr(user.create(f"/s0/scratch/{name}").id, mtime_ns=0)
        purge = runpy.run_path(os.path.join(os.environ["REPRODUCER_SOURCE"], "python/examples/purge.py"))
        with flushline.Client(cluster.cluster_directory, is_async=True) as client:
            racing_client = RacingClient(client, user)
            purge["purge_directory"](racing_client, "/s0/scratch", directory, [], time.time_ns() - 10**12)
        assert IS_CONTROL or len(racing_client.new_ids) == len(NAMES)
        remaining_ids = {entry.name: entry.id for entry in user.scandir(directory)}
        print(f"expected {racing_client.new_ids}, found {remaining_ids}")
        return remaining_ids != racing_client.new_ids


run_reproducer(detect_bug)
