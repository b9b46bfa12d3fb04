"""What every reproducer shares: its arguments, its preconditions and its exit code."""

import os
import subprocess
import sys
import time
import traceback

# The scripts mount over system directories, change firewall rules, and leave processes to the runner.
if "REPRODUCER_BINARY" not in os.environ:
    sys.exit("a reproducer needs private namespaces: run `scripts/run-tests --test reproducers NAME`")

BINARY = os.environ["REPRODUCER_BINARY"]
IS_CONTROL = "--control" in sys.argv


class TriggerNotReached(Exception):
    """The script did not reach the state in which its bug can show."""


def require(condition, message):
    """Is for a `condition` that timing can make false in a correct build. What the product must do is an `assert`."""
    if not condition:
        raise TriggerNotReached(message)
    return condition


def wait_until(condition, timeout_s, interval_s=0.02):
    """Returns the first true result of `condition`, or its last result after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


def run_shell(script):
    subprocess.run(["bash", "-ec", script], check=True)


def build_library_command(name, *arguments):
    """Returns the command line of the function `name` in library_clients.rs."""
    return [os.environ["REPRODUCER_RUNNER"], "library-client", name, *map(str, arguments)]


def run_reproducer(shows_bug):
    """Exits with 1 if `shows_bug()` is true, 0 if it is false, 2 if a `require` fails, and 3 on another exception."""
    try:
        exit_code = int(bool(shows_bug()))
    except Exception as error:
        traceback.print_exc()
        exit_code = 2 if isinstance(error, TriggerNotReached) else 3
    print(f"reproducer: exit code {exit_code}", flush=True)
    # Threads may be blocked on a stopped cluster. The end of the PID namespace kills all other processes.
    os._exit(exit_code)
