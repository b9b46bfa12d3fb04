# Bug: HANG-125
# Expected failure: the link carried \d+ MiB for \d+ MiB of names, (\d\d|[2-9])\.\d times as much
# Seconds: 50
# Cores: 2
"""When many clients saturate a leader's link with listings, their retransmissions take most of it, and calls time out.

200 clients each list a directory of 1,000 long names five times, one call at a time. The link of the server carries
125 Mbit/s, which per client equals 2.5 Gbit/s for 4,000. There is no fault. A page takes longer than the retransmission
timeout, so each client repeats its request, and the leader appends a complete copy of the page to the same TCP
connection. The next call waits behind those copies, and is repeated even more often.
Expected (limits.md, Retransmissions: no repetition "on a slow link"): the link carries less than twice the names, and
no call fails. With --control 10 clients make the same calls, so that a page takes less than that timeout.
"""

import os
import time

from clients_support import Cluster
from overload_helpers import ClientPool
from reproducer import IS_CONTROL, require, run_reproducer, run_shell

CLIENT_COUNT = 10 if IS_CONTROL else 200
LISTING_COUNT, NAME_COUNT, NAME_BYTES, MTU, MAX_AMPLIFICATION = 1000, 1000, 200, 9000, 2


def count_link_bytes():
    """Returns the bytes that the loopback device has delivered, less an upper bound on those that TCP has repeated."""
    names, values = (line.split() for line in open("/proc/net/snmp") if line.startswith("Tcp:"))
    delivered_bytes = next(int(line.split(":")[1].split()[0]) for line in open("/proc/net/dev") if "lo:" in line)
    return delivered_bytes - MTU * int(values[names.index("RetransSegs")])


def detect_bug():
    run_shell(f"ip link set lo mtu {MTU}")
    with Cluster(disk="file", options="--replicas 1") as cluster:
        paths = [f"/s0/{os.urandom(NAME_BYTES // 2).hex()}" for _ in range(NAME_COUNT)]
        cluster.run_command(["fs", "create", *paths])
        pool = ClientPool(cluster, CLIENT_COUNT, "--no-leases")
        pool.send_requests(lambda index: [{"op": "stat", "path": "/s0"}])
        require(pool.wait_for_replies(60), "the clients have not connected")
        # The queue is long enough that the link loses few packets.
        run_shell("tc qdisc add dev lo root tbf rate 125mbit burst 256kb latency 200ms")
        old_bytes, start_time = count_link_bytes(), time.monotonic()
        pool.send_requests(lambda index: [{"op": "readdir", "path": "/s0"}] * (LISTING_COUNT // CLIENT_COUNT))
        pool.wait_for_replies(45, interval_s=2)
        duration_s, link_bytes, errors = time.monotonic() - start_time, count_link_bytes() - old_bytes, pool.count_errors()
        run_shell("tc qdisc delete dev lo root")
        listing_count = pool.count_replies() - CLIENT_COUNT - sum(errors.values())
        name_bytes = max(listing_count, 1) * NAME_COUNT * NAME_BYTES
        print(
            f"{listing_count} of {LISTING_COUNT} listings succeeded in {duration_s:.0f} s; errors {errors}; the link carried "
            f"{link_bytes >> 20} MiB for {name_bytes >> 20} MiB of names, {link_bytes / name_bytes:.1f} times as much"
        )
        return link_bytes >= MAX_AMPLIFICATION * name_bytes


run_reproducer(detect_bug)
