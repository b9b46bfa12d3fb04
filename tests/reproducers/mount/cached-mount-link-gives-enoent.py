# Bug: WRONG-60
# Race: a reply with the file's attributes must overlap an unlink
# Seconds: 12
# Cores: 2
"""On a caching mount, link() of a file that always exists fails with ENOENT while another process removes another link of it.

Two processes each link the file and remove their link, one by unlink and one by a rename onto it. A third lists its directory.
--control: each process has its own source, and nobody lists them.
"""

import collections
import os
import time

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer

DURATION_S = 8


def repeat_links(source, target, is_replaced):
    results, deadline = collections.Counter(), time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        error = try_call(os.link, source, target)
        results[error or "ok"] += 1
        if not error:
            if is_replaced:
                os.mknod(f"{target}.new")
                os.rename(f"{target}.new", target)
            os.unlink(target)
    print(f"results of link: {dict(results)}")
    return int(set(results) != {"ok"})


def repeat_listings(path):
    while True:
        os.listdir(path)


def main():
    with Cluster() as cluster:
        root, pids = f"{cluster.start_mount()}/s0", []
        os.mkdir(f"{root}/inputs")
        for index in range(2):
            os.mknod(f"{root}/inputs/{index}")
            os.mkdir(f"{root}/job-{index}")
        if not IS_CONTROL:
            cluster.start_child(lambda: repeat_listings(f"{root}/inputs"))
        for index in range(2):
            arguments = f"{root}/inputs/{index if IS_CONTROL else 0}", f"{root}/job-{index}/input", index == 1
            pids.append(cluster.start_child(lambda arguments=arguments: repeat_links(*arguments)))
        return max([cluster.wait_for_child(pid) for pid in pids])


run_reproducer(main)
