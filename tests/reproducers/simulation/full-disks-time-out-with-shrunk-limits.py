# Bug: OTHER-12
# Expected failure: violation unexplained-timeout
# Race: about 1 of 4 seeds with `tasks_per_advance = 2` times out
# Seconds: 70
# Cores: 1
"""The embedded campaign's profile "full disks" violates liveness with the shrunk limits that the other profiles have.

Expected: every seed passes. With --control the profile keeps the real limits, as it does in the embedded campaign.
"""

import pathlib

from reproducer import IS_CONTROL, run_reproducer
from simulation_support import run_seed

PROFILE = 'name = "simulation: full disks"\npercent = 1.2\n'
# These select that profile, and the group of limits with `tasks_per_advance`.
SEEDS = 4, 79, 214, 415


def shows_bug():
    campaign = (pathlib.Path(__file__).parents[3] / "campaigns/simulation.toml").read_text()
    assert PROFILE + "limits = {}\n" in campaign
    if not IS_CONTROL:
        campaign = campaign.replace(PROFILE + "limits = {}\n", PROFILE)
    return any(run_seed(seed, campaign)["violations"] for seed in SEEDS)


run_reproducer(shows_bug)
