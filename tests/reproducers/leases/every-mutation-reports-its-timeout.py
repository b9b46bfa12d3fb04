# Bug: LOSS-79
# Seconds: 40
# Cores: 2
"""Every mutation, through every interface, times out before its submission and after it.

1. The shard of the paths is paused. 2. Only the shard of the inodes is paused. 3. The flushes stall.
Expected (client.md, Errors; semantics.md, fsync): `EAGAIN` has no effect, and is the result of a call that could not
resolve its path. After `ETIMEDOUT`, the next fsync succeeds exactly if the mutation has its effect.
With --control there is no fault.
"""

import time

from clients_support import Cluster
from outcome_support import INTERFACES, build_cases, read_states, report_violations, run_fsyncs, start_sessions
from reproducer import IS_CONTROL, run_reproducer

TIMEOUT_S = 3
LEASE_DURATION_S = 2.2
UNSUBMITTED, SAVED, CANCELLED = ("EAGAIN", "ok", False), ("ETIMEDOUT", "ok", True), ("ETIMEDOUT", "EIO", False)


def list_any_outcomes(case):
    if case.has_session:
        return [UNSUBMITTED, SAVED, CANCELLED]
    return [("EAGAIN", None, False), ("ETIMEDOUT", None, False), ("ETIMEDOUT", None, True)]


def list_unresolved_outcomes(case):
    if case.interface == "mount":
        # The kernel's lookup is a read.
        return [("EAGAIN", None, False), ("ETIMEDOUT", None, False)]
    return list_any_outcomes(case) if case.interface == "c" else list_any_outcomes(case)[:1]


def list_paused_inode_outcomes(case):
    fsync = "ok" if case.has_session else None
    if case.interface != "mount" and (
        case.mutation in ("setfacl", "set_default_stripes")
        or (case.mutation == "truncate" and case.interface != "rust")
    ):
        # A read of the inode precedes the mutation.
        return [("EAGAIN", fsync, False)]
    return list_any_outcomes(case)


def list_stalled_outcomes(case):
    # A new process needs a saved grant of ids, and a read can wait for the unsaved mutation of another case.
    return [SAVED] if case.interface == "c" and case.mutation != "truncate" else list_any_outcomes(case)


def run_phase(fault, repair, shard, list_expected):
    with Cluster(2) as cluster:
        cases = build_cases(cluster, INTERFACES, file_shard=shard)
        if shard == 1:
            cases = [case for case in cases if case.mutation not in ("create", "mknod", "mkdir", "symlink", "rename")]
        start_sessions(cluster, cases, TIMEOUT_S, durability="sync")
        old_states = read_states(cluster, cases)
        time.sleep(LEASE_DURATION_S)
        if not IS_CONTROL:
            cluster.inject_fault(fault, shard)
        for case in cases:
            case.submit_mutation()
        results = {case: case.read_result() for case in cases}
        cluster.inject_fault(repair, shard, check=not IS_CONTROL)
        cluster.run_command("fs touch /s0 /s1")
        fsyncs = run_fsyncs(cases)
        states = read_states(cluster, cases)
        outcomes = {case: (results[case], fsyncs.get(case), states[case] != old_states[case]) for case in cases}
        print(f"{fault} on shard {shard}: {sorted(set(outcomes.values()), key=str)}")
        if IS_CONTROL:
            return report_violations(cases, outcomes, lambda _: [("ok", "ok", True), ("ok", None, True)])
        return report_violations(cases, outcomes, list_expected)


def detect_bug():
    phases = [
        ("pause", "resume", 0, list_unresolved_outcomes),
        ("pause", "resume", 1, list_paused_inode_outcomes),
        ("stall-flush", "resume-flush", 0, list_stalled_outcomes),
    ]
    return sum(run_phase(*phase) for phase in phases) > 0


run_reproducer(detect_bug)
