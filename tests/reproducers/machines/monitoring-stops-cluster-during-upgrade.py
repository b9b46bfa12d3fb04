# Bug: CRASH-6
# Race: a scrape must hold the lock when the new agent starts
# Seconds: 10
# Cores: 2
"""A metrics scrape during `cluster upgrade` ends the agent of a cluster on one machine, and all servers stay down.

It is a race, so the script repeats the upgrade beside continuous scrapes for up to 10 s. strace pauses each exporter
for 20 ms after its flock, as a preemption would. With --no-pause it runs without strace, for up to 60 s. With
--control nothing scrapes.
"""

import contextlib
import sys
import threading
import time
import urllib.request

from operator_support import Cluster
from reproducer import BINARY, IS_CONTROL, run_reproducer

HAS_PAUSE = "--no-pause" not in sys.argv
PAUSE_COMMAND = "-D -f -qq -o /dev/null --seccomp-bpf -e trace=flock -e inject=flock:delay_exit=20000"


def run_scenario():
    cluster, is_stopped = Cluster(), threading.Event()
    cluster.run_command("cluster up --shards 1 --replicas 1 --capacity-gib 1")
    headers = {"Authorization": "Bearer " + (cluster.directory / "monitor.token").read_text().strip()}

    def scrape_metrics(url):
        while not is_stopped.is_set():
            with contextlib.suppress(OSError):
                urllib.request.urlopen(urllib.request.Request(url, headers=headers)).read()

    for _ in range(0 if IS_CONTROL else 4):
        command = "cluster metrics --listen 127.0.0.1:0"
        exporter = (
            cluster.start_command(f"{PAUSE_COMMAND} {BINARY} {command}", "strace")
            if HAS_PAUSE
            else cluster.start_command(command)
        )
        url = exporter.stdout.readline().strip()
        threading.Thread(target=scrape_metrics, args=[url], daemon=True).start()
    deadline, upgrade_count, exit_code = time.monotonic() + (10 if HAS_PAUSE else 60), 0, 0
    while time.monotonic() < deadline and not exit_code:
        exit_code = cluster.run_command("cluster upgrade --timeout 3", False, is_quiet=True).returncode
        upgrade_count += 1
    is_stopped.set()
    print(
        f"{upgrade_count} upgrades, last exit code {exit_code}:",
        (cluster.directory / "logs/agent.log").read_text().splitlines()[-1],
    )
    return cluster.run_command("fs --timeout 3 stat /", False).returncode != 0


run_reproducer(run_scenario)
