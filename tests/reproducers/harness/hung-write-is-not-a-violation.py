# Bug: VERDICT-61
# Seconds: 10
# Cores: 1
"""A register write that never returns after a fault is `inconclusive`, "because it invoked none", while reads go on.

Trigger: the write is invoked before the nodes are ready again, and the client waits for it without a timeout.
Expected: a `liveness` violation. In the control, the client gives the write up and invokes another.
"""

import os
import pathlib

from harness_helpers import run_test_file
from reproducer import IS_CONTROL, require, run_reproducer

# After its first reboot, the service answers reads but no write.
SERVER = """
import os, socket
is_read_only, parked = os.path.exists("started"), []
os.system("touch started")
listener = socket.create_server(("", 7000))
while True:
    connection = listener.accept()[0]
    request = connection.recv(32)
    if request == b"write" and is_read_only:
        parked.append(connection)
        open("/run/ready", "w")
        continue
    os.system("date > heartbeat && sync heartbeat")
    connection.sendall(b"null")
"""
CLIENT = """
import json, os, socket, sys, threading, time
def print_event(**fields):
    os.write(1, json.dumps(fields).encode() + b"\\n")
def run_process(function):
    while True:
        try:
            with socket.create_connection((os.environ["FLUSHLINE_PEERS"], 7000), 0.2) as connection:
                connection.settimeout(0.5 if function == "read" or sys.argv[1] == "True" else None)
                print_event(process=function, type="invoke", f=function)
                kind = "info"
                try:
                    connection.sendall(function.encode())
                    kind = "ok" if connection.recv(32) else kind
                finally:
                    print_event(process=function, type=kind)
        except OSError:
            pass
        time.sleep(0.02)
threading.Thread(target=run_process, args=["read"]).start()
run_process("write")
"""
TEST = f"""
faults = [{{ kind = "kill", target = "cluster", count = 1, duration_s = 0.1 }}]
schedule.recovery_timeout_s = 4
client.registers = "python3 client.py {IS_CONTROL}"
[nodes]
count = 1
filesystem = "ext4"
size_mib = 64
start = "rm -f /run/ready; test -e started || touch /run/ready; python3 $FLUSHLINE_TEST_DIRECTORY/server.py"
ready = "sleep 0.5; test -e /run/ready"
"""


def shows_bug():
    os.chmod(".", 0o755)
    pathlib.Path("server.py").write_text(SERVER)
    pathlib.Path("client.py").write_text(CLIENT)
    report = run_test_file("failover-test", "hung", TEST)
    require(report["verdict"] in ("inconclusive", "violation"), f"the verdict is {report['verdict']}")
    return report["verdict"] != "violation"


run_reproducer(shows_bug)
