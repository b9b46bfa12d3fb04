# Bug: VERDICT-8
# Race: the stop must come before the operation
# Seconds: 35
# Cores: 0.5
"""A scenario on processes gives `violation` although its servers were stopped from outside for the whole timeout.

One case has `within 2s` and a stop of 4 s. The other has only defaults and a stop of 23 s, so that the operation
gives `timeout`. Both must be `inconclusive`. With --control, nothing is stopped.
"""

import pathlib
import signal
import time

from harness_support import print_verdict, read_report, run_in_workspace, send_signal
from reproducer import BINARY, IS_CONTROL, require, wait_until

CASES = {"within": ("sleep 2s\nwithin 2s\nc1: create /f\n", 4), "deadline": ("sleep 2s\nc1: create /f\n", 23)}


def shows_bug(workspace):
    exit_codes = []
    for name, (text, stop_s) in CASES.items():
        pathlib.Path(f"{name}.scenario").write_text(text)
        run = workspace.start_process(
            [BINARY, "scenario", f"{name}.scenario", "--driver", "process", "--output", name], f"{name}.log"
        )
        assert wait_until(lambda: len(workspace.find_pids("server")) == 3, 20)
        time.sleep(1.5)
        if not IS_CONTROL:
            pids = workspace.find_pids("server")
            send_signal(pids, signal.SIGSTOP)
            time.sleep(stop_s)
            send_signal(pids, signal.SIGCONT)
        exit_codes.append(run.wait(70))
        print(name, "exit code", run.returncode)
        if run.returncode:
            report = read_report(f"{name}/1-{name}")
            print_verdict(report)
            print(
                "  recorded starvation:",
                [f"{item['process']} {(item['end'] - item['start']) / 1e9:.1f} s" for item in report["starvation"]],
            )
    require(IS_CONTROL or 0 not in exit_codes, "the stop missed the operation")
    return 1 in exit_codes


run_in_workspace(shows_bug)
