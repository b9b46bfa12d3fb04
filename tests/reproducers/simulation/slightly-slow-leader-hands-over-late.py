# Bug: OTHER-11
# Seconds: 3
# Cores: 1
"""A leader whose messages are delayed by up to 60 ms counts as slow, but takes more than 3 s to hand over.

Expected: a leader that hands over within 20 s does so within 3 s. With --control the delay is up to 200 ms.
"""

import pathlib
import tempfile

from harness_support import run_flushline
from reproducer import IS_CONTROL, run_reproducer

SEEDS = range(1, 41)


def has_successor(seed, timeout_s):
    pathlib.Path("slow.scenario").write_text(f"""s0r0: lead
sleep 2s
s0r0: degrade-network --max-delay-ms {200 if IS_CONTROL else 60}
within {timeout_s}s
s0r1,s0r2: wait serving
""")
    result = run_flushline("scenario", "slow.scenario", "--seed", seed, "--output", tempfile.mkdtemp())
    assert result.returncode == 0 or "scenario-timeout" in result.stdout, result.stdout
    return result.returncode == 0


def shows_bug():
    for seed in SEEDS:
        if not has_successor(seed, 3) and has_successor(seed, 20):
            print(f"seed {seed}: the leader handed over, but only after more than 3 s")
            return True
    return False


run_reproducer(shows_bug)
