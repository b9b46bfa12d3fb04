# Bug: VERDICT-60
# Seconds: 40
# Cores: 1
"""In `failover-test`, a signal makes sync(2) return without a flush, so a correct service loses acknowledged keys.

On Linux, sync(2) is never interrupted and has no error. Under the seccomp filter it ends with EINTR, which libc discards.
Trigger: a handler without SA_RESTART, as is each handler of Python, for a timer of 1 ms.
Expected: `pass`. In the control, the handler has SA_RESTART.
"""

import os
import pathlib

from harness_helpers import run_test_file
from reproducer import IS_CONTROL, require, run_reproducer

SERVER = """
import os, signal, socket, sys
signal.signal(signal.SIGALRM, lambda *_: None)
signal.siginterrupt(signal.SIGALRM, sys.argv[1] == "False")
signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
listener = socket.create_server(("", 7000))
open("/run/ready", "w")
os.makedirs("keys", exist_ok=True)
while True:
    with listener.accept()[0] as connection:
        key = connection.recv(32).decode()
        if key.isdigit():
            os.mkdir(f"keys/{key}")
            os.sync()
        connection.sendall(" ".join(os.listdir("keys") if key == "?" else [key]).encode())
"""
CLIENT = """
import contextlib, itertools, os, socket, sys, time
def send_request(request):
    with socket.create_connection((os.environ["FLUSHLINE_PEERS"], 7000), 0.5) as connection:
        connection.sendall(request.encode())
        return connection.makefile().read()
for key in map(str, itertools.count() if sys.argv[1] == "workload" else []):
    with contextlib.suppress(OSError):
        if send_request(key) == key:
            print(key)
    time.sleep(0.005)
print(*send_request("?").split(), sep="\\n")
"""
TEST = f"""
faults = [{{ kind = "power-loss", target = "cluster", count = 25, duration_s = 0.1 }}]
schedule = {{ min_healthy_s = 0.1, catch_up_timeout_s = 1, writeback_percent = 0 }}
client = {{ workload = "python3 client.py workload", read = "python3 client.py read" }}
[nodes]
count = 1
filesystem = "ext4"
size_mib = 64
start = "python3 $FLUSHLINE_TEST_DIRECTORY/server.py {IS_CONTROL}"
ready = "test -e /run/ready"
"""


def shows_bug():
    os.chmod(".", 0o755)
    pathlib.Path("server.py").write_text(SERVER)
    pathlib.Path("client.py").write_text(CLIENT)
    verdict = run_test_file("failover-test", "sync", TEST)["verdict"]
    require(verdict in ("pass", "violation"), f"the verdict is {verdict}")
    if verdict == "violation":
        print("false violation after an interrupted sync")
    return verdict == "violation"


run_reproducer(shows_bug)
