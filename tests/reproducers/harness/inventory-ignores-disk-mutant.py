# Bug: VERDICT-15
# Seconds: 15
# Cores: 2
"""With an inventory, `--mutant cache-survives-power-loss` is accepted but never activated, and the run passes.

The report names the mutant in its command, so it contradicts its run. With --control, the run has no inventory.
"""

from harness_support import run_flushline, run_in_workspace
from reproducer import IS_CONTROL


def shows_bug(workspace):
    arguments = ["run", "--mutant", "cache-survives-power-loss", "--set", "load.ops_per_s=600", "--output", "run"]
    if not IS_CONTROL:
        workspace.create_machines([["server"], ["server"], ["server"], ["load"]])
        arguments += ["--inventory", "inventory.toml"]
    result = run_flushline(*arguments)
    assert "--features mutants" not in result.stdout, result.stdout
    print("exit code", result.returncode, result.stdout.splitlines()[-1])
    return result.returncode == 0


run_in_workspace(shows_bug)
