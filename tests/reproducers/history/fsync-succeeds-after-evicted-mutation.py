# Bug: WRONG-1
# Seconds: 65
# Cores: 0.5
"""fsync succeeds although a mutation returned with an unknown outcome and is not saved.

A session with an open file is suspended for 64 s, so the shard evicts it. Its next create fails with ESHUTDOWN, "the
outcome is unknown". Every later fsync must name that create, or at least fail. With --control, the suspension lasts
2 s.
"""

import signal
import time

from history_support import Batch, run_command, run_test
from reproducer import IS_CONTROL


def test_fsync():
    run_command("fs mkdir /d")
    run_command("fs create /d/input")
    session = Batch()
    assert session.execute_request("open", path="/d/input")["ok"]
    session.process.send_signal(signal.SIGSTOP)
    time.sleep(2 if IS_CONTROL else 64)
    session.process.send_signal(signal.SIGCONT)
    reply = session.execute_request("create", path="/d/output")
    is_synced = session.execute_request("fsync")["ok"]
    session.process.stdin.close()
    exit_code = session.process.wait(60)
    names = run_command("fs ls /d").stdout.split()
    print(f"  exit code of the batch: {exit_code}; names in /d: {names}")
    is_definite_failure = not reply["ok"] and "unknown" not in reply.get("message", "")
    return is_synced and not is_definite_failure and "output" not in names


run_test(test_fsync, "--shards 1")
