"""Measures in the simulator how long a leader with delayed messages takes to hand over."""

import pathlib
import tempfile

from harness_support import run_flushline
from reproducer import IS_CONTROL

SEEDS = range(1, 41)


def has_successor(seed, max_delay_ms, timeout_s):
    pathlib.Path("slow.scenario").write_text(f"""s0r0: lead
sleep 2s
s0r0: degrade-network --max-delay-ms {200 if IS_CONTROL else max_delay_ms}
within {timeout_s}s
s0r1,s0r2: wait serving
""")
    result = run_flushline("scenario", "slow.scenario", "--seed", seed, "--output", tempfile.mkdtemp())
    assert result.returncode == 0 or "scenario-timeout" in result.stdout, result.stdout
    return result.returncode == 0


def has_late_handover(max_delay_ms):
    for seed in SEEDS:
        if not has_successor(seed, max_delay_ms, 3) and has_successor(seed, max_delay_ms, 20):
            print(f"seed {seed}: the leader handed over, but only after more than 3 s")
            return True
    return False
