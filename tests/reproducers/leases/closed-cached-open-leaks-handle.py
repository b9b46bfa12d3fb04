# Bug: OTHER-80
# Seconds: 15
# Cores: 0.5
"""A cached open that is closed while its handle is being saved leaks that handle if the process then exits.

A session opens /s0/input from its cache. The flushes stall for 3 s. After 1.5 s the session closes the file, which
succeeds, and its input ends. Another client then removes the file.
Expected (client.md, Errors: "A `close` always releases its handle"): the inode is freed. With --control the session has
--no-leases.
"""

import threading
import time

import flushline

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer, wait_until


def is_freed(client, inode_id):
    try:
        return not client.stat(inode_id)
    except FileNotFoundError:
        return True


def detect_bug():
    with Cluster() as cluster, flushline.Client(cluster.cluster_directory, uses_leases=False) as client:
        inode_id = client.create("/s0/input").id
        session = cluster.start_batch("--no-leases" if IS_CONTROL else "")
        if not IS_CONTROL:
            cluster.lease_file(session, "/s0/input")
        handle = session.require_success("open", path="/s0/input")["handle"]
        open_time = time.monotonic()
        cluster.inject_fault("stall-flush")
        require(time.monotonic() - open_time < 0.9, "the handle may be saved")
        timer = threading.Timer(3, cluster.inject_fault, ["resume-flush"])
        timer.start()
        time.sleep(1.5)
        print("close:", session.require_success("close", handle=handle))
        session.process.stdin.close()
        assert session.process.wait() == 0
        timer.join()
        client.unlink("/s0/input")
        if wait_until(lambda: is_freed(client, inode_id), 8):
            return False
        print("the removed file still exists 8 s later:", client.stat(inode_id))
        return True


run_reproducer(detect_bug)
