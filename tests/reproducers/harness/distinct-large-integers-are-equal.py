# Bug: VERDICT-71
# Seconds: 15
# Cores: 1
"""`failover-test` takes two different integers above 2^53 for one register key or value.

An integer that is exactly a double is replaced by that double's shortest text, which is another integer.
Trigger: keys or values such as 2^60 and 2^60 + 24, as in consecutive 64-bit ids or nanosecond timestamps.
Expected: a correct history passes, and a stale read is a `violation`. In the control, the integers start at 2^50.
"""

import os
import pathlib

from harness_helpers import run_test_file
from reproducer import IS_CONTROL, require, run_reproducer

FIRST_ID = 2 ** (50 if IS_CONTROL else 60)
CLIENT = """
import itertools, json, sys, time
first_id, mode = int(sys.argv[1]), sys.argv[2]
def print_call(function, key, value):
    print(json.dumps({"process": 0, "type": "invoke", "f": function, "key": key, "value": value if function == "write" else None}))
    print(json.dumps({"process": 0, "type": "ok", "value": value}), flush=True)
for count in itertools.count():
    if mode == "correct":
        for index in range(32):
            print_call("write", first_id + index, count * 32 + index)
        for index in range(32):
            print_call("read", first_id + index, count * 32 + index)
    else:
        print_call("write", "x", first_id)
        print_call("write", "x", first_id + 24)
        print_call("read", "x", first_id)
    time.sleep(0.1)
"""
TEST = """
faults = [{{ kind = "power-loss", target = "cluster", count = 1, duration_s = 0.1 }}]
client.registers = "python3 client.py {first_id} {mode}"
[nodes]
count = 1
filesystem = "ext4"
size_mib = 64
start = "while date > heartbeat; do sync heartbeat; sleep 0.05; done"
ready = "true"
"""


def shows_bug():
    os.chmod(".", 0o755)
    pathlib.Path("client.py").write_text(CLIENT)
    is_wrong = False
    for mode, expected in [("correct", "pass"), ("stale", "violation")]:
        verdict = run_test_file("failover-test", mode, TEST.format(first_id=FIRST_ID, mode=mode))["verdict"]
        require(verdict in ("pass", "violation"), f"the verdict is {verdict}")
        if verdict != expected:
            print(f"false {verdict} with large integers")
            is_wrong = True
    return is_wrong


run_reproducer(shows_bug)
