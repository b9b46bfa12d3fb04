# Bug: HANG-23
# Race: the retransmissions must outgrow the link's queue
# Seconds: 90
# Cores: 1
"""`export` and `import` time out against healthy, idle shards if the client has a lossless link of 20 Mbit/s.

The client repeats requests on its TCP connections while they or their replies are still queued there, so the copies
fill the link. Only the client's packets are shaped, each direction separately. Without copies, 300,000 files need
about 30 MiB for an import and 60 MiB for an export, which is 13 s and 25 s at this rate.
Expected: both finish. With --control the link has 200 Mbit/s.
"""

import json
import os
import re
import subprocess
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer

RATE = "200mbit" if IS_CONTROL else "20mbit"
SHARD_COUNT = 3
CLIENT_GID = 4321
CLASSIFIER = f"""table inet shaping {{ chain output {{
    type filter hook output priority 0
    meta skgid {CLIENT_GID} ct mark set 1
    ct mark 1 ct direction original meta priority set 1:1
    ct mark 1 ct direction reply meta priority set 1:2
}}
}}
"""


def shape_client_traffic():
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    subprocess.run(
        ["tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb", "direct_qlen", "100000"], check=True
    )
    for direction in (1, 2):
        subprocess.run(
            f"tc class add dev lo parent 1: classid 1:{direction} htb rate {RATE} quantum 1500".split(), check=True
        )
    subprocess.run(["nft", "-f", "-"], input=CLASSIFIER, text=True, check=True)


def count_shaped_bytes():
    """Returns the bytes from and to the client."""
    output = subprocess.check_output(["tc", "-s", "class", "show", "dev", "lo"], text=True)
    return [int(count) for _, count in sorted(re.findall(r"htb 1:(\d).*\n Sent (\d+)", output))]


def detect_bug():
    with Cluster(SHARD_COUNT, disk="file") as cluster:
        listing_path = os.path.join(cluster.directory, "listing.jsonl")
        with open(listing_path, "w") as listing:
            for index in range(300_000):
                path = f"d{index // 1000}/tas_Amon_MPI-ESM1-2-HR_historical_r1i1p1f1_gn_185001-185412_{index}.nc"
                listing.write(json.dumps({"path": path, "kind": "file"}) + "\n")
        cluster.run_command(["import", listing_path, "/data"])
        shape_client_traffic()
        has_bug = False
        for command in (["export", "/data"], ["import", listing_path, "/copy"]):
            start, start_bytes = time.monotonic(), count_shaped_bytes()
            try:
                result = cluster.run_command(command, check=False, timeout=80, group=CLIENT_GID)
                exit_code, errors = result.returncode, result.stderr
            except subprocess.TimeoutExpired as error:
                exit_code, errors = "none", (error.stderr or b"").decode()
            sent_mib, received_mib = (
                (after - before) >> 20 for before, after in zip(start_bytes, count_shaped_bytes())
            )
            require(sent_mib + received_mib > 0, "the client's traffic was not shaped")
            last_lines = [line for line in errors.splitlines() if line.startswith(("error", "imported", "exported"))][
                -2:
            ]
            print(
                f"{command[0]}: exit code {exit_code} after {time.monotonic() - start:.0f} s, "
                f"{sent_mib} MiB sent, {received_mib} MiB received: {last_lines}"
            )
            has_bug |= exit_code != 0
        return has_bug


run_reproducer(detect_bug)
