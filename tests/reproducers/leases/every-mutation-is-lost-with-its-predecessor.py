# Bug: LOSS-80
# Seconds: 15
# Cores: 2
"""Every mutation, through every interface with async durability, follows a provisional create that is then lost.

The shard loses power after the creates have returned, and each session submits its mutation during the outage. Another
client takes the names of the creates before the sessions reach the new leader.
Expected (semantics.md, Replay): each mutation fails with `EIO` and has no effect, and the next fsync fails.
With --control no other client takes the names.
"""

import signal

from clients_support import Cluster
from outcome_support import SESSION_INTERFACES, build_cases, read_states, report_violations, run_fsyncs, start_sessions
from reproducer import IS_CONTROL, require, run_reproducer


def detect_bug():
    with Cluster(2) as cluster:
        cases = build_cases(cluster, SESSION_INTERFACES)
        start_sessions(cluster, cases, timeout_s=60, durability="async")
        old_states = read_states(cluster, cases)
        paths = {case: f"{case.directory}-predecessor" for case in cases}
        cluster.inject_fault("stall-flush")
        for case in cases:
            case.send_request("create", path=paths[case])
        require(all(case.session.read_reply(5) for case in cases), "a create has no provisional reply")
        cluster.inject_fault("power-off --strategy lose-all")
        for case in cases:
            case.submit_mutation()
        require(cases[-1].session.read_reply(1) is None, "a mutation returned during the outage")
        for case in cases:
            case.session.process.send_signal(signal.SIGSTOP)
        cluster.inject_fault("power-on")
        if not IS_CONTROL:
            cluster.run_command(["fs", "create", *paths.values()])
        for case in cases:
            case.session.process.send_signal(signal.SIGCONT)
        results = {case: case.read_result() for case in cases}
        fsyncs, states = run_fsyncs(cases), read_states(cluster, cases)
        outcomes = {case: (results[case], fsyncs[case], states[case] != old_states[case]) for case in cases}
        expected = ("ok", "ok", True) if IS_CONTROL else ("EIO", "EIO", False)
        return report_violations(cases, outcomes, lambda _: [expected])


run_reproducer(detect_bug)
