# Bug: OTHER-30
# Expected failure: ^files read: \['stat', 'status', 'uid_map'\]
# Seconds: 5
# Cores: 1.5
"""To end the deadlock of HANG-72, the mount reads the `stat` file of the last setattr's caller.

Expected (X10): it reads only `status` and `uid_map`.
--control: that caller sleeps.
"""

import re
import signal
import subprocess
import time

from fsetxattr_support import is_fsetxattr_delayed, use_cpu
from mount_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer


def main():
    with Cluster(disk="file") as cluster:
        mount, trace_path = cluster.start_mount(), f"{cluster.directory}/trace"
        tracer = subprocess.Popen(f"strace -qq -f -y -e trace=read -o {trace_path} -p {mount.process.pid}".split())
        time.sleep(1)
        is_fsetxattr_delayed(cluster, mount, signal.pause if IS_CONTROL else use_cpu)
        tracer.terminate()
        tracer.wait()
        reads = re.findall(r"</proc/(\d+)/(?:task/\d+/)?(\w+)>", open(trace_path).read())
        names = {name for pid, name in reads if int(pid) != mount.process.pid}
        require("status" in names, "the trace lacks the read of `status`")
        print(f"files read: {sorted(names)}")
        return bool(names - {"status", "uid_map"})


run_reproducer(main)
