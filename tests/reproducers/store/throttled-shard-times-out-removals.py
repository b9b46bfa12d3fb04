# Bug: HANG-88
# Seconds: 95
# Cores: 1
"""A nearly full shard with two healthy replicas lets removals time out, for the snapshot of a follower on a slow link.

The host filesystem is full, and the shard has 120 MB. One follower returns with an empty disk elsewhere, behind a link of
12 Mbit/s. A client changes modes, 500 at a time. The second transfer throttles the shard to about 11 such calls per second,
and another client's unlink waits behind them. Expected: it succeeds. With --control the follower stays down.
"""

import contextlib
import pathlib
import re
import subprocess
import threading
import time

from reproducer import IS_CONTROL, run_reproducer, run_shell
from store_support import Session, create_files, fill_filesystem, mount_tmpfs, print_event, start_cluster

FILE_COUNT, CHANGED_COUNT, CONCURRENCY = 8000, 7000, 500


def shape_follower():
    """Sends the packets to each TCP port of the server s0r2 through the slow class."""
    ports = set()
    while True:
        for line in subprocess.check_output(["ss", "-tanpH"], text=True).splitlines():
            with contextlib.suppress(OSError, TypeError):
                command = pathlib.Path(f"/proc/{re.search(r'pid=([0-9]+)', line)[1]}/cmdline").read_text()
                port = line.split()[3].rsplit(":", 1)[1]
                if ("s0r2" in command or "--replica\0002" in command) and port not in ports:
                    ports.add(port)
                    run_shell(f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1")
        time.sleep(0.1)


def change_modes(session):
    with contextlib.suppress(EOFError):
        while True:
            for start in range(0, CHANGED_COUNT, CONCURRENCY):
                indexes = range(start, start + CONCURRENCY)
                replies = session.execute_requests(
                    [{"op": "setattr", "path": f"/f{it}", "mode": "600"} for it in indexes]
                )
                if errors := {reply.get("error") for reply in replies} - {None}:
                    print_event("chmod errors:", errors)
                time.sleep(1)


def shows_bug():
    with mount_tmpfs(800) as mountpoint, start_cluster("--shards 1 --allow-faults", mountpoint) as cluster:
        cluster.inject_fault("kill", 2)
        assert not create_files(Session(cluster), range(FILE_COUNT)), "the creation of the files failed"
        time.sleep(3)
        path = cluster.get_disk_path(2)
        run_shell(f"truncate -r {path} follower.disk; ln -sf $PWD/follower.disk {path}")
        fill_filesystem(mountpoint)
        run_shell("tc qdisc add dev lo root handle 1: htb; tc class add dev lo parent 1: classid 1:1 htb rate 12mbit")
        threading.Thread(target=shape_follower, daemon=True).start()
        if not IS_CONTROL:
            cluster.inject_fault("power-on", 2)
        time.sleep(4)
        threading.Thread(target=change_modes, args=[Session(cluster, 30, CONCURRENCY)], daemon=True).start()
        session, end_time, max_duration_s = Session(cluster, 30), time.monotonic() + 70, 0
        for index in range(CHANGED_COUNT, FILE_COUNT):
            start_time = time.monotonic()
            reply = session.execute_request("unlink", path=f"/f{index}")
            max_duration_s = max(max_duration_s, time.monotonic() - start_time)
            if not reply["ok"] or time.monotonic() > end_time:
                break
            time.sleep(1)
        transfer_count = cluster.read_log(2).count("receiving a snapshot")
        print(cluster.format_status())
        print_event(
            f"{transfer_count} transfers; the longest unlink took {max_duration_s:.1f} s, and the last returned {reply}"
        )
        return not reply["ok"]


run_reproducer(shows_bug)
