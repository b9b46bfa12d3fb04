# Bug: VERDICT-74
# Seconds: 15
# Cores: 1
"""`failover-test` passes a service that keeps all its keys, never synced, in a mapped file outside its simulated disk.

A write through a mapping counts only if the mtime is after readiness, but a page that is already dirty does not update it.
Trigger: the service dirties the mapped page at its start, and writes only through the mapping. It reads with pread(2).
Expected: `inconclusive`. In the control, the service also writes with pwrite(2).
"""

import os
import pathlib

from harness_helpers import run_test_file
from reproducer import IS_CONTROL, require, run_reproducer

SERVER = """
import mmap, os, socket, struct, sys
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, 4096)
os.pread(descriptor, 1, 0)
state = mmap.mmap(descriptor, 4096)
state[16:20] = b"head"
log = open("log", "a", buffering=1)
listener = socket.create_server(("", 7000))
open("/run/ready", "w")
while True:
    with listener.accept()[0] as connection:
        count = struct.unpack("q", state[:8])[0] + (connection.recv(1) == b"+")
        state[:8] = struct.pack("q", count)
        if sys.argv[2] == "True":
            os.pwrite(descriptor, state[:8], 0)
        log.write("request\\n")
        os.fsync(log.fileno())
        connection.sendall(b"%d" % count)
"""
CLIENT = """
import os, socket, sys, time
def send_request(request):
    with socket.create_connection((os.environ["FLUSHLINE_PEERS"], 7000), 0.5) as connection:
        connection.sendall(request)
        return int(connection.recv(32))
while sys.argv[1] == "workload":
    try:
        print(send_request(b"+"))
    except (OSError, ValueError):
        pass
    time.sleep(0.02)
print(*range(1, send_request(b"?") + 1), sep="\\n")
"""
TEST = f"""
faults = [{{ kind = "power-loss", target = "cluster", count = 2, duration_s = 0.1 }}]
client = {{ workload = "python3 client.py workload", read = "python3 client.py read" }}
[nodes]
count = 1
filesystem = "ext4"
size_mib = 64
start = "python3 $FLUSHLINE_TEST_DIRECTORY/server.py $FLUSHLINE_TEST_DIRECTORY/state {IS_CONTROL}"
ready = "test -e /run/ready"
"""


def shows_bug():
    os.chmod(".", 0o755)
    pathlib.Path("server.py").write_text(SERVER)
    pathlib.Path("client.py").write_text(CLIENT)
    report = run_test_file("failover-test", "mapped", TEST)
    if report["verdict"] == "pass":
        print("false pass with state outside the disk")
        return True
    require("outside its simulated disk" in str(report.get("gaps")), f"the verdict is {report['verdict']}")
    return False


run_reproducer(shows_bug)
