# Bug: LOSS-84
# Seconds: 3
# Cores: 0.5
"""The Python library stores only a prefix of an extended attribute whose value is an array of wider elements.

The value is `array.array("d", ...)`. `os.setxattr` takes such a buffer whole.
Expected: `setxattr` and `create` store all bytes, or raise an exception. With --control the value is converted to `bytes`.
"""

import array

import flushline

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def detect_bug():
    bounds = array.array("d", [-90.0, 90.0, -180.0, 180.0])
    value = bytes(bounds) if IS_CONTROL else bounds
    with Cluster() as cluster, flushline.Client(cluster.cluster_directory) as client:
        try:
            client.create("/s0/grid.nc", xattrs={"user.initial": value})
            client.setxattr("/s0/grid.nc", "user.later", value)
        except (TypeError, ValueError) as error:
            print("refused:", error)
            return False
        stored_values = [client.getxattr("/s0/grid.nc", name) for name in ("user.initial", "user.later")]
        for stored in stored_values:
            print(f"stored {len(stored)} of {len(bytes(bounds))} bytes")
        return stored_values != [bytes(bounds)] * 2


run_reproducer(detect_bug)
