# Bug: HANG-93
# Race: the second learner must be suspended before its server starts
# Seconds: 45
# Cores: 0.5
"""One drain has long finished and promoted s0r3. All machines lose power at any time during a second drain before its
learner s0r4 has a snapshot, and the machine of s0r0 never returns. The restarted replicas report the membership of their
last checkpoint, in which s0r3 is the learner. `cluster resume` must still force the voters s0r2 and s0r3, and not
the empty s0r4.

Expected: `cluster resume --accept-data-loss` or its repetition resumes the shard. With --control there is no second drain.
"""

import contextlib
import signal
import threading
import time

from machines_support import run_test
from reproducer import IS_CONTROL, require, wait_until


def test_resumption(testbed):
    testbed.start_cluster(5, "--shards 1 --max-witnesses 0")
    testbed.run_command("cluster transfer-leader --shard 0 --replica 0")
    hosts = [testbed.find_host(f"s0r{index}") for index in range(3)]
    session = testbed.start_session()

    def run_load():
        # An idle replica writes a checkpoint.
        with contextlib.suppress(EOFError, BrokenPipeError):
            while session.execute_request("setattr", path="/", mode="777"):
                time.sleep(0.01)

    threading.Thread(target=run_load, daemon=True).start()
    testbed.run_command(f"cluster drain-machine {testbed.get_address(hosts[1])}")
    (target,) = set(range(5)) - {*hosts, testbed.find_host("s0r3")}
    testbed.run_command("fs mkdir /saved")
    time.sleep(5)
    if not IS_CONTROL:
        command = testbed.start_command(f"cluster drain-machine {testbed.get_address(hosts[2])}")
        require(wait_until(lambda: "successor=s0r4" in open(f"agent{hosts[0]}.log").read(), 20, 0.001), "no second rebuild")
        # This stands for the duration of a large snapshot.
        testbed.agents[target].send_signal(signal.SIGSTOP)
        require(not testbed.list_server_pids(target), "the learner has started")
        time.sleep(2)
        command.kill()
    for process in [*testbed.agents.values(), session.process]:
        process.kill()
    for machine in range(5):
        testbed.kill_agent(machine)
    for machine in set(range(5)) - {hosts[0]}:
        testbed.start_agent(machine)
    testbed.run_command("cluster up --timeout 3", False)
    for _ in range(2):
        testbed.run_command("cluster resume --accept-data-loss --timeout 10", False)
    testbed.run_command("cluster status")
    return testbed.run_command("fs stat /saved --timeout 5", False).returncode


run_test(test_resumption)
