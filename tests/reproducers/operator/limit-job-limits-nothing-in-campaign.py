# Bug: WRONG-117
# Expected failure: `limit-job` succeeded, but 100 stats took 0\.
# Seconds: 20
# Cores: 0.5
"""`cluster limit-job` on the directory of a running campaign exits with 0, but the agents of a campaign never pass the limit to their
servers.

Expected: the command is refused, or 100 stats at 20 per second take about 5 s. With --control, `cluster up` starts the cluster.
"""

import pathlib
import time

from operator_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer, wait_until

CAMPAIGN = """
cluster = { shards = 1, replicas = 1 }
namespace.files = 100
load = { clients = 1, ops_per_s = 10 }
phases = [{ duration_s = 60 }]
"""


def test_limit():
    cluster = Cluster()
    if IS_CONTROL:
        cluster.run_command("cluster up --shards 1 --replicas 1 --capacity-gib 1")
    else:
        pathlib.Path("campaign.toml").write_text(CAMPAIGN)
        cluster.start_command("run campaign.toml --output run")
        paths = require(wait_until(lambda: list(pathlib.Path("run").glob("**/deployment.toml")), 30), "the run did not start")
        cluster.directory = paths[0].parent.absolute()
        time.sleep(3)
    if cluster.run_command("cluster limit-job uid:77 20", check=False).returncode:
        return False
    time.sleep(2)
    # These reads change nothing that the campaign's checker follows.
    requests = [{"op": "stat", "path": "/", "caller": {"uid": 77, "gid": 77, "groups": []}}] * 100
    start = time.monotonic()
    cluster.run_batch(requests, "--no-leases")
    duration_s = time.monotonic() - start
    print(f"`limit-job` succeeded, {'but' if duration_s < 2 else 'and'} 100 stats took {duration_s:.1f} s")
    return duration_s < 2


run_reproducer(test_limit)
