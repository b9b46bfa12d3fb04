# Bug: VERDICT-18
# Seconds: 15
# Cores: 1
"""One early timeout turns the rule `unjustified-refusal` off for the rest of the run, so a seeded bug gets `pass`.

The mutant keeps refusing calls after an overload has ended. Expected: a violation, also if a power loss has made some
operations time out before the overload. With --control the power loss is shorter than the deadline.
"""

from reproducer import IS_CONTROL, require, run_reproducer
from simulation_support import run_seed

CAMPAIGN = """
cluster = { shards = 1, replicas = 1 }
cpu.slowdown = 55
network.client_processes = 1
namespace.files = 100
load = { clients = 4, ops_per_s = 20, operation_deadline_s = 2 }
phases = [{ duration_s = 5 }, { duration_s = 3, ops_per_s = 20000 }, { duration_s = 15 }]
require = { offered_load_percent = 1, max_timeouts = 100000 }
"""
FAULTS = f'faults = [{{ kind = "power-loss", target = "shard", at_s = 0.5, duration_s = {0.1 if IS_CONTROL else 3} }}]'


def shows_bug():
    options = ["--mutant", "refusal-outlasts-backlog"]
    require(run_seed(0, CAMPAIGN, *options)["violations"], "the mutant is not detected without a fault")
    verdicts = [run_seed(seed, CAMPAIGN + FAULTS, *options)["verdict"] for seed in range(16)]
    print(f"after an early timeout: {verdicts}")
    return "pass" in verdicts


run_reproducer(shows_bug)
